package partition

import "panedb/internal/store"

// Redundant senders can also forward copies of one stream, with equal and irregular timestamps. A
// nearby value is then no substitute for a sample, least of all for a delta.

// HoldsDeltas is a flag of Samples that are all OTLP deltas, and needs topology.ClusterVersion2.
const HoldsDeltas store.Flags = 1 << 5

// After maxMirrorCredit timestamps in a row that another sender lacks, the senders count as independent.
// One such timestamp can be a failed export.
const maxMirrorCredit = 2

// isCopy reports whether a value of the sender at index needs no election, because only an equal timestamp
// can duplicate it. That holds for a value that both senders of a pair have sent, and for every delta
// while the timestamps of the senders coincide.
func (e *seriesSenders) isCopy(index int, timestamp int64, isDelta bool, hasValue valueLookup) bool {
	senders, previousTime := e.listSenders(), e.senders[index].lastTime
	isShared, isSkipped, hasUnknownSender := false, false, false
	for position, other := range senders {
		if other.id == unknownSender {
			hasUnknownSender = true
		} else if position != index {
			isShared = isShared || other.lastTime == timestamp
			isSkipped = isSkipped || (previousTime < other.lastTime && other.lastTime < timestamp)
		}
	}
	switch {
	case !isDelta:
		return isShared && len(senders) == 2
	case timestamp <= previousTime:
	case isShared:
		e.mirrorCredit = maxMirrorCredit
	case e.mirrorCredit < maxMirrorCredit && !hasUnknownSender && timestamp < e.newest && hasValue(timestamp, timestamp):
		e.mirrorCredit = maxMirrorCredit
	case isSkipped && e.mirrorCredit > 0:
		e.mirrorCredit--
	}
	return e.mirrorCredit > 0
}

// acceptCopy replaces electValue if isCopy is true.
func (e *seriesSenders) acceptCopy(index int, timestamp int64, hasValue valueLookup) (isSaved bool) {
	e.observeValue(index, timestamp)
	if timestamp == e.newest || (timestamp < e.newest && hasValue(timestamp, timestamp)) {
		return false
	}
	e.recordSavedValue(index, timestamp)
	return true
}
