package ingest

import (
	"cmp"
	"context"
	"io"
	"mime"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"panedb/internal/errid"
	"panedb/internal/ingest/batch"
	"panedb/internal/ingest/jsonlines"
	"panedb/internal/ingest/otlp"
	"panedb/internal/ingest/remotewrite"
	"panedb/internal/ingest/textformat"
)

// The paths of the write endpoints.
const (
	RemoteWritePath = "/api/v1/write"
	OTLPPath        = "/api/v1/otlp/v1/metrics"
	TextImportPath  = "/api/v1/import/prometheus"
	JSONImportPath  = "/api/v1/import"
)

const (
	samplesWrittenHeader         = "X-Prometheus-Remote-Write-Samples-Written"
	histogramsWrittenHeader      = "X-Prometheus-Remote-Write-Histograms-Written"
	exemplarsWrittenHeader       = "X-Prometheus-Remote-Write-Exemplars-Written"
	deduplicatedHeader           = "X-Panedb-Samples-Deduplicated"
	samplesDroppedHeader         = "X-Panedb-Samples-Dropped"
	exemplarsDroppedHeader       = "X-Panedb-Exemplars-Dropped"
	startTimestampsDroppedHeader = "X-Panedb-Start-Timestamps-Dropped"

	retryAfterSeconds = "1"

	protobufMediaType    = "application/x-protobuf"
	openMetricsMediaType = "application/openmetrics-text"
	remoteWrite1Message  = "prometheus.WriteRequest"
	remoteWrite2Message  = "io.prometheus.write.v2.Request"
)

// format is how one request is decoded.
type format struct {
	protocol        protocol
	defaultEncoding string
	decode          func(context.Context, *batch.Batch) error
	// save replaces decode in a format that is decoded and saved in parts.
	save func(ctx context.Context, r *request, extraLabels map[string]string) error
	err  error // set if the request names an unsupported format
}

// writeOutcome is the result of one request.
type writeOutcome struct {
	savedFloats, savedHistograms int
	// deduplicatedCount is part of the saved counts: Prometheus fails a remote write 2.0
	// request of which no sample is reported as written.
	deduplicatedCount int
	// relabelDroppedCount is reported as written too.
	relabelDroppedCount int
	refusals            batch.Refusals
	dropped             batch.DroppedCounts
	// exemplarErr is set if the protocol forbids a success beside dropped exemplars.
	exemplarErr error
	// err is set if the request failed as a whole.
	err error
}

// ErrExemplarsNotStored is the partial write that remote write 2.0 requires. Its senders count only the exemplars as failed.
var ErrExemplarsNotStored = errid.Define("exemplars-not-stored", errid.Invalid)

// ServeRemoteWrite handles Prometheus remote write 1.0 and 2.0.
func (s *Service) ServeRemoteWrite(writer http.ResponseWriter, httpRequest *http.Request) {
	writePlainReply(writer, s.serveWrite(writer, httpRequest, selectRemoteWriteFormat(httpRequest.Header)))
}

// ServeTextImport handles the text exposition format and OpenMetrics.
func (s *Service) ServeTextImport(writer http.ResponseWriter, httpRequest *http.Request) {
	writePlainReply(writer, s.serveWrite(writer, httpRequest, selectTextFormat(httpRequest.Header)))
}

// ServeJSONImport handles JSON lines, whatever their Content-Type.
func (s *Service) ServeJSONImport(writer http.ResponseWriter, httpRequest *http.Request) {
	decode := func(_ context.Context, output *batch.Batch) error { return jsonlines.DecodeBatch(output) }
	writePlainReply(writer, s.serveWrite(writer, httpRequest, format{protocol: protocolJSON, defaultEncoding: encodingIdentity, decode: decode}))
}

// RefuseWrite answers a write that is not decoded, in the error format of its endpoint.
func RefuseWrite(writer http.ResponseWriter, httpRequest *http.Request, err error) {
	if httpRequest.URL.Path != OTLPPath {
		writePlainReply(writer, &writeOutcome{err: err})
		return
	}
	encoding := otlp.JSON
	if mediaType, _ := parseContentType(httpRequest.Header); otlp.Encoding(mediaType) == otlp.Protobuf {
		encoding = otlp.Protobuf
	}
	writeOTLPReply(writer, &writeOutcome{err: err}, encoding, 0)
}

// parseContentType returns an empty mediaType if the header is missing or malformed.
func parseContentType(header http.Header) (mediaType string, parameters map[string]string) {
	contentType := header.Get("Content-Type")
	if contentType == protobufMediaType {
		return contentType, nil
	}
	mediaType, parameters, err := mime.ParseMediaType(contentType)
	if err != nil {
		return "", nil
	}
	return mediaType, parameters
}

