package fanout

import (
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/fanout/fanouttest"
	"panedb/internal/serieskey"
	"panedb/internal/store"
	"panedb/internal/tenant"
)

// This is an expected failure. The planner prices a rebuild from SeriesSample.OldestTime, and explain shows that price.
func TestImportOfAnotherTenantChangesTheOldestTimeOfASample(t *testing.T) {
	c := newTestCluster(t, nil)
	getOldestTime := func() int64 {
		sample, err := c.nodes[0].SampleSeries(t.Context(), c.Epoch, Selection{Tenant: tenant.Anonymous, MinTime: c.Epoch.Watermark - paneWidth, MaxTime: c.Epoch.Watermark, Limit: 1000})
		require.NoError(t, err)
		require.Len(t, sample.Series, fanouttest.HostCount)
		return sample.OldestTime
	}
	initial := getOldestTime()
	key := tenant.MustParse("other").AppendLabel(serieskey.Append(nil, fanouttest.NewHostSeries("load", 0)))
	for _, partition := range c.Stores {
		outcomes := make([]store.Outcome, 1)
		partition.Append(initial-500*paneWidth, []store.SeriesID{partition.CreateSeries(key)}, []float64{1}, outcomes, store.BypassLateness|store.Imported)
		require.Equal(t, store.Saved, outcomes[0])
	}
	c.ApplyBarrier(1)
	require.Less(t, getOldestTime(), initial, "the correct value is unchanged")
}
