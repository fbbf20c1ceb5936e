package ruleeval

import (
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/matrix"
	"panedb/internal/rules/ruleset"
	"panedb/internal/summary"
)

func AppendSample(series *summary.Series, timestamp int64, value float64, point *histogram.FloatHistogram) {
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

func GetHistogram(series summary.Series, index int) *histogram.FloatHistogram {
	if series.Histograms == nil {
		return nil
	}
	return series.Histograms[index]
}

// MergeSeries merges two lists in label order, and modifies neither.
func MergeSeries(first, second []summary.Series) []summary.Series {
	return CombineSeries(first, second, func(first, second summary.Series) summary.Series { return mergeSamples(first, second, false) })
}

// MergeStoredSeries is MergeSeries with the result that storing computed will have: every stored sample stays.
func MergeStoredSeries(stored, computed []summary.Series) []summary.Series {
	return CombineSeries(stored, computed, func(first, second summary.Series) summary.Series { return mergeSamples(first, second, true) })
}

// RemoveStoredSamples returns the computed samples that no stored one hides. Both lists are in label order.
func RemoveStoredSamples(computed, stored []summary.Series) (visible []summary.Series) {
	for _, series := range computed {
		if index, found := slices.BinarySearchFunc(stored, series, func(a, b summary.Series) int { return labels.Compare(a.Labels, b.Labels) }); found {
			kept := summary.Series{Labels: series.Labels}
			for i, time := range series.Timestamps {
				if !ContainsTime(stored[index].Timestamps, time) {
					AppendSample(&kept, time, series.Values[i], GetHistogram(series, i))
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

// CombineSeries merges two lists in label order, with combine for the series that are in both.
func CombineSeries(first, second []summary.Series, combine func(first, second summary.Series) summary.Series) []summary.Series {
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
		if !hasFirst || hasSecond && !keepsStaleMarkers && IsStaleMarker(first, i) {
			source, index = second, j
		}
		AppendSample(&merged, source.Timestamps[index], source.Values[index], GetHistogram(source, index))
		if hasFirst {
			i++
		}
		if hasSecond {
			j++
		}
	}
	return merged
}

// FilterSeries returns the series that match all matchers of any of the sets, or all if there is no set.
func FilterSeries(series []summary.Series, matcherSets [][]*labels.Matcher) (selected []summary.Series) {
	for _, candidate := range series {
		if ruleset.MatchesAny(matcherSets, candidate.Labels.Get) {
			selected = append(selected, candidate)
		}
	}
	return selected
}

// SliceSeries returns, without copying them, the samples in (after, through].
func SliceSeries(series []summary.Series, after, through int64) []summary.Series {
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

func IsStaleMarker(series summary.Series, index int) bool {
	return GetHistogram(series, index) == nil && matrix.IsAbsent(series.Values[index])
}

const SeriesBytes, SampleBytes, histogramBytes = 256, 16, 512

func EstimateBytes(series []summary.Series) int64 {
	size := SeriesBytes
	for _, member := range series {
		size += SeriesBytes + SampleBytes*cap(member.Timestamps) + histogramBytes*len(member.Histograms)
	}
	return int64(size)
}

// GetLastTime returns 0 for no times.
func GetLastTime(times []int64) int64 {
	if len(times) == 0 {
		return 0
	}
	return times[len(times)-1]
}

func ContainsTime(sorted []int64, time int64) bool {
	_, found := slices.BinarySearch(sorted, time)
	return found
}
