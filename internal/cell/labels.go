package cell

import (
	"hash/maphash"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/matrix"
	"panedb/internal/wire"
)

// This fails to compile unless labels.Labels has the size of one string.
var _ = [1]bool{}[unsafe.Sizeof(labels.Labels{})-unsafe.Sizeof("")]

func getLabelData(set labels.Labels) string { return *(*string)(unsafe.Pointer(&set)) }

// borrowLabels returns labels that are valid while data is unchanged.
func borrowLabels(data []byte) labels.Labels {
	text := wire.BorrowString(data)
	return *(*labels.Labels)(unsafe.Pointer(&text))
}

// locateText returns the bounds of the name or value whose size is at offset.
func locateText(data string, offset int) (start, end int) {
	if size := int(data[offset]); size < 255 || offset+4 > len(data) {
		return offset + 1, offset + 1 + size
	}
	return offset + 4, offset + 4 + (int(data[offset+1]) | int(data[offset+2])<<8 | int(data[offset+3])<<16)
}

// EncodeLabels appends a label set as it is in memory.
//
//	labels = uvarint(bytes) ( size name size value )*
//	size   = 1 byte below 255 | 255 and 3 bytes, little-endian
func EncodeLabels(encoder *wire.Encoder, set labels.Labels) { encoder.Text(getLabelData(set)) }

// DecodeLabels reads what EncodeLabels wrote.
func DecodeLabels(decoder *wire.Decoder) labels.Labels { return decodeBorrowedLabels(decoder).Copy() }

// decodeBorrowedLabels returns labels that alias the decoder's input.
func decodeBorrowedLabels(decoder *wire.Decoder) labels.Labels {
	set, offset, textCount := borrowLabels(decoder.Blob()), 0, 0
	data := getLabelData(set)
	for ; offset < len(data); textCount++ {
		_, offset = locateText(data, offset)
	}
	if offset != len(data) || textCount%2 != 0 {
		decoder.Failf("a label set of %d bytes has %d texts that end at byte %d", len(data), textCount, offset)
		return labels.EmptyLabels()
	}
	return set
}

// maxChunkBytes bounds the memory that one retained label set keeps alive.
const maxChunkBytes = 4 << 10

// labelList holds label sets in chunks, so the garbage collector sees no pointer per set.
// It is append-only: a copy stays valid while the original grows.
type labelList struct {
	locations []labelLocation
	chunks    [][]byte
	// freeBytes is what remains of the last chunk, and chunkBytes the size of all.
	freeBytes, chunkBytes int
}

type labelLocation struct{ chunk, start, end uint32 }

func (l *labelList) getLabels(number int) labels.Labels {
	location := l.locations[number]
	return borrowLabels(l.chunks[location.chunk][location.start:location.end])
}

func (l *labelList) appendLabels(set labels.Labels) {
	data := getLabelData(set)
	if len(data) > l.freeBytes || l.chunks == nil {
		l.freeBytes = max(len(data), min(l.chunkBytes, maxChunkBytes))
		l.chunks, l.chunkBytes = append(l.chunks, make([]byte, l.freeBytes)), l.chunkBytes+l.freeBytes
	}
	chunk := len(l.chunks) - 1
	start := len(l.chunks[chunk]) - l.freeBytes
	l.freeBytes -= copy(l.chunks[chunk][start:], data)
	l.locations = append(l.locations, labelLocation{uint32(chunk), uint32(start), uint32(start + len(data))})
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
	hash, mask := maphash.String(labelSeed, getLabelData(set))>>32, uint64(len(x.slots)-1)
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
func (r labelRanks) extendTo(count int, getLabels func(number int) labels.Labels) labelRanks {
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
	for i := range sets {
		sets[i], added[i] = getLabels(len(r)+i), i
	}
	matrix.SortByLabels(added, sets)
	extended, rank := slices.Repeat(labelRanks{noRank}, count), int32(0)
	assignRanks := func(numbers ...int32) {
		for _, number := range numbers {
			extended[number], rank = rank, rank+1
		}
	}
	for _, i := range added {
		lowerCount, _ := slices.BinarySearchFunc(order, sets[i], func(number int32, set labels.Labels) int { return labels.Compare(getLabels(int(number)), set) })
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
