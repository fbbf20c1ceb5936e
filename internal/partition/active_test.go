package partition

import (
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"panedb/internal/store"
)

func TestSeriesAreActiveUntilTheyEndOrStop(t *testing.T) {
	local := openTestReplica(t, t.TempDir(), nil)
	requireActive := func(expected int) {
		t.Helper()
		total, inGroup := local.set.CountActiveSeries(GetSeriesGroup("j"))
		require.Equal(t, [2]int{expected, expected}, [2]int{total, inGroup})
	}
	applyBarrier(t, local, 1, 0)
	require.Nil(t, applySamples(local, testSample{"live", 1, 1}, testSample{"live", 2, 1}, testSample{"ended", 1, 1}, testSample{"stopped", 1, 1}))
	require.Nil(t, local.Apply(1, encodeSamples(local, store.BypassLateness|store.Imported, testSample{"imported", -1, 1})))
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
