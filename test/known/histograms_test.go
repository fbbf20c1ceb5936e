package known

import (
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/query"
	"panedb/internal/query/querytest"
)

// The 10 observations of the finer histogram are in the zero bucket of the sum, and again in a bucket, as in Prometheus.
func TestAdditionOfHistogramsCountsABucketTwice(t *testing.T) {
	t.Parallel()
	cluster := querytest.NewCluster(t, querytest.Options{})
	cluster.AppendHistogram(labels.FromStrings("__name__", "coarse"), querytest.HistoryStart,
		&histogram.FloatHistogram{Schema: 0, ZeroThreshold: 0.3, Count: 1, Sum: 1.1, PositiveSpans: []histogram.Span{{Offset: 1, Length: 1}}, PositiveBuckets: []float64{1}})
	cluster.AppendHistogram(labels.FromStrings("__name__", "fine"), querytest.HistoryStart,
		&histogram.FloatHistogram{Schema: 2, Count: 10, Sum: 2.7, PositiveSpans: []histogram.Span{{Offset: -7, Length: 1}}, PositiveBuckets: []float64{10}})
	cluster.Publish(querytest.HistoryStart)
	result, err := querytest.Run(t.Context(), cluster.Engines[0], query.Request{Query: "coarse + fine"})
	require.NoError(t, err)
	sum := result.Matrix.Histogram(0, 0)
	total := sum.ZeroCount
	for _, count := range sum.PositiveBuckets {
		total += count
	}
	expectBug(t, 11.0, 21.0, total)
}
