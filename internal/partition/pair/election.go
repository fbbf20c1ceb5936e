package pair

import (
	"math"
	"slices"
)

// Durations in milliseconds.
const (
	// takeoverDelay is how long after its expected timestamp a sample of the elected
	// sender is awaited. It exceeds Prometheus's batch_send_deadline.
	takeoverDelay = 6_000
	// assumedInterval applies until a series has two samples.
	assumedInterval = 20_000
	// handoverCooldown keeps three senders, or jitter, from causing a handover at every scrape.
	handoverCooldown = 600_000
	// A delta that is shorter than minExportInterval says nothing about the interval of its sender.
	minExportInterval = 20
)

const (
	// maxSenders of a series are tracked. Another replaces the standby that was heard least recently.
	maxSenders = 3
	// noTime precedes every timestamp, and leaves room for arithmetic.
	noTime = math.MinInt64 / 2
)

// senderState is what one sender has sent for one series. Its id is 0 if it is unused.
type senderState struct {
	id SenderID
	// gap is the time between its last two values, or 0 if that is unknown.
	gap                  int32
	lastTime, markerTime int64 // of its newest value and stale marker, or noTime
}

func (s *senderState) hasEnded() bool { return s.markerTime > s.lastTime }

func (s *senderState) getNewestTime() int64 { return max(s.lastTime, s.markerTime) }

// election is the election of one series. The zero value has no sender.
type election struct {
	// senders has the elected one first, and the unused ones last.
	senders [maxSenders]senderState
	// newest is the timestamp of the newest saved value. foreignNewest bounds those of the standbys.
	newest, foreignNewest int64
	held                  heldValue
	scrapeInterval
	deltaEvidence
	// lags has, for each sender, by how many panes its newest value followed the series; see observeLag.
	lags [maxSenders]uint8
	// isHandedOver is set if the elected sender replaced a live one. isEnded is set if a stale marker follows newest.
	isHandedOver, isEnded bool
	// generation is that of the Tracker at the last sample.
	generation uint8
}

// valueLookup reports whether the series has a saved sample in [minTime, maxTime] that is no stale marker.
type valueLookup func(minTime, maxTime int64) bool

func (e *election) listSenders() []senderState {
	count := 0
	for count < maxSenders && e.senders[count].id != 0 {
		count++
	}
	return e.senders[:count]
}

// findSender returns the index of a sender, which it adds if necessary.
func (e *election) findSender(id SenderID) int {
	known := e.listSenders()
	if index := slices.IndexFunc(known, func(s senderState) bool { return s.id == id }); index >= 0 {
		return index
	}
	index := len(known)
	switch index {
	case 0:
		e.newest, e.foreignNewest = noTime, noTime
	case maxSenders:
		index, _ = e.orderStandbys()
	}
	e.resetSender(index, id)
	return index
}

// orderStandbys returns the indexes of the two standbys of a full election, by when they were last heard.
func (e *election) orderStandbys() (older, newer int) {
	if e.senders[2].getNewestTime() < e.senders[1].getNewestTime() {
		return 2, 1
	}
	return 1, 2
}

func (e *election) resetSender(index int, id SenderID) {
	e.senders[index], e.repeatCounts[index], e.lags[index] = senderState{id: id, lastTime: noTime, markerTime: noTime}, 0, 0
}

// keepOlderStandby precedes findSender. The interval is learned from the second value of one sender, and with over
// maxSenders each would be replaced before that. So until then a further sender replaces the newer standby.
func (e *election) keepOlderStandby(id SenderID, timestamp int64) {
	if e.interval != 0 || e.senders[maxSenders-1].id == 0 || slices.ContainsFunc(e.senders[:], func(s senderState) bool { return s.id == id }) {
		return
	}
	if older, newer := e.orderStandbys(); !e.senders[older].hasEnded() && e.senders[older].lastTime >= timestamp-unknownIntervalTimeout {
		e.resetSender(newer, id)
	}
}

func (e *election) getInterval() int64 {
	if e.interval == 0 {
		return assumedInterval
	}
	return int64(e.interval)
}

// getMinSpacing exceeds half an interval, so that no scrape is saved twice and a small
// offset between the senders' clocks cannot make a counter decrease. It allows for jitter.
func (e *election) getMinSpacing() int64 { return e.getInterval() * 3 / 4 }

// isOverdueAt reports whether a sender has missed a value before timestamp.
func (e *election) isOverdueAt(sender *senderState, timestamp int64) bool {
	return timestamp > sender.lastTime+e.getInterval()+takeoverDelay
}

// electValue reports whether a value of the sender at index is saved. isPreferred is set for the
// sender that has created the other new series of the producer. duration is that of a delta, or negative.
// isNewestStored is false if the value at e.newest may be deleted.
func (e *election) electValue(index int, timestamp, duration int64, isPreferred, isNewestStored bool, hasValue valueLookup) (isSaved bool) {
	e.observeValue(index, timestamp)
	spacing, elected := e.getMinSpacing(), &e.senders[0]
	if duration >= minExportInterval { // The gaps of a shuffled backlog, or of a sparse series, overstate the interval.
		spacing = min(spacing, duration*3/4)
	}
	switch {
	case index == 0:
	case isPreferred && e.interval == 0:
		index = e.electSender(index, false)
	case timestamp <= max(e.newest, elected.lastTime):
	case e.isOverdueAt(elected, timestamp) || (elected.hasEnded() && timestamp > e.newest+spacing):
		index = e.electSender(index, false)
	case e.isHandoverDue(timestamp):
		index = e.electSender(index, true)
	case e.interval > 2*takeoverDelay && timestamp > elected.lastTime+int64(e.interval):
		// Only handoverCooldown prevents a handover. Without this value, a takeover would need a third scrape.
	default:
		return false
	}
	// A sender's values are never compared with its own, so one without a standby loses none.
	mayBeDoubled := (index != 0 || timestamp <= e.foreignNewest+spacing) && timestamp <= e.newest+spacing
	if mayBeDoubled && ((isNewestStored && timestamp >= e.newest-spacing) || hasValue(timestamp-spacing, timestamp+spacing)) {
		return false
	}
	e.recordSavedValue(index, timestamp)
	return true
}

