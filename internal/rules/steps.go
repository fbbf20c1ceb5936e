package rules

import (
	"context"

	"panedb/internal/errid"
	"panedb/internal/matrix"
	"panedb/internal/query"
	"panedb/internal/topology"
)

// errRuleResult reports a result that a rule cannot use.
var errRuleResult = errid.Define("invalid-rule-result", errid.Execution)

// task is the evaluation of one rule's expression at some steps.
type task struct {
	rule  *rule
	steps matrix.Steps
	// parts cover steps, in order.
	parts []part
}

// part is the result of consecutive steps, or their error.
type part struct {
	steps matrix.Steps
	query.BatchResult
}

// listSteps returns the multiples of interval in (after, through].
func listSteps(after, through, interval int64) matrix.Steps {
	first, last := roundDown(after, interval)+interval, roundDown(through, interval)
	return matrix.Steps{Start: first, Interval: interval, Count: int(max(0, (last-first)/interval+1))}
}

// isTransient reports whether the same evaluation may succeed at a later epoch.
func isTransient(err error) bool {
	if err == nil {
		return false
	}
	_, kind := errid.From(err)
	return kind == errid.Unavailable || kind == errid.Timeout || kind == errid.Canceled
}

// runTasks evaluates all tasks as one batch. A range that fails for good is
// halved and evaluated again, so that an error at one step spares the others.
func runTasks(ctx context.Context, engine Engine, published topology.Published, tasks []*task) {
	for _, pending := range tasks {
		if pending.parts = nil; pending.steps.Count > 0 {
			pending.parts = []part{{steps: pending.steps}}
		}
	}
	for {
		var queries []query.BatchQuery
		var targets []*part
		for _, pending := range tasks {
			pending.parts = splitParts(pending.parts, pending.rule.dependsOnRange)
			for i := range pending.parts {
				if target := &pending.parts[i]; target.Matrix == nil && target.Err == nil {
					queries, targets = append(queries, query.BatchQuery{Query: pending.rule.Expression, Steps: target.steps}), append(targets, target)
				}
			}
		}
		if len(queries) == 0 {
			return
		}
		for i, result := range engine.RangeBatch(ctx, published, queries) {
			targets[i].BatchResult = result
		}
	}
}

func splitParts(parts []part, needsSingleSteps bool) (split []part) {
	for _, whole := range parts {
		count := whole.steps.Count
		if count > 1 && (needsSingleSteps || whole.Err != nil && !isTransient(whole.Err)) {
			halves := []part{{steps: whole.steps.Slice(0, count/2)}, {steps: whole.steps.Slice(count/2, count)}}
			split = append(split, splitParts(halves, needsSingleSteps)...)
		} else {
			split = append(split, whole)
		}
	}
	return split
}
