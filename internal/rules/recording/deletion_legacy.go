package recording

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/rules/rewrite"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/summary"
	"panedb/internal/topology"
	"panedb/internal/work"
)

// Release 7a90b46 deletes at once, and describes the unstored steps that this changes in ruleset.DeletionsDocumentKey. Those
// steps either read copies of the deleted samples, which the document retains, or are frozen: stored early, and no longer computed.
// This file reads such a document until its steps are stored.

// ErrUpgradeInProgress is wrapped by the refusal of a deletion that only a node of release 7a90b46 can apply now.
var ErrUpgradeInProgress = errors.New("the cluster is being upgraded")

// applyFrozenSteps takes the computed samples of member that matchers select at times, and returns them without the frozen ones.
func (s *Service) applyFrozenSteps(ctx context.Context, published topology.Published, member *ruleset.Rule, matchers []*labels.Matcher, computed ruleeval.RulePoints, times ruleset.TimeRange) ([]summary.Series, error) {
	var ranges []*ruleset.FrozenRange
	for i := range member.Frozen {
		if frozen := &member.Frozen[i]; frozen.EpochNumber <= published.Number && times.After < member.Recorded.GetNextSampleTime(frozen.GetLastTime()) {
			ranges = append(ranges, frozen)
		}
	}
	if len(ranges) == 0 {
		return computed.Series, nil
	}
	series := make([]summary.Series, len(computed.Series))
	for i := range series {
		series[i] = removeFrozenSamples(member, computed.Series[i], ranges, true)
	}
	// The step after a frozen range ends the series that are stored in it, and that it does not continue.
	isVisited := map[int64]bool{}
	for _, frozen := range ranges {
		next := member.Recorded.GetNextSampleTime(frozen.Through)
		if frozen.After >= frozen.Through || next <= times.After || next > times.Through || computed.Failures[next] != nil || isVisited[next] {
			continue
		}
		isVisited[next] = true
		markers, err := s.listFinalMarkers(ctx, published, member, matchers, ranges, next)
		if err != nil {
			return nil, err
		}
		series = ruleeval.MergeSeries(series, markers)
	}
	return slices.DeleteFunc(series, func(series summary.Series) bool { return len(series.Timestamps) == 0 }), nil
}

// listFinalMarkers returns a stale marker at next for each series of member that is frozen before it, and ends with a stored point.
func (s *Service) listFinalMarkers(ctx context.Context, published topology.Published, member *ruleset.Rule, matchers []*labels.Matcher, ranges []*ruleset.FrozenRange, next int64) (markers []summary.Series, err error) {
	selection := summary.Selection{
		Tenant:      s.Config.Tenant,
		MatcherSets: [][]*labels.Matcher{append(slices.Clone(matchers), ruleset.NewNameMatcher(member.Name))},
		MinTime:     cell.AlignDown(member.ClampToLastStep(next-1), member.StepInterval), MaxTime: next - 1, IsForRules: work.GetOrigin(ctx).IsReserved,
	}
	if slices.ContainsFunc(ranges, func(frozen *ruleset.FrozenRange) bool { return len(frozen.FailedSteps) > 0 }) {
		selection.MinTime -= topology.LookbackDelta
	}
	stored, err := s.Config.Summaries.ReadSamples(ctx, published.Epoch, selection)
	for _, series := range stored {
		last := len(series.Timestamps) - 1
		if last < 0 || ruleeval.IsStaleMarker(series, last) || series.Timestamps[last] != cell.AlignDown(series.Timestamps[last], member.StepInterval) {
			continue
		}
		selectors, _ := member.ListSeriesSelectors(series.Labels)
		if slices.ContainsFunc(ranges, func(frozen *ruleset.FrozenRange) bool {
			return frozen.EndsBefore(member, next) && frozen.Pairs.CanSelect(selectors)
		}) {
			markers = append(markers, removeFrozenSamples(member, summary.Series{Labels: series.Labels, Timestamps: []int64{next}, Values: []float64{matrix.Absent}}, ranges, false))
		}
	}
	return markers, err
}

// removeFrozenSamples modifies no slice of series. If isComputed, it also removes
// a stale marker directly after a range, which follows from a point that is not stored. It removes one after VisibleThrough that ends only deleted points.
func removeFrozenSamples(r *ruleset.Rule, series summary.Series, ranges []*ruleset.FrozenRange, isComputed bool) summary.Series {
	selectors, _ := r.ListSeriesSelectors(series.Labels)
	for _, frozen := range ranges {
		isFrozen, isDeleted := frozen.Pairs.CanSelect(selectors), frozen.DeletedThrough != 0 && ruleset.MatchesAny(frozen.MatcherSets, series.Labels.Get)
		if !isFrozen && !isDeleted && len(frozen.FailedSteps) == 0 {
			continue
		}
		kept := summary.Series{Labels: series.Labels}
		for i, time := range series.Timestamps {
			switch {
			case isFrozen && (time > frozen.After && time <= frozen.Through || isComputed && ruleeval.IsStaleMarker(series, i) && frozen.EndsBefore(r, time)):
			case isDeleted && frozen.HasDeletedTime(time):
			case isDeleted && time > frozen.VisibleThrough && ruleeval.IsStaleMarker(series, i) && frozen.HasDeletedTime(time-r.StepInterval) && frozen.HasDeletedTime(time-r.StepInterval-topology.LookbackDelta):
			case ruleeval.ContainsTime(frozen.FailedSteps, time):
			default:
				ruleeval.AppendSample(&kept, time, series.Values[i], ruleeval.GetHistogram(series, i))
			}
		}
		series = kept
	}
	return series
}

