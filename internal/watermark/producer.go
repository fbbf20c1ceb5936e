package watermark

import (
	"math"
	"slices"
)

const (
	// neverHeard is the arrival time of producers restored from a checkpoint.
	neverHeard = math.MinInt64 / 4
	// periodicArrivalCount is the number of log entries with a new scrape from which a producer is
	// expected to continue. Before that it may be a one-off push, which lags only for oneOffLagSpan.
	periodicArrivalCount = 3
	oneOffLagSpan        = 15_000
	// A silent producer, or any after a fault, counts as sending again once it has delivered
	// 1/resumptionFactor of its silence. One late scrape of a producer that has ended is then no backlog.
	resumptionFactor = 10
)

// producer is the progress of one (job, instance). Every field but the monotonic times and their
// event times is a function of the log.
type producer struct {
	id     uint64
	series uint64

	newest scrape
	// settled is the last scrape up to which nothing more is expected, and unsettled holds the scrapes
	// between it and newest, ascending. See gaps.go.
	settled   scrape
	unsettled []scrape
	// backlogEnd is the last timestamp that a fault may have delayed. See backlog.go.
	backlogEnd int64
	catchUp    catchUp
	lateWrites lateWrites
	cadence    cadence
	ages       writeAges
	// recoveryEnd, if not 0, is the serving time until which the backlog is attributed to an outage.
	recoveryEnd  int64
	firstSeen    int64 // event time
	longFaultEnd int64 // cluster clock at the last fault of a sequence that lasted over catchUpAge, or 0

	interval        int32     // between scrapes; 0 until learned
	lastGap         int32     // newest - previous, or 0 if over maxInterval
	expectedSamples uint32    // in the previous scrape, without stale markers
	earlierSamples  [3]uint32 // in the scrapes before it; not in checkpoints
	lastEntry       uint32    // the call of Observe that last started a scrape
	arrivalCount    uint8     // of such calls, up to periodicArrivalCount
	isInterrupted   bool      // a recent fault may have refused its writes
	isRefused       bool      // the last write was too late

	lastHeard int64 // cluster clock
	heardAt   int64 // serving time from which the producer counts as silent; see recordHeard

	// steps holds the longestGap at each of the last barriers that had one, and longStep the second
	// largest. They exceed interval if several scrape paths share the producer.
	longStep   int32
	longestGap int32 // between scrapes since steppedTo
	steppedTo  int64 // event time
	steppedAt  int64 // serving time
	steps      [8]int32

	// Not in checkpoints.
	isRateLimited   bool   // see ratelimit.go
	hasArrivedLate  bool   // the newest scrape was not after the watermark
	hasMissedReturn bool   // it was silent for longer than its time to return after a fault, and the gap is open
	isAwaited       bool   // it has sent no current scrape since the last fault
	credit          int32  // see creditBacklogWrite
	creditedAt      int64  // serving time of the last write of a backlog
	laggingEnd      int64  // cluster clock at which it was last lagging
	trailingCount   uint8  // log entries that have continued trailing in order, up to periodicArrivalCount
	trailingEntry   uint32 // the last of them
	resumptionEnd   int64  // serving time until which a write belongs to those that have ended a pause
	// An early scrape that was due from the cluster clock retryFrom on is awaited until the serving time retryEnd.
	retryFrom, retryEnd int64

	// Event times.
	// droppedFuture is the last timestamp that dropFutureScrape dropped, and droppedAfter the scrape before it.
	droppedFuture, droppedAfter int64
	// trailing, if not 0, is the position of a possible sender behind another one with the same producer.
	trailing      int64
	previous      int64 // timestamp of the scrape before newest
	anchor        int64 // the scrape from which drift is measured
	low, priorLow int64 // oldest timestamps saved in the current and the prior window

	// Monotonic times.
	scrapeArrival   int64 // first write of the newest scrape
	lastArrival     int64
	anchorArrival   int64
	lowArrival      int64 // start of the current window of low
	trailingArrival int64
	arrivalGap      int32 // between the first writes of the last two scrapes
}

