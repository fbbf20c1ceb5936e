// Package dictionary numbers label sets, and stores them compactly.
package dictionary

import (
	"encoding/binary"
	"math/bits"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"panedb/internal/sliceutil"
	"panedb/internal/store/cpu"
	"panedb/internal/wire"
)

// maxLabelChunkBytes bounds the memory that one retained label set keeps alive.
const maxLabelChunkBytes = 32 << 10

// groupList is the groups of a dictionary, by number. It is append-only, so a copy
// needs no lock. The garbage collector sees one object per chunk, not one per group.
type groupList struct {
	Entries []groupEntry
	chunks  [][]byte
}

type groupEntry struct {
	Hash xxh3.Uint128
	// The encoded labels begin at chunks[chunk][start], after their length as a uvarint.
	chunk, start uint32
}

func (g *groupList) getEncodedLabels(number int32) []byte {
	data := g.chunks[g.Entries[number].chunk][g.Entries[number].start:]
	length, size := binary.Uvarint(data)
	return data[size:][:length]
}

// anchorInterval is the number of groups of a cached dictionary that are encoded against the first of them.
const anchorInterval = 16

// These fail to compile unless labels.Labels is one string.
var (
	_ [unsafe.Sizeof(labels.Labels{}) - unsafe.Sizeof("")]struct{} = [0]struct{}{}
	_ map[labels.Labels]bool
)

// borrowLabels converts a result of labels.Labels.Bytes, which must not change afterwards.
func borrowLabels(encoded []byte) labels.Labels {
	text := wire.BorrowString(encoded)
	return *(*labels.Labels)(unsafe.Pointer(&text))
}

// Dictionary numbers the groups of one shape, across all partitions of the node. It never
// drops a group. A cached one is replaced as it grows, and only the groups of remaining
// series are copied to its successor.
type Dictionary struct {
	// ID is 0 unless the dictionary is cached. Each label set is then read about once, and
	// is kept as a difference (label_delta.go) instead of as labels.Labels.Bytes.
	ID uint64

	mutex  sync.RWMutex
	groups groupList
	// published is a copy of groups, for readers without the mutex.
	published atomic.Pointer[groupList]
	// slots is an open-addressing table of numbers plus one, at most half full.
	slots []int32
	// freeBytes is what remains of the last chunk, and chunkBytes the size of all.
	freeBytes, chunkBytes int
	delta                 []byte
}

// GetID implements cell.Numbering.
func (d *Dictionary) GetID() uint64 { return d.ID }

// GetLabels implements cell.Numbering.
func (d *Dictionary) GetLabels(number int32) labels.Labels {
	groups := d.published.Load()
	if d.ID == 0 {
		return borrowLabels(groups.getEncodedLabels(number))
	}
	return decodeLabelDelta(groups.getEncodedLabels(number), groups.getEncodedLabels(number-number%anchorInterval))
}

// findSlot returns the slot of hash, or the free one where it belongs.
func (d *Dictionary) findSlot(hash xxh3.Uint128) *int32 {
	for position := hash.Lo; ; position++ {
		if slot := &d.slots[position&uint64(len(d.slots)-1)]; *slot == 0 || d.groups.Entries[*slot-1].Hash == hash {
			return slot
		}
	}
}

func (d *Dictionary) getFirstSlot(hash xxh3.Uint128) *int32 {
	return &d.slots[hash.Lo&uint64(len(d.slots)-1)]
}

// prefetchDistance is the number of lookups whose cache misses overlap.
const prefetchDistance = 8

// prefetchGroups starts to load the slot of one of the next hashes, and the entry of an earlier one.
func (d *Dictionary) prefetchGroups(hashes []xxh3.Uint128) {
	if len(hashes) > 2*prefetchDistance {
		entry := &d.groups.Entries[max(*d.getFirstSlot(hashes[prefetchDistance])-1, 0)]
		cpu.Prefetch(unsafe.Pointer(d.getFirstSlot(hashes[2*prefetchDistance])), unsafe.Pointer(entry))
	}
}

// reserveSlot makes room for one more group. It doubles both arrays, where append's growth
// by a quarter would allocate five times their size.
func (d *Dictionary) reserveSlot() {
	if 2*len(d.groups.Entries) >= len(d.slots) {
		d.slots = make([]int32, max(2*len(d.slots), 8))
		d.groups.Entries = append(make([]groupEntry, 0, len(d.slots)/2), d.groups.Entries...)
		for number, entry := range d.groups.Entries {
			*d.findSlot(entry.Hash) = int32(number + 1)
		}
	}
}

