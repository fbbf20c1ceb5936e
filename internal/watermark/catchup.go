package watermark

import "math"

// A producer catches up from when it has been set back until it has its usual lag again, provided that it gains on the
// clock. Until then it keeps its hold, its samples are a backlog, and each fault gives its missing ones the time to return
// again. Whatever a fault explains counts neither as lost lag nor as elapsed time, so faults do not shorten a catch-up,
// and do not renew one. The state is a function of the log, and is in checkpoints.

const (
	// lagTolerance exceeds the variation of a constant lag: a sender's batching plus the time between two barriers.
	lagTolerance = maxBarrierGap
	// A catch-up ends unless it gains minGain in catchUpTimeout. The latter is the time to return plus the default lateness window.
	minGain        = batchDeadline
	catchUpTimeout = maxHoldTimeout + laggingWindow
)

// catchUp follows a producer's lag, which is the cluster clock minus its position, measured when that has moved.
type catchUp struct {
	position, lag int64 // at the last measurement; 0 before the first
	faultTime     int64 // since then
	usualLag      int64
	lowestLag     int64 // at the last gain, plus the changes that faults explain
	timeLeft      int64 // for the next gain; 0 unless the producer is catching up
	end           int64 // the newest timestamp that was sent in a catch-up, or first after a long fault
}

func (c *catchUp) isActive() bool { return c.timeLeft > 0 }

// isConfirmed reports whether the samples of the catch-up are a backlog. A late scrape, or series with older timestamps,
// displace the lag too, so that takes a long outage, a lag outside the lateness window, or a gain.
func (c *catchUp) isConfirmed() bool { return c.isActive() && c.end >= c.position }

// hasFailed reports whether the producer is outside the lateness window, and is not catching up.
func (c *catchUp) hasFailed(request Request) bool {
	return !c.isActive() && c.lag > request.getMaxUnprotectedLag()
}

// getPosition returns the newest timestamp, or that of a slower queue that sends in order outside the lateness window.
func (p *producer) getPosition(request Request) int64 {
	excessLag := request.Clock - p.settled.timestamp - request.getMaxUnprotectedLag()
	if excessLag <= 0 || !p.hasHoldingGap(request) {
		return p.newest.timestamp
	}
	next := p.getScrape(0)
	isNextPartial, wasOvertaken := p.isNextInTime(p.settled, next.timestamp), p.settled.heardAt > next.heardAt
	hasSlowerQueue := isNextPartial || wasOvertaken
	if p.catchUp.position > p.settled.timestamp { // A change needs more evidence, or a constant lag could alternate.
		hasSlowerQueue = isNextPartial && wasOvertaken && p.settled.heardAt >= p.newest.heardAt-p.getPeriod() && excessLag > p.getPeriod()+overdueAfter
	}
	if hasSlowerQueue {
		return p.settled.timestamp
	}
	return p.newest.timestamp
}

// measureLag is called at each barrier of a cluster that has been current. longOutageAt is that of the Tracker.
func (p *producer) measureLag(request Request, longOutageAt int64) {
	c, position := &p.catchUp, p.getPosition(request)
	lag := request.Clock - position
	if c.position == 0 {
		c.position, c.lag, c.usualLag = position, lag, lag
		if c.hasFailed(request) { // Only a hold has admitted it.
			c.start(0, catchUpTimeout)
			c.end = position
		}
	}
	measuredAt := c.position + c.lag
	elapsed, delay := request.Clock-measuredAt, c.faultTime
	uncounted := max(p.getPeriod()-maxHoldTimeout, 0) // A gain needs several scrapes to show.
	if position == c.position || (p.isAwaited && position == p.newest.timestamp) {
		if c.isActive() && delay == 0 && position == p.newest.timestamp && elapsed-uncounted >= c.timeLeft {
			c.spendTime(elapsed)
		}
		return
	}
	if delay > 0 && (elapsed-delay > p.getPeriod()+overdueAfter || (c.lag-delay <= lag && lag < c.lag)) {
		delay = elapsed // The sender was in backoff, or the fault explains its whole gain.
	}
	// A first scrape alone may be a late one, so it extends c.end to later scrapes only if a long outage has delayed it.
	hasBacklog := longOutageAt > measuredAt || (c.isConfirmed() && max(c.end, longOutageAt) > p.firstSeen)
	if hasBacklog && delay > 0 {
		// A short backoff can hide in the period. Such losses must not add up to more than a sender can regain in time.
		c.lowestLag = max(c.lowestLag+min(max(lag-c.lag, -delay), delay), lag-2*minGain)
	}
	isPushedOut := delay > 0 && c.lag <= request.getMaxUnprotectedLag() && lag > request.getMaxUnprotectedLag()
	c.position, c.lag = position, lag
	switch {
	case !c.isActive():
		p.startCatchUpIfDisplaced(request, min(elapsed-c.faultTime, maxHoldTimeout))
	case lag <= min(c.usualLag+lagTolerance/2, max(c.usualLag, request.getMaxUnprotectedLag())):
		c.stop()
	case isPushedOut || (c.hasGained() && (!hasBacklog || c.timeLeft > catchUpTimeout/2)):
		c.start(c.usualLag, catchUpTimeout)
		hasBacklog = true
	default:
		c.spendTime(max(elapsed-delay-uncounted, 0) * lagTolerance / p.getLagVariation()) // A gain shows once it exceeds the variation.
	}
	if hasBacklog || (c.isActive() && lag > request.getMaxUnprotectedLag()) {
		c.end = p.newest.timestamp
	}
	c.faultTime = 0
}

