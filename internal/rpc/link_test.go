package rpc

import (
	"math/rand/v2"
	"net"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/rpc/rawsocket"
)

// countTicksUntilLossy returns after how many ticks a link with random loss is lossy, or limit.
func countTicksUntilLossy(random *rand.Rand, lossRate float64, segmentsPerTick int32, limit int) (tickCount int) {
	for score := (lossScore{}); !score.isLossy && tickCount < limit; tickCount++ {
		counts := segmentCounts{sent: segmentsPerTick}
		for range segmentsPerTick {
			if random.Float64() < lossRate {
				counts.lost++
			}
		}
		score.recordSegments(counts)
	}
	return tickCount
}

func TestOnlySustainedLossMakesALinkLossy(t *testing.T) {
	const ticksPerHour = int(time.Hour / tickInterval)
	random := rand.New(rand.NewPCG(1, 2))
	for _, segmentsPerTick := range []int32{10, 100, 1000} {
		require.Equal(t, ticksPerHour, countTicksUntilLossy(random, 0.01, segmentsPerTick, ticksPerHour))
		require.Less(t, countTicksUntilLossy(random, 0.3, segmentsPerTick, ticksPerHour), 8)
	}
	var score lossScore
	score.recordSegments(segmentCounts{sent: 1000, lost: 900})
	require.False(t, score.isLossy, "after one burst")
}

func TestLossyLinkHealsOnlyByACheckWithoutLoss(t *testing.T) {
	l := link{isFaulty: true, loss: lossScore{isLossy: true, excess: lossyExcess}}
	for _, result := range []checkResult{checkFailed, checkPassed, checkPassedWithoutLoss} {
		l.recordCheck(result, false, 0)
		require.Equal(t, result != checkPassedWithoutLoss, l.isFaulty)
	}
}

// A stall behind which TCP delivers may be an overloaded peer, whose load each check adds to.
func TestUnconfirmedStallsOfManyPeersCauseFewChecks(t *testing.T) {
	transport := listenOnLoopback(t)
	transport.mutex.Lock()
	defer transport.mutex.Unlock()
	for index := range 100 {
		transport.handleStall(&connection{key: connectionKey{address: strconv.Itoa(index)}})
	}
	require.InDelta(t, maxStallCheckBurst, len(transport.links), 1)
}

func TestFailedCheckNeedsALastingStallOrDialFailure(t *testing.T) {
	l := link{suspectedTick: 1}
	l.recordCheck(checkFailed, false, 10)
	require.False(t, l.isFaulty, "the stall has ended")
	l = link{suspectedTick: 1, hasDialFailed: true}
	l.recordCheck(checkFailed, false, 2)
	require.False(t, l.isFaulty, "the peer may be restarting")
	l.recordCheck(checkFailed, false, 4)
	require.True(t, l.isFaulty)
	l.recordCheck(checkPassed, false, 6)
	require.False(t, l.isFaulty)
}

func TestSegmentsAreCountedThroughTLSAndRawSockets(t *testing.T) {
	caller, callee := listenOnLoopback(t), listenOnLoopback(t)
	caller.wrapSocket = rawsocket.Wrap
	stream, err := caller.dialPeer(t.Context(), callee.Address(), "")
	require.NoError(t, err)
	defer closeSocket(stream)
	counter := newSegmentCounter(stream)
	require.Positive(t, counter.takeCounts().sent)
}

// delayedSocket delays each write while isDelayed is set.
type delayedSocket struct {
	net.Conn
	isDelayed *atomic.Bool
}

func (s delayedSocket) Write(data []byte) (int, error) {
	if s.isDelayed.Load() {
		time.Sleep(slowRoundTrip + 50*time.Millisecond)
	}
	return s.Conn.Write(data)
}

func TestLinkWithALongRoundTripIsImpairedButNotFaulty(t *testing.T) {
	t.Parallel()
	var isDelayed atomic.Bool
	caller, callee := listenOnLoopback(t), listenOnLoopback(t)
	caller.wrapSocket = func(socket net.Conn) net.Conn { return delayedSocket{socket, &isDelayed} }
	caller.ConfigureLane("timed", Lane{IsTimed: true})
	for _, expected := range []bool{true, false} {
		isDelayed.Store(expected)
		require.Eventually(t, func() bool {
			caller.Send(callee.Address(), "timed.message", nil)
			return caller.IsLinkImpaired(callee.Address()) == expected
		}, time.Minute, 100*time.Millisecond)
		require.Empty(t, caller.ListFaultyPeers())
	}
}

// An expected failure. Every third request waits as for a retransmission beyond a proxy. The correct result is a lossy link.
func TestLossBehindAProxyIsNotDetected(t *testing.T) {
	t.Parallel()
	var isDelayed atomic.Bool
	caller, callee := listenOnLoopback(t), listenOnLoopback(t)
	caller.wrapSocket = func(socket net.Conn) net.Conn { return delayedSocket{socket, &isDelayed} }
	caller.ConfigureLane("timed", Lane{IsTimed: true})
	callee.Handle("timed.call", replyEmpty)
	for index := range 30 {
		isDelayed.Store(index%3 == 2)
		_, err := caller.Call(t.Context(), callee.Address(), "timed.call", nil)
		require.NoError(t, err)
	}
	require.False(t, caller.copyLink(callee.Address()).loss.isLossy, "unexpected pass")
}
