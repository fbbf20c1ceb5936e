package partition

import (
	"maps"
	"slices"

	"panedb/internal/partition/delta"
	"panedb/internal/store"
	"panedb/internal/wire"
)

// The labels that a write removes from the OTLP points of a pair can tell streams apart, as the name of a pod does, or the replicas,
// as the host of a collector does. So they distinguish only the samples of one sender. Such a sample has a Samples.MergeHashes.

// senderStreams holds the ownerships within each sender. Their fingerprints are Samples.MergeHashes.
type senderStreams map[SenderID]*instrumentTable

// refuseCollisions follows instrumentTable.refuseCollisions.
func (s *senderStreams) refuseCollisions(write *writeCommand, outcomes []store.Outcome, oldestTime int64) {
	for index, hash := range write.mergeHashes {
		id, timestamp := write.references[index], write.timestamps[index]
		isChecked := hash != 0 && write.getDeltaTag(index) == 0 && outcomes[index] == store.Saved && id != store.NoSeries && timestamp >= oldestTime
		if isChecked && !s.getOrCreateTable(write.getSender(index)).admitSample(id, uint64(hash), timestamp) {
			outcomes[index] = collided
		}
	}
}

func (s *senderStreams) getOrCreateTable(sender SenderID) *instrumentTable {
	if *s == nil {
		*s = senderStreams{}
	}
	if (*s)[sender] == nil {
		(*s)[sender] = new(instrumentTable)
	}
	return (*s)[sender]
}

func (s *senderStreams) expireOwnerships(oldestTime int64) {
	maps.DeleteFunc(*s, func(_ SenderID, table *instrumentTable) bool {
		table.expireOwnerships(oldestTime, func(store.SeriesID, ownership) bool { return false })
		return table.isEmpty()
	})
}

func (s *senderStreams) getSizeBytes() (sizeBytes int) {
	for _, table := range *s {
		sizeBytes += table.getSizeBytes()
	}
	return sizeBytes
}

func (s *senderStreams) isEmpty() bool { return len(*s) == 0 }

// encode appends: count (sender:4 instrumentTable)*, by sender.
func (s *senderStreams) encode(encoder *wire.Encoder) {
	wire.EncodeList(encoder, slices.Sorted(maps.Keys(*s)), func(encoder *wire.Encoder, sender SenderID) {
		encoder.Uint32(sender)
		(*s)[sender].encode(encoder)
	})
}

func (s *senderStreams) decode(decoder *wire.Decoder) {
	for range decoder.Count() {
		s.getOrCreateTable(decoder.Uint32()).decode(decoder)
	}
}

// newDeltaRecord describes the delta at index, with its end as the Timestamp.
func (w *writeCommand) newDeltaRecord(index int) delta.Record {
	record := delta.Record{Timestamp: w.timestamps[index], Tag: w.deltas[index], Sender: w.getSender(index)}
	if len(w.mergeHashes) > 0 {
		record.Origin = delta.NewOrigin(w.mergeHashes[index])
	}
	return record
}

// identifyCopiedDelta gives the delta at index the tag of the copy that another sender has delivered, if there is one.
func (a *appender) identifyCopiedDelta(index int) {
	records := a.replica.deltas.ListRecords(a.write.references[index], a.replica.GetOldestAcceptedTime())
	if saved := delta.FindCopy(records, a.write.newDeltaRecord(index)); saved != nil {
		a.write.deltas[index] = saved.Tag
	}
}