// appendGroup takes the labels.Labels.Bytes of a group.
func (d *Dictionary) appendGroup(hash xxh3.Uint128, encoded []byte) {
	if number := int32(len(d.groups.Entries)); d.ID != 0 {
		var anchor []byte
		if number%anchorInterval != 0 {
			anchor = d.groups.getEncodedLabels(number - number%anchorInterval)
		}
		d.delta = appendLabelDelta(d.delta[:0], borrowLabels(encoded), anchor)
		encoded = d.delta
	}
	if size := binary.MaxVarintLen32 + len(encoded); size > d.freeBytes {
		d.freeBytes = max(size, min(d.chunkBytes, maxLabelChunkBytes))
		d.groups.chunks, d.chunkBytes = append(d.groups.chunks, make([]byte, d.freeBytes)), d.chunkBytes+d.freeBytes
	}
	chunk := len(d.groups.chunks) - 1
	start := len(d.groups.chunks[chunk]) - d.freeBytes
	d.freeBytes -= len(append(binary.AppendUvarint(d.groups.chunks[chunk][start:start], uint64(len(encoded))), encoded...))
	d.groups.Entries = append(d.groups.Entries, groupEntry{hash, uint32(chunk), uint32(start)})
}

// NewGroups is the groups of some rows that a dictionary lacks. It reuses its buffers.
type NewGroups struct {
	Rows []int32
	// The labels of rows[i] end at ends[i] in encoded. They may be empty if an earlier row has the same group.
	Encoded []byte
	Ends    []int
	// recentRows has, by the low bits of its hash, a row that was encoded, plus one.
	recentRows []int32
}

// NumberGroups sets numbers[row] to the group with hashes[row], and returns the growth in
// bytes. It calls encodeLabels for each new group without the lock, which all workers share.
func (d *Dictionary) NumberGroups(numbers []int32, hashes []xxh3.Uint128, added *NewGroups, encodeLabels func(row int) []byte) int64 {
	added.Rows = d.findGroups(numbers, hashes, added.Rows[:0])
	if len(added.Rows) == 0 {
		return 0
	}
	added.recentRows = sliceutil.Resize(added.recentRows, 4<<bits.Len(uint(len(added.Rows))))
	clear(added.recentRows)
	added.Encoded, added.Ends = added.Encoded[:0], added.Ends[:0]
	for _, row := range added.Rows {
		// A collision only encodes a group again.
		if recent := &added.recentRows[hashes[row].Lo&uint64(len(added.recentRows)-1)]; *recent == 0 || hashes[*recent-1] != hashes[row] {
			*recent, added.Encoded = row+1, append(added.Encoded, encodeLabels(int(row))...)
		}
		added.Ends = append(added.Ends, len(added.Encoded))
	}
	return d.AddGroups(numbers, hashes, added)
}

// findGroups sets the numbers of the known groups, and appends the other rows to missingRows.
func (d *Dictionary) findGroups(numbers []int32, hashes []xxh3.Uint128, missingRows []int32) []int32 {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	for row, hash := range hashes {
		var slot int32
		if d.slots != nil {
			d.prefetchGroups(hashes[row:])
			slot = *d.findSlot(hash)
		}
		if slot != 0 {
			numbers[row] = slot - 1
		} else {
			missingRows = append(missingRows, int32(row))
		}
	}
	return missingRows
}

func (d *Dictionary) AddGroups(numbers []int32, hashes []xxh3.Uint128, added *NewGroups) (addedBytes int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	oldBytes, start := d.computeBytes(), 0
	for i, row := range added.Rows {
		d.reserveSlot()
		next := unsafe.Pointer(d.getFirstSlot(hashes[added.Rows[min(i+prefetchDistance, len(added.Rows)-1)]]))
		cpu.Prefetch(next, next)
		slot := d.findSlot(hashes[row])
		if *slot == 0 {
			d.appendGroup(hashes[row], added.Encoded[start:added.Ends[i]])
			*slot = int32(len(d.groups.Entries))
		}
		numbers[row], start = *slot-1, added.Ends[i]
	}
	groups := d.groups
	d.published.Store(&groups)
	return d.computeBytes() - oldBytes
}

// computeBytes requires the mutex.
func (d *Dictionary) computeBytes() int64 {
	return int64(4*len(d.slots) + cap(d.groups.Entries)*int(unsafe.Sizeof(groupEntry{})) + d.chunkBytes)
}

func (d *Dictionary) MeasureBytes() int64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.computeBytes()
}

func (d *Dictionary) ListGroups() groupList {
	if groups := d.published.Load(); groups != nil {
		return *groups
	}
	return groupList{}
}
