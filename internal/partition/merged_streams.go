package partition

import (
	"maps"
	"math"
	"slices"

	"panedb/internal/partition/delta"
	"panedb/internal/store"
	"panedb/internal/store/sparse"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// The labels that a write removes from OTLP points can tell apart concurrent streams, as the name of a pod does, the replicas
// of a pair, as the host of a collector does, or the runs of one process. So they distinguish only the samples of one sender,
// and a stream that starts after the last sample of another takes over its series. For other takeovers, see stream_schedule.go.

// MergeTag describes an OTLP sample of which a label was removed or overwritten, and is 0 for any other. For a delta, it completes the DeltaTag.
type MergeTag uint64

// NewMergeTag takes a hash of those labels, and the milliseconds from the start of the stream to the sample.
func NewMergeTag(hash uint32, age int64) MergeTag {
	return MergeTag(min(uint64(age), math.MaxUint32))<<32 | MergeTag(max(hash, 1))
}

// PodHashShift is the number of low bits of the hash of a MergeTag that do not depend on a pod name that may be that of a replica.
const PodHashShift = 12

// NewDeltaMergeTag takes the fields of a delta.Record. Before topology.ClusterVersion8, check is 0, and so is the origin without a sender.
func NewDeltaMergeTag(origin uint32, check delta.Check) MergeTag {
	return MergeTag(check)<<32 | MergeTag(origin)
}

// EndingTag is that of a sample that belongs to no stream, and lets any other take its series over.
// It is refused if it is that of a stream that collides. It needs Samples.MergesStreams.
const EndingTag MergeTag = math.MaxUint64

func (t MergeTag) getHash() uint32 { return uint32(t) }
func (t MergeTag) getAge() int64   { return int64(t >> 32) }

// senderStreams holds the ownerships within each sender, which is 0 outside a pair. Their fingerprints are the hashes of MergeTags.
type senderStreams struct {
	tables map[SenderID]*instrumentTable
	// pageSenders lists, for each number of an ownershipPage, the senders other than 0 that have an ownership in it, in any order.
	pageSenders sparse.Table[[]SenderID]
	// emptiedCount counts the pages that evictions have emptied since the empty ones were deleted.
	emptiedCount int
}

// refuseStreamCollisions follows instrumentTable.refuseCollisions.
func (r *Replica) refuseStreamCollisions(scratch *applyScratch) {
	write, outcomes := &scratch.command, scratch.outcomes
	check, oldestTime := streamCheck{write: write, producers: scratch.producers, servedTime: r.servedTime}, r.GetOldestAcceptedTime()
	if r.hasVersion8 && write.mergesStreams {
		check.samples = r.store
	}
	for index, tag := range write.mergeTags {
		id, timestamp := write.references[index], write.timestamps[index]
		isChecked := tag != 0 && write.getDeltaTag(index) == 0 && outcomes[index] == store.Saved && id != store.NoSeries && timestamp >= oldestTime
		if isChecked && !r.senderStreams.admitSample(&check, index) {
			outcomes[index] = collided
		}
	}
}

func (s *senderStreams) admitSample(check *streamCheck, index int) bool {
	id, sender := check.write.references[index], check.write.getSender(index)
	if table := s.tables[sender]; sender != 0 && (table == nil || len(table.getOwnerships(id)) == 0) {
		if check.write.mergeTags[index] == EndingTag || check.samples != nil && !s.freeSlot(id, check.write.timestamps[index], check.servedTime != 0) {
			return true
		}
		s.indexSender(id, sender)
	}
	return s.getOrCreateTable(sender).admitMergedSample(check, index)
}

// The fingerprint of an ownership of senderStreams has six fields. Only a write with mergesStreams sets the first five.
//
//	| 1 + the age of the first sample, or 0: 28 bits | hadCollision | hasCollision | hasEnded | hasFixedStart | the hash of the MergeTag: 32 bits |
const (
	// hasFixedStart is set once a sample of the stream has started before its previous one.
	hasFixedStart = 1 << 32
	// hasEnded is set while a sample with EndingTag follows the last one of the stream.
	hasEnded = 1 << 33
	// hasCollision is set if the ownership has refused a sample since maxTime reached its current
	// multiple of topology.LookbackDelta, and hadCollision if it did so during the previous multiple.
	// From topology.ClusterVersion8 on, hasCollision alone is a suspicion, and hadCollision shows a concurrent stream; see judgeCollision.
	hasCollision  = 1 << 34
	hadCollision  = 1 << 35
	firstAgeShift = 36
	maxFirstAge   = 1<<(64-firstAgeShift) - 2
)

// extendTo takes the timestamp of a sample of o after its maxTime.
func (o *ownership) extendTo(timestamp int64) {
	if timestamp/topology.LookbackDelta != o.maxTime/topology.LookbackDelta {
		o.fingerprint = o.fingerprint&^(hasCollision|hadCollision) | o.fingerprint&hasCollision<<1
	}
	o.maxTime, o.fingerprint = timestamp, o.fingerprint&^hasEnded
}

// refusesEnding reports whether a sample with EndingTag at timestamp can be of a stream that o has refused.
func (o ownership) refusesEnding(timestamp int64) bool {
	return o.fingerprint&(hasCollision|hadCollision) != 0 && timestamp < o.maxTime+topology.LookbackDelta
}

// hasConcurrentStream reports whether another stream would take the series over if o ended at timestamp.
func (o ownership) hasConcurrentStream(timestamp int64) bool {
	return o.refusesEnding(timestamp) && o.fingerprint&hadCollision != 0
}

// setFirstSample takes the MergeTag of a sample that precedes all others of o.
func (o *ownership) setFirstSample(tag MergeTag, timestamp int64, recordsStart bool) {
	o.minTime, o.fingerprint = timestamp, o.fingerprint&(1<<firstAgeShift-1)
	if recordsStart && tag.getAge() <= maxFirstAge {
		o.fingerprint |= uint64(tag.getAge()+1) << firstAgeShift
	}
}

// getStart returns that of the stream of the first sample.
func (o ownership) getStart() (startTime int64, isKnown bool) {
	age := int64(o.fingerprint>>firstAgeShift) - 1
	return o.minTime - age, age >= 0
}

// startsAfter is false if the start of the stream is not known.
func (o ownership) startsAfter(timestamp int64) bool {
	startTime, isKnown := o.getStart()
	return isKnown && startTime > timestamp
}

// hasStart reports whether the sample of tag at timestamp has the start of the first one of o, or both are too old to be recorded.
func (o ownership) hasStart(tag MergeTag, timestamp int64) bool {
	if startTime, isKnown := o.getStart(); isKnown {
		return min(timestamp-startTime, math.MaxUint32) == tag.getAge()
	}
	return tag.getAge() > maxFirstAge
}

// isRestartedBy takes a sample of o after its last one. A new ownership then records the start, unless that moves with each sample.
func (o ownership) isRestartedBy(tag MergeTag, timestamp int64) bool {
	_, isKnown := o.getStart()
	return !o.hasStart(tag, timestamp) && (!isKnown || o.fingerprint&hasFixedStart != 0 && timestamp-tag.getAge() > o.minTime)
}

// admitMergedSample is admitSample for senderStreams, whose ownerships are disjoint but can be under a lookback apart.
func (t *instrumentTable) admitMergedSample(check *streamCheck, index int) bool {
	write := check.write
	id, tag, timestamp, recordsStart := write.references[index], write.mergeTags[index], write.timestamps[index], write.mergesStreams
	spans, added := t.getOwnerships(id), ownership{uint64(tag.getHash()), timestamp, timestamp}
	isOwn := func(span ownership) bool { return uint32(span.fingerprint) == tag.getHash() }
	mayMoveItsStart := func(span ownership) bool { return isOwn(span) && span.fingerprint&hasFixedStart == 0 }
	next, startTime := countOwnershipsThrough(spans, timestamp), timestamp-tag.getAge()
	recordCollision := func() {
		if recordsStart {
			spans[next-1].fingerprint |= hasCollision
		}
	}
	switch hasPrevious, hasNext := next > 0, next < len(spans); {
	case recordsStart && tag == EndingTag:
		return !hasPrevious || check.admitEnding(index, &spans[next-1])
	case hasPrevious && isOwn(spans[next-1]):
		own := &spans[next-1]
		if timestamp <= own.maxTime {
			break
		} else if recordsStart && startTime < own.maxTime {
			own.fingerprint |= hasFixedStart
		}
		extended := *own
		check.judgeCollision(index, &extended)
		if extended.extendTo(timestamp); check.samples == nil || !own.isRestartedBy(tag, timestamp) {
			*own = extended
		} else {
			extended.fingerprint &^= hasFixedStart
			extended.setFirstSample(tag, timestamp, recordsStart)
			t.setOwnerships(id, slices.Insert(spans, next, extended))
		}
	case hasPrevious && timestamp <= spans[next-1].maxTime:
		recordCollision()
		return false
	case hasNext && isOwn(spans[next]):
		spans[next].setFirstSample(tag, timestamp, recordsStart)
	case hasNext && spans[next].collidesWith(added) && !spans[next].startsAfter(timestamp):
		return false
	case hasPrevious && !check.hasEndedAt(index, &spans[next-1]) && timestamp < spans[next-1].maxTime+topology.LookbackDelta &&
		(startTime <= spans[next-1].maxTime || slices.ContainsFunc(spans, mayMoveItsStart)) &&
		!check.continuesStream(index, &spans[next-1], slices.ContainsFunc(spans, isOwn)):
		recordCollision()
		return false // Streams whose start moves with each point must not alternate.
	default:
		added.setFirstSample(tag, timestamp, recordsStart)
		t.setOwnerships(id, slices.Insert(spans, next, added))
	}
	return true
}

func (s *senderStreams) getOrCreateTable(sender SenderID) *instrumentTable {
	if s.tables == nil {
		s.tables = map[SenderID]*instrumentTable{}
	}
	if s.tables[sender] == nil {
		s.tables[sender] = new(instrumentTable)
	}
	return s.tables[sender]
}

func (s *senderStreams) expireOwnerships(oldestTime int64) {
	maps.DeleteFunc(s.tables, func(_ SenderID, table *instrumentTable) bool {
		table.expireOwnerships(oldestTime, func(store.SeriesID, ownership) bool { return false })
		return table.isEmpty()
	})
	s.rebuildIndex()
}

func (s *senderStreams) getSizeBytes() (sizeBytes, pageBytes int) {
	for _, table := range s.tables {
		sizeBytes, pageBytes = sizeBytes+table.getSizeBytes(), pageBytes+table.getPageBytes()
	}
	return sizeBytes, pageBytes
}

func (s *senderStreams) isEmpty() bool { return len(s.tables) == 0 }

// encode appends: count (sender:4 instrumentTable)*, by sender.
func (s *senderStreams) encode(encoder *wire.Encoder) {
	wire.EncodeList(encoder, slices.Sorted(maps.Keys(s.tables)), func(encoder *wire.Encoder, sender SenderID) {
		encoder.Uint32(sender)
		s.tables[sender].encode(encoder)
	})
}

func (s *senderStreams) decode(decoder *wire.Decoder) {
	for range decoder.Count() {
		s.getOrCreateTable(decoder.Uint32()).decode(decoder)
	}
	s.rebuildIndex()
}
