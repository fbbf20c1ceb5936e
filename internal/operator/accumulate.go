package operator

import (
	"cmp"
	"iter"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/cell"
	"panedb/internal/matrix"
	"panedb/internal/operator/dictionary"
	"panedb/internal/operator/local"
	"panedb/internal/operator/vector"
	"panedb/internal/operator/window"
	"panedb/internal/sliceutil"
	"panedb/internal/store"
	"panedb/internal/syncutil"
)

// Within one shard, the memory limit is checked after memoryCheckInterval new groups, or
// after fewer if they have maxUncheckedCells. A group of a long subquery takes megabytes.
const memoryCheckInterval, maxUncheckedCells = 256, 1 << 16

// addRows adds the rows of a job, which have the given steps, to a sink.
func (w *worker) addRows(j *job, s *sink, rows value, steps matrix.Steps) error {
	w.binder.work.addPoints(len(rows.Values), getMergeWeight(j.Spec.Merge, steps.Count))
	first := vector.FindPoint(rows.Values)
	if first == len(rows.Values) {
		return nil
	}
	firstStep := j.steps.CountThrough(steps.Start) - 1
	if w.usesSharedTable(j, rows) {
		return s.shared.addRows(w, j, rows, firstStep)
	} else if j.Spec.Merge == cell.Rows {
		return w.appendSurvivors(j, s, rows, first, firstStep)
	}
	w.binder.getBinding(j.groupsIndex) // Other units must not wait for this label work.
	a := s.acquireAccumulator(j, w)
	defer s.releaseAccumulator(a)
	var err error
	if j.usesFixedSums() && !rows.hasResiduals() {
		err = w.addFixedSums(j, a, rows, firstStep)
	} else if err = w.resolveGroups(j, a, rows); err == nil {
		w.addToGroups(j, a.table, rows, firstStep)
	}
	return cmp.Or(err, j.checkMemory(a))
}

// createGroup returns the new group for a number in the dictionary, or -1 if the request excludes it.
func (a *accumulator) createGroup(j *job, number int32) (int, error) {
	if j.selectedGroups != nil && !j.selectedGroups[j.getDictionary().GetSet(number).GetLabels()] {
		return -1, nil
	}
	group := a.table.AppendNumber(number)
	if a.uncheckedCells += j.steps.Count; group%memoryCheckInterval == memoryCheckInterval-1 || a.uncheckedCells >= maxUncheckedCells {
		a.uncheckedCells = 0
		return group, j.checkMemory(a)
	}
	return group, nil
}

// appendSurvivors reads the labels of only those rows that have a point. index is
// that of the first point.
func (w *worker) appendSurvivors(j *job, s *sink, rows value, index, firstStep int) error {
	w.groupRows = w.groupRows[:0]
	for row := index / rows.StepCount; row*rows.StepCount < len(rows.Values); row++ {
		if vector.FindPoint(rows.Row(row)) < rows.StepCount {
			w.groupRows = append(w.groupRows, int32(row))
		}
	}
	numbers := w.binder.numberResults(j.groupsIndex, w.groupRows)
	a := s.acquireAccumulator(j, w)
	defer s.releaseAccumulator(a)
	for _, row := range w.groupRows {
		group, err := a.createGroup(j, numbers[row]-1)
		if err != nil {
			return err
		}
		if group >= 0 {
			a.table.AddRange(group, firstStep, rows.Row(int(row)))
		}
	}
	return j.checkMemory(a)
}

// groupResolver translates the rows of a shard to the groups of one accumulator.
type groupResolver struct {
	job         *job
	accumulator *accumulator
	numbers     []int32 // per row, in the dictionary
}

func (w *worker) newGroupResolver(j *job, a *accumulator) groupResolver {
	numbers := w.binder.getGroupNumbers(j.groupsIndex)
	a.tableGroups = extendTo(a.tableGroups, j.countGroups())
	return groupResolver{j, a, numbers}
}

func (j *job) getDictionary() *dictionary.Dictionary {
	return j.family.program.shapes[j.groupsIndex].dictionary
}

