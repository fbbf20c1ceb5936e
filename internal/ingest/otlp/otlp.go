// Package otlp decodes OTLP/HTTP metrics requests into a batch.Batch, with
// Prometheus's translator, and encodes the replies.
//
// The labels of a data point are a function of its resource, its scope and itself. No state and no other
// point changes them, so a resend meets its first copy on any node and in any batch. A delta is
// stored as it is, so that a resent or late one counts once. Each data point is translated by
// itself, so one that has no Prometheus equivalent is counted as refused and affects no other.
//
// The files named legacy give the labels of release 7a90b46 to the points from before an upgrade.
package otlp

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"

	"go.opentelemetry.io/collector/pdata/pmetric"
	"go.opentelemetry.io/collector/pdata/pmetric/pmetricotlp"

	"panedb/internal/ingest/batch"
	"panedb/internal/ingest/protofield"
)

// Encoding is one of the two encodings of OTLP/HTTP, named by its Content-Type.
type Encoding string

// The encodings.
const (
	Protobuf Encoding = "application/x-protobuf"
	JSON     Encoding = "application/json"
)

// maxAttributes bounds a resource or data point, whose translation takes quadratic time. maxScopeAttributes,
// the default limit of the SDKs, is lower because each point of a scope takes that time again.
const (
	maxAttributes      = 1024
	maxScopeAttributes = 128
)

// bodyExpansion is the memory charged for each byte of the body: a packed varint grows eightfold.
const bodyExpansion = 8

// minPartBytes is the size of a part if the parsed request leaves less memory.
const minPartBytes = 256 << 10

// Request is a parsed ExportMetricsServiceRequest.
type Request struct {
	// RejectedPointCount counts the data points that Parse and Translate have refused.
	RejectedPointCount int

	output  *batch.Batch
	points  []point
	options Options
	names   map[string]translatedName // by attribute
	plain   plainDecoder
	// messageCount counts the calls of takeMessageNumber.
	messageCount uint64
}

// Options modify Parse.
type Options struct {
	// MemoryLimit is the most that the batch can hold.
	MemoryLimit int64
	// SenderLabels are those from which a relabeling rule derives a replica label.
	SenderLabels []string
	// messageNumbers has, in a chunk, the Delta.Message that each Metric message has in the whole request.
	messageNumbers []uint64
}

// Parse parses the request in output.Buffer.
func (e Encoding) Parse(output *batch.Batch, options Options) (*Request, error) {
	return e.parseRequest(output, options, options.MemoryLimit/2-bodyExpansion*int64(len(output.Buffer)))
}

// parseRequest decodes plain metrics while output holds under maxPlainBytes.
func (e Encoding) parseRequest(output *batch.Batch, options Options, maxPlainBytes int64) (*Request, error) {
	r := &Request{output: output, options: options, names: map[string]translatedName{}}
	r.plain.request, r.plain.maxBytes = r, maxPlainBytes
	if err := r.addBody(e); output.Err() != nil {
		return nil, output.Err()
	} else if err != nil {
		return nil, newMalformedError(e, err)
	}
	totalBytes := 0
	for index := range r.points {
		totalBytes += r.points[index].sizeBytes
	}
	if totalBytes > math.MaxUint32 {
		return nil, batch.ErrRequestTooLarge.Errorf("the translated request is larger than 4 GiB; split it")
	}
	return r, nil
}

func newMalformedError(encoding Encoding, err error) error {
	return batch.ErrMalformedRequest.Errorf("the body is not an OTLP metrics request in %s: %s", encoding, batch.TruncateText(err.Error(), 300))
}

// getPartBytes precedes the first row. extra_label copies each key, and a growing buffer is copied too.
func (r *Request) getPartBytes() int {
	return max(int(r.options.MemoryLimit-r.output.GetUsedBytes())/3, minPartBytes)
}

// addBody passes pdata the request without its metrics, and then each metric that is not plain.
func (r *Request) addBody(encoding Encoding) error {
	body := r.output.Buffer
	var parsed pmetric.Metrics
	var scopes [][]byte
	var err error
	if encoding == JSON {
		if parsed, err = unmarshalJSON(body, r.output); err != nil {
			return err
		}
		if r.output.GetUsedBytes()+bodyExpansion*int64(len(body)) < r.plain.maxBytes && r.output.Charge(len(body)) {
			body, _ = new(pmetric.ProtoMarshaler).MarshalMetrics(parsed) // It never fails.
			encoding = Protobuf
		}
	}
	if encoding == Protobuf {
		if r.output.GetUsedBytes() < r.plain.maxBytes {
			body, scopes = removeMetrics(body)
		}
		if parsed, err = unmarshalProtobuf(body, r.output); err != nil {
			return err
		}
	}
	if !r.output.Charge(parsed.ResourceMetrics().Len() * resourceBytes) {
		return nil
	}
	r.points = make([]point, 0, parsed.DataPointCount()+r.plain.estimatePointCount(scopes))
	for _, source := range parsed.ResourceMetrics().All() {
		count := min(source.ScopeMetrics().Len(), len(scopes))
		if err := r.addResource(source, scopes[:count]); err != nil {
			return err
		}
		scopes = scopes[count:]
	}
	return nil
}

