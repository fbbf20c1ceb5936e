package alerting

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/topology"
)

// maxSettlingDelay bounds how long a reader of ALERTS keeps a step that has left the lateness window. It ends the
// wait for a prerequisite that has a long interval or has stopped, and that of rules which read each other.
const maxSettlingDelay = 5 * time.Minute

// getFinalAlertsTime returns the time through which the evaluator's epoch has the final ALERTS that a rule reads. The last
// late samples of a step can arrive in the epoch that settles it, and the prerequisites write their effect only afterwards.
func (e *evaluator) getFinalAlertsTime(state *alertRule) int64 {
	through, times := state.readable.awaited.GetFirstTime()-1, state.readable.getTimes(e.savedTimes)
	getSettledTime := func(watermark int64) int64 { return e.published.GetSettledTime() - (e.published.Watermark - watermark) }
	for _, input := range state.listPrerequisites() {
		if rule := input.Rule; rule.Until == 0 || rule.Until > state.timeline.GetSettledTime() {
			writtenThrough := rule.Since
			if saved := times[rule.RuleID]; saved != nil {
				writtenThrough = max(writtenThrough, saved.CompleteThrough)
			}
			through = min(through, getSettledTime(writtenThrough+rule.QueryOffset.Milliseconds())-rule.Lookahead)
		}
	}
	return max(through, getSettledTime(e.publications.getEpochAt(e.GetClock().Add(-maxSettlingDelay)).Watermark))
}

// getStepLimit returns the last time at which a rule may be evaluated now, and what holds the later steps.
func (e *evaluator) getStepLimit(state *alertRule, next *segment) (through int64, cause string) {
	if next.ignoresPrerequisites {
		return math.MaxInt64, ""
	}
	through, limiting := state.readable.getTimes(e.savedTimes).GetLimit(next.definition)
	if limiting != nil {
		cause = fmt.Sprintf("the rule waits for the ALERTS series of %s", limiting)
	}
	return through, cause
}

// getTimes returns markers if the prerequisites have not been asked.
func (r readableSteps) getTimes(markers ruleeval.SavedTimes) ruleeval.SavedTimes {
	if r.times == nil {
		return markers
	}
	return r.times
}

// isAdvancedBy reports whether a rule could run or confirm a further step if its prerequisites allowed the steps
// through the result of getLimit.
func (e *evaluator) isAdvancedBy(state *alertRule, getLimit func(*ruleset.Rule) int64) bool {
	return slices.ContainsFunc(state.segments, func(next *segment) bool {
		limit, limiting := state.readable.getTimes(e.savedTimes).GetLimit(next.definition)
		dueThrough := e.published.Watermark - next.definition.QueryOffset.Milliseconds()
		return limiting != nil && next.listSteps(max(limit, state.timeline.GetSettledTime()), min(dueThrough, getLimit(next.definition))).Count > 0
	})
}

func (e *evaluator) waitsForPrerequisites(state *alertRule) bool {
	return len(state.readable.awaited) > 0 || state.verification.deferredCount > 0 || state.mayWaitForHeldAlerts() ||
		e.isAdvancedBy(state, func(*ruleset.Rule) int64 { return math.MaxInt64 })
}

// mayWaitForHeldAlerts reports that an answer of the rule's prerequisites could end a timeline.WaitIfAlertIsHeld.
func (r *alertRule) mayWaitForHeldAlerts() bool {
	return r.held.count > 0 && (len(r.readable.held) > 0 || r.readable.times == nil && len(r.listPrerequisites()) > 0)
}

// updateSavedTimes reports whether a newer epoch, which it makes the evaluator's, has the prerequisites
// for which a rule waits. Unless such a rule is several steps behind, it asks for no epoch before it knows that.
func (e *evaluator) updateSavedTimes(ctx context.Context, states []*alertRule) bool {
	readable, verified := map[*alertRule]*readableSteps{}, map[*alertRule]*verifiedAlerts{}
	var readers []*ruleset.Rule
	after, isCatchingUp := int64(math.MaxInt64), false
	for _, state := range states {
		if !e.waitsForPrerequisites(state) {
			continue
		}
		for _, next := range state.segments {
			readers = append(readers, next.definition)
		}
		if state.verification.deferredCount > 0 {
			verified[state], readers = &verifiedAlerts{}, append(readers, e.listDependencies(state).readers...)
		}
		readable[state], after, isCatchingUp = &readableSteps{}, min(after, state.markedThrough), isCatchingUp || e.listDueSteps(state).Count > 1
	}
	if len(readable) == 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, ruleeval.EvaluationTimeout)
	defer cancel()
	if isCatchingUp && e.hasNewState && e.waitForSavedState(ctx) != nil {
		return false
	}
	times, err := e.ReadSavedTimes(ctx, e.published, readers, after)
	if err != nil {
		return false // The rules keep reporting what they wait for.
	}
	var calls sync.WaitGroup
	for state, asked := range readable {
		calls.Go(func() { *asked = e.askPrerequisites(ctx, state, times) })
	}
	for state, asked := range verified {
		calls.Go(func() { *asked = e.askDependencies(ctx, state, times) })
	}
	calls.Wait()
	needsEpoch := false // The other rules read the epoch of a new round once their nodes receive a further one.
	maps.DeleteFunc(verified, func(state *alertRule, asked *verifiedAlerts) bool {
		current := &state.verification
		needsEpoch, current.askedEpoch = needsEpoch || current.askedEpoch < current.newestRound.Number, current.newestRound.Number
		return !current.isAdvancedBy(*asked)
	})
	maps.DeleteFunc(readable, func(state *alertRule, asked *readableSteps) bool {
		hasReleasedAlerts := state.mayWaitForHeldAlerts() && (state.readable.times == nil || state.readable.held.IsAdvancedBy(asked.held) || state.readable.ending.IsAdvancedBy(asked.ending))
		return verified[state] == nil && !hasReleasedAlerts && !state.readable.awaited.IsAdvancedBy(asked.awaited) && !e.isAdvancedBy(state, func(definition *ruleset.Rule) int64 {
			limit, _ := asked.getTimes(times).GetLimit(definition)
			return limit
		})
	})
	// Barriers reach partitions at different moments, so only the next epoch surely has the samples that precede the markers.
	if len(readable) == 0 && !needsEpoch || e.waitForSavedState(ctx) != nil {
		return false
	}
	e.readerEpochCount++
	maps.Copy(e.savedTimes, times)
	for state, asked := range readable {
		state.readable, state.readEpoch = *asked, topology.Epoch{}
	}
	for state, asked := range verified {
		state.verification.verifiedAlerts = *asked
	}
	return len(readable) > 0
}

// waitForSavedState moves the evaluator to an epoch that has all state that any node has saved so far.
func (e *evaluator) waitForSavedState(ctx context.Context) error {
	e.flushOutputs(ctx)
	published, err := e.Config.Cluster.SyncDocuments(ctx)
	if err == nil {
		e.published, e.hasNewState = published, false
		e.outputQueue.observeWatermark(published.Watermark)
		e.publications.addEpoch(published.Epoch, e.GetClock())
		e.progress.observeWatermark(published.Watermark, e.GetClock())
	}
	return err
}
