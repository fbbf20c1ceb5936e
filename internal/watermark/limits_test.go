package watermark

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Each test shows a limit that journal/watermark-limits.md proves.

// Its only URL is a node that is down for 12 minutes.
func TestSenderThatOutlastsItsTimeToReturnIsRefused(t *testing.T) {
	t.Parallel()
	for downtime, refusedCount := range map[int64]int{9 * minute: 0, 12 * minute: 1} {
		f := newLiveFleet(8)
		f.senders[0].resumeAt = f.clock + downtime
		f.machine.recordFault(f.getNow())
		f.run(15 * minute)
		require.Len(t, f.refusedIDs, refusedCount)
		require.LessOrEqual(t, f.maxAge, 30*second)
	}
}

func TestUnseenSeriesHasOnlyTheTimeToReturn(t *testing.T) {
	t.Parallel()
	for delay, refusedCount := range map[int64]int{90 * second: 0, 2 * minute: 1} {
		f := newLiveFleet(8)
		write := Write{Producer: 0, Series: 1000, Timestamp: f.clock + minute, Samples: 1}
		f.stopCluster(20 * minute)
		f.run(delay)
		f.save(write)
		require.Len(t, f.refusedIDs, refusedCount)
	}
}

// A sender is cut off from a healthy cluster for 575 s, and one of its two queues retries later.
func TestQueueThatRetriesOutsideTheWindowIsRefused(t *testing.T) {
	t.Parallel()
	for backoff, refusedCount := range map[int64]int{20 * second: 0, minute: 1} {
		f := newLiveFleet(8)
		queues := f.addSenders(2, sender{interval: 5 * second, next: f.clock, speed: 100})
		queues[1].id, queues[1].next = queues[0].id, queues[0].next
		f.run(minute)
		queues[0].resumeAt, queues[1].resumeAt = f.clock+575*second, f.clock+575*second+backoff
		f.run(15 * minute)
		require.Len(t, f.refusedIDs, refusedCount)
		require.LessOrEqual(t, f.maxAge, 30*second)
	}
}

// sendScrapeAfterOutage has a producer with an interval of 60 s and a delay of 540 s. Its next scrape is step after the last.
func sendScrapeAfterOutage(step, outage, backoff int64, isPartial bool) (isRefused bool) {
	f := newLiveFleet(8)
	for range 6 {
		f.run(minute)
		f.save(Write{Producer: 100, Timestamp: f.clock - 9*minute, Samples: 1})
	}
	next := f.clock - 9*minute + step
	f.run(5 * second)
	if f.isDown[0] = isPartial; isPartial {
		f.run(outage)
	} else {
		f.stopCluster(outage)
	}
	f.isDown[0] = false
	f.run(backoff)
	f.save(Write{Producer: 100, Timestamp: next, Samples: 1})
	return len(f.refusedIDs) > 0
}

func TestEarlyScrapeOfADelayedProducerIsAcceptedAfterAShortFault(t *testing.T) {
	t.Parallel()
	for outage, backoff := range map[int64]int64{10 * second: 50 * second, 20 * second: 90 * second, 50 * second: 90 * second} {
		for _, step := range []int64{minute, 30 * second, 10 * second} {
			for _, isPartial := range []bool{false, true} {
				require.False(t, sendScrapeAfterOutage(step, outage, backoff, isPartial), "step of %d s, outage of %d s, partial: %t", step/second, outage/second, isPartial)
			}
		}
	}
}

// The other history is that of TestDelayedProducerWithALongIntervalDoesNotHoldTheWatermarkAfterAFault.
func TestEarlyScrapeOfADelayedProducerIsRefusedAfterABackoffThatFarExceedsTheFault(t *testing.T) {
	t.Parallel()
	require.False(t, sendScrapeAfterOutage(minute, 2*second, 90*second, false))
	require.True(t, sendScrapeAfterOutage(7*second, 2*second, 90*second, false))
}

func TestSecondSenderOfHistoryMustStartInTime(t *testing.T) {
	t.Parallel()
	for delay, refusedCount := range map[int64]int{4 * second: 0, minute: 1} {
		f := newFleet()
		f.addSenders(2, sender{interval: 15 * second, next: startClock - 2*hour, speed: 1000})[1].resumeAt = startClock + delay
		f.run(2 * minute)
		require.Len(t, f.refusedIDs, refusedCount)
	}
}

