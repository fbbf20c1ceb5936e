package pair

import "panedb/internal/partition/delta"

// Before topology.ClusterVersion3, an election infers from the deltas whether their senders forward
// them. Replicas of release 0.4.0 apply the same logs, so these rules must not change.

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
	// hasRepeat is set once a delta has had a saved timestamp, and hasOverlap once one has overlapped another.
	hasRepeat, hasOverlap bool
	// isForwarded is set while the senders share timestamps.
	isForwarded bool
}

// isDisjoint reports whether a delta, and each earlier one, overlaps no saved delta with another timestamp.
// It is false for a sole sender, whose deltas an election never drops.
func (e *election) isDisjoint(timestamp, duration int64, records []delta.Record, hasValue valueLookup) bool {
	e.hasShortDeltas, e.hasIntervals = e.hasShortDeltas || duration < maxShortDuration, e.hasIntervals || duration >= 0
	start := timestamp - duration
	if e.hasShortDeltas {
		start += maxShortDuration / 2
	}
	switch {
	case !e.hasIntervals || e.hasOverlap || e.senders[1].id == 0:
		return false
	case timestamp == e.newest || (timestamp < e.newest && hasValue(timestamp, timestamp)):
		e.hasRepeat = true
		return true
	case duration < maxShortDuration || start >= e.newest:
		return true
	}
	end := timestamp
	if previous, isKnown := delta.Search(records, timestamp-1); isKnown && records[previous].Tag.GetDuration() < 0 {
		end-- // An empty delta that arrived first has moved this one.
	}
	e.hasOverlap = hasValue(start+1, end-1)
	// A saved delta that ends soon after timestamp and has no record may start before it.
	unrecordedEnd := timestamp + duration
	if next, _ := delta.Search(records, timestamp+1); next < len(records) {
		e.hasOverlap = e.hasOverlap || records[next].Timestamp-records[next].Tag.GetDuration() < end
		unrecordedEnd = min(unrecordedEnd, records[next].Timestamp)
	}
	return !e.hasOverlap && (e.hasRepeat || !hasValue(timestamp, unrecordedEnd-1))
}

// inferForwarding reports whether a delta of the sender at index needs no election, because only an equal timestamp
// can duplicate it. records are those of the series.
func (e *election) inferForwarding(index int, timestamp int64, tag delta.Tag, records []delta.Record, hasValue valueLookup) bool {
	isDisjoint := e.isDisjoint(timestamp, tag.GetDuration(), records, hasValue)
	return e.hasSharedTimestamps(index, timestamp, hasValue) || isDisjoint
}

// hasSharedTimestamps is true for every delta from
// one whose timestamp another sender shares until one that has another sender's value within getMinSpacing.
func (e *election) hasSharedTimestamps(index int, timestamp int64, hasValue valueLookup) bool {
	senders, previousTime, spacing := e.listSenders(), e.senders[index].lastTime, e.getMinSpacing()
	isShared, hasUnknownSender := false, false
	for position, other := range senders {
		if other.id == SeveralSenders {
			hasUnknownSender = true
		} else if position != index {
			isShared = isShared || other.lastTime == timestamp
		}
	}
	// A saved value after previousTime is that of another sender.
	switch {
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
