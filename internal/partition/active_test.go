package partition

import (
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"panedb/internal/replica"
	"panedb/internal/store"
)

func TestSeriesAreActiveUntilTheyEndOrStop(t *testing.T) {
	local := openTestReplica(t, t.TempDir(), nil)
	requireActive := func(expected int) {
		t.Helper()
		usage := local.set.CountActiveSeries(GetSeriesGroup("j"))
		require.Equal(t, [2]int{expected, expected}, [2]int{usage.Total, usage.InGroup})
	}
	applyBarrier(t, local, 1, 0)
	require.Nil(t, applySamples(local, testSample{"live", 1, 1}, testSample{"live", 2, 1}, testSample{"ended", 1, 1}, testSample{"stopped", 1, 1}))
	require.Nil(t, applyCommand(local, encodeSamples(local, store.BypassLateness|store.Imported, testSample{"imported", -1, 1})))
	requireActive(3)
	require.Nil(t, applySamples(local, testSample{"ended", 2, math.Float64frombits(value.StaleNaN)}))
	for minute, expected := range []int{2, 2, 1, 1} {
		offset := int64(minute+1) * generationWidth
		applyBarrier(t, local, uint64(minute+2), offset)
		require.Nil(t, applySamples(local, testSample{"live", offset, 1}))
		requireActive(expected)
	}
	local.active.recountSeries()
	requireActive(1)
	require.NoError(t, local.Close())
	requireActive(0)
}

func TestActiveSeriesSurviveARestart(t *testing.T) {
	directory := t.TempDir()
	local := openTestReplica(t, directory, nil)
	applyBarrier(t, local, 1, 0)
	require.Nil(t, applySamples(local, testSample{"a", 1, 1}, testSample{"b", 1, 1}))
	applyBarrier(t, local, 2, generationWidth)
	require.Nil(t, applySamples(local, testSample{"c", generationWidth, 1}))
	snapshot, err := local.Checkpoint()()
	require.NoError(t, err)
	require.NoError(t, local.Close())

	for _, test := range []struct {
		label, value string
		expected     SeriesUsage
	}{{"job", "j", SeriesUsage{3, 3, 2}}, {"instance", "c", SeriesUsage{3, 1, 1}}} {
		set, group := NewSet(Config{SeriesLimitLabel: test.label}), GetSeriesGroup(test.value)
		restored, err := set.Open(replica.PartitionGroup(testPartition), directory, snapshot.Manifest)
		require.NoError(t, err)
		require.Equal(t, test.expected, set.CountActiveSeries(group))
		applyBarrier(t, restored.(*Replica), 3, 2*generationWidth)
		applyBarrier(t, restored.(*Replica), 4, 3*generationWidth)
		require.Equal(t, SeriesUsage{Total: 1, InGroup: 1}, set.CountActiveSeries(group))
		require.NoError(t, restored.Close())
	}
}