// No sender returns, so no sample contradicts the clock.
func TestFastClockAtARestartEqualsADowntime(t *testing.T) {
	t.Parallel()
	restart := func(downtime, clockError int64) int64 {
		f := newLiveFleet(8)
		f.senders, f.inFlight, f.clockError = nil, nil, clockError
		f.stopCluster(downtime)
		f.run(3 * minute)
		return f.getWatermark()
	}
	require.Equal(t, startClock+hour+6*minute, restart(hour+minute, 0))
	require.Equal(t, startClock+hour+6*minute, restart(minute, hour))
}

// Every retry of the sender meets one of the outages, so nothing shows that it exists.
func TestCrashLoopHoldsTheWatermarkForAnUnknownSender(t *testing.T) {
	t.Parallel()
	f := newLiveFleet(8)
	write := Write{Producer: 100, Timestamp: f.clock, Samples: 1}
	for range 30 {
		f.stopCluster(20 * second)
		f.run(10 * second)
	}
	require.Greater(t, f.getAge(), 5*minute)
	f.save(write)
	f.requireRecovery(t)
}

// Scrapes from the outage arrive after it at a third of the clock's rate, and hold the watermark for part of the time.
func TestManyLateScrapesProlongARecovery(t *testing.T) {
	t.Parallel()
	f := newLiveFleet(8)
	f.addSenders(60, sender{interval: 5 * second, next: f.clock, speed: 10_000, lateShare: 0.3})
	f.run(2 * minute)
	f.stopCluster(20 * minute)
	recoveryTime := f.runUntil(hour, func() bool { return f.getAge() < 30*second })
	t.Logf("current after %d s", recoveryTime/second)
	require.Greater(t, recoveryTime, int64(silenceTimeout))
	require.Less(t, recoveryTime, maxRecoveryTime)
}

// The watermark stands for about the producer's delay, since each retry of its sender may have met a fault.
func TestRepeatedFaultsHoldTheWatermarkForADelayedProducerThatStopped(t *testing.T) {
	t.Parallel()
	for _, hasStopped := range []bool{false, true} {
		f := newLiveFleet(8)
		s := f.addSenders(1, sender{interval: 5 * second, next: f.clock, skew: -7 * minute, speed: 1000})[0]
		f.run(4 * minute)
		if s.resumeAt = f.clock + 8*minute; hasStopped {
			s.end = s.next - 1
		}
		for range 17 {
			f.stopCluster(5 * second)
			f.run(30 * second)
		}
		require.Greater(t, f.maxAge, 5*minute)
		require.Less(t, f.maxAge, 8*minute)
		f.requireRecovery(t)
	}
}

// runLateScrapeBeforeFaults delivers one scrape after a silence of 560 s. Short faults then recur, and the sender's
// retries meet them for retryTime. With hasStragglers, an older scrape arrives in each minute of the silence.
func runLateScrapeBeforeFaults(retryTime int64, hasEnded, hasStragglers bool) *fleet {
	f := newLiveFleet(8)
	s := f.addSenders(1, sender{interval: 5 * second, next: f.clock, speed: 1000})[0]
	f.run(2 * minute)
	s.end = s.next - 1
	for index := range int64(8) {
		if f.run(70 * second); hasStragglers {
			f.save(Write{Producer: s.id, Timestamp: s.next - 20*second + index*second, Samples: 1})
		}
	}
	s.end = s.next
	f.run(second)
	if s.resumeAt = f.clock + retryTime; !hasEnded {
		s.end = 0
	}
	for range 30 {
		f.stopCluster(3 * second)
		f.run(31 * second)
	}
	return f
}

// The two histories are equal until the sender's retry succeeds. In the second, its scrape was the last.
func TestLateScrapeAfterAPauseHoldsTheWatermarkThroughRecurringFaults(t *testing.T) {
	t.Parallel()
	for _, hasEnded := range []bool{false, true} {
		f := runLateScrapeBeforeFaults(8*minute, hasEnded, false)
		require.Empty(t, f.refusedIDs)
		require.Greater(t, f.maxAge, 7*minute)
		require.Less(t, f.maxAge, lateness)
		f.requireRecovery(t)
	}
}

// Among older scrapes that keep arriving, the next one in order may be one more late scrape.
func TestLateScrapeBeforeAFaultHoldsTheWatermarkForOneTimeToReturn(t *testing.T) {
	t.Parallel()
	for _, hasEnded := range []bool{false, true} {
		f := runLateScrapeBeforeFaults(89*second, hasEnded, true)
		require.Empty(t, f.refusedIDs)
		require.Greater(t, f.maxAge, minute)
		require.Less(t, f.maxAge, maxHoldTimeout+30*second)
	}
}
