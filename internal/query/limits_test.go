package query_test

import (
	"fmt"
	"math"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/budget"
	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/query"
	"panedb/internal/query/querytest"
	"panedb/internal/work"
)

func nestCalls(count int, prefix, inner, suffix string) string {
	return strings.Repeat(prefix, count) + inner + strings.Repeat(suffix, count)
}

func TestComplexQueriesAreRefusedBeforeEvaluation(t *testing.T) {
	engine := newSmallCluster(t).Engines[0]
	for name, text := range map[string]string{
		"label_join":            nestCalls(40, `label_join(`, `clock`, `, "instance", "", "instance", "instance")`),
		"label_replace":         nestCalls(70, `label_replace(`, `clock`, `, "instance", "$1$1", "instance", "(.*)")`),
		"nested groups":         nestCalls(70, `label_replace(`, `clock`, `, "instance", "$1${2}", "instance", "((.*))")`),
		"named group":           nestCalls(70, `label_replace(`, `clock`, `, "instance", "$1$all", "instance", "(?P<all>.*)")`),
		"replace pattern":       `label_replace(clock, "a", "b", "instance", "` + strings.Repeat("a{1000}", 100) + `")`,
		"repetitions":           `clock{instance=~"` + strings.Repeat("a{1000}", 3000) + `"}`,
		"comment":               "clock{instance=~ # comment\n`" + strings.Repeat("a{1000}", 3000) + "`}",
		"many replace patterns": nestCalls(100, `label_replace(`, `clock`, `, "a", "b", "instance", "`+strings.Repeat("a{1000}", 10)+`")`),
		"many matchers":         `clock{` + strings.Repeat(`instance=~"a{1000}",`, 3000) + `}`,
		"Unicode classes":       "clock{instance=~`" + strings.Repeat(`\pL`, 100_000) + "`}",
		"tokens and depth":      nestCalls(400, "(", "1", strings.Repeat("+("+strings.Repeat("1+", 100)+"1)", 1)+")"),
	} {
		_, err := engine.Instant(t.Context(), query.Request{Query: text})
		require.ErrorIs(t, err, compiler.ErrQueryTooComplex, name)
		_, err = engine.Compile(t.Context(), text)
		require.ErrorIs(t, err, compiler.ErrQueryTooComplex, name)
	}
	// A chain that removes one dash at each level never lengthens the value.
	text := nestCalls(30, `label_replace(`, `label_replace(vector(1), "a", "x-y-z", "", "")`, `, "a", "$1$2", "a", "(.*)-(.*)")`)
	requireData(t, engine, query.Request{Query: text}, `{a="xyz"} => 1 @[600000]`)
	requireData(t, engine, query.Request{Query: `count(clock{instance=~"a|` + strings.Repeat(`host\\.example\\.com:9100|`, 20_000) + `c"})`}, `{} => 1 @[600000]`)

	_, err := engine.FormatQuery(nestCalls(990, "abs(", "x", ")"))
	require.ErrorIs(t, err, compiler.ErrQueryTooComplex)
	_, err = engine.ParseSelectors("match[]", []string{`up # comment`, `{a=~"` + strings.Repeat("a{1000}", 3000) + `"}`})
	require.ErrorIs(t, err, compiler.ErrQueryTooComplex)
	formatted, err := engine.FormatQuery("sum(x)by(a)")
	require.NoError(t, err)
	require.Equal(t, "sum by (a) (x)", formatted)
}

func TestQueriesUseTheBudgetAndTheQueue(t *testing.T) {
	memory := budget.New(4 << 20)
	engine := newEngine(newSmallCluster(t), func(config *query.Config) { config.Budget, config.Queue = memory, work.NewQueue(1) })
	freeBytes := memory.GetFreeBytes(budget.ClassRead)
	_, err := engine.Range(t.Context(), query.Request{Query: `clock * 2`, Start: 400_000, End: 599_999, Step: 1})
	require.ErrorIs(t, err, budget.ErrExhausted)
	memory.TakePeakBytes()
	var meter work.Meter
	for i := range 5000 {
		result, err := engine.Instant(work.WithMeter(t.Context(), &meter), query.Request{Query: fmt.Sprintf("vector(%d) + 1", i)})
		require.NoError(t, err)
		require.Equal(t, []float64{float64(i + 1)}, result.Matrix.Values)
	}
	require.Positive(t, meter.GetCounts().GetCost())
	require.Less(t, memory.TakePeakBytes(), memory.GetLimit()/4)
	require.Equal(t, freeBytes, memory.GetFreeBytes(budget.ClassRead))
}

