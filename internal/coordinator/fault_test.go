package coordinator

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/topology"
)

func (c *testCluster) waitUntilHealthy() {
	c.Helper()
	c.waitUntil(func(t *assert.CollectT) { assert.Empty(t, c.listRunning()[0].Status(c.ctx).Problems) })
}

func TestEveryNodeServesDuringASingleCutLink(t *testing.T) {
	// Node 0 is the coordinator.
	for _, cuts := range [][][2]int{{{0, 1}}, {{1, 0}}, {{0, 1}, {1, 0}}, {{1, 2}}} {
		t.Run(fmt.Sprint(cuts), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 3)
			first := slices.Index(c.nodes, c.findCoordinator())
			for _, cut := range cuts {
				c.network.Cut(c.nodes[(first+cut[0])%3].address, c.nodes[(first+cut[1])%3].address)
			}
			c.waitUntil(func(t *assert.CollectT) {
				status := c.nodes[0].Status(c.ctx)
				assert.Equal(t, "degraded", status.Health)
				for _, problem := range status.Problems {
					assert.Contains(t, problem, "only through a third node")
				}
			})
			c.writeToAll()
			c.requireWriteCount(1)
			c.waitUntilReady(c.nodes...)
			c.network.Heal()
			c.waitUntilHealthy()
		})
	}
}

func TestRestartWithAnOldDiskBesideADeadNodeLosesNothing(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	restored, other, dead, backup := c.getNode(1), c.getNode(2), c.getNode(3), t.TempDir()
	c.crash(restored)
	require.NoError(t, os.CopyFS(backup, os.DirFS(restored.config.Directory)))
	c.start(restored)
	c.waitUntilReady(c.nodes...)
	c.crash(dead)
	c.waitUntil(func(t *assert.CollectT) {
		for _, status := range other.Host().Statuses() {
			assert.Equal(t, []topology.NodeID{3}, status.Learners)
		}
	})
	c.writeToAll()
	c.requireWriteCount(1)

	c.crash(restored, other)
	restored.config.Directory = backup
	c.start(restored, other)
	c.waitUntilReady(restored, other)
	c.requireWriteCount(1)

	c.start(dead)
	c.waitUntilHealthy()
	c.requireWriteCount(1)
}

func TestDemotedReplicaCanBeTheSurvivorOfAForcedRemoval(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.writeToAll()
	c.requireWriteCount(1)
	survivor, voter := c.getNode(3), c.getNode(1)
	waitUntilDemoted := func(observer *testNode) {
		c.waitUntil(func(t *assert.CollectT) {
			for _, status := range observer.Host().Statuses() {
				assert.Equal(t, []topology.NodeID{3}, status.Learners)
			}
		})
	}
	c.crash(survivor)
	waitUntilDemoted(voter)
	c.crash(c.getNode(2))
	c.start(survivor)
	waitUntilDemoted(survivor)
	c.crash(voter)

	recovery, err := survivor.ForceRemoveNodes(c.ctx, []topology.NodeID{1, 2}, true)
	require.NoError(t, err)
	require.Contains(t, recovery.Risks[1], "a majority of the replicas")
	require.Contains(t, recovery.Risks[1], "deletions")
	c.requireWriteCount(1)
}

func TestRemovalOfADeadNodeLeavesTheClusterDegraded(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	first := c.getNode(1)
	c.crash(c.getNode(3))
	c.waitUntil(func(t *assert.CollectT) { assert.NoError(t, first.RemoveNode(c.ctx, 3)) })
	c.waitUntilPlaced(replicaCounts{1: 6, 2: 6})
	c.waitUntil(func(t *assert.CollectT) {
		expected := "partitions [0 1 2 3 4 5]: 2 of 3 copies; one more failure stops writes and queries; add a node with `panedb node add`"
		assert.Equal(t, []string{expected}, first.Status(c.ctx).Problems)
	})
	c.start(c.addNode(first.address))
	c.waitUntilHealthy()
}

func TestRestartJustAfterAnotherNodeDiesNeedsNoForcedRemoval(t *testing.T) {
	for _, deadOffset := range []int{0, 1, 2} {
		t.Run(fmt.Sprint(deadOffset), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 3)
			c.writeToAll()
			first := slices.Index(c.nodes, c.findCoordinator()) + deadOffset
			dead, restarted := c.nodes[first%3], c.nodes[(first+1)%3]
			c.crash(dead)
			require.NoError(t, restarted.Close())
			c.crash(restarted)
			c.start(restarted)
			c.waitUntilReady(c.listRunning()...)
			c.writeToAll()
			c.requireWriteCount(2)
			c.requireLoss(false)
		})
	}
}
