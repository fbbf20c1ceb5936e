package topology

import (
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
)

// OTLP deltas are stored as they are sent, and look like a counter. So each metric name and job
// that has deltas also has a marker series, by which queries refuse to read it as a counter:
//
//	panedb_otlp_delta{instance="panedb", metric=NAME, metric_job=JOB} 1
//
// Each delta has a marker sample at its own time, or less than DeltaMarkerInterval before it. No
// marker precedes all deltas, so earlier steps keep their results. Stored data depends on these values.
const (
	DeltaMarkerMetric          = "panedb_otlp_delta"
	DeltaMarkerInstance        = "panedb"
	DeltaMarkerNameLabel       = "metric"
	DeltaMarkerJobLabel        = "metric_job"
	DeltaMarkerInterval  int64 = 300_000
)

// deltaMarkerLabels maps a label of a delta to the label of its marker that has the same value.
var deltaMarkerLabels = map[string]string{model.MetricNameLabel: DeltaMarkerNameLabel, model.JobLabel: DeltaMarkerJobLabel}

// NewDeltaMarker returns the labels of a marker. job can be empty.
func NewDeltaMarker(name, job string) labels.Labels {
	return labels.FromStrings(model.MetricNameLabel, DeltaMarkerMetric, model.InstanceLabel, DeltaMarkerInstance,
		DeltaMarkerNameLabel, name, DeltaMarkerJobLabel, job).WithoutEmpty()
}

// SelectMarkedSeries returns the matchers of the series that marker stands for.
func SelectMarkedSeries(marker labels.Labels) []*labels.Matcher {
	return []*labels.Matcher{
		labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, marker.Get(DeltaMarkerNameLabel)),
		labels.MustNewMatcher(labels.MatchEqual, model.JobLabel, marker.Get(DeltaMarkerJobLabel)),
	}
}

// SelectDeltaMarkers returns the matchers of the markers of the deltas that matchers can select.
// isExact is set if matchers select all deltas of those markers.
func SelectDeltaMarkers(matchers []*labels.Matcher) (markerMatchers []*labels.Matcher, isExact bool) {
	markerMatchers, isExact = []*labels.Matcher{
		labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, DeltaMarkerMetric),
		labels.MustNewMatcher(labels.MatchEqual, model.InstanceLabel, DeltaMarkerInstance),
	}, true
	for _, matcher := range matchers {
		if name, isMarked := deltaMarkerLabels[matcher.Name]; isMarked {
			renamed := *matcher
			renamed.Name, markerMatchers = name, append(markerMatchers, &renamed)
		} else {
			isExact = false
		}
	}
	return markerMatchers, isExact
}
