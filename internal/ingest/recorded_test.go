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
