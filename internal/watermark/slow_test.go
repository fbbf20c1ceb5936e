package watermark

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSlowMinorityTimesOutAfterALongOutage(t *testing.T) {
	t.Parallel()
	for _, outage := range []int64{20 * minute, 2 * hour} {
		for _, speed := range []float64{1, 0.9, 0.6, 0.2} {
			f := newLiveFleet(20)
			f.stopCluster(outage)
			f.senders[0].speed = speed
			f.run(roundTime)
			recoveryTime := f.runUntil(hour, func() bool { return f.getAge() < 30*second })
			require.InDelta(t, lateness+maxHoldTimeout, recoveryTime, float64(minute), "outage of %d s, speed %v", outage/second, speed)
			f.run(2 * minute)
			require.Equal(t, map[uint64]bool{0: true}, f.refusedIDs)
		}
	}
}

func TestSlowMajorityKeepsItsHold(t *testing.T) {
	t.Parallel()
	f := newLiveFleet(10)
	f.stopCluster(20 * minute)
	for _, s := range f.senders[:7] {
		s.speed = 0.3
	}
	f.run(hour)
	require.Empty(t, f.refusedIDs)
}

func TestTimeoutOfASlowProducerKeepsOtherBacklogs(t *testing.T) {
	t.Parallel()
	f := newLiveFleet(8)
	f.addQueueSender(queueSender{id: 100, interval: 5 * second, order: newestFirst, rate: 0.5, backoff: second})
	f.addQueueSender(queueSender{id: 101, interval: 5 * second, rate: 1.2, backoff: second})
	f.run(minute)
	f.stopCluster(25 * minute)
	f.senders[0].speed = 0.2
	f.run(roundTime)
	require.Less(t, f.runUntil(3*hour, f.hasDrained), 3*hour)
	require.Equal(t, map[uint64]bool{0: true}, f.refusedIDs)
	require.LessOrEqual(t, f.getAge(), 30*second)
}

func TestSlowProducerHoldsTheWatermarkOnlyDuringAShortFault(t *testing.T) {
	t.Parallel()
	f := newLiveFleet(20)
	f.addSenders(1, sender{interval: second, speed: 0.1})[0].next = f.clock - 535*second
	f.run(32 * second)
	f.stopCluster(5 * second)
	f.run(maxHoldTimeout + 5*second)
	f.maxAge = 0
	f.run(20 * minute)
	require.LessOrEqual(t, f.maxAge, 30*second)
}

// As with cAdvisor, each container has its own timestamp, up to 10 s before the scrape.
func TestDelayedScrapesWithSeveralTimestampsAreNoBacklog(t *testing.T) {
	t.Parallel()
	for _, delay := range []int64{3 * minute, 7 * minute, 8 * minute} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			f := newLiveFleet(20)
			for scrapeIndex := range 120 {
				f.save(Write{Producer: 100, Timestamp: f.clock - delay, Samples: 1})
				for range 12 {
					f.save(Write{Producer: 100, Timestamp: f.clock - delay - f.random.Int64N(10*second), Samples: 5})
				}
				if scrapeIndex == 4 {
					f.machine.recordFault(f.getNow())
				}
				if scrapeIndex == 12 {
					f.maxAge = 0
				}
				f.run(15 * second)
			}
			require.Empty(t, f.refusedIDs)
			require.LessOrEqual(t, f.maxAge, 30*second)
		})
	}
}

// The producer is 9 minutes behind, and sends at half the clock's rate.
func TestProducerThatWasFallingBehindBeforeAShortFaultHoldsNothing(t *testing.T) {
	t.Parallel()
	f := newLiveFleet(8)
	f.addSenders(1, sender{interval: 5 * second, speed: 0.5})[0].next = f.clock - 8*minute
	f.run(3 * minute)
	f.machine.recordFault(f.getNow())
	f.run(10 * minute)
	require.LessOrEqual(t, f.maxAge, 30*second)
}

// It is 9 minutes behind when a short fault comes, and writes are fast.
func TestMajorityThatKeepsFallingBehindTimesOut(t *testing.T) {
	t.Parallel()
	f := newLiveFleet(3)
	for _, s := range f.addSenders(7, sender{interval: 5 * second, speed: 0.9}) {
		s.next = f.clock - 9*minute
	}
	f.run(2 * minute)
	f.stopCluster(5 * second)
	f.run(hour)
	require.LessOrEqual(t, f.getAge(), 30*second)
}
