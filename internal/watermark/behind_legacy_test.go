package watermark

import (
	"math"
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

func TestStoppedListingKeepsNoRecords(t *testing.T) {
	l := newPartitionLog()
	l.run(minute, l.sendEvery10Seconds)
	l.run(minute, nil)
	require.Len(t, l.listBehind(), 1)
	l.StopListingProducers()
	l.run(second, nil)
	require.Empty(t, l.epochs)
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
