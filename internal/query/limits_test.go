package query_test

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/budget"
	"panedb/internal/compiler"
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
		"label_join":       nestCalls(40, `label_join(`, `clock`, `, "instance", "", "instance", "instance")`),
		"label_replace":    nestCalls(70, `label_replace(`, `clock`, `, "instance", "$1$1", "instance", "(.*)")`),
		"nested groups":    nestCalls(70, `label_replace(`, `clock`, `, "instance", "$1${2}", "instance", "((.*))")`),
		"named group":      nestCalls(70, `label_replace(`, `clock`, `, "instance", "$1$all", "instance", "(?P<all>.*)")`),
		"replace pattern":  `label_replace(clock, "a", "b", "instance", "` + strings.Repeat("a{1000}", 100) + `")`,
		"repetitions":      `clock{instance=~"` + strings.Repeat("a{1000}", 3000) + `"}`,
		"many matchers":    `clock{` + strings.Repeat(`instance=~"a{1000}",`, 3000) + `}`,
		"Unicode classes":  "clock{instance=~`" + strings.Repeat(`\pL`, 100_000) + "`}",
		"tokens and depth": nestCalls(400, "(", "1", strings.Repeat("+("+strings.Repeat("1+", 100)+"1)", 1)+")"),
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
	_, err = engine.ParseSelectors([]string{`up # comment`, `{a=~"` + strings.Repeat("a{1000}", 3000) + `"}`})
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
