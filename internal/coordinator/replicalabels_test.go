package coordinator

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestReplicaLabelsChangeOnlyWhenAllMembersAgree(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, func(node *testNode) { node.config.ReplicaLabels = []string{"replica"} })
	founder, added := c.nodes[0], c.addNode(c.nodes[0].address)
	added.config.ReplicaLabels = []string{"second", "first"}
	c.growSingleNode(added)
	require.Equal(t, []string{"replica"}, added.GetReplicaLabels())
	c.waitUntilReady(added)
	require.ErrorContains(t, added.storeReplicaLabels(), "node 1 has --replica-label")

	c.crash(founder)
	founder.config.ReplicaLabels = []string{"first", "", "second"}
	c.start(founder)
	c.waitUntil(func(t *assert.CollectT) {
		for _, node := range c.nodes {
			assert.Equal(t, []string{"first", "second"}, node.GetReplicaLabels())
		}
	})
}
