package query_test

import (
	"context"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/compiler"
	"panedb/internal/errid"
	"panedb/internal/matrix"
	"panedb/internal/query"
	"panedb/internal/query/querytest"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

const watermark = 600_000

func newLabels(name, instance string) labels.Labels {
	return labels.FromStrings("__name__", name, "instance", instance).WithoutEmpty()
}

// newSmallCluster has two series whose value is their time in seconds. They
// continue for a minute past the watermark.
func newSmallCluster(t *testing.T) *querytest.Cluster {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 2, PartitionCount: 4})
	for timestamp := int64(15_000); timestamp <= watermark+60_000; timestamp += 15_000 {
		cluster.Append(newLabels("clock", "a"), timestamp, float64(timestamp/1000))
		cluster.Append(newLabels("clock", "b"), timestamp, float64(timestamp/1000))
	}
	cluster.Publish(watermark)
	return cluster
}

func newEngine(cluster *querytest.Cluster, modify func(*query.Config)) *query.Engine {
	config := cluster.NewConfig(0)
	config.Registerer = prometheus.NewRegistry()
	modify(&config)
	return query.NewEngine(config)
}

func requireData(t *testing.T, engine *query.Engine, request query.Request, expected string) *query.Result {
	t.Helper()
	result, err := querytest.Run(t.Context(), engine, request)
	require.NoError(t, err, request.Query)
	require.Equal(t, expected, strings.Join(strings.Fields(querytest.FormatData(result, nil)), " "), request.Query)
	return result
}

func TestWatermarkClampsEverySubexpression(t *testing.T) {
	engine := newSmallCluster(t).Engines[0]
	for text, expected := range map[string]string{
		`max(clock)`:                                `{} => 600 @[600000]`,
		`max(clock offset -45s)`:                    `{} => 600 @[600000]`,
		`max(clock @ 645)`:                          `{} => 600 @[600000]`,
		`max(count_over_time(clock[1m] @ 630))`:     `{} => 2 @[600000]`,
		`max(max_over_time(clock[1m:] offset -2m))`: `{} => 600 @[600000]`,
		`clock{instance="a"}[1m] offset -45s`:       `{__name__="clock", instance="a"} => 600 @[600000]`,
		`time()`:                                    `scalar: 600 @[600000]`,
	} {
		for _, at := range []*int64{nil, new(int64(watermark)), new(int64(watermark + 50_000)), new(int64(math.MaxInt64))} {
			result := requireData(t, engine, query.Request{Query: text, Time: at}, expected)
			require.EqualValues(t, watermark, result.Coverage.Watermark)
		}
	}
	requireData(t, engine, query.Request{Query: `max(clock)`, Start: 571_000, End: 900_000, Step: 14_500}, `{} => 570 @[571000] 585 @[585500] 600 @[600000]`)
	requireData(t, engine, query.Request{Query: `max(rate(clock[30s] @ end()))`, Start: 585_000, End: 625_000, Step: 15_000}, `{} => 1 @[585000] 1 @[600000]`)
	requireData(t, engine, query.Request{Query: `vector(1)`, Start: watermark + 1, End: 900_000, Step: 1000}, ``)
}

func TestOldWatermark(t *testing.T) {
	cluster := newSmallCluster(t)
	newEngineAt := func(now int64) *query.Engine {
		return newEngine(cluster, func(config *query.Config) { config.Now = func() time.Time { return time.UnixMilli(now) } })
	}
	const limit = watermark + 120_000
	for _, at := range []*int64{nil, new(int64(limit + 1))} {
		_, err := newEngineAt(limit+1).Instant(t.Context(), query.Request{Query: `max(clock)`, Time: at})
		require.ErrorIs(t, err, query.ErrWatermarkBehind)
		require.ErrorContains(t, err, "1970-01-01T00:10:00Z is 2m0s behind the clock")
		requireData(t, newEngineAt(limit), query.Request{Query: `max(clock)`, Time: at}, `{} => 600 @[600000]`)
	}
	engine := newEngineAt(10 * limit)
	requireData(t, engine, query.Request{Query: `max(clock)`, Time: new(int64(limit))}, `{} => 600 @[600000]`)
	requireData(t, engine, query.Request{Query: `1+1`, Time: new(int64(4000))}, `scalar: 2 @[4000]`)

	request := query.Request{Query: `max(clock)`, Start: watermark, End: limit, Step: 15_000}
	require.Empty(t, requireData(t, engine, request, `{} => 600 @[600000]`).Warnings)
	request.End++
	require.Contains(t, requireData(t, engine, request, `{} => 600 @[600000]`).Warnings[0], "the answer is incomplete")
}

