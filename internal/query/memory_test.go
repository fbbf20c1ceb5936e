package query_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/stretchr/testify/require"

	"panedb/internal/query"
	"panedb/internal/query/querytest"
)

func newLimitedEngine(t *testing.T, seriesCount int) *query.Engine {
	const bucketCount = 500
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, PartitionCount: 1})
	for index := range seriesCount {
		sample := &histogram.FloatHistogram{Count: bucketCount, PositiveSpans: []histogram.Span{{Length: bucketCount}}, PositiveBuckets: slices.Repeat([]float64{1}, bucketCount)}
		cluster.AppendHistogram(newLabels("histograms", fmt.Sprint(index)), watermark-200_000, sample)
		cluster.Append(newLabels("floats", fmt.Sprint(index)), watermark, 1)
	}
	cluster.Publish(watermark)
	return newEngine(cluster, func(config *query.Config) { config.Forwarder, config.Limits.MaxMemoryBytes = nil, 8<<20 })
}

// Each step of a range function is a new histogram of 4 KB.
func TestHistogramsOfAResultCountTowardTheMemoryLimit(t *testing.T) {
	engine := newLimitedEngine(t, 1)
	newRequest := func(text string, stepCount int64) query.Request {
		return query.Request{Query: text, Start: watermark - stepCount + 1, End: watermark, Step: 1}
	}
	_, err := engine.Range(t.Context(), newRequest(`last_over_time(histograms[5m])`, 20_000))
	require.ErrorIs(t, err, query.ErrMemoryLimit)
	for text, stepCount := range map[string]int64{`last_over_time(histograms[5m])`: 500, `histograms`: 20_000, `histogram_count(last_over_time(histograms[5m]))`: 20_000} {
		result, err := engine.Range(t.Context(), newRequest(text, stepCount))
		require.NoError(t, err, text)
		require.True(t, result.Matrix.HasPoint(0, 0) && result.Matrix.HasPoint(0, int(stepCount)-1), text)
	}
}

func TestLongLabelNamesOfARelabelingCountTowardTheMemoryLimit(t *testing.T) {
	engine, name := newLimitedEngine(t, 100), strings.Repeat("a", 200_000)
	for _, format := range []string{`count(label_replace(%s, %q, "x", "", ""))`, `count(label_join(%s, %q, "", "instance"))`} {
		for _, metric := range []string{"floats", "histograms"} {
			_, err := engine.Instant(t.Context(), query.Request{Query: fmt.Sprintf(format, metric, name)})
			require.ErrorIs(t, err, query.ErrMemoryLimit, "%s over %s", format, metric)
			result, err := engine.Instant(t.Context(), query.Request{Query: fmt.Sprintf(format, metric, name[:2000])})
			require.NoError(t, err)
			require.Equal(t, []float64{100}, result.Matrix.Values)
		}
	}
}
