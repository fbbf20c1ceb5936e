package query_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/query"
	"panedb/internal/query/querytest"
	"panedb/internal/serieskey"
	"panedb/internal/store"
	"panedb/internal/topology"
)

// TestHistoryOfRefreshedPanels refreshes the same panels at every epoch, and
// compares their answers with those of a cluster that maintains nothing.
func TestHistoryOfRefreshedPanels(t *testing.T) {
	forEachSeed(t, 2, func(t *testing.T, random *rand.Rand) {
		const duration, length = 26 * 60_000, 15 * 60_000
		texts := slices.Concat(comparableQueries, panedbQueries)
		summaries := querytest.ListSummaries(texts...)
		rebuilding := querytest.NewCluster(t, querytest.Options{NodeCount: 1, PartitionCount: 1})
		maintaining := querytest.NewCluster(t, querytest.Options{NodeCount: 2, PartitionCount: 3})
		maintaining.SetMaintained(90, summaries...)
		step := topology.PaneWidth * (1 + random.Int64N(2))

		writes := querytest.GenerateHistory(random, 4, duration)
		for now := querytest.HistoryStart + length; now < querytest.HistoryStart+duration; now += 2000 + random.Int64N(50_000) {
			if random.IntN(10) == 0 {
				maintaining.SetMaintained(50+random.IntN(60), pickCandidates(random, summaries)...)
			}
			maintaining.Replay(writes, now)
			writes = rebuilding.Replay(writes, now)
			maintaining.WaitWarm()
			end := now - now%step
			for _, text := range texts {
				request := query.Request{Query: text, Start: end - length, End: end, Step: step}
				expected, err := rebuilding.Engines[0].Range(t.Context(), request)
				require.NoError(t, err, text)
				actual, err := maintaining.Engines[random.IntN(2)].Range(t.Context(), request)
				require.NoError(t, err, text)
				requireSameData(t, expected, actual, fmt.Sprintf("%s at %d", text, now))
				require.Equal(t, expected.Warnings, actual.Warnings, text)
				require.Equal(t, expected.Infos, actual.Infos, text)
			}
		}
		require.Zero(t, rebuilding.CachedSteps.Load())
		require.Positive(t, maintaining.CachedSteps.Load())
	})
}

func TestCachedAnswerFollowsOldChanges(t *testing.T) {
	const text, start = `sum(load) + sum(memory)`, querytest.HistoryStart
	const end = start + 30*60_000
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, PartitionCount: 1})
	partition := cluster.Stores[0]
	writeSample := func(name, instance string, timestamp int64, flags store.Flags) {
		id := partition.CreateSeries(serieskey.Append(nil, labels.FromStrings("__name__", name, "instance", instance)))
		var outcomes [1]store.Outcome
		partition.Append(timestamp, []store.SeriesID{id}, []float64{1}, outcomes[:], flags)
		require.Equal(t, store.Saved, outcomes[0])
	}
	for timestamp := start; timestamp <= end; timestamp += 60_000 {
		writeSample("load", "a", timestamp, 0)
		writeSample("memory", "a", timestamp, 0)
	}
	cluster.SetMaintained(200, querytest.ListSummaries(text)...)
	cluster.Publish(end)
	cluster.WaitWarm()
	// checkAnswer returns the number of steps that came from the cache, per summary.
	checkAnswer := func(expected ...float64) int64 {
		cluster.Publish(end)
		result, err := cluster.Engines[0].Range(t.Context(), query.Request{Query: text, Start: start, End: end, Step: 5 * 60_000})
		require.NoError(t, err)
		require.Equal(t, expected, result.Matrix.Values)
		return cluster.CachedSteps.Swap(0) / 2
	}
	require.Zero(t, checkAnswer(2, 2, 2, 2, 2, 2, 2))
	require.EqualValues(t, 4, checkAnswer(2, 2, 2, 2, 2, 2, 2))

	writeSample("load", "b", end-topology.MaxLateness, 0)
	require.EqualValues(t, 4, checkAnswer(2, 2, 2, 2, 3, 2, 2))

	writeSample("memory", "b", start+5*60_000, store.BypassLateness)
	checkAnswer(2, 3, 2, 2, 3, 2, 2)
	require.EqualValues(t, 4, checkAnswer(2, 3, 2, 2, 3, 2, 2))

	partition.SetRetentionCutoff(start + 1)
	cluster.Publish(end)
	result, err := cluster.Engines[0].Range(t.Context(), query.Request{Query: text, Start: start, End: end, Step: 5 * 60_000})
	require.NoError(t, err)
	require.False(t, result.Matrix.HasPoint(0, 0))
}
