package rules

import (
	"errors"
	"math"
	"slices"
	"time"

	"panedb/internal/budget"
	"panedb/internal/errid"
	"panedb/internal/matrix"
	"panedb/internal/topology"
)

// A step of an alert rule uses the definition that was current when the step became due, however
// late and on whichever node it is evaluated. So the document keeps the recently replaced ones.

// Durations in milliseconds of event time.
const (
	// maxReplacementDelay is how long the steps before a reload can postpone those after it.
	maxReplacementDelay = 300_000
	// revisionLifetime is the age from which a further reload removes a Revision.
	revisionLifetime = topology.MaxLateness + maxReplacementDelay
)

// Revision is the fields of a Definition that decide the steps of an alert rule, as they were before a reload.
type Revision struct {
	// ReplacedAt is the watermark of the reload.
	ReplacedAt    int64         `json:"replacedAt"`
	Expression    string        `json:"expression"`
	Interval      time.Duration `json:"interval,omitempty"`
	QueryOffset   time.Duration `json:"queryOffset,omitempty"`
	Limit         int           `json:"limit,omitempty"`
	For           time.Duration `json:"for,omitempty"`
	KeepFiringFor time.Duration `json:"keepFiringFor,omitempty"`
}

func (d *Definition) getRevision(replacedAt int64) Revision {
	return Revision{replacedAt, d.Expression, d.Interval, d.QueryOffset, d.Limit, d.For, d.KeepFiringFor}
}

func (d Definition) withRevision(revision Revision) Definition {
	d.Expression, d.Interval, d.QueryOffset, d.Limit = revision.Expression, revision.Interval, revision.QueryOffset, revision.Limit
	d.For, d.KeepFiringFor, d.Until, d.Revisions = revision.For, revision.KeepFiringFor, 0, nil
	return d
}

// inheritRevisions sets the Revisions of an alert rule that continues previous at watermark.
func (d *Definition) inheritRevisions(previous *Definition, watermark int64) {
	d.Revisions = slices.DeleteFunc(slices.Clone(previous.Revisions), func(old Revision) bool { return old.ReplacedAt <= watermark-revisionLifetime })
	hasSteps := watermark > 0 && !slices.ContainsFunc(d.Revisions, func(old Revision) bool { return old.ReplacedAt >= watermark })
	if replaced := previous.getRevision(watermark); hasSteps && replaced != d.getRevision(watermark) {
		d.Revisions = append(d.Revisions, replaced)
	}
}

// compileRevisions sets revisions. The last one of a removed alert rule has its steps through Until.
func (r *rule) compileRevisions() error {
	revisions := r.Revisions
	if r.Until != 0 && !r.IsRecording {
		revisions = append(slices.Clip(revisions), r.getRevision(r.Until))
	}
	for _, revision := range revisions {
		compiled, err := newRule(r.withRevision(revision), r.id, r.index)
		if err != nil {
			return err
		}
		compiled.revisions = slices.Clip(r.revisions)
		compiled.replacedAt, r.revisions = revision.ReplacedAt, append(r.revisions, compiled)
	}
	return nil
}

// getStepEnd returns the time after which a revision has no step.
func (r *rule) getStepEnd() int64 {
	if r.replacedAt == 0 {
		return math.MaxInt64
	}
	return r.replacedAt - r.QueryOffset.Milliseconds()
}

// findRevisionStep returns the first step of the rule's revisions after a time, or 0 if they have none. skippedThrough is
// after, or the end of the last revision without a step before that. It uses the rule set alone, so all nodes agree on it.
func (r *rule) findRevisionStep(after int64) (stepTime, skippedThrough int64) {
	for _, revision := range r.revisions {
		if steps := revision.listRevisionSteps(after); steps.Count > 0 {
			return steps.Start, after
		}
		after = max(after, revision.getStepEnd())
	}
	return 0, after
}

// listRevisionSteps returns the steps of a revision after a time.
func (r *rule) listRevisionSteps(after int64) matrix.Steps {
	return listSteps(max(after, r.Since), r.getStepEnd(), r.interval)
}

// selectRevision sets rule to the definition for the next step. It abandons a revision that still has steps
// after maxReplacementDelay, or that is too costly to evaluate, since the reload may be the remedy.
func (r *alertRule) selectRevision(watermark int64) {
	selected, after := r.definition, r.evaluatedAt
	for _, revision := range r.revisions {
		if !r.isRestored || revision.replacedAt <= r.abandonedThrough {
			continue
		}
		hasSteps := revision.listRevisionSteps(after).Count > 0
		if r.isTooCostly() && (hasSteps || revision.replacedAt == r.failedRevision) || hasSteps && watermark-revision.replacedAt >= maxReplacementDelay {
			r.abandonedThrough = revision.replacedAt
		} else if hasSteps {
			selected = revision
			break
		} else {
			after = max(after, revision.getStepEnd())
		}
	}
	if selected.query != r.rule.query {
		r.rowCount = -1
	}
	r.setRule(selected)
}

// getStepStart returns the time through which the steps belong to the revisions before rule.
func (r *alertRule) getStepStart() (after int64) {
	for _, revision := range r.revisions {
		if revision == r.rule {
			break
		} else if revision.replacedAt > r.abandonedThrough {
			after = max(after, revision.getStepEnd())
		}
	}
	return after
}

// isTooCostly reports that the last evaluation ran out of time or memory.
func (r *alertRule) isTooCostly() bool {
	if r.health.err == nil || r.hasPendingTransaction() {
		return false
	}
	_, kind := errid.From(r.health.err)
	return kind == errid.Timeout || errors.Is(r.health.err, budget.ErrExhausted)
}

func (r *alertRule) setRule(definition *rule) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.rule = definition
}

// revisionRange is the times of the steps that one definition decides.
type revisionRange struct {
	timeRange
	definition *rule
}

// listRevisionRanges divides the applied steps of the rule by their definitions, in order. The last is rule.
func (r *alertRule) listRevisionRanges() (ranges []revisionRange) {
	after := r.startedAt
	for _, revision := range r.revisions {
		if revision == r.rule {
			break
		} else if revision.replacedAt > r.abandonedThrough {
			ranges = append(ranges, revisionRange{timeRange{after, min(revision.getStepEnd(), r.appliedAt)}, revision})
			after = max(after, revision.getStepEnd())
		}
	}
	return append(ranges, revisionRange{timeRange{after, r.appliedAt}, r.rule})
}

// listSteps returns those of r that are also in deferred.
func (r revisionRange) listSteps(deferred deferredRange) matrix.Steps {
	return listSteps(max(r.after, deferred.after), min(r.through, deferred.through), r.definition.interval)
}
