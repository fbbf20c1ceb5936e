package condition

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/topology"
)

// Request asks for what the caller lacks of a rule's rows.
type Request struct {
	Rule *ruleset.Rule
	// Steps ends by the watermark. The caller has the rows of the first HeldCount steps, as of HeldEpoch.
	Steps     matrix.Steps
	HeldCount int
	HeldEpoch topology.Epoch
	// FailedTimes lists the held steps whose last Patch had an Err.
	FailedTimes []int64
	// MaxRows, if positive, fails the steps at which a Patch would have more points, with a *TooManyRowsError.
	MaxRows int
	// NeedsPreviousValues revises the step before each changed one too. It is for a caller that keeps only the last value of a row.
	NeedsPreviousValues bool
	// MayBeLarge counts the rows inside the partitions first, so that too many are not gathered.
	MayBeLarge bool
}

// Update brings the rows of a Request to a later epoch.
type Update struct {
	// Patches has those of held steps first, and then one without a Scope for each run of new steps, in order.
	// Where two overlap, they agree. No Patch with a Scope has an Err, or a step that has failed.
	Patches []Patch
	// MayFollowDeletion is false if no input has been deleted since Request.HeldEpoch.
	MayFollowDeletion bool
	// Err is transient. There are then no Patches.
	Err error
}

// Patch replaces, at Steps, all rows that Scope contains.
type Patch struct {
	Steps matrix.Steps
	Scope *compiler.KeySet
	// Rows is in label order and has no empty row. Rules share it, so the caller must not modify it.
	Rows *matrix.Matrix
	// Err, in place of Rows, fails each of Steps.
	Err error
}

// TooManyRowsError reports a step with more points than Request.MaxRows.
type TooManyRowsError struct{ Count int }

func (e *TooManyRowsError) Error() string {
	return fmt.Sprintf("the result has %d rows, which exceeds its limit", e.Count)
}

// ReadRows returns an Update for each of requests. It evaluates them as one batch of reserved work.
func (r *Reader) ReadRows(ctx context.Context, published topology.Published, requests []Request) []Update {
	ctx = ruleeval.WithScope(ruleeval.WithReservedCapacity(ctx), ruleeval.Scope{IsStrict: true})
	updates, pending := make([]Update, len(requests)), taskSet{}
	revisions, err := r.listRevisions(ctx, published, requests, updates)
	if err != nil {
		return slices.Repeat([]Update{{Err: err}}, len(requests))
	}
	for i := range requests {
		current := member{&requests[i], &updates[i]}
		for _, revised := range revisions[i] {
			pending.addMember(current, taskKey{revision: revised, isRevision: true})
		}
		pending.addMember(current, taskKey{revision: revision{steps: current.Steps.Slice(current.HeldCount, current.Steps.Count)}, needsCount: current.MayBeLarge})
	}
	for len(pending.tasks) > 0 {
		pending = r.runTasks(ctx, published, pending.tasks)
	}
	for i := range updates {
		updates[i].sortPatches()
	}
	return updates
}

// HasRows reports whether any Patch has a row.
func (u *Update) HasRows() bool {
	return slices.ContainsFunc(u.Patches, func(patch Patch) bool { return patch.Err == nil && patch.Rows.RowCount() > 0 })
}

func (u *Update) sortPatches() {
	if u.Err != nil {
		u.Patches = nil
	}
	// A Patch without a Scope comes last, since it may fail a step at which the rows of a scope have no error.
	slices.SortStableFunc(u.Patches, func(a, b Patch) int {
		if (a.Scope == nil) == (b.Scope == nil) {
			return cmp.Compare(a.Steps.Start, b.Steps.Start)
		} else if a.Scope == nil {
			return 1
		}
		return -1
	})
}

// member is a Request, and its Update so far.
type member struct {
	*Request
	update *Update
}

// addRows adds the patches of a result of the rule's expression, or of the same with a looser bound.
func (m member) addRows(rows *matrix.Matrix, scope *compiler.KeySet, isLooser bool) {
	if isLooser {
		rows = selectPoints(rows, rows.Steps, m.Rule.Bound)
	}
	if m.MaxRows <= 0 || rows.RowCount() <= m.MaxRows {
		m.update.Patches = append(m.update.Patches, Patch{Steps: rows.Steps, Scope: scope, Rows: rows})
		return
	}
	counts := make([]int, rows.Steps.Count)
	for row := range rows.Labels {
		for step := range counts {
			if rows.HasPoint(row, step) {
				counts[step]++
			}
		}
	}
	for _, steps := range m.failLargeSteps(rows.Steps, counts) {
		m.update.Patches = append(m.update.Patches, Patch{Steps: steps, Scope: scope, Rows: selectPoints(rows, steps, nil)})
	}
}

// failLargeSteps fails the steps whose counts exceed MaxRows, and returns the runs of the others.
func (m member) failLargeSteps(steps matrix.Steps, counts []int) (remaining []matrix.Steps) {
	first := 0
	for step, count := range counts {
		if m.MaxRows > 0 && count > m.MaxRows {
			m.update.Patches = append(m.update.Patches, Patch{Steps: steps.Slice(step, step+1), Err: &TooManyRowsError{count}})
			remaining, first = append(remaining, steps.Slice(first, step)), step+1
		}
	}
	return slices.DeleteFunc(append(remaining, steps.Slice(first, steps.Count)), func(run matrix.Steps) bool { return run.Count == 0 })
}

// selectPoints returns the non-empty rows of the points at steps that pass bound, which may be nil.
func selectPoints(rows *matrix.Matrix, steps matrix.Steps, bound *compiler.Threshold) *matrix.Matrix {
	selected, first := matrix.New(steps, nil), rows.Steps.CountThrough(steps.Start-1)
	for row, set := range rows.Labels {
		var points []float64
		for step, value := range rows.Row(row)[first:][:steps.Count] {
			if !rows.HasPoint(row, first+step) || bound != nil && !bound.Passes(value) {
				continue
			}
			if points == nil {
				points = selected.AppendRow(set)
			}
			points[step] = value
			if point := rows.Histogram(row, first+step); point != nil {
				selected.SetHistogram(selected.RowCount()-1, step, point)
			}
		}
	}
	return selected
}
