package ingest

import (
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/ingest/batch"
)

func TestComputedHistogramsMayHaveNegativeCounts(t *testing.T) {
	runOnEachRoute(t, Limits{}, func(t *testing.T, cluster *testCluster, node *testNode) {
		for index, options := range []AppendOptions{{Recorded: true}, {Imported: true}} {
			point := &histogram.FloatHistogram{Count: -3, ZeroCount: -1, PositiveSpans: []histogram.Span{{Length: 1}}, PositiveBuckets: []float64{-2}}
			samples := []Sample{{Labels: labels.FromStrings("__name__", "recorded"), Timestamp: testNow - int64(index), Histogram: point}}
			require.NoError(t, node.service.Append(t.Context(), samples, options))
			point.PositiveBuckets = nil
			require.ErrorIs(t, node.service.Append(t.Context(), samples, options), batch.InvalidHistogram.ID())
		}
		cluster.closeEpoch(testNow)
		require.Len(t, cluster.readSamples(), 2)
	})
}

func TestOnlyRecordedSamplesBypassTheLabelLimits(t *testing.T) {
	runOnEachRoute(t, Limits{MaxLabelValueBytes: 8}, func(t *testing.T, _ *testCluster, node *testNode) {
		samples := []Sample{{Labels: labels.FromStrings("__name__", "r", "joined", "123456789"), Timestamp: testNow, Value: 1}}
		require.ErrorIs(t, node.service.Append(t.Context(), samples, AppendOptions{Imported: true}), batch.LabelTooLong.ID())
		require.NoError(t, node.service.Append(t.Context(), samples, AppendOptions{Recorded: true}))
	})
}

func TestAppendSavesHistogramsInPartsWithinTheWriteMemory(t *testing.T) {
	const writeMemory, sampleCount, bucketCount = 1 << 20, 100, 1000
	runOnEachRoute(t, Limits{MaxInFlightBytes: writeMemory}, func(t *testing.T, cluster *testCluster, node *testNode) {
		newSample := func(offset int64, bucketCount int) Sample {
			point := &histogram.FloatHistogram{PositiveSpans: []histogram.Span{{Length: uint32(bucketCount)}}, PositiveBuckets: make([]float64, bucketCount)}
			return Sample{Labels: labels.FromStrings("__name__", "recorded"), Timestamp: testNow - offset, Histogram: point}
		}
		samples := make([]Sample, sampleCount)
		for index := range samples {
			samples[index] = newSample(int64(index), bucketCount)
		}
		samples[0].Histogram.PositiveBuckets = nil
		require.ErrorIs(t, node.service.Append(t.Context(), samples, AppendOptions{Recorded: true}), batch.InvalidHistogram.ID(), "the refusal of the first part")
		cluster.closeEpoch(testNow)
		require.Len(t, cluster.readSamples(), sampleCount-1)

		oversized := []Sample{newSample(sampleCount, writeMemory/16)}
		require.ErrorIs(t, node.service.Append(t.Context(), oversized, AppendOptions{Recorded: true}), batch.ErrRequestTooLarge)
		require.Zero(t, node.service.memory.account.GetUsedBytes())
	})
}
