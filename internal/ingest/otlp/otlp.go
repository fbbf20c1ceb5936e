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

	output      *batch.Batch
	points      []point
	memoryLimit int64
	names       map[string]translatedName // by attribute
	// usesOnlyTranslator is set by the test that compares plain points with the translator.
	usesOnlyTranslator bool
}

// Parse parses the request in output.Buffer. memoryLimit is the most that output can hold.
func (e Encoding) Parse(output *batch.Batch, memoryLimit int64) (*Request, error) {
	parsed := pmetricotlp.NewExportRequest()
	if err := e.unmarshalRequest(parsed, output); err != nil {
		return nil, batch.ErrMalformedRequest.Errorf("the body is not an OTLP metrics request in %s: %s",
			e, batch.TruncateText(err.Error(), 300))
	}
	pointCount := parsed.Metrics().DataPointCount()
	if !output.Charge(pointCount*pointBytes+parsed.Metrics().ResourceMetrics().Len()*resourceBytes) || output.Err() != nil {
		return nil, output.Err()
	}
	r := &Request{output: output, memoryLimit: memoryLimit, points: make([]point, 0, pointCount), names: map[string]translatedName{}}
	for _, source := range parsed.Metrics().ResourceMetrics().All() {
		r.addResource(source)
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

// getPartBytes precedes the first row. extra_label copies each key, and a growing buffer is copied too.
func (r *Request) getPartBytes() int {
	return max(int(r.memoryLimit-r.output.GetUsedBytes())/3, minPartBytes)
}

func (r *Request) addResource(source pmetric.ResourceMetrics) {
	attributes := source.Resource().Attributes()
	var owner *resource
	for _, scopeMetrics := range source.ScopeMetrics().All() {
		if count := scopeMetrics.Scope().Attributes().Len(); attributes.Len() > maxAttributes || count > maxScopeAttributes {
			removed := pmetric.NewMetrics()
			scopeMetrics.MoveTo(removed.ResourceMetrics().AppendEmpty().ScopeMetrics().AppendEmpty())
			r.refusePoints(batch.TooManyLabels, removed.DataPointCount(), "a resource has %d attributes and its scope %d, and the limits are %d and %d",
				attributes.Len(), count, maxAttributes, maxScopeAttributes)
			continue
		}
		if owner == nil {
			owner = r.newResource(attributes, hasAmbiguousJob(attributes))
		}
		parent := newScope(scopeMetrics)
		for _, metric := range scopeMetrics.Metrics().All() {
			hash := hashTexts(parent.hash, metric.Name(), metric.Unit(), metric.Type().String())
			r.addMetric(&instrument{resource: owner, scope: parent, metric: metric, hash: hash})
		}
	}
}

func (r *Request) refusePoints(reason batch.Reason, count int, format string, arguments ...any) {
	r.RejectedPointCount += count
	if r.output.Refusals.Add(reason, count) {
		r.output.Refusals.SetExample(reason, format, arguments...)
	}
}

// unmarshalRequest bounds the nesting and the memory first, because pdata limits neither.
// It leaves request empty if output refuses the memory.
func (e Encoding) unmarshalRequest(request pmetricotlp.ExportRequest, output *batch.Batch) error {
	body := output.Buffer
	var structBytes int
	unmarshal := request.UnmarshalProto
	if e == JSON {
		if err := json.Unmarshal(body, &struct{}{}); err != nil {
			return err
		}
		hideNullFields(body)
		// pdata makes a struct of a null element too.
		structBytes, unmarshal = jsonObjectBytes*(bytes.Count(body, []byte("{"))+bytes.Count(body, []byte("null"))), request.UnmarshalJSON
	} else {
		var isTooDeep bool
		structBytes, isTooDeep = measureMessage(body, 0)
		if isTooDeep {
			return fmt.Errorf("messages are nested more than %d deep", maxNesting)
		}
	}
	if !output.Charge(max(bodyExpansion*len(body), structBytes+len(body))) {
		return nil
	}
	return unmarshal(body)
}
