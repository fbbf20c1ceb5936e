package query

import (
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"panedb/internal/matrix"
	"panedb/internal/summary"
)

// sampleFilter selects samples. histogramValue is nil for a float sample.
type sampleFilter func(floatValue float64, histogramValue *histogram.FloatHistogram) bool

func isAnySample(float64, *histogram.FloatHistogram) bool { return true }

// isPoint rejects stale markers, and so the missing points of a matrix.
func isPoint(floatValue float64, histogramValue *histogram.FloatHistogram) bool {
	if histogramValue != nil {
		floatValue = histogramValue.Sum
	}
	return !value.IsStaleNaN(floatValue)
}

func hasHistogramSamples(samples []summary.Series) bool {
	return slices.ContainsFunc(samples, func(series summary.Series) bool {
		return slices.ContainsFunc(series.Histograms, func(sample *histogram.FloatHistogram) bool { return sample != nil })
	})
}

func countSamples(samples []summary.Series) (count int64) {
	for _, series := range samples {
		count += int64(len(series.Timestamps))
	}
	return count
}

// selectTimeRange returns, without copying them, the samples from minTime through maxTime.
func selectTimeRange(samples []summary.Series, minTime, maxTime int64) []summary.Series {
	selected := slices.Clone(samples)
	for i := range selected {
		series := &selected[i]
		from, _ := slices.BinarySearch(series.Timestamps, minTime)
		to, _ := slices.BinarySearch(series.Timestamps, maxTime+1)
		series.Timestamps, series.Values = series.Timestamps[from:to], series.Values[from:to]
		if series.Histograms != nil {
			series.Histograms = series.Histograms[from:to]
		}
	}
	return selected
}

// dropHistogramSamples returns series, or a copy that has only its floats.
func dropHistogramSamples(series summary.Series) summary.Series {
	if series.Histograms == nil {
		return series
	}
	floats := summary.Series{Labels: series.Labels}
	for i, sample := range series.Histograms {
		if sample == nil {
			floats.Timestamps, floats.Values = append(floats.Timestamps, series.Timestamps[i]), append(floats.Values, series.Values[i])
		}
	}
	return floats
}

// viewAsSamples returns the rows of input, without copying them, as series that
// have a stale marker at each missing point.
func viewAsSamples(input *matrix.Matrix) []summary.Series {
	timestamps := make([]int64, input.Steps.Count)
	for step := range timestamps {
		timestamps[step] = input.Steps.Time(step)
	}
	samples := make([]summary.Series, input.RowCount())
	for row, set := range input.Labels {
		samples[row] = summary.Series{Labels: set, Timestamps: timestamps, Values: input.Row(row)}
		if input.Histograms != nil {
			samples[row].Histograms = input.Histograms[row*len(timestamps):][:len(timestamps)]
		}
	}
	return samples
}

// normalizeHistograms applies matrix.NormalizeHistogram to raw samples.
func normalizeHistograms(samples promql.Matrix) {
	for _, series := range samples {
		var previous *histogram.FloatHistogram
		for i, point := range series.Histograms {
			if isPoint(0, point.H) {
				previous = matrix.NormalizeHistogram(point.H, previous)
				series.Histograms[i].H = previous
			}
		}
	}
}

// convertSamples returns the selected samples in Prometheus's form.
func convertSamples(samples []summary.Series, isSelected sampleFilter) promql.Matrix {
	converted := make(promql.Matrix, len(samples))
	for row, series := range samples {
		result := &converted[row]
		result.Metric = series.Labels
		if series.Histograms == nil {
			result.Floats = make([]promql.FPoint, 0, len(series.Timestamps))
		}
		for i, timestamp := range series.Timestamps {
			var histogramValue *histogram.FloatHistogram
			if series.Histograms != nil {
				histogramValue = series.Histograms[i]
			}
			switch {
			case !isSelected(series.Values[i], histogramValue):
			case histogramValue != nil:
				result.Histograms = append(result.Histograms, promql.HPoint{T: timestamp, H: histogramValue})
			default:
				result.Floats = append(result.Floats, promql.FPoint{T: timestamp, F: series.Values[i]})
			}
		}
	}
	return converted
}