// addResource takes the ScopeMetrics messages of source if removeMetrics has emptied it.
func (r *Request) addResource(source pmetric.ResourceMetrics, scopes [][]byte) error {
	attributes := source.Resource().Attributes()
	var owner *resource
	for index, scopeMetrics := range source.ScopeMetrics().All() {
		var encoded []byte
		if len(scopes) > 0 {
			encoded = scopes[index]
		}
		if count := scopeMetrics.Scope().Attributes().Len(); attributes.Len() > maxAttributes || count > maxScopeAttributes {
			removed, err := unmarshalProtobuf(wrapMessage(encoded, resourceMetricsTag, scopeMetricsTag), r.output)
			if err != nil {
				return err
			}
			scopeMetrics.MoveTo(removed.ResourceMetrics().AppendEmpty().ScopeMetrics().AppendEmpty())
			r.messageCount += uint64(removed.MetricCount())
			r.refusePoints(batch.TooManyLabels, removed.DataPointCount(), "a resource has %d attributes and its scope %d, and the limits are %d and %d",
				attributes.Len(), count, maxAttributes, maxScopeAttributes)
			continue
		}
		if owner == nil {
			owner = r.newResource(attributes, hasAmbiguousJob(attributes))
		}
		parent := newScope(scopeMetrics)
		for _, metric := range scopeMetrics.Metrics().All() {
			r.addMetric(owner, parent, metric)
		}
		for reader := (protofield.Reader{Rest: encoded}); reader.ReadField() && r.output.Err() == nil; {
			if reader.Tag != metricTag || r.plain.addMetric(owner, parent, reader.Bytes) {
				continue
			}
			if err := r.addEncodedMetric(owner, parent, reader.Bytes); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *Request) addEncodedMetric(owner *resource, parent *scope, message []byte) error {
	parsed, err := unmarshalProtobuf(wrapMessage(message, resourceMetricsTag, scopeMetricsTag, metricTag), r.output)
	if err == nil {
		r.addMetric(owner, parent, getInputMetric(parsed))
	}
	return err
}

func (r *Request) refusePoints(reason batch.Reason, count int, format string, arguments ...any) {
	r.RejectedPointCount += count
	if r.output.Refusals.Add(reason, count) {
		r.output.Refusals.SetExample(reason, format, arguments...)
	}
}

// unmarshalJSON bounds the nesting and the memory first, because pdata limits neither.
func unmarshalJSON(body []byte, output *batch.Batch) (pmetric.Metrics, error) {
	if err := json.Unmarshal(body, &struct{}{}); err != nil {
		return pmetric.Metrics{}, err
	}
	if nullCount := bytes.Count(body, []byte("null")); nullCount > 0 {
		if !output.Charge(len(body) + nullCount*maxNullGrowth) {
			return pmetric.Metrics{}, output.Err()
		}
		body = replaceNulls(body)
	}
	// pdata makes a struct of a null element too.
	structBytes := jsonObjectBytes * (bytes.Count(body, []byte("{")) + bytes.Count(body, []byte("null")))
	return unmarshalRequest(body, structBytes, pmetricotlp.ExportRequest.UnmarshalJSON, output)
}

// unmarshalProtobuf is unmarshalJSON for the other encoding.
func unmarshalProtobuf(body []byte, output *batch.Batch) (pmetric.Metrics, error) {
	structBytes, isTooDeep := measureMessage(body, 0)
	if isTooDeep {
		return pmetric.Metrics{}, fmt.Errorf("messages are nested more than %d deep", maxNesting)
	} else if name := requestSchema.findSplitField(body); name != "" {
		return pmetric.Metrics{}, fmt.Errorf("the field %s comes in several records, which is not supported; encode it as one", name)
	}
	return unmarshalRequest(body, structBytes, pmetricotlp.ExportRequest.UnmarshalProto, output)
}

func unmarshalRequest(body []byte, structBytes int, unmarshal func(pmetricotlp.ExportRequest, []byte) error, output *batch.Batch) (pmetric.Metrics, error) {
	if !output.Charge(max(bodyExpansion*len(body), structBytes+len(body))) {
		return pmetric.Metrics{}, output.Err()
	}
	request := pmetricotlp.NewExportRequest()
	if err := unmarshal(request, body); err != nil {
		return pmetric.Metrics{}, err
	}
	output.Charge(request.Metrics().DataPointCount() * pointBytes)
	return request.Metrics(), output.Err()
}
