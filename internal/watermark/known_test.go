package watermark

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// These tests are expected failures: each requires the wrong result of an open bug, and fails once that is fixed.

// The two senders have different series of one producer, and are 2 minutes apart. The correct result is no refusal.
func TestPauseOfASenderCloseBehindAnotherRefusesItsHistory(t *testing.T) {
	t.Parallel()
	f := newFleet()
	senders := f.addSenders(2, sender{interval: 15 * second, next: startClock - 10*hour, speed: 1000})
	senders[1].id, senders[1].next = senders[0].id, senders[0].next-2*minute
	f.run(10 * second)
	require.Empty(t, f.refusedIDs)
	senders[1].resumeAt = f.clock + 5*second
	f.run(10 * second)
	require.NotEmpty(t, f.refusedIDs, "unexpected pass")
}

// The outage is 12 minutes, and the queue drains at 1.05 times the scrape rate. The correct result is no refusal.
func TestSlowBacklogOfALateSeriesWithALongIntervalIsRefused(t *testing.T) {
	t.Parallel()
	f := newLiveFleet(4)
	s := f.addGateway(queueSender{id: 100, order: seriesBySeries, rate: 1.05, backoff: 30 * second}, 1, false)
	s.devices = []device{{}, {}, {delay: 5 * minute}, {delay: 5 * minute}}
	f.run(1156 * second)
	f.stopCluster(12 * minute)
	f.run(20 * minute)
	require.True(t, f.refusedIDs[100], "unexpected pass")
}

// The correct result is at most a minute.
func TestLateScrapesOfProducersThatHaveLeftAgeTheWatermark(t *testing.T) {
	t.Parallel()
	_, maxOrdinaryAge := measureAgeWithLeavingProducers(18)
	require.Greater(t, maxOrdinaryAge, minute, "unexpected pass")
}

// The tracker has expired the producer. It returns with a scrape at the end of the lateness window and then with current ones,
// and faults make it retry the rest only after 5 minutes. The correct result is no refusal.
func TestBacklogOfAnExpiredProducerIsRefusedAfterALateRetry(t *testing.T) {
	t.Parallel()
	f := newLiveFleet(4)
	s := f.addSenders(1, sender{interval: 5 * second, next: f.clock, speed: 1000})[0]
	f.run(2 * minute)
	s.next += 15 * minute
	f.run(15*minute - 5*second)
	oldest := f.clock - 590*second
	f.save(Write{Producer: s.id, Series: s.id, Timestamp: oldest, Samples: scrapeSize})
	for range 9 {
		f.run(31 * second)
		f.stopCluster(3 * second)
	}
	require.Empty(t, f.refusedIDs)
	f.save(Write{Producer: s.id, Series: s.id, Timestamp: oldest + s.interval, Samples: scrapeSize})
	require.True(t, f.refusedIDs[s.id], "unexpected pass")
}

// Twenty producers are current. The correct result is no refusal.
func TestPauseOfASenderOfHistoryBesideACurrentMajorityRefusesIt(t *testing.T) {
	t.Parallel()
	f := newFleet()
	loader := f.addSenders(1, sender{interval: 15 * second, next: startClock - 10*hour, speed: 100})[0]
	f.addSenders(20, sender{interval: 15 * second, next: startClock, speed: 50})
	f.run(minute)
	require.Empty(t, f.refusedIDs)
	loader.resumeAt = f.clock + 40*second
	f.run(minute)
	require.True(t, f.refusedIDs[loader.id], "unexpected pass")
}

// Each minute loads 5 hours of another producer, beside 20 current ones. The correct result is no refusal.
func TestLongLoadOfHistoryByProducerIsRefusedBesideACurrentMajority(t *testing.T) {
	t.Parallel()
	f := newFleet()
	f.addSenders(20, sender{interval: 15 * second, next: startClock, speed: 50})
	for range 15 {
		f.addSenders(1, sender{interval: 15 * second, next: startClock - 5*hour, end: startClock, speed: 300})
		f.run(minute)
	}
	require.NotEmpty(t, f.refusedIDs, "unexpected pass")
}

