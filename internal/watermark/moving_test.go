package watermark

import (
	"math/rand/v2"
	"testing"

	"panedb/internal/longtest"

	"github.com/stretchr/testify/require"
)

// newMovingFleet models the load of test/faults. Besides late scrapes, it has five hosts without the partition label.
// They share one producer, and each moves to a random one of 64 partitions every 5 minutes, without stale markers.
func newMovingFleet(seed uint64) *fleet {
	f := newLiveFleet(4)
	f.random = rand.New(rand.NewPCG(seed, 2))
	for _, s := range f.addSenders(15, sender{interval: 5 * second, next: f.clock, speed: 10_000, lateShare: 0.17, size: 2})[:5] {
		s.moveInterval = 5 * minute
	}
	f.run(15 * minute)
	return f
}

func (f *fleet) measureRecoveryTime() int64 {
	return f.runUntil(hour, func() bool { return f.getAge() <= catchUpAge })
}

// As in test/faults, the next fault follows as soon as the watermark is current.
func TestWatermarkRecoversFromEachOfAnHourOfFaults(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	for seed := range uint64(*backlogSeedCount / 20) {
		f := newMovingFleet(seed)
		for end := f.clock + hour; f.clock < end; {
			f.injectShortFault()
			for range 12 + f.random.IntN(18) {
				f.refusals.RecordRefusal(RequestKey{ContentLength: f.clock}, 0, f.getNow(), f.getNow())
				f.run(second)
			}
			f.run(pickRandom(f.random, 2*second, 22*second))
			require.Less(t, f.measureRecoveryTime(), 3*minute, "seed %d", seed)
		}
	}
}

// A producer can return at the end of its time, with a gap.
func TestWatermarkRecoversFromALongOutageWithinTwoTimeouts(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{0, 1, 2, 3, 12, 35, 36, 59} { // The last four have shown a bug.
		f := newMovingFleet(seed)
		f.stopCluster(12 * minute)
		require.LessOrEqual(t, f.measureRecoveryTime(), int64(maxHoldTimeout+maxGapTimeout), "seed %d", seed)
	}
}

func TestOldWatermarkNamesItsWaitAndItsProducer(t *testing.T) {
	t.Parallel()
	f := newLiveFleet(4)
	s := f.addQueueSender(queueSender{id: 100, interval: 5 * second, order: newestFirst, rate: 2, backoff: second})
	f.run(minute)
	lastSaved := s.next - s.interval
	f.isDown[0] = true
	f.run(15 * minute)
	require.Equal(t, WaitPartitions, f.machine.GetWait())
	f.isDown[0] = false
	f.run(minute)
	require.Equal(t, WaitSenders, f.machine.GetWait())
	f.run(2 * minute)
	require.Equal(t, WaitBacklog, f.machine.GetWait())
	listed := f.trackers[0].ListLagging(Request{Watermark: f.getWatermark(), Lateness: lateness}, 10)
	require.Len(t, listed, 1)
	require.Equal(t, lastSaved, listed[0].AwaitedAfter)
	f.requireRecovery(t)
	require.Equal(t, WaitScrapes, f.machine.GetWait())
}
