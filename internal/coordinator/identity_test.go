package coordinator

import (
	"context"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/coordinator/bootstrap"
	"panedb/internal/coordinator/metadata"
	"panedb/internal/rpc"
	"panedb/internal/rpc/rpctest"
	"panedb/internal/topology"
)

func (c *testCluster) cloneDirectory(source string) string {
	directory := c.TempDir()
	require.NoError(c, os.CopyFS(directory, os.DirFS(source)))
	return directory
}

// copyDirectory restarts a node, and returns a copy of the data directory that it had in between.
func (c *testCluster) copyDirectory(node *testNode) string {
	c.crash(node)
	directory := c.cloneDirectory(node.config.Directory)
	c.start(node)
	c.waitUntilReady(node)
	return directory
}

// startWithInit starts a node whose directory names no other voter, and ends its wait for its peers.
func (c *testCluster) startWithInit(node *testNode) {
	c.start(node)
	gate := node.Service.config.Gate
	c.waitUntil(func(t *assert.CollectT) { assert.NoError(t, gate.Initialize(c.ctx)) })
}

func (c *testCluster) growToThreeNodes() {
	c.growSingleNode(c.addNode(c.nodes[0].address), c.addNode(c.nodes[0].address))
	c.waitUntilPlaced(replicaCounts{1: 6, 2: 6, 3: 6})
	c.waitUntilReady(c.nodes...)
}

// requireEqualReplicas checks that a new epoch cuts all replicas of a partition after exactly writeCount writes.
func (c *testCluster) requireEqualReplicas(writeCount int) {
	c.requireWriteCount(writeCount)
	for _, node := range c.listRunning() {
		for partition := range topology.PartitionID(testPartitionCount) {
			require.Equal(c, writeCount, node.partitions.get(partition).state.Get().WriteCount, "node %d, partition %d", node.LocalNode(), partition)
		}
	}
}

func TestDiskFromBeforeTheGrowthIsRepaired(t *testing.T) {
	for _, hasMoved := range []bool{false, true} {
		t.Run(map[bool]string{false: "at the same address", true: "at a new address"}[hasMoved], func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1)
			first := c.nodes[0]
			c.writeToAll()
			oldDirectory := c.copyDirectory(first)
			c.growToThreeNodes()
			c.writeToAll()

			c.crash(first)
			first.config.Directory, first.config.InitialPeers = oldDirectory, nil
			if hasMoved {
				first.address = reserveAddress(t)
			}
			c.start(first)
			c.waitUntil(func(t *assert.CollectT) {
				for _, status := range first.Host().Statuses() {
					require.False(c, status.IsLeader && len(status.Voters) == 1, "%s has forked", status.Group)
				}
				assert.NoError(t, first.Ready())
			})
			c.requireEqualReplicas(2)
		})
	}
}

func TestNodeThatForkedAfterInitStopsAndIsRepaired(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	first := c.nodes[0]
	oldDirectory := c.copyDirectory(first)
	c.growToThreeNodes()
	c.writeToAll()

	c.crash(c.nodes...)
	first.config.Directory = oldDirectory
	c.startWithInit(first)
	c.writeToAll()
	c.writeToAll()
	c.start(c.nodes[1:]...)
	require.ErrorContains(t, first.WaitFatalError(c.ctx), "alone from an old data directory")
	c.crash(first)
	c.start(first)
	c.waitUntilReady(c.nodes...)
	c.requireEqualReplicas(1)
}

func TestWipedFoundersJoinTheGrownCluster(t *testing.T) {
	for name, founderCount := range map[string]int{"single node": 1, "two initial peers": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, founderCount, func(node *testNode) { node.config.Zone = "a" })
			founders, clusterID := slices.Clone(c.nodes), c.nodes[0].ClusterID()
			for _, zone := range []string{"b", "c"} {
				node := c.addNode(founders[0].address)
				node.config.Zone = zone
			}
			if founderCount == 1 {
				c.growSingleNode(c.nodes[1], c.nodes[2])
			} else {
				c.start(c.nodes[founderCount:]...)
			}
			c.waitUntil(func(t *assert.CollectT) {
				for _, group := range c.nodes[founderCount].getCatalog().Groups {
					assert.Len(t, group.Replicas, 3)
					assert.Subset(t, group.Replicas, []topology.NodeID{topology.NodeID(founderCount + 1), topology.NodeID(founderCount + 2)})
				}
			})
			c.writeToAll()
			for _, node := range founders {
				c.wipe(node)
			}
			c.start(founders...)
			for _, node := range founders {
				require.Equal(t, clusterID, node.ClusterID())
			}
			c.waitUntilReady(c.nodes...)
			c.requireWriteCount(1)
		})
	}
}

func TestEmptyDirectoryDoesNotReplaceTheLastCopy(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, func(node *testNode) { node.config.ReplicaCount = 1 })
	c.writeToAll()
	node := c.getNode(3)
	volume := node.config.Directory
	c.crash(node)
	node.config.Directory = t.TempDir()
	ctx, cancel := context.WithTimeout(c.ctx, 8*time.Second)
	defer cancel()
	require.ErrorIs(t, node.start(ctx), context.DeadlineExceeded)

	node.config.Directory = volume
	c.start(node)
	c.waitUntilReady(c.nodes...)
	c.requireWriteCount(1)
}

func TestCopyOfARunningMemberIsRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	original, copied := c.getNode(3), c.addNode(c.nodes[0].address)
	copied.config.Directory = c.copyDirectory(original)
	require.ErrorContains(t, copied.start(c.ctx), "is a copy of its directory")

	// The coordinator checks too, since the copy may not know the original's address.
	moved := original.bootstrapper.Describe()
	moved.PeerAddress = copied.address
	require.ErrorContains(t, c.getNode(1).submitCommand(c.ctx, metadata.Command{Join: &moved}), "is a copy of its directory")
}

func TestOriginalOfAMovedNodeIsRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	original, successor := c.getNode(3), c.addNode(c.nodes[0].address)
	c.crash(original)
	require.NoError(t, os.CopyFS(successor.config.Directory, os.DirFS(original.config.Directory)))
	c.start(successor)
	c.waitUntil(func(t *assert.CollectT) {
		for _, node := range c.listRunning() {
			assert.Equal(t, successor.address, node.getCatalog().Nodes[3].PeerAddress)
		}
	})
	require.ErrorContains(t, original.start(c.ctx), "is a copy of its directory")

	c.crash(successor)
	c.start(original)
	c.waitUntilReady(original)
}

func TestDiskFromBeforeTheGrowthWaitsForTheCatalogOfItsSeed(t *testing.T) {
	checkOldDiskWaitsForCatalog(t, func(config *Config, address string) { config.Seeds = []string{address} })
}

func TestDiskFromBeforeTheGrowthWaitsForTheCatalogOfAnInitialPeer(t *testing.T) {
	checkOldDiskWaitsForCatalog(t, func(config *Config, address string) { config.InitialPeers = append(config.InitialPeers, address) })
}

func checkOldDiskWaitsForCatalog(t *testing.T, addPeer func(config *Config, address string)) {
	t.Parallel()
	c := startCluster(t, 1)
	first := c.nodes[0]
	oldDirectory := c.copyDirectory(first)
	c.growToThreeNodes()
	c.writeToAll()
	c.crash(c.nodes...)

	// The seed answers only probes, as while it opens its log.
	seed := c.nodes[1]
	transport, err := rpc.Listen(rpc.Config{Address: seed.address, ClusterKey: rpctest.ClusterKey})
	require.NoError(t, err)
	defer transport.Close()
	_, err = bootstrap.New(bootstrap.Config{Directory: seed.config.Directory, Transport: transport})
	require.NoError(t, err)
	first.config.Directory, first.config.Seeds = oldDirectory, nil
	addPeer(&first.config, seed.address)
	c.start(first)
	require.Never(t, first.IsCoordinator, 5*time.Second, 20*time.Millisecond)

	require.NoError(t, transport.Close())
	c.start(c.nodes[1:]...)
	c.waitUntilReady(c.nodes...)
	c.requireEqualReplicas(1)
}

func TestRemovedNodeReadsNoEpoch(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	member, removed := c.getNode(1), c.getNode(4)
	_, err := removed.ReadEpoch(c.ctx)
	require.NoError(t, err)
	require.NoError(t, member.SetDraining(c.ctx, 4, true))
	c.waitUntil(func(t *assert.CollectT) { assert.NoError(t, member.RemoveNode(c.ctx, 4)) })
	require.NoError(t, member.PutDocument(c.ctx, "rules", []byte("after the removal")))
	_, err = member.WaitEpoch(c.ctx, 0)
	require.NoError(t, err)

	_, err = removed.ReadEpoch(c.ctx)
	require.Error(t, err)
	c.waitUntil(func(t *assert.CollectT) {
		_, err := removed.ReadEpoch(c.ctx)
		assert.ErrorIs(t, err, metadata.ErrNodeRemoved)
	})
}

func TestMajorityRestartsAtNewAddresses(t *testing.T) {
	for name, moveNodes := range map[string]func(t *testing.T, nodes []*testNode){
		"two new addresses": func(t *testing.T, nodes []*testNode) {
			nodes[1].address, nodes[2].address = reserveAddress(t), reserveAddress(t)
		},
		"swapped addresses": func(_ *testing.T, nodes []*testNode) {
			nodes[1].address, nodes[2].address = nodes[2].address, nodes[1].address
		},
		"three new addresses and one seed": func(t *testing.T, nodes []*testNode) {
			for _, node := range nodes {
				node.address = reserveAddress(t)
				node.config.Seeds = []string{nodes[0].address}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 3)
			c.writeToAll()
			c.crash(c.nodes...)
			moveNodes(t, c.nodes)
			c.start(c.nodes...)
			c.waitUntilReady(c.nodes...)
			c.requireWriteCount(1)
		})
	}
}

func TestForcedRemovalKeepsTheSurvivorsEpoch(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4, func(node *testNode) { node.config.ReplicaCount = 4 })
	voters := c.findCoordinator().getCatalog().Groups[0].Replicas
	observer := c.nodes[slices.IndexFunc(c.nodes, func(node *testNode) bool { return !slices.Contains(voters, node.LocalNode()) })]
	outdated := c.getNode(voters[0])
	c.crash(outdated)
	c.writeToAll()
	before, err := observer.WaitEpoch(c.ctx, 1)
	require.NoError(t, err)
	c.crash(c.getNode(voters[1]), c.getNode(voters[2]))
	c.start(outdated)

	_, err = observer.ForceRemoveNodes(c.ctx, voters[1:], true)
	require.NoError(t, err)
	require.GreaterOrEqual(t, outdated.state.Get().Opened.Watermark, before.Watermark)
}
