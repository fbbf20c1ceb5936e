package partition

import "math"

// Redundant senders can also forward copies of one stream, with equal and irregular timestamps. A
// nearby value is then no substitute for a sample, least of all for a delta.

// maxShortDuration, in milliseconds, exceeds the duration of every delta that is stored after its end, and twice that shift.
const maxShortDuration = 20

// deltaCoverage tells the deltas of forwarders, whose intervals are equal or disjoint, from those that each sender computes.
type deltaCoverage struct {
	// coveredDuration is the length of the time before seriesSenders.newest that saved deltas cover without a gap.
	coveredDuration int32
	// hasShortDeltas is set once a delta may have been stored within the interval of the next.
	hasShortDeltas bool
	// hasOverlap is set once a delta has overlapped a saved one with another timestamp.
	hasOverlap bool
}

// observeInterval precedes the election of a delta. duration is negative if it has no interval.
func (e *seriesSenders) observeInterval(timestamp, duration int64, hasValue valueLookup) {
	if duration < maxShortDuration {
		e.hasShortDeltas = true
		return
	}
	start := timestamp - duration
	if e.hasShortDeltas {
		start += maxShortDuration / 2
	}
	if e.hasOverlap || e.senders[1].id == 0 || start >= e.newest || timestamp == e.newest || (timestamp < e.newest && hasValue(timestamp, timestamp)) {
		return
	}
	e.hasOverlap = timestamp > e.newest-int64(e.coveredDuration) || hasValue(start+1, timestamp-1)
}

// extendCoverage follows the election of a value. duration is negative if it has no interval.
func (e *seriesSenders) extendCoverage(previousNewest, duration int64) {
	if e.newest == previousNewest {
		return
	}
	if e.newest-duration <= previousNewest {
		duration = e.newest - previousNewest + int64(e.coveredDuration)
	}
	e.coveredDuration = int32(min(max(duration, 0), math.MaxInt32))
}

// isCopy reports whether a value of the sender at index needs no election, because only an equal timestamp
// can duplicate it. That holds for every delta with an interval until two overlap, and else see hasSharedTimestamps.
func (e *seriesSenders) isCopy(index int, timestamp int64, delta DeltaTag, hasValue valueLookup) bool {
	if delta != 0 {
		e.observeInterval(timestamp, delta.getDuration(), hasValue)
	}
	isDisjoint := delta.getDuration() >= 0 && !e.hasOverlap && e.senders[1].id != 0
	return e.hasSharedTimestamps(index, timestamp, delta != 0, hasValue) || isDisjoint
}

// hasSharedTimestamps is true for a value that both senders of a pair have sent, and for every delta from
// one whose timestamp another sender shares until one that has another sender's value within getMinSpacing.
func (e *seriesSenders) hasSharedTimestamps(index int, timestamp int64, isDelta bool, hasValue valueLookup) bool {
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
		// It is out of order, so a saved value nearby may be that of any sender.
		return e.isForwarded && !hasValue(timestamp-spacing, timestamp+spacing)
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
