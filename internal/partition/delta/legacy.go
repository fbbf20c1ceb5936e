package delta

import (
	"slices"

	"panedb/internal/store"
	"panedb/internal/wire"
)

// Before topology.ClusterVersion3, a Table has the newest maxLegacyRecords of each series, and a delta moves by fewer
// milliseconds than that. Replicas of release 0.4.0 apply the same logs, so these rules must not change.
const maxLegacyRecords = 8

// ListLegacyRecords returns all records of a series.
func (t *Table) ListLegacyRecords(id store.SeriesID) []Record { return t.records[id] }

// PlaceLegacy is Place, but must precede the appending of every sample of a write. It
// returns Known too if the end of the delta is taken by a sample whose record is gone.
func (t *Table) PlaceLegacy(id store.SeriesID, added Record, samples *store.Store) (timestamp int64, _ Placement) {
	records, end, tag := t.records[id], added.Timestamp, added.Tag
	for timestamp = end; timestamp < end+maxLegacyRecords; timestamp++ {
		switch index, isKnown := Search(records, timestamp); {
		case isKnown:
			// Independent senders can have equal timestamps, and the election handles those.
			if saved := records[index].Tag; saved.getIdentity() == tag.getIdentity() || (added.Sender != 0 && min(saved.GetDuration(), tag.GetDuration()) >= 0) {
				return timestamp, Known
			}
		case (index == len(records) && timestamp == end) || !samples.HasSample(id, timestamp, timestamp):
			t.setRecords(id, slices.Insert(records, index, Record{Timestamp: timestamp, Tag: tag}))
			return timestamp, Added
		case timestamp == end:
			return timestamp, Known
		}
	}
	return end, Full
}

// TrimLegacy keeps the newest records of a series.
func (t *Table) TrimLegacy(id store.SeriesID) {
	if records := t.records[id]; len(records) > maxLegacyRecords {
		t.setRecords(id, slices.Clone(records[len(records)-maxLegacyRecords:]))
	}
}

// EncodeLegacy appends: count (seriesID count (timestamp:varint tag:8)*)*, by ID.
func (t *Table) EncodeLegacy(encoder *wire.Encoder) {
	t.encodeSeries(encoder, func(encoder *wire.Encoder, record, _ Record) {
		encoder.Varint(record.Timestamp)
		encoder.Uint64(uint64(record.Tag))
	})
}

// DecodeLegacy reads what EncodeLegacy wrote.
func (t *Table) DecodeLegacy(decoder *wire.Decoder) {
	t.decodeSeries(decoder, func(decoder *wire.Decoder, _ Record) Record {
		return Record{Timestamp: decoder.Varint(), Tag: Tag(decoder.Uint64())}
	})
}
