package ruleeval

import (
	"context"
	"errors"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/compiler"
	"panedb/internal/errid"
	"panedb/internal/matrix"
	"panedb/internal/query"
	"panedb/internal/rules/ruleset"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

// EvaluationTimeout bounds one batch.
const EvaluationTimeout = time.Minute

// ErrRuleResult reports a result that a rule cannot use.
var ErrRuleResult = errid.Define("invalid-rule-result", errid.Execution)

// Task is the evaluation of one expression at some steps.
type Task struct {
	Text  string
	Steps matrix.Steps
	// NeedsSingleSteps asks for one query per step.
	NeedsSingleSteps bool
	// IsOneOff reports that the text is not evaluated again soon.
	IsOneOff bool
	// These are as in query.BatchQuery.
	IsRevision bool
	Keys       *compiler.KeySet
	// Compact, unless it is nil, is called for each part that succeeds, before further ones are
	// evaluated. It replaces the Matrix by a smaller one. Its error is transient.
	Compact func(*Part) error
	// Parts cover steps, in order. With compact, an error that is no rule failure is the only part.
	Parts []Part
}

func NewTask(r *ruleset.Rule, text string, steps matrix.Steps) Task {
	return Task{Text: text, Steps: steps, NeedsSingleSteps: r.DependsOnRange}
}

// Part is the result of consecutive steps, or their error.
type Part struct {
	Steps matrix.Steps
	query.BatchResult
	// Points is set by Task.Compact.
	Points *PartPoints
}

// GetError returns the first error of the task's parts.
func (t *Task) GetError() error {
	for _, evaluated := range t.Parts {
		if evaluated.Err != nil {
			return evaluated.Err
		}
	}
	return nil
}

// VisitPoints calls visit for each float point of the parts that succeeded.
func (t *Task) VisitPoints(visit func(result *matrix.Matrix, row int, time int64, value float64)) {
	for _, evaluated := range t.Parts {
		for row := 0; evaluated.Err == nil && row < evaluated.Matrix.RowCount(); row++ {
			for step, value := range evaluated.Matrix.Row(row) {
				if !matrix.IsAbsent(value) {
					visit(evaluated.Matrix, row, evaluated.Steps.Time(step), value)
				}
			}
		}
	}
}

// ListPointTimes returns the ascending times of the points of a task with one row.
func (t *Task) ListPointTimes() (times []int64) {
	t.VisitPoints(func(_ *matrix.Matrix, _ int, time int64, _ float64) { times = append(times, time) })
	return times
}

// GetMaxCount returns the largest value of a task whose text is a count.
func (t *Task) GetMaxCount() (count int) {
	t.VisitPoints(func(_ *matrix.Matrix, _ int, _ int64, value float64) { count = max(count, int(value)) })
	return count
}

// ListLookbackSteps returns the fewest steps, ending at through, whose lookback windows cover (after, through].
func ListLookbackSteps(after, through int64) matrix.Steps {
	count := max(through-after-1, 0)/topology.LookbackDelta + 1
	return matrix.Steps{Start: through - (count-1)*topology.LookbackDelta, Interval: topology.LookbackDelta, Count: int(count)}
}

// IsTransient reports whether the same evaluation may succeed at a later epoch.
func IsTransient(err error) bool {
	if err == nil {
		return false
	}
	_, kind := errid.From(err)
	return kind == errid.Unavailable || kind == errid.Timeout || kind == errid.Canceled
}

// IsRuleFailure reports whether err, of a single step, follows from the expression and the samples alone.
func IsRuleFailure(err error) bool {
	if err == nil {
		return false
	}
	_, kind := errid.From(err)
	return kind == errid.Execution || kind == errid.Invalid || errors.Is(err, query.ErrStepLimit)
}

// RunTasks evaluates all tasks as one batch. A range that fails permanently is
// halved and evaluated again, so that an error at one step spares the others.
func RunTasks(ctx context.Context, engine Engine, published topology.Published, tasks ...*Task) {
	for _, pending := range tasks {
		pending.Parts = nil
		if pending.Steps.Count > 0 {
			pending.Parts = []Part{{Steps: pending.Steps}}
		}
	}
	// isLarge marks the tasks whose results may each be as large as the memory limit of a query.
	isLarge := map[*Task]bool{}
	for {
		var queries []query.BatchQuery
		var targets []*Part
		var owners []*Task
		for _, pending := range tasks {
			pending.Parts = splitParts(pending.Parts, pending.NeedsSingleSteps)
			for i := range pending.Parts {
				if target := &pending.Parts[i]; target.Matrix == nil && target.Err == nil {
					queries = append(queries, query.BatchQuery{Query: pending.Text, Steps: target.Steps, IsOneOff: pending.IsOneOff, IsRevision: pending.IsRevision, Keys: pending.Keys})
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
			if owner := owners[i]; owner.Compact != nil {
				isLarge[owner] = isLarge[owner] || errors.Is(result.Err, query.ErrMemoryLimit)
				owner.finishPart(targets[i])
			}
		}
	}
}

// finishPart compacts a part that has succeeded. It ends the task at an error that no smaller part can avoid.
func (t *Task) finishPart(finished *Part) {
	err := finished.Err
	if err == nil && finished.Matrix != nil {
		err = t.Compact(finished)
	}
	if IsTransient(err) || err != nil && finished.Steps.Count == 1 && !IsRuleFailure(err) {
		t.Parts = []Part{{Steps: t.Steps.Slice(0, 1), BatchResult: query.BatchResult{Err: err}}}
	}
}

// runQueries tells the views of a strict evaluation how many steps its longest query has.
func runQueries(ctx context.Context, engine Engine, published topology.Published, queries []query.BatchQuery) []query.BatchResult {
	current := GetScope(ctx)
	current.IsBatch, current.StepSpan = true, 0
	for _, batched := range queries {
		current.StepSpan = max(current.StepSpan, batched.Steps.End()-batched.Steps.Start)
	}
	results := engine.RangeBatch(WithScope(ctx, current), published, queries)
	// A single step has been charged with the failures in the span of a longer query.
	for i, result := range results {
		if current.StepSpan > 0 && queries[i].Steps.Count == 1 && IsInputFailure(result.Err) {
			results[i] = query.BatchResult{}
		}
	}
	return results
}

func splitParts(parts []Part, needsSingleSteps bool) (split []Part) {
	for _, whole := range parts {
		count := whole.Steps.Count
		if count > 1 && (needsSingleSteps || whole.Err != nil && !IsTransient(whole.Err)) {
			halves := []Part{{Steps: whole.Steps.Slice(0, count/2)}, {Steps: whole.Steps.Slice(count/2, count)}}
			split = append(split, splitParts(halves, needsSingleSteps)...)
		} else {
			split = append(split, whole)
		}
	}
	return split
}

// RulePoints is the output of one recording rule over a range of time. It is immutable.
type RulePoints struct {
	// Series holds the points and stale markers, in label order.
	Series []summary.Series
	// Failures holds the errors by step time. As in Prometheus, a step that fails has
	// neither points nor stale markers.
	Failures map[int64]error
}

// PartPoints is the output of a rule in one part of a task, as if the rule had no earlier step.
type PartPoints struct {
	RulePoints
	// SuccessfulTimes has the time of each step that has not failed, and LastRows the series with a point at the last of them.
	SuccessfulTimes []int64
	LastRows        []labels.Labels
}

func (p Part) HasFailedFirstStep() bool {
	return IsRuleFailure(p.Err) || p.Points != nil && p.Points.Failures[p.Steps.Start] != nil
}

// EndsTask reports an error that leaves the points of the task undetermined.
func (p Part) EndsTask() bool { return p.Err != nil && !IsRuleFailure(p.Err) }