// newProducer returns a producer whose first scrape, at write.Timestamp, is still empty.
func newProducer(write Write, now, servingTime int64) producer {
	first := scrape{timestamp: write.Timestamp}
	p := producer{
		id: write.Producer, series: write.Series, newest: first, settled: first, firstSeen: write.Timestamp,
		arrivalCount: 1, steppedTo: write.Timestamp, steppedAt: servingTime, heardAt: servingTime,
	}
	p.resetArrivals(now)
	return p
}

func (p *producer) resetArrivals(now int64) {
	timestamp := p.newest.timestamp
	p.previous, p.anchor, p.low, p.priorLow = timestamp, timestamp, timestamp, timestamp
	p.scrapeArrival, p.lastArrival, p.anchorArrival, p.lowArrival = now, now, now, now
}

func (p *producer) observe(write Write, entry uint32, now, servingTime int64) {
	timestamp := write.Timestamp
	if timestamp >= p.newest.timestamp+sameScrapeSpan {
		// The first series of a backlog that arrives series by series starts new scrapes.
		isPartial := p.hasBacklog() && 2*max(p.newest.samples, write.Samples) <= p.getScrapeSize()
		p.startScrape(write, entry, now, servingTime)
		if isPartial && !p.newest.isOnSchedule {
			p.creditBacklogWrite(write, len(p.unsettled)-1, p.measureGap(len(p.unsettled), write.Samples), servingTime)
		}
	} else if timestamp > p.newest.timestamp-sameScrapeSpan && p.hasBacklog() && servingTime-p.newest.heardAt >= minGapTimeout {
		p.creditBacklogWrite(write, len(p.unsettled), p.measureGap(len(p.unsettled), p.newest.samples), servingTime) // The rest of the newest scrape was queued.
	}
	if timestamp > p.newest.timestamp-sameScrapeSpan {
		p.newest.add(write, servingTime)
		p.newest.awaitedSince = servingTime
	} else {
		p.addToOlderScrape(write, servingTime)
		if timestamp >= p.previous && timestamp < p.previous+sameScrapeSpan {
			p.expectedSamples += write.Samples - write.StaleMarkers
		}
	}
	if now-p.lowArrival >= lowWindow {
		p.priorLow, p.low, p.lowArrival = p.low, timestamp, now
		if now-p.lastArrival >= lowWindow {
			p.priorLow = timestamp
		}
	}
	p.low = min(p.low, timestamp)
	p.lastArrival = now
}

// trackTrailingSender follows the slowest of several senders of history, until it reaches the newest scrape.
// A write may also be a late scrape, unless it is too far behind for that, or several log entries have continued it in order.
func (p *producer) trackTrailingSender(timestamp, watermark, now int64, entry uint32) {
	isTracked := p.trailing != 0 && now-p.trailingArrival < maxHoldTimeout
	if !isTracked {
		p.trailingCount = 0
	}
	isBehind := timestamp > watermark && timestamp < p.newest.timestamp-maxInterval
	switch step := timestamp - p.trailing; {
	case isTracked && step > maxInterval: // from another sender
		return
	case isTracked && timestamp >= p.newest.timestamp:
		p.trailing = 0
		return
	case isBehind && timestamp < p.newest.timestamp-2*laggingWindow:
		p.trailingCount = periodicArrivalCount
	case isTracked && step > 0 && (p.hasTrailingSender(now) || step <= p.getPeriod()*3/2):
		if entry != p.trailingEntry {
			p.trailingCount = min(p.trailingCount+1, periodicArrivalCount)
		}
	case !isBehind || p.hasTrailingSender(now) || isTracked && step <= 0 && entry == p.trailingEntry: // The latter is another series.
		return
	default:
		p.trailingCount = 0
	}
	p.trailing, p.trailingArrival, p.trailingEntry = timestamp, now, entry
}

func (p *producer) hasTrailingSender(now int64) bool {
	return p.trailing != 0 && p.trailingCount >= periodicArrivalCount && now-p.trailingArrival < maxHoldTimeout
}

func isFuture(timestamp, clock int64) bool { return timestamp > clock+maxBarrierGap }

