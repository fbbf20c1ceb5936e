package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPacer(t *testing.T) {
	const interval = 20 * time.Millisecond
	p := pacer{interval: interval, lastFlush: -interval}
	require.Zero(t, p.getDelay(0), "an idle host flushes at once")
	p.recordFlush(0, 0, 0)

	// Steady traffic: commands keep arriving during each delay.
	for now := interval; now <= 5*interval; now += interval {
		delay := p.getDelay(now - interval + time.Millisecond)
		require.Equal(t, interval-time.Millisecond, delay)
		p.recordFlush(now, delay, now-time.Millisecond)
	}

	// One sender that waits 1 ms for each reply.
	now, delayedCount := p.lastFlush, 0
	for range 1000 {
		arrival := now + time.Millisecond
		delay := p.getDelay(arrival)
		now = arrival + delay
		if delay > 0 {
			delayedCount++
		}
		p.recordFlush(now, delay, arrival)
	}
	require.Equal(t, 20, delayedCount)
}

func TestPacerShortensTheIntervalOfABusyCluster(t *testing.T) {
	const interval = 40 * time.Millisecond
	p, now := pacer{interval: interval}, time.Duration(0)
	for _, test := range []struct {
		bytesPerSecond int64
		peerCount      int
		expectedDelay  time.Duration
	}{{1 << 20, 2, interval}, {4 << 20, 2, 25 * time.Millisecond}, {4 << 20, 30, interval}, {4 << 20, 0, interval}} {
		now += time.Second
		p.recordFlush(now, 0, now)
		p.recordLoad(now, test.bytesPerSecond, 200, test.peerCount)
		require.Equal(t, test.expectedDelay, p.getDelay(now), test)
	}
}

func TestPacerDoesNotDelaySparseCommands(t *testing.T) {
	const interval = 40 * time.Millisecond
	p, now := pacer{interval: interval}, time.Duration(0)
	for arrivalCount, expectedDelay := range map[int64]time.Duration{1: 0, 49: 0, 50: interval, 250: interval} {
		now += time.Second
		p.recordFlush(now, 0, now)
		p.recordLoad(now, 1<<10, arrivalCount, 0)
		require.Equal(t, expectedDelay, p.getDelay(now), "%d arrivals per second", arrivalCount)
	}
}
