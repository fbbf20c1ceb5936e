package recording

import (
	"context"
	"fmt"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/summary"
	"panedb/internal/topology"
	"panedb/internal/work"
)

// PointMetric has a sample for each stored point of which later steps need a fact that the samples do not hold. If its
// RuleLabel is a result of getDelayKey, that is the query offset of the point. If it is a recorded name, the point was
// the newest of its series, and is deleted. See also listDeltaMarkers. Backups hold these samples.
const PointMetric = topology.PointMarkerMetric

func getDelayKey(member *ruleset.Rule) string {
	return fmt.Sprintf("%s offset %dms", member.Name, member.PointDelay)
}

// newPointMarkers returns a sample for each point of series, but none for a stale marker.
func newPointMarkers(keyLabel, key string, series summary.Series) summary.Series {
	markers := summary.Series{Labels: labels.FromStrings(model.MetricNameLabel, PointMetric, keyLabel, key, topology.PointSeriesLabel, topology.HashSeries(series.Labels))}
	for index, time := range series.Timestamps {
		if !ruleeval.IsStaleMarker(series, index) {
			ruleeval.AppendSample(&markers, time, 1, nil)
		}
	}
	return markers
}

// readPointMarkers returns the hashes of the series that have a marker at a time.
func (s *Service) readPointMarkers(ctx context.Context, published topology.Published, key string, time int64) (map[string]bool, error) {
	markers, err := s.Config.Summaries.ReadSamples(ctx, published.Epoch, summary.Selection{
		Tenant:      s.Config.Tenant,
		MatcherSets: [][]*labels.Matcher{{ruleset.NewNameMatcher(PointMetric), labels.MustNewMatcher(labels.MatchEqual, ruleeval.RuleLabel, key)}},
		MinTime:     time, MaxTime: time, IsForRules: work.GetOrigin(ctx).IsReserved,
	})
	hashes := map[string]bool{}
	for _, series := range markers {
		hashes[series.Labels.Get(topology.PointSeriesLabel)] = len(series.Timestamps) > 0
	}
	return hashes, err
}

// savePointMarkers returns once every later epoch holds markers. The change that they describe must follow it.
func (s *Service) savePointMarkers(ctx context.Context, markers []summary.Series, checkLimit func() error) error {
	err := s.savePoints(ctx, markers, true, checkLimit)
	if err == nil && len(markers) > 0 {
		_, err = s.Config.Cluster.WaitEpoch(ctx, 0)
	}
	return err
}

// listDelayMarkers returns the markers of those points of member that a rule with another query offset can have recorded too.
func listDelayMarkers(recorded *ruleset.Recording, member *ruleset.Rule, points []summary.Series, after int64) (markers []summary.Series) {
	others := slices.DeleteFunc(slices.Clone(recorded.Rules), func(other *ruleset.Rule) bool {
		return other.PointDelay == member.PointDelay || other.Until != 0 && other.Until <= max(after, member.Since) || member.Until != 0 && member.Until <= other.Since
	})
	for _, series := range points {
		if slices.ContainsFunc(others, func(other *ruleset.Rule) bool {
			return other.HasRecorded(series.Labels) && other.CanSelectInputs(series.Labels)
		}) {
			markers = append(markers, newPointMarkers(ruleeval.RuleLabel, getDelayKey(member), series))
		}
	}
	return markers
}

// markDeletedPoints precedes the end of a deletion. It marks the series that lose their newest
// point and keep an older one within the lookback, because the next step must still end those.
func (s *Service) markDeletedPoints(ctx context.Context, published topology.Published, deletion Deletion, reach deletionReach) error {
	minTime := deletion.Watermark - topology.LookbackDelta
	if deletion.MinTime <= minTime {
		return nil
	}
	var markers []summary.Series
	for _, name := range s.GetRuleSet().RecordedNames {
		matcherSets := ruleset.IntersectSelectors(reach.pointSelectors, [][]*labels.Matcher{{ruleset.NewNameMatcher(name)}})
		if len(matcherSets) == 0 {
			continue
		}
		stored, err := s.Config.Summaries.ReadSamples(ctx, published.Epoch, summary.Selection{Tenant: s.Config.Tenant, MatcherSets: matcherSets, MinTime: minTime, MaxTime: deletion.Watermark, IsForRules: true})
		if err != nil {
			return err
		}
		for index, series := range stored {
			if newest := ruleeval.GetLastTime(series.Timestamps); newest >= deletion.MinTime && newest <= deletion.MaxTime && series.Timestamps[0] < deletion.MinTime {
				markers = append(markers, newPointMarkers(ruleeval.RuleLabel, name, ruleeval.SliceSeries(stored[index:index+1], newest-1, newest)[0]))
			}
		}
	}
	return s.savePointMarkers(ctx, markers, func() error { return nil })
}
