package query_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"panedb/internal/compiler"
	"panedb/internal/query"
	"panedb/internal/query/querytest"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

// nativeHistogramQueries are pushed down. Host 0 of the metric "mixed" has floats.
var nativeHistogramQueries = []string{
	`sum by (service) (rate(native[1m]))`,
	`avg(increase(native{service="1"}[2m] offset 30s))`,
	`histogram_quantile(0.9, sum(rate(native[1m])))`,
	`count(rate(native[1m]))`,
	`sum by (instance) (rate(mixed[1m]))`,
}

// newNativeHistogram returns the sample of a host at a scrape. The host restarts
// every 17 scrapes, and some hosts change their schema when they do.
func newNativeHistogram(host, scrape int) *histogram.FloatHistogram {
	age := float64(1 + (scrape+host)%17)
	buckets := []float64{age * 3, math.Floor(age * age / 3), age * float64(host)}
	return &histogram.FloatHistogram{
		Schema: int32(2 - host/4*((scrape+host)/17%2)), ZeroThreshold: 1e-9, ZeroCount: age,
		Count: age + buckets[0] + buckets[1] + buckets[2], Sum: age * math.Pi,
		PositiveSpans: []histogram.Span{{Offset: int32(host - 3), Length: 2}, {Offset: 2, Length: 1}}, PositiveBuckets: buckets,
	}
}

func TestNativeHistogramSumsAreMaintainedAndCorrected(t *testing.T) {
	forEachSeed(t, 2, func(t *testing.T, random *rand.Rand) {
		cluster := querytest.NewCluster(t, querytest.Options{})
		planned := querytest.ListSummaries(`sum by (service) (rate(native[1m]))`, nativeHistogramQueries[1], nativeHistogramQueries[4])
		cluster.SetMaintained(70, planned...)
		arrivals := map[int][]func(){}
		for scrape := range 50 {
			now := querytest.HistoryStart + int64(scrape)*topology.PaneWidth
			for host := range 6 {
				arrival, sample := scrape+random.IntN(8)*random.IntN(3)/2, newNativeHistogram(host, scrape)
				if random.IntN(30) == 0 {
					sample = &histogram.FloatHistogram{Sum: math.Float64frombits(value.StaleNaN)}
				}
				arrivals[arrival] = append(arrivals[arrival], func() {
					for _, name := range []string{"native", "mixed"} {
						series := labels.FromStrings("__name__", name, "instance", strconv.Itoa(host), "service", strconv.Itoa(host%2))
						if name == "mixed" && host == 0 {
							cluster.Append(series, now-1000, float64(scrape))
						} else {
							cluster.AppendHistogram(series, now-int64(host)*1000, sample)
						}
					}
				})
			}
			for _, appendSamples := range arrivals[scrape] {
				appendSamples()
			}
			cluster.Publish(now)
			cluster.WaitWarm()
			// The last query mixes floats and histograms in one sum, so it is not pushed down.
			for _, text := range append(nativeHistogramQueries, `sum by (service) (rate(mixed[1m]))`) {
				request := generateRequest(random, text, now)
				expected, err := querytest.Run(t.Context(), cluster.NewEngineAtLevel(compiler.LevelRaw), request)
				require.NoError(t, querytest.CompareAnswer(cluster.Reference.Evaluate(t.Context(), request), expected, err, 1e-13), text)
				actual, err := querytest.Run(t.Context(), cluster.Engines[random.IntN(3)], request)
				require.NoError(t, err, text)
				requireSameData(t, expected, actual, text)
			}
		}
		require.Greater(t, cluster.MaintainedSteps.Load(), 2*cluster.RebuiltSteps.Load())
		warmSummaries := map[string]bool{}
		for _, service := range cluster.Services {
			for _, status := range service.ListStatuses() {
				require.NotEqual(t, summary.StateDemoted, status.State, status.DemotionReason)
				if status.State == summary.StateWarm {
					warmSummaries[status.Placement.Summary.String()] = true
				}
			}
		}
		for _, maintained := range planned {
			require.Contains(t, warmSummaries, maintained.String())
		}
	})
}

