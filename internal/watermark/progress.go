package watermark

import (
	"cmp"
	"math/bits"
	"slices"
)

// Request holds the cluster-wide values against which a Tracker classifies its producers.
type Request struct {
	Clock         int64 // the cluster clock
	Watermark     int64 // 0 until the cluster has one
	LiveWatermark int64 // see State
	Lateness      int64 // width of the lateness window
	ServingFor    int64 // time for which every partition has been able to take writes
	// FaultEnd is the clock at the last fault, or 0 if there is no recent one.
	FaultEnd int64
}

// getRefusalLimit returns the highest watermark that accepts the samples after timestamp, with a
// margin for exporters whose timestamps precede their scrape.
func (r Request) getRefusalLimit(timestamp int64) int64 {
	return timestamp + r.Lateness - r.Lateness/20
}

// getMaxUnprotectedLag returns the highest lag at which a producer needs no hold.
func (r Request) getMaxUnprotectedLag() int64 { return r.Lateness - overdueAfter }

// IsCurrent reports whether timestamp is at most catchUpAge old.
func (r Request) IsCurrent(timestamp int64) bool { return timestamp >= r.Clock-catchUpAge }

// Progress summarizes a set of producers. The zero value is the summary of none, and Merge is
// commutative and associative, so reports can be combined in any order.
type Progress struct {
	Producers int // with a sample in the lateness window, and not signed off
	Lagging   int // those of Producers that are behind the watermark
	Silent    int // no longer in Producers, and last heard within a day
	// Slow is encoded by the enclosing message.
	Slow SlowProducers

	// isStalled is set if a partition has committed no barrier for maxBarrierGap.
	isStalled bool
	// buckets is a histogram of the frontiers of active producers (neither overdue nor behind the
	// watermark), sorted by key.
	buckets []bucket
	// The fields below are valid only if hasSamples is set.
	hasSamples bool
	newest     int64 // newest sample timestamp
	backlog    int64 // lowest frontier of an active producer that is not steady
	hold       int64 // lowest result of getHold
}

type bucket struct {
	key     int64 // see getBucketKey
	minimum int64 // lowest frontier in the bucket
	count   int
}

// getBucketKey maps a frontier's distance from the watermark to a bucket: one per second for the
// first 64 s, then 32 per doubling. That bounds a report to about 1,000 buckets; a live fleet
// needs about 20.
func getBucketKey(distance int64) int64 {
	seconds := uint64(max(distance, 0) / 1000)
	shift := max(bits.Len64(seconds)-6, 0)
	return int64(shift)<<6 | int64(seconds>>shift)
}

// Merge adds the producers of other, which must answer the same Request, to p.
func (p *Progress) Merge(other Progress) {
	p.Silent += other.Silent
	p.isStalled = p.isStalled || other.isStalled
	if !other.hasSamples {
		return
	}
	p.Producers += other.Producers
	p.Lagging += other.Lagging
	p.includeBounds(other.newest, other.backlog, other.hold, other.Slow)
	for _, b := range other.buckets {
		p.addBucket(b)
	}
}

// MergeAt is Merge for a report that may answer an earlier Request than the one with watermark.
func (p *Progress) MergeAt(other Progress, watermark int64) {
	buckets := other.buckets
	other.buckets = nil
	p.Merge(other)
	for _, b := range buckets {
		b.key = getBucketKey(b.minimum - watermark)
		p.addBucket(b)
	}
}

func (p *Progress) includeBounds(newest, backlog, hold int64, slow SlowProducers) {
	if !p.hasSamples {
		p.hasSamples, p.newest, p.backlog, p.hold, p.Slow = true, newest, backlog, hold, slow
		return
	}
	if slow.Count == 0 {
		slow.OtherHold = hold
	}
	if count := p.Slow.Count + slow.Count; count > 0 {
		p.Slow = SlowProducers{Count: count, OtherHold: min(p.getHoldWithoutSlowProducers(), slow.OtherHold)}
	}
	p.newest, p.backlog, p.hold = max(p.newest, newest), min(p.backlog, backlog), min(p.hold, hold)
}

