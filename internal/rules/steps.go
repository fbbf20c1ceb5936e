package rules

import (
	"context"
	"errors"

	"panedb/internal/cell"
	"panedb/internal/errid"
	"panedb/internal/matrix"
	"panedb/internal/query"
	"panedb/internal/topology"
)

// errRuleResult reports a result that a rule cannot use.
var errRuleResult = errid.Define("invalid-rule-result", errid.Execution)

// task is the evaluation of one expression at some steps.
type task struct {
	text  string
	steps matrix.Steps
	// needsSingleSteps asks for one query per step.
	needsSingleSteps bool
	// isOneOff reports that the text is not evaluated again soon.
	isOneOff bool
	// compact, unless it is nil, is called for each part that succeeds, before further ones are
	// evaluated. It replaces the Matrix by a smaller one. Its error is transient.
	compact func(*part) error
	// parts cover steps, in order. With compact, an error that is no rule failure is the only part.
	parts []part
}

func (r *rule) newTask(text string, steps matrix.Steps) task {
	return task{text: text, steps: steps, needsSingleSteps: r.dependsOnRange}
}

// part is the result of consecutive steps, or their error.
type part struct {
	steps matrix.Steps
	query.BatchResult
	// points is set by task.compact.
	points *partPoints
}

// getError returns the first error of the task's parts.
func (t *task) getError() error {
	for _, evaluated := range t.parts {
		if evaluated.Err != nil {
			return evaluated.Err
		}
	}
	return nil
}

// visitPoints calls visit for each float point of the parts that succeeded.
func (t *task) visitPoints(visit func(result *matrix.Matrix, row int, time int64, value float64)) {
	for _, evaluated := range t.parts {
		for row := 0; evaluated.Err == nil && row < evaluated.Matrix.RowCount(); row++ {
			for step, value := range evaluated.Matrix.Row(row) {
				if !matrix.IsAbsent(value) {
					visit(evaluated.Matrix, row, evaluated.steps.Time(step), value)
				}
			}
		}
	}
}

// listPointTimes returns the ascending times of the points of a task with one row.
func (t *task) listPointTimes() (times []int64) {
	t.visitPoints(func(_ *matrix.Matrix, _ int, time int64, _ float64) { times = append(times, time) })
	return times
}

// getMaxCount returns the largest value of a task whose text is a count.
func (t *task) getMaxCount() (count int) {
	t.visitPoints(func(_ *matrix.Matrix, _ int, _ int64, value float64) { count = max(count, int(value)) })
	return count
}

// listSteps returns the multiples of interval in (after, through].
func listSteps(after, through, interval int64) matrix.Steps {
	first, last := cell.AlignDown(after, interval)+interval, cell.AlignDown(through, interval)
	return matrix.Steps{Start: first, Interval: interval, Count: int(max(0, (last-first)/interval+1))}
}

// listLookbackSteps returns the fewest steps, ending at through, whose lookback windows cover (after, through].
func listLookbackSteps(after, through int64) matrix.Steps {
	count := max(through-after-1, 0)/topology.LookbackDelta + 1
	return matrix.Steps{Start: through - (count-1)*topology.LookbackDelta, Interval: topology.LookbackDelta, Count: int(count)}
}

// isTransient reports whether the same evaluation may succeed at a later epoch.
func isTransient(err error) bool {
	if err == nil {
		return false
	}
	_, kind := errid.From(err)
	return kind == errid.Unavailable || kind == errid.Timeout || kind == errid.Canceled
}

// isRuleFailure reports whether err, of a single step, follows from the expression and the samples alone.
func isRuleFailure(err error) bool {
	if err == nil {
		return false
	}
	_, kind := errid.From(err)
	return kind == errid.Execution || kind == errid.Invalid || errors.Is(err, query.ErrStepLimit)
}

// runTasks evaluates all tasks as one batch. A range that fails permanently is
// halved and evaluated again, so that an error at one step spares the others.
func runTasks(ctx context.Context, engine Engine, published topology.Published, tasks ...*task) {
	for _, pending := range tasks {
		pending.parts = nil
		if pending.steps.Count > 0 {
			pending.parts = []part{{steps: pending.steps}}
		}
	}
	// isLarge marks the tasks whose results may each be as large as the memory limit of a query.
	isLarge := map[*task]bool{}
	for {
		var queries []query.BatchQuery
		var targets []*part
		var owners []*task
		for _, pending := range tasks {
			pending.parts = splitParts(pending.parts, pending.needsSingleSteps)
			for i := range pending.parts {
				if target := &pending.parts[i]; target.Matrix == nil && target.Err == nil {
					queries = append(queries, query.BatchQuery{Query: pending.text, Steps: target.steps, IsOneOff: pending.isOneOff})
					targets, owners = append(targets, target), append(owners, pending)
					if isLarge[pending] {
						break
					}
				}
			}
		}
		if len(queries) == 0 {
			return
		}
		for i, result := range runQueries(ctx, engine, published, queries) {
			targets[i].BatchResult = result
			if owner := owners[i]; owner.compact != nil {
				isLarge[owner] = isLarge[owner] || errors.Is(result.Err, query.ErrMemoryLimit)
				owner.finishPart(targets[i])
			}
		}
	}
}

// finishPart compacts a part that has succeeded. It ends the task at an error that no smaller part can avoid.
func (t *task) finishPart(finished *part) {
	err := finished.Err
	if err == nil && finished.Matrix != nil {
		err = t.compact(finished)
	}
	if isTransient(err) || err != nil && finished.steps.Count == 1 && !isRuleFailure(err) {
		t.parts = []part{{steps: t.steps.Slice(0, 1), BatchResult: query.BatchResult{Err: err}}}
	}
}

// runQueries tells the views of a strict evaluation how many steps its longest query has.
func runQueries(ctx context.Context, engine Engine, published topology.Published, queries []query.BatchQuery) []query.BatchResult {
	current := getScope(ctx)
	current.isBatch, current.stepSpan = true, 0
	for _, batched := range queries {
		current.stepSpan = max(current.stepSpan, batched.Steps.End()-batched.Steps.Start)
	}
	results := engine.RangeBatch(withScope(ctx, current), published, queries)
	// A single step has been charged with the failures in the span of a longer query.
	for i, result := range results {
		if current.stepSpan > 0 && queries[i].Steps.Count == 1 && isInputFailure(result.Err) {
			results[i] = query.BatchResult{}
		}
	}
	return results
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
