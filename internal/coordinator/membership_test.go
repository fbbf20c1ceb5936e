package coordinator

import (
	"context"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/coordinator/bootstrap"
	"panedb/internal/coordinator/membership"
	"panedb/internal/coordinator/metadata"
	"panedb/internal/topology"
)

type replicaCounts = map[topology.NodeID]int

func (c *testCluster) getNode(id topology.NodeID) *testNode {
	running := c.listRunning()
	return running[slices.IndexFunc(running, func(node *testNode) bool { return node.LocalNode() == id })]
}

func TestClusterGrowsFromOneNodeAndShrinks(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.writeToAll()
	for range 5 {
		if added := c.addNode(c.nodes[len(c.nodes)-1].address); len(c.nodes) == 2 {
			c.growSingleNode(added)
		} else {
			c.start(added)
		}
	}
	c.waitUntilPlaced(replicaCounts{1: 3, 2: 3, 3: 3, 4: 3, 5: 3, 6: 3})
	c.waitUntilReady(c.nodes...)
	c.requireWriteCount(1)

	last := c.nodes[5]
	require.ErrorContains(t, last.RemoveNode(c.ctx, 1), "panedb node drain 1")
	for id := range topology.NodeID(3) {
		require.NoError(t, last.SetDraining(c.ctx, id+1, true))
	}
	require.ErrorIs(t, last.SetDraining(c.ctx, 4, true), metadata.ErrMembership)
	c.waitUntilPlaced(replicaCounts{1: 0, 2: 0, 3: 0, 4: 6, 5: 6, 6: 6})
	for _, node := range c.nodes[:3] {
		c.waitUntil(func(t *assert.CollectT) { assert.NoError(t, last.RemoveNode(c.ctx, node.LocalNode())) })
	}
	c.waitUntil(func(t *assert.CollectT) { assert.ErrorIs(t, c.nodes[0].Ready(), metadata.ErrNodeRemoved) })
	c.crash(c.nodes...)

	// The remaining nodes find each other with no seed and no founder.
	c.start(c.nodes[3:]...)
	c.waitUntilReady(c.nodes[3:]...)
	c.requireWriteCount(1)
	c.waitUntil(func(t *assert.CollectT) { assert.Empty(t, last.Status(c.ctx).Problems) })
}

func TestFounderWithAnEmptyDiskJoinsAsANewNode(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.writeToAll()
	clusterID := c.nodes[0].Status(c.ctx).ClusterID
	for _, id := range []topology.NodeID{1, 2, 3} {
		node := c.getNode(id)
		c.wipe(node)
		c.start(node)
		require.Equal(t, id+3, node.LocalNode())
		c.waitUntilReady(c.nodes...)
	}
	c.waitUntilPlaced(replicaCounts{4: 6, 5: 6, 6: 6})
	require.Equal(t, clusterID, c.nodes[0].Status(c.ctx).ClusterID)
	c.requireWriteCount(1)
}

func TestFounderWithAnEmptyDiskWaitsForUnreachablePeers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	first := c.getNode(1)
	c.crash(c.nodes...)
	c.wipe(first)
	ctx, cancel := context.WithTimeout(c.ctx, 2*time.Second)
	defer cancel()
	require.ErrorIs(t, first.start(ctx), context.DeadlineExceeded)
}

func TestUnreachableNodeIsReplacedAfterTheTimeout(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4, func(node *testNode) { node.config.ReplaceAfter = 3 * time.Second })
	c.writeToAll()
	failed := c.getNode(2)
	c.crash(failed)
	c.waitUntilPlaced(replicaCounts{1: 6, 2: 0, 3: 6, 4: 6})
	require.Contains(t, c.getNode(1).Status(c.ctx).Problems[0], "node 2 ("+failed.address+") is unreachable")
	c.requireWriteCount(1)

	// It returns with its old disk, at another address, and takes replicas again.
	failed.address = reserveAddress(t)
	c.start(failed)
	countReplicas := func() int { return failed.Status(c.ctx).Nodes[1].Replicas }
	c.waitUntil(func(t *assert.CollectT) { assert.GreaterOrEqual(t, countReplicas(), 3) })
	// For a minute after the failure, a move starts only while the node has under half the mean of 4.5.
	require.Eventually(t, func() bool { return countReplicas() >= 4 }, time.Minute+testTimeout, 20*time.Millisecond)
	c.waitUntilReady(failed)
	require.Equal(t, topology.NodeID(2), failed.LocalNode())
}

