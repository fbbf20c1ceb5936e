package coordinator

import (
	"sync/atomic"
	"time"

	"panedb/internal/syncutil"
	"panedb/internal/watermark"
)

const (
	clockSampleInterval = time.Second
	clockSampleCount    = 10
)

// clockOffsets are the cluster's time minus each of this node's clocks, in milliseconds. A step of the
// wall clock invalidates the first, and a suspension the second.
type clockOffsets struct{ wall, monotonic int64 }

// clusterClock estimates the clock of the directives, which is the median of the nodes' clocks. It takes
// the latest of the recent samples and of both offsets: a delayed directive can only make the time
// seem earlier, and a time that is too early refuses samples for good.
type clusterClock struct {
	// offsets is nil before the first sample.
	offsets atomic.Pointer[clockOffsets]
	// samples belongs to the caller of observe.
	samples []clockOffsets
}

func (c *clusterClock) observe(latest clockOffsets) {
	c.samples = append(c.samples[max(len(c.samples)+1-clockSampleCount, 0):], latest)
	for _, sample := range c.samples {
		latest = clockOffsets{max(latest.wall, sample.wall), max(latest.monotonic, sample.monotonic)}
	}
	c.offsets.Store(&latest)
}

// sampleClock returns nil if the node has no recent directive.
func (s *Service) sampleClock() *clockOffsets {
	directive, age := s.agent.getDirective()
	if age > maxDirectiveAge || directive.Request.Clock == 0 {
		return nil
	}
	clock := directive.Request.Clock + age.Milliseconds()
	return &clockOffsets{clock - time.Now().UnixMilli(), clock - watermark.MonotonicNow()}
}

func (s *Service) runClockSampler() {
	for syncutil.Sleep(s.ctx, clockSampleInterval) {
		if sample := s.sampleClock(); sample != nil {
			s.clock.observe(*sample)
		}
	}
}

// GetClusterTime returns the node's time or, if that is off by over maxClockSkew, the cluster's. So
// one wrong clock changes no reply and no notification.
func (s *Service) GetClusterTime() time.Time {
	offsets := s.clock.offsets.Load()
	if offsets == nil {
		offsets = s.sampleClock()
	}
	local := time.Now()
	if offsets == nil {
		return local
	}
	estimate := time.UnixMilli(max(local.UnixMilli()+offsets.wall, watermark.MonotonicNow()+offsets.monotonic))
	if local.Sub(estimate).Abs() > maxClockSkew {
		return estimate
	}
	return local
}

// HasClusterTime reports whether GetClusterTime has a directive to compare the node's clock with.
func (s *Service) HasClusterTime() bool {
	return s.clock.offsets.Load() != nil || s.sampleClock() != nil
}