func TestWaitForTheEndOfHistoryEndsWithTheRefusal(t *testing.T) {
	engine := newEngine(newSmallCluster(t), func(config *query.Config) {
		config.Now, config.IsHistoryEnding = time.Now, func() bool { return true }
	})
	_, err := engine.Instant(t.Context(), query.Request{Query: `max(clock)`, Consistency: query.Consistency{Timeout: time.Second}})
	require.ErrorIs(t, err, query.ErrWatermarkBehind)
	require.ErrorContains(t, err, "POST /api/v1/admin/watermark")
}

func TestNewClusterGivesEmptyAnswers(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1})
	cluster.Append(newLabels("x", "a"), 0, 1)
	engine := newEngine(cluster, func(config *query.Config) { config.Now = time.Now })
	for _, text := range []string{`x`, `absent(y)`, `x[1m]`, `absent(y)[2m:1m]`} {
		require.Zero(t, requireData(t, engine, query.Request{Query: text}, ``).Coverage.Watermark)
	}
	now := time.Now().UnixMilli()
	require.Empty(t, requireData(t, engine, query.Request{Query: `x`, Start: now - 60_000, End: now, Step: 15_000}, ``).Warnings)
	requireData(t, engine, query.Request{Query: `1+1`, Time: new(int64(4000))}, `scalar: 2 @[0]`)
	requireData(t, engine, query.Request{Query: `scalar(x)`}, `scalar: NaN @[0]`)
	requireData(t, engine, query.Request{Query: `scalar(absent(x))`}, `scalar: NaN @[0]`)
}

func TestMinWatermark(t *testing.T) {
	engine := newSmallCluster(t).Engines[0]
	request := query.Request{Query: `max(clock)`, Consistency: query.Consistency{MinWatermark: new(int64(watermark))}}
	requireData(t, engine, request, `{} => 600 @[600000]`)
	request.MinWatermark, request.Timeout = new(int64(watermark+1)), time.Millisecond
	_, err := engine.Instant(t.Context(), request)
	require.ErrorIs(t, err, query.ErrWatermarkBehind)
	require.ErrorContains(t, err, "min_watermark 1970-01-01T00:10:00.001Z")
}

func TestCoverageInfos(t *testing.T) {
	cluster := newSmallCluster(t)
	run := func(text string, laggingProducers int) *query.Result {
		published := topology.Published{Epoch: cluster.Epoch(), Producers: 200, LaggingProducers: laggingProducers}
		result, err := cluster.Engines[0].Instant(t.Context(), query.Request{Query: text, Consistency: query.Consistency{At: &published}})
		require.NoError(t, err)
		require.Equal(t, published, result.Coverage.Published)
		return result
	}
	require.Empty(t, run(`clock`, 2).Infos)
	require.Contains(t, run(`clock`, 3).Infos[0], "3 of 200 producers are lagging")
	require.Zero(t, run(`quantile_over_time(0.5, clock[1m])`, 0).Coverage.QuantileError)
	approximate := run(`quantile_over_time_by(0.5, clock[1m])`, 0)
	require.Equal(t, 0.01, approximate.Coverage.QuantileError)
	require.Contains(t, approximate.Infos[0], "approximate")
	require.InEpsilon(t, 570, approximate.Matrix.Values[0], 0.01)
	require.Equal(t, []string{`PromQL info: metric might not be a counter, name does not end in _total/_sum/_count/_bucket: "clock" (1:10)`},
		run(`sum(rate(clock[1m]))`, 0).Infos)
}

