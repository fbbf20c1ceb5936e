package querytest

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/matrix"
	"panedb/internal/query"
)

// ConvertResult returns result as a Prometheus value, in the same order.
func ConvertResult(result *query.Result) parser.Value {
	switch {
	case result.Type == parser.ValueTypeString:
		return promql.String{T: result.Time, V: result.String}
	case result.Type == parser.ValueTypeScalar:
		return promql.Scalar{T: result.Time, V: result.Matrix.Values[0]}
	case result.Matrix == nil:
		return result.Samples
	}
	m, vector, samples := result.Matrix, promql.Vector{}, promql.Matrix{}
	for row, set := range m.Labels {
		series := promql.Series{Metric: set}
		for step, point := range m.Row(row) {
			if histogram := m.Histogram(row, step); histogram != nil {
				series.Histograms = append(series.Histograms, promql.HPoint{T: m.Steps.Time(step), H: histogram.Copy()})
				vector = append(vector, promql.Sample{Metric: set, T: result.Time, H: histogram.Copy()})
			} else if !matrix.IsAbsent(point) {
				series.Floats = append(series.Floats, promql.FPoint{T: m.Steps.Time(step), F: point})
				vector = append(vector, promql.Sample{Metric: set, T: result.Time, F: point})
			}
		}
		samples = append(samples, series)
	}
	if result.Type == parser.ValueTypeVector {
		return vector
	}
	return samples
}

// FormatData returns a text that is equal for two answers exactly when the bytes
// of their data are: it keeps the order, and every digit. All errors are equal.
func FormatData(result *query.Result, err error) string {
	if err != nil {
		return "error"
	}
	return ConvertResult(result).String()
}

// listPoints returns the points of a value, keyed by labels and time.
func listPoints(value parser.Value) map[string]promql.Sample {
	points := map[string]promql.Sample{}
	add := func(sample promql.Sample) { points[fmt.Sprintf("%s @%d", sample.Metric, sample.T)] = sample }
	switch value := value.(type) {
	case promql.String:
		points[value.String()] = promql.Sample{}
	case promql.Scalar:
		add(promql.Sample{T: value.T, F: value.V})
	case promql.Vector:
		for _, sample := range value {
			add(sample)
		}
	case promql.Matrix:
		for _, series := range value {
			for _, point := range series.Floats {
				add(promql.Sample{Metric: series.Metric, T: point.T, F: point.F})
			}
			for _, point := range series.Histograms {
				add(promql.Sample{Metric: series.Metric, T: point.T, H: point.H})
			}
		}
	}
	return points
}

// CompareAnswer returns an error unless an answer agrees with Prometheus's: both
// are errors, or they have the same points. Values may differ by tolerance,
// relative to the larger of 1 and their magnitude.
func CompareAnswer(expected *promql.Result, result *query.Result, err error, tolerance float64) error {
	if (expected.Err == nil) != (err == nil) {
		return fmt.Errorf("expected error: %v; actual error: %v", expected.Err, err) //nolint:errorlint // One of them is nil.
	} else if err != nil {
		return nil
	}
	return CompareValues(expected.Value, ConvertResult(result), tolerance)
}

// CompareValues is CompareAnswer for two Prometheus values.
func CompareValues(expected, actual parser.Value, tolerance float64) error {
	if expected.Type() != actual.Type() {
		return fmt.Errorf("expected type %s, actual type %s", expected.Type(), actual.Type())
	}
	expectedPoints, actualPoints := listPoints(expected), listPoints(actual)
	differences := map[string]string{}
	for key, point := range expectedPoints {
		if other, found := actualPoints[key]; !found {
			differences[key] = "missing " + point.String()
		} else if !areClose(point, other, tolerance) {
			differences[key] = fmt.Sprintf("expected %s, actual %s", point, other)
		}
	}
	for key, point := range actualPoints {
		if _, found := expectedPoints[key]; !found {
			differences[key] = "unexpected " + point.String()
		}
	}
	if len(differences) == 0 {
		return nil
	}
	lines := slices.Sorted(maps.Values(differences))
	return fmt.Errorf("%d of %d points differ:\n%s", len(lines), len(expectedPoints), strings.Join(lines[:min(4, len(lines))], "\n"))
}

// areHistogramsClose compares two compacted histograms.
func areHistogramsClose(a, b *histogram.FloatHistogram, tolerance float64) bool {
	listValues := func(h *histogram.FloatHistogram) (bounds, values []float64) {
		values = []float64{h.Count, h.Sum}
		for buckets := h.AllBucketIterator(); buckets.Next(); {
			if bucket := buckets.At(); bucket.Count != 0 {
				bounds, values = append(bounds, bucket.Lower, bucket.Upper), append(values, bucket.Count)
			}
		}
		return bounds, values
	}
	boundsA, valuesA := listValues(a)
	boundsB, valuesB := listValues(b)
	return slices.Equal(boundsA, boundsB) && slices.EqualFunc(valuesA, valuesB, func(a, b float64) bool {
		return areClose(promql.Sample{F: a}, promql.Sample{F: b}, tolerance)
	})
}

func areClose(a, b promql.Sample, tolerance float64) bool {
	if a.H != nil || b.H != nil {
		return a.H != nil && b.H != nil && areHistogramsClose(a.H.Copy().Compact(0), b.H.Copy().Compact(0), tolerance)
	}
	if math.IsInf(a.F, 0) || math.IsInf(b.F, 0) {
		return a.F == b.F
	}
	return math.IsNaN(a.F) && math.IsNaN(b.F) || math.Abs(a.F-b.F) <= tolerance*max(1, math.Abs(a.F), math.Abs(b.F))
}
