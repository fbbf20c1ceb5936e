package coordinator

import (
	"slices"
	"sync/atomic"
	"time"

	"panedb/internal/syncutil"
	"panedb/internal/watermark"
)

const (
	clockSampleInterval = time.Second
	clockSampleCount    = 10
)

// clusterClock estimates the clock of the directives, which is the median of the nodes' clocks. A
// delayed directive can only make it seem earlier, so the estimate is the latest of the recent samples.
type clusterClock struct {
	// offset is the estimate minus watermark.MonotonicNow, in milliseconds, or 0 before the first sample.
	offset atomic.Int64
	// samples belongs to the caller of observe.
	samples []int64
}

func (c *clusterClock) observe(offset int64) {
	c.samples = append(c.samples[max(len(c.samples)+1-clockSampleCount, 0):], offset)
	c.offset.Store(slices.Max(c.samples))
}

// sampleClockOffset returns false if the node has no recent directive.
func (s *Service) sampleClockOffset() (int64, bool) {
	directive, age := s.agent.getDirective()
	return directive.Request.Clock + age.Milliseconds() - watermark.MonotonicNow(), age <= maxDirectiveAge && directive.Request.Clock != 0
}

func (s *Service) runClockSampler() {
	for syncutil.Sleep(s.ctx, clockSampleInterval) {
		if offset, isValid := s.sampleClockOffset(); isValid {
			s.clock.observe(offset)
		}
	}
}

// GetClusterTime returns the node's time or, if that is off by over maxClockSkew, the cluster's. So
// one wrong clock changes no reply and no notification.
func (s *Service) GetClusterTime() time.Time {
	offset := s.clock.offset.Load()
	isKnown := offset != 0
	if !isKnown {
		offset, isKnown = s.sampleClockOffset()
	}
	local, estimate := time.Now(), time.UnixMilli(watermark.MonotonicNow()+offset)
	if isKnown && local.Sub(estimate).Abs() > maxClockSkew {
		return estimate
	}
	return local
}
