package recording

import (
	"cmp"
	"context"
	"slices"

	"panedb/internal/matrix"
	"panedb/internal/rules/rewrite"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/topology"
)

// A selector of a recorded name differs from the restricted expression of its rule at the steps
// where the rule fails on other series, and after a sample that a client wrote under the name.
// Markers record both for the stored steps. Checks find them among the others, at the query's epoch.

// checkBytes approximates the memory of a cached check.
const checkBytes = 256

// check asks for the failed steps of rule or, if that is nil, for its one step if the preceding interval has a stored sample of name.
type check struct {
	rule        *ruleset.Rule
	name        string
	steps       matrix.Steps
	epochNumber uint64
}

// getCheckedRange widens the range of a client's query, so that all clients share one maintained check.
func getCheckedRange(s ruleeval.Scope, read ruleset.TimeRange) ruleset.TimeRange {
	if s.IsBatch {
		return read
	}
	return ruleset.AllTimes
}

// newFailureCheck covers the unstored steps of a rule in read. It has none if the rule cannot fail.
func newFailureCheck(member *ruleset.Rule, markers *recordingMarkers, published topology.Published, read ruleset.TimeRange) check {
	created := check{rule: member, epochNumber: published.Number}
	if len(member.GetRisks()) > 0 {
		after := max(read.After, markers.getStoredTime(member.Name, published.Number), markers.getCatchUpStart(member.Name, published))
		created.steps = member.ListEvaluatedSteps(after, min(read.Through, published.Watermark))
	}
	return created
}

// newSampleCheck covers the times of read with one step.
func newSampleCheck(name string, published topology.Published, read ruleset.TimeRange) check {
	created := check{name: name, epochNumber: published.Number}
	if through := min(read.Through, published.Watermark); read.After < through {
		created.steps = matrix.Steps{Start: through, Interval: through - read.After, Count: 1}
	}
	return created
}

// The indexes of the checks of one use.
const (
	sampleCheckIndex = iota
	failureCheckIndex
	checksPerUse
)

// listChecks returns checksPerUse checks for each use by a query at steps.
func listChecks(set *ruleset.Set, markers *recordingMarkers, published topology.Published, uses []rewrite.Use, steps matrix.Steps, current ruleeval.Scope) []check {
	checks := make([]check, checksPerUse*len(uses))
	for i, use := range uses {
		read := getCheckedRange(current, ruleset.TimeRange{After: steps.Start - use.MaxAge - 1, Through: steps.End() - use.MinAge})
		if !current.IsStrict {
			checks[checksPerUse*i+failureCheckIndex] = newFailureCheck(set.AllRules[use.Rule.Index], markers, published, read)
		}
		read.After = max(read.After-topology.LookbackDelta+1, markers.getCheckedTime(set.Recordings[use.Rule.Name], published))
		checks[checksPerUse*i+sampleCheckIndex] = newSampleCheck(use.Rule.Name, published, read)
	}
	return checks
}

// runChecks returns the ascending times that each check finds.
func (s *Service) runChecks(ctx context.Context, published topology.Published, checks ...check) ([][]int64, error) {
	times := make([][]int64, len(checks))
	var missing []check
	missingIndexes := map[check]int{}
	for i, requested := range checks {
		if _, isListed := missingIndexes[requested]; isListed || requested.steps.Count == 0 || s.isKnownEmpty(requested) {
			continue
		}
		var isCached bool
		times[i], isCached = s.checkCache.Get(requested)
		if !isCached {
			missingIndexes[requested], missing = len(missing), append(missing, requested)
		}
	}
	if len(missing) == 0 {
		return times, nil
	}
	var found [][]int64
	var err error
	if ruleeval.GetScope(ctx).IsBatch {
		found, err = s.evaluateChecks(ctx, s.Engine, published, missing)
	} else {
		found, err = s.evaluateSharedChecks(ctx, published, missing)
	}
	if err != nil {
		return nil, err
	}
	for i, requested := range checks {
		if index, isMissing := missingIndexes[requested]; isMissing {
			times[i] = found[index]
		}
	}
	return times, nil
}