func (c *catchUp) hasGained() bool { return c.lag < c.lowestLag-minGain }

// spendTime takes a time in which the sender could write. One pause can cost a sender more than it regains within
// the timeout, so a gain over the whole second half renews that too.
func (c *catchUp) spendTime(elapsed int64) {
	wasInFirstHalf := c.timeLeft > catchUpTimeout/2
	switch c.timeLeft -= elapsed; {
	case !c.isActive() && c.hasGained():
		c.start(c.usualLag, catchUpTimeout)
	case !c.isActive():
		c.stop()
	case wasInFirstHalf && c.timeLeft <= catchUpTimeout/2:
		c.lowestLag = max(c.lowestLag, c.lag)
	}
}

func (c *catchUp) start(usualLag, timeout int64) {
	c.usualLag, c.lowestLag, c.timeLeft = usualLag, c.lag, timeout
}

func (c *catchUp) stop() { c.usualLag, c.timeLeft = c.lag, 0 }

// startCatchUpIfDisplaced starts a catch-up if the lag has left its usual range, other than by growing slowly without a fault.
// returnTime is the part of catchUpTimeout that the producer has used to return.
func (p *producer) startCatchUpIfDisplaced(request Request, returnTime int64) {
	c := &p.catchUp
	maxLag, setback := request.getMaxUnprotectedLag(), c.lag-c.usualLag
	isPushedOut := c.faultTime > 0 && c.lag > maxLag
	switch {
	case setback < -p.getLagVariation():
		c.start(0, catchUpTimeout)
	case setback > lagTolerance && c.usualLag <= request.Lateness+lagTolerance, c.usualLag <= maxLag && isPushedOut && c.position < p.longFaultEnd:
		c.start(c.usualLag, catchUpTimeout-returnTime)
	case c.usualLag <= maxLag && isPushedOut:
		c.start(c.usualLag, catchUpTimeout*setback/lagTolerance)
	case c.position == p.newest.timestamp && (c.usualLag > maxLag || c.faultTime == 0): // The timeouts of gaps make a slower queue's lag vary.
		c.usualLag = max(c.usualLag, c.lag)
	}
}

// renewCatchUpGaps is called for a fault. While one queue of a sender goes on, the retry of another may have met that fault.
// Like a silent sender, it is awaited for up to maxFaultHold.
func (p *producer) renewCatchUpGaps(servingTime int64) {
	if servingTime-p.newest.heardAt > p.getPeriod()+2*overdueAfter {
		return
	}
	minTimestamp := int64(math.MinInt64)
	if p.lateWrites.isMixed || p.catchUp.lag <= p.lateWrites.usualDelay { // Mixed delays alone make the lag vary, which looks like a catch-up.
		minTimestamp = p.getOldestUnlessPaused(servingTime-maxFaultHold, servingTime)
	}
	for index := 0; index <= len(p.unsettled) && p.getScrape(index-1).timestamp < p.catchUp.end; index++ {
		s := p.getScrape(index)
		if s.timestamp < minTimestamp {
			continue
		}
		appearedAt := max(s.heardAt, p.getScrape(index-1).heardAt)
		s.awaitedSince = max(s.awaitedSince, min(servingTime, appearedAt+maxFaultHold-maxGapTimeout))
	}
}

// isSlow reports whether the producer is about to leave the lateness window, or has left it, for no reason that panedb knows of.
func (p *producer) isSlow(request Request) bool {
	isDelayed := p.catchUp.isConfirmed() || p.catchUp.position == 0 || p.catchUp.faultTime > 0 || (p.hasBacklog() && p.hasGap())
	return !isDelayed && request.getRefusalLimit(p.getPosition(request)) < request.Clock
}
