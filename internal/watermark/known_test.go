package watermark

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// These tests are expected failures: each requires the wrong result of an open bug, and fails once that is fixed.

// The watermark goes on for half a lateness window while one partition is down. The correct result is no refusal.
func TestPartialOutageRefusesTheMostDelayedSeries(t *testing.T) {
	t.Parallel()
	f := newLiveFleet(4)
	f.random = rand.New(rand.NewPCG(0, 5))
	f.addGateway(queueSender{id: 100, rate: 100, backoff: second}, 8*minute, true)
	f.run(11 * minute)
	f.isDown[0] = true
	f.run(12 * minute)
	f.isDown[0] = false
	f.run(5 * minute)
	require.True(t, f.refusedIDs[100], "unexpected pass")
}

// The sender fills only later gaps for 188 s, in random order. The correct result is no refusal.
func TestFaultsAfterAPauseRefuseABacklogInRandomOrder(t *testing.T) {
	t.Parallel()
	require.True(t, isRefusedAfterPause(518, true), "unexpected pass")
}

// The correct result is at most a minute.
func TestLateScrapesOfProducersThatHaveLeftAgeTheWatermark(t *testing.T) {
	t.Parallel()
	_, maxOrdinaryAge := measureAgeWithLeavingProducers(18)
	require.Greater(t, maxOrdinaryAge, minute, "unexpected pass")
}
