// Package clusterclock gives a node the cluster's time, so that one wrong clock has no effect.
package clusterclock

import (
	"context"
	"sync/atomic"
	"time"

	"panedb/internal/coordinator/epoch"
	"panedb/internal/syncutil"
	"panedb/internal/watermark"
)

// MaxSkew is how far a node's clock may differ from the cluster's, and still be used.
const MaxSkew = 5 * time.Second

const (
	clockSampleInterval = time.Second
	clockSampleCount    = 10
)

// clockOffsets are the cluster's time minus each of this node's clocks, in milliseconds. A step of the
// wall clock invalidates the first, and a suspension the second.
// spread is the directive's ClockSpread.
type clockOffsets struct{ wall, monotonic, spread int64 }

// getEstimates returns the cluster's time by each offset.
func (o *clockOffsets) getEstimates(local time.Time) (byWall, byMonotonic int64) {
	return local.UnixMilli() + o.wall, watermark.MonotonicNow() + o.monotonic
}

// Clock estimates the clock of the directives, which is the median of the nodes' clocks. It takes
// the latest of the recent samples, since a delayed directive can only make the time seem earlier.
// It follows the monotonic offset, which the next directive corrects after a suspension. The wall
// offset only reveals that a suspension or a step has happened.
type Clock struct {
	getDirective func() (directive epoch.Directive, age time.Duration)
	// offsets is nil before the first sample.
	offsets atomic.Pointer[clockOffsets]
	// samples belongs to the caller of observe.
	samples []clockOffsets
}

// New returns a Clock that reads the node's newest directive from getDirective.
func New(getDirective func() (directive epoch.Directive, age time.Duration)) *Clock {
	return &Clock{getDirective: getDirective}
}

func (c *Clock) observe(latest clockOffsets) {
	c.samples = append(c.samples[max(len(c.samples)+1-clockSampleCount, 0):], latest)
	for _, sample := range c.samples {
		latest = clockOffsets{max(latest.wall, sample.wall), max(latest.monotonic, sample.monotonic), latest.spread}
	}
	c.offsets.Store(&latest)
}

// sampleClock returns nil if the node has no recent directive with a calibrated clock.
func (c *Clock) sampleClock() *clockOffsets {
	directive, age := c.getDirective()
	if age > epoch.MaxDirectiveAge || directive.Request.Clock == 0 || directive.ClockSpread == epoch.UncalibratedClock {
		return nil
	}
	clock := directive.Request.Clock + age.Milliseconds()
	return &clockOffsets{clock - time.Now().UnixMilli(), clock - watermark.MonotonicNow(), directive.ClockSpread}
}

// RunSampler compares the clocks until ctx ends.
func (c *Clock) RunSampler(ctx context.Context) {
	for syncutil.Sleep(ctx, clockSampleInterval) {
		if sample := c.sampleClock(); sample != nil {
			c.observe(*sample)
		}
	}
}

// getClockOffsets returns nil until the node has had a directive to compare its clocks with.
func (c *Clock) getClockOffsets() *clockOffsets {
	if offsets := c.offsets.Load(); offsets != nil {
		return offsets
	}
	return c.sampleClock()
}

// GetClusterTime returns the node's time or, if that is off by over MaxSkew, the cluster's. So
// one wrong clock changes no reply and no notification.
func (c *Clock) GetClusterTime() time.Time {
	offsets, local := c.getClockOffsets(), time.Now()
	if offsets == nil {
		return local
	}
	_, byMonotonic := offsets.getEstimates(local)
	estimate := time.UnixMilli(byMonotonic)
	if local.Sub(estimate).Abs() > MaxSkew {
		return estimate
	}
	return local
}

// GetClockSpread returns how far GetClusterTime may be behind, because half of the nodes have a later
// time. isConfirmed is false before the first directive, and after a step of the node's clock or a
// suspension, until later directives have shown which of the two it was. Then the spread is 0 or
// negative, and leads to the earlier of the two possible times.
func (c *Clock) GetClockSpread() (spread time.Duration, isConfirmed bool) {
	offsets := c.getClockOffsets()
	if offsets == nil {
		return 0, false
	}
	byWall, byMonotonic := offsets.getEstimates(time.Now())
	if difference := time.Duration(byWall-byMonotonic) * time.Millisecond; difference.Abs() > MaxSkew {
		return min(difference, 0), false
	}
	if spread = time.Duration(offsets.spread) * time.Millisecond; spread > MaxSkew {
		return spread, true
	}
	return 0, true
}

// HasClusterTime reports whether the node has compared its clocks with a directive.
func (c *Clock) HasClusterTime() bool { return c.getClockOffsets() != nil }
