package pacing

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/topology"
)

const origin = 1_800_000_000 * time.Second

// measureDelayedShare returns the share of random arrivals at a rate that are delayed.
func measureDelayedShare(t *testing.T, arrivalsPerSecond float64, forwardedPerArrival, nodeCount int) float64 {
	const arrivalCount = 20_000
	var pacer Pacer
	random, now, delayedCount := rand.New(rand.NewPCG(1, 2)), origin, 0
	for range arrivalCount {
		now += time.Duration(random.ExpFloat64() / arrivalsPerSecond * float64(time.Second))
		pacer.CountArrivals(now, forwardedPerArrival, nodeCount)
		if delay := pacer.AdmitArrival(now, nodeCount); delay > 0 {
			require.LessOrEqual(t, delay, getInterval(nodeCount))
			require.Zero(t, (now+delay)%getInterval(nodeCount))
			delayedCount++
		}
	}
	return float64(delayedCount) / arrivalCount
}

func TestOnlyDenseArrivalsWaitForTheEndOfTheRound(t *testing.T) {
	require.Zero(t, measureDelayedShare(t, 15, 0, 3))
	require.Greater(t, measureDelayedShare(t, 100, 0, 3), 0.97)
	require.Greater(t, measureDelayedShare(t, 400, 0, 3), 0.97)
	require.Greater(t, measureDelayedShare(t, 15, 10, 3), 0.97, "the requests of other gateways count")
}

func TestWideClusterDelaysSparserArrivals(t *testing.T) {
	require.Less(t, measureDelayedShare(t, 30, 0, 3), 0.01)
	require.Greater(t, measureDelayedShare(t, 30, 0, 12), 0.97)
	require.Less(t, measureDelayedShare(t, 6, 0, 12), 0.01)
	require.Greater(t, measureDelayedShare(t, 18, 0, 48), 0.95)
	require.Less(t, measureDelayedShare(t, 2, 0, 48), 0.01)
}

func TestSenderThatWaitsForEachReplyIsSeldomDelayed(t *testing.T) {
	const requestCount, roundTrip = 10_000, 3 * time.Millisecond
	for _, nodeCount := range []int{3, 12, 48} {
		var pacer Pacer
		now := origin
		for range requestCount {
			now += pacer.AdmitArrival(now, nodeCount) + roundTrip
		}
		require.Less(t, now-origin, requestCount*roundTrip*5/4, "%d nodes", nodeCount)
	}
}

func TestClockFollowsTheLowestPeerThatAnswers(t *testing.T) {
	var clock Clock
	now := time.Unix(0, int64(origin))
	observePeers := func(skews map[topology.NodeID]time.Duration) (offset time.Duration) {
		for index := range 2000 {
			for peer, skew := range skews {
				clock.ObserveReading(peer, origin+skew-time.Duration(index%8)*10*time.Millisecond, now)
			}
		}
		return clock.Read(now) - origin
	}
	require.Equal(t, -17*time.Millisecond, observePeers(map[topology.NodeID]time.Duration{2: -17 * time.Millisecond, 3: time.Hour}))
	require.Equal(t, time.Hour, observePeers(map[topology.NodeID]time.Duration{3: time.Hour, 4: 0}))
	require.Zero(t, observePeers(map[topology.NodeID]time.Duration{1: -time.Millisecond, 3: time.Hour}))
}
