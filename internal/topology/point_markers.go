package topology

import (
	"fmt"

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
)

// HashSeries returns the value of PointSeriesLabel.
func HashSeries(series labels.Labels) string {
	return fmt.Sprintf("%x", xxh3.HashString128(series.String()).Bytes())
}

// SelectDeltaPointMarkers returns the matchers of the markers with DeltaPointLabel, for the metric names that matchers select. It returns nil if there is no such marker.
func (n DeltaNames) SelectDeltaPointMarkers(matchers []*labels.Matcher) []*labels.Matcher {
	if !n.MayContain(PointMarkerMetric) {
		return nil
	}
	selected := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, PointMarkerMetric), labels.MustNewMatcher(labels.MatchNotEqual, DeltaPointLabel, "")}
	for _, matcher := range matchers {
		if matcher.Name != model.MetricNameLabel {
			continue
		} else if n.SelectDeltas([]*labels.Matcher{matcher}) == nil {
			return nil
		}
		renamed := *matcher
		renamed.Name, selected = DeltaPointLabel, append(selected, &renamed)
	}
	return selected
}
