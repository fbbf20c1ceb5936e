package watermark

import (
	"cmp"
	"slices"
)

// A sender's parallel queues deliver a backlog in any order, so a producer's newest sample does not
// show how much has arrived. This file finds the gaps: scrapes that are missing, or smaller than the
// one before. An exporter has gaps of its own too, so each one is given up after a timeout.

// maxUnsettledScrapes bounds the scrapes remembered after a gap. Forgetting one adds a gap, which
// costs a timeout and never a sample.
const maxUnsettledScrapes = 256

// minBacklogScrapes is the number of consecutive late scrapes that chance does not explain.
const minBacklogScrapes = 8

// maxLongGapWriteCount doubles a share of 1 ms to over any timeout.
const maxLongGapWriteCount = 17

// maxExporterTimestampAge is how far an exporter's own timestamps, such as cAdvisor's, precede their scrape.
const maxExporterTimestampAge = 20_000

// scrape counts the saved samples of one producer within sameScrapeSpan of timestamp.
type scrape struct {
	timestamp    int64
	heardAt      int64  // serving time of the last write; in producer.settled, also of the last one into a long gap
	awaitedSince int64  // serving time at which the timeout of a gap that ends with this scrape starts
	samples      uint32 // stale markers included
	staleMarkers uint32
}

func (s *scrape) add(write Write, servingTime int64) {
	s.samples += write.Samples
	s.staleMarkers += write.StaleMarkers
	s.heardAt = servingTime
}

// isContiguous reports whether nothing is missing from p.settled up to and including next. A series
// that ends leaves a stale marker, so a whole scrape has a sample for each live series before it.
func (p *producer) isContiguous(next scrape) bool {
	gap := next.timestamp - p.settled.timestamp
	return gap == 0 || (gap <= int64(p.interval)*3/2 && next.samples >= p.settled.samples-p.settled.staleMarkers)
}

func (p *producer) hasGap() bool { return len(p.unsettled) > 0 || !p.isContiguous(p.newest) }

func (p *producer) hasBacklog() bool { return p.settled.timestamp < p.backlogEnd }

// extendBacklog records that the samples up to clock were delayed by up to delay. A sender in
// exponential backoff retries within about twice that.
func (p *producer) extendBacklog(clock, delay int64) {
	timeout := int32(min(2*(delay+batchDeadline), silenceTimeout))
	if !p.hasBacklog() || timeout > p.retryTimeout {
		p.retryTimeout = timeout
	}
	p.backlogEnd = clock
}

// retireNewest is called before a newer scrape replaces p.newest.
func (p *producer) retireNewest() {
	if count := len(p.unsettled); count == maxUnsettledScrapes {
		p.newest.awaitedSince = p.unsettled[count-1].awaitedSince // It replaces that scrape, and ends its gap.
	}
	if p.hasGap() {
		p.insertUnsettled(len(p.unsettled), p.newest)
	} else {
		p.settled = p.newest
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
		return
	}
	index, _ := slices.BinarySearchFunc(p.unsettled, write.Timestamp-sameScrapeSpan+1,
		func(s scrape, timestamp int64) int { return cmp.Compare(s.timestamp, timestamp) })
	if !p.isPartOfNewestScrape(write, servingTime) {
		p.extendGapTimeouts(write, servingTime, p.isInLongGap(write.Timestamp))
	}
	if index < len(p.unsettled) && p.unsettled[index].timestamp < write.Timestamp+sameScrapeSpan {
		p.unsettled[index].add(write, servingTime)
	} else {
		start, next := p.settled.timestamp, p.newest
		if index > 0 {
			start = p.unsettled[index-1].timestamp
		}
		if index < len(p.unsettled) {
			next = p.unsettled[index]
		}
		p.splitGap(start, write.Timestamp, next.timestamp)
		inserted := scrape{timestamp: write.Timestamp, awaitedSince: next.awaitedSince}
		inserted.add(write, servingTime)
		p.insertUnsettled(index, inserted)
	}
	p.settleScrapes(servingTime)
}

// isPartOfNewestScrape reports whether write may come from an exporter that sets its own timestamps.
// Such writes arrive with every scrape, so they do not show that a backlog is in transit.
func (p *producer) isPartOfNewestScrape(write Write, servingTime int64) bool {
	return p.newest.timestamp-write.Timestamp <= maxExporterTimestampAge && servingTime-p.newest.heardAt < batchDeadline
}

// extendGapTimeouts is called before a write is added to a scrape of a backlog. It restores part of
// the timeout of every gap, by the write's share of one period:
//
//   - Ordinary late scrapes leave no long gap, so each consecutive write into one doubles the share.
//     That covers a backlog of any rate that arrives newest first or series by series.
//   - Otherwise only what exceeds half the clock's rate counts, twice. That covers any order at the
//     clock's rate, and leaves out most ordinary late scrapes.
func (p *producer) extendGapTimeouts(write Write, servingTime int64, isInLongGap bool) {
	if write.Timestamp > p.backlogEnd {
		return
	}
	scrapeSize := int64(max(p.settled.samples-p.settled.staleMarkers, write.Samples))
	credit := (p.getPeriod()*int64(write.Samples) + scrapeSize - 1) / scrapeSize
	if isInLongGap {
		p.longGapWriteCount = min(p.longGapWriteCount+1, maxLongGapWriteCount)
		p.hasOwnGap = p.hasOwnGap && p.longGapWriteCount < minBacklogScrapes
		credit <<= p.longGapWriteCount
		p.heardAt, p.settled.heardAt, p.creditedAt = min(p.heardAt+credit, servingTime), servingTime, servingTime
	} else {
		p.longGapWriteCount = 0
		uncredited := min(servingTime-cmp.Or(p.creditedAt, servingTime), 2*p.getPeriod())
		p.creditedAt = servingTime - max(uncredited-2*credit, 0)
		credit = max(2*credit-uncredited, 0)
	}
	p.updateScrapes(func(s *scrape) { s.awaitedSince = min(s.awaitedSince+credit, servingTime) })
}

