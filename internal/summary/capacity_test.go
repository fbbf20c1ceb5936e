package summary

import (
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/budget"
	"panedb/internal/fanout/fanouttest"
)

func TestSummariesGiveWayToALastingNeedOfWrites(t *testing.T) {
	c := newTestCluster(t, func(config *Config) { config.Budget = budget.New(1 << 30) })
	summary, node := fanouttest.CompileSummary(t, `sum by (service) (load)`), c.nodes[1]
	c.maintain(2, 10, summary)
	passInterval := func() {
		node.capacity.mutex.Lock()
		node.capacity.startedAt = node.capacity.startedAt.Add(-capacityInterval)
		node.capacity.mutex.Unlock()
		node.owner.mutex.Lock()
		defer node.owner.mutex.Unlock()
		node.owner.enforceBudget()
	}
	// A summary is warm at the end of its fill, but only the next dispatch charges its tiles to the budget.
	fanouttest.WaitUntil(t, func() bool { return node.owner.liveAccount.GetUsedBytes() == node.ListStatuses()[0].Bytes })
	series := node.config.Budget.NewAccount("series", budget.ClassWrite)
	series.Add(series.GetFreeBytes())
	passInterval()
	require.Positive(t, node.owner.liveAccount.GetUsedBytes(), "a burst demotes nothing")
	passInterval()
	require.Equal(t, []State{StateDemoted}, listStates(node))
	require.Zero(t, node.owner.liveAccount.GetUsedBytes())
	require.Positive(t, series.GetFreeBytes())

	series.Set(0)
	require.Greater(t, node.GetTileBudget(), int64(1<<29))
}

func TestSummariesGiveWayToRuntimeOverheadAtOnce(t *testing.T) {
	c := newTestCluster(t, func(config *Config) { config.Budget = budget.New(1 << 30) })
	summary, node := fanouttest.CompileSummary(t, `sum by (service) (load)`), c.nodes[1]
	c.maintain(2, 10, summary)
	node.config.Budget.SetOverheadBytes(1 << 30)
	node.owner.mutex.Lock()
	node.owner.enforceBudget()
	node.owner.mutex.Unlock()
	require.Equal(t, []State{StateDemoted}, listStates(node))

	node.config.Budget.SetOverheadBytes(0)
	require.Greater(t, node.GetTileBudget(), int64(1<<29))
}
