package clusterclock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/coordinator/epoch"
	"panedb/internal/watermark"
)

func TestClusterTimeReplacesAWrongClock(t *testing.T) {
	var directive epoch.Directive
	c := New(func() (epoch.Directive, time.Duration) { return directive, 0 })
	requireSkew := func(expected time.Duration) {
		t.Helper()
		require.WithinDuration(t, time.Now().Add(expected), c.GetClusterTime(), time.Minute)
	}
	round := uint64(0)
	receiveDirective := func(skew time.Duration) {
		round++
		directive = epoch.Directive{Term: 1, Round: round, Request: watermark.Request{Clock: time.Now().Add(skew).UnixMilli()}}
	}
	sampleDirectives := func(skew time.Duration, count int) {
		for range count {
			receiveDirective(skew)
			c.observe(*c.sampleClock())
		}
	}
	requireSkew(0)
	receiveDirective(2 * time.Hour)
	requireSkew(2 * time.Hour)
	sampleDirectives(0, 1)
	sampleDirectives(-15*time.Minute, clockSampleCount-1) // They were delayed, as by a pause of this node.
	requireSkew(0)
	sampleDirectives(-15*time.Minute, 1)
	requireSkew(-15 * time.Minute)
}

// The clocks of the test are right, so each sample is the one from before the event.
func TestClusterTimeOutlastsAStepAndASuspension(t *testing.T) {
	const jump = 15 * time.Minute
	current := time.Now().UnixMilli() - watermark.MonotonicNow()
	for name, test := range map[string]struct {
		sample                       clockOffsets
		expectedSkew, expectedSpread time.Duration
	}{
		"step forward": {clockOffsets{wall: jump.Milliseconds(), monotonic: current}, 0, 0},
		"step back":    {clockOffsets{wall: -jump.Milliseconds(), monotonic: current}, 0, -jump},
		"suspension":   {clockOffsets{monotonic: current - jump.Milliseconds()}, -jump, 0},
	} {
		c := New(func() (epoch.Directive, time.Duration) {
			return epoch.Directive{Term: 1, Round: 1, Request: watermark.Request{Clock: time.Now().UnixMilli()}}, 0
		})
		c.observe(test.sample)
		require.WithinDuration(t, time.Now().Add(test.expectedSkew), c.GetClusterTime(), time.Minute, name)
		spread, isConfirmed := c.GetClockSpread()
		require.Equal(t, test.expectedSpread, spread.Round(time.Minute), name)
		require.False(t, isConfirmed, name)
		c.observe(*c.sampleClock())
		require.WithinDuration(t, time.Now(), c.GetClusterTime(), time.Minute, "%s, after one directive", name)
	}
}

func TestOnlyACalibratedDirectiveConfirmsTheClock(t *testing.T) {
	var directive epoch.Directive
	c := New(func() (epoch.Directive, time.Duration) { return directive, 0 })
	for round, test := range []struct {
		spread         int64
		expectedSpread time.Duration
		isConfirmed    bool
	}{{epoch.UncalibratedClock, 0, false}, {1_200_000, 20 * time.Minute, true}, {30, 0, true}} {
		directive = epoch.Directive{Term: 1, Round: uint64(round + 1), Request: watermark.Request{Clock: time.Now().UnixMilli()}, ClockSpread: test.spread}
		var err error
		directive, err = epoch.DecodeDirective(directive.Encode(nil))
		require.NoError(t, err)
		spread, isConfirmed := c.GetClockSpread()
		require.Equal(t, []any{test.expectedSpread, test.isConfirmed}, []any{spread, isConfirmed})
	}
}