// countGroups returns the size of the dictionary of the job's grouping, as far as shards are bound.
func (j *job) countGroups() int { return j.getDictionary().CountGroups() }

// extendTo appends zeros up to length. The first allocation has room for the groups that churn
// adds to a cached dictionary. Later ones double, since the dictionary is then still being filled.
func extendTo[T any](elements []T, length int) []T {
	if length > cap(elements) {
		elements = append(make([]T, 0, max(length+length/16, 2*cap(elements))), elements...)
	}
	return elements[:length]
}

// resolveGroup returns the group of a row, which it creates if necessary, or a
// negative number if the request excludes it.
func (r *groupResolver) resolveGroup(row int) (int32, error) {
	entry := &r.accumulator.tableGroups[r.numbers[row]]
	if *entry != 0 {
		return *entry - 1, nil
	}
	group, err := r.accumulator.createGroup(r.job, r.numbers[row])
	*entry = int32(group + 1)
	if group < 0 {
		*entry = -1
	}
	return int32(group), err
}

// lookUpGroups sets w.groups, to -1 for a group that is not yet created. It reports
// whether no such row has a point.
func (w *worker) lookUpGroups(j *job, a *accumulator, rows value) (isComplete bool) {
	numbers := w.binder.getGroupNumbers(j.groupsIndex)
	w.groups, isComplete = sliceutil.Resize(w.groups, len(numbers)), true
	groups, tableGroups := w.groups[:len(numbers)], a.tableGroups
	for row, number := range numbers {
		groups[row] = -1
		if int(number) < len(tableGroups) {
			groups[row] = tableGroups[number] - 1
		}
		if groups[row] == -1 && isComplete {
			isComplete = vector.FindPoint(rows.Row(row)) == rows.StepCount
		}
	}
	return isComplete
}

// resolveGroups sets w.groups. It creates no group for a row without points.
func (w *worker) resolveGroups(j *job, a *accumulator, rows value) (err error) {
	if w.lookUpGroups(j, a, rows) {
		return nil
	}
	resolver := w.newGroupResolver(j, a)
	for row := 0; row < len(w.groups) && err == nil; row++ {
		if w.groups[row] == -1 && vector.FindPoint(rows.Row(row)) < rows.StepCount {
			w.groups[row], err = resolver.resolveGroup(row)
		}
	}
	return err
}

func (w *worker) addToGroups(j *job, table *cell.Table, rows value, firstStep int) {
	switch {
	case j.Spec.Merge == cell.TopK || j.Spec.Merge == cell.BottomK:
		row := 0
		getLabels := func() labels.Labels { return w.binder.copyLabels(j.rowsIndex, row) }
		for ; row < len(w.groups); row++ {
			if w.groups[row] >= 0 {
				table.AddRankedRange(int(w.groups[row]), firstStep, rows.Row(row), getLabels)
			}
		}
	case rows.hasResiduals():
		w.binder.work.addPoints(len(rows.Values), unroundedWeight)
		w.addUnrounded(table, rows, firstStep)
	case j.Spec.Merge == cell.Sum && rows.StepCount > maxFixedStepCount:
		for group, groupRows := range w.listGroupRows(table.GroupCount()) {
			table.AddGroupRows(group, groupRows, firstStep, rows.StepCount, rows.Values)
		}
	default:
		table.AddRows(w.groups, firstStep, rows.StepCount, rows.Values)
	}
}

// listGroupRows iterates over the groups in w.groups, each with all its rows, so that
// its sums can stay in registers. It must be run to its end.
func (w *worker) listGroupRows(groupCount int) iter.Seq2[int, []int32] {
	// Between calls every element of w.firstRows is 0. Both lists hold rows plus one.
	w.firstRows, w.nextRows = sliceutil.Resize(w.firstRows, groupCount), sliceutil.Resize(w.nextRows, len(w.groups))
	for row, group := range slices.Backward(w.groups) {
		if group >= 0 {
			w.nextRows[row], w.firstRows[group] = w.firstRows[group], int32(row+1)
		}
	}
	return func(yield func(int, []int32) bool) {
		for _, group := range w.groups {
			if group < 0 || w.firstRows[group] == 0 {
				continue
			}
			w.groupRows = w.groupRows[:0]
			for next := w.firstRows[group]; next != 0; next = w.nextRows[next-1] {
				w.groupRows = append(w.groupRows, next-1)
			}
			w.firstRows[group] = 0
			if !yield(int(group), w.groupRows) {
				return
			}
		}
	}
}

