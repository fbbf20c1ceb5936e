package query_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/compiler"
	"panedb/internal/query"
	"panedb/internal/query/querytest"
)

func TestSeriesThatDifferOnlyInTypeOrUnitAreAggregatedUnderEveryPlacement(t *testing.T) {
	cluster, random := querytest.NewCluster(t, querytest.Options{PartitionCount: 8}), rand.New(rand.NewPCG(1, 2))
	for _, timestamp := range []int64{querytest.HistoryStart, querytest.HistoryStart + 600_000} {
		for unit := range 8 {
			cluster.Append(labels.FromStrings("__name__", "spread", "__unit__", fmt.Sprint(unit), "job", "a"), timestamp, float64(unit))
			cluster.Append(labels.FromStrings("__name__", "local", "__unit__", fmt.Sprint(unit), "instance", "a"), timestamp, float64(unit))
		}
		cluster.Append(labels.FromStrings("__name__", "retyped", "__type__", fmt.Sprint(timestamp), "instance", "a"), timestamp, 1)
		cluster.Publish(timestamp)
	}
	for text, expected := range map[string]float64{
		`sum(max_over_time(spread[1m]))`: 28, `avg without (job) (-spread)`: -3.5, `count(timestamp(spread offset 10m))`: 8, `min(spread @ end() * 2)`: 0,
		`sum(sum_over_time(retyped[30m]))`: 2, `sum(abs(local))`: 28, `max(sum by (instance) (local * 2))`: 56, `sum without (instance) (sum_over_time(local[30m]))`: 56,
	} {
		for range 10 {
			cluster.SetMaintained(130, pickCandidates(random, querytest.ListSummaries(text))...)
			cluster.WaitWarm()
			for _, level := range []compiler.Level{compiler.LevelInstance, compiler.LevelSeries, compiler.LevelRaw} {
				result, err := cluster.NewEngineAtLevel(level).Instant(t.Context(), query.Request{Query: text})
				require.NoError(t, err, "level %d: %s", level, text)
				require.Equal(t, []float64{expected}, result.Matrix.Values, "level %d: %s", level, text)
				require.Equal(t, "{}", result.Matrix.Labels[0].String(), text)
			}
		}
	}
}
