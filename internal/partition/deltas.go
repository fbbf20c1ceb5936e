package partition

import (
	"panedb/internal/partition/delta"
	"panedb/internal/store"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// holdsDeltas is the flag of an encoded write that has a column of DeltaTags.
const holdsDeltas store.Flags = 1 << 5

// DeltaTag describes a sample that is an OTLP delta.
type DeltaTag = delta.Tag

// NewDeltaTag is delta.NewTag.
func NewDeltaTag(identity uint64, duration int64) DeltaTag { return delta.NewTag(identity, duration) }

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

// newDeltaRecord describes the delta at index, with its end as the Timestamp.
func (w *writeCommand) newDeltaRecord(index int) delta.Record {
	record := delta.Record{Timestamp: w.timestamps[index], Tag: w.deltas[index], Sender: w.getSender(index)}
	if len(w.mergeTags) > 0 && record.Tag != 0 {
		if record.Origin, record.Check = uint32(w.mergeTags[index]), delta.Check(w.mergeTags[index]>>32); record.Sender != 0 {
			record.Origin = delta.NewOrigin(record.Origin, w.mergesStreams)
		}
	}
	return record
}

// identifyCopiedDelta gives the delta at index the identity of the copy that another sender has delivered, if there is one.
func (a *appender) identifyCopiedDelta(index int) {
	write := a.write
	records := a.replica.deltas.ListRecords(write.references[index], a.replica.GetOldestAcceptedTime())
	if saved := delta.FindCopy(records, write.newDeltaRecord(index)); saved != nil {
		write.deltas[index], write.mergeTags[index] = saved.Tag, NewDeltaMergeTag(write.mergeTags[index].getHash(), saved.Check)
	}
}

// placeDelta sets the timestamp at which the delta at index is appended, or else its outcome.
func (a *appender) placeDelta(index int) {
	write, oldestTime := a.write, a.replica.GetOldestAcceptedTime()
	added := write.newDeltaRecord(index)
	if a.acknowledgeSummedDelta(index) || write.mergesStreams && a.addToSum(index) || added.Timestamp < oldestTime {
		return
	}
	id, table := write.references[index], &a.replica.deltas
	record, placement := table.Place(id, added, oldestTime)
	if placement == delta.Added && record.Timestamp != added.Timestamp {
		// A new record of this write may be at the timestamp of a restored sample, which can be this delta.
		table.Remove(id, record.Timestamp)
		a.confirmDeltasBefore(index)
		record, placement = table.Place(id, added, oldestTime)
	}
	switch {
	case placement == delta.Full:
		a.outcomes[index] = store.Conflict
		return
	case placement == delta.Added:
		a.recordedIndexes = append(a.recordedIndexes, index)
	case record.Sender != added.Sender:
		a.redundantIndexes = append(a.redundantIndexes, index)
	}
	a.moveSample(index, record.Timestamp)
}

func (a *appender) moveSample(index int, timestamp int64) {
	if timestamp != a.write.timestamps[index] {
		a.appendFloatsBefore(index)
		a.replica.store.ReleasePreloadedSamples() // They cover only the timestamps of the command.
		a.write.timestamps[index] = timestamp
	}
}

func (a *appender) confirmDeltasBefore(index int) {
	a.appendFloatsBefore(index)
	a.confirmDeltas()
	a.recordedIndexes, a.redundantIndexes = a.recordedIndexes[:0], a.redundantIndexes[:0]
}

// confirmDeltas follows the appending of the placed deltas. It keeps the new records of only the samples that were new to the store.
func (a *appender) confirmDeltas() {
	for _, index := range a.recordedIndexes {
		if a.outcomes[index] != store.Saved {
			a.replica.deltas.Remove(a.write.references[index], a.write.timestamps[index])
		}
	}
	for _, index := range a.redundantIndexes {
		if outcome := a.outcomes[index]; outcome == store.Duplicate || outcome == store.Conflict {
			a.outcomes[index] = deduplicated
		}
	}
}

// findMovedDeltas follows confirmDeltas. A restored or expired delta has no record, so its resend
// conflicts if it was moved. It is a duplicate if one of the consecutive samples from its end on has its value.
func (a *appender) findMovedDeltas() {
	r, write := a.replica, a.write
	for index, tag := range write.deltas {
		if tag == 0 || a.outcomes[index] != store.Conflict {
			continue
		}
		r.store.ReleasePreloadedSamples()
		id, end := write.references[index], write.timestamps[index]
		records := r.deltas.ListRecords(id, r.GetOldestAcceptedTime())
		for timestamp := end; timestamp <= end+delta.MaxShift && a.outcomes[index] == store.Conflict; timestamp++ {
			position, isRecorded := delta.Search(records, timestamp)
			if isRecorded && records[position].Tag != tag || !r.store.HasSample(id, timestamp, timestamp) {
				break
			}
			a.appendSampleAt(index, timestamp)
		}
	}
}

// refuseUnknownLateDeltas follows findMovedDeltas. The store takes an equal value for a resend, but it may be that of another delta.
func (a *appender) refuseUnknownLateDeltas() {
	r, write := a.replica, a.write
	for index, tag := range write.deltas {
		if end := write.timestamps[index]; tag != 0 && a.outcomes[index] == store.Duplicate && end < r.GetOldestAcceptedTime() &&
			r.expiredDeltas.IsUnsaved(write.references[index], write.newDeltaRecord(index)) {
			a.outcomes[index] = store.TooLate
		}
	}
}

// expireDeltas does its work once per lookback.
func (r *Replica) expireDeltas(previousWatermark, watermark, oldestTime int64) {
	if watermark/topology.LookbackDelta != previousWatermark/topology.LookbackDelta {
		if r.deltas.ExpireSeries(oldestTime); r.hasVersion3 {
			r.deltas.ExpireRecords(oldestTime)
		}
		r.recountDeltaTenants(r.deltas.IterateSizes)
	}
}

// deltaSection is the manifestSection of Replica.deltas.
type deltaSection struct{ replica *Replica }

func (s deltaSection) isEmpty() bool { return s.replica.deltas.GetSizeBytes() == 0 }

func (s deltaSection) encode(encoder *wire.Encoder) {
	if s.replica.hasVersion3 {
		s.replica.deltas.Encode(encoder)
	} else {
		s.replica.deltas.EncodeLegacy(encoder)
	}
}

func (s deltaSection) decode(decoder *wire.Decoder) {
	if s.replica.hasVersion3 {
		s.replica.deltas.Decode(decoder)
	} else {
		s.replica.deltas.DecodeLegacy(decoder)
	}
}

type expiredDeltaSection struct{ set *delta.ExpiredSet }

func (s expiredDeltaSection) isEmpty() bool                { return s.set.GetSizeBytes() == 0 }
func (s expiredDeltaSection) encode(encoder *wire.Encoder) { s.set.Encode(encoder) }
func (s expiredDeltaSection) decode(decoder *wire.Decoder) { s.set.Decode(decoder) }