func TestSumOfHistogramsWithOtherSchemasAndZeroThresholdsCountsEachObservationOnce(t *testing.T) {
	coarse := &histogram.FloatHistogram{Schema: 0, ZeroThreshold: 0.3, Count: 1, Sum: 1.1, PositiveSpans: []histogram.Span{{Offset: 1, Length: 1}}, PositiveBuckets: []float64{1}}
	fine := &histogram.FloatHistogram{Schema: 2, Count: 10, Sum: 2.7, PositiveSpans: []histogram.Span{{Offset: -7, Length: 1}}, PositiveBuckets: []float64{10}}
	for _, terms := range [][]*histogram.FloatHistogram{{coarse, fine}, {fine, coarse}} {
		cluster := querytest.NewCluster(t, querytest.Options{})
		for index, term := range terms {
			cluster.AppendHistogram(labels.FromStrings("__name__", "latency", "instance", strconv.Itoa(index)), querytest.HistoryStart, term)
		}
		cluster.Publish(querytest.HistoryStart)
		result, err := querytest.Run(t.Context(), cluster.Engines[0], query.Request{Query: "sum(latency)", Start: querytest.HistoryStart, End: querytest.HistoryStart})
		require.NoError(t, err)
		sum := result.Matrix.Histogram(0, 0)
		require.Equal(t, []float64{11, 10, 1}, append([]float64{sum.Count, sum.ZeroCount}, sum.PositiveBuckets...))
	}
}

func TestWindowOfHistogramsWithOtherSchemasAndZeroThresholdsCountsEachObservationOnce(t *testing.T) {
	coarse := &histogram.FloatHistogram{Schema: 0, ZeroThreshold: 0.3, Count: 1, Sum: 1.1, PositiveSpans: []histogram.Span{{Offset: 1, Length: 1}}, PositiveBuckets: []float64{1}}
	fine := &histogram.FloatHistogram{Schema: 2, Count: 10, Sum: 2.7, PositiveSpans: []histogram.Span{{Offset: -7, Length: 1}}, PositiveBuckets: []float64{10}}
	cluster := querytest.NewCluster(t, querytest.Options{})
	const end = querytest.HistoryStart
	for index, sample := range []*histogram.FloatHistogram{coarse, fine, fine} {
		cluster.AppendHistogram(labels.FromStrings("__name__", "latency"), end+int64(index-2)*15_000, sample)
	}
	cluster.Publish(end)
	// Each step has its count, its zero count and its buckets. The last window has only the finer histogram.
	for text, expected := range map[string][][]float64{
		"sum_over_time(latency[30s])":      {{11, 10, 1}, {20, 0, 20}},
		"sum_over_time(latency[30s:15s])":  {{11, 10, 1}, {20, 0, 20}},
		"sum(sum_over_time(latency[30s]))": {{11, 10, 1}, {20, 0, 20}},
		"avg_over_time(latency[30s])":      {{5.5, 5, 0.5}, {10, 0, 10}},

		"sum_over_time(latency[30s] @ start())":  {{11, 10, 1}, {11, 10, 1}},
		"sum_over_time(latency[30s] offset 15s)": {{1, 0, 1}, {11, 10, 1}},
	} {
		result, err := querytest.Run(t.Context(), cluster.Engines[0], query.Request{Query: text, Start: end - 15_000, End: end, Step: 15_000})
		require.NoError(t, err, text)
		var actual [][]float64
		for step := range 2 {
			sum := result.Matrix.Histogram(0, step)
			actual = append(actual, append([]float64{sum.Count, sum.ZeroCount}, sum.PositiveBuckets...))
		}
		require.Equal(t, expected, actual, text)
	}
}

