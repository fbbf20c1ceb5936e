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
