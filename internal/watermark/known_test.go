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
