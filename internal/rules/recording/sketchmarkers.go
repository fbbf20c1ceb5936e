package recording

import (
	"context"
	"maps"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

// listSourceMarkers returns the markers that say what the points of a name come from, since stored points outlive
// their rule: those of listDeltaMarkers, and those with topology.SketchPointLabel. All points are in times.
func (s *Service) listSourceMarkers(ctx context.Context, epoch topology.Epoch, name string, points []summary.Series, times ruleset.TimeRange) ([]summary.Series, error) {
	markers, err := s.listDeltaMarkers(ctx, epoch, name, points, times)
	recorded := s.GetRuleSet().Recordings[name]
	if recorded == nil {
		return markers, err
	}
	rules := slices.DeleteFunc(slices.Clone(recorded.Rules), func(member *ruleset.Rule) bool {
		return !member.IsApproximate || member.Until != 0 && member.Until < times.After
	})
	isMarked := map[int64]bool{}
	for index := 0; len(rules) > 0 && index < len(points); index++ {
		for _, time := range points[index].Timestamps {
			isMarked[time] = true
		}
	}
	if len(isMarked) == 0 {
		return markers, err
	}
	marker := summary.Series{Labels: labels.FromStrings(model.MetricNameLabel, PointMetric, topology.SketchPointLabel, name)}
	for _, time := range slices.Sorted(maps.Keys(isMarked)) {
		ruleeval.AppendSample(&marker, time, 1, nil)
	}
	return append(markers, marker), err
}
