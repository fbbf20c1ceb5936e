package recording

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/budget"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/summary"
	"panedb/internal/topology"
	"panedb/internal/work"
)

// PointMetric has a sample for each stored point of which later steps need a fact that the samples do not hold. If its
// RuleLabel is a result of getDelayKey, that is the query offset of the point. If it is a recorded name, the point was
// the newest of its series, and is deleted. See also markOpenSeries, listDeltaMarkers and listImportMarkers. Backups hold these samples.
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
		selection := summary.Selection{Tenant: s.Config.Tenant, MatcherSets: matcherSets, MinTime: minTime, MaxTime: deletion.MinTime - 1, IsForRules: true}
		older, err := s.Config.Summaries.ListSeries(ctx, published.Epoch, selection)
		if err != nil {
			return err
		} else if len(older) == 0 {
			continue
		}
		selection.MinTime, selection.MaxTime = deletion.MinTime, deletion.Watermark
		newest, err := s.readNewestSamples(ctx, published, selection)
		if err != nil {
			return err
		}
		for _, set := range older {
			if last, isFound := newest[topology.HashSeries(set)]; isFound && last.Timestamps[0] <= deletion.MaxTime {
				markers = append(markers, newPointMarkers(ruleeval.RuleLabel, name, last))
			}
		}
	}
	return s.savePointMarkers(ctx, markers, func() error { return nil })
}

// readNewestSamples returns the last selected sample of each series, by topology.HashSeries. It reads as many at a time as fit in memory.
func (s *Service) readNewestSamples(ctx context.Context, published topology.Published, selection summary.Selection) (map[string]summary.Series, error) {
	newest, part := map[string]summary.Series{}, selection
	for length := selection.MaxTime - selection.MinTime + 1; part.MinTime <= selection.MaxTime; {
		part.MaxTime = min(part.MinTime+length-1, selection.MaxTime)
		stored, err := s.Config.Summaries.ReadSamples(ctx, published.Epoch, part)
		if (errors.Is(err, budget.ErrExhausted) || isOverQueryLimit(err)) && length > 1 {
			length /= 2
			continue
		} else if err != nil {
			return nil, err
		}
		for _, series := range stored {
			if index := len(series.Timestamps) - 1; index >= 0 {
				last := summary.Series{Labels: series.Labels.Copy()}
				ruleeval.AppendSample(&last, series.Timestamps[index], series.Values[index], ruleeval.GetHistogram(series, index))
				newest[topology.HashSeries(series.Labels)] = last
			}
		}
		part.MinTime = part.MaxTime + 1
	}
	return newest, nil
}

func getOpenKey(member *ruleset.Rule) string { return member.PointsKey + " open" }

// markOpenSeries precedes the end of a deletion. For each of its readers whose name has other writers too, it marks the series
// of the last stored step. The next step must end those, and could no longer tell them from the others'.
func (s *Service) markOpenSeries(ctx context.Context, published topology.Published, reach deletionReach) error {
	set := s.GetRuleSet()
	if published.Watermark == 0 || len(set.Recordings) == 0 {
		return nil
	}
	state, err := s.readMarkers(ctx, published)
	if err != nil {
		return err
	}
	var markers []summary.Series
	evaluationCtx, cancel := context.WithTimeout(ctx, deletionTimeout/4)
	defer cancel()
	for _, member := range set.AllRules {
		if !member.IsRecording || member.IsSequential || len(ruleset.IntersectSelectors(member.Selectors, reach.matcherSets)) == 0 {
			continue
		}
		boundary, err := s.GetBoundary(ctx, published, member)
		if err != nil {
			return err
		}
		lastStep := state.findLastStep(member, boundary)
		hasOtherSteps := slices.ContainsFunc(set.Recordings[member.Name].Rules, func(other *ruleset.Rule) bool {
			next := other.Recorded.GetNextSampleTime(boundary)
			return other.Since <= boundary && next != math.MaxInt64 && next != member.Recorded.GetNextSampleTime(boundary)
		})
		if lastStep <= member.Since || member.Recorded.GetNextSampleTime(boundary) == math.MaxInt64 || !hasOtherSteps && lastStep > state.irregularTimes[member.Name] {
			continue
		}
		request, memory := &pointRequest{rule: member, text: member.Text, after: lastStep - 1, through: lastStep}, s.pointMemory.NewReservation()
		s.computePoints(evaluationCtx, published, []*pointRequest{request}, memory)
		for _, series := range ruleeval.SliceSeries(request.Series, lastStep-1, lastStep) {
			markers = append(markers, newPointMarkers(ruleeval.RuleLabel, getOpenKey(member), series))
		}
		// A rule that never fits in memory or time must not hold the deletion. Its series then last for the lookback.
		if memory.Close(); ruleeval.IsTransient(request.err) && !errors.Is(request.err, budget.ErrExhausted) && evaluationCtx.Err() == nil {
			return request.err
		}
	}
	return s.savePointMarkers(ctx, markers, func() error { return nil })
}
