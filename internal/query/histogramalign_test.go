package query_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"panedb/internal/compiler"
	"panedb/internal/longtest"
	"panedb/internal/query"
	"panedb/internal/query/querytest"
)

func sumBuckets(point *histogram.FloatHistogram) float64 {
	total := point.ZeroCount
	for _, count := range slices.Concat(point.PositiveBuckets, point.NegativeBuckets) {
		total += count
	}
	return total
}

// generateHistogramLayout returns a histogram with a random schema and zero threshold, whose buckets begin just above that.
func generateHistogramLayout(random *rand.Rand, scale int) *histogram.FloatHistogram {
	schema, exponent := random.Int32N(4), random.Int32N(3)
	sample := &histogram.FloatHistogram{Schema: schema, ZeroThreshold: float64(int(1)<<exponent) * (0.6 + 0.2*float64(random.IntN(3))), ZeroCount: float64(scale)}
	sample.PositiveSpans = []histogram.Span{{Offset: exponent<<schema + 1, Length: 12}}
	for range 12 {
		sample.PositiveBuckets = append(sample.PositiveBuckets, float64(random.IntN(3)*scale))
	}
	sample.Count = sumBuckets(sample)
	sample.Sum = sample.Count
	return sample
}

func TestHistogramArithmeticCountsEachObservationOnce(t *testing.T) {
	longtest.Skip(t)
	forEachSeed(t, 4, func(t *testing.T, random *rand.Rand) {
		const sampleCount, interval = 40, 15_000
		cluster := querytest.NewCluster(t, querytest.Options{})
		for index := range sampleCount {
			for series := range 6 {
				set := labels.FromStrings("__name__", []string{"a", "b"}[series%2], "instance", fmt.Sprint(series/2))
				cluster.AppendHistogram(set, querytest.HistoryStart+int64(index)*interval+1000, generateHistogramLayout(random, 1<<(index%8*2)))
			}
		}
		cluster.Publish(querytest.HistoryStart + sampleCount*interval)
		for _, text := range []string{
			`a + b`, `a - b`, `a{instance="0"} - on () group_right b`, `rate(a[1m])`, `increase(a[2m] offset 30s)`, `delta(a[1m])`, `irate(a[1m])`, `idelta(a[1m])`,
			`sum by (instance) (increase(a[1m]))`, `increase(a[2m:30s])`, `increase(a[1m] anchored)`, `delta(a[1m] smoothed)`, `a smoothed`,
		} {
			request := query.Request{Query: text, Start: querytest.HistoryStart, End: cluster.Epoch().Watermark, Step: interval}
			requireSameAnswer(t, request, cluster.NewEngineAtLevel(compiler.LevelRaw), cluster.Engines[0])
			result, err := cluster.Engines[0].Range(t.Context(), request)
			require.NoError(t, err)
			expected, err := cluster.Reference.Evaluate(t.Context(), request).Matrix()
			require.NoError(t, err)
			require.NotEmpty(t, expected, text)
			actual := querytest.ConvertResult(result).(promql.Matrix)
			for row, series := range expected {
				for index, point := range series.Histograms {
					corrected := actual[row].Histograms[index].H
					require.InDelta(t, point.H.Count, corrected.Count, 1e-6, "%s at %d", text, point.T)
					require.InDelta(t, corrected.Count, sumBuckets(corrected), 1e-6, "%s at %d", text, point.T)
				}
			}
		}
	})
}
