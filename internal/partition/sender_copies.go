package partition

// Redundant senders can also forward copies of one stream, with equal and irregular timestamps. A
// nearby value is then no substitute for a sample, least of all for a delta.

// maxShortDuration, in milliseconds, exceeds the duration of every delta that is stored after its end, and twice that shift.
const maxShortDuration = 20

// maxScheduleJitter, in milliseconds, is the assumed difference between the timestamps of senders with one schedule.
const maxScheduleJitter = 20

// deltaEvidence tells the deltas of forwarders, whose intervals are equal or disjoint, from those that each sender computes.
type deltaEvidence struct {
	// hasShortDeltas is set once a delta may have been stored within the interval of the next.
	hasShortDeltas bool
	// hasIntervals is set once a delta has had an interval. One without then counts as empty.
	hasIntervals bool
	// hasCopy is set once a delta has had a saved timestamp, and hasOverlap once one has overlapped another.
	hasCopy, hasOverlap bool
}

// isEmptyDelta reports whether delta has no interval although others of its series have one.
func (e *deltaEvidence) isEmptyDelta(delta DeltaTag) bool {
	return delta != 0 && delta.getDuration() < 0 && e.hasIntervals
}

// isDisjoint reports whether a delta, and each earlier one, overlaps no saved delta with another timestamp.
// It is false for a sole sender, whose deltas an election never drops.
func (e *seriesSenders) isDisjoint(timestamp, duration int64, records []deltaRecord, hasValue valueLookup) bool {
	e.hasShortDeltas, e.hasIntervals = e.hasShortDeltas || duration < maxShortDuration, e.hasIntervals || duration >= 0
	start := timestamp - duration
	if e.hasShortDeltas {
		start += maxShortDuration / 2
	}
	switch {
	case !e.hasIntervals || e.hasOverlap || e.senders[1].id == 0:
		return false
	case timestamp == e.newest || (timestamp < e.newest && hasValue(timestamp, timestamp)):
		e.hasCopy = true
		return true
	case duration < maxShortDuration || start >= e.newest:
		return true
	}
	end := timestamp
	if previous, isKnown := findDeltaRecord(records, timestamp-1); isKnown && records[previous].tag.getDuration() < 0 {
		end-- // An empty delta that arrived first has moved this one.
	}
	e.hasOverlap = hasValue(start+1, end-1)
	// A saved delta that ends soon after timestamp and has no record may start before it.
	unrecordedEnd := timestamp + duration
	if next, _ := findDeltaRecord(records, timestamp+1); next < len(records) {
		e.hasOverlap = e.hasOverlap || records[next].timestamp-records[next].tag.getDuration() < end
		unrecordedEnd = min(unrecordedEnd, records[next].timestamp)
	}
	return !e.hasOverlap && (e.hasCopy || !hasValue(timestamp, unrecordedEnd-1))
}

// isCopy reports whether a value of the sender at index needs no election, because only an equal timestamp
// can duplicate it. records are those of the series.
func (e *seriesSenders) isCopy(index int, timestamp int64, delta DeltaTag, records []deltaRecord, hasValue valueLookup) bool {
	isDisjoint := delta != 0 && e.isDisjoint(timestamp, delta.getDuration(), records, hasValue)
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
		// It is out of order. Independent senders that have shared a timestamp have one schedule, and differ only by jitter.
		jitter := min(spacing, maxScheduleJitter)
		return e.isForwarded && !hasValue(timestamp-jitter, timestamp+jitter)
	case isShared || (!hasUnknownSender && timestamp <= e.newest && hasValue(timestamp, timestamp)):
		e.isForwarded = true
	case e.isForwarded && e.newest > previousTime:
		e.isForwarded = !hasValue(max(previousTime+1, timestamp-spacing), timestamp+spacing)
	}
	return e.isForwarded
}

// acceptCopy replaces electValue if isCopy is true.
func (e *seriesSenders) acceptCopy(index int, timestamp int64, isNewestStored bool, hasValue valueLookup) (isSaved bool) {
	e.observeValue(index, timestamp)
	if (timestamp == e.newest && isNewestStored) || (timestamp <= e.newest && hasValue(timestamp, timestamp)) {
		return false
	}
	e.recordSavedValue(index, timestamp)
	return true
}
