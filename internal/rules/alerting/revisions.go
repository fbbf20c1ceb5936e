package alerting

import (
	"errors"

	"panedb/internal/budget"
	"panedb/internal/errid"
	"panedb/internal/matrix"
	"panedb/internal/rules/ruleset"
)

// revisionRange is the times of the steps that one definition decides.
type revisionRange struct {
	ruleset.TimeRange
	definition *ruleset.Rule
}

// selectRevision sets rule to the definition for the next step. It abandons a revision that still has steps
// after MaxReplacementDelay, or that is too costly to evaluate, since the reload may be the remedy.
func (r *alertRule) selectRevision(watermark int64) {
	selected, after := r.definition, r.evaluatedAt
	for _, revision := range r.revisions {
		if !r.isRestored || revision.ReplacedAt <= r.abandonedThrough {
			continue
		}
		hasSteps := revision.ListRevisionSteps(after).Count > 0
		if r.isTooCostly() && (hasSteps || revision.ReplacedAt == r.failedRevision) || hasSteps && watermark-revision.ReplacedAt >= ruleset.MaxReplacementDelay {
			r.abandonedThrough = revision.ReplacedAt
		} else if hasSteps {
			selected = revision
			break
		} else {
			after = max(after, revision.GetStepEnd())
		}
	}
	if selected.Query != r.rule.Query {
		r.rowCount = -1
	}
	r.setRule(selected)
}

// getStepStart returns the time through which the steps belong to the revisions before rule.
func (r *alertRule) getStepStart() (after int64) {
	for _, revision := range r.revisions {
		if revision == r.rule {
			break
		} else if revision.ReplacedAt > r.abandonedThrough {
			after = max(after, revision.GetStepEnd())
		}
	}
	return after
}

// isTooCostly reports that the last evaluation ran out of time or memory.
func (r *alertRule) isTooCostly() bool {
	if r.health.Err == nil || r.hasPendingTransaction() {
		return false
	}
	_, kind := errid.From(r.health.Err)
	return kind == errid.Timeout || errors.Is(r.health.Err, budget.ErrExhausted)
}

func (r *alertRule) setRule(definition *ruleset.Rule) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.rule = definition
}

// listRevisionRanges divides the applied steps of the rule by their definitions, in order. The last is rule.
func (r *alertRule) listRevisionRanges() (ranges []revisionRange) {
	after := r.startedAt
	for _, revision := range r.revisions {
		if revision == r.rule {
			break
		} else if revision.ReplacedAt > r.abandonedThrough {
			ranges = append(ranges, revisionRange{ruleset.TimeRange{After: after, Through: min(revision.GetStepEnd(), r.appliedAt)}, revision})
			after = max(after, revision.GetStepEnd())
		}
	}
	return append(ranges, revisionRange{ruleset.TimeRange{After: after, Through: r.appliedAt}, r.rule})
}

// listSteps returns those of r that are also in deferred.
func (r revisionRange) listSteps(deferred deferredRange) matrix.Steps {
	return ruleset.ListSteps(max(r.After, deferred.after), min(r.Through, deferred.through), r.definition.StepInterval)
}
