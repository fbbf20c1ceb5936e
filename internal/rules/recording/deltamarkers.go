package recording

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"golang.org/x/sync/errgroup"

	"panedb/internal/query"
	"panedb/internal/rules/rewrite"
	"panedb/internal/rules/ruleset"
	"panedb/internal/summary"
	"panedb/internal/topology"
	"panedb/internal/work"
)

// A counter function over a recorded aggregate of OTLP deltas is refused. While the point is unstored, its rule and the
// deltas show that. A stored point outlives both, so it gets a marker with topology.DeltaPointLabel.

// listDeltaMarkers returns the markers of those points of a name whose values come from deltas. All points are in times.
func (s *Service) listDeltaMarkers(ctx context.Context, epoch topology.Epoch, name string, points []summary.Series, times ruleset.TimeRange) ([]summary.Series, error) {
	all := query.CopiedSelector{Matchers: []*labels.Matcher{ruleset.NewNameMatcher(name)}, MinTime: times.After + 1, MaxTime: times.Through}
	if hasDeltas, err := s.hasDeltas(ctx, epoch, all); !hasDeltas {
		return nil, err
	}
	isMixed, err := s.hasOtherInputs(ctx, epoch, all)
	if err != nil {
		return nil, err
	}
	labelNames := map[string]bool{}
	for _, series := range points {
		series.Labels.Range(func(label labels.Label) { labelNames[label.Name] = true })
	}
	markers := make([]summary.Series, len(points))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentChecks)
	for index, series := range points {
		if series.Labels.Get(topology.TemporalityLabel) == topology.DeltaTemporality {
			continue
		}
		if markers[index] = newPointMarkers(topology.DeltaPointLabel, name, series); !isMixed {
			continue
		}
		var matchers []*labels.Matcher
		for labelName := range labelNames {
			matchers = append(matchers, labels.MustNewMatcher(labels.MatchEqual, labelName, series.Labels.Get(labelName)))
		}
		group.Go(func() error {
			marked, err := s.selectDeltaTimes(ctx, epoch, matchers, markers[index].Timestamps)
			markers[index].Timestamps, markers[index].Values = marked, markers[index].Values[:len(marked)]
			return err
		})
	}
	err = group.Wait()
	return slices.DeleteFunc(markers, func(series summary.Series) bool { return len(series.Timestamps) == 0 }), err
}

// selectDeltaTimes returns those of the ascending times at which the point of one series comes from deltas.
// It halves a range that has both deltas and other inputs.
func (s *Service) selectDeltaTimes(ctx context.Context, epoch topology.Epoch, matchers []*labels.Matcher, times []int64) ([]int64, error) {
	if len(times) == 0 {
		return nil, nil
	}
	read := query.CopiedSelector{Matchers: matchers, MinTime: times[0], MaxTime: times[len(times)-1]}
	if hasDeltas, err := s.hasDeltas(ctx, epoch, read); !hasDeltas {
		return nil, err
	} else if len(times) == 1 {
		return times, nil
	} else if isMixed, err := s.hasOtherInputs(ctx, epoch, read); !isMixed {
		return times, err
	}
	older, olderErr := s.selectDeltaTimes(ctx, epoch, matchers, times[:len(times)/2])
	newer, err := s.selectDeltaTimes(ctx, epoch, matchers, times[len(times)/2:])
	return slices.Concat(older, newer), cmp.Or(olderErr, err)
}

func (s *Service) hasDeltas(ctx context.Context, epoch topology.Epoch, read query.CopiedSelector) (bool, error) {
	err := s.Engine.CheckCounterInput(ctx, epoch, "rate", read)
	if errors.Is(err, query.ErrDeltaCounter) {
		return true, nil
	}
	return false, err
}

// hasOtherInputs reports whether a sender's sample without topology.TemporalityLabel can give a point of read its value.
func (s *Service) hasOtherInputs(ctx context.Context, epoch topology.Epoch, read query.CopiedSelector) (bool, error) {
	isNoDelta := labels.MustNewMatcher(labels.MatchNotEqual, topology.TemporalityLabel, topology.DeltaTemporality)
	for _, source := range s.GetViews().ListCopiedSelectors(read) {
		if !rewrite.IsWildcard(source.Matchers) && len(s.GetViews().ListCopiedSelectors(source)) > 0 {
			continue // Its own sources follow.
		}
		listed, err := s.Config.Summaries.ListSeries(ctx, epoch, summary.Selection{
			Tenant: s.Config.Tenant, MatcherSets: [][]*labels.Matcher{append(slices.Clip(source.Matchers), isNoDelta)}, MinTime: source.MinTime, MaxTime: source.MaxTime, Limit: 1, IsForRules: work.GetOrigin(ctx).IsReserved,
		})
		if err != nil || len(listed) > 0 {
			return err == nil, err
		}
	}
	return false, nil
}
