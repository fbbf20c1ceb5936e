package recording

import (
	"context"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"golang.org/x/sync/errgroup"

	"panedb/internal/matrix"
	"panedb/internal/rules/ruleset"
	"panedb/internal/summary"
	"panedb/internal/topology"
	"panedb/internal/work"
)

// searchKey is a check for the samples of a name, at any epoch.
type searchKey struct {
	name  string
	steps matrix.Steps
}

func (c check) getSearchKey() searchKey { return searchKey{c.name, c.steps} }

// searchSamples answers the runs that have no rule. A range that had a sample at any epoch counts as having one, which changes no answer.
func (s *Service) searchSamples(ctx context.Context, published topology.Published, runs []checkRun) error {
	var searched []*checkRun
	for i, run := range runs {
		if run.rule != nil {
			continue
		} else if _, isWritten := s.writtenRanges.Get(run.getSearchKey()); isWritten {
			runs[i].times = []int64{run.steps.Start}
		} else {
			searched = append(searched, &runs[i])
		}
	}
	err := s.searchPartitions(ctx, published, searched)
	for _, run := range searched {
		if len(run.times) > 0 {
			s.writtenRanges.Put(run.getSearchKey(), struct{}{}, checkBytes)
		}
	}
	return err
}

// searchPartitions answers runs with one read per range. It asks the
// partitions for names, since no PromQL function shows a stale marker.
func (s *Service) searchPartitions(ctx context.Context, published topology.Published, runs []*checkRun) error {
	runsByRange := map[matrix.Steps][]*checkRun{}
	for _, run := range runs {
		runsByRange[run.steps] = append(runsByRange[run.steps], run)
	}
	var group errgroup.Group
	group.SetLimit(maxConcurrentChecks)
	for steps, members := range runsByRange {
		selection := summary.Selection{Tenant: s.Config.Tenant, MinTime: steps.Start - steps.Interval + 1, MaxTime: steps.Start, IsForRules: work.GetOrigin(ctx).IsReserved}
		for _, member := range members {
			selection.MatcherSets = append(selection.MatcherSets, []*labels.Matcher{ruleset.NewNameMatcher(member.name)})
		}
		group.Go(func() error {
			names, err := s.Config.Summaries.ListLabelValues(ctx, published.Epoch, model.MetricNameLabel, selection)
			for _, member := range members {
				if slices.Contains(names, member.name) {
					member.times = []int64{steps.Start}
				}
			}
			return err
		})
	}
	return group.Wait()
}
