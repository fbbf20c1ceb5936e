package coordinator

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/coordinator/epoch"
	"panedb/internal/coordinator/membership"
	"panedb/internal/coordinator/metadata"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
)

// Node 4 joins while node 3 is down, and nodes 1 and 2 are then lost. The command goes to either survivor.
func TestForcedRemovalKeepsWhatOnlyAnAddedNodeKnows(t *testing.T) {
	for _, isReplaced := range []bool{false, true} {
		for _, target := range []topology.NodeID{3, 4} {
			t.Run(fmt.Sprintf("node 3 is replaced: %t, command to node %d", isReplaced, target), func(t *testing.T) {
				t.Parallel()
				c := startCluster(t, 3, func(node *testNode) {
					if isReplaced {
						node.config.ReplaceAfter = time.Second
					}
				})
				c.writeToAll()
				c.requireWriteCount(1)
				outdated, expectedCount := c.getNode(3), 1
				c.crash(outdated)
				added := c.addNode(c.getNode(1).address)
				c.start(added)
				if isReplaced {
					c.waitUntil(func(t *assert.CollectT) {
						for _, group := range added.getCatalog().Groups {
							assert.Equal(t, []topology.NodeID{1, 2, 4}, group.Replicas)
						}
					})
					c.writeToAll()
					expectedCount++
					c.requireWriteCount(expectedCount)
				}
				require.NoError(t, added.PutDocument(c.ctx, "rules", []byte("later")))
				c.crash(c.getNode(1), c.getNode(2))
				c.start(outdated)

				_, err := c.getNode(target).ForceRemoveNodes(c.ctx, []topology.NodeID{1, 2}, true)
				require.NoError(t, err)
				c.waitUntilReady(outdated, added)
				c.waitUntil(func(t *assert.CollectT) {
					assert.False(t, slices.ContainsFunc(added.getCatalog().Groups, func(group metadata.Group) bool { return !slices.Equal(group.Replicas, []topology.NodeID{3, 4}) }))
				})
				c.requireWriteCount(expectedCount)
				document, _ := outdated.GetDocument("rules")
				require.Equal(t, "later", string(document))
			})
		}
	}
}

func TestForcedRemovalWaitsForASlowConfirmation(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	slow := c.getNode(2).Service
	handle(slow, recoverMethod, func(ctx context.Context, request recoveryRequest) (membership.Survey, error) {
		if request.Confirm && !syncutil.Sleep(ctx, inspectionTimeout+time.Second) {
			return membership.Survey{}, ctx.Err()
		}
		return slow.handleRecovery(ctx, request)
	})
	c.crash(c.getNode(3))
	recovery, err := c.getNode(1).ForceRemoveNodes(c.ctx, []topology.NodeID{3}, true)
	require.NoError(t, err)
	require.True(t, recovery.Applied)
}

func TestForcedRecoveryRepeatsNoBarrierOfTheLostReplicas(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.writeToAll()
	c.requireWriteCount(1)
	survivor := c.getNode(3)
	c.crash(c.getNode(1), c.getNode(2))
	// The survivor has the directive of an epoch whose barriers only the lost replicas have.
	directive, _ := survivor.agent.getDirective()
	directive.Round++
	directive.Opened.Number += 10
	survivor.agent.run(func(machine *epoch.Agent, now int64) { machine.Receive(directive, now) })

	_, err := survivor.ForceRemoveNodes(c.ctx, []topology.NodeID{1, 2}, true)
	require.NoError(t, err)
	for partition := range topology.PartitionID(testPartitionCount) {
		state := &survivor.partitions.get(partition).state
		c.waitUntil(func(t *assert.CollectT) { assert.NotZero(t, state.Get().FirstBarrierAfterLoss) })
		require.Greater(t, state.Get().FirstBarrierAfterLoss, directive.Opened.Number, "partition %d", partition)
	}
}

func TestForcedRemovalRecordsTheEpochsThatAPartitionLacks(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.writeToAll()
	c.requireWriteCount(1)
	survivor := c.getNode(3)
	c.crash(c.getNode(1), c.getNode(2))
	state := &survivor.partitions.get(0).state
	stale := state.Get()
	newest := stale.Barrier.Number
	stale.Barrier.Number = 1
	state.Set(stale)

	_, err := survivor.ForceRemoveNodes(c.ctx, []topology.NodeID{1, 2}, true)
	require.NoError(t, err)
	document, _ := survivor.GetDocument(topology.LostEpochsDocument)
	lost := topology.ParseLostEpochs(document)
	published, err := survivor.WaitEpoch(c.ctx, 0)
	require.NoError(t, err)
	require.Equal(t, []bool{false, true, true, false}, []bool{lost.Contains(1), lost.Contains(2), lost.Contains(newest), lost.Contains(published.Number)}, "%+v", lost)
}