func TestLookbackDelta(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 2})
	cluster.Append(newLabels("load", "old"), watermark-400_000, 1)
	cluster.Append(newLabels("load", "recent"), watermark-60_000, 2)
	cluster.Append(newLabels("load", "new"), watermark-1000, 4)
	cluster.Publish(watermark)
	for lookback, expected := range map[int64][2]int{0: {6, 540}, 60_000: {4, 599}, 60_001: {6, 540}, 500_000: {7, 200}, math.MaxInt64: {7, 200}} {
		for i, text := range []string{`sum(load)`, `min(timestamp(load))`} {
			requireData(t, cluster.Engines[0], query.Request{Query: text, LookbackDelta: lookback}, fmt.Sprintf(`{} => %d @[600000]`, expected[i]))
		}
		requireData(t, cluster.Engines[0], query.Request{Query: `sum(last_over_time(load[2m]))`, LookbackDelta: lookback}, `{} => 6 @[600000]`)
	}
}

func TestMetadataRangeKeepsItsLengthPastTheWatermark(t *testing.T) {
	const targetCount, now = 20, watermark + 25_000
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1})
	for target := range int64(targetCount) {
		for timestamp := 3000 * target; timestamp <= now; timestamp += 60_000 {
			cluster.Append(newLabels("up", fmt.Sprint(target)), timestamp, 1)
		}
	}
	cluster.Publish(watermark)
	engine := cluster.Engines[0]
	for _, test := range []struct{ start, end, expected int64 }{
		{now - 60_000, now, targetCount}, {now - 60_000, math.MaxInt64, targetCount}, {now - 70_000, now - 10_000, targetCount}, {now + 120_000, math.MaxInt64, 0},
	} {
		request := query.MetadataRequest{Start: test.start, End: test.end}
		series, err := engine.Series(t.Context(), request)
		require.NoError(t, err)
		require.Len(t, series.Series, int(test.expected), test)
		values, err := engine.LabelValues(t.Context(), "instance", request)
		require.NoError(t, err)
		require.Len(t, values.Values, int(test.expected), test)
	}
}

// measureAllocation must not run in a parallel test.
func measureAllocation(run func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func TestLimitsPrecedeAllocation(t *testing.T) {
	cluster := newSmallCluster(t)
	for series := range 200 {
		cluster.Append(labels.FromStrings("__name__", "info", "instance", fmt.Sprint(series), "text", strings.Repeat("s", 4000)), watermark, 1)
	}
	cluster.Publish(watermark)
	cluster.SetMaintained(10, querytest.ListSummaries(`sum(clock)`)...)
	engine := newEngine(cluster, func(config *query.Config) { config.Forwarder, config.Limits.MaxMemoryBytes = nil, 16<<20 })
	for _, test := range []struct {
		request  query.Request
		expected error
	}{
		{query.Request{Query: `max_over_time(max_over_time(sum(clock)[4s:1ms])[6h:1h])`}, query.ErrStepLimit},
		{query.Request{Query: `max_over_time(sum(clock)[4s:1ms])`, Start: watermark - 20_000, End: watermark, Step: 1}, nil},
		{query.Request{Query: `quantile_over_time_by(0.5, unknown[5y])`, Start: watermark - 60_000, End: watermark, Step: 15_000}, nil},
		{query.Request{Query: `quantile_over_time_by(0.5, clock[397d], "instance")`, Start: watermark - 30_000, End: watermark, Step: 15_000}, nil},
		{query.Request{Query: `label_join(info, "joined", ""` + strings.Repeat(`, "text"`, 250) + `)`}, query.ErrMemoryLimit},
	} {
		bytes := measureAllocation(func() {
			_, err := querytest.Run(t.Context(), engine, test.request)
			require.ErrorIs(t, err, test.expected, "%.80s", test.request.Query)
		})
		require.Less(t, bytes, uint64(128<<20), "%.80s", test.request.Query)
	}
}

// Without checks of the deadline, each of these queries takes from many seconds to hours.
func TestLongLoopsEndAtTheTimeout(t *testing.T) {
	const stepCount = 200_000
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, PartitionCount: 1})
	for i := range int64(stepCount) {
		cluster.Append(newLabels("dense", "a"), watermark-stepCount+i, float64(i%7))
		if i%10 == 0 {
			cluster.AppendHistogram(newLabels("native", "a"), watermark-stepCount+i, newCountedHistogram(float64(i), histogram.UnknownCounterReset, 0))
			cluster.Append(labels.FromStrings("__name__", "wide", "instance", "a", "path", fmt.Sprint(strings.Repeat("/a", 500), i)), watermark, 1)
		}
	}
	cluster.Publish(watermark)
	slowMatcher := `path=~"` + strings.Repeat("[^z]?", 2000) + `[yz][ab]"`
	const nativeRate = `sum(rate(native[200s]))`
	for _, text := range []string{
		`stddev_over_time(dense[200s])`, `deriv(dense[200s])`, `quantile_over_time_by(0.5, dense[200001ms])`, nativeRate, `sum(avg_over_time(native[200s]))`,
		`predict_linear(dense[200s], time())`, `predict_linear(dense[200s] @ end(), 1)`, `count(wide{` + slowMatcher + `})`,
	} {
		for _, level := range pushedDownAndRaw {
			request := query.Request{Query: text, Start: watermark - stepCount, End: watermark, Step: 1, Consistency: query.Consistency{Timeout: 200 * time.Millisecond}}
			_, err := cluster.NewEngineAtLevel(level).Range(t.Context(), request)
			if err == nil && text == nativeRate && level == pushedDownAndRaw[0] {
				continue // Partitions compute it from the ends of each window, which a fast machine finishes in time.
			}
			require.ErrorIs(t, err, query.ErrQueryTimeout, "%.80s", text)
		}
	}
}

