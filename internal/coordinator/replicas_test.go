package coordinator

import "testing"

func TestNodesOutsideTheMetadataGroupAreReadyWithFiveReplicas(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5, func(n *testNode) { n.config.ReplicaCount = 5 })
	c.waitUntilReady(c.listRunning()...)
}
