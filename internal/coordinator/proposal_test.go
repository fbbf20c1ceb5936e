package coordinator

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/coordinator/bootstrap"
	"panedb/internal/coordinator/membership"
	"panedb/internal/coordinator/metadata"
	"panedb/internal/rpc"
	"panedb/internal/topology"
)

// Every proposal is recorded, a quarter of the replies are lost, and recorded proposals are
// delivered again after later commands and after a change of the coordinator.
func TestDelayedProposalsUndoNoLaterCommand(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	var mutex sync.Mutex
	var recorded []proposal
	lossRandom, random := rand.New(rand.NewPCG(1, 1)), rand.New(rand.NewPCG(1, 2))
	for _, node := range c.nodes {
		service := node.Service
		handle(service, proposeMethod, func(ctx context.Context, request proposal) (proposalReply, error) {
			reply, err := service.handleProposal(ctx, request)
			mutex.Lock()
			defer mutex.Unlock()
			if recorded = append(recorded, request); lossRandom.IntN(4) == 0 {
				return proposalReply{}, rpc.ErrUnreachable
			}
			return reply, err
		})
	}

	expectedDocuments, expectedState := map[string]string{}, metadata.Active
	for step := range 60 {
		if step == 30 {
			require.NoError(t, c.findCoordinator().Host().TransferAllLeadership(c.ctx))
		}
		sender := c.nodes[random.IntN(len(c.nodes))]
		if random.IntN(3) == 0 {
			expectedState = []metadata.NodeState{metadata.Active, metadata.Draining}[random.IntN(2)]
			c.waitUntil(func(t *assert.CollectT) {
				assert.NoError(t, sender.SetDraining(c.ctx, 5, expectedState == metadata.Draining))
			})
		} else {
			key, value := fmt.Sprint("key-", random.IntN(2)), []string{"", "first", "second"}[random.IntN(3)]
			require.NoError(t, sender.PutDocument(c.ctx, key, []byte(value)))
			expectedDocuments[key] = value
		}
		mutex.Lock()
		delayed := recorded[random.IntN(len(recorded))]
		mutex.Unlock()
		reply, err := decodeReply[proposalReply](sender.callCoordinator(c.ctx, proposeMethod, metadata.Encode(delayed)))
		require.NoError(t, err)
		catalog := sender.getCatalog().WithDelta(reply.Delta)
		require.Equal(t, expectedState, catalog.Nodes[5].State, "step %d", step)
		for key, value := range expectedDocuments {
			require.Equal(t, value, string(catalog.Documents[key].Value), "step %d, %s", step, key)
		}
	}
}

func TestDelayedRegistrationUndoesNoLaterOne(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	member, node := c.getNode(1), c.getNode(3)
	delayed := bootstrap.JoinRequest{Node: node.bootstrapper.Describe(), ClusterID: node.ClusterID(), CatalogVersion: node.getCatalog().Version}
	c.crash(node)
	node.config.Zone = "later"
	c.start(node)
	c.waitUntil(func(t *assert.CollectT) { assert.Equal(t, "later", member.getCatalog().Nodes[3].Zone) })
	c.crash(node)
	_, err := member.HandleJoin(c.ctx, delayed)
	require.NoError(t, err)
	require.Equal(t, "later", member.getCatalog().Nodes[3].Zone)
}

func TestDrainNeedsEnoughReachableNodes(t *testing.T) {
	catalog, _ := newHealthyCluster(4)
	require.NoError(t, membership.CheckDrain(catalog, 3))
	state, err := metadata.NewState(catalog).Apply(metadata.Command{Update: &metadata.Update{Alive: map[topology.NodeID]bool{4: false}}})
	require.NoError(t, err)
	require.ErrorIs(t, membership.CheckDrain(state.Catalog, 3), metadata.ErrMembership)
	require.NoError(t, membership.CheckDrain(state.Catalog, 4))
}

// The node could be marked as unreachable before the log applies its removal, which would then skip the survey of its groups.
func TestRemovalThatTheStateRefusesIsNotProposed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.waitUntil(func(t *assert.CollectT) {
		err := c.findCoordinator().checkCommand(c.ctx, metadata.Command{SetState: &metadata.SetState{Node: 3, State: metadata.Lost}})
		assert.ErrorContains(t, err, "node 3 is running and holds replicas")
	})
}

// The first node returns as a learner, so two of three replicas run, but only one of two voters.
func TestStoppedPartitionPreventsReadinessAndRemoval(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5, func(node *testNode) { node.config.PartitionCount = 16 })
	coordinator := c.findCoordinator()
	voters := coordinator.getCatalog().Groups[0].Replicas
	others := slices.DeleteFunc(slices.Clone(c.nodes), func(node *testNode) bool { return slices.Contains(voters, node.LocalNode()) })
	firstID, secondID := others[0].LocalNode(), others[1].LocalNode()
	c.crash(others[0])
	c.waitUntil(func(t *assert.CollectT) {
		for _, status := range others[1].Host().Statuses() {
			assert.NotContains(t, status.Voters, firstID)
		}
	})
	c.crash(others[1])
	c.waitUntil(func(t *assert.CollectT) {
		assert.ErrorContains(t, coordinator.Ready(), "writes and queries are refused")
	})

	c.start(others[0])
	c.waitUntil(func(t *assert.CollectT) { assert.True(t, coordinator.getCatalog().Nodes[firstID].Alive) })
	require.ErrorContains(t, coordinator.RemoveNode(c.ctx, secondID), fmt.Sprint("panedb node remove --force ", secondID))

	c.start(others[1])
	c.waitUntilReady(c.nodes...)
}
