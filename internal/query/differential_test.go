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
		if writes = cluster.Replay(writes, now); random.IntN(5) == 0 {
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
