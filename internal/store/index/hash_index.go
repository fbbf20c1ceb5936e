package index

import (
	"math"
	"math/bits"
	"runtime"
	"unsafe"

	"panedb/internal/serieskey"
	"panedb/internal/store/cpu"
	"panedb/internal/store/mapped"
	"panedb/internal/store/runs"
)

// ResolveBatchLength is the number of lookups whose cache misses are overlapped.
const ResolveBatchLength = 64

// Lookup is a search for up to ResolveBatchLength series in several parts.
type Lookup struct {
	Hashes []serieskey.Hash
	// IDs has math.MaxUint64 for a series that is unresolved.
	IDs []uint64
	// Pending holds the indexes into Hashes and IDs that are still unresolved.
	Pending []int32
	// Retired series are ignored.
	Retired runs.List
	// VerifiesMisses makes a miss as trustworthy as a hit, which always proves itself.
	VerifiesMisses bool
	// ResolvesNeighbors searches, after each match, the nearby rows for the neighboring hashes. A
	// request lists the series of a scrape in the order of their creation, or one queue's share of them.
	ResolvesNeighbors bool
}

// taggedHash is the hash of a series with its ID XORed into the high word, so one cache
// miss gives both. The ID must lead back to the row, which completes the comparison of
// all 128 bits and needs no checksum.
type taggedHash serieskey.Hash

func tagHash(hash serieskey.Hash, id uint64) taggedHash {
	return taggedHash{Hi: hash.Hi ^ id, Lo: hash.Lo}
}

func (h taggedHash) removeTag(id uint64) serieskey.Hash {
	return serieskey.Hash{Hi: h.Hi ^ id, Lo: h.Lo}
}

// hashIndex finds the series of a segment or a memtable by their hashes.
type hashIndex struct {
	idSet
	table  hashTable
	hashes mapped.Array[taggedHash]
	// loadArchivedHash, if set, computes an element of hashes, which is then empty.
	loadArchivedHash func(row int) taggedHash
}

// matchRow returns the ID of row if it has hash.
func (x *hashIndex) matchRow(row int, stored taggedHash, hash serieskey.Hash) (id uint64, found bool) {
	if stored.Lo != hash.Lo {
		return 0, false
	}
	id = stored.Hi ^ hash.Hi
	actualRow, found := x.findRow(id)
	return id, found && actualRow == row
}

func (x *hashIndex) loadHash(row int) taggedHash {
	if x.loadArchivedHash != nil {
		return x.loadArchivedHash(row)
	}
	return x.hashes.Get(row)
}

func (x *hashIndex) getHash(id uint64) serieskey.Hash {
	row, _ := x.findRow(id)
	return x.loadHash(row).removeTag(id)
}

// FindHash returns the series with hash that is not in retired, and its row.
func (x *hashIndex) FindHash(hash serieskey.Hash, retired runs.List) (id uint64, row int, found bool) {
	return x.probe(hash, retired, false)
}

func (x *hashIndex) probe(hash serieskey.Hash, retired runs.List, verifiesMiss bool) (id uint64, row int, found bool) {
	table := &x.table
	slots := table.slots.Unverified
	slot, fingerprint := table.locate(hash)
	for range slots {
		entry := slots[slot]
		if verifiesMiss {
			entry = table.slots.Get(slot)
		}
		if entry == 0 {
			break
		}
		if entry&^table.rowMask == fingerprint && entry&table.rowMask-1 < table.capacity {
			row, found = int(entry&table.rowMask)-1, false
			if x.loadArchivedHash == nil {
				id, found = x.matchRow(row, x.hashes.Unverified[row], hash)
			}
			if !found {
				id, found = x.matchRow(row, x.loadHash(row), hash)
			}
			if found && (len(retired) == 0 || !retired.Contains(id)) {
				return id, row, true
			}
		}
		slot = table.getNextSlot(slot)
	}
	return 0, 0, false
}

// maxNeighborDistance is the number of rows whose search costs as much as a lookup in the table.
const maxNeighborDistance = 32

// hashesPerLine elements of hashIndex.hashes fill a cache line.
const hashesPerLine = 4

// findNearbyRow returns the nearest row within maxNeighborDistance after row, or before it if direction
// is -1, whose hash has the low word low. It returns -1 if there is none.
func findNearbyRow(stored []taggedHash, row, direction int, low uint64) int {
	if row >= len(stored) { // An archive stores no hashes.
		return -1
	} else if direction < 0 {
		for end := max(row-maxNeighborDistance, 0); row > end; {
			if row--; stored[row].Lo == low {
				return row
			}
		}
		return -1
	}
	following := stored[row+1 : min(row+1+maxNeighborDistance, len(stored))]
	if ahead := row + maxNeighborDistance; ahead+hashesPerLine < len(stored) {
		cpu.Prefetch(unsafe.Pointer(&stored[ahead]), unsafe.Pointer(&stored[ahead+hashesPerLine]))
	}
	for offset := range following {
		if following[offset].Lo == low {
			return row + 1 + offset
		}
	}
	return -1
}

