package coordinator

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/coordinator/bootstrap"
	"panedb/internal/coordinator/metadata"
	"panedb/internal/longtest"
	"panedb/internal/replica"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
)

var foundingSeedCount = flag.Int("founding-seeds", 3, "Number of random histories of TestEveryAcknowledgementIsInTheSurvivingCluster.")

func TestStandaloneNodeAdmitsNoOther(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	added := c.addNode(c.nodes[0].address)
	added.config.Gate = &bootstrap.Gate{}
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- added.start(ctx) }()
	c.waitUntil(func(t *assert.CollectT) {
		assert.ErrorContains(t, added.config.Gate.GetReason(), "restart it with --join "+added.address)
	})
	cancel()
	require.ErrorIs(t, <-result, context.Canceled)
	require.Len(t, c.nodes[0].getCatalog().Nodes, 1)
}

func TestOneInitFoundsAClusterOfOneNode(t *testing.T) {
	t.Parallel()
	c := &testCluster{TB: t, ctx: t.Context()}
	node, gate, result := c.addNode(reserveAddress(t)), &bootstrap.Gate{}, make(chan error, 1)
	node.config.Gate = gate
	go func() { result <- node.start(c.ctx) }()
	c.waitUntil(func(t *assert.CollectT) { assert.Error(t, gate.GetReason()) })
	require.NoError(t, gate.Initialize(c.ctx))
	require.NoError(t, <-result)
	defer c.crash(node)
	c.waitUntilReady(node)
}

// membershipHistory changes a cluster at three addresses, as an operator who never runs `panedb init`.
// Between its steps, the running nodes are the members, and all have every write.
type membershipHistory struct {
	*testCluster
	random *rand.Rand
	// oldDirectories holds the earlier states of each member's data directory.
	oldDirectories map[*testNode][]string
	// acknowledgedCounts is indexed by partition.
	acknowledgedCounts [testPartitionCount]int
}

func TestEveryAcknowledgementIsInTheSurvivingCluster(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	for seed := range uint64(*foundingSeedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			h := &membershipHistory{testCluster: startCluster(t, 1), random: rand.New(rand.NewPCG(seed, 0)), oldDirectories: map[*testNode][]string{}}
			h.ctx = t.Context()
			h.addNode()
			h.addNode()
			clusterID := h.nodes[0].ClusterID()
			for range 3 {
				for _, step := range []func(){h.changeMembership, h.replaceDiskInIsolation} {
					step()
					h.verifyMembers(clusterID)
				}
			}
		})
	}
}

// verifyMembers waits until the running nodes hold every group, writes to each partition, and requires all acknowledged writes.
func (h *membershipHistory) verifyMembers(clusterID string) {
	expected := replicaCounts{}
	for _, node := range h.listRunning() {
		require.Equal(h, clusterID, node.ClusterID())
		expected[node.LocalNode()] = testPartitionCount
	}
	h.waitUntilPlaced(expected)
	h.waitUntilReady(h.listRunning()...)
	h.writeToAll()
	h.requireWriteCount(1)
	for partition := range h.acknowledgedCounts {
		h.acknowledgedCounts[partition]++
		for _, node := range h.listRunning() {
			// A write whose outcome was unknown has been repeated.
			require.GreaterOrEqual(h, node.partitions.get(topology.PartitionID(partition)).state.Get().WriteCount, h.acknowledgedCounts[partition])
		}
	}
}

// stopAndCopy stops the members, saves a copy of each directory, and returns the members in a random order.
func (h *membershipHistory) stopAndCopy() []*testNode {
	members := h.listRunning()
	h.crash(members...)
	for _, node := range members {
		h.oldDirectories[node] = append(h.oldDirectories[node], h.cloneDirectory(node.config.Directory))
	}
	h.random.Shuffle(len(members), reflect.Swapper(members))
	return members
}

// changeMembership grows the cluster to all three addresses, or shrinks it to one or two.
func (h *membershipHistory) changeMembership() {
	if len(h.listRunning()) < len(h.nodes) {
		h.Log("grow")
		h.stopAndCopy()
		for _, node := range h.nodes {
			node.config.InitialPeers = []string{h.nodes[0].address, h.nodes[1].address, h.nodes[2].address}
		}
		h.start(h.nodes...)
		return
	}
	var removed []*testNode
	var ids []topology.NodeID
	for _, index := range h.random.Perm(len(h.nodes))[:1+h.random.IntN(2)] {
		removed, ids = append(removed, h.nodes[index]), append(ids, h.nodes[index].LocalNode())
	}
	h.Log("remove nodes", ids)
	h.crash(removed...)
	for _, node := range removed {
		h.wipe(node)
		delete(h.oldDirectories, node)
	}
	h.waitUntil(func(t *assert.CollectT) {
		_, err := h.listRunning()[0].ForceRemoveNodes(h.ctx, ids, true)
		assert.NoError(t, err)
	})
}

// replaceDiskInIsolation starts one member with an empty or an old directory, and sends it writes.
// The other members are stopped or cut off. An address without a member may have an empty node.
func (h *membershipHistory) replaceDiskInIsolation() {
	if len(h.listRunning()) == 1 {
		return // The loss of the only copy is outside the fault model.
	}
	members := h.stopAndCopy()
	// The longest history reaches back to when a node was alone.
	isolated := slices.MaxFunc(members, func(a, b *testNode) int { return len(h.oldDirectories[a]) - len(h.oldDirectories[b]) })
	others := slices.DeleteFunc(slices.Clone(members), func(node *testNode) bool { return node == isolated })
	isolatedSide := slices.DeleteFunc(slices.Clone(h.nodes), func(node *testNode) bool { return slices.Contains(others, node) })
	currentDirectory, choices := isolated.config.Directory, append([]string{h.TempDir()}, h.oldDirectories[isolated]...)
	choice, isCut := h.random.IntN(len(choices)-1), h.random.IntN(2) == 0
	h.Logf("isolate %s with directory %d of %d; cut: %t", isolated.address, choice, len(choices), isCut)
	isolated.config.Directory = h.cloneDirectory(choices[choice])
	for _, other := range others {
		for _, node := range isolatedSide {
			h.network.Cut(node.address, other.address)
			h.network.Cut(other.address, node.address)
		}
	}
	if isCut {
		h.start(others...)
	}
	h.writeToIsolatedNodes(isolatedSide)

	h.crash(h.nodes...)
	h.network.Heal()
	if choice == 0 || len(members) < 3 {
		isolated.config.Directory = currentDirectory // The volume is mounted again.
	}
	h.start(members...)
}

// writeToIsolatedNodes runs nodes for longer than all timeouts of a start, and counts the writes that they acknowledge.
func (h *membershipHistory) writeToIsolatedNodes(nodes []*testNode) {
	ctx, cancel := context.WithTimeout(h.ctx, 8*time.Second)
	defer cancel()
	var mutex sync.Mutex
	var runs sync.WaitGroup
	for _, node := range nodes {
		runs.Go(func() {
			for err := node.start(ctx); err == nil && syncutil.Sleep(ctx, 50*time.Millisecond); {
				for partition := range topology.PartitionID(testPartitionCount) {
					if _, err := node.Host().Propose(ctx, replica.PartitionGroup(partition), metadata.Encode(fakeCommand{})); err == nil {
						mutex.Lock()
						h.acknowledgedCounts[partition]++
						mutex.Unlock()
					}
				}
			}
		})
	}
	runs.Wait()
}
