package ingest

import (
	"context"
	"net/http"

	"panedb/internal/ingest/batch"
	"panedb/internal/ingest/otlp"
)

// ServeOTLP handles OTLP/HTTP metrics, in protobuf and JSON.
func (s *Service) ServeOTLP(writer http.ResponseWriter, httpRequest *http.Request) {
	mediaType, _ := parseContentType(httpRequest.Header)
	encoding, rejectedPointCount := otlp.Encoding(mediaType), 0
	selected := format{protocol: protocolOTLP, defaultEncoding: encodingIdentity}
	selected.save = func(ctx context.Context, r *request, extraLabels map[string]string) (err error) {
		rejectedPointCount, err = r.saveOTLP(ctx, encoding, extraLabels)
		return err
	}
	if encoding != otlp.Protobuf && encoding != otlp.JSON {
		selected.err = newContentTypeError(httpRequest.Header, string(otlp.Protobuf+" or "+otlp.JSON))
		encoding = otlp.JSON
	}
	writeOTLPReply(writer, s.serveWrite(writer, httpRequest, selected), encoding, rejectedPointCount)
}

func (r *request) saveOTLP(ctx context.Context, encoding otlp.Encoding, extraLabels map[string]string) (rejectedPointCount int, err error) {
	parsed, err := encoding.Parse(ctx, &r.batch, r.service.memory.getRequestLimit(), r.newOTLPRegistry(extraLabels))
	if err != nil {
		return 0, err
	}
	err = parsed.Translate(ctx, func(part otlp.Part) error {
		if err := r.setExtraLabels(extraLabels); err != nil {
			return err
		}
		r.setDeltaTags(part.DeltaRows)
		defer func() { r.deltaTags = nil }()
		previousCount := r.batch.Refusals.GetTotal()
		err := r.saveSamplesAndDeltaMarkers(ctx, part.DeltaRows)
		refusedCount := r.batch.Refusals.GetTotal() - previousCount
		if err == nil && refusedCount > 0 && len(part.PointRows) < len(r.batch.Rows) {
			refusedCount, err = r.countRefusedPoints(ctx, part.PointRows)
		}
		rejectedPointCount += refusedCount
		return err
	})
	return rejectedPointCount + parsed.RejectedPointCount, err
}

// countRefusedPoints follows a save that has refused some rows. Partitions only count those, and
// a data point can have many, so it sends one row of each again. The result is at least 1,
// because only other rows may have been refused.
func (r *request) countRefusedPoints(ctx context.Context, pointRows []int) (int, error) {
	refusals, floats, histograms, deduplicated := r.batch.Refusals, r.savedFloats, r.savedHistograms, r.deduplicatedCount
	defer func() {
		r.batch.Refusals, r.savedFloats, r.savedHistograms, r.deduplicatedCount = refusals, floats, histograms, deduplicated
	}()
	for index, rowIndex := range pointRows {
		r.batch.Rows[index] = r.batch.Rows[rowIndex]
	}
	r.deltaTags = selectElements(r.deltaTags, pointRows)
	r.batch.Rows, r.batch.Refusals = r.batch.Rows[:len(pointRows)], batch.Refusals{}
	err := r.saveSamples(ctx)
	return max(r.batch.Refusals.GetTotal(), 1), err
}

func writeOTLPReply(writer http.ResponseWriter, outcome *writeOutcome, encoding otlp.Encoding, rejectedPointCount int) {
	status := http.StatusOK
	var body []byte
	if outcome.err != nil {
		status, body = getErrorStatus(outcome.err), encoding.EncodeStatus(outcome.err.Error())
	} else {
		body = encoding.EncodeResponse(rejectedPointCount, outcome.refusals.Err())
	}
	writeHeaders(writer, outcome, status, string(encoding))
	// A failed write means that the client is gone.
	_, _ = writer.Write(body)
}
