package index

import (
	"math/bits"

	"panedb/internal/store/mapped"
	"panedb/internal/store/runs"
)

// idSet maps the IDs of a segment to its rows, in ID order. It is a bitmap that omits its
// empty words, under a second bitmap of the words that it has. Both are empty if the IDs
// are all of bounds.
type idSet struct {
	bounds        runs.Run
	groups, words mapped.Array[rankEntry]
	// isMapped is false if groups and words are on the heap.
	isMapped bool
}

// rankEntry is 64 bits of a bitmap, and the number of set bits before them.
type rankEntry struct{ bits, rank uint64 }

func (e rankEntry) findRank(bit uint32) (rank int, found bool) {
	mask := uint64(1) << (bit % 64)
	return int(e.rank) + bits.OnesCount64(e.bits&(mask-1)), e.bits&mask != 0
}

const groupSpan = 64 * 64

// newIDSet returns the set of ids, which is not empty.
func newIDSet(ids runs.List) idSet {
	set := idSet{bounds: runs.Run{Start: ids[0].Start, End: ids[len(ids)-1].End}}
	if len(ids) == 1 {
		return set
	}
	groups := make([]rankEntry, (set.bounds.End-1-set.bounds.Start)/groupSpan+1)
	var words []rankEntry
	var row uint64
	for id := range ids.All {
		offset := id - set.bounds.Start
		group := &groups[offset/groupSpan]
		if _, found := group.findRank(offset / 64); !found {
			group.bits |= 1 << (offset / 64 % 64)
			words = append(words, rankEntry{rank: row})
		}
		words[len(words)-1].bits |= 1 << (offset % 64)
		row++
	}
	for index := 1; index < len(groups); index++ {
		groups[index].rank = groups[index-1].rank + uint64(bits.OnesCount64(groups[index-1].bits))
	}
	set.groups.Unverified, set.words.Unverified = groups, words
	return set
}

func (s *idSet) findRow(id uint32) (row int, found bool) {
	offset := id - s.bounds.Start
	found = offset < s.bounds.End-s.bounds.Start
	if !found || len(s.groups.Unverified) == 0 {
		return int(offset), found
	}
	if s.isMapped {
		s.verifyOffset(offset)
	}
	word, found := s.groups.Unverified[offset/groupSpan].findRank(offset / 64)
	if !found {
		return 0, false
	}
	return s.words.Unverified[word].findRank(offset)
}

// rowCursor finds the rows of IDs that are mostly near each other. The length IDs from
// firstID on have consecutive rows.
type rowCursor struct {
	firstID, length uint32
	firstRow        int
}

func (c rowCursor) contains(id uint32) bool { return id-c.firstID < c.length }
func (c rowCursor) getRow(id uint32) int    { return c.firstRow + int(id-c.firstID) }

// findCursor returns a cursor that contains id only if the set does.
func (s *idSet) findCursor(id uint32) rowCursor {
	if s.groups.Len() == 0 {
		return rowCursor{s.bounds.Start, s.bounds.End - s.bounds.Start, 0}
	}
	row, found := s.findRow(id)
	if !found {
		return rowCursor{}
	}
	offset := id - s.bounds.Start
	word, _ := s.groups.Unverified[offset/groupSpan].findRank(offset / 64)
	return rowCursor{id, uint32(bits.TrailingZeros64(^(s.words.Unverified[word].bits >> (offset % 64)))), row}
}

// findRows returns, in buffer, the rows of the leading ids that s holds.
func findRows[Row ~uint32 | ~uint64](s *idSet, ids []uint32, buffer []Row) []Row {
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

// verifyOffset verifies the entries that findRow reads.
func (s *idSet) verifyOffset(offset uint32) {
	if word, found := s.groups.Get(int(offset / groupSpan)).findRank(offset / 64); found {
		s.words.Get(word)
	}
}

// GetRange implements Part.
func (s *idSet) GetRange() runs.Run { return s.bounds }

// Contains implements Part.
func (s *idSet) Contains(id uint32) bool {
	_, found := s.findRow(id)
	return found
}

// FilterSeries implements Part.
func (s *idSet) FilterSeries(candidates runs.List) (result runs.List) {
	candidates = runs.Intersect(candidates, runs.List{s.bounds})
	if s.groups.Len() == 0 {
		return candidates
	}
	for _, run := range candidates {
		for offset, end := uint64(run.Start-s.bounds.Start), uint64(run.End-s.bounds.Start); offset < end; offset = (offset | 63) + 1 {
			group := s.groups.Get(int(offset / groupSpan))
			if group.bits>>(offset/64%64) == 0 {
				offset |= groupSpan - 1
			} else if index, found := group.findRank(uint32(offset / 64)); found {
				word := s.words.Get(index).bits >> (offset % 64) & (1<<(end-offset) - 1)
				result = appendWord(result, s.bounds.Start+uint32(offset), word)
			}
		}
	}
	return result
}

// appendWord adds firstID + i for each set bit i of word.
func appendWord(list runs.List, firstID uint32, word uint64) runs.List {
	for word != 0 {
		gap := bits.TrailingZeros64(word)
		end := gap + bits.TrailingZeros64(^(word >> gap))
		list = list.AppendRun(runs.Run{Start: firstID + uint32(gap), End: firstID + uint32(end)})
		firstID, word = firstID+uint32(end), word>>end
	}
	return list
}