func (v value) hasResiduals() bool {
	return v.residuals != nil && slices.ContainsFunc(v.residuals.Low, func(low float64) bool { return low != 0 && !matrix.IsAbsent(low) })
}

func (w *worker) addUnrounded(table *cell.Table, rows value, firstStep int) {
	for row, group := range w.groups {
		for step, point := range rows.Row(row) {
			if group >= 0 && !matrix.IsAbsent(point) && !syncutil.IsClosed(w.binder.interrupt) {
				w.sum.Reset()
				rows.residuals.AddExact(&w.sum, point, row*rows.StepCount+step)
				table.AddSum(int(group), firstStep+step, &w.sum)
			}
		}
	}
}

// addSketches adds the raw samples in the windows of steps to a sink. In a
// correction it adds only the windows that hold a late sample of their series.
func (w *worker) addSketches(j *job, s *sink, u *unit, reader *store.Reader, steps matrix.Steps) error {
	selector, spec := w.binder.getBinding(j.rowsIndex), j.Root.Window
	w.ids = w.ids[:0]
	for row := range selector.rowCount {
		w.ids = append(w.ids, u.shard.ids[selector.getPosition(row)])
	}
	a := s.acquireAccumulator(j, w)
	defer s.releaseAccumulator(a)
	resolver, ages := w.newGroupResolver(j, a), local.EmptyAges.Include(j.Leaves)
	firstStep := j.steps.CountThrough(steps.Start) - 1
	w.kernel.Reset(spec, steps)
	var err error
	scanErr := w.scanSeries(reader, spec, sketchCost, steps, func(row int, samples *store.Samples) {
		if samples.Histograms != nil && err == nil {
			err = newHistogramError()
		}
		var group int32
		if err == nil {
			group, err = resolver.resolveGroup(row)
		}
		if err != nil || group < 0 {
			return
		}
		affected := local.GetStepRange(steps)
		if u.changes != nil {
			position := selector.getPosition(row)
			affected = local.GetStepRange(ages.SelectAffected(steps, getChangedRange(u.changes[position:position+1])))
		}
		w.series.Reset(samples.Timestamps, samples.Values, samples.Token, samples.MayHaveNaN)
		w.kernel.VisitWindows(&w.series, func(step int, values []float64) {
			if time := steps.Time(step); err == nil && time >= affected.MinTime && time <= affected.MaxTime {
				a.table.AddSamples(int(group), firstStep+step, values)
				err = j.checkGrowth(a, len(values))
			}
		})
	})
	return cmp.Or(scanErr, err, j.checkMemory(a))
}

// scanSeries visits each of w.ids in the windows of steps, and counts that at the given cost.
func (w *worker) scanSeries(reader *store.Reader, spec window.Spec, cost window.Cost, steps matrix.Steps, visit func(row int, samples *store.Samples)) error {
	var size window.ScanSize
	minTime, maxTime := spec.GetSampleRange(steps)
	err := reader.ScanWindows(w.ids, minTime, maxTime, store.Stride{Width: spec.Width, Interval: steps.Interval}, func(row int, samples *store.Samples) {
		size.AddSeries(samples)
		w.binder.progress.row, w.binder.progress.rowCount = row, len(w.ids)
		visit(row, samples)
	})
	w.binder.work.addScan(size)
	w.binder.work.addKernel(cost, spec.Width, steps.Count, size, local.GetStoredRange(reader, local.TimeRange{MinTime: minTime, MaxTime: maxTime}), 1)
	return err
}