func (p *Progress) addBucket(added bucket) {
	index, found := slices.BinarySearchFunc(p.buckets, added.key, func(b bucket, key int64) int { return cmp.Compare(b.key, key) })
	if !found {
		p.buckets = slices.Insert(p.buckets, index, added)
		return
	}
	b := &p.buckets[index]
	b.minimum, b.count = min(b.minimum, added.minimum), b.count+added.count
}

// countActive returns the number of active producers in buckets whose minimum is below limit.
func (p *Progress) countActive(limit int64) int {
	count := 0
	for _, b := range p.buckets {
		if b.minimum < limit {
			count += b.count
		}
	}
	return count
}

// isMostlyCurrent reports whether at most half of the producers lag, and any is still writing. One
// without an interval never lags.
func (p *Progress) isMostlyCurrent() bool {
	return 2*p.Lagging <= p.Producers && (len(p.buckets) > 0 || p.Producers == 0)
}

// hasCurrentMajority reports whether more producers are sending current samples than are sending older ones or lag.
// Those that stopped after the watermark do not count, since the churn of a long history can exceed the fleet.
func (p *Progress) hasCurrentMajority(clock int64) bool {
	behindCount := p.countActive(clock - catchUpAge)
	return p.countActive(Unbounded)-behindCount > behindCount+p.Lagging
}

// HasCurrentSamples reports whether any producer has a sample that is current for request.
func (p *Progress) HasCurrentSamples(request Request) bool {
	return p.hasSamples && request.IsCurrent(p.newest)
}

// getFrontierAtRank returns a lower bound of the frontier with the given rank, counted from 0.
func (p *Progress) getFrontierAtRank(rank int) int64 {
	for _, b := range p.buckets {
		rank -= b.count
		if rank < 0 {
			return b.minimum
		}
	}
	return Unbounded
}

// addFrontier counts the producer, and makes the next pane wait for it if it is active.
func (p *Progress) addFrontier(added *producer, request Request, now int64) {
	backlog := int64(Unbounded)
	if !added.isSignedOff() {
		p.Producers++
		if added.isLagging(request.Watermark) {
			p.Lagging++
		}
		if frontier := min(added.getFrontier(now), request.Clock); isActive(added, frontier, request, now) {
			// Such a producer has no backlog to finish, so the watermark would follow its delay for good.
			isLive := request.LiveWatermark != 0 || frontier >= request.Clock-request.Lateness/2
			if isLive && (added.hasArrivedLate || added.hasConstantDelay(now)) {
				frontier = max(frontier, request.Clock-maxMedianLag)
			}
			p.addBucket(bucket{key: getBucketKey(frontier - request.Watermark), minimum: frontier, count: 1})
			if !added.isSteady(now) {
				backlog = frontier
			}
		}
	}
	p.includeBounds(added.newest.timestamp, backlog, Unbounded, SlowProducers{})
}

// addHold takes hasUnrecordedFault, which is set for a fault after the last barrier.
func (p *Progress) addHold(added *producer, request Request, now, servingTime int64, hasUnrecordedFault bool) {
	hold := added.getHold(request, now, servingTime)
	var slow SlowProducers
	if request.LiveWatermark == 0 {
		if added.hasStoppedInHistory(now) {
			slow = SlowProducers{Count: 1, OtherHold: added.getSharedHold(request, now)}
		}
	} else if hold != Unbounded && !hasUnrecordedFault && (added.isSlow(request) || (hold < request.Clock && added.hasMissedDeadline(servingTime))) {
		slow = SlowProducers{Count: 1, OtherHold: Unbounded}
	}
	p.includeBounds(added.newest.timestamp, Unbounded, hold, slow)
}

// isActive reports whether the next pane should wait for the producer. One that is already behind
// the watermark sends late samples whatever the next pane does.
func isActive(p *producer, frontier int64, request Request, now int64) bool {
	if (request.Watermark != 0 && frontier < request.Watermark) || (p.isRateLimited && request.LiveWatermark != 0) {
		return false
	}
	isRetrying := p.interval != 0 && request.ServingFor < overdueAfter
	return frontier == request.Clock || isRetrying || !p.isOverdue(now)
}