// evaluateChecks is runChecks for distinct checks that are not cached.
func (s *Service) evaluateChecks(ctx context.Context, engine ruleeval.Engine, published topology.Published, checks []check) ([][]int64, error) {
	ctx = ruleeval.WithScope(ctx, ruleeval.Scope{Depth: ruleeval.GetScope(ctx).Depth + 1})
	runs := make([]checkRun, len(checks))
	var risks, proofs, counts []*ruleeval.Task
	for i, requested := range checks {
		runs[i] = newCheckRun(requested, published)
		risks = append(risks, runs[i].risks...)
	}
	if err := s.searchSamples(ctx, published, runs); err != nil {
		return nil, err
	}
	ruleeval.RunTasks(ctx, engine, published, risks...)
	for i := range runs {
		proofs = append(proofs, runs[i].prepareProofs()...)
	}
	ruleeval.RunTasks(ctx, engine, published, proofs...)
	for i := range runs {
		if runs[i].rule != nil {
			runs[i].applyRisks()
			counts = append(counts, &runs[i].result)
		}
	}
	ruleeval.RunTasks(ctx, engine, published, counts...)
	times := make([][]int64, len(checks))
	for i := range runs {
		if err := runs[i].applyResult(); err != nil {
			return nil, err
		}
		times[i] = runs[i].times
		s.checkCache.Put(checks[i], times[i], checkBytes+8*int64(len(times[i])))
	}
	return times, nil
}

// checkRun is the evaluation of one check.
type checkRun struct {
	check
	// risks and proofs are parallel to Rule.GetRisks.
	risks, proofs []*ruleeval.Task
	// result evaluates the whole rule where the risks leave the outcome open.
	result ruleeval.Task
	times  []int64
	err    error
}

func newCheckRun(requested check, published topology.Published) checkRun {
	run := checkRun{check: requested, result: ruleeval.Task{Steps: requested.steps, IsOneOff: requested.steps.End() <= published.GetSettledTime()}}
	if requested.rule == nil {
		return run
	}
	run.result.Text, run.result.NeedsSingleSteps = requested.rule.Recorded.FormatCount(), requested.rule.DependsOnRange
	for _, risk := range requested.rule.GetRisks() {
		added := run.result
		added.Text, run.risks = risk.Text, append(run.risks, &added)
	}
	return run
}

// prepareProofs restricts each proof to the steps of its evaluated risk.
func (r *checkRun) prepareProofs() []*ruleeval.Task {
	for i, risk := range r.risks {
		proof := r.result
		proof.Text, proof.Steps = r.rule.GetRisks()[i].Proof, matrix.Steps{}
		if proof.Text != "" {
			proof.Steps = coverTimes(risk.ListPointTimes(), r.rule.StepInterval)
		}
		r.proofs = append(r.proofs, &proof)
	}
	return r.proofs
}

// applyRisks adds the proven failures to times, and restricts result to the steps that remain open.
// The engine finds each failure of result by a query of its own.
func (r *checkRun) applyRisks() {
	var open []int64
	for i, risk := range r.risks {
		present := risk.ListPointTimes()
		open = append(open, present...)
		r.times = append(r.times, slices.DeleteFunc(r.proofs[i].ListPointTimes(), func(time int64) bool { return !ruleeval.ContainsTime(present, time) })...)
		r.addFailedSteps(risk) // A risk fails only where a subexpression of the rule does.
	}
	slices.Sort(r.times)
	r.result.Steps = coverTimes(slices.DeleteFunc(open, func(time int64) bool { return r.err != nil || ruleeval.ContainsTime(r.times, time) }), r.rule.StepInterval)
}

// coverTimes returns the multiples of interval from the least to the greatest of times.
func coverTimes(times []int64, interval int64) matrix.Steps {
	if len(times) == 0 {
		return matrix.Steps{}
	}
	return ruleset.ListSteps(slices.Min(times)-1, slices.Max(times), interval)
}

func (r *checkRun) addFailedSteps(evaluated *ruleeval.Task) {
	for _, evaluatedPart := range evaluated.Parts {
		if ruleeval.IsRuleFailure(evaluatedPart.Err) {
			r.times = append(r.times, evaluatedPart.Steps.Start)
		} else {
			r.err = cmp.Or(r.err, evaluatedPart.Err)
		}
	}
}

func (r *checkRun) applyResult() error {
	r.addFailedSteps(&r.result)
	slices.Sort(r.times)
	r.times = slices.Compact(r.times)
	return r.err
}
