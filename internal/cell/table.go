package cell

import (
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/exactsum"
	"panedb/internal/matrix"
)

// Table is an array of cells with one row per group and one column per step.
// Groups are numbered from 0 in the order of their creation. Two groups may
// have equal labels; Merge and Finalize treat them as one.
//
// Methods that only read a Table are safe for concurrent use.
type Table struct {
	spec   Spec
	steps  matrix.Steps
	groups []labels.Labels
	// Group extends labelIndex on demand.
	labelIndex labelIndex
	cells      pagedRows
}

// NewTable returns a table with no groups.
func NewTable(spec Spec, steps matrix.Steps) *Table {
	return &Table{spec: spec, steps: steps, cells: newPagedRows(spec, steps.Count)}
}

// FindPage returns the number of the page that holds a group. While no group is
// created, cells of different pages can be added to concurrently.
func (t *Table) FindPage(group int) int { return group >> t.cells.pageShift }

// Spec returns the type of the cells.
func (t *Table) Spec() Spec { return t.spec }

// Steps returns the times of the columns.
func (t *Table) Steps() matrix.Steps { return t.steps }

// GroupCount returns the number of rows.
func (t *Table) GroupCount() int { return len(t.groups) }

// GroupLabels returns the labels of a group.
func (t *Table) GroupLabels(group int) labels.Labels { return t.groups[group] }

// groupOverheadBytes approximates the labels and the index entry of a group.
const groupOverheadBytes = 160

// Bytes returns the approximate heap size.
func (t *Table) Bytes() int { return t.CellBytes() + groupOverheadBytes*len(t.groups) }

// CellBytes returns the part of Bytes that is proportional to the number of steps.
func (t *Table) CellBytes() int { return t.cells.getBytes() }

// Group returns the group with the given labels, and creates it if necessary.
// In a Rows table, create a group only for a series that has a point.
func (t *Table) Group(set labels.Labels) int {
	t.labelIndex.extend(t.groups)
	if group := t.labelIndex.find(t.groups, set); group >= 0 {
		return group
	}
	return t.AppendGroups(set)
}

// AppendGroups creates one group per label set, with no lookup, and returns
// the index of the first. It suits a caller that caches its group mapping.
func (t *Table) AppendGroups(sets ...labels.Labels) int {
	first := len(t.groups)
	t.groups = append(t.groups, sets...)
	t.cells.growByPages(len(t.groups))
	return first
}

// AddRange adds one series to a group: values[i] to the cell of step firstStep+i, unless
// it is matrix.Absent. TopK and BottomK tables use AddRankedRange instead.
func (t *Table) AddRange(group, firstStep int, values []float64) {
	page, first := t.cells.locate(group)
	page.addRange(first+firstStep, values)
}

// AddRows adds len(groups) series of stepCount values each, in row-major order,
// at the steps from firstStep on. It skips a series whose group is negative.
func (t *Table) AddRows(groups []int32, firstStep, stepCount int, values []float64) {
	if stepCount == 1 && len(t.cells.pages) == 1 {
		t.AddColumn(firstStep, groups, values)
		return
	}
	for row, group := range groups {
		if group >= 0 {
			t.AddRange(int(group), firstStep, values[row*stepCount:(row+1)*stepCount])
		}
	}
}

// AddGroupRows is AddRows for some rows of values, all of one group of a Sum table.
func (t *Table) AddGroupRows(group int, rows []int32, firstStep, stepCount int, values []float64) {
	page, first := t.cells.locate(group)
	page.(*sumStorage).sums.AddRows(first+firstStep, values, stepCount, rows)
}

// Add is AddRow for a single step.
func (t *Table) Add(group, step int, value float64) {
	t.AddColumn(step, []int32{int32(group)}, []float64{value})
}

// AddColumn adds many series at one step: values[i] to groups[i], unless the
// value is matrix.Absent or the group is negative.
func (t *Table) AddColumn(step int, groups []int32, values []float64) {
	values, stride := values[:len(groups)], t.steps.Count
	if len(t.cells.pages) > 1 {
		t.AddRows(groups, step, 1, values)
		return
	}
	switch cells := t.cells.pages[0].(type) {
	case *sumStorage:
		cells.sums.AddScattered(step, stride, groups, values)
	case *countStorage:
		addColumn(groups, step, stride, func(index, i int) { cells.addRange(index, values[i:i+1]) })
	case *extremeStorage:
		addColumn(groups, step, stride, func(index, i int) { cells.addRange(index, values[i:i+1]) })
	case *rowStorage:
		addColumn(groups, step, stride, func(index, i int) { cells.addRange(index, values[i:i+1]) })
	case *sketchStorage:
		addColumn(groups, step, stride, func(index, i int) { cells.addRange(index, values[i:i+1]) })
	case *rankStorage:
		addColumn(groups, step, stride, func(index, i int) { cells.addRange(index, values[i:i+1]) })
	}
}

// addColumn is inlined into each case of AddColumn, which makes the calls to
// addRange direct and keeps their arguments off the heap.
func addColumn(groups []int32, step, stride int, add func(index, i int)) {
	for i, group := range groups {
		if group >= 0 {
			add(int(group)*stride+step, i)
		}
	}
}

// AddSamples adds the raw samples of one series and window to one cell, with
// no intermediate rounding. In a Sum table they count as one contribution. The
// samples must not include stale markers.
func (t *Table) AddSamples(group, step int, samples []float64) {
	page, first := t.cells.locate(group)
	index := first + step
	switch cells := page.(type) {
	case *sketchStorage:
		cells.setSketch(index, cells.sketches[index].Add(samples...))
	case *sumStorage:
		if len(samples) > 0 {
			var sum exactsum.Sum
			sum.AddAll(samples)
			cells.sums.AddSum(index, &sum)
		}
	default:
		for _, sample := range samples {
			t.Add(group, step, sample)
		}
	}
}