func TestIncreaseFindsTheResetsOfAGaugeHistogramWhoseLayoutChanges(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{})
	for name, hint := range map[string]histogram.CounterResetHint{"counter": histogram.UnknownCounterReset, "gauge": histogram.GaugeType} {
		for index, threshold := range []float64{0.01, 0.01, 0.001, 0.01} {
			count := float64(10 * (index + 1))
			cluster.AppendHistogram(labels.FromStrings("__name__", name), querytest.HistoryStart+int64(index-3)*15_000, &histogram.FloatHistogram{
				CounterResetHint: hint, Schema: int32(max(1-index, 0)), ZeroThreshold: threshold, Count: count, Sum: count,
				PositiveSpans: []histogram.Span{{Offset: 1, Length: 1}}, PositiveBuckets: []float64{count},
			})
		}
	}
	cluster.Publish(querytest.HistoryStart)
	for _, text := range []string{"increase(counter[1m])", "increase(gauge[1m])", "sum(increase(gauge[1m]))"} {
		result, err := querytest.Run(t.Context(), cluster.Engines[0], query.Request{Query: text})
		require.NoError(t, err, text)
		require.InDelta(t, 60, result.Matrix.Histogram(0, 0).Count, 1e-9, text)
	}
}

func TestEmptySpanDoesNotChangeAHistogram(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{})
	for index, spans := range [][]histogram.Span{{{Offset: 2, Length: 3}}, {{Offset: 1}, {Offset: 1, Length: 3}}, {{Offset: 2, Length: 3}, {Offset: 4}}} {
		sample := &histogram.FloatHistogram{Schema: 3, Count: 3, Sum: 2, PositiveSpans: spans, PositiveBuckets: []float64{1, 0, 2}}
		cluster.AppendHistogram(labels.FromStrings("__name__", "latency"), querytest.HistoryStart+int64(index-2)*1000, sample)
	}
	cluster.Publish(querytest.HistoryStart)
	result, err := querytest.Run(t.Context(), cluster.Engines[0], query.Request{Query: "changes(latency[1m])"})
	require.NoError(t, err)
	require.Equal(t, []float64{0}, result.Matrix.Values)
}

func TestEmptyBucketDoesNotChangeAHistogram(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{})
	for index, buckets := range [][]float64{{4, 3}, {3, 4, 0}, {3, 4}, {3, 4, 0, 0}} {
		sample := &histogram.FloatHistogram{Count: 7, Sum: 2, PositiveSpans: []histogram.Span{{Length: uint32(len(buckets))}}, PositiveBuckets: buckets}
		cluster.AppendHistogram(labels.FromStrings("__name__", "latency"), querytest.HistoryStart+int64(index-3)*1000, sample)
	}
	cluster.Publish(querytest.HistoryStart)
	for text, expected := range map[string]float64{
		"changes(latency[1m])": 1, "changes(latency[3s:1s])": 0, "latency == bool latency offset 1s": 1, "latency != bool latency offset 2s": 0,
		"latency == bool latency offset 3s": 0, "latency == bool latency + 0 * latency": 1,
	} {
		result, err := querytest.Run(t.Context(), cluster.Engines[0], query.Request{Query: text})
		require.NoError(t, err, text)
		require.Equal(t, []float64{expected}, result.Matrix.Values, text)
	}
}

func TestHistogramWithAnEmptySpanIsEvaluated(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{})
	populated := &histogram.FloatHistogram{Schema: 3, Count: 2, Sum: 2, PositiveSpans: []histogram.Span{{Length: 1}}, PositiveBuckets: []float64{2}}
	empty := &histogram.FloatHistogram{Schema: 3, PositiveSpans: []histogram.Span{{}}, NegativeSpans: []histogram.Span{{Offset: 2}}}
	for index, sample := range []*histogram.FloatHistogram{populated, populated, empty, empty} {
		timestamp := querytest.HistoryStart + int64(index-3)*1000
		cluster.AppendHistogram(labels.FromStrings("__name__", "latency", "instance", "reset"), timestamp, sample)
		cluster.AppendHistogram(labels.FromStrings("__name__", "latency", "instance", "busy"), timestamp, populated)
	}
	cluster.Publish(querytest.HistoryStart)
	for text, expectedCount := range map[string]float64{
		"sum(latency)": 2, "sum(sum_over_time(latency[1m]))": 12, "sum(increase(latency[1m]))": 0,
		`latency{instance="busy"} + on () latency{instance="reset"}`: 2,
	} {
		result, err := querytest.Run(t.Context(), cluster.Engines[0], query.Request{Query: text})
		require.NoError(t, err, text)
		require.InDelta(t, expectedCount, result.Matrix.Histogram(0, 0).Count, 0, text)
	}
}

