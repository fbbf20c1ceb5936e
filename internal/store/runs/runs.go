// Package runs implements sets of uint64 as sorted lists of intervals.
//
// The series of one host have consecutive IDs, so postings are short in this form.
// Intersect and Subtract skip ahead exponentially, so their cost follows the smaller
// operand and the result.
package runs

import (
	"cmp"
	"iter"
	"math"
	"slices"
)

// Run is the non-empty interval [Start, End).
type Run struct{ Start, End uint64 }

// List is an ascending list of runs that neither overlap nor touch.
type List []Run

// FromRange returns the set [start, end).
func FromRange(start, end uint64) List {
	if start >= end {
		return nil
	}
	return List{{start, end}}
}

// AppendRun adds a run that does not start before the last one. Like the built-in
// append, it may modify l.
func (l List) AppendRun(run Run) List {
	if last := len(l) - 1; last >= 0 && run.Start <= l[last].End {
		l[last].End = max(l[last].End, run.End)
		return l
	}
	return append(l, run)
}

// AppendID is AppendRun for one element.
func (l List) AppendID(id uint64) List { return l.AppendRun(Run{id, id + 1}) }

// Count returns the number of elements.
func (l List) Count() int {
	count := 0
	for _, run := range l {
		count += int(run.End - run.Start)
	}
	return count
}

// Equal reports whether a and b have the same elements. It does not read two references to one list.
func Equal(a, b List) bool {
	return len(a) == len(b) && (len(a) == 0 || &a[0] == &b[0] || slices.Equal(a, b))
}

// All iterates over the elements in ascending order.
func (l List) All(yield func(uint64) bool) {
	for _, run := range l {
		for id := run.Start; id < run.End; id++ {
			if !yield(id) {
				return
			}
		}
	}
}

// IterateBatches yields the elements in ascending order, up to maxLength at a time, in one buffer.
func (l List) IterateBatches(maxLength int) iter.Seq[[]uint64] {
	return func(yield func([]uint64) bool) {
		batch := make([]uint64, 0, maxLength)
		for _, run := range l {
			for id := run.Start; id < run.End; id++ {
				if len(batch) == maxLength {
					if !yield(batch) {
						return
					}
					batch = batch[:0]
				}
				batch = append(batch, id)
			}
		}
		if len(batch) > 0 {
			yield(batch)
		}
	}
}

// Expand returns the elements in ascending order.
func (l List) Expand() []uint64 {
	ids := make([]uint64, 0, l.Count())
	for id := range l.All {
		ids = append(ids, id)
	}
	return ids
}

// Contains reports whether id is an element.
func (l List) Contains(id uint64) bool {
	l = l.skipTo(id)
	return len(l) > 0 && l[0].Start <= id
}

// FindGap returns the greatest interval from id on that has no element. It is empty
// if id is an element.
func (l List) FindGap(id uint64) Run {
	l = l.skipTo(id)
	if len(l) == 0 {
		return Run{id, math.MaxUint64}
	}
	return Run{id, max(id, l[0].Start)}
}

// skipTo drops the runs that end at or before id.
func (l List) skipTo(id uint64) List {
	low, high := 0, 1
	for high <= len(l) && l[high-1].End <= id {
		low, high = high, 2*high
	}
	for high = min(high-1, len(l)); low < high; {
		if middle := (low + high) / 2; l[middle].End <= id {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return l[low:]
}

// Intersect returns a new List of the elements that are in both a and b.
func Intersect(a, b List) List {
	var result List
	for len(a) > 0 && len(b) > 0 {
		switch {
		case a[0].End <= b[0].Start:
			a = a.skipTo(b[0].Start)
		case b[0].End <= a[0].Start:
			b = b.skipTo(a[0].Start)
		default:
			if result == nil {
				result = make(List, 0, estimateIntersection(a, b))
			}
			if a[0].End < b[0].End {
				a, b = b, a
			}
			if b[0].Start >= a[0].Start {
				// The runs of b within the first of a are copied together.
				rest := b.skipTo(a[0].End)
				result, b = append(result, b[:len(b)-len(rest)]...), rest
				continue
			}
			result, b = append(result, Run{a[0].Start, b[0].End}), b[1:]
		}
	}
	return result
}

// Overlap reports whether a and b share an element.
func Overlap(a, b List) bool {
	for len(a) > 0 && len(b) > 0 {
		if a[0].End > b[0].Start && b[0].End > a[0].Start {
			return true
		}
		a, b = b, a.skipTo(b[0].Start)
	}
	return false
}

// estimateIntersection returns the likely length of the intersection of two
// lists. One long run can cover any number of runs of the other list.
func estimateIntersection(a, b List) int {
	if len(a) > len(b) {
		a, b = b, a
	}
	if len(a) == 1 {
		return len(b) - len(b.skipTo(a[0].End)) + 1
	}
	return len(a)
}

// Unite returns the elements that are in any of lists. The result may be one of them.
func Unite(lists []List) List {
	switch len(lists) {
	case 0:
		return nil
	case 1:
		return lists[0]
	}
	a, b := Unite(lists[:len(lists)/2]), Unite(lists[len(lists)/2:])
	if len(a) == 0 {
		return b
	} else if len(b) == 0 {
		return a
	}
	result := make(List, 0, len(a)+len(b))
	for len(a)+len(b) > 0 {
		if len(a) == 0 || len(b) > 0 && b[0].Start < a[0].Start {
			a, b = b, a
		}
		result, a = result.AppendRun(a[0]), a[1:]
		// Many runs before the next one of b, as when a few series are added, are copied together.
		const minCopyLength = 8
		if len(a) > minCopyLength && a[0].Start > result[len(result)-1].End && (len(b) == 0 || a[minCopyLength].End < b[0].Start) {
			count := len(a)
			if len(b) > 0 {
				count -= len(a.skipTo(b[0].Start))
			}
			result, a = append(result, a[:count]...), a[count:]
		}
	}
	return result
}

// Subtract returns the elements of a that are not in b. The result is a itself if they share none.
func Subtract(a, b List) List {
	if !Overlap(a, b) {
		return slices.Clip(a)
	}
	var result List
	for len(a) > 0 {
		// Two versions of one set share most runs, which need no search.
		if len(b) > 0 && a[0] == b[0] {
			a, b = a[1:], b[1:]
			continue
		}
		// Whole runs of a before, and within, the next run of b are copied or skipped together.
		b = b.skipTo(a[0].Start)
		if len(b) == 0 {
			return append(result, a...)
		}
		if rest := a.skipTo(b[0].Start); len(rest) < len(a) {
			result, a = append(result, a[:len(a)-len(rest)]...), rest
			continue
		}
		if a[0].Start >= b[0].Start && a[0].End <= b[0].End {
			a = a.skipTo(b[0].End)
			continue
		}
		run := a[0]
		for a = a[1:]; len(b) > 0 && b[0].Start < run.End; b = b[1:] {
			if run.Start < b[0].Start {
				result = append(result, Run{run.Start, b[0].Start})
			}
			run.Start = b[0].End
			if run.Start >= run.End {
				break
			}
		}
		if run.Start < run.End {
			result = append(result, run)
		}
	}
	return result
}

// Normalize turns runs in any order, which may overlap, into a List, in place.
func Normalize(unordered []Run) List {
	slices.SortFunc(unordered, func(a, b Run) int { return cmp.Compare(a.Start, b.Start) })
	result := List(unordered[:0])
	for _, run := range unordered {
		result = result.AppendRun(run)
	}
	return result
}