// dropFutureScrape forgets scrapes ahead of the clock, which would hide the producer's lag. Two in a
// row show that its clock has changed, so the second stays.
func (p *producer) dropFutureScrape(clock int64) {
	if !isFuture(p.newest.timestamp, clock) || isFuture(p.settled.timestamp, clock) {
		return
	}
	kept := append([]scrape{p.settled}, p.unsettled...)
	kept = slices.DeleteFunc(kept, func(s scrape) bool { return isFuture(s.timestamp, clock) })
	current := kept[len(kept)-1]
	if current.timestamp == p.droppedAfter && p.newest.timestamp >= p.droppedFuture+sameScrapeSpan {
		return
	}
	p.droppedFuture, p.droppedAfter = p.newest.timestamp, current.timestamp
	p.newest, p.unsettled = current, kept[1:max(len(kept)-1, 1)]
	p.steppedTo, p.longestGap = min(p.steppedTo, current.timestamp), 0
}

// recordHeard ends or shortens the silence for a write at timestamp.
func (p *producer) recordHeard(timestamp, servingTime int64, followsFault, isMostlyServing bool) {
	switch {
	case p.getSilence(servingTime) >= maxHoldTimeout && p.isInterrupted && !isMostlyServing:
		p.heardAt = servingTime // Repeated faults have kept it away.
	case !followsFault && p.continuesInOrder(timestamp, servingTime):
		p.heardAt = servingTime
	case p.getSilence(servingTime) >= maxHoldTimeout || followsFault:
		p.heardAt = min(p.heardAt+max(resumptionFactor*(timestamp-p.newest.timestamp), p.getPeriod()), servingTime)
	default:
		p.heardAt = servingTime
	}
}

// continuesInOrder reports whether timestamp starts the scrape after the newest, which has arrived within a period.
func (p *producer) continuesInOrder(timestamp, servingTime int64) bool {
	return timestamp >= p.newest.timestamp+sameScrapeSpan && p.isNextInTime(p.newest, timestamp) && servingTime-p.newest.heardAt <= p.getPeriod()+overdueAfter
}

func (p *producer) startScrape(write Write, entry uint32, now, servingTime int64) {
	step := write.Timestamp - p.newest.timestamp
	p.retireNewest()
	p.learnInterval(step, servingTime-p.newest.heardAt)
	if drift := (write.Timestamp - p.anchor) - (now - p.anchorArrival); max(drift, -drift) > steadyMaxDrift {
		p.anchor, p.anchorArrival = write.Timestamp, now
	}
	if entry != p.lastEntry {
		p.lastEntry, p.arrivalCount = entry, min(p.arrivalCount+1, periodicArrivalCount)
	}
	arrivalGap := now - p.scrapeArrival
	p.arrivalGap = int32(min(arrivalGap, maxInterval))
	p.series, p.scrapeArrival = write.Series, now
	copy(p.earlierSamples[1:], p.earlierSamples[:])
	p.earlierSamples[0] = p.expectedSamples
	p.previous, p.expectedSamples = p.newest.timestamp, p.newest.samples-p.newest.staleMarkers
	p.newest = scrape{timestamp: write.Timestamp, isOnSchedule: p.isOnSchedule(step, arrivalGap)}
}

// learnInterval takes the event time and the serving time between two scrapes.
func (p *producer) learnInterval(gap, elapsed int64) {
	if gap > maxInterval {
		p.lastGap = 0
		return
	}
	// The smaller of the last two gaps, so that one missed scrape does not double the interval.
	interval := int32(gap)
	if p.lastGap != 0 {
		interval = min(interval, p.lastGap)
	}
	// The gaps of a backlog may still be filled, so only live scrapes lengthen the interval.
	if p.interval == 0 || interval < p.interval || (!p.hasBacklog() && gap < elapsed+batchDeadline) {
		p.interval = interval
	}
	p.lastGap, p.longestGap = int32(gap), max(p.longestGap, int32(gap))
}

// recordStep is called at each barrier. A step counts as its longest gap between timestamps, so that
// bursts do not lengthen the period. A backlog may still fill a step, so it counts only
// while the period is unknown, and if it did not outrun the clock.
func (p *producer) recordStep(servingTime int64) {
	step := p.newest.timestamp - p.steppedTo
	if step == 0 {
		return
	}
	isLive := step <= min(servingTime-p.steppedAt+steadyMaxDrift, maxInterval)
	if !p.hasBacklog() || isLive && p.steps[len(p.steps)/2-1] == 0 {
		copy(p.steps[1:], p.steps[:])
		p.steps[0] = p.longestGap
		p.updateLongStep()
	}
	p.steppedTo, p.steppedAt, p.longestGap = p.newest.timestamp, servingTime, 0
}

