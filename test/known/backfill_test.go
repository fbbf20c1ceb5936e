package known

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A backfill, at twice the clock's rate, starts where the current samples of its producer do.
// The alerts of a producer that is listed as behind wait.
func TestBackfillFromAProducersFirstScrapeCountsAsALaggingQueue(t *testing.T) {
	p := newSimulatedPartition()
	p.addScrapes(1, 0, 20*minute)
	p.runUntil(8 * minute)
	behind, _ := p.tracker.ListBehind(uint64(p.now - second))
	require.Empty(t, behind)
	for offset := int64(0); offset < 4*minute; offset += scrapeInterval {
		p.addScrape(1, 2*offset, 8*minute+offset)
		p.addScrape(1, 2*offset+scrapeInterval, 8*minute+offset)
	}
	p.runUntil(11 * minute)
	behind, _ = p.tracker.ListBehind(uint64(p.now - second))
	expectBug(t, 0, 1, len(behind))
}

// A backfill of the last 8 minutes, at twice the clock's rate, has the labels of a current producer.
// The alerts of a producer that is listed as behind wait.
func TestRecentBackfillCountsAsALaggingQueue(t *testing.T) {
	p := newSimulatedPartition()
	p.addScrapes(1, 0, 20*minute)
	p.runUntil(10 * minute)
	behind, _ := p.tracker.ListBehind(uint64(p.now - second))
	require.Empty(t, behind)
	for offset := int64(0); offset < 4*minute; offset += scrapeInterval {
		p.addScrape(1, 2*minute+2*offset, 10*minute+offset)
		p.addScrape(1, 2*minute+2*offset+scrapeInterval, 10*minute+offset)
	}
	p.runUntil(13 * minute)
	behind, _ = p.tracker.ListBehind(uint64(p.now - second))
	expectBug(t, 0, 1, len(behind))
}
