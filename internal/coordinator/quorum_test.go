package coordinator

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/replica"
	"panedb/internal/rpc"
)

func TestEveryNodeReadsTheEpochFromAQuorum(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	requireQuorumReads := func() {
		floor, err := c.findCoordinator().WaitEpoch(c.ctx, 0)
		require.NoError(t, err)
		for _, node := range c.listRunning() {
			var published Published
			c.waitUntil(func(t *assert.CollectT) {
				published, err = node.readEpochFromQuorum(c.ctx)
				assert.NoError(t, err)
			})
			require.GreaterOrEqual(t, published.Number, floor.Number)
		}
	}
	requireQuorumReads()
	c.crash(c.nodes[slices.IndexFunc(c.nodes, func(node *testNode) bool {
		_, isMember := node.host.Status(replica.MetadataGroup)
		return isMember && !node.IsCoordinator()
	})])
	requireQuorumReads()
}

func TestQuorumReadNeedsAVoterInTheCoordinatorsTerm(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	coordinator := c.findCoordinator()
	for _, node := range c.nodes {
		if node == coordinator {
			continue
		}
		service := node.Service
		node.config.Transport.Handle(quorumReadMethod, func(context.Context, []byte) ([]byte, error) {
			status, _ := service.host.Status(replica.MetadataGroup)
			status.Leadership.Term++
			return service.encodeLeadership(status.Leadership).Bytes, nil
		})
	}
	_, err := coordinator.readEpochFromQuorum(c.ctx)
	require.Error(t, err)
	// Raft's own check still succeeds, since the later term is only pretended.
	published, err := coordinator.ReadEpoch(c.ctx)
	require.NoError(t, err)
	require.NotZero(t, published.Number)
}

func TestQuorumReadAsksAnotherVoterIfOneDoesNotConfirm(t *testing.T) {
	t.Parallel()
	faults := map[string]rpc.Handler{
		"stalled": func(ctx context.Context, _ []byte) ([]byte, error) { <-ctx.Done(); return nil, ctx.Err() },
		"failing": func(context.Context, []byte) ([]byte, error) { return nil, errNotConfirmed },
	}
	c := startCluster(t, 3)
	for name, fault := range faults {
		for _, faulty := range c.nodes {
			faulty.config.Transport.Handle(quorumReadMethod, fault)
			c.waitUntil(func(t *assert.CollectT) {
				if coordinator := c.findCoordinator(); coordinator != faulty {
					_, err := coordinator.readEpochFromQuorum(c.ctx)
					assert.NoError(t, err, "%s voter %d", name, faulty.identity.Node)
				}
			})
			faulty.config.Transport.Handle(quorumReadMethod, faulty.handleQuorumRead)
		}
	}
}
