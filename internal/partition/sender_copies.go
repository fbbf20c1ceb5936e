package partition

import "panedb/internal/store"

// Redundant senders can also forward copies of one stream, with equal and irregular timestamps. A
// nearby value is then no substitute for a sample, least of all for a delta.

// HoldsDeltas is a flag of Samples that are all OTLP deltas, and needs topology.ClusterVersion2.
const HoldsDeltas store.Flags = 1 << 5

// Senders count as forwarders until maxSkipCount deltas have each passed a timestamp that only another sender
// has. An equal timestamp sets the count back to minSkipCount, because many exports can reach only one.
const (
	minSkipCount = -12
	maxSkipCount = 4
)

// isCopy reports whether a value of the sender at index needs no election, because only an equal timestamp
// can duplicate it. That holds for a value that both senders of a pair have sent, and for every delta
// until the senders prove to be independent.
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
		e.skipCount = minSkipCount
	case e.skipCount > minSkipCount && !hasUnknownSender && timestamp < e.newest && hasValue(timestamp, timestamp):
		e.skipCount = minSkipCount
	case isSkipped && e.skipCount < maxSkipCount:
		e.skipCount++
	}
	return len(senders) > 1 && e.skipCount < maxSkipCount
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
