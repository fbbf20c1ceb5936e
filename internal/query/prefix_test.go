package query_test

import (
	"context"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/matrix"
	"panedb/internal/query"
	"panedb/internal/query/querytest"
	"panedb/internal/store"
	"panedb/internal/topology"
)

const expandedQuery = `sort(sum(+load) * 2)`

// recordedViews replaces every query by expansion after the boundary.
type recordedViews struct {
	constantViews
	expansion           string
	boundary, exactFrom int64
	// isUnstored is the UsesViews of the steps through boundary.
	isUnstored bool
}

func (v *recordedViews) Rewrite(_ context.Context, _ topology.Published, text string, steps matrix.Steps) ([]query.Segment, error) {
	count := steps.CountThrough(v.boundary)
	segments := []query.Segment{{Text: text, Steps: steps.Slice(0, count), UsesViews: v.isUnstored}}
	if count < steps.Count {
		segments = append(segments, query.Segment{Text: v.expansion, Steps: steps.Slice(count, steps.Count), ExactFrom: v.exactFrom})
	}
	return segments, nil
}

func TestStoredPrefixIsReadOnce(t *testing.T) {
	const text, start, minute = `sort(sum(recorded))`, querytest.HistoryStart, 60_000
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 2, PartitionCount: 2})
	for index := range int64(70) {
		cluster.Append(newLabels("load", "a"), start+index*minute, float64(index))
		for host := 0; host < 9000 && index%4 == 0; host++ { // So many rows are advanced at each pane close.
			cluster.Append(newLabels("load", strconv.Itoa(host)), start+index*minute, 0)
		}
	}
	// The rule had another expression before minute 25. Later its step at minute 44 turns out irregular.
	getRecorded := func(index int64) float64 {
		if index < 25 || index == 44 {
			return -1
		}
		return float64(2 * index)
	}
	views, engines := &recordedViews{expansion: expandedQuery, boundary: start - minute, exactFrom: start + 25*minute}, make([]*query.Engine, 2)
	for node := range engines {
		config := cluster.NewConfig(node)
		config.Views = views
		engines[node] = query.NewEngine(config)
		cluster.Services[node].HandleForwarded(engines[node].ServeForwarded)
	}
	cluster.SetMaintained(200, querytest.ListSummaries(expandedQuery)...)
	for now := int64(45); now < 62; now++ {
		for now%5 == 0 && views.boundary < start+(now-11)*minute {
			views.boundary += minute
			cluster.AppendWithFlags(newLabels("recorded", "a"), views.boundary, getRecorded((views.boundary-start)/minute), store.BypassLateness)
		}
		if now == 55 {
			views.exactFrom = start + 45*minute
		}
		cluster.Publish(start + now*minute)
		cluster.WaitWarm()
		for _, engine := range engines {
			engine.Advance(t.Context(), cluster.GuessEpoch().Epoch)
		}
		result, err := engines[now%2].Range(t.Context(), query.Request{Query: text, Start: start + (now-40)*minute, End: start + now*minute, Step: minute})
		require.NoError(t, err)
		require.Len(t, result.Matrix.Values, 41)
		for step, actual := range result.Matrix.Values {
			index := now - 40 + int64(step)
			if start+index*minute <= views.boundary {
				require.Equal(t, getRecorded(index), actual, "minute %d at %d", index, now)
			} else {
				require.EqualValues(t, 2*index, actual, "minute %d at %d", index, now)
			}
		}
		readCount := cluster.MaintainedSteps.Swap(0) + cluster.RebuiltSteps.Swap(0)
		require.Equal(t, now%10 != 5, readCount == 12, "%d steps were read at %d", readCount, now)
	}
}

func TestPrefixFollowsDeletionInAnotherPartition(t *testing.T) {
	const start, minute, expansion = querytest.HistoryStart, 60_000, `sum(load{instance="a"}) * 2`
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, PartitionCount: 8})
	input, recorded := newLabels("load", "a"), newLabels("recorded", "b")
	require.NotEqual(t, cluster.Map.PartitionOfLabels(input), cluster.Map.PartitionOfLabels(recorded))
	for index := range int64(50) {
		cluster.Append(input, start+index*minute, 1)
		cluster.Append(recorded, start+index*minute, 2)
	}
	config := cluster.NewConfig(0)
	config.Views = &recordedViews{expansion: expansion, boundary: start + 25*minute, exactFrom: start}
	engine := query.NewEngine(config)
	cluster.SetMaintained(200, querytest.ListSummaries(expansion)...)
	for range 3 {
		require.EqualValues(t, 2, readFirstRecordedPoint(t, cluster, engine))
	}
	matchers := [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "__name__", "recorded")}}
	for _, partition := range cluster.Stores {
		partition.DeleteSeries(matchers, start, start+10*minute)
	}
	require.True(t, matrix.IsAbsent(readFirstRecordedPoint(t, cluster, engine)))
}

func TestStoredSegmentDoesNotReadViews(t *testing.T) {
	engine := newEngine(newSmallCluster(t), func(config *query.Config) { config.Views = &recordedViews{boundary: watermark} })
	result, err := engine.Instant(t.Context(), query.Request{Query: `view[1m]`})
	require.NoError(t, err)
	require.Empty(t, result.Samples)
}

// The expansion does not read the metric of the first steps, as after an edit of the rule.
func TestPrefixFollowsLateSampleOfAnotherMetric(t *testing.T) {
	const start, minute, expansion = querytest.HistoryStart, 60_000, `sum(load) * 2`
	for name, test := range map[string]struct {
		lateness   int64
		isUnstored bool
	}{"raised lateness": {lateness: 60 * minute}, "unstored points": {isUnstored: true}} {
		t.Run(name, func(t *testing.T) {
			cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, PartitionCount: 1})
			cluster.Lateness = test.lateness
			for index := range int64(50) {
				cluster.Append(newLabels("load", "a"), start+index*minute, 1)
				cluster.Append(newLabels("recorded", "a"), start+index*minute, 2)
			}
			config := cluster.NewConfig(0)
			config.Views = &recordedViews{expansion: expansion, boundary: start + 20*minute, exactFrom: start + 20*minute + 1, isUnstored: test.isUnstored}
			engine := query.NewEngine(config)
			cluster.SetMaintained(200, querytest.ListSummaries(expansion)...)
			for range 3 {
				require.EqualValues(t, 2, readFirstRecordedPoint(t, cluster, engine))
			}
			cluster.AppendWithFlags(newLabels("recorded", "b"), start, 5, store.BypassLateness)
			require.EqualValues(t, 7, readFirstRecordedPoint(t, cluster, engine))
		})
	}
}

// readFirstRecordedPoint publishes an epoch, and returns the first point of a range of 40 minutes.
func readFirstRecordedPoint(t *testing.T, cluster *querytest.Cluster, engine *query.Engine) float64 {
	const start, minute = querytest.HistoryStart, 60_000
	cluster.Publish(start + 40*minute)
	cluster.WaitWarm()
	result, err := engine.Range(t.Context(), query.Request{Query: `sum(recorded)`, Start: start, End: start + 40*minute, Step: minute})
	require.NoError(t, err)
	return result.Matrix.Values[0]
}
