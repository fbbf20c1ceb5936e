package watermark

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
)

// runOutageAfterPause stops the cluster once a sender has delivered scrapeCount scrapes after a pause
// of its own, which is within the lateness window. It reports whether any sample is refused.
func runOutageAfterPause(scrapeCount, outage int64, rate float64, hasEarlierFault bool) (isRefused bool) {
	const pause = 570 * second
	f := newLiveFleet(4)
	s := f.addQueueSender(queueSender{id: 100, interval: 5 * second, rate: rate, backoff: minute})
	f.run(2 * minute)
	s.retryAt = f.clock + pause
	if f.run(pause / 2); hasEarlierFault {
		f.stopCluster(3 * second)
	}
	end := s.queue[0].Timestamp + scrapeCount*s.interval
	f.runUntil(hour, func() bool { return s.queue[0].Timestamp >= end })
	f.stopCluster(outage)
	f.run(20 * minute)
	return len(f.refusedIDs) > 0
}

func TestSenderThatHasJustResumedCatchesUpAfterAnOutage(t *testing.T) {
	t.Parallel()
	for _, scrapeCount := range []int64{2, 3, 8} {
		for _, outage := range []int64{20 * second, 150 * second, 12 * minute} {
			for _, rate := range []float64{1.05, 2} {
				for _, hasEarlierFault := range []bool{false, true} {
					assert.False(t, runOutageAfterPause(scrapeCount, outage, rate, hasEarlierFault),
						"%d scrapes, outage of %d s, rate %v, earlier fault %t", scrapeCount, outage/second, rate, hasEarlierFault)
				}
			}
		}
	}
}

// An expected failure: no sample must be refused.
func TestSenderThatHasResumedWithOneScrapeIsRefusedAfterAnOutage(t *testing.T) {
	t.Parallel()
	assert.True(t, runOutageAfterPause(1, 150*second, 1.05, false))
}

// An expected failure: no sample must be refused at either interval.
func TestUnorderedBacklogOfInfrequentScrapesIsRefused(t *testing.T) {
	t.Parallel()
	for interval, isRefused := range map[int64]bool{2 * minute: false, 4 * minute: true} {
		refusedCount := 0
		for phase := range int64(40) {
			f := newLiveFleet(4)
			f.addQueueSender(queueSender{id: 100, interval: interval, order: randomOrder, rate: 1.1, backoff: 5 * second})
			f.random = rand.New(rand.NewPCG(uint64(phase), 4))
			f.run(15*minute + phase*6*second)
			f.stopCluster(12 * minute)
			f.run(10 * minute)
			refusedCount += len(f.refusedIDs)
		}
		t.Logf("interval of %d s: %d of 40 senders are refused", interval/second, refusedCount)
		assert.Equal(t, isRefused, refusedCount > 0, "interval of %d s", interval/second)
	}
}
