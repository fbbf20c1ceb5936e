package query_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/compiler"
	"panedb/internal/errid"
	"panedb/internal/longtest"
	"panedb/internal/query"
	"panedb/internal/query/querytest"
)

// newLoadedCluster returns a cluster that holds 15 minutes of a random history,
// in block files and in memory.
func newLoadedCluster(t *testing.T, random *rand.Rand) *querytest.Cluster {
	const duration = 15 * 60_000
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 2, PartitionCount: 4})
	writes := querytest.GenerateHistory(random, 5, duration)
	for now := querytest.HistoryStart + 60_000; now <= querytest.HistoryStart+duration; now += 60_000 {
		writes = cluster.Replay(writes, now)
		if random.IntN(5) == 0 {
			cluster.Checkpoint()
		}
	}
	return cluster
}

// requireEvaluated fails on any error but one that PromQL itself defines.
func requireEvaluated(t *testing.T, err error, description string) {
	t.Helper()
	if _, kind := errid.From(err); err != nil && kind != errid.Execution {
		require.NoError(t, err, description)
	}
}

func describeRequest(request query.Request) string {
	if request.Step == 0 && request.Time == nil {
		return request.Query + " at the watermark"
	} else if request.Step == 0 {
		return fmt.Sprintf("%s at %d", request.Query, *request.Time)
	}
	return fmt.Sprintf("%s from %d, step %d", request.Query, request.Start, request.Step)
}

func TestGeneratedQueriesAgreeWithPrometheus(t *testing.T) {
	longtest.Skip(t)
	forEachSeed(t, 4, func(t *testing.T, random *rand.Rand) {
		cluster, generator := newLoadedCluster(t, random), querytest.Generator{Random: random, IsComparable: true}
		const queryCount = 500
		nonEmptyCount := 0
		for range queryCount {
			request := generateRequest(random, generator.GenerateQuery(random.IntN(4)), cluster.Epoch().Watermark)
			result, err := querytest.Run(t.Context(), cluster.Engines[0], request)
			requireEvaluated(t, err, describeRequest(request))
			tolerance := 1e-11
			if strings.HasPrefix(request.Query, "std") {
				tolerance = 1e-5 // Prometheus's deviations depend on the order of their inputs.
			}
			assert.NoError(t, querytest.CompareAnswer(cluster.Reference.Evaluate(t.Context(), request), result, err, tolerance), describeRequest(request))
			if err == nil && result.Matrix.RowCount() > 0 {
				nonEmptyCount++
			}
		}
		require.Greater(t, nonEmptyCount, queryCount/2)
	})
}

// TestGeneratedQueriesAreIndependentOfLevelAndPlacement also covers what
// Prometheus cannot check: ties, exact sums and sketches, at any depth.
func TestGeneratedQueriesAreIndependentOfLevelAndPlacement(t *testing.T) {
	longtest.Skip(t)
	forEachSeed(t, 4, func(t *testing.T, random *rand.Rand) {
		cluster, generator := newLoadedCluster(t, random), querytest.Generator{Random: random}
		for range 250 {
			request := generateRequest(random, generator.GenerateQuery(random.IntN(4)), cluster.Epoch().Watermark)
			requireSameAnswer(t, request, cluster.NewEngineAtLevel(compiler.LevelRaw), cluster.NewEngineAtLevel(compiler.LevelSeries), cluster.Engines[0])
			cluster.SetMaintained(80, pickCandidates(random, querytest.ListSummaries(request.Query, request.Query))...)
			cluster.WaitWarm()
			requireSameAnswer(t, request, cluster.NewEngineAtLevel(compiler.LevelRaw), cluster.Engines[1])
		}
		require.Positive(t, cluster.MaintainedSteps.Load())
	})
}

// requireSameAnswer asserts that all engines give the same data, or all fail.
func requireSameAnswer(t *testing.T, request query.Request, first *query.Engine, others ...*query.Engine) {
	t.Helper()
	expected, expectedErr := querytest.Run(t.Context(), first, request)
	requireEvaluated(t, expectedErr, describeRequest(request))
	for i, engine := range others {
		result, err := querytest.Run(t.Context(), engine, request)
		description := fmt.Sprintf("engine %d: %s", i+1, describeRequest(request))
		requireEvaluated(t, err, description)
		require.Equal(t, expectedErr == nil, err == nil, "%s: %v, %v", description, expectedErr, err)
		if err == nil {
			requireSameData(t, expected, result, description)
		}
	}
}

