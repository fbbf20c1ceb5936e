package query_test

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/compiler"
	"panedb/internal/errid"
	"panedb/internal/query"
	"panedb/internal/query/querytest"
	"panedb/internal/topology"
)

// extremeTemplates have placeholders for the members of extremeValues.
var extremeTemplates = []string{
	`sum by (service) (rate(requests_total[RANGE] MODIFIER))`,
	`increase(requests_total[RANGE] MODIFIER) > NUMBER`,
	`sum(sum_over_time(load[RANGE] MODIFIER))`,
	`max by (service) (max_over_time(load[RANGE] MODIFIER))`,
	`topk(NUMBER, load MODIFIER)`,
	`bottomk by (service) (NUMBER, rate(requests_total[RANGE]))`,
	`quantile(NUMBER, load MODIFIER)`,
	`quantile_over_time(NUMBER, load[RANGE] MODIFIER)`,
	`quantile_over_time_by(NUMBER, wide[RANGE] MODIFIER, "service")`,
	`histogram_quantile(NUMBER, sum by (le) (rate(latency_bucket[RANGE] MODIFIER)))`,
	`histogram_quantile(NUMBER, sum(rate(native_seconds[RANGE] MODIFIER)))`,
	`predict_linear(load[RANGE] MODIFIER, NUMBER)`,
	`max_over_time(sum(load MODIFIER)[2m:RANGE] MODIFIER)`,
	`sum(round(load MODIFIER, NUMBER) + on (instance) clamp(memory MODIFIER, NUMBER, NUMBER))`,
	`sum(day_of_year(load * NUMBER)) + sum(timestamp(load MODIFIER))`,
}

var extremeValues = [][]string{
	{"RANGE", "1ms", "1s", "15s", "1m", "25d", "50d", "290y"},
	{"MODIFIER", "", "", "", "offset 1ms", "offset 290y", "offset -290y", "offset -1ms", "@ 0", "@ -9e15", "@ 9e12", "@ end()", "@ start() offset 1m"},
	{"NUMBER", "0", "-1", "0.5", "1", "2", "1e-320", "1e9", "3e9", "9e18", "1e300", "NaN", "Inf", "-Inf"},
}

func generateExtremeQuery(random *rand.Rand) string {
	text := extremeTemplates[random.IntN(len(extremeTemplates))]
	for _, values := range extremeValues {
		for strings.Contains(text, values[0]) {
			text = strings.Replace(text, values[0], values[1+random.IntN(len(values)-1)], 1)
		}
	}
	return text
}

// TestExtremeParameters guards against overflows in windows, steps and
// parameters: a panic in a partition would end every node that the query reaches.
func TestExtremeParameters(t *testing.T) {
	forEachSeed(t, 2, func(t *testing.T, random *rand.Rand) {
		const duration = 3 * 60_000
		cluster, texts := querytest.NewCluster(t, querytest.Options{NodeCount: 2, PartitionCount: 2}), make([]string, 60)
		for i := range texts {
			texts[i] = generateExtremeQuery(random)
		}
		cluster.SetMaintained(20, pickCandidates(random, querytest.ListSummaries(texts...))...)
		writes := querytest.GenerateHistory(random, 3, duration)
		for now := querytest.HistoryStart + duration - 45_000; now <= querytest.HistoryStart+duration; now += topology.PaneWidth {
			writes = cluster.Replay(writes, now)
			cluster.WaitWarm()
			for _, text := range texts {
				end := cluster.Epoch().Watermark
				requests := []query.Request{
					{}, {Time: new(int64(-1 << 60))}, {Time: new(int64(0))},
					{Start: end - 5, End: end, Step: 1},
					{Start: end - 4*topology.PaneWidth, End: end, Step: topology.PaneWidth},
					{Start: 0, End: end, Step: end},
					{Start: end - 3*(1<<45), End: end, Step: 1 << 45},
					{Start: end, End: 1 << 53, Step: 1 << 60},
				}
				request := requests[random.IntN(len(requests))]
				request.Query = text
				expected, expectedErr := querytest.Run(t.Context(), cluster.NewEngineAtLevel(compiler.LevelRaw), request)
				actual, err := querytest.Run(t.Context(), cluster.Engines[random.IntN(2)], request)
				if expectedErr == nil {
					require.NoError(t, err, describeRequest(request))
					requireSameData(t, expected, actual, describeRequest(request))
				}
				// Only Prometheus's engine, which raw samples need more often, limits the years.
				for _, refusal := range []error{expectedErr, err} {
					_, kind := errid.From(refusal)
					require.True(t, refusal == nil || kind != errid.Internal, "%s: %v", describeRequest(request), refusal)
				}
			}
		}
	})
}
