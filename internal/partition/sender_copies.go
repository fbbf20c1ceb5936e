package partition

import "panedb/internal/store"

// Redundant senders can also forward copies of one stream, with equal and irregular timestamps. A
// nearby value is then no substitute for a sample, least of all for a delta.

// HoldsDeltas is a flag of Samples that are all OTLP deltas, and needs topology.ClusterVersion2.
const HoldsDeltas store.Flags = 1 << 5

// isCopy reports whether a value of the sender at index needs no election, because only an equal timestamp
// can duplicate it. That holds for a value that both senders of a pair have sent, and for every delta from
// one whose timestamp another sender shares until one that has another sender's value within getMinSpacing.
func (e *seriesSenders) isCopy(index int, timestamp int64, isDelta bool, hasValue valueLookup) bool {
	senders, previousTime, spacing := e.listSenders(), e.senders[index].lastTime, e.getMinSpacing()
	isShared, hasUnknownSender := false, false
	for position, other := range senders {
		if other.id == unknownSender {
			hasUnknownSender = true
		} else if position != index {
			isShared = isShared || other.lastTime == timestamp
		}
	}
	// A saved value after previousTime is that of another sender.
	switch {
	case !isDelta:
		return isShared && len(senders) == 2
	case timestamp <= previousTime:
	case isShared || (!hasUnknownSender && timestamp <= e.newest && hasValue(timestamp, timestamp)):
		e.isForwarded = true
	case e.isForwarded && e.newest > previousTime:
		e.isForwarded = !hasValue(max(previousTime+1, timestamp-spacing), timestamp+spacing)
	}
	return e.isForwarded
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
