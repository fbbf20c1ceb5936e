// Package vector holds the PromQL operators over instant vectors: element-wise
// functions, binary operators, label rewrites and aggregations.
//
// Each operator has two phases. The bind phase reads label sets and returns an
// immutable index mapping, which holds no labels and can be cached. The run
// phase applies the mapping to dense, row-major points, in which a missing
// point is matrix.Absent. The functions in matrix.go run both phases over
// matrices; package operator uses the phases separately inside partitions.
//
// Only float points are supported. Results equal those of Prometheus's engine
// bit for bit, except sums and averages, which are exact. No result depends on
// the order of the rows, and no operator modifies its input.
package vector

import (
	"math/bits"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"panedb/internal/errid"
	"panedb/internal/matrix"
)

// The errors of this package.
var (
	ErrDuplicateLabelSet = errid.Define("duplicate-label-set", errid.Execution)
	ErrDuplicateMatch    = errid.Define("duplicate-match", errid.Execution)
	ErrInvalidArgument   = errid.Define("invalid-function-argument", errid.Execution)
	ErrJoinTooLarge      = errid.Define("join-too-large", errid.Limit)
)

// Rows gives the label sets of an operand.
type Rows interface {
	// RowCount returns the number of rows.
	RowCount() int
	// ReadLabels overwrites buffer with the labels of a row, sorted by name, and
	// returns it. The caller may modify the result.
	ReadLabels(buffer []labels.Label, row int) []labels.Label
}

// Points is row-major values with StepCount columns.
type Points struct {
	Values    []float64
	StepCount int
}

// Row returns the points of one row.
func (p Points) Row(row int) []float64 { return p.Values[row*p.StepCount:][:p.StepCount] }

// Arena allocates the results of run phases. A nil Arena uses the heap.
type Arena struct {
	block []float64
	used  int
}

// Allocate returns count values with undefined content, valid until Reset.
func (a *Arena) Allocate(count int) []float64 {
	if a == nil {
		return make([]float64, count)
	}
	if a.used+count > len(a.block) {
		a.block, a.used = make([]float64, max(count, 2*len(a.block), 1024)), 0
	}
	a.used += count
	return a.block[a.used-count : a.used : a.used]
}

// Reset invalidates every allocation and keeps the largest block for reuse.
func (a *Arena) Reset() { a.used = 0 }

// Bytes returns the size of the retained block.
func (a *Arena) Bytes() int { return 8 * len(a.block) }

// Hasher computes the identity of label sets. The zero value is ready to use.
type Hasher struct{ buffer []byte }

// Hash returns a 128-bit hash of a sorted label set.
func (h *Hasher) Hash(set []labels.Label) xxh3.Uint128 {
	const separator = 0xff // never occurs in UTF-8
	buffer := h.buffer[:0]
	for _, label := range set {
		buffer = append(append(buffer, label.Name...), separator)
		buffer = append(append(buffer, label.Value...), separator)
	}
	h.buffer = buffer
	return xxh3.Hash128(buffer)
}

// LabelIndex numbers distinct hashes in order of first insertion. It is an
// open-addressing table without pointers. The zero value is empty.
type LabelIndex struct {
	slots  []int32 // index into hashes plus one; 0 is a free slot
	hashes []xxh3.Uint128
}

func newLabelIndex(capacity int) *LabelIndex {
	return &LabelIndex{slots: make([]int32, 2<<bits.Len(uint(capacity))), hashes: make([]xxh3.Uint128, 0, capacity)}
}

func (x *LabelIndex) findSlot(hash xxh3.Uint128) *int32 {
	mask := uint64(len(x.slots) - 1)
	for position := hash.Lo; ; position++ {
		if slot := &x.slots[position&mask]; *slot == 0 || x.hashes[*slot-1] == hash {
			return slot
		}
	}
}

// find returns the number of hash, or -1.
func (x *LabelIndex) find(hash xxh3.Uint128) int32 { return *x.findSlot(hash) - 1 }

// GetCount returns the number of distinct hashes.
func (x *LabelIndex) GetCount() int { return len(x.hashes) }

// MeasureBytes returns the size of the arrays.
func (x *LabelIndex) MeasureBytes() int64 { return 4*int64(len(x.slots)) + 16*int64(cap(x.hashes)) }

// Reserve makes space for count more hashes.
func (x *LabelIndex) Reserve(count int) {
	if 2*(len(x.hashes)+count) <= len(x.slots) {
		return
	}
	x.slots, x.hashes = make([]int32, 2<<bits.Len(uint(len(x.hashes)+count-1)|3)), slices.Grow(x.hashes, count)
	mask := uint64(len(x.slots) - 1)
	for number, known := range x.hashes {
		position := known.Lo
		for x.slots[position&mask] != 0 {
			position++
		}
		x.slots[position&mask] = int32(number + 1)
	}
}

// Insert returns the number of hash, which is the next one if hash is new.
func (x *LabelIndex) Insert(hash xxh3.Uint128) int32 {
	x.Reserve(1)
	slot := x.findSlot(hash)
	if *slot == 0 {
		x.hashes = append(x.hashes, hash)
		*slot = int32(len(x.hashes))
	}
	return *slot - 1
}

// FindPointRange returns the shortest range [from, to) that holds all points of a row.
func FindPointRange(points []float64) (from, to int) {
	from, to = FindPoint(points), len(points)
	for to > from && matrix.IsAbsent(points[to-1]) {
		to--
	}
	return from, to
}
