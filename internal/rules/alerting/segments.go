package alerting

import (
	"errors"
	"slices"
	"time"

	"panedb/internal/budget"
	"panedb/internal/errid"
	"panedb/internal/matrix"
	"panedb/internal/rules/alertstore"
	"panedb/internal/rules/condition"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/rules/timeline"
	"panedb/internal/rules/waiting"
	"panedb/internal/topology"
)

// segment is consecutive steps of a rule with one definition. It outlives a reload until those are settled.
type segment struct {
	definition *ruleset.Rule
	ruleset.TimeRange
	// The timeline has the rows of the steps through readThrough, and inputs their overdue series, as of epoch.
	readThrough int64
	epoch       topology.Epoch
	inputs      waiting.Inputs
	keptRows    []keptRows
	certainRows condition.CertainRows
	// certainty is that of the definition, or condition.NoCertainty if the last read of certainRows has failed.
	certainty condition.Certainty
	// isPrerequisite reports that an alert rule reads the rule's ALERTS, and that the rule is not removed.
	isPrerequisite bool
	// hasLegacyEpoch reports that epoch was read before topology.ClusterVersion3.
	hasLegacyEpoch bool
	// readableThrough is the time through which the epoch of the last batch has the ALERTS that the steps read.
	readableThrough int64
	// ignoresPrerequisites is set once those have delayed the next definition. Their later ALERTS then correct the steps.
	ignoresPrerequisites bool
	// err is that of the last read.
	err error
}

// listSteps returns the segment's steps in (after, through].
func (s *segment) listSteps(after, through int64) matrix.Steps {
	return ruleset.ListSteps(max(s.After, after), min(s.Through, through), s.definition.StepInterval)
}

func (s *segment) newStep(time int64) timeline.Step {
	return timeline.Step{Time: time, For: s.definition.For.Milliseconds(), KeepFiringFor: s.definition.KeepFiringFor.Milliseconds(), Limit: s.definition.Limit}
}

func haveEqualSteps(a, b *ruleset.Rule) bool {
	return a.Text == b.Text && a.StepInterval == b.StepInterval && a.Since == b.Since && a.For == b.For && a.KeepFiringFor == b.KeepFiringFor && a.Limit == b.Limit
}

// setDefinition follows a reload. A step that this node has read meanwhile keeps its definition.
func (r *alertRule) setDefinition(rule *ruleset.Rule, now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if rule.SharingKey != r.rule.SharingKey {
		r.progress.AwaitedAfter = 0 // It says nothing of the new inputs.
	}
	if rule.Query != r.rule.Query {
		r.rowCount, r.lateFailure = -1, ruleeval.LateFailure{}
	}
	if !haveEqualSteps(rule, r.rule) || rule.QueryOffset != r.rule.QueryOffset || rule.Until != r.rule.Until {
		r.advancedAt = now // Its steps were not due under the previous definition.
	}
	r.readable = readableSteps{}
	r.rule, r.hasFinalStep = rule, r.hasFinalStep && rule.Until == r.rule.Until
	if !r.isRestored() || r.hasFinalStep {
		return
	}
	versions := ruleeval.ListVersions(rule)
	for _, next := range r.segments {
		index := slices.IndexFunc(versions, func(version *ruleset.Rule) bool { return version.GetStepEnd() > next.After })
		if index >= 0 && haveEqualSteps(versions[index], next.definition) {
			next.definition, next.Through = versions[index], min(next.Through, max(versions[index].GetStepEnd(), r.timeline.GetLastStepTime()))
		} else {
			next.Through = min(next.Through, r.timeline.GetLastStepTime())
		}
	}
	r.appendSegments(r.timeline.GetLastStepTime())
}

// appendSegments adds those of the steps after a time, and after the last segment.
func (r *alertRule) appendSegments(after int64) {
	after = max(after, r.rule.Since)
	if len(r.segments) > 0 {
		after = max(after, r.segments[len(r.segments)-1].Through)
	}
	for _, version := range ruleeval.ListVersions(r.rule) {
		if end := version.GetStepEnd(); end > after {
			added := &segment{definition: version, TimeRange: ruleset.TimeRange{After: after, Through: end}, readThrough: after}
			r.segments, after = append(r.segments, added), end
		}
	}
}

