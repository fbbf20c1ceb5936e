package watermark

import "cmp"

// A producer has gaps of its own once minRecurringGaps have timed out, each within maxGapDistance milliseconds of the last.
const minRecurringGaps, maxGapDistance = 4, 120_000

// expiredGaps describes the consecutive short gaps of a producer that were never filled.
type expiredGaps struct {
	lastEnd    int64  // event time
	maxLength  int32  // between the timestamps of the scrapes around a gap
	minSamples uint32 // in a scrape that ended a gap
	count      uint8
}

// recordExpiredGap is called before next replaces p.settled. A gap of over a period, beyond what an
// exporter's timestamps explain, is a downtime, which says nothing about the next gap.
func (p *producer) recordExpiredGap(next scrape) {
	gaps, length := &p.expiredGaps, next.timestamp-p.settled.timestamp
	if next.timestamp-gaps.lastEnd > maxGapDistance {
		*gaps = expiredGaps{}
	}
	gaps.lastEnd = next.timestamp
	if length <= p.getPeriod()+maxExporterTimestampAge {
		gaps.count = min(gaps.count+1, minRecurringGaps)
		gaps.maxLength, gaps.minSamples = max(gaps.maxLength, int32(length)), min(cmp.Or(gaps.minSamples, next.samples), next.samples)
	}
}

func (p *producer) hasRecurringGaps() bool {
	return p.expiredGaps.count == minRecurringGaps && p.settled.timestamp-p.expiredGaps.lastEnd <= maxGapDistance
}

// getReportedCompleteTime is getCompleteTime, except for a producer with gaps of its own, such as an exporter that sets
// its timestamps. Unless it follows a fault, a gap that is no larger than those counts only while its scrape is arriving.
func (p *producer) getReportedCompleteTime(servingTime int64) int64 {
	if !p.hasRecurringGaps() || p.isInterrupted || p.recoveryEnd != 0 || !p.hasDelayedSamples() || !p.hasGap() {
		return p.getCompleteTime()
	}
	maxLength, previous := max(int64(p.expiredGaps.maxLength), p.getPeriod())*3/2, p.settled.timestamp
	for index := 0; ; index++ {
		next := p.newest
		if index < len(p.unsettled) {
			next = p.unsettled[index]
		}
		if next.timestamp-previous > maxLength {
			return previous + int64(p.interval) - 1
		}
		// The serving time of a write is that of the barrier before it, hence the margin.
		if index == len(p.unsettled) || next.samples < p.expiredGaps.minSamples || servingTime-next.heardAt < 2*batchDeadline {
			return next.timestamp - 1
		}
		previous = next.timestamp
	}
}

// getCompleteTime returns the timestamp up to which all expected samples have arrived.
func (p *producer) getCompleteTime() int64 {
	switch {
	case p.hasDelayedSamples() && p.hasGap():
		next := p.newest
		if len(p.unsettled) > 0 {
			next = p.unsettled[0]
		}
		return min(p.settled.timestamp+int64(p.interval), next.timestamp) - 1
	case !p.isExpected():
		return Unbounded
	case p.hasDelayedSamples():
		return p.newest.timestamp + int64(p.interval) - 1
	}
	return p.getDueTime() - 1
}

// hasDelayedSamples reports whether a gap may be filled: it is part of a backlog, or the producer was lagging.
func (p *producer) hasDelayedSamples() bool {
	return p.settled.timestamp < max(p.backlogEnd, p.laggingEnd)
}
