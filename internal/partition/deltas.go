package partition

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"panedb/internal/store"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// The store takes an equal value at a saved timestamp for a resend. Two OTLP deltas of one series can
// end in one millisecond, so a deltaTable remembers which delta has each of the newest timestamps.

// holdsDeltas is the flag of an encoded write that has a column of DeltaTags.
const holdsDeltas store.Flags = 1 << 5

// DeltaTag describes a sample that is an OTLP delta, and is 0 for any other.
type DeltaTag uint64

// NewDeltaTag takes a hash of what tells the delta from others of its series, and the milliseconds
// from its start to its timestamp, which are negative if it has no interval.
func NewDeltaTag(identity uint64, duration int64) DeltaTag {
	return DeltaTag(uint64(min(max(duration, -1), math.MaxInt32)+1)<<32 | (1 + identity%math.MaxUint32))
}

// getDuration returns -1 for a sample with no interval.
func (t DeltaTag) getDuration() int64 { return int64(t>>32) - 1 }

func (w *writeCommand) getDeltaTag(index int) DeltaTag {
	if len(w.deltas) == 0 {
		return 0
	}
	return w.deltas[index]
}

func addDeltaFlag(flags store.Flags, deltas []DeltaTag) store.Flags {
	if len(deltas) > 0 {
		return flags | holdsDeltas
	}
	return flags &^ holdsDeltas
}

// maxDeltaRecords of a series are kept. A delta moves by fewer milliseconds than that.
const maxDeltaRecords = 8

// deltaRecord is the delta that is saved at timestamp.
type deltaRecord struct {
	timestamp int64
	tag       DeltaTag
}

// findDeltaRecord returns the position of the first record from timestamp on.
func findDeltaRecord(records []deltaRecord, timestamp int64) (position int, isEqual bool) {
	return slices.BinarySearchFunc(records, timestamp, func(record deltaRecord, target int64) int { return cmp.Compare(record.timestamp, target) })
}

// deltaTable holds the records of the series that have deltas within the lateness window. Only apply uses it.
type deltaTable struct {
	records map[store.SeriesID][]deltaRecord // ascending
}

// assignDeltaTimestamps moves each delta of write whose millisecond has another delta to the next free one, or
// else sets its outcome to store.Conflict. It returns the indexes of the samples that it has added records for.
func (r *Replica) assignDeltaTimestamps(write *writeCommand, outcomes []store.Outcome) (recordedIndexes []int) {
	oldestTime := r.GetOldestAcceptedTime()
	for index, tag := range write.deltas {
		id, end := write.references[index], write.timestamps[index]
		if tag == 0 || id == store.NoSeries || end < oldestTime || outcomes[index] == collided {
			continue
		}
		timestamp, isRecorded, isFound := r.findDeltaTimestamp(id, end, tag, write.getSender(index) != 0)
		if write.timestamps[index] = timestamp; !isFound {
			outcomes[index] = store.Conflict
		} else if isRecorded {
			recordedIndexes = append(recordedIndexes, index)
		}
	}
	return recordedIndexes
}

// findDeltaTimestamp adds a record unless the timestamp has one, or is taken by a sample whose record is gone.
func (r *Replica) findDeltaTimestamp(id store.SeriesID, end int64, tag DeltaTag, hasSender bool) (timestamp int64, isRecorded, isFound bool) {
	records := r.deltas.records[id]
	for timestamp = end; timestamp < end+maxDeltaRecords; timestamp++ {
		switch position, isKnown := findDeltaRecord(records, timestamp); {
		case isKnown:
			// Senders that each compute their own deltas can have equal timestamps, and the election handles those.
			if saved := records[position].tag; uint32(saved) == uint32(tag) || (hasSender && min(saved.getDuration(), tag.getDuration()) >= 0) {
				return timestamp, false, true
			}
		case (position == len(records) && timestamp == end) || !r.store.HasSample(id, timestamp, timestamp):
			r.deltas.setRecords(id, slices.Insert(records, position, deltaRecord{timestamp, tag}))
			return timestamp, true, true
		case timestamp == end:
			return timestamp, false, true
		}
	}
	return end, false, false
}

// confirmRecords follows the saving of write. It keeps the newest records of the samples that are new in the store.
func (t *deltaTable) confirmRecords(write *writeCommand, recordedIndexes []int, outcomes []store.Outcome) {
	for _, index := range recordedIndexes {
		if id, own := write.references[index], (deltaRecord{write.timestamps[index], write.deltas[index]}); outcomes[index] != store.Saved {
			t.setRecords(id, slices.DeleteFunc(t.records[id], func(record deltaRecord) bool { return record == own }))
		}
	}
	for _, index := range recordedIndexes {
		if records := t.records[write.references[index]]; len(records) > maxDeltaRecords {
			t.setRecords(write.references[index], slices.Clone(records[len(records)-maxDeltaRecords:]))
		}
	}
}

func (t *deltaTable) setRecords(id store.SeriesID, records []deltaRecord) {
	switch {
	case len(records) == 0:
		delete(t.records, id)
	case t.records == nil:
		t.records = map[store.SeriesID][]deltaRecord{id: records}
	default:
		t.records[id] = records
	}
}

// expireRecords removes, once per lookback, the series that have no record from oldestTime on.
func (t *deltaTable) expireRecords(previousWatermark, watermark, oldestTime int64) {
	if watermark/topology.LookbackDelta == previousWatermark/topology.LookbackDelta {
		return
	}
	previous := t.records
	t.records = nil // A map does not shrink.
	for id, records := range previous {
		if records[len(records)-1].timestamp >= oldestTime {
			t.setRecords(id, records)
		}
	}
}

func (t *deltaTable) isEmpty() bool { return len(t.records) == 0 }

// encode appends: count (id:4 count (timestamp:varint tag:8)*)*, by ID.
func (t *deltaTable) encode(encoder *wire.Encoder) {
	encoder.Count(len(t.records))
	for _, id := range slices.Sorted(maps.Keys(t.records)) {
		encoder.Uint32(id)
		encoder.Count(len(t.records[id]))
		for _, record := range t.records[id] {
			encoder.Varint(record.timestamp)
			encoder.Uint64(uint64(record.tag))
		}
	}
}

func (t *deltaTable) decode(decoder *wire.Decoder) {
	for range decoder.Count() {
		id, records := decoder.Uint32(), make([]deltaRecord, decoder.Count())
		for index := range records {
			records[index] = deltaRecord{decoder.Varint(), DeltaTag(decoder.Uint64())}
		}
		t.setRecords(id, records)
	}
}
