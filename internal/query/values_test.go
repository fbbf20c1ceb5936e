package query_test

import (
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/compiler"
	"panedb/internal/query"
	"panedb/internal/query/querytest"
	"panedb/internal/store"
)

var pushedDownAndRaw = []compiler.Level{compiler.LevelInstance, compiler.LevelRaw}

func newCountedHistogram(count float64, hint histogram.CounterResetHint, zeroThreshold float64) *histogram.FloatHistogram {
	return &histogram.FloatHistogram{
		CounterResetHint: hint, ZeroThreshold: zeroThreshold, Count: count, Sum: count,
		PositiveSpans: []histogram.Span{{Length: 1}}, PositiveBuckets: []float64{count},
	}
}

func TestSumOfWindowSumsSkipsMixedWindows(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{})
	for timestamp := int64(watermark - 90_000); timestamp <= watermark; timestamp += 30_000 {
		cluster.Append(newLabels("payload", "a"), timestamp, 1)
		if timestamp < watermark {
			cluster.Append(newLabels("payload", "b"), timestamp, 1000)
		}
	}
	cluster.AppendHistogram(newLabels("payload", "b"), watermark, newCountedHistogram(1, histogram.UnknownCounterReset, 0))
	cluster.Publish(watermark)
	request := query.Request{Query: `sum(sum_over_time(payload[1m]))`, Start: watermark - 30_000, End: watermark, Step: 30_000}
	requireData(t, cluster.Engines[0], request, `{} => 2002 @[570000] 2 @[600000]`)
}

func TestStoredHistogramsAreNormalized(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{})
	for i, timestamp := range []int64{watermark - 60_000, watermark - 30_000, watermark} {
		cluster.AppendHistogram(newLabels("falling", "a"), timestamp, newCountedHistogram([]float64{100, 120, 10}[i], histogram.NotCounterReset, 0))
		cluster.AppendHistogram(newLabels("rising", "a"), timestamp, newCountedHistogram([]float64{100, 120, 130}[i], histogram.CounterReset, 0))
		cluster.AppendHistogram(newLabels("unbounded", "a"), timestamp, newCountedHistogram([]float64{100, 120, 130}[i], histogram.UnknownCounterReset, math.NaN()))
	}
	cluster.Publish(watermark)
	for text, expected := range map[string]string{
		`histogram_count(sum(increase(falling[90s])))`:      `{} => 45 @[600000]`,
		`histogram_count(sum(increase(rising[90s])))`:       `{} => 45 @[600000]`,
		`histogram_count(sum(increase(unbounded[90s])))`:    `{} => 45 @[600000]`,
		`sum(resets(falling[90s]))`:                         `{} => 1 @[600000]`,
		`sum(resets(rising[90s]))`:                          `{} => 0 @[600000]`,
		`histogram_quantile(1, sum(rate(unbounded[2m])))`:   `{} => 1 @[600000]`,
		`histogram_quantile(1, sum(unbounded + unbounded))`: `{} => 1 @[600000]`,
	} {
		for _, level := range pushedDownAndRaw {
			requireData(t, cluster.NewEngineAtLevel(level), query.Request{Query: text}, expected)
		}
	}
}

func TestEmptySpansOfHistogramsAreIgnored(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{})
	populated := histogram.FloatHistogram{Count: 4, PositiveSpans: []histogram.Span{{Length: 1}}, PositiveBuckets: []float64{4}}
	empty := histogram.FloatHistogram{PositiveSpans: []histogram.Span{{}}}
	// Its only bucket has the index 3, and the upper bound 8.
	shifted := histogram.FloatHistogram{Count: 4, PositiveSpans: []histogram.Span{{}, {Offset: 1}, {Offset: 2, Length: 1}}, PositiveBuckets: []float64{4}}
	for i, timestamp := range []int64{watermark - 60_000, watermark - 30_000, watermark} {
		cluster.AppendHistogram(newLabels("populated", "a"), timestamp, populated.Copy())
		cluster.AppendHistogram(newLabels("empty", "a"), timestamp, empty.Copy())
		cluster.AppendHistogram(newLabels("shifted", "a"), timestamp, shifted.Copy())
		cluster.AppendHistogram(newLabels("reset", "a"), timestamp, []*histogram.FloatHistogram{&populated, &populated, &empty}[i].Copy())
	}
	cluster.Publish(watermark)
	for text, expected := range map[string]string{
		`histogram_count(sum(increase(reset[90s])))`:                           `{} => 0 @[600000]`,
		`histogram_quantile(1, sum(empty + populated))`:                        `{} => 1 @[600000]`,
		`histogram_quantile(1, sum(shifted))`:                                  `{} => 8 @[600000]`,
		`histogram_fraction(0, 1, sum(shifted + populated))`:                   `{} => 0.5 @[600000]`,
		`histogram_quantile(1, sum(increase(reset[90s]) + populated))`:         `{} => 1 @[600000]`,
		`histogram_fraction(0, 1, sum({__name__=~"empty|populated|shifted"}))`: `{} => 0.5 @[600000]`,
	} {
		for _, level := range pushedDownAndRaw {
			requireData(t, cluster.NewEngineAtLevel(level), query.Request{Query: text}, expected)
		}
	}
}