// isSentByBoth reports whether the series has two senders, and the last value of the one that is not at index is at timestamp.
func (e *election) isSentByBoth(index int, timestamp int64) bool {
	return e.senders[1].id != 0 && e.senders[2].id == 0 && e.senders[1-index].lastTime == timestamp && e.senders[1-index].id != SeveralSenders
}

// acceptForwardedValue replaces electValue for a value that only an equal timestamp can duplicate.
func (e *election) acceptForwardedValue(index int, timestamp int64, isNewestStored bool, hasValue valueLookup) (isSaved bool) {
	e.observeValue(index, timestamp)
	if (timestamp == e.newest && isNewestStored) || (timestamp <= e.newest && hasValue(timestamp, timestamp)) {
		return false
	}
	e.recordSavedValue(index, timestamp)
	return true
}

func (e *election) recordSavedValue(index int, timestamp int64) {
	if index != 0 {
		e.foreignNewest = max(e.foreignNewest, timestamp)
	}
	if timestamp > e.newest {
		e.newest, e.isEnded = timestamp, false
	}
}

// isHandoverDue reports whether a standby's value at timestamp closely follows the last or the next
// scrape of the elected sender. With a shorter interval, each sender could follow the other.
func (e *election) isHandoverDue(timestamp int64) bool {
	interval, delay := int64(e.interval), timestamp-e.senders[0].lastTime
	if interval <= 2*takeoverDelay || (e.isHandedOver && timestamp <= e.foreignNewest+handoverCooldown) {
		return false
	}
	return delay <= takeoverDelay || delay > interval
}

// electSender returns the new index of the sender.
func (e *election) electSender(index int, isHandover bool) int {
	e.senders[0], e.senders[index] = e.senders[index], e.senders[0]
	e.repeatCounts[0], e.repeatCounts[index] = e.repeatCounts[index], e.repeatCounts[0]
	e.lags[0], e.lags[index] = e.lags[index], e.lags[0]
	e.foreignNewest, e.isHandedOver = e.newest, isHandover
	return 0
}

// getPauseEnd returns the time up to which a value of another sender cancels a stale marker.
func (e *election) getPauseEnd(markerTime int64) int64 {
	return markerTime + e.getInterval() + takeoverDelay
}

// observeMarker records a stale marker of the sender at index, and reports whether the sender is alone,
// or the marker starts a pause between saved values. Otherwise takeDueMarker decides.
func (e *election) observeMarker(index int, timestamp int64, hasValue valueLookup) (isSaved bool) {
	sender, isAlone := &e.senders[index], e.senders[1].id == 0
	if timestamp <= sender.lastTime || timestamp < sender.markerTime {
		// It arrives out of order, and counts only if the series has paused there.
		return isAlone || !hasValue(timestamp, e.getPauseEnd(timestamp))
	}
	sender.markerTime, e.isEnded = timestamp, e.isEnded || isAlone
	// In a backlog, it can precede the saved values of another sender, and is then never pending.
	return isAlone || (e.interval != 0 && e.newest >= timestamp && !hasValue(timestamp, e.getPauseEnd(timestamp)))
}

// findPendingMarker returns the timestamp of the first unsaved marker that follows the values of all senders.
func (e *election) findPendingMarker() (markerTime int64, isPending bool) {
	if e.isEnded || max(e.senders[0].markerTime, e.senders[1].markerTime, e.senders[2].markerTime) <= e.newest {
		return 0, false
	}
	senders, lastTime := e.listSenders(), e.newest
	for index := range senders {
		lastTime = max(lastTime, senders[index].lastTime)
	}
	markerTime = math.MaxInt64
	for index := range senders {
		if senders[index].markerTime > lastTime {
			markerTime = min(markerTime, senders[index].markerTime)
		}
	}
	return markerTime, markerTime != math.MaxInt64
}

// takeDueMarker returns the timestamp of the marker that the caller must save, if one is pending and
// every sender has ended or is silent at now. The last value of an overdue sender holds until
// just before its next scrape, which may only be late.
func (e *election) takeDueMarker(now int64) (markerTime int64, isDue bool) {
	if markerTime, isDue = e.findPendingMarker(); !isDue {
		return 0, false
	}
	for index, sender := range e.listSenders() {
		if sender.hasEnded() {
			continue
		}
		if !e.isSilentAt(index, now) {
			return 0, false
		}
		markerTime = max(markerTime, sender.lastTime+e.getInterval()-e.getInterval()/jitterDivisor)
	}
	e.isEnded = true
	return markerTime, true
}

// takeMarkerBefore is takeDueMarker before a value at timestamp, which would cancel the marker. A
// pause of one scrape is left to a sender that may only be late.
func (e *election) takeMarkerBefore(timestamp int64) (markerTime int64, isDue bool) {
	if markerTime, isPending := e.findPendingMarker(); !isPending || timestamp <= e.getPauseEnd(markerTime) {
		return 0, false
	}
	return e.takeDueMarker(timestamp + maxSenderLag)
}
