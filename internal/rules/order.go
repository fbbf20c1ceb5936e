package rules

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	"panedb/internal/cell"
	"panedb/internal/topology"
)

// savedTimes holds, by rule ID, how far an epoch has the ALERTS series of an alert rule.
type savedTimes map[string]*savedState

// readSavedTimes returns the times of the prerequisites of readers that can matter after a time.
func (s *Service) readSavedTimes(ctx context.Context, published topology.Published, readers []*rule, after int64) (savedTimes, error) {
	var inputs []*rule
	for _, reader := range readers {
		for _, input := range reader.prerequisites {
			inputs = append(inputs, input.rule)
		}
	}
	return s.readEvaluationMarkers(ctx, published, inputs, after)
}

// getLimit returns the last time at which the prerequisites of a rule allow a step, and the rule that sets it.
func (t savedTimes) getLimit(reader *rule) (through int64, limiting *rule) {
	through = math.MaxInt64
	for _, input := range reader.prerequisites {
		savedAt := input.rule.Since
		if saved := t[input.rule.id]; saved != nil {
			savedAt = max(savedAt, saved.completeThrough)
		}
		revisionStep, savedAt := input.rule.findRevisionStep(savedAt)
		limit := max(revisionStep, cell.AlignDown(savedAt, input.rule.interval)+input.rule.interval)
		if input.isEarlier {
			limit--
		}
		// As in Prometheus, a rule does not wait out the larger query offset of another.
		limit += max(0, (input.rule.QueryOffset - reader.QueryOffset).Milliseconds())
		if limit < through {
			through, limiting = limit, input.rule
		}
	}
	return through, limiting
}

// getStepLimit returns the last time at which a rule may be evaluated now, and what holds the later steps.
func (e *evaluator) getStepLimit(state *alertRule) (through int64, cause string) {
	through, cause = e.gate.getLimit(state, e.published)
	if limit, limiting := e.savedTimes.getLimit(state.rule); limit < through {
		through, cause = limit, fmt.Sprintf("the rule waits for the ALERTS series of %s", limiting)
	}
	return max(through, state.restoredAt), cause
}

// updateSavedTimes reports whether a newer epoch, which it makes the evaluator's, has the
// prerequisites of the next step of a rule that they held. Unless such a rule is several
// steps behind, it asks for no epoch before it knows that.
func (e *evaluator) updateSavedTimes(ctx context.Context, states []*alertRule) bool {
	isHeld := func(times savedTimes, state *alertRule) bool {
		limit, _ := times.getLimit(state.rule)
		return limit < state.listDueSteps(e.published.Watermark).Start
	}
	var held []*alertRule
	var readers []*rule
	after, isCatchingUp := int64(math.MaxInt64), false
	for _, state := range states {
		steps := state.listDueSteps(e.published.Watermark)
		if limit, _ := e.gate.getLimit(state, e.published); steps.CountThrough(limit) > 0 && isHeld(e.savedTimes, state) {
			held, readers = append(held, state), append(readers, state.rule)
			after, isCatchingUp = min(after, state.evaluatedAt), isCatchingUp || steps.CountThrough(limit) > 1
		}
	}
	if len(held) == 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, evaluationTimeout)
	defer cancel()
	if isCatchingUp && e.hasNewState && e.waitForSavedState(ctx) != nil {
		return false
	}
	times, err := e.readSavedTimes(ctx, e.published, readers, after)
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
	published, err := e.config.Cluster.SyncDocuments(ctx)
	if err == nil {
		e.published, e.hasNewState = published, false
		e.publications.addWatermark(published.Watermark, e.getClock())
		e.progress.observeWatermark(published.Watermark, e.getClock())
	}
	return err
}
