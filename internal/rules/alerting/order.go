package alerting

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
)

// getStepLimit returns the last time at which a rule may be evaluated now, and what holds the later steps.
func (e *evaluator) getStepLimit(definition *ruleset.Rule) (through int64, cause string) {
	through, limiting := e.savedTimes.GetLimit(definition)
	if limiting != nil {
		cause = fmt.Sprintf("the rule waits for the ALERTS series of %s", limiting)
	}
	return through, cause
}

// updateSavedTimes reports whether a newer epoch, which it makes the evaluator's, has the
// prerequisites of the next step of a rule that they held. Unless such a rule is several
// steps behind, it asks for no epoch before it knows that.
func (e *evaluator) updateSavedTimes(ctx context.Context, states []*alertRule) bool {
	isHeld := func(times ruleeval.SavedTimes, state *alertRule) bool {
		due, steps := state.findDueSteps(e.published.Watermark)
		if due == nil {
			return false
		}
		limit, _ := times.GetLimit(due.definition)
		return limit < steps.Start
	}
	var held []*alertRule
	var readers []*ruleset.Rule
	after, isCatchingUp := int64(math.MaxInt64), false
	for _, state := range states {
		if isHeld(e.savedTimes, state) {
			due, steps := state.findDueSteps(e.published.Watermark)
			held, readers = append(held, state), append(readers, due.definition)
			after, isCatchingUp = min(after, state.evaluatedAt), isCatchingUp || steps.Count > 1
		}
	}
	if len(held) == 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, ruleeval.EvaluationTimeout)
	defer cancel()
	if isCatchingUp && e.hasNewState && e.waitForSavedState(ctx) != nil {
		return false
	}
	times, err := e.ReadSavedTimes(ctx, e.published, readers, after)
	if err != nil || !slices.ContainsFunc(held, func(state *alertRule) bool { return !isHeld(times, state) }) {
		return false // The rules keep reporting what they wait for.
	}
	// Barriers reach partitions at different moments, so only the next epoch surely has the samples that precede the markers.
	if e.waitForSavedState(ctx) != nil {
		return false
	}
	maps.Copy(e.savedTimes, times)
	return true
}

// waitForSavedState moves the evaluator to an epoch that has all state that any node has saved so far.
func (e *evaluator) waitForSavedState(ctx context.Context) error {
	e.flushOutputs(ctx)
	published, err := e.Config.Cluster.SyncDocuments(ctx)
	if err == nil {
		e.published, e.hasNewState = published, false
		e.publications.addWatermark(published.Watermark, e.GetClock())
		e.progress.observeWatermark(published.Watermark, e.GetClock())
	}
	return err
}
