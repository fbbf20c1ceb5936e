package query_test

import (
	"fmt"
	"math/big"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"panedb/internal/compiler"
	"panedb/internal/longtest"
	"panedb/internal/query"
	"panedb/internal/query/querytest"
	"panedb/internal/topology"
)

// forEachSeed runs test in parallel for the first count seeds, or for the first
// PANEDB_TEST_SEEDS.
func forEachSeed(t *testing.T, count int, test func(t *testing.T, random *rand.Rand)) {
	if text := os.Getenv("PANEDB_TEST_SEEDS"); text != "" {
		var err error
		count, err = strconv.Atoi(text)
		require.NoError(t, err, "PANEDB_TEST_SEEDS")
	}
	t.Parallel()
	for seed := range count {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			test(t, rand.New(rand.NewPCG(uint64(seed), 1)))
		})
	}
}

// comparableQueries have one right answer in Prometheus, up to rounding.
var comparableQueries = []string{
	`load`,
	`requests_total{instance="host-1"}`,
	`sum(rate(requests_total[1m]))`,
	`sum by (code) (rate(requests_total{service="api"}[80s]))`,
	`sum by (service) (rate(errors_total{code=~"4..|500"}[5m])) / sum by (service) (rate(requests_total[5m]))`,
	`avg without (instance) (increase(requests_total[2m] offset 1m))`,
	`count by (service) (load)`,
	`sum by (service) (load{service!="db"})`,
	`max by (service) (max_over_time(load[2m]))`,
	`min(min_over_time(memory{service="web"}[45s]))`,
	`sum by (service) (count_over_time(load[3m]))`,
	`max(irate(requests_total[1m]))`,
	`histogram_quantile(0.9, sum by (le) (rate(latency_bucket{service="db"}[2m])))`,
	`rate(errors_total[2m]) / rate(requests_total[2m]) > 0.9`,
	`sum by (instance) (rate(requests_total{service="api"}[1m])) > 2`,
	`sum by (zone) (rate(requests_total[1m]) * on (instance) group_left (zone) host_info)`,
	`count(load > 2 unless memory > 3)`,
	`load > 4 or memory > 4`,
	`absent(load{instance="host-2"})`,
	`changes(load[2m]) > 3`,
	`sum by (code) (rate(orphan_total[1m]))`,
	`rate(orphan_total[1m]) / orphan`,
	`max(sum without (code) (orphan))`,
	`max_over_time(sum(rate(requests_total[1m]))[2m:30s])`,
	`sum(rate(requests_total[1m] offset -30s))`,
	`time() - timestamp(memory) > 25`,
	`histogram_quantile(0.9, sum by (service) (rate(native_seconds[2m])))`,
	`count(native_seconds)`,
}

// panedbQueries have a right answer that only panedb's contract fixes.
var panedbQueries = []string{
	`topk(2, load)`,
	`bottomk by (service) (1, rate(requests_total{code!="404"}[1m]))`,
	`topk(2, sum by (instance) (rate(requests_total{service=~"api|web"}[1m])))`,
	`quantile_over_time_by(0.9, load[2m], "service")`,
	`quantile_over_time_by(0.5, wide{service="api"}[1m])`,
	`sum(wide)`, `avg(wide)`, `sum(sum_over_time(wide[2m]))`, `avg(sum_over_time(wide[1m]))`, `avg_over_time(wide[2m])`,
}

// TestHistory replays one random history into three clusters of different sizes
// and placements, and compares their answers at every epoch.
func TestHistory(t *testing.T) {
	longtest.Skip(t)
	forEachSeed(t, 3, func(t *testing.T, random *rand.Rand) {
		const duration, retainedPanes = 16 * 60_000, 70
		texts := slices.Concat(comparableQueries, panedbQueries)
		summaries := querytest.ListSummaries(texts...)
		rebuilding := querytest.NewCluster(t, querytest.Options{NodeCount: 1, PartitionCount: 1})
		maintaining := querytest.NewCluster(t, querytest.Options{NodeCount: 3, PartitionCount: 8})
		flipping := querytest.NewCluster(t, querytest.Options{NodeCount: 2, PartitionCount: 5})
		maintaining.SetMaintained(retainedPanes, summaries...)

		writes := querytest.GenerateHistory(random, 6, duration)
		for now := querytest.HistoryStart + 20_000; now < querytest.HistoryStart+duration+60_000; now += 2000 + random.Int64N(40_000) {
			if random.IntN(3) == 0 {
				flipping.SetMaintained(5+random.IntN(retainedPanes), pickCandidates(random, summaries)...)
			}
			for _, cluster := range []*querytest.Cluster{maintaining, flipping} {
				cluster.Replay(writes, now)
				if random.IntN(6) == 0 {
					cluster.Checkpoint()
				}
			}
			writes = rebuilding.Replay(writes, now)
			maintaining.WaitWarm()
			if random.IntN(2) == 0 {
				flipping.WaitWarm()
			}
			for _, text := range texts {
				checkPlacements(t, random, text, rebuilding, maintaining, flipping)
			}
			checkExactSums(t, maintaining)
		}
		require.Zero(t, rebuilding.MaintainedSteps.Load())
		require.Greater(t, maintaining.MaintainedSteps.Load(), 2*maintaining.RebuiltSteps.Load())
		require.Positive(t, maintaining.ForwardedQueries.Load())
		require.Positive(t, flipping.MaintainedSteps.Load())
	})
}

