// Package dictionary numbers label sets by their hashes.
package dictionary

import (
	"math/bits"
	"sync"
	"unsafe"

	"github.com/zeebo/xxh3"

	"panedb/internal/labelset"
	"panedb/internal/sliceutil"
	"panedb/internal/store/cpu"
)

// Dictionary numbers the groups of one shape, across all partitions of the node. It never
// drops a group. A cached one is replaced as it grows, and only the groups of remaining
// series are copied to its successor.
type Dictionary struct {
	// ID is 0 unless the dictionary is cached. Its labels are then shared.
	ID     uint64
	labels labelset.List

	mutex sync.RWMutex
	// hashes is indexed by number, and append-only.
	hashes []xxh3.Uint128
	// slots is an open-addressing table of numbers plus one, at most half full.
	slots []int32
}

// GetID implements cell.Numbering.
func (d *Dictionary) GetID() uint64 { return d.ID }

// GetSet implements cell.Numbering.
func (d *Dictionary) GetSet(number int32) labelset.Set { return d.labels.GetView().GetSet(number) }

// CountGroups returns the number of label sets.
func (d *Dictionary) CountGroups() int { return d.labels.GetView().RowCount() }

// findSlot returns the slot of hash, or the free one where it belongs.
func (d *Dictionary) findSlot(hash xxh3.Uint128) *int32 {
	for position := hash.Lo; ; position++ {
		if slot := &d.slots[position&uint64(len(d.slots)-1)]; *slot == 0 || d.hashes[*slot-1] == hash {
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
		entry := &d.hashes[max(*d.getFirstSlot(hashes[prefetchDistance])-1, 0)]
		cpu.Prefetch(unsafe.Pointer(d.getFirstSlot(hashes[2*prefetchDistance])), unsafe.Pointer(entry))
	}
}

// reserveSlot makes room for one more group. It doubles the hashes of a dictionary that lasts for
// one call, where append's growth by a quarter would allocate five times their size.
func (d *Dictionary) reserveSlot() {
	if 2*len(d.hashes) < len(d.slots) {
		return
	}
	d.slots = make([]int32, max(2*len(d.slots), 8))
	if d.ID == 0 {
		d.hashes = append(make([]xxh3.Uint128, 0, len(d.slots)/2), d.hashes...)
	}
	for number, hash := range d.hashes {
		*d.findSlot(hash) = int32(number + 1)
	}
}

// Buffers is the reusable memory for adding groups.
type Buffers struct {
	missingRows []int32
	// The labels of the i-th row of a batch end at ends[i] in encoded. They may be empty if an earlier row has the same group.
	encoded []byte
	ends    []int
	// recentRows has, by the low bits of its hash, a row that was encoded, plus one.
	recentRows []int32
}

// LabelEncoder returns the plain form of the labels of a row, which need only be valid until the next call.
type LabelEncoder func(row int32) ([]byte, error)

// NumberGroups sets numbers[row] to the group with hashes[row]. It is otherwise like AddGroups.
func (d *Dictionary) NumberGroups(numbers []int32, hashes []xxh3.Uint128, buffers *Buffers, encodeLabels LabelEncoder) (addedBytes int64, err error) {
	buffers.missingRows = d.findGroups(numbers, hashes, buffers.missingRows[:0])
	buffers.recentRows = sliceutil.Resize(buffers.recentRows, 4<<bits.Len(uint(len(buffers.missingRows))))
	clear(buffers.recentRows)
	return d.AddGroups(numbers, hashes, buffers.missingRows, buffers, func(row int32) ([]byte, error) {
		// A collision only encodes a group again.
		recent := &buffers.recentRows[hashes[row].Lo&uint64(len(buffers.recentRows)-1)]
		if *recent != 0 && hashes[*recent-1] == hashes[row] {
			return nil, nil
		}
		*recent = row + 1
		return encodeLabels(row)
	})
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

// AddGroups sets the numbers of rows, and returns the growth in bytes, even after an error. It calls
// encodeLabels without the lock, which all workers share, and reads the hash of a row only after that.
func (d *Dictionary) AddGroups(numbers []int32, hashes []xxh3.Uint128, rows []int32, buffers *Buffers, encodeLabels LabelEncoder) (addedBytes int64, err error) {
	const maxBatchBytes = 256 << 10
	for ; len(rows) > 0; rows = rows[len(buffers.ends):] {
		buffers.encoded, buffers.ends = buffers.encoded[:0], buffers.ends[:0]
		for i := 0; i < len(rows) && len(buffers.encoded) < maxBatchBytes; i++ {
			encoded, err := encodeLabels(rows[i])
			if err != nil {
				return addedBytes, err
			}
			buffers.encoded = append(buffers.encoded, encoded...)
			buffers.ends = append(buffers.ends, len(buffers.encoded))
		}
		addedBytes += d.addBatch(numbers, hashes, rows[:len(buffers.ends)], buffers)
	}
	return addedBytes, nil
}

func (d *Dictionary) addBatch(numbers []int32, hashes []xxh3.Uint128, rows []int32, added *Buffers) (addedBytes int64) {
	if d.ID != 0 {
		d.labels.Share()
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	oldBytes, start := d.computeBytes(), 0
	d.labels.Update(func(writer *labelset.Writer) {
		for i, row := range rows {
			d.reserveSlot()
			next := unsafe.Pointer(d.getFirstSlot(hashes[rows[min(i+prefetchDistance, len(rows)-1)]]))
			cpu.Prefetch(next, next)
			slot := d.findSlot(hashes[row])
			if *slot == 0 {
				*slot, d.hashes = writer.Append(labelset.FromBytes(added.encoded[start:added.ends[i]]))+1, append(d.hashes, hashes[row])
			}
			numbers[row], start = *slot-1, added.ends[i]
		}
	})
	return d.computeBytes() - oldBytes
}

// computeBytes requires the mutex.
func (d *Dictionary) computeBytes() int64 {
	return int64(4*len(d.slots)+cap(d.hashes)*int(unsafe.Sizeof(xxh3.Uint128{}))) + d.labels.GetBytes()
}

// MeasureBytes returns the heap size, without the shared labels.
func (d *Dictionary) MeasureBytes() int64 {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.computeBytes()
}

// ListHashes returns the hash of each group. The caller must not modify them.
func (d *Dictionary) ListHashes() []xxh3.Uint128 {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.hashes
}
