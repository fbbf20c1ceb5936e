package recording

import (
	"cmp"
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/budget"
	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/rules/rewrite"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/summary"
	"panedb/internal/topology"
	"panedb/internal/work"
)

const (
	// maxDepth bounds the recording rules that one evaluation passes through.
	maxDepth = 200
	// maxBatchReads bounds the rules whose points a query computes together.
	maxBatchReads = 16
)

type viewKey struct {
	rule           *ruleset.Rule
	text           string
	epoch          uint64
	after, through int64
	isStrict       bool
	isPreview      bool
}

// Views implements query.Views. A recorded name is its stored samples, plus the
// points after its boundary, which are computed at the query's epoch.
type Views struct{ service *Service }

// GetViews returns the views of the recording rules.
func (s *Service) GetViews() Views { return Views{s} }

// Version implements query.Views.
func (v Views) Version() uint64 { return v.service.GetRuleSet().Generation }

// WaitForEpoch implements query.Synchronizer. An epoch that opens after this node has a rule set
// opens after its commit, and the coordinator returns that epoch to no node that lacks the set.
func (v Views) WaitForEpoch(ctx context.Context) error {
	set := v.service.GetRuleSet()
	if len(set.Recordings) == 0 || set.HasEpoch.Load() {
		return nil
	}
	if err := set.EpochWaits.Acquire(ctx, 1); err != nil {
		return err
	}
	defer set.EpochWaits.Release(1)
	if !set.HasEpoch.Load() {
		if _, err := v.service.Config.Cluster.WaitEpoch(ctx, 0); err != nil {
			return err
		}
		set.HasEpoch.Store(true)
	}
	return nil
}

// IsView implements query.Views.
func (v Views) IsView(matchers []*labels.Matcher) bool {
	return len(v.service.GetRuleSet().FindRecordingRules(matchers)) > 0 || ruleset.HasStepMatcher(matchers)
}

// ReadSamples implements query.Views.
func (v Views) ReadSamples(ctx context.Context, published topology.Published, selection summary.Selection) ([]summary.Series, error) {
	selection.HiddenDeletionID = ruleeval.GetScope(ctx).HiddenDeletionID
	stored, err := v.service.Config.Summaries.ReadSamples(ctx, published.Epoch, selection)
	if err != nil {
		return nil, err
	}
	set := v.service.GetRuleSet()
	stored = mergeRetainedSamples(set, ruleeval.GetScope(ctx).Retained, selection, stored)
	if step := getSequenceStep(ctx); step != nil {
		step.mutex.Lock()
		defer step.mutex.Unlock()
		if stored, err = step.hideStoredPoints(ctx, stored, set.FindRecordingRules(selection.MatcherSets[0])); err != nil {
			return nil, err
		}
	}
	computed, err := v.service.readUnstoredPoints(ctx, published, set, selection)
	return getPreview(ctx).omitHiddenPoints(set, ruleeval.MergeStoredSeries(stored, computed), selection.HiddenDeletionID), err
}

// IsApproximate implements query.Approximator.
func (v Views) IsApproximate(text string) bool {
	set := v.service.GetRuleSet()
	isApproximate := func(use rewrite.Use) bool { return set.AllRules[use.Rule.Index].IsApproximate }
	return set.HasApproximateRules && slices.ContainsFunc(v.service.parseQuery(set, text).uses, isApproximate)
}

// viewRead is the part of a selection that one rule answers.
type viewRead struct {
	pointRequest
	matchers []*labels.Matcher
	// The request may cover more than (minTime, maxTime], for the sake of the cache.
	minTime, maxTime int64
}

// readUnstoredPoints returns the selected points after the boundaries of their names.
func (s *Service) readUnstoredPoints(ctx context.Context, published topology.Published, set *ruleset.Set, selection summary.Selection) (result []summary.Series, err error) {
	if ruleeval.GetScope(ctx).Depth > maxDepth {
		return nil, ruleeval.ErrRuleResult.Errorf("recording rules read each other through more than %d levels", maxDepth)
	}
	var reads []*viewRead
	for _, matchers := range selection.MatcherSets {
		for _, selected := range set.FindRecordingRules(matchers) {
			read := &viewRead{matchers: matchers, minTime: max(selection.MinTime, ruleset.MinTime) - 1, maxTime: min(selection.MaxTime, selected.GetLastVisibleTime(published))}
			read.rule = selected
			if hasSteps, err := s.prepareRead(ctx, published, read); err != nil {
				return nil, err
			} else if hasSteps {
				reads = append(reads, read)
			}
		}
	}
	if err := s.checkNewestSteps(ctx, published, reads); err != nil {
		return nil, err
	}
	reservation := s.viewMemory.NewReservation()
	if work.GetOrigin(ctx).IsReserved {
		reservation = s.pointMemory.NewReservation()
	}
	defer reservation.Close()
	for batch := range slices.Chunk(reads, maxBatchReads) {
		s.answerReads(ctx, published, batch, reservation)
		for _, read := range batch {
			if err := read.checkFailures(ruleeval.GetScope(ctx)); err != nil {
				return nil, err
			}
			selected := ruleeval.RulePoints{Series: ruleeval.SliceSeries(ruleeval.FilterSeries(read.Series, [][]*labels.Matcher{read.matchers}), read.minTime, read.maxTime), Failures: read.Failures}
			series, err := s.completePoints(ctx, published, read.rule, read.matchers, selected, ruleset.TimeRange{After: max(read.minTime, read.after), Through: read.maxTime})
			if err != nil {
				return nil, err
			}
			result = ruleeval.MergeSeries(result, series)
		}
	}
	return result, nil
}

