package query_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/compiler"
	"panedb/internal/query"
	"panedb/internal/query/querytest"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

// refusingSummaries fails its first read for lack of memory, and counts the later reads of pushed subqueries.
type refusingSummaries struct {
	query.Summaries
	hasRefused  atomic.Bool
	pushedCount *atomic.Int64
}

func (s *refusingSummaries) Read(ctx context.Context, epoch topology.Epoch, reads []summary.Read, options summary.ReadOptions) []summary.Result {
	if !s.hasRefused.Swap(true) {
		return slices.Repeat([]summary.Result{{Err: query.ErrMemoryLimit.Errorf("injected")}}, len(reads))
	}
	if slices.ContainsFunc(reads, func(read summary.Read) bool { return strings.Contains(read.Summary.Local, ")[") }) {
		s.pushedCount.Add(1)
	}
	return s.Summaries.Read(ctx, epoch, reads, options)
}

func TestPushedSubqueriesEqualRawEvaluation(t *testing.T) {
	forEachSeed(t, 2, func(t *testing.T, random *rand.Rand) {
		cluster, generator := newLoadedCluster(t, random), querytest.Generator{Random: random}
		pickText := func(choices ...string) string { return choices[random.IntN(len(choices))] }
		var pushedCount atomic.Int64
		for range 500 {
			text := generator.GenerateVector(random.IntN(3))
			for range 1 + random.IntN(4)/3 {
				text = fmt.Sprintf("(%s)[%s]%s", text, pickText("2m:15s", "5m:", "61s:7s", "10s:1m"), pickText("", "", " offset 37s", " offset -20s", " @ start()"))
				text = fmt.Sprintf(pickText("max_over_time(%s)", "sum_over_time(%s)", "avg_over_time(%s)", "rate(%s)", "last_over_time(%s)",
					"predict_linear(%s, 60)", "quantile_over_time(0.7, %s)", "count_over_time(%s)", "absent_over_time(%s)"), text)
			}
			request := query.Request{Query: fmt.Sprintf(pickText("%s", "%s", "sum by (service) (%s)", "avg(%s)", "topk(2, %s)"), text)}
			if end := cluster.Epoch().Watermark; random.IntN(2) == 0 {
				request.Start, request.End, request.Step = end-600_777, end, 45_000
			}
			if plan, err := cluster.Engines[0].Compile(t.Context(), request.Query); err != nil || !plan.HasSubqueries || len(plan.ListSummaries()) == 0 {
				continue
			}
			config := cluster.NewConfig(0)
			config.Forwarder, config.Summaries = nil, &refusingSummaries{Summaries: config.Summaries, pushedCount: &pushedCount}
			requireSameAnswer(t, request, cluster.NewEngineAtLevel(compiler.LevelRaw), query.NewEngine(config))
		}
		require.Greater(t, pushedCount.Load(), int64(100))
	})
}

// shortSummaries fails every read of over maxReadSteps steps for lack of memory.
type shortSummaries struct {
	query.Summaries
	refusalCount *atomic.Int64
}

const maxReadSteps = 100

func (s shortSummaries) Read(ctx context.Context, epoch topology.Epoch, reads []summary.Read, options summary.ReadOptions) []summary.Result {
	if slices.ContainsFunc(reads, func(read summary.Read) bool { return read.Steps.Count > maxReadSteps }) {
		s.refusalCount.Add(1)
		return slices.Repeat([]summary.Result{{Err: query.ErrMemoryLimit.Errorf("injected")}}, len(reads))
	}
	return s.Summaries.Read(ctx, epoch, reads, options)
}

func TestSubqueriesThatDoNotFitEqualRawEvaluation(t *testing.T) {
	forEachSeed(t, 2, func(t *testing.T, random *rand.Rand) {
		cluster, generator := newLoadedCluster(t, random), querytest.Generator{Random: random}
		pickText := func(choices ...string) string { return choices[random.IntN(len(choices))] }
		var refusalCount atomic.Int64
		for range 100 {
			text := fmt.Sprintf("(%s)[%s]%s", generator.GenerateVector(random.IntN(3)), pickText("65m:15s", "2h:7s"), pickText("", " offset 37s", " @ start()"))
			request := query.Request{Query: fmt.Sprintf(pickText("max_over_time(%s)", "sum(sum_over_time(%s))", "rate(%s)", "topk(2, last_over_time(%s))",
				"count_over_time(%s) / on () group_left () vector(2)", "absent_over_time(%s)", "%s"), text)}
			if random.IntN(3) == 0 && request.Query != text {
				request.Query += " or (" + generator.GenerateVector(0) + ")"
			}
			if end := cluster.Epoch().Watermark; random.IntN(2) == 0 && request.Query != text {
				request.Start, request.End, request.Step = end-600_777, end, 45_000
			}
			config := cluster.NewConfig(0)
			config.Forwarder, config.Summaries = nil, shortSummaries{config.Summaries, &refusalCount}
			config.GetClusterVersion = func() topology.ClusterVersion { return topology.ClusterVersion3 } // Partitions evaluate no subquery.
			engine := query.NewEngine(config)
			for range 2 { // The graph may maintain a repeated query.
				requireSameAnswer(t, request, cluster.NewEngineAtLevel(compiler.LevelRaw), engine)
			}
		}
		require.Greater(t, refusalCount.Load(), int64(50))
	})
}

// A shard in which the join has no row must still report its series without instance, and its duplicates.
func TestPushedSubqueryEvaluatesAJoinWithoutLocalRows(t *testing.T) {
	const sampleTime = querytest.HistoryStart
	cluster := querytest.NewCluster(t, querytest.Options{})
	used := labels.FromStrings("__name__", "used", "service", "api", "zone", "a")
	cluster.Append(used, sampleTime, 3)
	for zone := 0; ; zone++ {
		if quota := labels.FromStrings("__name__", "quota", "service", "api", "zone", fmt.Sprint(zone)); cluster.Map.PartitionOfLabels(quota) != cluster.Map.PartitionOfLabels(used) {
			cluster.Append(quota, sampleTime, 4)
			break
		}
	}
	cluster.Append(labels.FromStrings("__name__", "load", "instance", "a"), sampleTime, 1)
	for _, zone := range []string{"a", "b"} {
		cluster.Append(labels.FromStrings("__name__", "info", "instance", "b", "zone", zone), sampleTime, 1)
	}
	cluster.Publish(sampleTime + 600_000)
	for _, text := range []string{`max_over_time((used / ignoring (zone) quota)[3d:1m])`, `max_over_time((load * on (instance) info)[3d:1m])`} {
		request := query.Request{Query: text}
		result, err := querytest.Run(t.Context(), cluster.Engines[0], request)
		request.Time = new(cluster.Epoch().Watermark)
		assert.NoError(t, querytest.CompareAnswer(cluster.Reference.Evaluate(t.Context(), request), result, err, 0), text)
	}
}