// Each query visits over 10^11 samples.
func TestQueryThatCannotFinishIsRefusedBeforeItsTimeout(t *testing.T) {
	const stepCount = 200_000
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, PartitionCount: 1})
	for i := range int64(6 * stepCount) {
		cluster.Append(newLabels("dense", fmt.Sprint(i%6)), watermark-stepCount+i/6, float64(i%7))
	}
	cluster.Publish(watermark)
	for _, text := range []string{`deriv(dense[200s])`, `stddev_over_time(dense[200s:2ms])`, `predict_linear(dense[200s], time())`} {
		request := query.Request{Query: text, Start: watermark - stepCount, End: watermark, Step: 1, Consistency: query.Consistency{Timeout: 10 * time.Second}}
		_, err := cluster.Engines[0].Range(t.Context(), request)
		require.ErrorIs(t, err, work.ErrOverloaded, text)
		require.NotContains(t, err.Error(), "did not finish within", text)
	}
}

// An interrupted match must leave no incomplete selection or binding in a cache.
func TestInterruptedMatchChangesNoLaterAnswer(t *testing.T) {
	const seriesCount = 500
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, PartitionCount: 1})
	for i := range seriesCount {
		cluster.Append(labels.FromStrings("__name__", "wide", "instance", "a", "path", fmt.Sprint(strings.Repeat("/a", 20), i)), watermark, 1)
	}
	cluster.Publish(watermark)
	// The second selector is bound to the series of the whole metric, and the first is searched in the index.
	for i, form := range []string{`count(wide{path=~"%s[yz][ab]|.+"})`, `count(wide{path!~"%s[yz][ab]"} and wide)`} {
		request := query.Request{Query: fmt.Sprintf(form, strings.Repeat("[^z]?", 200+i))}
		for request.Timeout = time.Millisecond; ; request.Timeout *= 2 {
			result, err := cluster.Engines[0].Instant(t.Context(), request)
			if err == nil {
				require.Equal(t, []float64{seriesCount}, result.Matrix.Values)
				break
			}
			require.ErrorIs(t, err, query.ErrQueryTimeout)
		}
	}
}

func TestLongWindowsOfTheFallbackAgreeWithPrometheus(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, PartitionCount: 1})
	for i := range int64(20_000) {
		cluster.Append(newLabels("dense", "a"), watermark-i*10, float64(i%7))
	}
	cluster.Append(newLabels("dense", "b"), watermark-1000, 1)
	cluster.Publish(watermark)
	for _, text := range []string{`predict_linear(dense[190s] offset 1s, time() % 10)`, `predict_linear(dense[100s] @ 590, 60)`} {
		request := query.Request{Query: text, Start: watermark - 5000, End: watermark, Step: 10}
		result, err := cluster.Engines[0].Range(t.Context(), request)
		require.NoError(t, querytest.CompareAnswer(cluster.Reference.Evaluate(t.Context(), request), result, err, 1e-12), text)
	}
}

func TestCellsThatGrowAreChecked(t *testing.T) {
	const sampleCount, stepCount = 2000, 20_000
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, PartitionCount: 1})
	for i := range int64(sampleCount) {
		cluster.Append(newLabels("spread", "a"), watermark-stepCount-i, math.Pow(1.1, float64(i)))
	}
	for i := range int64(2) {
		sample := newCountedHistogram(float64(1+i), histogram.UnknownCounterReset, 0)
		sample.PositiveSpans[0].Length, sample.PositiveBuckets = sampleCount, slices.Repeat(sample.PositiveBuckets, sampleCount)
		cluster.AppendHistogram(newLabels("native", "a"), watermark-stepCount-2+i, sample)
	}
	cluster.Publish(watermark)
	for _, text := range []string{`quantile_over_time_by(0.5, spread[1m])`, `quantile_over_time_by(0.5, spread[1m:1ms])`, `sum(rate(native[1m]))`} {
		engine := newEngine(cluster, func(config *query.Config) { config.Limits.MaxMemoryBytes = 16 << 20 })
		bytes := measureAllocation(func() { // A batch is not repeated in slices.
			results := engine.RangeBatch(t.Context(), cluster.GuessEpoch(), []query.BatchQuery{{Query: text, Steps: matrix.Steps{Start: watermark - stepCount, Interval: 1, Count: stepCount}}})
			require.ErrorIs(t, results[0].Err, query.ErrMemoryLimit, text)
		})
		require.Less(t, bytes, uint64(128<<20), text)
	}
}
