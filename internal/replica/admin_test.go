package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/topology"
)

// The caller lists the replicas first, and one can learn of its removal in between.
func TestForceRecoverSkipsADeletedReplica(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 4, nil)
	c.createGroup(testGroup, 1, 2, 3)
	c.reconcile(testGroup, 2, 3, 4)
	c.waitUntil("the replica is deleted", func() bool { return len(c.getHost(1).Statuses()) == 0 })
	require.NoError(t, c.getHost(1).ForceRecover(testGroup, []topology.NodeID{2, 3}, []topology.NodeID{1, 4}))
	require.Empty(t, c.getHost(1).Statuses())
}
