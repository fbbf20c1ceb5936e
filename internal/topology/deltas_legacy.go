package topology

import (
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
)

// Release 0.4.0 stores OTLP deltas without TemporalityLabel. So each metric name and job
// that has such deltas also has a marker series, by which queries refuse to read it as a counter:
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

// DeltaMarkersDocument is the key of a document that exists once the cluster has had a marker.
const DeltaMarkersDocument = "otlp-deltas"

// LabelSwitchDocument holds the time from which the OTLP points of an upgraded cluster have their new labels, in decimal Unix milliseconds.
const LabelSwitchDocument = "otlp-label-switch"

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
func SelectDeltaMarkers(matchers []*labels.Matcher) []*labels.Matcher {
	markerMatchers := []*labels.Matcher{
		labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, DeltaMarkerMetric),
		labels.MustNewMatcher(labels.MatchEqual, model.InstanceLabel, DeltaMarkerInstance),
	}
	for _, matcher := range matchers {
		if name, isMarked := deltaMarkerLabels[matcher.Name]; isMarked {
			renamed := *matcher
			renamed.Name, markerMatchers = name, append(markerMatchers, &renamed)
		}
	}
	return markerMatchers
}