func TestForcedRemovalRestartsStuckGroups(t *testing.T) {
	for name, scenario := range map[string]struct {
		lost         []topology.NodeID
		expectedRisk string
	}{
		"one lost and the others restarted": {[]topology.NodeID{3}, "cannot prove that they are current"},
		"majority lost":                     {[]topology.NodeID{1, 3}, "a majority of the replicas"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 3)
			c.writeToAll()
			c.requireWriteCount(1)
			survivor := c.getNode(2)
			before, err := survivor.ReadEpoch(c.ctx)
			require.NoError(t, err)
			_, err = survivor.ForceRemoveNodes(c.ctx, scenario.lost, true)
			require.ErrorContains(t, err, "is running")

			survivors := slices.DeleteFunc(c.listRunning(), func(node *testNode) bool { return slices.Contains(scenario.lost, node.LocalNode()) })
			c.crash(c.nodes...)
			c.start(survivors...)
			expectedCommand := "panedb node remove --force " + membership.FormatNodes(scenario.lost, " ")
			c.waitUntil(func(t *assert.CollectT) { assert.ErrorContains(t, survivor.Ready(), expectedCommand) })
			require.Contains(t, strings.Join(survivor.Status(c.ctx).Problems, "\n"), expectedCommand)

			recovery, err := survivor.ForceRemoveNodes(c.ctx, scenario.lost, false)
			require.NoError(t, err)
			require.False(t, recovery.Applied)
			require.Len(t, recovery.Groups, testPartitionCount+1)
			require.Contains(t, recovery.Risks[1], scenario.expectedRisk)
			require.Error(t, survivor.Ready())

			recovery, err = survivor.ForceRemoveNodes(c.ctx, scenario.lost, true)
			require.NoError(t, err)
			require.True(t, recovery.Applied)
			after, err := survivor.ReadEpoch(c.ctx)
			require.NoError(t, err)
			require.Greater(t, after.Number, before.Number+1000)

			expected := replicaCounts{}
			for range scenario.lost {
				c.start(c.addNode(survivor.address))
			}
			for _, node := range c.listRunning() {
				expected[node.LocalNode()] = testPartitionCount
			}
			c.waitUntilPlaced(expected)
			c.waitUntilReady(c.listRunning()...)
			c.requireWriteCount(1)
			c.requireLoss(true)
		})
	}
}

// A node outside the metadata group restarts with the catalog of its identity file, which is not
// saved when a partition moves.
func TestForcedRemovalIgnoresAnOutdatedCatalog(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	c.writeToAll()
	c.requireWriteCount(1)
	catalog := c.findCoordinator().getCatalog()
	voters := catalog.Groups[0].Replicas
	caller := c.nodes[slices.IndexFunc(c.nodes, func(node *testNode) bool { return !slices.Contains(voters, node.LocalNode()) })]
	lost, identity := c.getNode(voters[0]), caller.identity
	c.crash(c.nodes...)

	// In the outdated catalog, the lost node shares every partition with two nodes removed since.
	outdated := *identity.Founding
	outdated.Groups = slices.Clone(outdated.Groups)
	for index := 1; index < len(outdated.Groups); index++ {
		outdated.Groups[index].Replicas = []topology.NodeID{voters[0], 98, 99}
		outdated.Groups[index].MembershipVersion = 0
	}
	identity.Catalog = &outdated
	require.NoError(t, bootstrap.SaveIdentity(caller.config.Directory, identity))
	c.start(slices.DeleteFunc(slices.Clone(c.nodes), func(node *testNode) bool { return node == lost })...)

	recovery, err := caller.ForceRemoveNodes(c.ctx, voters[:1], true)
	require.NoError(t, err)
	require.True(t, recovery.Applied)
	c.waitUntilReady(c.listRunning()...)
	c.requireWriteCount(1)
}

// The former peers of the restored replicas are gone, so only the catalog shows that they are stale.
func TestRestoredNodeDeletesTheReplicasThatItHadLeft(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.writeToAll()
	restored, backup := c.getNode(1), t.TempDir()
	c.crash(restored)
	require.NoError(t, os.CopyFS(backup, os.DirFS(restored.config.Directory)))
	c.start(restored)
	for range 3 {
		c.start(c.addNode(restored.address))
	}
	for id := range topology.NodeID(3) {
		c.waitUntil(func(t *assert.CollectT) { assert.NoError(t, c.getNode(6).SetDraining(c.ctx, id+1, true)) })
	}
	c.waitUntilPlaced(replicaCounts{1: 0, 2: 0, 3: 0, 4: 6, 5: 6, 6: 6})
	c.crash(c.nodes[:3]...)

	restored.config.Directory = backup
	c.start(restored)
	c.waitUntilReady(restored)
	require.Empty(t, restored.Host().Statuses())
	c.requireWriteCount(1)
}
