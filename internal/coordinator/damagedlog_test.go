package coordinator

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/coordinator/bootstrap"
	"panedb/internal/coordinator/metadata"
	"panedb/internal/replica"
	"panedb/internal/topology"
	"panedb/internal/watermark"
)

func TestSingleNodeContinuesWithoutItsLogAfterAForcedRecovery(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	node := c.nodes[0]
	_, err := node.RecoverDamagedLog(c.ctx, nil, true)
	require.ErrorIs(t, err, metadata.ErrMembership)
	c.writeToAll()
	before, err := node.WaitEpoch(c.ctx, 1)
	require.NoError(t, err)
	c.crash(node)
	require.NoError(t, os.RemoveAll(filepath.Join(bootstrap.ReplicaDirectory(node.config.Directory), "wal")))
	c.start(node)

	recovery, err := node.RecoverDamagedLog(c.ctx, nil, false)
	require.NoError(t, err)
	require.Len(t, recovery.Groups, testPartitionCount+1)
	require.Len(t, recovery.Risks, 2)
	require.False(t, recovery.Applied)
	require.Error(t, node.Ready())

	recovery, err = node.RecoverDamagedLog(c.ctx, nil, true)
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
		_, err := node.RecoverDamagedLog(c.ctx, nil, true)
		require.NoError(t, err)
		after, err := node.WaitEpoch(c.ctx, 0)
		require.NoError(t, err)
		require.Greater(t, after.Number, before.Number+metadata.SkippedVersions/2)
		require.GreaterOrEqual(t, after.Watermark, before.Watermark)
		before = after
	}
}

func TestForcedRecoveryOfAPartitionSkipsEpochNumbers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	node := c.nodes[0]
	c.writeToAll()
	// Without a Driver, the frame of the second write has no entry of the metadata group.
	node.stopGoroutines()
	const corruptedProducer = 987654321987654321
	for _, producer := range []uint64{0, corruptedProducer} {
		c.write(0, watermark.Write{Producer: producer})
	}
	c.crash(node)
	c.start(node)
	c.requireWriteCount(1) // Later entries show that the other groups are intact.
	c.crash(node)
	paths, err := filepath.Glob(filepath.Join(bootstrap.ReplicaDirectory(node.config.Directory), "wal", "*.wal"))
	require.NoError(t, err)
	content, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	content[bytes.Index(content, fmt.Append(nil, corruptedProducer))] ^= 0xFF
	require.NoError(t, os.WriteFile(paths[0], content, 0o600))
	c.start(node)
	_, err = node.WaitEpoch(c.ctx, 0) // The Driver runs before the recovery.
	require.NoError(t, err)

	recovery, err := node.RecoverDamagedLog(c.ctx, nil, true)
	require.NoError(t, err)
	require.NotContains(t, recovery.Groups, replica.MetadataGroup.String())
	published, err := node.WaitEpoch(c.ctx, 0)
	require.NoError(t, err)
	require.EqualValues(t, 1, published.Number/metadata.SkippedVersions)
	c.waitUntilReady(node)
	c.writeToAll()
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
	c.crash(node)
	node.config.Seeds = []string{joining.PeerAddress}
	c.startWithInit(node)
	require.NoError(t, node.submitCommand(c.ctx, metadata.Command{Join: &joining}))
	c.waitUntil(func(t *assert.CollectT) { assert.Len(t, node.getCatalog().Nodes, 2) })
	identity := node.identity
	identity.Catalog = node.getCatalog()
	c.crash(node)
	require.NoError(t, bootstrap.SaveIdentity(node.config.Directory, identity))
	require.NoError(t, os.RemoveAll(filepath.Join(bootstrap.ReplicaDirectory(node.config.Directory), "wal")))
	c.start(node)

	recovery, err := node.RecoverDamagedLog(c.ctx, nil, true)
	require.NoError(t, err)
	require.Contains(t, recovery.Risks, "the groups resume only once nodes 2 have answered; if one is lost, run the command again with its ID")
	require.Error(t, node.Ready())
	_, err = node.ForceRemoveNodes(c.ctx, []topology.NodeID{2}, true)
	require.NoError(t, err)
	c.waitUntilReady(node)
	c.writeToAll()
}

func TestForcedRecoveryKeepsTheDocumentsThatIdentifySeries(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	node := c.nodes[0]
	for _, key := range []string{
		topology.LabelSwitchDocument, topology.DeltaNamesDocument, topology.DeltaMarkersDocument,
		topology.TenantsEnabledDocument, topology.TenantNamesDocument, topology.RuntimeConfigDocument,
	} {
		require.NoError(t, node.PutDocument(c.ctx, key, []byte{1}))
		c.waitUntil(func(t *assert.CollectT) {
			data, _ := os.ReadFile(filepath.Join(node.config.Directory, "identity"))
			saved, err := metadata.Decode[bootstrap.Identity](data)
			require.NoError(t, err)
			assert.Contains(t, saved.Catalog.Documents, key)
		})
		c.crash(node)
		require.NoError(t, os.RemoveAll(filepath.Join(bootstrap.ReplicaDirectory(node.config.Directory), "wal")))
		c.start(node)
		_, err := node.RecoverDamagedLog(c.ctx, nil, true)
		require.NoError(t, err)
		c.waitUntilReady(node)
		require.Equal(t, []byte{1}, node.state.Get().Catalog.Documents[key].Value, key)
	}
}

func TestRecoveryOfADamagedLogRecordsTheLostEpochs(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	node := c.nodes[0]
	c.writeToAll()
	before, err := node.WaitEpoch(c.ctx, 1)
	require.NoError(t, err)
	c.crash(node)
	require.NoError(t, os.RemoveAll(filepath.Join(bootstrap.ReplicaDirectory(node.config.Directory), "wal")))
	c.start(node)
	_, err = node.RecoverDamagedLog(c.ctx, []topology.Epoch{before.Epoch}, true)
	require.NoError(t, err)
	after, err := node.WaitEpoch(c.ctx, 0)
	require.NoError(t, err)
	document, _ := node.GetDocument(topology.LostEpochsDocument)
	lost := topology.ParseLostEpochs(document)
	require.Equal(t, []bool{true, false}, []bool{lost.Contains(before.Number), lost.Contains(after.Number)}, "%+v", lost)
}
