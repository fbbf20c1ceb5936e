package watermark

import (
	"cmp"
	"slices"
)

// A sender's parallel queues deliver a backlog in any order, so a producer's newest sample does not
// show how much has arrived. This file finds the gaps: scrapes that are missing, or smaller than the
// one before. An exporter has gaps of its own too, so each one is closed after a timeout.

// maxUnsettledScrapes bounds the scrapes remembered after a gap. Forgetting one adds a gap, which
// costs a timeout and never a sample.
const maxUnsettledScrapes = 256

// The bounds of a gap's timeout. The serving time of a write is that of the barrier before it, so both have a margin.
const minGapTimeout, maxGapTimeout = 2 * batchDeadline, silenceTimeout + batchDeadline

// scrape counts the saved samples of one producer within sameScrapeSpan of timestamp.
type scrape struct {
	timestamp    int64
	heardAt      int64  // serving time of the last write
	awaitedSince int64  // serving time at which the timeout of a gap that ends with this scrape starts
	samples      uint32 // stale markers included
	staleMarkers uint32
	// isOnSchedule reports that its first write followed the previous scrape at the clock's rate. It is not in checkpoints.
	isOnSchedule bool
}

func (s *scrape) add(write Write, servingTime int64) {
	s.samples += write.Samples
	s.staleMarkers += write.StaleMarkers
	s.heardAt = servingTime
}

// getScrapeSize returns the least size of a whole scrape after p.settled. A series that ends leaves
// a stale marker, so a whole scrape has a sample for each live series before it.
func (p *producer) getScrapeSize() uint32 { return p.settled.samples - p.settled.staleMarkers }

func (p *producer) isNextInTime(previous scrape, timestamp int64) bool {
	return timestamp-previous.timestamp <= int64(p.interval)*3/2
}

// isOnSchedule takes the event time and the elapsed time between two scrapes.
func (p *producer) isOnSchedule(step, elapsed int64) bool {
	return step <= p.getPeriod()*3/2 && 3*max(step-elapsed, elapsed-step) <= step
}

// isContiguous reports whether nothing is missing from p.settled up to and including next.
func (p *producer) isContiguous(next scrape) bool {
	return next.timestamp == p.settled.timestamp || (!p.mayHideGap(next) && p.isNextInTime(p.settled, next.timestamp) && next.samples >= p.getScrapeSize())
}

func (p *producer) hasGap() bool { return len(p.unsettled) > 0 || !p.isContiguous(p.newest) }

// getScrape returns p.unsettled[index], p.settled for index -1, and p.newest for index len(p.unsettled).
func (p *producer) getScrape(index int) *scrape {
	switch index {
	case -1:
		return &p.settled
	case len(p.unsettled):
		return &p.newest
	}
	return &p.unsettled[index]
}

// retireNewest is called before a newer scrape replaces p.newest.
func (p *producer) retireNewest() {
	p.evictCompleteScrape()
	if count := len(p.unsettled); count == maxUnsettledScrapes {
		p.newest.awaitedSince = p.unsettled[count-1].awaitedSince // It replaces that scrape, and ends its gap.
	}
	if p.hasGap() {
		p.debitIncompleteScrape()
		p.insertUnsettled(len(p.unsettled), p.newest)
	} else {
		p.settled = p.newest
	}
}

// evictCompleteScrape makes room in a full list. Of the complete scrapes, it removes the one that leaves
// the shortest gap. A long gap would make each late scrape in it count as a backlog that is arriving.
func (p *producer) evictCompleteScrape() {
	if len(p.unsettled) < maxUnsettledScrapes {
		return
	}
	evictedIndex, minGap := -1, int64(Unbounded)
	for index, s := range p.unsettled {
		gap := p.getScrape(index+1).timestamp - p.getScrape(index-1).timestamp
		if s.samples >= p.getScrapeSize() && gap < minGap {
			evictedIndex, minGap = index, gap
		}
	}
	if evictedIndex >= 0 {
		p.unsettled = slices.Delete(p.unsettled, evictedIndex, evictedIndex+1)
	}
}

// insertUnsettled replaces the last scrape of a full list.
func (p *producer) insertUnsettled(index int, inserted scrape) {
	kept := p.unsettled[:min(len(p.unsettled), maxUnsettledScrapes-1)]
	p.unsettled = slices.Insert(kept, min(index, len(kept)), inserted)
}