func TestLimitsNameTheirFlags(t *testing.T) {
	engine := newEngine(newSmallCluster(t), func(config *query.Config) {
		config.Limits = query.Limits{MaxTextBytes: 100, MaxDepth: 5, MaxSteps: 100_000, MaxMemoryBytes: 1 << 20}
	})
	for _, test := range []struct {
		request  query.Request
		expected string
	}{
		{query.Request{Query: strings.Repeat("x", 101)}, "101 bytes, over the limit of 100; shorten it or raise --query-max-text-bytes"},
		{query.Request{Query: `1+1+1+1+1+1+1`}, "--query-max-depth"},
		{query.Request{Query: `((((((1))))))`}, "--query-max-depth"},
		{query.Request{Query: `1`, End: 100_000, Step: 1}, "100001 steps, over the limit of 100000; use a larger step or raise --query-max-steps"},
		{query.Request{Query: `max_over_time(clock[1y:1s])`}, "the subquery has 31536000 steps"},
		{query.Request{Query: `clock @ 60`, End: 99_999, Step: 1}, "--query-max-memory"},
		{query.Request{Query: `clock`, Start: 500_000, End: 599_999, Step: 1}, "--query-max-memory"},
		{query.Request{Query: `count_values("value", vector(time()))`, End: 9999, Step: 1}, "--query-max-memory"},
	} {
		_, err := querytest.Run(t.Context(), engine, test.request)
		_, kind := errid.From(err)
		require.Equal(t, errid.Limit, kind, "%s: %v", test.request.Query, err)
		require.ErrorContains(t, err, test.expected)
	}
	requireData(t, engine, query.Request{Query: `max(clock)`}, `{} => 600 @[600000]`)
}

// blockedViews serves "view" after the end of the request.
type blockedViews struct{ constantViews }

func (blockedViews) ReadSamples(ctx context.Context, _ topology.Published, _ summary.Selection) ([]summary.Series, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestTimeoutNamesItsFlag(t *testing.T) {
	engine := newEngine(newSmallCluster(t), func(config *query.Config) { config.Views, config.Limits.Timeout = blockedViews{}, time.Millisecond })
	_, err := engine.Instant(t.Context(), query.Request{Query: `view`})
	require.ErrorIs(t, err, query.ErrQueryTimeout)
	require.ErrorContains(t, err, "within 1ms (--query-timeout)")
}

func TestInvalidRanges(t *testing.T) {
	engine := newSmallCluster(t).Engines[0]
	for _, request := range []query.Request{
		{Query: `x`, Step: 0}, {Query: `x`, Start: 2, End: 1, Step: 1}, {Query: `x[1m]`, Step: 1}, {Query: `"text"`, Step: 1},
		{Query: `x`, Start: math.MinInt64, End: math.MaxInt64, Step: 1},
	} {
		_, err := engine.Range(t.Context(), request)
		require.ErrorIs(t, err, query.ErrInvalidRequest)
	}
}

func TestNumbers(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{})
	for i, value := range []float64{1e100, 1e50, 1, -1e100, -1e50} {
		instance := fmt.Sprint(i)
		cluster.Append(newLabels("wide", instance), watermark, value)
		cluster.Append(newLabels("wide", instance), watermark-1000, 1)
		cluster.Append(newLabels("tied", instance), watermark, []float64{math.NaN(), 1, 2, 1, 2}[i])
		cluster.Append(newLabels("mixed", instance), watermark, value)
	}
	cluster.AppendHistogram(labels.FromStrings("__name__", "mixed", "kind", "native"), watermark, &histogram.FloatHistogram{})
	cluster.Publish(watermark)
	for text, expected := range map[string]string{
		`sum(wide)`:                       `{} => 1 @[600000]`,
		`avg(wide)`:                       `{} => 0.2 @[600000]`,
		`sum(+wide)`:                      `{} => 1 @[600000]`,
		`sum(sum_over_time(wide[1m]))`:    `{} => 6 @[600000]`,
		`sum(sum_over_time(wide[2s:1s]))`: `{} => 6 @[600000]`,
		`avg(sum_over_time(wide[1m]))`:    `{} => 0.4 @[600000]`,
		`sum by (kind) (mixed) > 0`:       `{} => 1 @[600000]`,
	} {
		requireData(t, cluster.Engines[0], query.Request{Query: text}, expected)
	}
	for text, expected := range map[string]string{
		`sort(tied)`: "13240", `sort_desc(tied) * 2`: "24130", `topk(3, tied)`: "241", `bottomk(3, +tied)`: "132", `tied`: "01234",
	} {
		result, err := cluster.Engines[0].Instant(t.Context(), query.Request{Query: text})
		require.NoError(t, err)
		actual := ""
		for _, set := range result.Matrix.Labels {
			actual += set.Get("instance")
		}
		require.Equal(t, expected, actual, text)
	}
}

// constantViews serves "view" as one series with one sample at the watermark.
type constantViews struct{}

func (constantViews) Version() uint64 { return 1 }
func (constantViews) IsView(matchers []*labels.Matcher) bool {
	return compiler.FindMetricName(matchers) == "view"
}