// AddSum adds an unrounded sum to one cell of a Sum table, as one contribution.
func (t *Table) AddSum(group, step int, sum *exactsum.Sum) {
	page, first := t.cells.locate(group)
	page.(*sumStorage).sums.AddSum(first+step, sum)
}

// AddFixed adds sums[i], which have the given scale, to step i of a group of a Sum table.
func (t *Table) AddFixed(group int, sums []exactsum.Fixed, scale exactsum.Scale) {
	page, first := t.cells.locate(group)
	for step, sum := range sums {
		page.(*sumStorage).sums.AddFixed(first+step, sum, scale)
	}
}

// AddHistogram adds a native histogram to one cell of a Sum table.
func (t *Table) AddHistogram(group, step int, value *histogram.FloatHistogram) {
	page, first := t.cells.locate(group)
	page.(*sumStorage).addHistogram(first+step, value)
}

// AddRankedRange is AddRange for TopK and BottomK tables. It calls getLabels, for the
// labels of the series, at most once and only if a value can enter its cell.
func (t *Table) AddRankedRange(group, firstStep int, values []float64, getLabels func() labels.Labels) {
	page, first := t.cells.locate(group)
	page.(*rankStorage).addRankedRange(first+firstStep, values, getLabels)
}

// getOccupiedRange returns the smallest range of steps that holds all
// non-empty cells of a group. The range is empty if there are none.
func (t *Table) getOccupiedRange(group int) (from, to int) {
	page, first := t.cells.locate(group)
	to = t.steps.Count
	for to > 0 && page.isEmpty(first+to-1) {
		to--
	}
	for from < to && page.isEmpty(first+from) {
		from++
	}
	return from, to
}

// getStepOffset returns the index that the first step of other has in t.
func (t *Table) getStepOffset(other *Table) int {
	if other.steps.Start == t.steps.Start {
		return 0
	}
	return int((other.steps.Start - t.steps.Start) / t.steps.Interval)
}

// Merge adds the cells of other, which has the same Spec, and whose steps are
// a contiguous part of t's steps.
func (t *Table) Merge(other *Table) {
	offset := t.getStepOffset(other)
	for group, set := range other.groups {
		if from, to := other.getOccupiedRange(group); from < to {
			t.mergeRow(t.Group(set), offset+from, other, group, from, to)
		}
	}
}

// mergeRow adds the steps in [from, to) of a row of source to a group, from firstStep on.
func (t *Table) mergeRow(group, firstStep int, source *Table, sourceGroup, from, to int) {
	page, first := t.cells.locate(group)
	sourcePage, sourceFirst := source.cells.locate(sourceGroup)
	page.merge(first+firstStep, sourcePage, sourceFirst+from, 1, to-from)
}

// MergeTables returns the merge of two tables whose steps lie on one grid.
// Either may be nil. The result may be one of them, modified.
func MergeTables(a, b *Table) *Table {
	switch {
	case a == nil || b != nil && a.steps.Count == 0:
		return b
	case b == nil || b.steps.Count == 0:
		return a
	}
	steps := a.steps.Unite(b.steps)
	if a.steps != steps {
		a, b = b, a
	}
	if a.steps != steps {
		union := NewTable(a.spec, steps)
		union.Merge(a)
		a = union
	}
	if a.spec.Merge == Rows && a.steps == b.steps {
		// Two parts of one result have different rows, so no labels are hashed.
		first := a.AppendGroups(b.groups...)
		for group := range b.groups {
			a.mergeRow(first+group, 0, b, group, 0, steps.Count)
		}
	} else {
		a.Merge(b)
	}
	return a
}

// Finalize rounds the cells. The rows of the result are non-empty and in label
// order. For TopK and BottomK they are the member series, not the groups.
func (t *Table) Finalize(output Output) (*matrix.Matrix, error) {
	order := make([]int, 0, len(t.groups))
	for group := range t.groups {
		if from, to := t.getOccupiedRange(group); from < to {
			order = append(order, group)
		}
	}
	matrix.SortByLabels(order, t.groups)
	for i := 1; i < len(order); i++ {
		if t.groups[order[i-1]] == t.groups[order[i]] {
			distinct := NewTable(t.spec, t.steps)
			distinct.Merge(t)
			return distinct.Finalize(output)
		}
	}
	if _, isRanked := t.cells.pages[0].(*rankStorage); isRanked {
		rows := NewTable(Spec{Merge: Rows}, t.steps)
		for _, page := range t.cells.pages {
			page.(*rankStorage).copyMembers(rows)
		}
		return rows.Finalize(output)
	}
	result := &matrix.Matrix{Steps: t.steps, Labels: make([]labels.Labels, len(order)), Values: make([]float64, len(order)*t.steps.Count)}
	for row, group := range order {
		result.Labels[row] = t.groups[group]
		page, first := t.cells.locate(group)
		if !page.finalize(result.Row(row), first, 1, output) {
			return nil, newDuplicateError(t.groups[group])
		}
		if err := finalizeHistograms(result, row, page, first, output); err != nil {
			return nil, err
		}
	}
	return result, nil
}

func newDuplicateError(set labels.Labels) error {
	return ErrDuplicateLabelSet.Errorf("vector cannot contain metrics with the same labelset: %s", set)
}
