package topology

import (
	"fmt"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"
)

// A point marker is a sample that states a fact about the stored point of a recording rule at its timestamp. Stored data depends on these values.
const (
	PointMarkerMetric = "panedb_rule_point"
	// PointSeriesLabel has the HashSeries of the point's labels.
	PointSeriesLabel = "panedb_series"
	// DeltaPointLabel marks a point whose value comes from OTLP deltas, and that lacks TemporalityLabel. Its value is the point's metric name.
	DeltaPointLabel = "panedb_deltas_of"
	// SketchPointLabel marks the times at which a metric, its value, has points that were computed from a sketch. Such a marker has no PointSeriesLabel.
	SketchPointLabel = "panedb_sketch_of"
)

// HashSeries returns the value of PointSeriesLabel.
func HashSeries(series labels.Labels) string {
	return fmt.Sprintf("%x", xxh3.HashString128(series.String()).Bytes())
}

// SelectDeltaPointMarkers returns the matchers of the markers with DeltaPointLabel, for the metric names that matchers select. It returns nil if there is no such marker.
func (n DeltaNames) SelectDeltaPointMarkers(matchers []*labels.Matcher) []*labels.Matcher {
	lacksMarkers := func(matcher *labels.Matcher) bool {
		return matcher.Name == model.MetricNameLabel && n.SelectDeltas([]*labels.Matcher{matcher}) == nil
	}
	if !n.MayContain(PointMarkerMetric) || slices.ContainsFunc(matchers, lacksMarkers) {
		return nil
	}
	return selectPointMarkers(DeltaPointLabel, matchers)
}

// GetSketchKey returns the element of DeltaNames that stands for the markers with SketchPointLabel of a metric name.
// SketchPointLabel itself stands for those of any name.
func GetSketchKey(name string) string { return SketchPointLabel + "=" + name }

// SelectSketchMarkers is SelectDeltaPointMarkers for SketchPointLabel.
func (n DeltaNames) SelectSketchMarkers(matchers []*labels.Matcher) []*labels.Matcher {
	lacksMarkers := func(matcher *labels.Matcher) bool {
		return matcher.Name == model.MetricNameLabel && matcher.Type == labels.MatchEqual && !n.MayContain(GetSketchKey(matcher.Value))
	}
	if !n.MayContain(SketchPointLabel) || slices.ContainsFunc(matchers, lacksMarkers) {
		return nil
	}
	return selectPointMarkers(SketchPointLabel, matchers)
}

// selectPointMarkers returns the matchers of the markers whose label has a metric name that matchers select.
func selectPointMarkers(label string, matchers []*labels.Matcher) []*labels.Matcher {
	selected := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, PointMarkerMetric), labels.MustNewMatcher(labels.MatchNotEqual, label, "")}
	for _, matcher := range matchers {
		if matcher.Name == model.MetricNameLabel {
			renamed := *matcher
			renamed.Name, selected = label, append(selected, &renamed)
		}
	}
	return selected
}