// checkNewestSteps fails a strict read early. Finding each failed step of a longer range takes many queries.
func (s *Service) checkNewestSteps(ctx context.Context, published topology.Published, reads []*viewRead) error {
	current := ruleeval.GetScope(ctx)
	for _, read := range reads {
		if !current.IsStrict || current.Step != nil || read.rule.IsSequential || len(read.rule.GetRisks()) == 0 && len(read.rule.Inputs) == 0 ||
			len(read.rule.ListRetainedSamples(read.rule.ClampToLastStep(read.through))) > 0 {
			continue
		}
		newest := ruleeval.NewTask(read.rule, "count("+compiler.FormatExpression(read.rule.Recorded.Restrict(read.matchers))+")", read.rule.ListEvaluatedSteps(read.through-1, read.through))
		ruleeval.RunTasks(ruleeval.WithScope(ctx, ruleeval.Scope{IsStrict: true, Depth: current.Depth + 1}), s.Engine, published, &newest)
		if err := newest.GetError(); ruleeval.IsRuleFailure(err) {
			return newInputError(read.rule, err)
		}
	}
	return nil
}

func newInputError(input *ruleset.Rule, cause error) error {
	if ruleeval.IsInputFailure(cause) {
		return cause
	}
	return ruleeval.ErrInputFailed.Errorf("the recording rule %s has failed: %s", input, cause.Error())
}

// prepareRead sets the request of read, and reports whether it has any step.
func (s *Service) prepareRead(ctx context.Context, published topology.Published, read *viewRead) (hasSteps bool, err error) {
	selected, step := read.rule, getSequenceStep(ctx)
	markers, err := s.getMarkers(ctx, published)
	if err != nil {
		return false, err
	}
	boundary, err := s.GetBoundary(ctx, published, selected)
	if step != nil {
		read.maxTime = min(read.maxTime, step.getLastVisibleTime(selected))
	}
	read.after, read.through = max(read.minTime, boundary), read.maxTime
	if err != nil || selected.Recorded.GetNextSampleTime(read.after) > read.through {
		return false, err
	}
	if selected.IsSequential {
		read.after = boundary
	} else if step != nil { // All steps of the reader share one request.
		read.after, read.through = max(read.minTime-(step.time-step.firstTime), boundary), step.through
	}
	read.after, read.text = cell.AlignDown(read.after, selected.StepInterval), selected.Text
	if selected.Until != 0 && read.through >= selected.Recorded.EndTime {
		read.through = selected.Recorded.EndTime
	} else {
		read.through = cell.AlignDown(read.through, selected.StepInterval)
	}
	evaluatedAfter := selected.ClampToLastStep(read.after) - max(topology.LookbackDelta, selected.StepInterval)
	// The checks for failures on other series do not read retained samples.
	needsAllSeries := !ruleeval.GetScope(ctx).IsStrict && len(selected.GetRisks()) > 0 && len(selected.ListRetainedSamples(evaluatedAfter+1)) > 0
	if !selected.IsSequential && selected.Limit == 0 && !needsAllSeries {
		read.restriction = selected.Recorded.Restrict(read.matchers)
		read.text = compiler.FormatExpression(read.restriction)
	}
	if read.text == selected.Text || ruleeval.GetScope(ctx).IsStrict {
		return true, nil
	}
	checked := getCheckedRange(ruleeval.GetScope(ctx), ruleset.TimeRange{After: evaluatedAfter, Through: read.through})
	failed, err := s.runChecks(ctx, published, newFailureCheck(selected, markers, published, checked))
	if err != nil {
		return false, err
	}
	read.failedSteps = slices.Concat(markers.failedSteps[selected.PointsKey], failed[0])
	return true, nil
}

// answerReads reserves the points of reads in memory.
func (s *Service) answerReads(ctx context.Context, published topology.Published, reads []*viewRead, memory *budget.Reservation) {
	current := ruleeval.GetScope(ctx)
	getKey := func(request *pointRequest) viewKey {
		return viewKey{request.rule, request.text, published.Number, request.after, request.through, current.IsStrict, len(getPreview(ctx)) > 0}
	}
	var requests []*pointRequest
	for _, read := range reads {
		if cached, found := s.viewCache.Get(getKey(&read.pointRequest)); found {
			read.RulePoints = cached
		} else if current.Step != nil && read.rule.IsSequential {
			read.RulePoints, read.err = getSequenceStep(ctx).getPoints(ctx, read.rule, read.minTime, read.through)
		} else {
			// The rules of a wildcard selector share their scans instead.
			read.isMaintained = len(reads) == 1 && !current.IsBatch && !current.IsStrict && !work.GetOrigin(ctx).IsReserved
			requests = append(requests, &read.pointRequest)
			continue
		}
		read.err = cmp.Or(read.err, memory.Grow(ruleeval.EstimateBytes(read.Series)))
	}
	s.computePoints(ctx, published, requests, memory)
	for _, request := range requests {
		if request.err == nil {
			s.viewCache.Put(getKey(request), request.RulePoints, ruleeval.EstimateBytes(request.Series))
		}
	}
}

func (r *viewRead) checkFailures(current ruleeval.Scope) error {
	if r.err != nil || !current.IsStrict {
		return r.err
	}
	for time, err := range r.Failures {
		if time >= cell.AlignDown(r.maxTime-current.StepSpan, r.rule.StepInterval) && time <= r.maxTime {
			return newInputError(r.rule, err)
		}
	}
	return nil
}
