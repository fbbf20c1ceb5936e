package coordinator

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/coordinator/bootstrap"
	"panedb/internal/coordinator/metadata"
	"panedb/internal/topology"
)

func TestSingleNodeContinuesWithoutItsLogAfterAForcedRecovery(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	node := c.nodes[0]
	_, err := node.RecoverDamagedLog(nil, true)
	require.ErrorIs(t, err, metadata.ErrMembership)
	c.writeToAll()
	before, err := node.WaitEpoch(c.ctx, 1)
	require.NoError(t, err)
	c.crash(node)
	require.NoError(t, os.RemoveAll(filepath.Join(bootstrap.ReplicaDirectory(node.config.Directory), "wal")))
	c.start(node)

	recovery, err := node.RecoverDamagedLog(nil, false)
	require.NoError(t, err)
	require.Len(t, recovery.Groups, testPartitionCount+1)
	require.Len(t, recovery.Risks, 2)
	require.False(t, recovery.Applied)
	require.Error(t, node.Ready())

	recovery, err = node.RecoverDamagedLog(nil, true)
	require.NoError(t, err)
	require.True(t, recovery.Applied)
	c.waitUntilReady(node)
	after, err := node.WaitEpoch(c.ctx, 0)
	require.NoError(t, err)
	require.Greater(t, after.Number, before.Number)
	require.GreaterOrEqual(t, after.Watermark, before.Watermark)
	c.writeToAll()
	c.requireWriteCount(1)
	c.requireLoss(true)
}

func TestRepeatedForcedRecoveriesReuseNoEpochNumber(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	node := c.nodes[0]
	c.writeToAll()
	before, err := node.WaitEpoch(c.ctx, 1)
	require.NoError(t, err)
	for range 3 {
		c.crash(node)
		require.NoError(t, os.RemoveAll(filepath.Join(bootstrap.ReplicaDirectory(node.config.Directory), "wal")))
		c.start(node)
		_, err := node.RecoverDamagedLog(nil, true)
		require.NoError(t, err)
		after, err := node.WaitEpoch(c.ctx, 0)
		require.NoError(t, err)
		require.Greater(t, after.Number, before.Number+metadata.SkippedVersions/2)
		require.GreaterOrEqual(t, after.Watermark, before.Watermark)
		before = after
	}
}

func TestSkipAheadIsStillDueAfterARestart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	node := c.nodes[0]
	require.NoError(t, node.scheduleSkipAhead())
	for range 2 { // The second start must not skip again.
		c.crash(node)
		c.start(node)
		published, err := node.WaitEpoch(c.ctx, 0)
		require.NoError(t, err)
		require.EqualValues(t, 1, published.Number/metadata.SkippedVersions)
	}
}

func TestForcedRecoveryOfALogContinuesWithoutALostJoiningNode(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	node := c.nodes[0]
	joining := metadata.Node{Token: "joining", Registration: node.getCatalog().Nodes[1].Registration}
	joining.PeerAddress = reserveAddress(c)
	require.NoError(t, node.submitCommand(c.ctx, metadata.Command{Join: &joining}))
	c.waitUntil(func(t *assert.CollectT) { assert.Len(t, node.getCatalog().Nodes, 2) })
	identity := node.identity
	identity.Catalog = node.getCatalog()
	c.crash(node)
	require.NoError(t, bootstrap.SaveIdentity(node.config.Directory, identity))
	require.NoError(t, os.RemoveAll(filepath.Join(bootstrap.ReplicaDirectory(node.config.Directory), "wal")))
	c.start(node)

	recovery, err := node.RecoverDamagedLog(nil, true)
	require.NoError(t, err)
	require.Contains(t, recovery.Risks, "the groups resume only once nodes 2 have answered; if one is lost, run the command again with its ID")
	require.Error(t, node.Ready())
	_, err = node.ForceRemoveNodes(c.ctx, []topology.NodeID{2}, true)
	require.NoError(t, err)
	c.waitUntilReady(node)
	c.writeToAll()
}
