package cell

import (
	"hash/maphash"
	"math/bits"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/labelset"
	"panedb/internal/matrix"
	"panedb/internal/wire"
)

// EncodeLabels is labelset.Set.Encode.
func EncodeLabels(encoder *wire.Encoder, set labels.Labels) { labelset.FromLabels(set).Encode(encoder) }

// DecodeLabels reads what EncodeLabels wrote.
func DecodeLabels(decoder *wire.Decoder) labels.Labels {
	return labelset.Decode(decoder).GetLabels().Copy()
}

var labelSeed = maphash.MakeSeed()

// labelIndex finds label sets in a list that only grows. Unlike a map, it holds no
// pointer for the garbage collector to follow.
type labelIndex struct {
	// slots is an open-addressed table. A used slot has 32 bits of the hash, and then the index plus one.
	slots []uint64
	count int
}

// findOrInsert returns the index of set in the list that getLabels reads. If set is new, it records and returns newIndex.
func (x *labelIndex) findOrInsert(set labels.Labels, newIndex int, getLabels func(index int) labels.Labels) int {
	if 4*(x.count+1) > 3*len(x.slots) {
		x.growSlots()
	}
	hash, mask := maphash.Comparable(labelSeed, set)>>32, uint64(len(x.slots)-1)
	slot := hash & mask
	for ; x.slots[slot] != 0; slot = (slot + 1) & mask {
		if index := int(uint32(x.slots[slot])) - 1; x.slots[slot]>>32 == hash && getLabels(index) == set {
			return index
		}
	}
	x.slots[slot], x.count = hash<<32|uint64(newIndex+1), x.count+1
	return newIndex
}

func (x *labelIndex) growSlots() {
	old := x.slots
	x.slots = make([]uint64, max(2*len(old), 8))
	mask := uint64(len(x.slots) - 1)
	for _, entry := range old {
		if entry == 0 {
			continue
		}
		slot := entry >> 32 & mask
		for x.slots[slot] != 0 {
			slot = (slot + 1) & mask
		}
		x.slots[slot] = entry
	}
}

// labelRanks has the position in label order of each numbered set, or noRank. Ranks
// are below its length and may have gaps. It is immutable.
type labelRanks []int32

const noRank = -1

// extendTo returns the ranks of the numbers below count. It sorts only the new ones.
func (r labelRanks) extendTo(count int, getSet func(number int32) labelset.Set) labelRanks {
	if count == len(r) {
		return r
	}
	order := slices.Repeat([]int32{noRank}, len(r))
	for number, rank := range r {
		if rank != noRank {
			order[rank] = int32(number)
		}
	}
	order = slices.DeleteFunc(order, func(number int32) bool { return number == noRank })
	sets, added := make([]labels.Labels, count-len(r)), make([]int, count-len(r))
	var expander labelset.Expander
	for i := range sets {
		sets[i], added[i] = expander.Expand(getSet(int32(len(r)+i))), i
	}
	matrix.SortByLabels(added, sets)
	extended, rank := slices.Repeat(labelRanks{noRank}, count), int32(0)
	assignRanks := func(numbers ...int32) {
		for _, number := range numbers {
			extended[number], rank = rank, rank+1
		}
	}
	for _, i := range added {
		lowerCount, _ := slices.BinarySearchFunc(order, labelset.FromLabels(sets[i]), func(number int32, set labelset.Set) int { return labelset.Compare(getSet(number), set) })
		assignRanks(order[:lowerCount]...)
		assignRanks(int32(len(r) + i))
		order = order[lowerCount:]
	}
	assignRanks(order...)
	return extended
}

// listRows returns the position in label order of each of the distinct numbers, among only those.
func (r labelRanks) listRows(numbers []int32) []int32 {
	words := make([]uint64, len(r)/64+1)
	for _, number := range numbers {
		words[r[number]/64] |= 1 << (r[number] % 64)
	}
	lowerCounts := make([]int32, len(words))
	for i, word := range words[:len(words)-1] {
		lowerCounts[i+1] = lowerCounts[i] + int32(bits.OnesCount64(word))
	}
	rows := make([]int32, len(numbers))
	for i, number := range numbers {
		rank := r[number]
		rows[i] = lowerCounts[rank/64] + int32(bits.OnesCount64(words[rank/64]&(1<<(rank%64)-1)))
	}
	return rows
}
