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

// The second producer is 3 minutes late and misses one scrape. There is one momentary fault each minute, such as a 503.
func TestRecurringFaultsHoldTheWatermarkForTheGapOfADelayedProducer(t *testing.T) {
	p := newSimulatedPartition()
	p.addScrapes(1, 0, 20*minute)
	for scrapedAt := int64(0); scrapedAt < 20*minute; scrapedAt += scrapeInterval {
		if scrapedAt != 2*minute {
			p.addScrape(2, scrapedAt, scrapedAt+3*minute)
		}
	}
	for p.lostMemberAt = 5*minute + 20*second; p.lostMemberAt < 13*minute; p.lostMemberAt += minute {
		p.runUntil(p.lostMemberAt + second)
	}
	expectBug(t, true, false, p.isCurrentAt(13*minute))
}

// The second producer has an interval of 60 s and a delay of 540 s. Its next scrape is 10 s after the last,
// and its sender retries 90 s after an outage of 20 s.
func TestOffScheduleScrapeOfADelayedProducerIsRefusedAfterAShortFault(t *testing.T) {
	p := newSimulatedPartition()
	p.addScrapes(1, 0, 20*minute)
	for scrapedAt := int64(0); scrapedAt <= 5*minute; scrapedAt += minute {
		p.addScrape(2, scrapedAt, scrapedAt+9*minute)
	}
	p.addScrape(2, 5*minute+10*second, 14*minute+115*second)
	p.simulateOutage(14*minute+5*second, 14*minute+25*second)
	p.runUntil(17 * minute)
	expectBug(t, 0, 1, p.refusedCount)
}

// The rest of senders/06. The first producer sends Unix seconds as milliseconds, and 20 current ones follow.
func TestFirstSenderThatNeverCatchesUpHoldsANewCluster(t *testing.T) {
	p := newSimulatedPartition()
	for sentAt := int64(0); sentAt < 15*minute; sentAt += 15 * second {
		p.addScrape(0, (startClock+sentAt)/second-startClock, sentAt)
	}
	for producer := range uint64(20) {
		p.addScrapes(1+producer, 10*second, 15*minute)
	}
	expectBug(t, true, false, p.isCurrentAt(15*minute))
}
