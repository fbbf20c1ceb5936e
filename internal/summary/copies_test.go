package summary

import (
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/fanout/fanouttest"
	"panedb/internal/topology"
)

// listRankedOwners makes nodes 2 and 3 the owners, and returns them in their order for the metric load.
func (c *testCluster) listRankedOwners(t *testing.T) (first, second topology.NodeID) {
	c.setOwners(2, 3)
	first = c.nodes[0].FindOwner(fanouttest.CompileSummary(t, `sum(load)`))
	return first, 2 + 3 - first
}

func TestReturningOwnerCopiesTheLiveTiles(t *testing.T) {
	c, summary := newTestCluster(t, nil), fanouttest.CompileSummary(t, `sum by (service) (load)`)
	returning, interim := c.listRankedOwners(t)
	c.maintain(interim, 10, summary)
	c.setOwners(2, 3)
	c.nodes[returning-1].owner.copyTiles(t.Context(), []topology.NodeID{2, 3})
	// The copy must receive the corrections that follow its epoch.
	c.Append(fanouttest.WithLabel(fanouttest.NewHostSeries("load", 0), "late", "true"), c.Epoch.Watermark-3*paneWidth, 1000)
	c.closePanes(2)
	read := Read{Summary: summary, Steps: c.GetLastSteps(10)}
	result := c.nodes[0].readAt(c.Epoch, read)
	require.Zero(t, result.RebuiltSteps)
	c.requireRebuildEquals(c.Epoch, read, result)
}

func TestSuccessorHoldsOnlyTheExpensiveTiles(t *testing.T) {
	c := newTestCluster(t, nil)
	expensive, cheap := fanouttest.CompileSummary(t, `sum by (service) (load)`), fanouttest.CompileSummary(t, `max by (service) (load)`)
	first, second := c.listRankedOwners(t)
	owner, successor := c.nodes[first-1], c.nodes[second-1]
	owner.SetPlan(newPlan(10, cheap))
	c.waitWarm()
	owner.SetPolicy(sharingPolicy{})
	owner.SetPlan(newPlan(10, cheap, expensive))
	c.waitWarm()
	successor.owner.copyTiles(t.Context(), []topology.NodeID{2, 3})
	require.Len(t, successor.ListStatuses(), 1)
	owner.Close()
	require.NoError(t, owner.Transport.Close())
	c.closePanes(3)
	requireConstant(t, c.nodes[0].readLast(expensive, 10), 0, sumsByService...)
}
