package index

import (
	"math/bits"
	"slices"

	"panedb/internal/store/mapped"
	"panedb/internal/store/runs"
	"panedb/internal/store/sparse"
)

// idSet maps the IDs of a segment to its rows, in ID order. It is a bitmap that omits its
// empty words, under a second bitmap of the words that it has. Both are empty if the IDs
// are all of bounds. A sparse set also omits its empty groups, so its size does not follow bounds.
type idSet struct {
	bounds        runs.Run
	groups, words mapped.Array[rankEntry]
	// groupNumbers is empty unless the set is sparse. It then has the offset of each group, divided by groupSpan.
	groupNumbers mapped.Array[uint64]
	// groupTable, if not nil, spares a sparse set on the heap the search of groupNumbers.
	groupTable *sparse.Table[rankEntry]
	// file is nil if the arrays are on the heap.
	file *mapped.File
}

// rankEntry is 64 bits of a bitmap, and the number of set bits before them.
type rankEntry struct{ bits, rank uint64 }

func (e rankEntry) findRank(bit uint64) (rank int, found bool) {
	mask := uint64(1) << (bit % 64)
	return int(e.rank) + bits.OnesCount64(e.bits&(mask-1)), e.bits&mask != 0
}

const (
	groupSpan = 64 * 64
	// A group of a sparse set takes sparseGroupCost times the memory of another.
	sparseGroupCost = 5
)

// newIDSet returns the set of ids, which is not empty.
func newIDSet(ids runs.List, mayBeSparse bool) idSet {
	set := idSet{bounds: runs.Run{Start: ids[0].Start, End: ids[len(ids)-1].End}}
	if len(ids) == 1 {
		return set
	}
	var groups, words []rankEntry
	var numbers []uint64
	var row uint64
	for id := range ids.All {
		offset := id - set.bounds.Start
		if len(numbers) == 0 || numbers[len(numbers)-1] != offset/groupSpan {
			groups, numbers = append(groups, rankEntry{rank: uint64(len(words))}), append(numbers, offset/groupSpan)
		}
		group := &groups[len(groups)-1]
		if _, found := group.findRank(offset / 64); !found {
			group.bits |= 1 << (offset / 64 % 64)
			words = append(words, rankEntry{rank: row})
		}
		words[len(words)-1].bits |= 1 << (offset % 64)
		row++
	}
	if !mayBeSparse || numbers[len(numbers)-1] < sparseGroupCost*uint64(len(groups)) {
		groups, numbers = insertEmptyGroups(groups, numbers), nil
	}
	set.groups.Unverified, set.words.Unverified, set.groupNumbers.Unverified = groups, words, numbers
	set.buildGroupTable()
	return set
}

// insertEmptyGroups returns a slice that has groups[i] at index numbers[i].
func insertEmptyGroups(groups []rankEntry, numbers []uint64) []rankEntry {
	dense := make([]rankEntry, 0, numbers[len(numbers)-1]+1)
	for index, group := range groups {
		for uint64(len(dense)) < numbers[index] {
			dense = append(dense, rankEntry{rank: group.rank})
		}
		dense = append(dense, group)
	}
	return dense
}

// buildGroupTable requires that the arrays are on the heap.
func (s *idSet) buildGroupTable() {
	if s.groupNumbers.Len() > 0 {
		s.groupTable = new(sparse.Table[rankEntry])
	}
	for index, number := range s.groupNumbers.Unverified {
		*s.groupTable.GetOrCreate(number) = s.groups.Unverified[index]
	}
}

// seekGroup returns the index and the number of the first stored group with at least minNumber, which is within
// bounds. That index is at least minIndex.
func (s *idSet) seekGroup(minNumber uint64, minIndex int) (index int, number uint64) {
	numbers := s.groupNumbers.Unverified
	if len(numbers) == 0 {
		return int(minNumber), minNumber
	}
	if numbers[minIndex] < minNumber {
		index, _ = slices.BinarySearch(numbers[minIndex:], minNumber)
	}
	index += minIndex
	s.groupNumbers.SliceWithin(index-1, index+1) // The two neighbors prove the result of the unverified search.
	return index, numbers[index]
}

// findWord returns the word with the bit of an offset within bounds. It has no bits if the set omits it.
func (s *idSet) findWord(offset uint64) rankEntry {
	var group *rankEntry
	switch {
	case s.file != nil:
		return s.findMappedWord(offset)
	case s.groupTable == nil:
		group = &s.groups.Unverified[offset/groupSpan]
	default:
		if group = s.groupTable.Find(offset / groupSpan); group == nil {
			return rankEntry{}
		}
	}
	if index, found := group.findRank(offset / 64); found {
		return s.words.Unverified[index]
	}
	return rankEntry{}
}

