package watermark

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExpiredProducersReleaseTheirMemory(t *testing.T) {
	const start, lateness = 1_800_000_000_000, 600_000
	var tracker Tracker
	for id := range uint64(10_000) {
		tracker.Observe(0, []Write{{Producer: 1 + id, Timestamp: start, Samples: 1}})
	}
	for number := range uint64(100) {
		now := start + int64(number)*15_000
		tracker.Observe(now-start, []Write{{Producer: 5_000, Timestamp: now + 1, Samples: 1}})
		tracker.ApplyBarrier(1+number, Request{Clock: now, Watermark: now, LiveWatermark: now, Lateness: lateness, ServingFor: math.MaxInt64})
	}
	require.Equal(t, 1, tracker.CountProducers())
	require.True(t, tracker.HasProducer(5_000))
	require.Less(t, cap(tracker.producers), 100)
}
