package coordinator

import (
	"context"
	"errors"
	"net"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/coordinator/metadata"
	"panedb/internal/rpc"
	"panedb/internal/rpc/rpctest"
	"panedb/internal/topology"
)

func TestReplacementAwaitsTheCopiesOfItsPredecessor(t *testing.T) {
	catalog, _ := newHealthyCluster(4)
	lost := catalog.Nodes[catalog.Groups[1].Replicas[0]]
	state, err := metadata.NewState(catalog).Apply(metadata.Command{Join: &metadata.Node{Token: "new", Registration: lost.Registration}})
	require.NoError(t, err)
	catalog = state.Catalog
	group, replacement := &catalog.Groups[1], catalog.Nodes[5]
	require.True(t, isAwaitedCopy(catalog, 1, replacement))

	// The lost voter leaves before the copy exists, which may be made on another node.
	group.Replicas = slices.Clone(group.Replicas[1:])
	require.True(t, isAwaitedCopy(catalog, 1, replacement))

	group.Replicas = append(group.Replicas, topology.NodeID(1+2+3+4)-lost.ID-group.Replicas[0]-group.Replicas[1])
	require.False(t, isAwaitedCopy(catalog, 1, replacement))
}

func TestNodeThatCannotDialIsNotReady(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	node := c.nodes[slices.IndexFunc(c.nodes, func(node *testNode) bool { return node != c.findCoordinator() })]
	c.crash(node)
	refuseDial := func(context.Context, string) (net.Conn, error) { return nil, errors.New("rejected by the firewall") }
	var err error
	node.config.Transport, err = rpc.Listen(rpc.Config{Address: node.address, ClusterKey: rpctest.ClusterKey, Dial: refuseDial})
	require.NoError(t, err)
	node.Service, err = Start(c.ctx, node.config)
	require.NoError(t, err)
	c.waitUntil(func(t *assert.CollectT) {
		require.Error(c, node.Ready())
		assert.ErrorContains(t, node.Ready(), "cannot connect to its peers")
	})

	// A slower node has not joined its groups when the coordinator stops counting it as alive.
	c.waitUntil(func(t *assert.CollectT) {
		require.False(t, node.getCatalog().Nodes[node.LocalNode()].Alive)
		node.hasJoinedGroups.Store(false)
		assert.ErrorContains(t, node.Ready(), "cannot connect to its peers")
	})
}