func TestValidQueriesAreAnswered(t *testing.T) {
	cluster := newSmallCluster(t)
	cluster.Append(labels.FromStrings("__name__", "replaced", "instance", "a", "path\ufffd", "/\ufffd"), watermark, 7)
	cluster.Publish(watermark)
	for text, expected := range map[string]string{
		`max(predict_linear(clock[1m], 1000 - time()))`:           `{} => 1000 @[600000]`,
		`max(quantile_over_time(time() > bool 0, clock[1m]))`:     `{} => 600 @[600000]`,
		`sum(replaced{"path\ufffd"="/\ufffd"})`:                   `{} => 7 @[600000]`,
		`sum(replaced{"path\ufffd"=~".*\ufffd"})`:                 `{} => 7 @[600000]`,
		`count(label_replace(replaced, "a", "\ufffd", "", ""))`:   `{} => 1 @[600000]`,
		`count(count by ("path\ufffd", instance) (replaced) > 0)`: `{} => 1 @[600000]`,
	} {
		requireData(t, cluster.Engines[0], query.Request{Query: text}, expected)
	}
}

func TestRepeatedRangeVectorFollowsOldChanges(t *testing.T) {
	const text, start, end = `(sum(load) + 1)[30m:5m]`, querytest.HistoryStart, querytest.HistoryStart + 30*60_000
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, PartitionCount: 1})
	for timestamp := start; timestamp <= end; timestamp += 60_000 {
		cluster.Append(newLabels("load", "a"), timestamp, 1)
	}
	cluster.SetMaintained(200, querytest.ListSummaries(text)...)
	for repeat := range 6 {
		if repeat == 4 {
			cluster.AppendWithFlags(newLabels("load", "b"), start+5*60_000, 1, store.BypassLateness)
		}
		cluster.Publish(end)
		cluster.WaitWarm()
		result, err := cluster.Engines[0].Instant(t.Context(), query.Request{Query: text})
		require.NoError(t, err)
		require.NoError(t, querytest.CompareAnswer(cluster.Reference.Evaluate(t.Context(), query.Request{Query: text}), result, err, 0))
	}
}

func TestSeriesThatDifferOnlyInTypeOrUnitAreDuplicates(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{})
	texts := []string{`stdvar(max_over_time(typed[1m]))`, `sum(abs(typed) or uniform)`, `topk(1, rate(typed[2m]))`, `count(typed)`, `sum(abs(typed{instance!="a"}))`, `sum(abs(uniform))`}
	cluster.SetMaintained(60, querytest.ListSummaries(texts...)...)
	errorCount := 0
	for now := int64(watermark); now < 2*watermark; now += 15_000 {
		for _, instance := range []string{"a", "b"} {
			cluster.Append(labels.FromStrings("__name__", "uniform", "__type__", "gauge", "instance", instance), now, 1)
			cluster.Append(labels.FromStrings("__name__", "typed", "__unit__", "bytes", "instance", instance), now, 1)
		}
		cluster.Append(labels.FromStrings("__name__", "typed", "instance", "b", "other", "label"), now, 1)
		if now == watermark+60_000 || now == watermark+75_000 {
			cluster.Append(labels.FromStrings("__name__", "typed", "instance", "a"), now, 2)
		}
		cluster.Publish(now)
		for _, text := range texts {
			request := query.Request{Query: "count(" + text + ") * sum(" + text + ")"}
			result, err := cluster.Engines[0].Instant(t.Context(), request)
			require.NoError(t, querytest.CompareAnswer(cluster.Reference.Evaluate(t.Context(), request), result, err, 0), "%s at %d", text, now)
			if err != nil {
				errorCount++
			}
		}
	}
	require.Positive(t, errorCount)
}
