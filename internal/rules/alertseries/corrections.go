package alertseries

import (
	"context"
	"math"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/ingest"
	"panedb/internal/matrix"
	"panedb/internal/operator/inputs"
	"panedb/internal/rules/alertstore"
	"panedb/internal/rules/rewrite"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/rules/timeline"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

var nameMatcher = rewrite.NewSetMatcher(labels.MatchRegexp, model.MetricNameLabel, []string{ruleset.AlertsMetric, ruleset.ForStateMetric})

// readStoredSamples returns the samples of the steps of points, and possibly others, by labels.
func readStoredSamples(ctx context.Context, env *ruleeval.Environment, published topology.Published, points []alertstore.Point) ([]summary.Series, error) {
	builder, times := labels.NewBuilder(labels.EmptyLabels()), inputs.EmptyRange
	var names, instances []string
	for i := range points {
		alert := points[i].Load(builder)
		names, instances = append(names, alert.Get(model.AlertNameLabel)), append(instances, alert.Get(model.InstanceLabel))
		times = times.Unite(inputs.TimeRange{MinTime: points[i].Time, MaxTime: points[i].Time + ruleset.MaxCorrectionDelay})
	}
	newMatcher := func(name string, values []string) *labels.Matcher {
		return rewrite.NewSetMatcher(labels.MatchRegexp, name, slices.Compact(slices.Sorted(slices.Values(values))))
	}
	selection := env.NewSelection(published, times.MinTime, nameMatcher, newMatcher(model.AlertNameLabel, names), newMatcher(model.InstanceLabel, instances))
	selection.MaxTime = min(selection.MaxTime, times.MaxTime)
	return env.Config.Summaries.ReadSamples(ctx, published.Epoch, selection)
}

// ListHiddenPoints returns the indexes of the points in place of whose values queries see a stale marker.
func ListHiddenPoints(ctx context.Context, env *ruleeval.Environment, published topology.Published, points []alertstore.Point) (indexes []int, err error) {
	stored, err := readStoredSamples(ctx, env, published, points)
	builder := labels.NewBuilder(labels.EmptyLabels())
	isHidden := func(expected ingest.Sample) bool {
		_, value, found := findVisibleSample(stored, expected)
		return found && matrix.IsAbsent(value) && !matrix.IsAbsent(expected.Value)
	}
	for i := 0; err == nil && i < len(points); i++ {
		if slices.ContainsFunc(AppendOtherSamples(AppendStateSample(nil, &points[i], builder), &points[i], builder), isHidden) {
			indexes = append(indexes, i)
		}
	}
	return indexes, err
}

// ListCorrections returns the samples that make queries see points. Of those with one alert and time, the active ones must be first.
// published must have all earlier samples of their steps.
func ListCorrections(ctx context.Context, env *ruleeval.Environment, published topology.Published, points []alertstore.Point) (samples []ingest.Sample, err error) {
	stored, err := readStoredSamples(ctx, env, published, points)
	if err != nil {
		return nil, err
	}
	// Alerts that differ only in their own label alertstate share their series, in which a value precedes a stale marker.
	type sampleKey struct {
		series labels.Labels
		time   int64
	}
	isListed := map[sampleKey]bool{}
	required, optional := listExpectedSamples(points, labels.NewBuilder(labels.EmptyLabels()))
	for index, expected := range slices.Concat(required, optional) {
		if key := (sampleKey{expected.Labels, expected.Timestamp}); !isListed[key] {
			samples, isListed[key] = appendCorrection(samples, stored, expected, index < len(required)), true
		}
	}
	return samples, nil
}

// listExpectedSamples returns the samples of points, and a stale marker for each series that their alerts can have.
func listExpectedSamples(points []alertstore.Point, builder *labels.Builder) (required, optional []ingest.Sample) {
	for i := range points {
		required = AppendStateSample(required, &points[i], builder)
	}
	for _, point := range points {
		required = AppendOtherSamples(required, &point, builder)
		point.State, point.ActiveSince = timeline.Inactive, matrix.Absent
		for _, point.Previous = range [...]timeline.State{timeline.Pending, timeline.Firing} {
			optional = AppendOtherSamples(optional, &point, builder)
		}
	}
	return required, optional
}

// appendCorrection appends expected, unless stored gives it. One that is not required is a stale marker that only replaces a value.
func appendCorrection(samples []ingest.Sample, stored []summary.Series, expected ingest.Sample, isRequired bool) []ingest.Sample {
	if timestamp, value, found := findVisibleSample(stored, expected); found {
		expected.Timestamp, isRequired = timestamp+1, math.Float64bits(value) != math.Float64bits(expected.Value)
	}
	if isRequired {
		return append(samples, expected)
	}
	return samples
}

// findVisibleSample returns the last sample of stored for the series and the step of expected.
func findVisibleSample(stored []summary.Series, expected ingest.Sample) (timestamp int64, value float64, found bool) {
	var series summary.Series
	if index, found := slices.BinarySearchFunc(stored, expected.Labels, func(s summary.Series, set labels.Labels) int { return labels.Compare(s.Labels, set) }); found {
		series = stored[index]
	}
	if first, found := slices.BinarySearch(series.Timestamps, expected.Timestamp); found {
		last := findLastCorrection(series.Timestamps, first)
		return series.Timestamps[last], series.Values[last], true
	}
	return 0, 0, false
}

// findLastCorrection returns the index of the sample that replaces the one at index, or index.
func findLastCorrection(timestamps []int64, index int) int {
	for index+1 < len(timestamps) && timestamps[index+1] == timestamps[index]+1 {
		index++
	}
	return index
}

// ApplyCorrections replaces each of stored, whose slices it does not modify, by the samples that queries see. A client's
// samples can be a millisecond apart too, so only those of a step with ruleeval.CorrectedMetric are corrections.
func ApplyCorrections(ctx context.Context, env *ruleeval.Environment, published topology.Published, stored []summary.Series) error {
	var indexes []int
	times := inputs.EmptyRange
	for index, series := range stored {
		if !nameMatcher.Matches(series.Labels.Get(model.MetricNameLabel)) {
			continue
		}
		for position := 1; position < len(series.Timestamps); position++ {
			if time := series.Timestamps[position-1]; series.Timestamps[position] == time+1 {
				indexes, times = append(indexes, index), times.Unite(inputs.TimeRange{MinTime: time, MaxTime: series.Timestamps[len(series.Timestamps)-1]})
				break
			}
		}
	}
	if len(indexes) == 0 {
		return nil
	}
	markers, err := ReadMarkers(ctx, env, published, ruleeval.CorrectedMetric, ruleset.TimeRange{After: times.MinTime - 1, Through: times.MaxTime})
	isCorrected := map[int64]bool{}
	for _, marker := range markers {
		for _, time := range marker.Timestamps {
			isCorrected[time] = true
		}
	}
	for _, index := range indexes {
		series, corrected := stored[index], summary.Series{Labels: stored[index].Labels}
		for first, last := 0, 0; first < len(series.Timestamps); first = last + 1 {
			if last = first; isCorrected[series.Timestamps[first]] {
				last = findLastCorrection(series.Timestamps, first)
			}
			ruleeval.AppendSample(&corrected, series.Timestamps[first], series.Values[last], ruleeval.GetHistogram(series, last))
		}
		stored[index] = corrected
	}
	return err
}
