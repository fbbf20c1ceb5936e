package delta

import (
	"slices"

	"github.com/zeebo/xxh3"

	"panedb/internal/store"
	"panedb/internal/wire"
)

// maxExpiredCount bounds an ExpiredSet. It decides the outcomes of samples, so it cannot depend on the memory of a node.
const maxExpiredCount = 1 << 14

// ExpiredSet has the identities of the newest deltas that have left the lateness window, to tell their resends from
// other deltas. An equal value at the same millisecond does not prove a resend. The zero value is empty.
type ExpiredSet struct {
	// keys are ascending.
	keys []uint64
}

// getExpiredKey has the second of end in its high half, and a hash in its low one.
func getExpiredKey(id store.SeriesID, end int64, identity uint32) uint64 {
	hash := xxh3.HashSeed(nil, xxh3.HashSeed(nil, id)+uint64(end)<<32+uint64(identity))
	return uint64(end/1000)<<32 | hash>>32
}

// AddRecords adds those of table that end from minTime to before endTime. The table must not have expired any of them.
func (s *ExpiredSet) AddRecords(table *Table, minTime, endTime int64) {
	if minTime >= endTime {
		return
	}
	var added []uint64
	for id := range table.records {
		for _, record := range table.ListRecords(id, minTime) {
			if record.Timestamp >= endTime+MaxWideShift {
				break
			} else if end := record.GetEnd(); end >= minTime && end < endTime {
				if added = append(added, getExpiredKey(id, end, record.Tag.getIdentity()+uint32(record.Check))); record.HasWideOrigin() {
					added = append(added, getExpiredKey(id, end, record.Origin), getExpiredKey(id, end, record.Origin+record.Sender))
				}
			}
		}
	}
	if len(added) > 0 {
		keys := slices.Concat(s.keys, added)
		slices.Sort(keys)
		s.keys = slices.Clone(keys[max(len(keys)-maxExpiredCount, 0):])
	}
}

// IsUnsaved reports whether the set shows that the delta added, whose Timestamp is its end, is not saved in a series.
// It shows nothing about the time before its oldest key, nor, once it is full, about the second of that key.
func (s *ExpiredSet) IsUnsaved(id store.SeriesID, added Record) bool {
	if len(s.keys) == 0 {
		return false
	}
	firstSecond := s.keys[0] >> 32
	if len(s.keys) == maxExpiredCount {
		firstSecond++
	}
	return getExpiredKey(id, added.Timestamp, 0)>>32 >= firstSecond && !s.Contains(id, added)
}

// Contains is Find and FindCopy for the expired deltas. One with a wide origin has a key for that, and one for that and its sender.
func (s *ExpiredSet) Contains(id store.SeriesID, added Record) bool {
	hasKey := func(identity uint32) bool {
		_, isFound := slices.BinarySearch(s.keys, getExpiredKey(id, added.Timestamp, identity))
		return isFound
	}
	return hasKey(added.Tag.getIdentity()+uint32(added.Check)) || hasKey(added.Tag.getIdentity()) ||
		added.HasFormerIdentity() && hasKey(added.Origin) || added.HasWideOrigin() && hasKey(added.Origin) && !hasKey(added.Origin+added.Sender)
}

// GetSizeBytes returns the memory of the set.
func (s *ExpiredSet) GetSizeBytes() int { return 8 * len(s.keys) }

// Encode appends: count (key:8)*.
func (s *ExpiredSet) Encode(encoder *wire.Encoder) {
	wire.EncodeList(encoder, s.keys, (*wire.Encoder).Uint64)
}

// Decode reads what Encode wrote.
func (s *ExpiredSet) Decode(decoder *wire.Decoder) {
	s.keys = wire.DecodeList(decoder, (*wire.Decoder).Uint64)
}
