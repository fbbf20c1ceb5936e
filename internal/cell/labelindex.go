package cell

import (
	"hash/maphash"
	"math/bits"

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