func newContentTypeError(header http.Header, expected string) error {
	return ErrUnsupportedFormat.Errorf("Content-Type %.128q is not supported here; use %s", header.Get("Content-Type"), expected)
}

func decodeRemoteWrite1(_ context.Context, output *batch.Batch) error {
	return remotewrite.DecodeV1(output)
}
func decodeRemoteWrite2(_ context.Context, output *batch.Batch) error {
	return remotewrite.DecodeV2(output)
}

// selectRemoteWriteFormat follows the 2.0 specification: Content-Type alone
// selects the message. The version header can only rule a request out.
func selectRemoteWriteFormat(header http.Header) format {
	selected := format{protocol: protocolRemoteWrite1, defaultEncoding: encodingSnappy, decode: decodeRemoteWrite1}
	mediaType, parameters := parseContentType(header)
	isProtobuf := mediaType == protobufMediaType || header.Get("Content-Type") == ""
	switch message := cmp.Or(parameters["proto"], remoteWrite1Message); {
	case isProtobuf && message == remoteWrite2Message:
		selected.protocol, selected.decode = protocolRemoteWrite2, decodeRemoteWrite2
	case !isProtobuf || message != remoteWrite1Message:
		selected.err = newContentTypeError(header, protobufMediaType+" with proto="+remoteWrite1Message+" or proto="+remoteWrite2Message)
	}
	version := header.Get("X-Prometheus-Remote-Write-Version")
	if major, _, _ := strings.Cut(version, "."); major != "" && major != "0" && major != "1" && major != "2" {
		selected.err = ErrUnsupportedFormat.Errorf("remote write version %.32q is not supported; use 1.0 or 2.0", version)
	}
	return selected
}

// selectTextFormat accepts any other Content-Type as the Prometheus format,
// because curl sends application/x-www-form-urlencoded by default.
func selectTextFormat(header http.Header) format {
	selected := format{protocol: protocolText, defaultEncoding: encodingIdentity}
	decodeText := textformat.DecodePrometheus
	switch mediaType, parameters := parseContentType(header); {
	case mediaType == openMetricsMediaType && !strings.HasPrefix(parameters["version"], "2"):
		decodeText = textformat.DecodeOpenMetrics
	case mediaType == openMetricsMediaType || strings.HasSuffix(mediaType, "protobuf") || strings.HasPrefix(mediaType, "multipart/"):
		selected.err = newContentTypeError(header, "text/plain, or "+openMetricsMediaType+" version 1")
	}
	selected.decode = func(_ context.Context, output *batch.Batch) error { return decodeText(output) }
	return selected
}

func (s *Service) serveWrite(writer http.ResponseWriter, httpRequest *http.Request, selected format) *writeOutcome {
	start := time.Now()
	outcome := &writeOutcome{err: selected.err}
	defer s.telemetry.recordRequest(selected.protocol, outcome, start, httpRequest.RemoteAddr)
	if outcome.err != nil {
		return outcome
	}
	s.memory.waitForAdmission()
	var request *request
	request, outcome.err = s.startTenantRequest(httpRequest.Context())
	if outcome.err != nil {
		return outcome
	}
	defer request.release()
	request.reservation.attempt = s.startAttempt(httpRequest)
	request.limitBuckets()
	outcome.err = request.decodeAndSave(writer, httpRequest, selected)
	request.reportOutcome(outcome.err)
	request.recordTenantWrite(httpRequest.Context(), outcome.err)
	outcome.savedFloats, outcome.savedHistograms, outcome.refusals = request.savedFloats, request.savedHistograms, request.batch.Refusals
	outcome.deduplicatedCount = request.deduplicatedCount
	if outcome.err == nil {
		outcome.dropped, outcome.relabelDroppedCount = request.batch.Dropped, request.droppedCount
	}
	if count := outcome.dropped.Exemplars; count > 0 && selected.protocol == protocolRemoteWrite2 {
		outcome.exemplarErr = ErrExemplarsNotStored.Errorf("%d exemplars are refused, since none are stored; their samples are saved. Turn off send_exemplars, or use remote write 1.0 or OTLP", count)
	}
	return outcome
}

func (r *request) decodeAndSave(writer http.ResponseWriter, httpRequest *http.Request, selected format) error {
	ctx := httpRequest.Context()
	extraLabels, err := ParseExtraLabels(httpRequest.URL.RawQuery)
	if err != nil {
		return err
	}
	r.batch.SetReplicaLabels(r.service.config.GetReplicaLabels())
	if err := r.readBody(writer, httpRequest, selected.defaultEncoding); err != nil {
		return err
	}
	if selected.save != nil {
		err = selected.save(ctx, r, extraLabels)
	} else {
		err = r.decodeAndSaveWhole(ctx, selected, extraLabels)
	}
	if err != nil {
		return err
	}
	return r.saveMetadata(ctx)
}

