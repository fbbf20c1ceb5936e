package operator

import (
	"cmp"
	"math"
	"slices"

	"panedb/internal/cell"
	"panedb/internal/matrix"
	"panedb/internal/operator/window"
	"panedb/internal/sliceutil"
	"panedb/internal/work"
)

// difference lists the points of one node that late samples have changed in a shard.
// They are few: a sample changes a rate mostly where it is first or last in the window.
type difference struct {
	// node is nil, or the node whose results in the current pass were compared.
	node *programNode
	// The points of step i are those from starts[i] up to starts[i+1] in rows, before and after.
	starts, rows  []int32
	before, after []float64

	// positions lists the changed points of each row in turn, and rowEnds the end of each row in it.
	positions, rowEnds []int32
}

// compareResults sets d to the points that differ between two results of one shape.
func (d *difference) compareResults(before, after value) {
	stepCount := after.StepCount
	d.findPositions(before, after)
	// A counting sort by step, which shifts each start to its place.
	d.starts = sliceutil.Resize(d.starts, stepCount+2)
	clear(d.starts)
	for _, step := range d.positions {
		d.starts[step+2]++
	}
	for step := range stepCount {
		d.starts[step+2] += d.starts[step+1]
	}
	count := len(d.positions)
	d.rows, d.before, d.after = sliceutil.Resize(d.rows, count), sliceutil.Resize(d.before, count), sliceutil.Resize(d.after, count)
	var rowStart int32
	for row, rowEnd := range d.rowEnds {
		for _, step := range d.positions[rowStart:rowEnd] {
			point, index := d.starts[step+1], row*stepCount+int(step)
			d.starts[step+1]++
			d.rows[point], d.before[point], d.after[point] = int32(row), before.Values[index], after.Values[index]
		}
		rowStart = rowEnd
	}
}

// findPositions sets positions and rowEnds.
func (d *difference) findPositions(before, after value) {
	positions, count := sliceutil.Resize(d.positions, len(after.Values)), 0
	d.rowEnds = sliceutil.Resize(d.rowEnds, len(after.Values)/after.StepCount)
	for row := range d.rowEnds {
		if after.residuals == nil {
			count += findChangedSteps(positions[count:], before.Row(row), after.Row(row))
		} else {
			count += findChangedSums(positions[count:], before, after, row)
		}
		d.rowEnds[row] = int32(count)
	}
	d.positions = positions[:count]
}

// findChangedSteps writes the indexes at which two rows differ to steps, and returns their number.
func findChangedSteps(steps []int32, before, after []float64) (count int) {
	for step, current := range after[:len(before)] {
		// The unconditional store leaves no branch to mispredict.
		steps[count] = int32(step)
		if math.Float64bits(before[step]) != math.Float64bits(current) {
			count++
		}
	}
	return count
}

// findChangedSums is findChangedSteps for unrounded sums. A residual that is a list of
// terms is NaN, and so counts as changed.
func findChangedSums(steps []int32, before, after value, row int) (count int) {
	for step := range after.StepCount {
		index := row*after.StepCount + step
		if old := before.Values[index]; math.Float64bits(old) != math.Float64bits(after.Values[index]) ||
			!matrix.IsAbsent(old) && before.residuals.Low[index] != after.residuals.Low[index] {
			steps[count] = int32(step)
			count++
		}
	}
	return count
}

// changedPoints is one side of a difference, at the steps that a job corrects.
type changedPoints struct {
	// result has the steps of the pass, of which firstStep is the first of steps.
	result    value
	firstStep int
	steps     matrix.Steps
	// The points of steps.Time(i) are those from starts[i] up to starts[i+1] in rows and values.
	starts, rows []int32
	values       []float64
}

// addDifference adds the changed points of a job at own, a part of steps, to its two sinks.
func (w *worker) addDifference(j *job, before, after value, steps, own matrix.Steps) error {
	if len(after.Values) == 0 {
		return nil
	}
	d := &w.difference
	if node := &j.family.program.nodes[j.rootIndex]; d.node != node {
		d.compareResults(before, after)
		w.binder.work.addPoints(len(after.Values), comparisonWeight)
		d.node = node
	}
	first := steps.CountThrough(own.Start) - 1
	starts := d.starts[first:][:own.Count+1]
	if starts[0] == starts[own.Count] {
		return nil
	}
	if err := w.addPoints(j, &j.removed, changedPoints{before, first, own, starts, d.rows, d.before}); err != nil {
		return err
	}
	return w.addPoints(j, &j.added, changedPoints{after, first, own, starts, d.rows, d.after})
}

// addPoints is addRows for the changed points only.
func (w *worker) addPoints(j *job, s *sink, points changedPoints) error {
	if !slices.Contains([]cell.Merge{cell.Sum, cell.Count, cell.Min, cell.Max}, j.Spec.Merge) || points.result.hasResiduals() {
		return w.addRows(j, s, w.expandPoints(points), points.steps)
	}
	if err := w.bindJobGroups(j); err != nil {
		return err
	}
	a := s.acquireAccumulator(j, w)
	defer s.releaseAccumulator(a)
	resolver, firstStep := w.newGroupResolver(j, a), j.steps.CountThrough(points.steps.Start)-1
	from, to := points.starts[0], points.starts[points.steps.Count]
	w.groups = sliceutil.Resize(w.groups, int(to))
	w.binder.work[work.CellsMerged] += float64(to - from)
	var err error
	for point := from; point < to && err == nil; point++ {
		row := int(points.rows[point])
		w.groups[point] = a.tableGroups[resolver.numbers[row]] - 1
		if w.groups[point] == -1 {
			w.groups[point], err = resolver.resolveGroup(row)
		}
	}
	for step := 0; step < points.steps.Count && err == nil; step++ {
		if from, to := points.starts[step], points.starts[step+1]; from < to {
			a.table.AddColumn(firstStep+step, w.groups[from:to], points.values[from:to])
		}
	}
	return cmp.Or(err, j.checkMemory(a))
}

// expandPoints returns rows at points.steps in which every other point is absent.
func (w *worker) expandPoints(points changedPoints) (rows value) {
	input, stepCount := points.result, points.steps.Count
	pointCount := len(input.Values) / input.StepCount * stepCount
	rows.Values, rows.StepCount = w.current.temporary.Allocate(pointCount), stepCount
	matrix.FillAbsent(rows.Values)
	if input.residuals != nil {
		rows.residuals = &window.Residuals{Low: w.current.temporary.Allocate(pointCount), Terms: input.residuals.Terms}
		clear(rows.residuals.Low)
	}
	for step := range stepCount {
		for point := points.starts[step]; point < points.starts[step+1]; point++ {
			row := int(points.rows[point])
			rows.Values[row*stepCount+step] = points.values[point]
			if input.residuals != nil {
				rows.residuals.Low[row*stepCount+step] = input.residuals.Low[row*input.StepCount+points.firstStep+step]
			}
		}
	}
	return rows
}
