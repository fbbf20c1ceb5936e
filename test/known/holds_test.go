package known

import "testing"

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