func (r *request) decodeAndSaveWhole(ctx context.Context, selected format, extraLabels map[string]string) error {
	bodySize := len(r.batch.Buffer)
	// A cluster with that switch can have series from before topology.ClusterVersion6, which the text must continue.
	r.batch.RewritesTypedBounds = selected.protocol == protocolText && r.hasSwitch(&r.service.identitySwitch)
	if err := selected.decode(ctx, &r.batch); err != nil {
		return err
	}
	if selected.protocol == protocolRemoteWrite1 && len(extraLabels) == 0 {
		r.allowEviction(bodySize)
	}
	if err := r.changeLabels(ctx, extraLabels); err != nil {
		return err
	} else if err := r.applyTenantLimits(); err != nil {
		return err
	}
	return r.saveSamples(ctx)
}

// ParseExtraLabels returns the labels of the extra_label=name=value parameters of a URL.
func ParseExtraLabels(rawQuery string) (extra map[string]string, err error) {
	if rawQuery == "" {
		return extra, nil
	}
	parameters, err := url.ParseQuery(rawQuery)
	if err != nil {
		return nil, batch.ErrMalformedRequest.Errorf("the URL parameters: %v", err)
	}
	extra = map[string]string{}
	for _, pair := range parameters["extra_label"] {
		name, value, hasValue := strings.Cut(pair, "=")
		if previous, isRepeated := extra[name]; name == "" || !hasValue || (isRepeated && previous != value) {
			return nil, batch.ErrMalformedRequest.Errorf("extra_label %.128q must be name=value, with one value for each name", pair)
		}
		extra[name] = value
	}
	return extra, nil
}

// getErrorStatus returns 503 unless the request itself is at fault, because
// senders drop the data after a 4xx.
func getErrorStatus(err error) int {
	switch _, kind := errid.From(err); kind {
	case errid.Invalid:
		return http.StatusBadRequest
	case errid.Denied:
		return http.StatusUnauthorized
	case errid.Unsupported:
		return http.StatusUnsupportedMediaType
	}
	return http.StatusServiceUnavailable
}

// SetWrittenHeaders sets the three headers that every reply of a write endpoint
// carries. Exemplars are not stored, so their count is always 0.
func SetWrittenHeaders(header http.Header, floatCount, histogramCount int) {
	// The names are canonical, and one array holds all values.
	counts := []string{strconv.Itoa(floatCount), strconv.Itoa(histogramCount), "0"}
	header[samplesWrittenHeader], header[histogramsWrittenHeader], header[exemplarsWrittenHeader] = counts[0:1:1], counts[1:2:2], counts[2:]
}

func setCountHeader(header http.Header, name string, count int) {
	if count > 0 {
		header.Set(name, strconv.Itoa(count))
	}
}

func writeHeaders(writer http.ResponseWriter, outcome *writeOutcome, status int, contentType string) {
	header := writer.Header()
	SetWrittenHeaders(header, outcome.savedFloats+outcome.relabelDroppedCount, outcome.savedHistograms)
	setCountHeader(header, samplesDroppedHeader, outcome.relabelDroppedCount)
	setCountHeader(header, deduplicatedHeader, outcome.deduplicatedCount)
	setCountHeader(header, exemplarsDroppedHeader, outcome.dropped.Exemplars)
	setCountHeader(header, startTimestampsDroppedHeader, outcome.dropped.StartTimestamps)
	if contentType != "" {
		header.Set("Content-Type", contentType)
		header.Set("X-Content-Type-Options", "nosniff")
	}
	if status == http.StatusServiceUnavailable {
		header.Set("Retry-After", retryAfterSeconds)
	}
	writer.WriteHeader(status)
}

func writePlainReply(writer http.ResponseWriter, outcome *writeOutcome) {
	err := cmp.Or(outcome.err, outcome.refusals.Err(), outcome.exemplarErr)
	if err == nil {
		writeHeaders(writer, outcome, http.StatusNoContent, "")
		return
	}
	writeHeaders(writer, outcome, getErrorStatus(err), "text/plain; charset=utf-8")
	// A failed write means that the client is gone.
	_, _ = io.WriteString(writer, err.Error()+"\n")
	if outcome.err == nil {
		_, _ = io.WriteString(writer, "saved: "+strconv.Itoa(outcome.savedFloats+outcome.savedHistograms)+"\n")
	}
}
