package delta

import (
	"maps"
	"slices"
	"unsafe"

	"panedb/internal/store"
	"panedb/internal/store/runs"
	"panedb/internal/wire"
)

const (
	recordBytes = int(unsafe.Sizeof(Record{}))
	seriesBytes = 64 // of an entry of Table.records
)

// Table holds the records of one partition. The zero value is empty. It is not safe for concurrent use.
type Table struct {
	// records are ascending. When those before the lateness window are removed depends on
	// capacities, which differ between replicas, so they must not affect a decision.
	records   map[store.SeriesID][]Record
	sizeBytes int
	// maxFormerTime is no earlier than the Timestamp of each record that IsFormer.
	maxFormerTime int64
	// HasWideShifts needs topology.ClusterVersion8.
	HasWideShifts bool
	// OnResize, optional, gets each change of the memory of a series, except those of ExpireSeries.
	OnResize func(id store.SeriesID, change int)
}

// GetSizeBytes returns the memory of the table.
func (t *Table) GetSizeBytes() int { return t.sizeBytes }

// ListRecords returns those of a series from minTime on. They are valid until the table changes.
func (t *Table) ListRecords(id store.SeriesID, minTime int64) []Record {
	records := t.records[id]
	first, _ := Search(records, minTime)
	return records[first:]
}

// Placement is the result of Table.Place.
type Placement byte

// The placements.
const (
	// Added means that the delta has a new record, which the caller must Remove unless the sample is new to the store.
	Added Placement = iota
	// Known means that the delta has a record already.
	Known
	// Full means that other deltas have all timestamps to which it can move.
	Full
)

// Place returns the record at whose Timestamp the caller must append a delta, given one with its end.
// That must not precede oldestTime, the start of the lateness window. A sample without a
// record, such as a restored one, may be this delta, so it is left to the store to compare their values.
func (t *Table) Place(id store.SeriesID, added Record, oldestTime int64) (Record, Placement) {
	records := t.records[id]
	if known := Find(records, &added); known != nil {
		return *known, Known
	}
	index, timestamp, isFree := findGap(records, added.Timestamp, added.Timestamp+t.getMaxShift())
	if !isFree {
		return added, Full
	}
	added.Timestamp, added.shift = timestamp, uint16(timestamp-added.Timestamp)
	if len(records) == cap(records) {
		expiredCount, _ := Search(records, oldestTime)
		records, index = cloneWithSlack(records[expiredCount:]), index-expiredCount
	}
	t.setRecords(id, slices.Insert(records, index, added))
	return added, Added
}

func (t *Table) getMaxShift() int64 {
	if t.HasWideShifts {
		return MaxWideShift
	}
	return MaxShift
}

// findGap returns the first timestamp from minTime to maxTime that the ascending records lack, and the index of a record there.
func findGap(records []Record, minTime, maxTime int64) (index int, timestamp int64, isFound bool) {
	index, _ = Search(records, minTime)
	for timestamp = minTime; timestamp <= maxTime; timestamp++ {
		if index == len(records) || records[index].Timestamp != timestamp {
			return index, timestamp, true
		}
		index += countFirstSample(records[index:])
	}
	return 0, 0, false
}

func cloneWithSlack(records []Record) []Record {
	return append(slices.Grow([]Record(nil), len(records)*5/4+1), records...)
}

// Remove deletes the records of a series at timestamp.
func (t *Table) Remove(id store.SeriesID, timestamp int64) {
	if index, isFound := Search(t.records[id], timestamp); isFound {
		end, _ := Search(t.records[id], timestamp+1)
		t.setRecords(id, slices.Delete(t.records[id], index, end))
	}
}

func measureSeries(records []Record) int {
	if len(records) == 0 {
		return 0
	}
	return seriesBytes + cap(records)*recordBytes
}

// IterateSizes yields each series with its memory.
func (t *Table) IterateSizes(yield func(store.SeriesID, int) bool) {
	for id, records := range t.records {
		if !yield(id, measureSeries(records)) {
			return
		}
	}
}

func (t *Table) setRecords(id store.SeriesID, records []Record) {
	change := measureSeries(records) - measureSeries(t.records[id])
	if t.sizeBytes += change; change != 0 && t.OnResize != nil {
		t.OnResize(id, change)
	}
	if len(records) == 0 {
		delete(t.records, id)
		return
	}
	if t.records == nil {
		t.records = map[store.SeriesID][]Record{}
	}
	t.records[id] = records
}

// RemoveDeleted follows a deletion from the series ids. It removes the records whose samples are no longer in samples.
func (t *Table) RemoveDeleted(ids runs.List, samples *store.Store) {
	for id, records := range t.records {
		if ids.Contains(id) {
			stored := samples.ListTimestamps(id, records[0].Timestamp, records[len(records)-1].Timestamp)
			t.setRecords(id, slices.DeleteFunc(records, func(record Record) bool {
				_, isStored := slices.BinarySearch(stored, record.Timestamp)
				return !isStored
			}))
		}
	}
}