func (constantViews) ReadSamples(_ context.Context, published topology.Published, _ summary.Selection) ([]summary.Series, error) {
	return []summary.Series{{Labels: newLabels("view", "a"), Timestamps: []int64{published.Watermark}, Values: []float64{3}}}, nil
}

func TestViewsServeTheirMetricNames(t *testing.T) {
	engine := newEngine(newSmallCluster(t), func(config *query.Config) { config.Views = constantViews{} })
	requireData(t, engine, query.Request{Query: `sum(clock / view) + sum(sum_over_time(view[1m]))`}, `{} => 203 @[600000]`)
}

func TestLimitTruncatesWithWarning(t *testing.T) {
	engine := newSmallCluster(t).Engines[0]
	result := requireData(t, engine, query.Request{Query: `clock`, Limit: 1}, `{__name__="clock", instance="a"} => 600 @[600000]`)
	require.Equal(t, []string{"results truncated due to limit"}, result.Warnings)

	request := query.MetadataRequest{Start: math.MinInt64, End: math.MaxInt64, Limit: 2}
	series, err := engine.Series(t.Context(), request)
	require.NoError(t, err)
	require.Equal(t, []labels.Labels{newLabels("clock", "a"), newLabels("clock", "b")}, series.Series)
	names, err := engine.LabelNames(t.Context(), request)
	require.NoError(t, err)
	require.Equal(t, []string{"__name__", "instance"}, names.Values)
	require.Empty(t, names.Warnings)
	request.Limit = 1
	values, err := engine.LabelValues(t.Context(), "instance", request)
	require.NoError(t, err)
	require.Equal(t, []string{"a"}, values.Values)
	require.Equal(t, result.Warnings, values.Warnings)
}

func TestFiltersAgreeWithPrometheus(t *testing.T) {
	cluster := newSmallCluster(t)
	for _, form := range []string{
		`clock %s on (instance) label_replace(vector(1), "instance", %q, "", "")`,
		`label_replace(label_replace(clock, "__match__", "1", "instance", %[2]q) %[1]s on (__match__) label_replace(vector(1), "__match__", "1", "", ""), "__match__", "", "", "")`,
	} {
		for _, arguments := range [][]any{{"and", "a"}, {"unless", "a"}, {"and", ""}, {"unless", ""}, {"and", "b|c"}, {"unless", "."}} {
			request := query.Request{Query: fmt.Sprintf(form, arguments...)}
			plan, err := cluster.Engines[0].Compile(t.Context(), request.Query)
			require.NoError(t, err)
			require.Equal(t, compiler.KindFilter, plan.Root.Kind, request.Query)
			result, err := cluster.Engines[0].Instant(t.Context(), request)
			require.NoError(t, querytest.CompareAnswer(cluster.Reference.Evaluate(t.Context(), request), result, err, 0), request.Query)
		}
	}
}

func TestBatchReadsEachSummaryOnce(t *testing.T) {
	cluster := newSmallCluster(t)
	steps := matrix.Steps{Start: watermark - 15_000, Interval: 15_000, Count: 2}
	results := cluster.Engines[0].RangeBatch(t.Context(), cluster.GuessEpoch(), []query.BatchQuery{{Query: `sum(clock) / 2`, Steps: steps}, {Query: `-sum(clock)`, Steps: steps}})
	require.Equal(t, []float64{585, 600}, results[0].Matrix.Values)
	require.Equal(t, []float64{-1170, -1200}, results[1].Matrix.Values)
	require.EqualValues(t, 2, cluster.RebuiltSteps.Load())
}

// The samples and steps are enough for applyWindowFallback to evaluate the steps in slices.
func TestAnchoredAndSmoothedWindowsReadBeyondTheirSlice(t *testing.T) {
	const end, window, step = 20_000_000, 5_000_000, 20_000
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1})
	for timestamp := int64(500); timestamp <= end; timestamp += 1000 {
		cluster.Append(newLabels("clock", "a"), timestamp, float64(timestamp)/1000)
	}
	cluster.Publish(end - end%15_000)
	for _, modifier := range []string{"anchored", "smoothed"} {
		text := fmt.Sprintf("abs(increase(clock[%dms] %s) - %d) > bool 1e-6", window, modifier, window/1000)
		result, err := cluster.Engines[0].Range(t.Context(), query.Request{Query: text, Start: window + step, End: end - 2*step, Step: step})
		require.NoError(t, err)
		data := querytest.FormatData(result, nil)
		require.Equal(t, (end-window)/step-2, strings.Count(data, "0 @"), modifier)
	}
}