// resolveNeighbors resolves the hashes after the one at index, which is at row, or those before it if direction is -1.
func (x *hashIndex) resolveNeighbors(lookup *Lookup, index, row, direction int) {
	stored, hashes, ids := x.hashes.Unverified, lookup.Hashes, lookup.IDs
	var cursor rowCursor
	for index += direction; uint(index) < uint(len(hashes)) && ids[index] == math.MaxUint64; index += direction {
		hash := hashes[index]
		if row = findNearbyRow(stored, row, direction, hash.Lo); row < 0 {
			return
		}
		id := stored[row].Hi ^ hash.Hi
		if stored[row] != tagHash(hash, id) {
			return
		}
		if !cursor.contains(id) {
			cursor = x.findCursor(id)
		}
		if !cursor.contains(id) || cursor.getRow(id) != row || (len(lookup.Retired) > 0 && lookup.Retired.Contains(id)) {
			return
		}
		ids[index] = id
	}
}

// Resolve completes the pending lookups of the series that it holds.
func (x *hashIndex) Resolve(lookup *Lookup) {
	var rows [ResolveBatchLength]int32
	x.findLikelyRows(lookup, &rows)
	remainingCount := 0
	for position, index := range lookup.Pending {
		hash, row, id, found := lookup.Hashes[index], int(rows[position]), uint64(0), false
		if lookup.IDs[index] != math.MaxUint64 {
			continue
		}
		if uint(row) < uint(len(x.hashes.Unverified)) {
			id, found = x.matchRow(row, x.hashes.Unverified[row], hash)
			found = found && (len(lookup.Retired) == 0 || !lookup.Retired.Contains(id))
		}
		if !found && (row >= 0 || lookup.VerifiesMisses) {
			id, row, found = x.probe(hash, lookup.Retired, lookup.VerifiesMisses)
		}
		if !found {
			lookup.Pending[remainingCount] = index
			remainingCount++
			continue
		}
		lookup.IDs[index] = id
		if lookup.ResolvesNeighbors {
			x.resolveNeighbors(lookup, int(index), row, -1)
			x.resolveNeighbors(lookup, int(index), row, 1)
		}
	}
	lookup.Pending = lookup.Pending[:remainingCount]
}

// findLikelyRows sets rows[i] to the first row with the fingerprint of pending lookup i, or
// to -1, and loads its hash into the CPU cache. Each loop is short, so that its misses overlap.
func (x *hashIndex) findLikelyRows(lookup *Lookup, rows *[ResolveBatchLength]int32) {
	table, hashes := x.table, lookup.Hashes
	slots := table.slots.Unverified
	var sum uint64
	for _, index := range lookup.Pending {
		slot, _ := table.locate(hashes[index])
		sum += uint64(slots[slot])
	}
	for position, index := range lookup.Pending {
		slot, fingerprint := table.locate(hashes[index])
		if lookup.VerifiesMisses {
			x.table.slots.Prefetch(slot, slot+1)
		}
		// The count ends the search of a damaged table that has no empty slot.
		for count := 0; slots[slot] != 0 && slots[slot]&^table.rowMask != fingerprint && count < len(slots); count++ {
			slot = table.getNextSlot(slot)
		}
		rows[position] = int32(slots[slot]&table.rowMask) - 1
	}
	stored, distance := x.hashes.Unverified, 0
	if lookup.ResolvesNeighbors {
		distance = maxNeighborDistance / 2
	}
	for _, row := range rows[:len(lookup.Pending)] {
		if uint(row) < uint(len(stored)) {
			start, end := max(int(row)-distance, 0), min(int(row)+distance+1, len(stored))
			cpu.PrefetchRange(unsafe.Pointer(&stored[start]), (end-start)*int(unsafe.Sizeof(stored[0])))
		}
	}
	runtime.KeepAlive(sum)
}

// hashTable is an open-addressing table with linear probing. A slot is 0, or
// holds row + 1 in the bits of rowMask and a fingerprint of the hash in the rest.
type hashTable struct {
	slots   mapped.Array[uint32]
	rowMask uint32
	// Only a damaged slot has a row at or above capacity.
	capacity uint32
}

func getRowMask(rowCount int) uint32 { return 1<<bits.Len(uint(rowCount)) - 1 }

func newHashTable(rowCount, slotCount int) hashTable {
	return hashTable{mapped.Array[uint32]{Unverified: make([]uint32, slotCount+1)}, getRowMask(rowCount), uint32(rowCount)}
}

func (t *hashTable) insert(row int, hash serieskey.Hash) {
	slot, fingerprint := t.locate(hash)
	for t.slots.Unverified[slot] != 0 {
		slot = t.getNextSlot(slot)
	}
	t.slots.Unverified[slot] = fingerprint | uint32(row+1)
}

func (t *hashTable) locate(hash serieskey.Hash) (slot int, fingerprint uint32) {
	high, _ := bits.Mul64(hash.Lo, uint64(len(t.slots.Unverified)))
	return int(high), uint32(hash.Hi>>32) &^ t.rowMask
}

func (t *hashTable) getNextSlot(slot int) int {
	if slot+1 == len(t.slots.Unverified) {
		return 0
	}
	return slot + 1
}