func TestEdgeCasesAgreeWithPrometheus(t *testing.T) {
	cluster := newLoadedCluster(t, rand.New(rand.NewPCG(7, 8)))
	watermark := cluster.Epoch().Watermark
	for _, text := range []string{
		`timestamp(load @ end())`, `timestamp(load offset -20s)`, `timestamp((load))`, `timestamp(+load)`, `timestamp(-load @ start())`,
		`absent(+unknown{a="b"})`, `absent((unknown{a="b", c="d", c="e", f="g", f=~"g", h=~"i", h="i", j=""}))`,
		`absent_over_time(unknown{a="b"}[1m:])`, `absent_over_time({__name__=~"load|memory"}[1m:])`, `absent_over_time(native_seconds{a="b"}[1m])`,
		`predict_linear(load[5m] @ start(), 60)`, `quantile_over_time(time() % 60 / 60, load[2m] @ end())`, `quantile_over_time(scalar(count(load)) / 10, load[2m])`,
		`rate(requests_total[step() + 1m])`, `count_over_time(load[range() + 1ms])`, `rate(requests_total[60.0005])`, `load offset 0.0005`, `count_over_time(load[0.0001])`,
		`count_over_time(vector(1)[1ms:1h])`, `count_over_time(vector(1)[5m:7s] offset -3s)`, `max_over_time(max_over_time(load[1m:10s] offset 1m)[3m:] @ start())`,
		`load @ 0`, `load @ -1e9`, `load @ 9e9`, `load offset 50y`, `count_over_time(load[100y])`, `sum(load offset -50y)`,
		`topk(0, load)`, `topk(NaN, load)`, `topk(-Inf, load)`, `topk(Inf, load)`, `topk(1e12, load)`, `topk(1e9, load)`, `bottomk(1e12, +load)`,
		`count_values("", load)`, `count_values without (v) ("v", host_info)`, `count_values("__name__", host_info)`, `quantile(-1, load)`, `quantile(NaN, load)`, `quantile(2, load)`,
		`label_replace(load, "", "", "", "")`, `label_replace(unknown, "a", "", "", "(")`, `sum(label_replace(unknown, "a", "", "", "("))`, `sum(label_join(load, "a", "", ""))`,
		`sum by (__name__) (label_replace(rate(requests_total[1m]), "__name__", "x", "", ""))`, `max(label_replace(load, "a", "b", "", ""))`,
		`histogram_quantile(0.5, load)`, `histogram_quantile(0.5, {__name__=~"latency_bucket|native_seconds"})`, `histogram_fraction(0, 1, latency_bucket)`,
		`load </ 2`, `native_seconds >/ 1`, `histogram_count(native_seconds * 2)`, `sum({__name__=~"load|native_seconds"})`, `count(native_seconds and load)`,
		`hour()`, `days_in_month(vector(time()))`, `scalar(load) + 1`, `-time()`, `1 % 0`, `-2 ^ 2`, `sum(load > bool 2 ^ 1)`, `sum(load * -0)`, `1 / min(host_info * -0)`,
		`rate(requests_total[1m] anchored)`, `sum(load smoothed)`, `count({instance=~"host-1|"} == 1 and {service=~".+"})`, `count({service="api"})`,
	} {
		for _, request := range []query.Request{{Query: text}, {Query: text, Start: watermark - 300_000, End: watermark, Step: 30_000}} {
			expected := cluster.Reference.Evaluate(t.Context(), request)
			for _, level := range []compiler.Level{compiler.LevelInstance, compiler.LevelRaw} {
				result, err := querytest.Run(t.Context(), cluster.NewEngineAtLevel(level), request)
				assert.NoError(t, querytest.CompareAnswer(expected, result, err, 1e-12), "level %d: %s", level, describeRequest(request))
			}
		}
	}
}
