package operator

import (
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/cell"
	"panedb/internal/exactsum"
	"panedb/internal/sliceutil"
)

// This file sums the rows of jobs with few steps, such as those of a pane close.
// A column is converted to fixed point once for all its groupings, and each job
// adds it to an array indexed by dictionary number. The table is built at the end.

// maxFixedStepCount is the most steps for which that is faster than vector
// additions of whole rows.
const maxFixedStepCount = 7

func (j *job) usesFixedSums() bool {
	return j.spec.Merge == cell.Sum && j.steps.Count <= maxFixedStepCount && !j.isCorrection && j.selectedGroups == nil
}

// fixedTerms is the rows of a job in fixed point.
type fixedTerms struct {
	terms []exactsum.Fixed
	// rejected lists the points that scale cannot hold.
	rejected []int32
	scale    exactsum.Scale
	// source is the first of the points, if they last for the pass, or nil.
	source *float64
}

func (f *fixedTerms) convert(j *job, rows value) {
	if j.scale.Load() == 0 {
		j.scale.CompareAndSwap(0, int32(exactsum.ChooseScale(rows.Values)))
	}
	scale := exactsum.Scale(j.scale.Load())
	if f.source == &rows.Values[0] && f.scale == scale {
		return
	}
	f.terms, f.scale, f.source = sliceutil.Resize(f.terms, len(rows.Values)), scale, nil
	f.rejected = scale.Convert(f.terms, rows.Values, f.rejected[:0])
	if rows.isShared {
		f.source = &rows.Values[0]
	}
}

// addFixedSums adds rows to a.sums, and the points that do not fit to a.table.
func (w *worker) addFixedSums(j *job, a *accumulator, rows value, firstStep int) error {
	w.fixed.convert(j, rows)
	bound := w.binder.getBinding(j.groupsIndex)
	a.sums = extendTo(a.sums, len(j.listGroups().entries)*j.steps.Count)
	// One of the two lists is empty.
	exactsum.MergeScattered(a.sums[firstStep:], j.steps.Count, bound.narrowNumbers, w.fixed.terms, rows.StepCount)
	exactsum.MergeScattered(a.sums[firstStep:], j.steps.Count, bound.indexes, w.fixed.terms, rows.StepCount)
	if len(w.fixed.rejected) == 0 {
		return nil
	}
	resolver := w.newGroupResolver(j, a)
	for _, index := range w.fixed.rejected {
		group, err := resolver.resolveGroup(int(index) / rows.StepCount)
		if err != nil {
			return err
		}
		a.table.Add(int(group), firstStep+int(index)%rows.StepCount, rows.Values[index])
	}
	return nil
}

// mergeFixedSums moves the sums of other to a.
func (a *accumulator) mergeFixedSums(other *accumulator) {
	if len(other.sums) > len(a.sums) {
		a.sums, other.sums = other.sums, a.sums
	}
	for i := range other.sums {
		a.sums[i].Merge(&other.sums[i])
	}
	other.sums = nil
}

// flushFixedSums moves a.sums to a.table.
func (a *accumulator) flushFixedSums(j *job) {
	if len(a.sums) == 0 {
		return
	}
	dictionary, stepCount := j.listGroups(), j.steps.Count
	a.tableGroups = extendTo(a.tableGroups, len(dictionary.entries))
	added := make([]labels.Labels, 0, len(a.sums)/stepCount)
	for number := range cap(added) {
		for step := 0; step < stepCount && a.tableGroups[number] == 0; step++ {
			if a.sums[number*stepCount+step].Count() > 0 {
				added = append(added, dictionary.getLabels(int32(number)))
				a.tableGroups[number] = int32(a.table.GroupCount() + len(added))
			}
		}
	}
	a.table.AppendGroups(added...)
	scale := exactsum.Scale(j.scale.Load())
	for number, group := range a.tableGroups[:cap(added)] {
		if group > 0 {
			a.table.AddFixed(int(group-1), a.sums[number*stepCount:][:stepCount], scale)
		}
	}
	a.sums = nil
}
