package store

import (
	"math/bits"
	"runtime"

	"panedb/internal/serieskey"
)

// hashIndex finds the series of a segment or a memtable by their hashes.
type hashIndex struct {
	firstID SeriesID
	// ids holds the ID of each row, or is nil if they are consecutive.
	ids    []SeriesID
	hashes []serieskey.Hash
	table  hashTable
}

// addHash adds a row with the next ID.
func (x *hashIndex) addHash(hash serieskey.Hash) {
	if 2*(len(x.hashes)+1) > len(x.table.slots) {
		x.table = buildHashTable(x.hashes, max(2*len(x.hashes), 16))
	}
	x.table.insert(len(x.hashes), hash)
	x.hashes = append(x.hashes, hash)
}

// resolvePending sets ids[i] for each pending i whose hash it holds. It returns the
// other indexes, in the memory of pending.
func (x *hashIndex) resolvePending(hashes []serieskey.Hash, ids []SeriesID, pending []int32, retired *retiredSet) []int32 {
	x.prefetchHashes(hashes, pending)
	remaining := pending[:0]
	for _, index := range pending {
		if row, found := x.findHash(hashes[index], retired); found {
			ids[index] = x.getID(row)
		} else {
			remaining = append(remaining, index)
		}
	}
	return remaining
}

func (x *hashIndex) getID(row int) SeriesID {
	if x.ids == nil {
		return x.firstID + SeriesID(row)
	}
	return x.ids[row]
}

// findHash returns the row with hash whose series is not retired.
func (x *hashIndex) findHash(hash serieskey.Hash, retired *retiredSet) (row int, found bool) {
	table := x.table
	for slot, fingerprint := table.locate(hash); table.slots[slot] != 0; slot = table.getNextSlot(slot) {
		if entry := table.slots[slot]; entry&^table.rowMask == fingerprint {
			if row := int(entry&table.rowMask) - 1; x.hashes[row] == hash && !retired.contains(x.getID(row)) {
				return row, true
			}
		}
	}
	return 0, false
}

// prefetchHashes loads what findHash reads for hashes[pending[i]] into the CPU cache.
func (x *hashIndex) prefetchHashes(hashes []serieskey.Hash, pending []int32) {
	table := x.table
	var sum uint64
	for _, index := range pending {
		slot, _ := table.locate(hashes[index])
		sum += uint64(table.slots[slot])
	}
	var rows [resolveBatchLength]uint32
	rowCount := 0
	for _, index := range pending {
		for slot, fingerprint := table.locate(hashes[index]); table.slots[slot] != 0; slot = table.getNextSlot(slot) {
			if entry := table.slots[slot]; entry&^table.rowMask == fingerprint {
				rows[rowCount] = entry&table.rowMask - 1
				rowCount++
				break
			}
		}
	}
	for _, row := range rows[:rowCount] {
		sum += x.hashes[row].Lo
	}
	runtime.KeepAlive(sum)
}

// hashTable is an open-addressing table with linear probing. A slot is 0, or
// holds row + 1 in the bits of rowMask and a fingerprint of the hash in the rest.
type hashTable struct {
	slots   []uint32
	rowMask uint32
}

func newHashTable(slots []uint32, rowCount int) hashTable {
	return hashTable{slots, 1<<bits.Len(uint(rowCount)) - 1}
}

// buildHashTable returns a table of hashes with room for capacity rows.
func buildHashTable(hashes []serieskey.Hash, capacity int) hashTable {
	table := newHashTable(make([]uint32, 2*capacity+1), capacity)
	for row, hash := range hashes {
		table.insert(row, hash)
	}
	return table
}

func (t hashTable) insert(row int, hash serieskey.Hash) {
	slot, fingerprint := t.locate(hash)
	for t.slots[slot] != 0 {
		slot = t.getNextSlot(slot)
	}
	t.slots[slot] = fingerprint | uint32(row+1)
}

func (t hashTable) locate(hash serieskey.Hash) (slot int, fingerprint uint32) {
	high, _ := bits.Mul64(hash.Lo, uint64(len(t.slots)))
	return int(high), uint32(hash.Hi) &^ t.rowMask
}

func (t hashTable) getNextSlot(slot int) int {
	if slot+1 == len(t.slots) {
		return 0
	}
	return slot + 1
}
