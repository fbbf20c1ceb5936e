package known

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// Each scrape of the second producer arrives whole, 45 s late, with timestamps of up to 10 s before it.
// Its alerts wait for CompleteThrough.
func TestDeliveredScrapesWithSeveralTimestampsCountAsIncomplete(t *testing.T) {
	p, random := newSimulatedPartition(), rand.New(rand.NewPCG(1, 1))
	p.addScrapes(1, 0, 10*minute)
	for scrapedAt := minute; scrapedAt < 10*minute; scrapedAt += 15 * second {
		p.addScrape(2, scrapedAt, scrapedAt+45*second)
		for range 12 {
			p.addScrape(2, scrapedAt-random.Int64N(10*second), scrapedAt+45*second)
		}
	}
	p.runUntil(8 * minute)
	behind, _ := p.tracker.ListBehind(uint64(p.now - second))
	require.Len(t, behind, 1)
	t.Logf("complete through %d s ago", (startClock+p.now-behind[0].CompleteThrough)/second)
	expectBug(t, true, false, behind[0].CompleteThrough >= startClock+p.now-(45+15+10)*second)
}