func (p *producer) addToOlderScrape(write Write, servingTime int64) {
	if write.Timestamp < p.settled.timestamp+sameScrapeSpan {
		if write.Timestamp > p.settled.timestamp-sameScrapeSpan {
			p.settled.add(write, servingTime)
		}
		if p.hasHiddenGaps() {
			p.creditBacklogWrite(write, 0, p.measureGap(0, 0), servingTime)
		}
		return
	}
	p.evictCompleteScrape()
	index, _ := slices.BinarySearchFunc(p.unsettled, write.Timestamp-sameScrapeSpan+1,
		func(s scrape, timestamp int64) int { return cmp.Compare(s.timestamp, timestamp) })
	next := p.getScrape(index)
	hasBegun := next.timestamp < write.Timestamp+sameScrapeSpan
	if !p.isPartOfNewestScrape(write, servingTime) {
		var savedCount uint32
		if hasBegun {
			savedCount = next.samples
		}
		p.creditBacklogWrite(write, index, p.measureGap(index, savedCount), servingTime)
	}
	if hasBegun {
		next.add(write, servingTime)
		if p.hasHiddenGaps() && p.exceedsUsualDelay(write.Timestamp) { // A slower queue may have reached it.
			next.awaitedSince = servingTime
		}
	} else {
		p.splitGap(p.getScrape(index-1).timestamp, write.Timestamp, next.timestamp)
		inserted := scrape{timestamp: write.Timestamp, awaitedSince: next.awaitedSince}
		inserted.add(write, servingTime)
		p.insertUnsettled(index, inserted)
	}
	if p.settleContiguousScrapes() && hasBegun {
		p.followSlowestQueue(servingTime)
	}
}

// settleNextScrape moves p.settled to the next scrape, over any gap.
func (p *producer) settleNextScrape() {
	if p.settled = *p.getScrape(0); len(p.unsettled) > 1 {
		p.unsettled = p.unsettled[1:]
	} else {
		p.unsettled = nil
	}
}

func (p *producer) settleContiguousScrapes() (hasMoved bool) {
	for ; len(p.unsettled) > 0 && p.isContiguous(p.unsettled[0]); hasMoved = true {
		p.settleNextScrape()
	}
	return hasMoved
}

// closeExpiredGaps is called at each barrier.
func (p *producer) closeExpiredGaps(request Request, servingTime int64) {
	if p.isAwaited && (p.getTotalSilence(servingTime) < maxBackoffTime || p.isRetrying(request.Clock, servingTime) || servingTime < p.resumptionEnd) {
		servingTime = p.newest.heardAt
	}
	for p.settleContiguousScrapes(); p.settled.timestamp != p.newest.timestamp && p.hasExpiredGap(request, servingTime); p.settleContiguousScrapes() {
		p.settleNextScrape()
	}
}

// hasExpiredGap reports on the oldest gap. Unless that is part of a backlog, it stays open only within the lateness
// window, and for twice the delay that its samples had when it appeared: a sender in exponential backoff retries by then.
func (p *producer) hasExpiredGap(request Request, servingTime int64) bool {
	idleTime := servingTime - p.getScrape(0).awaitedSince
	if p.hasBacklog() {
		return idleTime >= max(maxGapTimeout, p.getPeriod()+overdueAfter) // At the clock's rate, one scrape takes a period.
	}
	delay := request.Clock - idleTime - p.settled.timestamp - p.getPeriod()
	oldestMissingTime := p.settled.timestamp
	if p.newest.timestamp > request.Clock-request.Lateness/2 { // The gap is a long pause. With a long interval, the window can end before its first scrape.
		oldestMissingTime += int64(p.interval)
	}
	return idleTime >= min(minGapTimeout+2*max(delay, 0), maxGapTimeout) || request.getRefusalLimit(oldestMissingTime) < request.Watermark
}

// extendGapTimeouts restores up to duration of the timeout of every gap that ends at minTimestamp or later.
func (p *producer) extendGapTimeouts(duration, minTimestamp, servingTime int64) {
	for index := range len(p.unsettled) + 1 {
		if s := p.getScrape(index); s.timestamp >= minTimestamp {
			s.awaitedSince = min(s.awaitedSince+duration, servingTime)
		}
	}
}

// measureGap returns the event time that the gap at index spanned when it appeared. That includes the adjacent
// scrapes that have arrived later than the reordering of a burst explains, and those that have at most sampleCount samples.
func (p *producer) measureGap(index int, sampleCount uint32) int64 {
	end, heardAt := p.newest.timestamp, p.newest.heardAt
	for current, s := range slices.Backward(p.unsettled) {
		switch {
		case !s.isOnSchedule && (s.samples <= sampleCount || s.heardAt >= heardAt+minGapTimeout):
		case current < index:
			return end - s.timestamp
		default:
			end, heardAt = s.timestamp, min(heardAt, s.heardAt)
		}
	}
	return end - p.settled.timestamp
}

// settleHistory is called up to the first barrier at which the cluster is current. History outruns
// the serving time, so its gaps are final and its silences are measured in event time.
func (p *producer) settleHistory(watermark, servingTime int64) {
	p.settled, p.unsettled = p.newest, nil
	if p.lastGap != 0 && p.arrivalGap >= max(p.lastGap/resumptionFactor, sameScrapeSpan) && watermark-p.newest.timestamp < laggingWindow {
		return // Its sender has waited for that scrape, so it is live, with a delay.
	}
	p.heardAt = min(p.heardAt, servingTime-(watermark-p.newest.timestamp))
	p.steppedAt = min(p.steppedAt, p.heardAt)
}