// isFrozen reports whether a deletion hides the computed sample of a series at a time.
func isFrozen(r *ruleset.Rule, series labels.Labels, time int64) bool {
	for i := 0; time <= r.FrozenThrough && i < len(r.Frozen); i++ {
		sample := summary.Series{Labels: series, Timestamps: []int64{time}, Values: []float64{0}}
		if len(removeFrozenSamples(r, sample, []*ruleset.FrozenRange{&r.Frozen[i]}, false).Timestamps) == 0 {
			return true
		}
	}
	return false
}

// mergeRetainedSamples adds the selected samples of retained to series. At equal timestamps, a sample that was written after the deletion has precedence.
// It skips the records that are still provisional in s, whose samples would hide the points that s computes.
func mergeRetainedSamples(s *ruleset.Set, retained []ruleset.RetainedSamples, selection summary.Selection, series []summary.Series) []summary.Series {
	for _, deleted := range slices.Backward(retained) {
		if s.ProvisionalRecords[deleted.ProvisionalID] {
			continue
		}
		selected := ruleeval.SliceSeries(ruleeval.FilterSeries(deleted.Series, selection.MatcherSets), max(selection.MinTime, ruleset.MinTime)-1, selection.MaxTime)
		series = ruleeval.MergeStoredSeries(series, selected)
	}
	return series
}

// formatGatheringQuery returns the text of tree with every selector made a view.
func formatGatheringQuery(tree parser.Expr) string {
	return compiler.FormatExpression(rewrite.AddMatcherWhere(tree, ruleset.StepMatcher, func([]*labels.Matcher) bool { return true }))
}

// runRetainingTask is RunTasks for the steps of request, split where the retained or the hidden samples that they read change.
func (s *Service) runRetainingTask(ctx context.Context, published topology.Published, request *pointRequest, whole *ruleeval.Task) {
	current := ruleeval.GetScope(ctx)
	whole.Parts = nil
	for remaining := whole.Steps; remaining.Count > 0 && !slices.ContainsFunc(whole.Parts, ruleeval.Part.EndsTask); {
		next, count := *whole, getPreview(ctx).countEqualSteps(remaining)
		current.HiddenDeletionID = getPreview(ctx).findHiddenID(request.rule, remaining.Start)
		current.Retained = request.rule.ListRetainedSamples(remaining.Start)
		for _, retained := range current.Retained {
			count = min(count, remaining.CountThrough(retained.Through))
		}
		if len(current.Retained) > 0 || current.HiddenDeletionID != 0 {
			next.Text, next.IsOneOff = formatGatheringQuery(cmp.Or(request.restriction, request.rule.Tree)), true
		}
		next.Steps, remaining = remaining.Slice(0, count), remaining.Slice(count, remaining.Count)
		ruleeval.RunTasks(ruleeval.WithScope(ctx, current), s.Engine, published, &next)
		whole.Parts = append(whole.Parts, next.Parts...)
	}
}

// hasLegacyDeletions reports whether the document describes a step that was unstored margin milliseconds of event time ago.
func hasLegacyDeletions(set *ruleset.Set, markers *recordingMarkers, margin int64) bool {
	return slices.ContainsFunc(set.AllRules, func(member *ruleset.Rule) bool {
		return len(member.Frozen) > 0 && member.FrozenThrough+member.StepInterval+margin > markers.getStoredTime(member.Name, markers.epoch.Number)
	})
}

// expireLegacyDeletions empties the document, on one node, once no cached boundary needs it. The next epoch repeats it after an error.
func (s *Service) expireLegacyDeletions(ctx context.Context, published topology.Published) {
	current := s.GetInstalledRuleSet()
	if !current.Set.HasDeletionRecords || s.CountPrecedingNodes() > 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, ruleeval.EvaluationTimeout)
	defer cancel()
	if markers, err := s.getMarkers(ctx, published); err == nil && !hasLegacyDeletions(current.Set, markers, storeInterval) {
		encoded, _ := json.Marshal([]ruleset.DeletionRecord{{Epoch: markers.epoch.Number}}) // Integers always marshal.
		_, _ = s.Config.Cluster.ReplaceDocument(ctx, ruleset.DeletionsDocumentKey, current.EncodedDeletions, encoded)
	}
}