func (s *idSet) findMappedWord(offset uint64) rankEntry {
	s.Map()
	groupIndex, number := s.seekGroup(offset/groupSpan, 0)
	if index, found := s.groups.Get(groupIndex).findRank(offset / 64); found && number == offset/groupSpan {
		return s.words.Get(index)
	}
	return rankEntry{}
}

func (s *idSet) findRow(id uint64) (row int, found bool) {
	offset := id - s.bounds.Start
	found = offset < s.bounds.End-s.bounds.Start
	if !found || len(s.groups.Unverified) == 0 {
		return int(offset), found
	}
	return s.findWord(offset).findRank(offset)
}

// rowCursor finds the rows of IDs that are mostly near each other. The length IDs from
// firstID on have consecutive rows.
type rowCursor struct {
	firstID, length uint64
	firstRow        int
}

func (c rowCursor) contains(id uint64) bool { return id-c.firstID < c.length }
func (c rowCursor) getRow(id uint64) int    { return c.firstRow + int(id-c.firstID) }

// findCursor returns a cursor that contains id only if the set does.
func (s *idSet) findCursor(id uint64) rowCursor {
	if s.groups.Len() == 0 {
		return rowCursor{s.bounds.Start, s.bounds.End - s.bounds.Start, 0}
	}
	offset := id - s.bounds.Start
	if offset >= s.bounds.End-s.bounds.Start {
		return rowCursor{}
	}
	word := s.findWord(offset)
	row, _ := word.findRank(offset)
	return rowCursor{id, uint64(bits.TrailingZeros64(^(word.bits >> (offset % 64)))), row}
}

// findRows returns, in buffer, the rows of the leading ids that s holds.
func findRows[Row ~uint32 | ~uint64](s *idSet, ids []uint64, buffer []Row) []Row {
	var cursor rowCursor
	for index, id := range ids {
		if !cursor.contains(id) {
			cursor = s.findCursor(id)
			if !cursor.contains(id) {
				return buffer[:index]
			}
		}
		buffer[index] = Row(cursor.getRow(id))
	}
	return buffer[:len(ids)]
}

// Map implements Part.
func (s *idSet) Map() {
	if s.file != nil {
		s.file.Map()
	}
}

// GetRange implements Part.
func (s *idSet) GetRange() runs.Run { return s.bounds }

// Contains implements Part.
func (s *idSet) Contains(id uint64) bool {
	_, found := s.findRow(id)
	return found
}

// FilterSeries implements Part.
func (s *idSet) FilterSeries(candidates runs.List) (result runs.List) {
	candidates = runs.Intersect(candidates, runs.List{s.bounds})
	if s.groups.Len() == 0 || len(candidates) == 0 {
		return candidates
	}
	s.Map()
	groupIndex := 0
	for len(candidates) > 0 {
		var number uint64
		groupIndex, number = s.seekGroup((candidates[0].Start-s.bounds.Start)/groupSpan, groupIndex)
		group, firstID := s.groups.Get(groupIndex), s.bounds.Start+number*groupSpan
		for ; len(candidates) > 0 && candidates[0].Start < firstID+groupSpan; candidates = candidates[1:] {
			run := &candidates[0]
			result = s.appendGroup(result, group, firstID, max(run.Start, firstID)-firstID, min(max(run.End, firstID)-firstID, groupSpan))
			if run.End > firstID+groupSpan {
				run.Start = firstID + groupSpan
				break
			}
		}
		groupIndex++
	}
	return result
}

// appendGroup adds the IDs of group, which starts at firstID, at the offsets [offset, end) from that.
func (s *idSet) appendGroup(list runs.List, group rankEntry, firstID, offset, end uint64) runs.List {
	for ; offset < end && group.bits>>(offset/64) != 0; offset = (offset | 63) + 1 {
		if index, found := group.findRank(offset / 64); found {
			list = appendWord(list, firstID+offset, s.words.Get(index).bits>>(offset%64)&(1<<(end-offset)-1))
		}
	}
	return list
}

// appendWord adds firstID + i for each set bit i of word.
func appendWord(list runs.List, firstID uint64, word uint64) runs.List {
	for word != 0 {
		gap := bits.TrailingZeros64(word)
		end := gap + bits.TrailingZeros64(^(word >> gap))
		list = list.AppendRun(runs.Run{Start: firstID + uint64(gap), End: firstID + uint64(end)})
		firstID, word = firstID+uint64(end), word>>end
	}
	return list
}