// trimSegments drops the settled segments. It also abandons a replaced definition that is too costly
// to evaluate, since the reload may be the remedy, or that delays the new one by MaxReplacementDelay. If its
// prerequisites cause that delay, it first gets as long again to run without waiting for them.
func (r *alertRule) trimSegments(watermark int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.finalStepTimes = slices.DeleteFunc(r.finalStepTimes, func(time int64) bool { return time <= r.timeline.GetSettledTime() })
	r.segments = slices.DeleteFunc(r.segments, func(next *segment) bool {
		if isSettled := next.Through <= r.timeline.GetSettledTime(); isSettled || next.definition == r.rule {
			return isSettled
		}
		remaining, delay := next.listSteps(r.evaluatedAt, next.Through), watermark-next.definition.ReplacedAt
		if delay >= ruleset.MaxReplacementDelay && next.err == nil && remaining.Count > 0 && remaining.End() > next.readableThrough {
			next.ignoresPrerequisites = len(next.definition.Prerequisites) > 0
		}
		if next.ignoresPrerequisites {
			delay -= ruleset.MaxReplacementDelay
		}
		isAbandoned := isTooCostly(next.err) || (next.err != nil || remaining.Count > 0) && delay >= ruleset.MaxReplacementDelay
		for i := 0; isAbandoned && i < remaining.Count; i++ {
			r.timeline.AddStep(next.newStep(remaining.Time(i))) // They count as failed, and their markers release the rule's readers.
		}
		return isAbandoned
	})
}

// isTooCostly reports an evaluation that ran out of time or memory.
func isTooCostly(err error) bool {
	if err == nil {
		return false
	}
	_, kind := errid.From(err)
	return kind == errid.Timeout || errors.Is(err, budget.ErrExhausted)
}

// findDueSteps returns the next steps that the rule has yet to evaluate at watermark, all of one segment.
func (r *alertRule) findDueSteps(watermark int64) (*segment, matrix.Steps) {
	for _, next := range r.segments {
		definition := next.definition
		through := min(watermark-definition.QueryOffset.Milliseconds(), next.Through)
		after := max(r.evaluatedAt, through-max(ruleset.MaxBacklog, definition.StepInterval), 0)
		if len(definition.Prerequisites) == 0 { // Rules that wait for each other must agree on their steps.
			historyRange := maxHistorySteps * definition.StepInterval
			if r.isHistorySlow {
				historyRange = min(historyRange, (definition.For+definition.KeepFiringFor).Milliseconds()+2*definition.StepInterval)
			}
			skippedThrough := min(through-historyRange, definition.GetHistoryEnd())
			// A skip ends the pending alerts. So it waits until the steps since the segment's start cover historyRange.
			remaining := next.listSteps(after, next.After+historyRange)
			if remaining.Count > 0 && remaining.Start <= skippedThrough && r.hasPendingAlert() {
				return next, next.listSteps(after, min(through, remaining.End()))
			}
			after = max(after, skippedThrough)
		}
		if steps := next.listSteps(after, through); steps.Count > 0 {
			return next, steps
		}
	}
	return nil, matrix.Steps{}
}

func (r *alertRule) hasPendingAlert() bool {
	return slices.ContainsFunc(r.timeline.ListAlerts(), func(alert *alertstore.Alert) bool { return alert.GetStatus().State == timeline.Pending })
}

// skipSteps starts a segment again just before the step at a time, unless that is its next. It returns the number of skipped steps.
// Those are settled at the next confirmation, since another evaluator would take them for steps without rows.
func (r *alertRule) skipSteps(next *segment, stepTime int64) int {
	skipped := next.listSteps(r.evaluatedAt, stepTime-1)
	if skipped.Count > 0 {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		next.After, next.readThrough, r.skippedThrough = stepTime-1, stepTime-1, skipped.End()
		r.timeline.AddStep(timeline.Step{Time: skipped.End(), EndsPendingAlerts: true})
	}
	return skipped.Count
}

// needsFinalStep reports a removed rule that has evaluated all its steps, and has yet to end its alerts.
func (r *alertRule) needsFinalStep() bool {
	return r.rule.Until != 0 && !r.hasFinalStep && !slices.ContainsFunc(r.segments, func(next *segment) bool {
		return next.listSteps(r.timeline.GetLastStepTime(), next.Through).Count > 0
	})
}

// addFinalStep adds a step without rows or keep_firing_for. Its stale markers must not look like corrections of the previous step. It requires the mutex.
func (r *alertRule) addFinalStep(watermark int64) {
	time := max(watermark-r.rule.QueryOffset.Milliseconds(), r.timeline.GetLastStepTime()+ruleset.MaxCorrectionDelay+1)
	r.timeline.AddStep(timeline.Step{Time: time})
	r.timeline.ResetSteps(time, time, nil)
	r.hasFinalStep, r.finalStepTimes = true, append(r.finalStepTimes, time)
}
