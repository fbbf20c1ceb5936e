package watermark

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEpochRecordsExpireByAgeAndSize(t *testing.T) {
	const start, lastNumber = 1_800_000_000_000, 700
	for name, test := range map[string]struct {
		barrierInterval, producerCount int64
		changesAtEachBarrier           bool
		minCount, maxCount             int
	}{
		"frequent barriers":   {50, 2000, false, 601, 601},
		"infrequent barriers": {15_000, 0, false, 16, 16},
		"distinct records":    {50, 100, true, 100, 163},
		"large records":       {50, 2000, true, 16, 16},
	} {
		t.Run(name, func(t *testing.T) {
			var tracker Tracker
			for id := range uint64(test.producerCount) {
				for timestamp := int64(start - 403_000); timestamp <= start-400_000; timestamp += 1000 {
					tracker.Observe(0, []Write{{Producer: id, Timestamp: timestamp, Samples: 1}})
				}
			}
			for number := int64(1); number <= lastNumber; number++ {
				if test.changesAtEachBarrier {
					tracker.Observe(0, []Write{{Timestamp: start - 400_000 + number*sameScrapeSpan, Samples: 1}})
				}
				tracker.ApplyBarrier(uint64(number), Request{
					Clock: start + number*test.barrierInterval, Watermark: start, LiveWatermark: start, Lateness: 600_000, ServingFor: math.MaxInt64,
				})
			}
			recordedCount := 0
			for ; recordedCount < lastNumber; recordedCount++ {
				behind, isRecorded := tracker.ListBehind(uint64(lastNumber - recordedCount))
				if !isRecorded {
					break
				}
				require.Len(t, behind, int(test.producerCount))
			}
			require.GreaterOrEqual(t, recordedCount, test.minCount)
			require.LessOrEqual(t, recordedCount, test.maxCount)
		})
	}
}

// isBehindAfterScrapes reports whether a producer that has sent scrapeSeconds on time is behind at endSeconds.
func isBehindAfterScrapes(endSeconds int64, scrapeSeconds ...int64) bool {
	var tracker Tracker
	for seconds := int64(0); seconds <= endSeconds; seconds += 15 {
		now := 1_800_000_000_000 + seconds*1000
		if slices.Contains(scrapeSeconds, seconds) {
			tracker.Observe(seconds*1000, []Write{{Timestamp: now, Samples: 1}})
		}
		tracker.ApplyBarrier(uint64(seconds), Request{Clock: now, Watermark: now, LiveWatermark: now, Lateness: 600_000, ServingFor: math.MaxInt64})
	}
	behind, _ := tracker.ListBehind(uint64(endSeconds))
	return len(behind) > 0
}

// An expected failure: the producer with an interval of 6 minutes is behind too.
func TestProducerWithALongIntervalNeverLags(t *testing.T) {
	require.True(t, isBehindAfterScrapes(960+75, 0, 240, 480, 720))
	require.False(t, isBehindAfterScrapes(1440+75, 0, 360, 720, 1080))
}

// An expected failure: the producer is also behind if it has ended only 1 of its 4 series.
func TestOneStaleMarkerSignsOffALiveProducer(t *testing.T) {
	for markerCount, behindCount := range map[uint32]int{0: 1, 1: 0} {
		l := newPartitionLog()
		l.run(minute, l.sendEvery10Seconds)
		l.run(10*second, nil)
		l.Observe(l.request.Clock-startClock, []Write{{Producer: 1, Timestamp: l.request.Clock, Samples: 1, StaleMarkers: markerCount}})
		l.run(70*second, nil)
		require.Len(t, l.listBehind(), behindCount, "markerCount=%d", markerCount)
	}
}

func TestReplicasOfANodeShareTheMemoryForEpochRecords(t *testing.T) {
	const replicaCount, lastNumber = 4096, 1000
	const recordCount = maxRecordedProducers * maxRecordingReplicas / replicaCount
	var tracker Tracker
	tracker.SetReplicaCount(replicaCount)
	for number := range uint64(lastNumber) {
		tracker.ApplyBarrier(number+1, Request{Clock: startClock})
	}
	for number, expected := range map[uint64]bool{lastNumber - recordCount: false, lastNumber - recordCount + 1: true} {
		_, isRecorded := tracker.ListBehind(number)
		require.Equal(t, expected, isRecorded, "epoch %d", number)
	}
}
