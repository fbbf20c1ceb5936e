package watermark

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// runWithRateLimit marks the producers from firstID on every second, as a node does.
func (f *fleet) runWithRateLimit(duration int64, firstID uint64, exemptThrough int64) {
	for range duration / second {
		for index := range f.trackers {
			f.trackers[index].MarkRateLimited(func(series uint64) bool { return series >= firstID }, exemptThrough)
		}
		f.run(second)
	}
}

func TestRateLimitedMajorityDoesNotHoldTheWatermark(t *testing.T) {
	t.Parallel()
	for interval, speed := range map[int64]float64{3 * second: 0.4, 15 * second: 0.8} {
		f := newLiveFleet(4)
		limited := f.addSenders(12, sender{interval: interval, next: f.clock, speed: 100})
		f.run(2 * minute)
		for _, s := range limited {
			s.speed = speed
		}
		f.runWithRateLimit(90*minute, 4, 0)
		require.LessOrEqual(t, f.maxAge, 30*second, "interval of %d s", interval/second)
		require.Len(t, f.refusedIDs, len(limited), "a sender that stays over its rate ends up too late")
	}
}

// The current scrapes get 503 for the rate, while the backlog is exempt.
func TestRateLimitedProducerKeepsTheHoldOfAnOutage(t *testing.T) {
	t.Parallel()
	for order := range deliveryOrderCount {
		f := newLiveFleet(4)
		f.addQueueSender(queueSender{id: 100, interval: 5 * second, order: order, rate: 2, backoff: 30 * second})
		f.run(2 * minute)
		f.runWithRateLimit(minute, 4, 0)
		f.stopCluster(12 * minute)
		f.runWithRateLimit(20*minute, 4, f.clock)
		require.True(t, f.hasDrained())
		require.Empty(t, f.refusedIDs, "order %d", order)
	}
}

func TestRateLimitedHistoryIsAccepted(t *testing.T) {
	t.Parallel()
	f := newFleet()
	f.addSenders(4, sender{interval: 15 * second, next: startClock, speed: 100})
	f.addSenders(1, sender{interval: 15 * second, next: startClock - hour, speed: 20})
	f.runWithRateLimit(10*minute, 4, 0)
	require.Empty(t, f.refusedIDs)
	require.LessOrEqual(t, f.getAge(), 30*second)
}
