// Package otlp decodes OTLP/HTTP metrics requests into a batch.Batch, with
// Prometheus's translator, and encodes the replies.
//
// Resources that differ get different labels, and so do streams. A delta is
// stored as it is, so that a resent or late one counts once. Each data point is translated by
// itself, so one that has no Prometheus equivalent is counted as refused and affects no other.
package otlp

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"slices"

	"go.opentelemetry.io/collector/pdata/pmetric"
	"go.opentelemetry.io/collector/pdata/pmetric/pmetricotlp"

	"panedb/internal/ingest/batch"
	"panedb/internal/topology"
)

// Encoding is one of the two encodings of OTLP/HTTP, named by its Content-Type.
type Encoding string

// The encodings.
const (
	Protobuf Encoding = "application/x-protobuf"
	JSON     Encoding = "application/json"
)

// maxAttributes bounds a resource or data point, whose translation takes quadratic time.
const maxAttributes = 1024

// bodyExpansion is the memory charged for each byte of the body: a packed varint grows eightfold.
const bodyExpansion = 8

// minPartBytes is the size of a part if the parsed request leaves less memory.
const minPartBytes = 256 << 10

// Request is a parsed ExportMetricsServiceRequest.
type Request struct {
	// RejectedPointCount counts the data points that Parse and Translate have refused.
	RejectedPointCount int

	output    *batch.Batch
	points    []point // by pane, and within one in the order of the request
	partBytes int
	// deniedJobs is true for the services whose job belongs to another service.
	deniedJobs map[Ownership]bool
}

// Parse parses the request in output.Buffer. memoryLimit is the most that output can hold.
func (e Encoding) Parse(ctx context.Context, output *batch.Batch, memoryLimit int64, registry Registry) (*Request, error) {
	parsed := pmetricotlp.NewExportRequest()
	if err := e.unmarshalRequest(parsed, output); err != nil {
		return nil, batch.ErrMalformedRequest.Errorf("the body is not an OTLP metrics request in %s: %s",
			e, batch.TruncateText(err.Error(), 300))
	}
	pointCount := parsed.Metrics().DataPointCount()
	if !output.Charge(pointCount*pointBytes+parsed.Metrics().ResourceMetrics().Len()*resourceBytes) || output.Err() != nil {
		return nil, output.Err()
	}
	r := &Request{
		output: output, points: make([]point, 0, pointCount),
		// extra_label copies each key, and a growing buffer is copied too.
		partBytes: max(int(memoryLimit-output.GetUsedBytes())/3, minPartBytes),
	}
	if err := r.registerJobs(ctx, registry, parsed.Metrics().ResourceMetrics()); err != nil {
		return nil, err
	}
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
	if err := r.registerStreams(ctx, registry); err != nil {
		return nil, err
	}
	if err := r.registerVersions(ctx, registry); err != nil {
		return nil, err
	}
	r.separateStreams()
	if err := r.registerShortDeltas(ctx, registry); err != nil {
		return nil, err
	}
	r.refuseCollidingDeltas()
	selectTargetInfoPoints(r.points)
	// As with segments, a later part must not be too late because of an earlier one.
	slices.SortStableFunc(r.points, func(left, right point) int {
		return cmp.Compare(left.getTimestamp()/topology.PaneWidth, right.getTimestamp()/topology.PaneWidth)
	})
	return r, nil
}

func (r *Request) addResource(source pmetric.ResourceMetrics) {
	if attributeCount := source.Resource().Attributes().Len(); attributeCount > maxAttributes {
		removed := pmetric.NewMetrics()
		source.MoveTo(removed.ResourceMetrics().AppendEmpty())
		r.refusePoints(batch.TooManyLabels, removed.DataPointCount(), "a resource has %d attributes, and the limit is %d", attributeCount, maxAttributes)
		return
	}
	owner := r.newResource(source.Resource())
	for _, scope := range source.ScopeMetrics().All() {
		scopeHash := hashScope(scope.Scope())
		for _, metric := range scope.Metrics().All() {
			r.addMetric(&instrument{resource: owner, scope: scope.Scope(), scopeHash: scopeHash, metric: metric})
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
