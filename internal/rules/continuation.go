package rules

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/cell"
	"panedb/internal/matrix"
	"panedb/internal/summary"
	"panedb/internal/topology"
	"panedb/internal/work"
)

// The stale markers of a step follow from the step before it. After a restore or a
// deletion that step is not computed, so they follow from its stored points.

// markBackupContinuations sets rule.continuesBackup. It sets none if those rules have
// different steps, since one would then end the series of another between two of its points.
func (r *recording) markBackupContinuations(start startDocument) {
	continuing := slices.DeleteFunc(slices.Clone(r.rules), func(member *rule) bool {
		return !start.IsRestored || member.Since != start.getRecordingSince(&member.Definition)
	})
	hasOtherSteps := func(member *rule) bool {
		return member.interval != continuing[0].interval || member.Since != continuing[0].Since
	}
	if !slices.ContainsFunc(continuing, hasOtherSteps) {
		for _, member := range continuing {
			member.continuesBackup = true
		}
	}
}

// adjustComputedSeries takes the computed samples of member that matchers select at times. It adds
// the stale markers of the restored series that end at the first step of member, and removes the frozen samples.
func (s *Service) adjustComputedSeries(ctx context.Context, published topology.Published, member *rule, matchers []*labels.Matcher, computed rulePoints, times timeRange) ([]summary.Series, error) {
	if first := member.recorded.GetNextSampleTime(member.Since); member.continuesBackup && first > times.after && first <= times.through && computed.failures[first] == nil {
		markers, err := s.listStaleMarkers(ctx, published, member, matchers, first, false)
		if err != nil {
			return nil, err
		}
		computed.series = mergeSeries(computed.series, slices.DeleteFunc(markers, func(marker summary.Series) bool {
			return !member.hasRecorded(marker.Labels) || !member.canSelectInputs(marker.Labels)
		}))
	}
	return s.applyFrozenSteps(ctx, published, member, matchers, computed, times)
}

// listStaleMarkers returns a stale marker at next for each selected series of member's name whose last stored
// sample before next is a point of the preceding step or, with hasFailedSteps, of any step within the lookback.
func (s *Service) listStaleMarkers(ctx context.Context, published topology.Published, member *rule, matchers []*labels.Matcher, next int64, hasFailedSteps bool) (markers []summary.Series, err error) {
	selection := summary.Selection{
		MatcherSets: [][]*labels.Matcher{append(slices.Clone(matchers), newNameMatcher(member.Name))},
		MinTime:     cell.AlignDown(member.clampToLastStep(next-1), member.interval), MaxTime: next - 1, IsForRules: work.GetOrigin(ctx).IsReserved,
	}
	if hasFailedSteps {
		selection.MinTime -= topology.LookbackDelta
	}
	stored, err := s.config.Summaries.ReadSamples(ctx, published.Epoch, selection)
	for _, series := range stored {
		if last := len(series.Timestamps) - 1; last >= 0 && !isStaleMarker(series, last) && series.Timestamps[last] == cell.AlignDown(series.Timestamps[last], member.interval) {
			markers = append(markers, summary.Series{Labels: series.Labels, Timestamps: []int64{next}, Values: []float64{matrix.Absent}})
		}
	}
	return markers, err
}