// pickCandidates returns one random candidate for about half of the summaries.
func pickCandidates(random *rand.Rand, summaries []compiler.Summary) []compiler.Summary {
	var picked []compiler.Summary
	for _, needed := range summaries {
		if candidates := compiler.Candidates(needed); random.IntN(2) == 0 {
			picked = append(picked, candidates[random.IntN(len(candidates))])
		}
	}
	return picked
}

// generateRequest returns an instant or range query that ends by the watermark.
func generateRequest(random *rand.Rand, text string, watermark int64) query.Request {
	request := query.Request{Query: text, Start: watermark - 48*topology.PaneWidth, End: watermark, Step: topology.PaneWidth}
	switch random.IntN(10) {
	case 0:
		return query.Request{Query: text}
	case 1:
		return query.Request{Query: text, Time: new(watermark - random.Int64N(100_000))}
	case 2:
		request.Start, request.Step = request.Start-random.Int64N(20_000), 20_000
	case 3:
		request.Step = 60_000
	}
	return request
}

func checkPlacements(t *testing.T, random *rand.Rand, text string, first *querytest.Cluster, others ...*querytest.Cluster) {
	request := generateRequest(random, text, first.Epoch().Watermark)
	description := fmt.Sprintf("%s at epoch %+v, start %d, step %d", text, first.Epoch(), request.Start, request.Step)
	result, err := querytest.Run(t.Context(), first.Engines[0], request)
	require.NoError(t, err, description)
	if slices.Contains(comparableQueries, text) {
		require.NoError(t, querytest.CompareAnswer(first.Reference.Evaluate(t.Context(), request), result, err, 1e-13), description)
	}
	for i, cluster := range others {
		other, err := querytest.Run(t.Context(), cluster.Engines[random.IntN(len(cluster.Engines))], request)
		require.NoError(t, err, description)
		requireSameData(t, result, other, fmt.Sprintf("cluster %d: %s", i+1, description))
	}
}

func requireSameData(t *testing.T, expected, actual *query.Result, description string) {
	t.Helper()
	if expectedData, actualData := querytest.FormatData(expected, nil), querytest.FormatData(actual, nil); expectedData != actualData {
		require.NoError(t, querytest.CompareValues(querytest.ConvertResult(expected), querytest.ConvertResult(actual), 0), description)
		require.Equal(t, expectedData, actualData, description)
	}
}

// checkExactSums compares sums of values from 1e-100 to 1e100 with math/big.
func checkExactSums(t *testing.T, cluster *querytest.Cluster) {
	watermark := cluster.Epoch().Watermark
	samples := cluster.Reference.Select(labels.MustNewMatcher(labels.MatchEqual, "__name__", "wide"))
	for _, at := range []int64{watermark, watermark - 2*60_000, watermark - 9*60_000} {
		var newest, window []float64
		for _, series := range samples {
			if points := listWindow(series, at, topology.LookbackDelta); len(points) > 0 && !value.IsStaleNaN(points[len(points)-1]) {
				newest = append(newest, points[len(points)-1])
			}
			window = append(window, slices.DeleteFunc(listWindow(series, at, 120_000), value.IsStaleNaN)...)
		}
		for text, expected := range map[string][]float64{
			`sum(wide)`:                    divideExactSum(newest, 1),
			`avg(wide)`:                    divideExactSum(newest, len(newest)),
			`sum(sum_over_time(wide[2m]))`: divideExactSum(window, 1),
		} {
			result, err := cluster.Engines[0].Instant(t.Context(), query.Request{Query: text, Time: &at})
			require.NoError(t, err)
			require.Equal(t, expected, append([]float64(nil), result.Matrix.Values...), "%s at %d", text, at)
		}
	}
}

