// Package otlptest builds OTLP requests for tests.
package otlptest

import (
	"fmt"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"
)

// Attributes are encoded in a random order.
type Attributes = map[string]any

// Kind is the type and the temporality of an instrument.
type Kind int

// A sum is not monotonic, and so gets no suffix. A histogram has no explicit bound.
const (
	Gauge Kind = iota
	CumulativeSum
	DeltaSum
	CumulativeHistogram
	DeltaHistogram
)

// Scope is an instrumentation scope.
type Scope struct {
	Name, Version, SchemaURL string
	Attributes               Attributes
}

// Stream is everything that OTLP identifies the points of one time series by.
type Stream struct {
	Resource   Attributes
	Scope      Scope
	Name       string
	Kind       Kind
	Attributes Attributes
}

// Point is one data point. Start and End are Unix nanoseconds.
type Point struct {
	Stream
	Start, End int64
	Value      float64 // or the sum of a histogram
	Count      uint64  // of a histogram
}

// NewPoint returns a point whose interval is the second before timestamp, in Unix milliseconds.
func (s Stream) NewPoint(timestamp int64, value float64) Point {
	return Point{Stream: s, Start: (timestamp - 1000) * 1e6, End: timestamp * 1e6, Value: value}
}

// MarshalRequest returns a protobuf request. Consecutive points of one resource are in one export.
func MarshalRequest(points ...Point) []byte {
	metrics := pmetric.NewMetrics()
	var export pmetric.ResourceMetrics
	for index, point := range points {
		if index == 0 || fmt.Sprint(point.Resource) != fmt.Sprint(points[index-1].Resource) {
			export = metrics.ResourceMetrics().AppendEmpty()
			setAttributes(export.Resource().Attributes(), point.Resource)
		}
		scope := export.ScopeMetrics().AppendEmpty()
		scope.SetSchemaUrl(point.Scope.SchemaURL)
		scope.Scope().SetName(point.Scope.Name)
		scope.Scope().SetVersion(point.Scope.Version)
		setAttributes(scope.Scope().Attributes(), point.Scope.Attributes)
		metric := scope.Metrics().AppendEmpty()
		metric.SetName(point.Name)
		data := addDataPoint(metric, point)
		setAttributes(data.Attributes(), point.Attributes)
		data.SetStartTimestamp(pcommon.Timestamp(point.Start))
		data.SetTimestamp(pcommon.Timestamp(point.End))
	}
	body, _ := (&pmetric.ProtoMarshaler{}).MarshalMetrics(metrics) // It has no failure case.
	return body
}

type dataPoint interface {
	Attributes() pcommon.Map
	SetStartTimestamp(pcommon.Timestamp)
	SetTimestamp(pcommon.Timestamp)
}

func addDataPoint(metric pmetric.Metric, point Point) dataPoint {
	temporality := pmetric.AggregationTemporalityCumulative
	if point.Kind == DeltaSum || point.Kind == DeltaHistogram {
		temporality = pmetric.AggregationTemporalityDelta
	}
	var number pmetric.NumberDataPoint
	switch point.Kind {
	case Gauge:
		number = metric.SetEmptyGauge().DataPoints().AppendEmpty()
	case CumulativeSum, DeltaSum:
		metric.SetEmptySum().SetAggregationTemporality(temporality)
		number = metric.Sum().DataPoints().AppendEmpty()
	case CumulativeHistogram, DeltaHistogram:
		metric.SetEmptyHistogram().SetAggregationTemporality(temporality)
		histogram := metric.Histogram().DataPoints().AppendEmpty()
		histogram.SetCount(point.Count)
		histogram.SetSum(point.Value)
		return histogram
	}
	number.SetDoubleValue(point.Value)
	return number
}

func setAttributes(target pcommon.Map, attributes Attributes) {
	if err := target.FromRaw(attributes); err != nil {
		panic(err)
	}
}
