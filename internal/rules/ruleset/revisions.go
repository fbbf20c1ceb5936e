package ruleset

import (
	"math"
	"reflect"
	"slices"
	"time"

	"panedb/internal/matrix"
	"panedb/internal/topology"
)

// A step of an alert rule uses the definition that was current when the step became due, however
// late and on whichever node it is evaluated. So the document keeps the recently replaced ones.

// MaxReplacementDelay is how long, in milliseconds of event time, the steps before a reload can postpone those after it.
const MaxReplacementDelay = 300_000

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
	// LaterRules is nil in a revision from a node of cluster version 2, which then has those of the present definition.
	LaterRules []string `json:"laterRules,omitzero"`
}

func (d *Definition) getRevision(replacedAt int64) Revision {
	return Revision{replacedAt, d.Expression, d.Interval, d.QueryOffset, d.Limit, d.For, d.KeepFiringFor, append([]string{}, d.LaterRules...)}
}

func (d Definition) withRevision(revision Revision) Definition {
	d.Expression, d.Interval, d.QueryOffset, d.Limit = revision.Expression, revision.Interval, revision.QueryOffset, revision.Limit
	d.For, d.KeepFiringFor, d.Until, d.Revisions = revision.For, revision.KeepFiringFor, 0, nil
	if revision.LaterRules != nil {
		d.LaterRules = revision.LaterRules
	}
	return d
}

// inheritRevisions sets the Revisions of an alert rule that continues previous at an epoch. It omits those whose steps late samples can no longer change.
func (d *Definition) inheritRevisions(previous *Definition, published topology.Published) {
	watermark, expiredThrough := published.Watermark, published.Watermark-published.GetLateness()-MaxReplacementDelay
	d.Revisions = slices.DeleteFunc(slices.Clone(previous.Revisions), func(old Revision) bool { return old.ReplacedAt <= expiredThrough })
	hasSteps := watermark > 0 && !slices.ContainsFunc(d.Revisions, func(old Revision) bool { return old.ReplacedAt >= watermark })
	if replaced := previous.getRevision(watermark); hasSteps && !reflect.DeepEqual(replaced, d.getRevision(watermark)) {
		d.Revisions = append(d.Revisions, replaced)
	}
}

// resumeRemovedRule keeps the steps of a rule that a recent reload has removed, since late samples
// can still change them. At the steps between the two reloads, the rule has no alerts.
func (d *Definition) resumeRemovedRule(removed Definition, published topology.Published) {
	interim, removal := removed, published
	interim.Expression, interim.KeepFiringFor, interim.LaterRules, removal.Watermark = "vector(0) < 0", 0, nil, removed.Until
	interim.inheritRevisions(&removed, removal)
	d.inheritRevisions(&interim, published)
	d.Since, d.LoadedAt = removed.Since, removed.LoadedAt
}

// compileRevisions sets revisions. The last one of a removed alert rule has its steps through Until.
func (r *Rule) compileRevisions() error {
	revisions := r.Revisions
	if r.Until != 0 && !r.IsRecording {
		revisions = append(slices.Clip(revisions), r.getRevision(r.Until))
	}
	for _, revision := range revisions {
		compiled, err := NewRule(r.withRevision(revision), r.RuleID, r.index)
		if err != nil {
			return err
		}
		compiled.CompiledRevisions, compiled.hasOwnLaterRules = slices.Clip(r.CompiledRevisions), revision.LaterRules != nil
		compiled.ReplacedAt, r.CompiledRevisions = revision.ReplacedAt, append(r.CompiledRevisions, compiled)
	}
	return nil
}

// GetStepEnd returns the time after which a revision has no step.
func (r *Rule) GetStepEnd() int64 {
	if r.ReplacedAt == 0 {
		return math.MaxInt64
	}
	return r.ReplacedAt - r.QueryOffset.Milliseconds()
}

// ListRevisionSteps returns the steps of a revision after a time.
func (r *Rule) ListRevisionSteps(after int64) matrix.Steps {
	return ListSteps(max(after, r.Since), r.GetStepEnd(), r.StepInterval)
}
