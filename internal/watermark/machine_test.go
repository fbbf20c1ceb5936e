package watermark

import (
	"fmt"
	"slices"
	"testing"

	"panedb/internal/longtest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// All times in these scenarios are simulated.

func TestPaneClosesOnceItsScrapesHaveArrived(t *testing.T) {
	t.Parallel()
	for _, maxDelay := range []int64{100, 5 * second} {
		f := newFleet()
		f.addSenders(2000, sender{interval: 20 * second, next: startClock, maxDelay: maxDelay, speed: 50})
		f.run(minute)
		f.resetStatistics()
		f.run(10 * minute)
		t.Logf("delay up to %d ms: panes close within %d ms, %d of %d writes are late", maxDelay, slices.Max(f.closeDelays), f.lateCount, f.savedCount)
		require.Len(t, f.closeDelays, 40)
		require.LessOrEqual(t, slices.Max(f.closeDelays), maxDelay+2*roundTime)
		require.LessOrEqual(t, f.lateCount, f.savedCount/1000)
		require.Equal(t, 2000, f.progress.Producers)
	}
}

func TestSeveralScrapePathsDoNotDelayAPane(t *testing.T) {
	t.Parallel()
	for _, maxDelay := range []int64{500, 5 * second} {
		f := newFleet()
		template := sender{interval: 30 * second, next: startClock, maxDelay: maxDelay, speed: 50}
		f.addSenders(1500, template)
		for index, path := range f.addSenders(300, template) {
			path.id, path.size = uint64(1500+index/3), []uint32{2000, 300, 20}[index%3]
		}
		f.run(4 * minute)
		f.resetStatistics()
		f.run(10 * minute)
		t.Logf("delay up to %d ms: panes close within %d ms, %d of %d writes are late", maxDelay, slices.Max(f.closeDelays), f.lateCount, f.savedCount)
		assert.LessOrEqual(t, slices.Max(f.closeDelays), maxDelay+2*roundTime)
		assert.LessOrEqual(t, f.lateCount, f.savedCount/500)
	}
}

func TestStalledProducersDoNotHoldTheWatermark(t *testing.T) {
	t.Parallel()
	for _, stalledCount := range []int{1, 300, 600, 1000} {
		t.Run(fmt.Sprint(stalledCount), func(t *testing.T) {
			f := newLiveFleet(1000)
			for _, s := range f.senders[:stalledCount] {
				s.resumeAt = f.clock + 8*minute
			}
			f.run(7 * minute)
			require.Equal(t, stalledCount, f.progress.Lagging)
			f.run(3 * minute)
			t.Logf("the watermark's age peaks at %d ms", f.maxAge)
			require.LessOrEqual(t, f.maxAge, 27*second)
			require.Empty(t, f.refusedIDs)
			require.LessOrEqual(t, f.progress.Lagging, 1)
		})
	}
}

func TestLaggingProducersAreCountedForTenMinutes(t *testing.T) {
	t.Parallel()
	f := newLiveFleet(8)
	f.senders[0].end = f.senders[0].next - 1
	f.senders[4].end = f.senders[4].next - 1
	f.run(20 * second)
	f.save(Write{Producer: 4, Timestamp: f.senders[4].next, Samples: scrapeSize, StaleMarkers: scrapeSize})
	f.run(9 * minute)
	request := f.machine.NewRequest(f.getNow(), f.clock)
	lagging, newest := f.trackers[0].ListLagging(request, 10), f.senders[0].next-20*second
	require.Equal(t, []LaggingProducer{{Series: 0, Newest: newest, Interval: 20 * second, LastHeard: lagging[0].LastHeard}}, lagging)
	require.InDelta(t, newest, lagging[0].LastHeard, float64(5*second))
	require.Equal(t, [2]int{7, 1}, [2]int{f.progress.Producers, f.progress.Lagging})
	f.run(2 * minute)
	require.Equal(t, [2]int{6, 0}, [2]int{f.progress.Producers, f.progress.Lagging})
}

func TestSkewedClocksDoNotDragTheWatermark(t *testing.T) {
	t.Parallel()
	for _, skew := range []int64{-hour, -9 * minute, -40 * second, 40 * second, 9 * minute} {
		for _, healthyCount := range []int{0, 1, 100} {
			f := newLiveFleet(max(healthyCount, 1))
			if healthyCount == 0 {
				f.senders[0].end = f.clock
			}
			f.addSenders(1, sender{interval: 15 * second, next: f.clock, skew: skew, speed: 50})
			f.run(15 * minute)
			require.LessOrEqual(t, f.maxAge, 27*second, "skew %d with %d healthy producers", skew, healthyCount)
			require.Less(t, len(f.refusedIDs), 2)
		}
	}
}

func TestSlowClockDelaysANewClusterOnlyBriefly(t *testing.T) {
	t.Parallel()
	f := newFleet()
	f.addSenders(20, sender{interval: 15 * second, next: startClock, speed: 50})
	f.addSenders(1, sender{interval: 15 * second, next: startClock, skew: -hour, speed: 50})
	f.run(minute)
	f.resetStatistics()
	f.run(5 * minute)
	require.LessOrEqual(t, f.maxAge, 16*second)
}

func TestBacklogOfAClusterOutageIsAccepted(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	for _, outage := range []int64{20 * second, 3 * minute, 20 * minute, 2 * hour} {
		f := newLiveFleet(500)
		f.senders[0].end = f.clock // one host is gone for good
		f.addSenders(1, sender{interval: 20 * second, next: f.clock, skew: -5 * minute, speed: 50})
		f.run(20 * second)
		f.stopCluster(outage)
		for _, s := range f.senders {
			s.resumeAt, s.speed = f.clock+f.random.Int64N(minute), 4+f.random.Float64()*100
		}
		f.senders[500].speed = 100
		f.resetStatistics()
		f.run(roundTime)
		recoveryTime := f.runUntil(2*hour, func() bool { return f.getAge() < 30*second })
		f.run(outage / 3)
		t.Logf("outage of %d s: current after %d s, %d of %d writes late", outage/second, recoveryTime/second, f.lateCount, f.savedCount)
		delete(f.refusedIDs, 500)
		require.Empty(t, f.refusedIDs, "outage %d", outage)
		require.Less(t, recoveryTime, outage/3+2*minute)
	}
}

func TestBacklogOfAnUnavailablePartitionIsAccepted(t *testing.T) {
	t.Parallel()
	for _, hidesOutage := range []bool{false, true} {
		f := newLiveFleet(100)
		f.isDown[1], f.hidesOutage = true, hidesOutage
		f.run(4 * minute)
		require.LessOrEqual(t, f.maxAge, 27*second, "the other partitions go on at first")
		f.run(16 * minute)
		f.isDown[1] = false
		f.run(2 * minute)
		require.Empty(t, f.refusedIDs)
		require.Less(t, f.getAge(), 22*second)
	}
}

func TestSendersHave90SecondsToReturnAfterAnyOutage(t *testing.T) {
	t.Parallel()
	for outage := 7 * minute; outage <= 12*minute; outage += 10 * second {
		f := newLiveFleet(8)
		f.stopCluster(outage)
		f.senders[0].resumeAt = f.clock + 90*second
		f.run(20 * second)
		f.machine = NewMachine(f.machine.config, f.machine.State(), f.getNow())
		f.run(3 * minute)
		require.Empty(t, f.refusedIDs, "outage of %d s", outage/second)
		require.Less(t, f.getAge(), 30*second)
	}
}

func TestBacklogIsAcceptedNewestFirst(t *testing.T) {
	t.Parallel()
	for _, outage := range []int64{8 * minute, 12 * minute, hour} {
		f := newLiveFleet(8)
		f.stopCluster(outage)
		reversed := f.senders[0]
		oldest := reversed.next
		reversed.next += outage
		for timestamp := reversed.next - reversed.interval; timestamp >= oldest; timestamp -= reversed.interval {
			f.run(3 * second)
			if timestamp == oldest {
				f.run(minute) // the last block is in backoff
			}
			f.save(Write{Timestamp: timestamp, Samples: scrapeSize})
		}
		f.run(5 * second)
		require.Empty(t, f.refusedIDs, "outage of %d s", outage/second)
		require.Less(t, f.getAge(), 30*second)
	}
}

func TestBacklogIsAcceptedNewestFirstAtTheRateOfTheClock(t *testing.T) {
	t.Parallel()
	f := newLiveFleet(8)
	f.stopCluster(8 * minute)
	reversed := f.senders[0]
	oldest := reversed.next
	reversed.next += 8 * minute
	for timestamp := reversed.next - reversed.interval; timestamp >= oldest; timestamp -= reversed.interval {
		f.run(reversed.interval)
		f.save(Write{Timestamp: timestamp, Samples: scrapeSize})
	}
	require.Empty(t, f.refusedIDs)
}

func TestSlowBacklogIsAcceptedInRandomOrder(t *testing.T) {
	t.Parallel()
	for _, outage := range []int64{20 * minute, 2 * hour} {
		f := newLiveFleet(8)
		f.stopCluster(outage)
		shuffled := f.senders[0]
		oldest := shuffled.next
		shuffled.next += outage
		for _, index := range f.random.Perm(int(outage / shuffled.interval)) {
			f.run(6 * minute * shuffled.interval / outage)
			f.save(Write{Timestamp: oldest + int64(index)*shuffled.interval, Samples: scrapeSize})
		}
		f.run(2 * minute)
		require.Empty(t, f.refusedIDs, "outage of %d s", outage/second)
		require.Less(t, f.getAge(), 30*second)
	}
}

func TestOrdinaryGapsDoNotProlongAnOutage(t *testing.T) {
	t.Parallel()
	for outage, maxRecoveryTime := range map[int64]int64{minute: 10 * second, 11 * minute: 160 * second, 15 * minute: 160 * second, 20 * minute: 160 * second} {
		f := newFleet()
		f.addSenders(60, sender{interval: 5 * second, next: startClock - 15*minute, speed: 50, lateShare: 0.15})
		f.runUntil(hour, func() bool { return f.getAge() < 30*second })
		f.run(second)
		f.stopCluster(outage)
		require.Less(t, f.runUntil(hour, func() bool { return f.getAge() < 30*second }), maxRecoveryTime, "outage of %d s", outage/second)
		f.resetStatistics()
		f.run(10 * minute)
		require.LessOrEqual(t, f.maxAge, 30*second)
	}
}

func TestRepeatedShortOutagesDoNotHoldTheWatermark(t *testing.T) {
	t.Parallel()
	f := newLiveFleet(20)
	f.senders[0].end = f.clock
	for range 40 {
		f.stopCluster(3 * second)
		f.run(30 * second)
	}
	require.LessOrEqual(t, f.maxAge, 30*second)
}

func TestRepeatedShortOutagesDoNotHoldTheWatermarkForARebootedHost(t *testing.T) {
	t.Parallel()
	for _, uptime := range []int64{30 * second, minute, 85 * second} {
		f := newLiveFleet(20)
		f.senders[0].next += 2 * minute
		for end := f.clock + 20*minute; f.clock < end; f.run(uptime) {
			f.stopCluster(3 * second)
		}
		require.LessOrEqual(t, f.maxAge, 30*second, "uptime of %d s", uptime/second)
	}
}

func TestSenderThatNeverCatchesUpIsAbandoned(t *testing.T) {
	t.Parallel()
	f := newLiveFleet(10)
	f.stopCluster(20 * minute)
	f.senders[0].speed = 0.6
	f.run(roundTime)
	require.InDelta(t, lateness+maxHoldTimeout, f.runUntil(hour, func() bool { return f.getAge() < 30*second }), float64(5*second))
	f.run(minute)
	require.Equal(t, map[uint64]bool{0: true}, f.refusedIDs)
}

func TestWatermarkFollowsTheClockWhenTheFleetIsGoneAfterAnOutage(t *testing.T) {
	t.Parallel()
	f := newLiveFleet(10)
	f.senders, f.inFlight = nil, nil
	f.stopCluster(hour)
	// The outage ends with the first barrier, 2 s after the restart.
	require.InDelta(t, maxHoldTimeout+2*second, f.runUntil(hour, func() bool { return f.getAge() <= paneWidth }), float64(second))
}

func TestHistoryFromParallelSendersIsNeverRefused(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	for _, speeds := range [][]float64{{20_000, 20_000}, {50_000, 3_000, 100}, {1_000, 2}, {1_000, 1_000, 1_000, 0.5}} {
		f := newFleet()
		start, end := startClock-48*hour, startClock-47*hour
		for index, speed := range speeds {
			f.addSenders(10, sender{interval: 5 * second, next: start, end: end, speed: speed, credit: 5_000, resumeAt: startClock + int64(index)*second})
		}
		f.runUntil(3*hour, func() bool { return f.senders[len(f.senders)-1].next > end })
		visibleAfter := f.runUntil(hour, func() bool { return f.getWatermark() >= end })
		t.Logf("speeds %v: all visible %d ms after the last write, %d of %d writes late", speeds, visibleAfter, f.lateCount, f.savedCount)
		require.Empty(t, f.refusedIDs, "speeds %v", speeds)
		require.LessOrEqual(t, visibleAfter, 10*second)

		// Users query the history for a while, and then the next part follows.
		f.run(hour)
		require.LessOrEqual(t, f.getWatermark(), end+lateness/2+paneWidth)
		for _, s := range f.senders {
			s.end, s.speed = 0, 20_000
		}
		f.runUntil(hour, func() bool { return f.getAge() < 30*second })
		require.Empty(t, f.refusedIDs, "speeds %v", speeds)
		require.Less(t, f.getAge(), 30*second)
	}
}

func TestHistoryOfOneProducerFromParallelSendersIsNeverRefused(t *testing.T) {
	t.Parallel()
	f := newFleet()
	for _, speed := range []float64{100_000, 300} {
		f.addSenders(1, sender{interval: 15 * second, next: startClock - 3*hour, speed: speed})[0].id = 0
	}
	f.run(3 * minute)
	require.Empty(t, f.refusedIDs)
	require.Less(t, f.getAge(), 30*second)
}

func TestLateSamplesDoNotHoldTheEndOfACatchUp(t *testing.T) {
	t.Parallel()
	f := newFleet()
	f.addSenders(100, sender{interval: 20 * second, next: startClock - hour, speed: 200})
	elapsed := f.runUntil(hour, func() bool {
		s := f.senders[f.random.IntN(100)]
		f.save(Write{Producer: s.id, Timestamp: s.next - s.interval - f.random.Int64N(9*minute), Samples: 1})
		if watermark := f.getWatermark(); watermark != 0 { // a monitor that probes the lateness window
			f.save(Write{Producer: 1000, Timestamp: f.clock, Samples: 1})
			f.save(Write{Producer: 1000, Timestamp: watermark - lateness + second, Samples: 1})
		}
		return f.getAge() < 30*second
	})
	loadTime := hour / (200 - 1)
	require.Less(t, elapsed, loadTime+5*second)
	require.Empty(t, f.refusedIDs)
}

func TestSingleImportedSampleBecomesVisible(t *testing.T) {
	t.Parallel()
	for age, expectedDelay := range map[int64]int64{-second: paneWidth, 0: 5 * second, 2 * minute: 5 * second, 8 * minute: 5 * second, 400 * 24 * hour: 5 * second} {
		f := newFleet()
		f.run(minute)
		require.Zero(t, f.getWatermark(), "a cluster with no samples has no watermark")
		timestamp := f.clock - age
		f.save(Write{Timestamp: timestamp, Samples: 1})
		require.Equal(t, expectedDelay, f.runUntil(hour, func() bool { return f.getWatermark() >= timestamp }), "age %d", age)
		f.run(minute)
		require.Zero(t, f.progress.Lagging, "a producer with no interval is never expected back")
	}
}

func TestSampleImportedAfterARestartBecomesVisible(t *testing.T) {
	t.Parallel()
	f := newFleet()
	f.save(Write{Timestamp: f.clock, Samples: 1})
	f.run(minute)
	f.stopCluster(24 * hour)
	timestamp := f.clock
	f.save(Write{Producer: 1, Timestamp: timestamp, Samples: 1})
	// The first producer may have had an interval of hours, so its sender gets the time to return.
	require.InDelta(t, maxHoldTimeout+2*second, f.runUntil(hour, func() bool { return f.getWatermark() >= timestamp }), float64(second))
}

func TestWatermarkIgnoresAClockJumpThatNoSampleConfirms(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]struct{ clockError, downtime int64 }{
		"15 minutes while running": {clockError: 15 * minute},
		"a year while running":     {clockError: 365 * 24 * hour},
		"a year during a restart":  {clockError: 365 * 24 * hour, downtime: minute},
	} {
		t.Run(name, func(t *testing.T) {
			f := newLiveFleet(10)
			f.clockError = scenario.clockError
			if scenario.downtime != 0 {
				f.stopCluster(scenario.downtime)
			}
			f.run(5 * minute)
			require.InDelta(t, 0, f.getAge(), float64(30*second), "the watermark follows the producers")

			for _, s := range f.senders {
				s.resumeAt, s.next = f.clock+hour, s.next+hour
			}
			f.run(hour)
			require.InDelta(t, 0, f.getAge(), float64(30*second), "the watermark follows the monotonic clock")

			f.run(minute)
			f.clockError = 0
			f.run(minute)
			require.Empty(t, f.refusedIDs)
			require.Less(t, f.getAge(), 30*second)
		})
	}
}

func TestOneSampleConfirmsALongDowntime(t *testing.T) {
	t.Parallel()
	f := newLiveFleet(10)
	f.senders, f.inFlight = nil, nil
	f.stopCluster(30 * 24 * hour)
	f.run(5 * minute)
	require.InDelta(t, 30*24*hour, f.getAge(), float64(30*second))
	f.save(Write{Producer: 100, Timestamp: f.clock, Samples: 1})
	f.run(20 * second)
	require.LessOrEqual(t, f.getAge(), paneWidth)
}

func TestLateScrapeOfAnEndedProducerDoesNotProlongAnOutage(t *testing.T) {
	t.Parallel()
	f := newLiveFleet(8)
	f.stopCluster(20 * minute)
	ended := f.senders[0]
	withheld := ended.next
	ended.next, ended.end = withheld+ended.interval, withheld+minute
	f.run(80 * second)
	f.save(Write{Timestamp: withheld, Samples: scrapeSize})
	f.run(70 * second)
	require.Empty(t, f.refusedIDs)
	require.Less(t, f.getAge(), 30*second)
}
