package known

import (
	"testing"

	"panedb/internal/watermark"
)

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