// generateHistogramSeries returns a function that gives the next sample: mostly a counter whose buckets appear one by one.
func generateHistogramSeries(random *rand.Rand, zeroThreshold float64, hints ...histogram.CounterResetHint) func() *histogram.FloatHistogram {
	current := &histogram.FloatHistogram{
		Schema: 1, ZeroThreshold: zeroThreshold, PositiveSpans: []histogram.Span{{Length: 12}}, PositiveBuckets: make([]float64, 12),
		NegativeSpans: []histogram.Span{{Offset: 1, Length: 2}}, NegativeBuckets: make([]float64, 2),
	}
	return func() *histogram.FloatHistogram {
		switch random.IntN(150) {
		case 0:
			return &histogram.FloatHistogram{Sum: math.Float64frombits(value.StaleNaN)}
		case 1, 2, 3:
			current.Mul(0)
		case 4, 5: // A reset that only one bucket shows.
			current.PositiveBuckets[0], current.PositiveBuckets[1] = 0, current.PositiveBuckets[0]+current.PositiveBuckets[1]
		case 6:
			current.Schema = random.Int32N(3)
		}
		for _, count := range []*float64{&current.PositiveBuckets[random.IntN(1+random.IntN(12))], &current.NegativeBuckets[random.IntN(2)], &current.ZeroCount} {
			increase := 0.1 * float64(random.IntN(3))
			*count, current.Count, current.Sum = *count+increase, current.Count+increase, current.Sum+random.NormFloat64()
		}
		current.CounterResetHint = hints[random.IntN(len(hints))]
		return current.Copy().Compact(0)
	}
}

func TestRatesOfHistogramColumnsEqualRawEvaluation(t *testing.T) {
	forEachSeed(t, 2, func(t *testing.T, random *rand.Rand) {
		const scrapeCount, end = 700, querytest.HistoryStart + 700*topology.PaneWidth
		cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 2, PartitionCount: 2})
		for host := range 6 {
			// The threshold of 1 holds the first positive bucket.
			zeroThreshold := []float64{0.5, 0.5, 1}[host%3]
			for name, generateSample := range map[string]func() *histogram.FloatHistogram{
				"native": generateHistogramSeries(random, zeroThreshold, histogram.UnknownCounterReset, histogram.NotCounterReset, histogram.CounterReset),
				"gauge":  generateHistogramSeries(rand.New(rand.NewPCG(random.Uint64(), 1)), zeroThreshold, histogram.GaugeType),
			} {
				for scrape := range int64(scrapeCount) {
					cluster.AppendHistogram(newLabels(name, strconv.Itoa(host)), querytest.HistoryStart+scrape*topology.PaneWidth+int64(host), generateSample())
				}
			}
			if host == 3 {
				cluster.Checkpoint()
			}
		}
		cluster.Publish(end)
		for range 40 {
			width := []string{"31s", "2m", "17m", "2h"}[random.IntN(4)]
			call := fmt.Sprintf([]string{"rate(native[%s])", "increase(native[%s] offset 7s)", "delta(gauge[%s])"}[random.IntN(3)], width)
			request := query.Request{Query: "sum by (instance) (" + call + ")", Start: querytest.HistoryStart + random.Int64N(60_000), End: end, Step: 100_000 << random.IntN(6)}
			requireSameAnswer(t, request, cluster.NewEngineAtLevel(compiler.LevelRaw), cluster.Engines[0])
			request.Query = fmt.Sprintf([]string{"sum by (instance) (histogram_count(%s))", "avg without (service) (histogram_sum(%s))", "sum(histogram_sum(%s))"}[random.IntN(3)], call)
			requireSameAnswer(t, request, cluster.NewEngineAtLevel(compiler.LevelRaw), cluster.Engines[0])
		}
		require.Positive(t, cluster.RebuiltSteps.Load())
		plan, err := cluster.Engines[0].Compile(t.Context(), "sum by (service) (histogram_count(rate(native[5m])))")
		require.NoError(t, err)
		require.False(t, plan.ReadsRawSamples())
	})
}