// ExpireSeries removes the series that have no record from oldestTime on.
func (t *Table) ExpireSeries(oldestTime int64) {
	var kept Table // A map does not shrink.
	for id, records := range t.records {
		if records[len(records)-1].Timestamp >= oldestTime {
			kept.setRecords(id, records)
		}
	}
	t.records, t.sizeBytes = kept.records, kept.sizeBytes
}

// ExpireRecords frees the memory of the series of which most records precede oldestTime.
func (t *Table) ExpireRecords(oldestTime int64) {
	for id, records := range t.records {
		if kept := t.ListRecords(id, oldestTime); len(kept) < cap(records)/2 {
			t.setRecords(id, cloneWithSlack(kept))
		}
	}
}

// Encode appends: count (seriesID records)*, by ID.
func (t *Table) Encode(encoder *wire.Encoder) { t.encodeSeries(encoder, encodeRecord) }

// Decode reads what Encode wrote.
func (t *Table) Decode(decoder *wire.Decoder) { t.decodeSeries(decoder, decodeRecord) }

// EncodeRecords appends: count (gap:varint identity:4 duration:varint sender shifts [shift sourceShift check:4])*.
func EncodeRecords(encoder *wire.Encoder, records []Record) {
	encodeList(encoder, records, encodeRecord)
}

// DecodeRecords reads what EncodeRecords wrote.
func DecodeRecords(decoder *wire.Decoder) []Record { return decodeList(decoder, decodeRecord) }

// The lowest shiftBits of shifts are Record.shift. The next 8 are Record.sourceShift, which is 0 before topology.ClusterVersion4.
// Those from originOffset on are Record.Origin, which is 0 before topology.ClusterVersion6.
// In a record with NeedsVersion8, the bits below originOffset are extendedShifts, which earlier releases refuse, and three fields follow.
const (
	shiftBits      = 5
	originOffset   = shiftBits + 8
	extendedShifts = 1<<shiftBits - 1
)

func encodeRecord(encoder *wire.Encoder, record, previous Record) {
	encoder.Varint(record.Timestamp - previous.Timestamp)
	encoder.Uint32(record.Tag.getIdentity())
	encoder.Varint(record.Tag.GetDuration())
	encoder.Uvarint(uint64(record.Sender))
	if !record.NeedsVersion8() {
		encoder.Uvarint(uint64(record.Origin)<<originOffset | uint64(record.sourceShift)<<shiftBits | uint64(record.shift))
		return
	}
	encoder.Uvarint(uint64(record.Origin)<<originOffset | extendedShifts)
	encoder.Uvarint(uint64(record.shift))
	encoder.Uvarint(uint64(record.sourceShift))
	encoder.Uint32(uint32(record.Check))
}

func decodeRecord(decoder *wire.Decoder, previous Record) Record {
	record := Record{Timestamp: previous.Timestamp + decoder.Varint(), Tag: Tag(decoder.Uint32()).WithDuration(decoder.Varint()), Sender: uint32(decoder.Uvarint())}
	shifts := decoder.Uvarint()
	shift, sourceShift := shifts%(1<<shiftBits), shifts%(1<<originOffset)>>shiftBits
	if shift == extendedShifts {
		shift, sourceShift, record.Check = decoder.Uvarint(), decoder.Uvarint(), Check(decoder.Uint32())
	}
	if shift > MaxWideShift || sourceShift > MaxWideShift+1 {
		decoder.Failf("a delta has the shifts %d and %d, over the limit of %d ms", shift, sourceShift, MaxWideShift)
	}
	record.shift, record.sourceShift, record.Origin = uint16(shift), uint16(sourceShift), uint32(shifts>>originOffset)
	return record
}

type (
	recordEncoder func(encoder *wire.Encoder, record, previous Record)
	recordDecoder func(decoder *wire.Decoder, previous Record) Record
)

func encodeList(encoder *wire.Encoder, records []Record, encode recordEncoder) {
	encoder.Count(len(records))
	var previous Record
	for _, record := range records {
		encode(encoder, record, previous)
		previous = record
	}
}

func decodeList(decoder *wire.Decoder, decode recordDecoder) []Record {
	records, previous := make([]Record, decoder.Count()), Record{}
	for index := range records {
		records[index] = decode(decoder, previous)
		previous = records[index]
	}
	return records
}

func (t *Table) encodeSeries(encoder *wire.Encoder, encode recordEncoder) {
	encoder.Count(len(t.records))
	for _, id := range slices.Sorted(maps.Keys(t.records)) {
		store.EncodeID(encoder, id)
		encodeList(encoder, t.records[id], encode)
	}
}

func (t *Table) decodeSeries(decoder *wire.Decoder, decode recordDecoder) {
	for range decoder.Count() {
		id, records := store.DecodeID(decoder), decodeList(decoder, decode)
		t.setRecords(id, records)
		t.observeFormerRecords(records)
	}
}
