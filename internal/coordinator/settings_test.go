package coordinator

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/topology"
)

func TestSettingsChangeOnlyWhenAllMembersAgree(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, func(node *testNode) { node.config.ReplicaLabels = []string{"replica"} })
	founder, added := c.nodes[0], c.addNode(c.nodes[0].address)
	added.config.ReplicaLabels = []string{"second", "first"}
	added.config.ReplicaDeltas = topology.ForwardedDeltas
	c.growSingleNode(added)
	require.Equal(t, []string{"replica"}, added.GetReplicaLabels())
	c.waitUntilReady(added)
	require.Equal(t, topology.UndeclaredDeltas, added.GetReplicaDeltas())
	for _, setting := range added.listSettings() {
		require.ErrorContains(t, added.storeSetting(setting), "node 1 has "+setting.flag)
	}

	c.crash(founder)
	founder.config.ReplicaLabels = []string{"first", "", "second"}
	founder.config.ReplicaDeltas = topology.ForwardedDeltas
	c.start(founder)
	c.waitUntil(func(t *assert.CollectT) {
		for _, node := range c.nodes {
			assert.Equal(t, []string{"first", "second"}, node.GetReplicaLabels())
			assert.Equal(t, topology.ForwardedDeltas, node.GetReplicaDeltas())
		}
	})
}
