package cell

import (
	"hash/maphash"
	"math/bits"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
)

var labelSeed = maphash.MakeSeed()

func hashLabels(set labels.Labels) uint64 { return maphash.Comparable(labelSeed, set) }

// labelIndex finds label sets in a list that only grows. Unlike a map, it holds no
// pointer for the garbage collector to follow.
type labelIndex struct {
	// slots is an open-addressed table. A used slot has 32 bits of the hash, and then the index plus one.
	slots []uint64
	// count is the length of the indexed part of the list.
	count int
}

// find returns the index of set in the indexed part of list, or -1.
func (x *labelIndex) find(list []labels.Labels, set labels.Labels) int {
	if x.count == 0 {
		return -1
	}
	hash, mask := hashLabels(set)>>32, uint64(len(x.slots)-1)
	for slot := hash & mask; x.slots[slot] != 0; slot = (slot + 1) & mask {
		if index := int(uint32(x.slots[slot])) - 1; x.slots[slot]>>32 == hash && list[index] == set {
			return index
		}
	}
	return -1
}

// extend indexes all of list.
func (x *labelIndex) extend(list []labels.Labels) {
	if 3*len(list) > 2*len(x.slots) {
		old := x.slots
		x.slots = make([]uint64, 1<<bits.Len(uint(2*len(list))))
		for _, entry := range old {
			if entry != 0 {
				x.insert(entry)
			}
		}
	}
	for ; x.count < len(list); x.count++ {
		x.insert(hashLabels(list[x.count])>>32<<32 | uint64(x.count+1))
	}
}

func (x *labelIndex) insert(entry uint64) {
	mask := uint64(len(x.slots) - 1)
	slot := entry >> 32 & mask
	for x.slots[slot] != 0 {
		slot = (slot + 1) & mask
	}
	x.slots[slot] = entry
}

// RowOrder is the label order of the rows of an earlier result. It makes sorting a
// result with mostly the same rows linear. It is only a hint, and is immutable.
type RowOrder struct {
	// ranks is indexed by the hash of the labels.
	ranks map[uint64]int32
	count int
}

// NewRowOrder returns the RowOrder of sorted rows.
func NewRowOrder(rows []labels.Labels) *RowOrder {
	order := &RowOrder{make(map[uint64]int32, len(rows)), len(rows)}
	for rank, set := range rows {
		order.ranks[hashLabels(set)] = int32(rank)
	}
	return order
}

// Bytes returns the approximate heap size.
func (o *RowOrder) Bytes() int64 { return 32 * int64(o.count) }

// sortGroups sorts indexes of sets by their labels. o may be nil.
func (o *RowOrder) sortGroups(groups []int, sets []labels.Labels) {
	compare := func(a, b int) int { return labels.Compare(sets[a], sets[b]) }
	if o == nil {
		slices.SortFunc(groups, compare)
		return
	}
	var others []int
	known := slices.Repeat([]int{-1}, o.count)
	for _, group := range groups {
		if rank, found := o.ranks[hashLabels(sets[group])]; found && known[rank] < 0 {
			known[rank] = group
		} else {
			others = append(others, group)
		}
	}
	known = slices.DeleteFunc(known, func(group int) bool { return group < 0 })
	// Unless two hashes collide, this is one pass.
	slices.SortFunc(known, compare)
	slices.SortFunc(others, compare)
	groups = groups[:0]
	for _, group := range others {
		count, _ := slices.BinarySearchFunc(known, group, compare)
		groups, known = append(append(groups, known[:count]...), group), known[count:]
	}
	copy(groups[len(groups):cap(groups)], known)
}