// Three series overtake each other, and their queue sends series by series at 1.05 times the scrape rate. The correct result is no refusal.
func TestUnorderedBacklogOfASmallGatewayIsRefused(t *testing.T) {
	t.Parallel()
	require.True(t, runSurveyHistory(t, "short-delays", "random", 68).isRefused, "unexpected pass")
}

// The series have an interval of 5 minutes, and constant delays. The correct result is at most 30 s.
func TestGapsOfASparseGatewayAgeTheWatermarkAfterOneShortFault(t *testing.T) {
	t.Parallel()
	require.Greater(t, runSurveyHistory(t, "sparse", "fast-one", 28).maxAge, 2*minute, "unexpected pass")
}

// Each restart loses the cadences. The correct result is at most 30 s.
func TestRestartsAtClusterVersion6AgeTheWatermarkBesideAnExporter(t *testing.T) {
	t.Parallel()
	f := newLiveFleet(4)
	f.checkpointVersion = 6
	f.addExporter(queueSender{id: 100, rate: 1000, backoff: second}, 30*second)
	f.run(5 * minute)
	for range 30 {
		f.injectShortFault()
		f.run(28 * second)
	}
	require.Empty(t, f.refusedIDs)
	require.Greater(t, f.maxAge, 2*minute, "unexpected pass")
}

// The correct result is at most 30 s from 3 minutes after the last fault.
func TestRecurringFaultsCanHoldTheWatermarkForASmallGatewayWithRandomDelays(t *testing.T) {
	t.Parallel()
	f := runRecurringFaultsBesideASmallGateway(81)
	f.run(154 * second)
	f.maxAge = 0
	f.run(5 * minute)
	require.Empty(t, f.refusedIDs)
	require.Greater(t, f.maxAge, 30*second, "unexpected pass")
}

// Outages of 3 s recur every 31 s, and each retry of one sender meets one. The correct result is no refusal.
func TestSenderWhoseRetriesMeetShortOutagesForOverNineMinutesIsRefused(t *testing.T) {
	t.Parallel()
	for duration, refusedCount := range map[int64]int{8 * minute: 0, 12 * minute: 1} {
		f := newLiveFleet(8)
		f.senders[0].resumeAt = f.clock + duration
		for f.clock < f.senders[0].resumeAt {
			f.stopCluster(3 * second)
			f.run(28 * second)
		}
		f.run(5 * minute)
		require.Len(t, f.refusedIDs, refusedCount, "a lower count after %d s is an unexpected pass", duration/second)
	}
}

// The series began during an outage, and its producer's backlog still gains on the clock. The correct result is no refusal.
func TestUnseenSeriesIsRefusedWhileItsProducerCatchesUp(t *testing.T) {
	t.Parallel()
	for delay, refusedCount := range map[int64]int{4 * minute: 0, 8 * minute: 1} {
		f := newLiveFleet(8)
		for _, s := range f.senders {
			s.speed = 2
		}
		write := Write{Producer: 0, Series: 1000, Timestamp: f.clock + minute, Samples: 1}
		f.stopCluster(20 * minute)
		f.run(delay)
		f.save(write)
		require.Greater(t, f.getAge(), 2*minute)
		require.Len(t, f.refusedIDs, refusedCount, "a lower count after %d s is an unexpected pass", delay/second)
	}
}

// runOverloadOfOneSender refuses the only sender of a healthy node, beside eight current producers.
func runOverloadOfOneSender(duration int64) *fleet {
	f := newLiveFleet(8)
	f.addQueueSender(queueSender{id: 100, interval: 15 * second, rate: 100, backoff: 5 * second})
	f.run(2 * minute)
	f.isOverloaded[0] = true
	f.run(duration)
	f.isOverloaded[0] = false
	f.run(5 * minute)
	return f
}

// The overload also makes one write time out each minute, as a broken node does. The correct result is no refusal.
func TestOverloadOfANodesOnlySenderForOverTwentyMinutesRefusesIt(t *testing.T) {
	t.Parallel()
	f := newLiveFleet(8)
	f.addQueueSender(queueSender{id: 100, interval: 15 * second, rate: 100, backoff: 5 * second})
	f.run(2 * minute)
	f.isOverloaded[0] = true
	for range 35 {
		f.refusals.RecordRefusal(RequestKey{ContentLength: 100}, 0, f.getNow(), f.getNow())
		f.run(minute)
	}
	f.isOverloaded[0] = false
	f.run(5 * minute)
	require.True(t, f.refusedIDs[100], "unexpected pass")
}

