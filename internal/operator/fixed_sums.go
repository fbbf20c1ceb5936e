package operator

import (
	"math/bits"
	"slices"
	"sync"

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
	return j.Spec.Merge == cell.Sum && j.steps.Count <= maxFixedStepCount && !j.isCorrection && j.selectedGroups == nil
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
	a.extendSums(j.countGroups() * j.steps.Count)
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

// sumPools holds zeroed arrays for accumulator.sums, by the logarithm of their capacity.
var sumPools [bits.UintSize]sync.Pool

// extendSums appends empty sums up to length.
func (a *accumulator) extendSums(length int) {
	if length > cap(a.sums) {
		class := bits.Len(uint(length - 1))
		sums, found := sumPools[class].Get().(*[]exactsum.Fixed)
		if !found {
			sums = new(make([]exactsum.Fixed, 0, 1<<class))
		}
		extended := append((*sums)[:0], a.sums...)
		a.releaseSums()
		a.sums = extended
	}
	a.sums = a.sums[:length]
}

func (a *accumulator) releaseSums() {
	if sums := a.sums; sums != nil {
		clear(sums)
		sumPools[bits.Len(uint(cap(sums)-1))].Put(&sums)
	}
	a.sums = nil
}

// mergeFixedSums moves the sums of other to a.
func (a *accumulator) mergeFixedSums(other *accumulator) {
	if len(other.sums) > len(a.sums) {
		a.sums, other.sums = other.sums, a.sums
	}
	for i := range other.sums {
		a.sums[i].Merge(&other.sums[i])
	}
	other.releaseSums()
}

// flushFixedSums moves a.sums to a.table.
func (a *accumulator) flushFixedSums(j *job) {
	if len(a.sums) == 0 {
		return
	}
	stepCount, scale := j.steps.Count, exactsum.Scale(j.scale.Load())
	hasTerms := func(sum exactsum.Fixed) bool { return sum.Count() > 0 }
	a.table.ReserveGroups(len(a.sums) / stepCount)
	for number := range len(a.sums) / stepCount {
		switch sums := a.sums[number*stepCount:][:stepCount]; {
		case number < len(a.tableGroups) && a.tableGroups[number] > 0:
			a.table.AddFixed(int(a.tableGroups[number]-1), sums, scale)
		case slices.ContainsFunc(sums, hasTerms):
			a.table.AddFixed(a.table.AppendNumber(int32(number)), sums, scale)
		}
	}
	a.releaseSums()
}
