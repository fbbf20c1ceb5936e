package watermark

import "slices"

// A producer has gaps of its own once minRecurringGaps have timed out, each within maxGapDistance milliseconds of the last.
const minRecurringGaps, maxGapDistance = 4, 120_000

// expiredGaps counts the gaps of a producer that were never filled.
type expiredGaps struct {
	lastEnd int64 // event time
	count   uint8
}

func (g *expiredGaps) addGap(end int64) {
	if end-g.lastEnd > maxGapDistance {
		g.count = 0
	}
	g.lastEnd, g.count = end, min(g.count+1, minRecurringGaps)
}

func (p *producer) hasRecurringGaps() bool {
	return p.expiredGaps.count == minRecurringGaps && p.settled.timestamp-p.expiredGaps.lastEnd <= maxGapDistance
}

// getReportedCompleteTime is getCompleteTime, except for a producer with gaps of its own, such as an exporter that
// sets its timestamps. Unless it follows a fault, only the scrapes that are still arriving are then incomplete.
func (p *producer) getReportedCompleteTime(servingTime int64) int64 {
	if !p.hasRecurringGaps() || p.isInterrupted || p.recoveryEnd != 0 || !p.hasBacklog() || !p.hasGap() {
		return p.getCompleteTime()
	}
	// The serving time of a write is that of the barrier before it, hence the margin.
	if index := slices.IndexFunc(p.unsettled, func(s scrape) bool { return servingTime-s.heardAt < 2*batchDeadline }); index >= 0 {
		return p.unsettled[index].timestamp - 1
	}
	return p.newest.timestamp - 1
}