// isInLongGap reports whether timestamp is in a gap of over minBacklogScrapes. That includes the
// scrapes that are incomplete, and those that have filled it newest first.
func (p *producer) isInLongGap(timestamp int64) bool {
	start, end, filledCount := p.settled.timestamp, p.newest.timestamp, int64(0)
	for index, s := range p.unsettled {
		if s.samples < p.settled.samples-p.settled.staleMarkers {
			continue
		}
		if s.timestamp < timestamp+sameScrapeSpan {
			start = s.timestamp
			continue
		}
		end = s.timestamp
		for later := p.unsettled[index:]; len(later) > 1 && later[0].heardAt > later[1].heardAt; later = later[1:] {
			filledCount++
		}
		break
	}
	return end-start > (minBacklogScrapes-filledCount)*p.getPeriod()
}

// wasQueued reports whether timestamp had passed when the last run of incomplete scrapes began to arrive; outages since then
// add their length. The first series of a backlog ends there, unlike the scrapes of a producer that has dropped series.
func (p *producer) wasQueued(timestamp, servingTime int64) bool {
	runStart := servingTime
	for _, s := range slices.Backward(p.unsettled) {
		if s.samples >= p.settled.samples-p.settled.staleMarkers {
			break
		}
		runStart = s.heardAt
	}
	return timestamp <= p.lastHeard-(servingTime-runStart)
}

// hasOwnExpiringGap reports whether another timeout of the oldest gap would hold the watermark, although the producer is
// current and no backlog has begun to fill the gap, as after the reboot of its host. It must not follow an outage,
// unless the Tracker isMostlyServing. A backlog for it still extends the timeout by arriving.
func (p *producer) hasOwnExpiringGap(request Request, servingTime int64, isMostlyServing bool) bool {
	if p.longGapWriteCount > 0 && len(p.unsettled) > 0 && p.settled.heardAt >= p.unsettled[0].heardAt {
		return false
	}
	hold := request.getRefusalLimit(p.settled.timestamp)
	isOwn := (p.recoveryEnd == 0 && request.ServingFor >= maxHoldTimeout) || (isMostlyServing && hold >= request.Clock)
	return isOwn && p.getSilence(servingTime) < batchDeadline && hold < request.Clock+maxHoldTimeout && p.getDueTime() >= request.Clock-maxBarrierGap
}

// restartGapTimeouts is called for a fault at faultTime. No fault keeps a gap open for over
// maxFaultHold after the backlog last made progress.
func (p *producer) restartGapTimeouts(faultTime int64) {
	p.creditedAt = 0
	p.updateScrapes(func(s *scrape) {
		s.awaitedSince = max(s.awaitedSince, min(faultTime, max(s.heardAt, p.settled.heardAt)+maxFaultHold-maxHoldTimeout-p.getPeriod()))
	})
}

func (p *producer) updateScrapes(update func(*scrape)) {
	for index := range p.unsettled {
		update(&p.unsettled[index])
	}
	update(&p.newest)
}

// settleScrapes moves p.settled over contiguous scrapes, and over gaps that have timed out.
func (p *producer) settleScrapes(servingTime int64) {
	for len(p.unsettled) > 0 {
		next := p.unsettled[0]
		if !p.isContiguous(next) {
			if !p.hasTimedOut(next, servingTime) {
				return
			}
			p.recordExpiredGap(next)
		}
		p.settled, p.unsettled = next, p.unsettled[1:]
		if len(p.unsettled) == 0 {
			p.unsettled = nil
		}
	}
	if p.settled.timestamp != p.newest.timestamp && p.hasTimedOut(p.newest, servingTime) {
		p.settled = p.newest
	}
}

// settleHistory is called up to the first barrier at which the cluster is current. History outruns
// the serving time, so its gaps are final and its silences are measured in event time.
func (p *producer) settleHistory(watermark, servingTime int64) {
	p.settled, p.unsettled = p.newest, nil
	p.heardAt = min(p.heardAt, servingTime-(watermark-p.newest.timestamp))
}

func (p *producer) hasTimedOut(next scrape, servingTime int64) bool {
	if p.hasBacklog() {
		// The serving time of a write is that of the barrier before it, hence the margin.
		return servingTime-next.awaitedSince >= int64(p.retryTimeout)+batchDeadline
	}
	return servingTime-next.awaitedSince >= 2*batchDeadline
}

// getCompleteTime returns the timestamp up to which all expected samples have arrived.
func (p *producer) getCompleteTime() int64 {
	switch {
	case p.hasBacklog() && p.hasGap():
		next := p.newest
		if len(p.unsettled) > 0 {
			next = p.unsettled[0]
		}
		return min(p.settled.timestamp+int64(p.interval), next.timestamp) - 1
	case !p.isExpected():
		return Unbounded
	case p.hasBacklog():
		return p.newest.timestamp + int64(p.interval) - 1
	}
	return p.getDueTime() - 1
}
