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

// scrape counts the saved samples of one producer within sameScrapeSpan of timestamp.
type scrape struct {
	timestamp    int64
	heardAt      int64  // serving time of the last write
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
	if index < len(p.unsettled) && p.unsettled[index].timestamp < write.Timestamp+sameScrapeSpan {
		// The parts of a scrape that arrive together count once.
		if servingTime-p.unsettled[index].heardAt > batchDeadline {
			p.extendGapTimeouts(write.Timestamp, servingTime)
		}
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
		p.extendGapTimeouts(write.Timestamp, servingTime)
	}
	p.settleScrapes(servingTime)
}

// extendGapTimeouts is called for a write to an older scrape at timestamp. Each scrape of a backlog
// gives every gap one more period, up to its whole timeout. A backlog that arrives as fast as it was
// produced thus keeps them open in any order, and a producer's few ordinary late scrapes do not.
func (p *producer) extendGapTimeouts(timestamp, servingTime int64) {
	if timestamp > p.backlogEnd {
		return
	}
	extendTimeout := func(s *scrape) { s.awaitedSince = min(s.awaitedSince+p.getPeriod(), servingTime) }
	for index := range p.unsettled {
		extendTimeout(&p.unsettled[index])
	}
	extendTimeout(&p.newest)
}

// settleScrapes moves p.settled over contiguous scrapes, and over gaps that have timed out.
func (p *producer) settleScrapes(servingTime int64) {
	for len(p.unsettled) > 0 {
		next := p.unsettled[0]
		if !p.isContiguous(next) && !p.hasTimedOut(next, servingTime) {
			return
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

// settleHistory is called at the barriers of a cluster that has never been current. History outruns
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
