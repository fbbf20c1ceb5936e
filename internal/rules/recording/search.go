package recording

import (
	"context"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"golang.org/x/sync/errgroup"

	"panedb/internal/matrix"
	"panedb/internal/operator/inputs"
	"panedb/internal/rules/ruleset"
	"panedb/internal/summary"
	"panedb/internal/tenant"
	"panedb/internal/topology"
	"panedb/internal/work"
)

// searchKey is a check for the samples of a name, at any epoch.
type searchKey struct {
	name  string
	steps matrix.Steps
}

func (c check) getSearchKey() searchKey { return searchKey{c.name, c.steps} }

func (c check) getSearchedRange() inputs.TimeRange {
	return inputs.TimeRange{MinTime: c.steps.Start - c.steps.Interval + 1, MaxTime: c.steps.Start}
}

// searchSamples answers the runs that have no rule. A range that was empty at an earlier epoch is searched again only if a late sample is in it.
func (s *Service) searchSamples(ctx context.Context, published topology.Published, runs []checkRun) error {
	var searched, repeated []*checkRun
	var requests []inputs.ChangeRequest
	for i, run := range runs {
		if run.rule != nil {
			continue
		} else if since, found := s.emptyRanges.Get(run.getSearchKey()); found && since.Number < published.Number {
			repeated, requests = append(repeated, &runs[i]), append(requests, inputs.ChangeRequest{Since: since, MetricName: run.name, MinTime: run.getSearchedRange().MinTime})
		} else {
			searched = append(searched, &runs[i])
		}
	}
	changes, err := s.Config.Summaries.ListChanges(ctx, published.Epoch, tenant.Anonymous, requests)
	if err != nil {
		return err
	}
	all := slices.Concat(searched, repeated)
	for i, run := range repeated {
		if changes[i].Overlaps(run.getSearchedRange()) {
			searched = append(searched, run)
		}
	}
	if err := s.searchPartitions(ctx, published, searched); err != nil {
		return err
	}
	for _, run := range all {
		if len(run.times) == 0 {
			s.emptyRanges.Put(run.getSearchKey(), published.Epoch, checkBytes)
		}
	}
	return nil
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
		selection := summary.Selection{Tenant: tenant.Anonymous, MinTime: steps.Start - steps.Interval + 1, MaxTime: steps.Start, IsForRules: work.GetOrigin(ctx).IsReserved}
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