func listWindow(series promql.Series, end, length int64) []float64 {
	var values []float64
	for _, point := range series.Floats {
		if point.T > end-length && point.T <= end {
			values = append(values, point.F)
		}
	}
	return values
}

// divideExactSum returns the one correctly rounded quotient, or nil for no terms.
func divideExactSum(terms []float64, divisor int) []float64 {
	if len(terms) == 0 {
		return nil
	}
	sum := new(big.Rat)
	for _, term := range terms {
		sum.Add(sum, new(big.Rat).SetFloat64(term))
	}
	quotient, _ := sum.Quo(sum, big.NewRat(int64(divisor), 1)).Float64()
	return []float64{quotient}
}

// TestGeneratedQueriesSurviveCorrections maintains the summaries of random
// queries through a history, and compares them with raw samples, which bypass
// the partitions' operators. The larger fleets span several shards.
func TestGeneratedQueriesSurviveCorrections(t *testing.T) {
	longtest.Skip(t)
	forEachSeed(t, 3, func(t *testing.T, random *rand.Rand) {
		const duration = 25 * 60_000
		cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 2, PartitionCount: 1 + random.IntN(4)})
		generator, texts := querytest.Generator{Random: random}, make([]string, 40)
		for i := range texts {
			texts[i] = generator.GenerateQuery(1 + random.IntN(3))
		}
		summaries := querytest.ListSummaries(texts...)
		cluster.SetMaintained(70, slices.Concat(pickCandidates(random, summaries), pickCandidates(random, summaries))...)
		writes := querytest.GenerateHistory(random, []int{4, 12, 100}[random.IntN(3)], duration)
		for now := querytest.HistoryStart + 20_000; now < querytest.HistoryStart+duration; now += 2000 + random.Int64N(50_000) {
			writes = cluster.Replay(writes, now)
			if random.IntN(8) == 0 {
				cluster.Checkpoint()
			}
			cluster.WaitWarm()
			for _, index := range random.Perm(len(texts))[:4] {
				request := generateRequest(random, texts[index], cluster.Epoch().Watermark)
				if random.IntN(2) == 0 { // As a rule does, which caches the bindings of rebuilds.
					request.At = &topology.Published{Epoch: cluster.Epoch()}
				}
				requireSameAnswer(t, request, cluster.NewEngineAtLevel(compiler.LevelRaw), cluster.Engines[random.IntN(2)])
			}
		}
		require.Positive(t, cluster.MaintainedSteps.Load())
	})
}

// TestQueriesDuringWritesReadOneEpoch writes 1 to each series at every pane, a
// pane late, while readers check that no answer mixes two epochs.
func TestQueriesDuringWritesReadOneEpoch(t *testing.T) {
	const seriesCount, paneCount = 20, 60
	const text = `sum(sum_over_time(ones[1h])) + sum(count_over_time(ones[1h]) > 0) + count(ones)`
	cluster := querytest.NewCluster(t, querytest.Options{})
	cluster.Publish(querytest.HistoryStart)
	firstEpoch := cluster.Epoch().Number
	var group errgroup.Group
	for _, engine := range cluster.Engines {
		group.Go(func() error {
			for pane := uint64(0); pane < paneCount; {
				result, err := engine.Instant(t.Context(), query.Request{Query: text})
				if err != nil {
					return err
				}
				pane = result.Coverage.Number - firstEpoch
				if expected := float64(seriesCount * (2*pane + 1)); pane > 0 && !slices.Equal(result.Matrix.Values, []float64{expected}) {
					return fmt.Errorf("pane %d: expected %g, actual %v", pane, expected, result.Matrix.Values)
				}
			}
			return nil
		})
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range paneCount {
		for series := range seriesCount {
			cluster.Append(newLabels("ones", strconv.Itoa(series)), cluster.Epoch().Watermark-1000, 1)
		}
		if random.IntN(5) == 0 {
			cluster.SetMaintained(10, pickCandidates(random, querytest.ListSummaries(text))...)
		}
		cluster.Publish(cluster.Epoch().Watermark + topology.PaneWidth)
	}
	require.NoError(t, group.Wait())
}
