package recording

import (
	"context"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/cell"
	"panedb/internal/matrix"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/summary"
	"panedb/internal/topology"
	"panedb/internal/work"
)

// A step ends the series of the step before it, which is computed again for that purpose. After a deletion, an import or a
// restore, that can give other series than were stored. The first step after a boundary then ends the stored ones too.

// listOpenSeries returns the last stored point of each series that matchers select and that the step of member after
// boundary must end, unless it continues it. Like Prometheus after a restart, it leaves out series whose writer is unknown, even to markOpenSeries.
func (s *Service) listOpenSeries(ctx context.Context, published topology.Published, member *ruleset.Rule, matchers []*labels.Matcher, boundary int64) (open []summary.Series, err error) {
	set := s.GetRuleSet()
	recorded := set.Recordings[member.Name]
	history, err := s.getHistory(ctx, published)
	restored, isRestored := set.Start.Names[member.Name]
	if err != nil || recorded == nil {
		return nil, err
	}
	markers, err := s.getMarkers(ctx, published)
	if err == nil && markers.epoch.Number < min(history.generation, published.Number) { // They may lack that of MarkImportedSamples.
		markers, err = s.readMarkers(ctx, published)
	}
	if err != nil {
		return nil, err
	}
	lastStep := markers.findLastStep(member, boundary)
	hasStoredStep := boundary == max(markers.getStoredTime(member.Name, published.Number), recorded.Since) && (boundary > recorded.Since || isRestored)
	if !hasStoredStep || lastStep > max(history.changedThrough, restored.Boundary) {
		return nil, nil
	}
	var isOwn map[string]bool
	isIrregular := lastStep <= markers.irregularTimes[member.Name]
	if isIrregular || len(recorded.Rules) > 1 {
		if isOwn, err = s.readPointMarkers(ctx, published, getOpenKey(member), lastStep); err != nil || isIrregular && len(isOwn) == 0 {
			return nil, err
		}
	}
	isDeleted, err := s.readPointMarkers(ctx, published, member.Name, lastStep)
	if err != nil {
		return nil, err
	}
	selection := summary.Selection{
		Tenant:      s.Config.Tenant,
		MatcherSets: [][]*labels.Matcher{append(slices.Clip(matchers), ruleset.NewNameMatcher(member.Name))},
		MinTime:     lastStep, MaxTime: boundary, IsForRules: work.GetOrigin(ctx).IsReserved,
	}
	if len(isDeleted) > 0 {
		selection.MinTime -= topology.LookbackDelta
	}
	endsSeries := func(series labels.Labels, isMarked bool) bool {
		if last, isSimultaneous := findLastRecorder(recorded, member, series, boundary); isSimultaneous && !isIrregular {
			return last != nil && last.Recorded.Index == member.Recorded.Index
		}
		return isMarked
	}
	stored, err := s.Config.Summaries.ReadSamples(ctx, published.Epoch, selection)
	for _, series := range stored {
		last := len(series.Timestamps) - 1
		if last < 0 || ruleeval.IsStaleMarker(series, last) {
			continue
		}
		hash := topology.HashSeries(series.Labels)
		if (series.Timestamps[last] == lastStep || isDeleted[hash]) && endsSeries(series.Labels, isOwn[hash]) {
			open = append(open, summary.Series{Labels: series.Labels, Timestamps: []int64{lastStep}, Values: []float64{0}})
		}
	}
	return open, err
}

// findLastStep returns the time of the last step of member through boundary that has not failed.
func (m *recordingMarkers) findLastStep(member *ruleset.Rule, boundary int64) int64 {
	lastStep := cell.AlignDown(member.ClampToLastStep(boundary), member.StepInterval)
	for ruleeval.ContainsTime(m.failedSteps[member.PointsKey], lastStep) {
		lastStep -= member.StepInterval
	}
	return lastStep
}

// findLastRecorder reports whether the rules that can record a series have their next sample at the time of member's, and returns the one
// that evaluates that step last. A point of any other then replaces its stale marker, and no reader sees that marker alone.
func findLastRecorder(recorded *ruleset.Recording, member *ruleset.Rule, series labels.Labels, boundary int64) (last *ruleset.Rule, isSimultaneous bool) {
	for _, other := range recorded.Rules {
		next := other.Recorded.GetNextSampleTime(boundary)
		switch {
		case other.Since > boundary || next == math.MaxInt64 || !other.HasRecorded(series) || len(recorded.Rules) > 1 && !other.CanSelectInputs(series):
		case next != member.Recorded.GetNextSampleTime(boundary):
			return nil, false
		case last == nil || other.PointDelay >= last.PointDelay:
			last = other
		}
	}
	return last, true
}

// completePoints returns the samples of member at times: those of computed, which matchers select, but see omitReplacedPoints, and the stale markers of listOpenSeries.
func (s *Service) completePoints(ctx context.Context, published topology.Published, member *ruleset.Rule, matchers []*labels.Matcher, computed ruleeval.RulePoints, times ruleset.TimeRange) ([]summary.Series, error) {
	boundary, err := s.GetBoundary(ctx, published, member)
	if err != nil {
		return nil, err
	}
	next := member.Recorded.GetNextSampleTime(boundary)
	for computed.Failures[next] != nil {
		next = member.Recorded.GetNextSampleTime(next)
	}
	if !member.IsSequential && next > times.After && next <= times.Through { // A sequence has the markers already.
		open, err := s.listOpenSeries(ctx, published, member, matchers, boundary)
		if err != nil {
			return nil, err
		}
		for _, series := range open {
			series.Timestamps[0], series.Values[0] = next, matrix.Absent
		}
		computed.Series = ruleeval.MergeSeries(open, computed.Series)
	}
	if computed.Series, err = s.omitReplacedPoints(ctx, published, member, matchers, computed.Series, times); err != nil {
		return nil, err
	}
	return s.applyFrozenSteps(ctx, published, member, matchers, computed, times)
}
