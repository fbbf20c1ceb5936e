package known

import (
	"testing"

	"panedb/internal/watermark"
)

// One producer of four is 9 minutes behind and sends at half the clock's rate when a node is lost.
func TestSlowProducerHoldsTheWatermarkAfterAFault(t *testing.T) {
	p := newSimulatedPartition()
	for producer := range uint64(3) {
		p.addScrapes(producer, 0, 15*minute)
	}
	for offset := int64(0); offset < 3*minute; offset += scrapeInterval {
		p.addScrape(3, offset, 9*minute+2*offset)
	}
	p.lostMemberAt = 10 * minute
	expectBug(t, true, false, p.isCurrentAt(p.lostMemberAt+95*second))
}

// The cluster is down for 3 s in every 33 s, and the only producer delivers every scrape.
func TestRepeatedShortOutagesHoldTheWatermarkOfACurrentFleet(t *testing.T) {
	p := newSimulatedPartition()
	p.addScrapes(1, 0, 30*minute)
	for index := range int64(40) {
		start := minute + index*33*second
		p.simulateOutage(start, start+3*second)
	}
	expectBug(t, true, false, p.isCurrentAt(p.now+30*second))
}

// One request gets 503 every 5 s, and all other writes succeed.
func TestOneRefusedRequestStopsTheWatermark(t *testing.T) {
	p := newSimulatedPartition()
	p.addScrapes(1, 0, 20*minute)
	for now := minute; now < 15*minute; now += scrapeInterval {
		p.runUntil(now)
		p.refusals = watermark.Refusals{IsRecent: true, Duration: now - minute}
	}
	expectBug(t, true, false, p.isCurrentAt(15*minute))
}

// The second producer sends every 3 minutes, on schedule, with timestamps that are 9 minutes old.
func TestDelayedProducerWithALongIntervalHoldsTheWatermarkAfterAFault(t *testing.T) {
	p := newSimulatedPartition()
	p.addScrapes(1, 0, 30*minute)
	for index := range int64(13) {
		scrapedAt := (index - 6) * 3 * minute
		p.addScrape(2, scrapedAt, max(scrapedAt+9*minute, index*second))
	}
	p.lostMemberAt = 150 * second
	isAlwaysCurrent := true
	for now := 5 * minute; now < 8*minute; now += second {
		isAlwaysCurrent = p.isCurrentAt(now) && isAlwaysCurrent
	}
	expectBug(t, true, false, isAlwaysCurrent)
}