// splitGap corrects the period for a scrape at timestamp that arrives after its neighbors at start and end.
func (p *producer) splitGap(start, timestamp, end int64) {
	gap, longerPart := int32(min(end-start, maxInterval+1)), int32(min(max(timestamp-start, end-timestamp), maxInterval))
	if p.lastGap == gap {
		p.lastGap, p.interval = longerPart, min(p.interval, longerPart)
	}
	if p.longestGap == gap {
		p.longestGap = longerPart
	} else if index := slices.Index(p.steps[:], gap); index >= 0 {
		p.steps[index] = longerPart
		p.updateLongStep()
	}
}

func (p *producer) updateLongStep() {
	sorted := p.steps
	slices.Sort(sorted[:])
	p.longStep = sorted[len(sorted)-2]
}

// getPeriod returns the longest time that usually passes without a newer scrape.
func (p *producer) getPeriod() int64 { return int64(max(p.interval, p.longStep)) }

// isIrregular reports whether the steps between the producer's timestamps differ so much that it always has gaps.
func (p *producer) isIrregular() bool { return p.getPeriod() > int64(p.interval)*3/2 }

// getDueTime returns the latest expected timestamp of the next scrape.
func (p *producer) getDueTime() int64 { return p.newest.timestamp + p.getPeriod() }

// isTracked reports whether the producer has a sample within the lateness window, or its next one is.
func (p *producer) isTracked(request Request) bool {
	return request.Watermark == 0 || p.newest.timestamp >= request.Watermark-request.Lateness ||
		p.getScheduledTime(p.newest) >= request.Watermark-request.Lateness
}

// isSignedOff reports whether the newest scrape holds only stale markers.
func (p *producer) isSignedOff() bool { return p.newest.staleMarkers == p.newest.samples }

// isExpected reports whether another scrape may follow.
func (p *producer) isExpected() bool { return p.interval != 0 && !p.isSignedOff() }

func (p *producer) isPeriodic() bool { return p.arrivalCount >= periodicArrivalCount }

func (p *producer) isSteady(now int64) bool {
	return p.scrapeArrival-p.anchorArrival >= steadyAfter && now-p.scrapeArrival <= p.getPeriod()+steadyMaxDrift
}

func (p *producer) hasConstantDelay(now int64) bool {
	return p.isSteady(now) && p.scrapeArrival-p.anchorArrival >= constantDelayAfter
}

// mayReturn reports whether the producer's sender may still be waiting to retry.
func (p *producer) mayReturn(servingTime int64) bool {
	return p.getSilence(servingTime) < maxHoldTimeout || (p.isInterrupted && servingTime-max(p.heardAt, p.newest.heardAt) < maxFaultHold)
}

func (p *producer) isLagging(watermark int64) bool {
	lag := watermark - p.getDueTime()
	return lag >= 0 && p.isExpected() && (p.isPeriodic() || lag < oneOffLagSpan)
}

// getSilence returns the serving time since the next write was due. It can be negative.
func (p *producer) getSilence(servingTime int64) int64 {
	return servingTime - p.heardAt - p.getPeriod()
}

// getFrontier returns the timestamp up to which no pane waits for the producer. A scrape is complete
// once it is as large as the previous one, or after batchDeadline. A producer with several scrape
// paths repeats the size of an earlier scrape instead, and is certain to send only once per period.
func (p *producer) getFrontier(now int64) int64 {
	isComplete := (p.expectedSamples != 0 && p.newest.samples >= p.expectedSamples) || now-p.scrapeArrival >= batchDeadline ||
		slices.Contains(p.earlierSamples[:], p.newest.samples)
	if !isComplete {
		return p.newest.timestamp - 1
	}
	return p.newest.timestamp + max(p.getPeriod()-1, 0)
}

// isOverdue reports whether the next write should have arrived. A producer that sends faster than
// the clock is expected back sooner than its interval.
func (p *producer) isOverdue(now int64) bool {
	if p.interval == 0 {
		return now-p.lastArrival >= batchDeadline
	}
	return now-p.scrapeArrival >= min(p.getPeriod(), 2*int64(p.arrivalGap))+overdueAfter
}
