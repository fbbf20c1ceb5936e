package rules

import (
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/matrix"
	"panedb/internal/summary"
)

func appendSample(series *summary.Series, timestamp int64, value float64, point *histogram.FloatHistogram) {
	if point != nil {
		value = 0
		if series.Histograms == nil {
			series.Histograms = make([]*histogram.FloatHistogram, len(series.Timestamps), len(series.Timestamps)+1)
		}
	}
	if series.Histograms != nil {
		series.Histograms = append(series.Histograms, point)
	}
	series.Timestamps, series.Values = append(series.Timestamps, timestamp), append(series.Values, value)
}

func getHistogram(series summary.Series, index int) *histogram.FloatHistogram {
	if series.Histograms == nil {
		return nil
	}
	return series.Histograms[index]
}

// mergeSeries merges two lists in label order, and modifies neither.
func mergeSeries(first, second []summary.Series) []summary.Series {
	return combineSeries(first, second, func(first, second summary.Series) summary.Series { return mergeSamples(first, second, false) })
}

// mergeStoredSeries is mergeSeries with the result that storing computed will have: every stored sample stays.
func mergeStoredSeries(stored, computed []summary.Series) []summary.Series {
	return combineSeries(stored, computed, func(first, second summary.Series) summary.Series { return mergeSamples(first, second, true) })
}

// removeStoredSamples returns the computed samples that no stored one hides. Both lists are in label order.
func removeStoredSamples(computed, stored []summary.Series) (visible []summary.Series) {
	for _, series := range computed {
		if index, found := slices.BinarySearchFunc(stored, series, func(a, b summary.Series) int { return labels.Compare(a.Labels, b.Labels) }); found {
			kept := summary.Series{Labels: series.Labels}
			for i, time := range series.Timestamps {
				if !containsTime(stored[index].Timestamps, time) {
					appendSample(&kept, time, series.Values[i], getHistogram(series, i))
				}
			}
			series = kept
		}
		if len(series.Timestamps) > 0 {
			visible = append(visible, series)
		}
	}
	return visible
}

// combineSeries merges two lists in label order, with combine for the series that are in both.
func combineSeries(first, second []summary.Series, combine func(first, second summary.Series) summary.Series) []summary.Series {
	if len(first) == 0 {
		return second
	}
	merged := make([]summary.Series, 0, max(len(first), len(second)))
	for len(first) > 0 && len(second) > 0 {
		switch order := labels.Compare(first[0].Labels, second[0].Labels); {
		case order < 0:
			merged, first = append(merged, first[0]), first[1:]
		case order > 0:
			merged, second = append(merged, second[0]), second[1:]
		default:
			merged, first, second = append(merged, combine(first[0], second[0])), first[1:], second[1:]
		}
	}
	return append(append(merged, first...), second...)
}

// mergeSamples keeps, at a timestamp that both have, the sample of first; a stale marker only with keepsStaleMarkers.
func mergeSamples(first, second summary.Series, keepsStaleMarkers bool) summary.Series {
	capacity := len(first.Timestamps) + len(second.Timestamps)
	merged := summary.Series{Labels: first.Labels, Timestamps: make([]int64, 0, capacity), Values: make([]float64, 0, capacity)}
	for i, j := 0, 0; i < len(first.Timestamps) || j < len(second.Timestamps); {
		hasFirst := i < len(first.Timestamps) && (j == len(second.Timestamps) || first.Timestamps[i] <= second.Timestamps[j])
		hasSecond := j < len(second.Timestamps) && (!hasFirst || first.Timestamps[i] == second.Timestamps[j])
		source, index := first, i
		if !hasFirst || hasSecond && !keepsStaleMarkers && isStaleMarker(first, i) {
			source, index = second, j
		}
		appendSample(&merged, source.Timestamps[index], source.Values[index], getHistogram(source, index))
		if hasFirst {
			i++
		}
		if hasSecond {
			j++
		}
	}
	return merged
}

// filterSeries returns the series that match all matchers of any of the sets, or all if there is no set.
func filterSeries(series []summary.Series, matcherSets [][]*labels.Matcher) (selected []summary.Series) {
	for _, candidate := range series {
		if matchesAny(matcherSets, candidate.Labels.Get) {
			selected = append(selected, candidate)
		}
	}
	return selected
}

func matchesAny(matcherSets [][]*labels.Matcher, getValue func(name string) string) bool {
	return len(matcherSets) == 0 || slices.ContainsFunc(matcherSets, func(matchers []*labels.Matcher) bool {
		return !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return !m.Matches(getValue(m.Name)) })
	})
}

// sliceSeries returns, without copying them, the samples in (after, through].
func sliceSeries(series []summary.Series, after, through int64) []summary.Series {
	sliced := make([]summary.Series, 0, len(series))
	for _, member := range series {
		from, _ := slices.BinarySearch(member.Timestamps, after+1)
		to, _ := slices.BinarySearch(member.Timestamps, through+1)
		if from >= to {
			continue
		}
		member.Timestamps, member.Values = member.Timestamps[from:to:to], member.Values[from:to:to]
		if member.Histograms != nil {
			member.Histograms = member.Histograms[from:to:to]
		}
		sliced = append(sliced, member)
	}
	return sliced
}

func isStaleMarker(series summary.Series, index int) bool {
	return getHistogram(series, index) == nil && matrix.IsAbsent(series.Values[index])
}

const seriesBytes, sampleBytes, histogramBytes = 256, 16, 512

func estimateBytes(series []summary.Series) int64 {
	size := seriesBytes
	for _, member := range series {
		size += seriesBytes + sampleBytes*cap(member.Timestamps) + histogramBytes*len(member.Histograms)
	}
	return int64(size)
}