// Alerts are evaluated at the watermark. The correct result is that those of the current producers do not wait.
func TestOverloadOfOneSenderStopsTheWatermarkOfCurrentProducers(t *testing.T) {
	t.Parallel()
	require.Greater(t, runOverloadOfOneSender(15*minute).maxAge, 5*minute, "unexpected pass")
}

// A third of the pushes of 24 producers are up to 200 s late, and none is queued. From 40 s after their start, the cluster
// is down for 20 s of each of 7 minutes. The correct result is at most 30 s from 3 minutes after the last outage.
func TestRecurringOutagesHoldTheWatermarkForLatePushes(t *testing.T) {
	t.Parallel()
	f := newLiveFleet(8)
	for arrival := f.clock; arrival < f.clock+14*minute; arrival += 100 {
		delay := f.random.Int64N(pickRandom(f.random, 500, 500, 200*second))
		write := Write{Producer: 100 + f.random.Uint64N(24), Series: f.random.Uint64N(2), Timestamp: floorTo(arrival, second) - delay, Samples: 1}
		f.inFlight = append(f.inFlight, delayedWrite{arrival, write})
	}
	for range 7 {
		f.run(40 * second)
		f.stopCluster(20 * second)
	}
	f.run(3 * minute)
	f.maxAge = 0
	f.run(3 * minute)
	require.Empty(t, f.refusedIDs)
	require.Greater(t, f.maxAge, 30*second, "unexpected pass")
}

// The sender has loaded an hour of history into a new cluster, and then stays 20 minutes behind, beside 30 current producers.
// The correct result is at most 30 s from the first minute on.
func TestSenderOfHistoryThatStaysBehindHoldsANewClusterForALatenessWindow(t *testing.T) {
	t.Parallel()
	for _, hasFault := range []bool{false, true} {
		f := newFleet()
		f.addSenders(1, sender{interval: 15 * second, next: startClock - hour, skew: -20 * minute, speed: 1000})
		f.addSenders(30, sender{interval: 15 * second, next: startClock, speed: 50})
		if f.run(4 * minute); hasFault {
			f.stopCluster(90 * second)
		}
		holdTime := f.runUntil(hour, func() bool { return f.getAge() <= 30*second })
		t.Logf("current after %d s; fault: %t", f.getNow()/second, hasFault)
		require.Greater(t, holdTime, minute, "unexpected pass")
		require.LessOrEqual(t, holdTime, maxHoldTimeout+lateness+paneWidth)
	}
}

// The slow producers, which may be another tenant's, send in order at half the clock's rate, and no sample is about to be too late.
// The correct result is at most 30 s for both counts.
func TestSlowMajorityAgesTheWatermarkOfCurrentProducers(t *testing.T) {
	t.Parallel()
	for slowCount, isOld := range map[int]bool{8: false, 12: true} {
		f := newFleet()
		senders := f.addSenders(20, sender{interval: 5 * second, next: startClock, speed: 50})
		f.run(2 * minute)
		f.resetStatistics()
		for _, s := range senders[:slowCount] {
			s.speed = 0.5
		}
		f.run(6 * minute)
		require.Empty(t, f.refusedIDs)
		require.Equal(t, isOld, f.maxAge > 2*minute, "%d slow producers; a current watermark for 12 is an unexpected pass", slowCount)
	}
}

// Nothing is queued, so the correct age is at most 30 s.
func TestProducerThatSignedOffAndReturnsInAFaultHoldsTheWatermark(t *testing.T) {
	t.Parallel()
	for _, absence := range []int64{480 * second, 510 * second, 540 * second} {
		f := newLiveFleet(8)
		f.signOff(f.senders[0], absence)
		f.senders[0].resumeAt += 15 * second
		f.run(absence - 50*second)
		f.stopCluster(40 * second)
		f.run(40 * second)
		f.stopCluster(2 * second)
		f.run(20 * second)
		f.resetStatistics()
		f.run(5 * minute)
		require.Greater(t, f.maxAge, 30*second, "unexpected pass for an absence of %d ms", absence)
	}
}
