package pair

import (
	"cmp"
	"math"
)

const (
	// maxScrapeInterval is the longest interval that is learned, in milliseconds.
	maxScrapeInterval = 2 * 3_600_000
	// Two gaps are equal if they differ by at most 1/jitterDivisor.
	jitterDivisor = 8
	// soleRepeatCount repeats of a longer gap by one sender lengthen the interval, and finalRepeatCount make that final.
	soleRepeatCount  = 4
	finalRepeatCount = 8
)

// scrapeInterval is learned from the gaps between the values of each sender. A restart gives one
// short gap, and missed scrapes and shuffled backlogs give long ones, so a change must repeat.
type scrapeInterval struct {
	// interval is 0 until a sender has two values, and the shortest gap until isConfirmed.
	interval int32
	// priorInterval, unless it is 0, is restored if the gaps that lengthened it prove to be a shuffle.
	priorInterval int32
	// repeatCounts has, for each sender, how many times in a row its gap has repeated.
	repeatCounts [maxSenders]uint8
	isConfirmed  bool
}

func areGapsEqual(first, second int32) bool {
	return max(first-second, second-first) <= max(first, second)/jitterDivisor
}

// observeValue records a value of the sender at index.
func (e *election) observeValue(index int, timestamp int64) {
	sender := &e.senders[index]
	previousTime := sender.lastTime
	// After a stale marker, a sender can continue on another schedule.
	hasGap := previousTime != noTime && (sender.markerTime < min(previousTime, timestamp) || sender.markerTime > max(previousTime, timestamp))
	gap := int32(min(max(timestamp-previousTime, previousTime-timestamp), maxScrapeInterval))
	sender.lastTime = max(previousTime, timestamp)
	switch {
	case !hasGap || gap == 0:
	case timestamp < previousTime:
		if e.priorInterval != 0 {
			e.interval, e.priorInterval = min(e.interval, e.priorInterval), 0
		}
		e.shortenInterval(gap)
	case sender.gap == 0 || !areGapsEqual(gap, sender.gap):
		sender.gap, e.repeatCounts[index] = gap, 0
		if !e.isConfirmed {
			e.shortenInterval(gap)
		}
	default:
		sender.gap, e.repeatCounts[index] = gap, min(e.repeatCounts[index], math.MaxUint8-1)+1
		e.observeRepeatedGap(index)
	}
}

func (i *scrapeInterval) shortenInterval(gap int32) {
	if i.interval == 0 || (gap < i.interval && !areGapsEqual(gap, i.interval)) {
		i.interval, i.isConfirmed = gap, false
	}
}

func (e *election) observeRepeatedGap(index int) {
	gap := e.senders[index].gap
	switch {
	case areGapsEqual(gap, e.interval):
		e.isConfirmed = true
		if e.repeatCounts[index] >= finalRepeatCount {
			e.priorInterval = 0
		}
	case gap < e.interval:
		e.interval, e.isConfirmed = gap, true
	case e.isLongerGapShared(index):
		e.interval, e.priorInterval, e.isConfirmed = gap, cmp.Or(e.priorInterval, e.interval), true
	}
}

// isLongerGapShared reports whether the repeated gap of the sender at index is that of all live senders.
func (e *election) isLongerGapShared(index int) bool {
	own, isShared := &e.senders[index], e.repeatCounts[index] >= soleRepeatCount
	for position, other := range e.listSenders() {
		switch {
		case position == index || other.gap == 0 || other.lastTime < own.lastTime-2*int64(own.gap):
		case areGapsEqual(other.gap, own.gap):
			isShared = true
		case other.gap < own.gap:
			return false
		}
	}
	return isShared
}
