package coordinator

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/coordinator/metadata"
	"panedb/internal/topology"
)

func TestLargeDocumentIsPulledThroughTheTree(t *testing.T) {
	t.Parallel()
	c := startCluster(t, deltaTreeDegree+2)
	value := bytes.Repeat([]byte("rule"), maxPushedBytes/deltaTreeDegree/4)
	require.NoError(t, c.findCoordinator().PutDocument(c.ctx, "rules", value))
	c.waitUntil(func(t *assert.CollectT) {
		for _, node := range c.nodes {
			actual, _ := node.GetDocument("rules")
			assert.True(t, bytes.Equal(value, actual), "node %d", node.LocalNode())
		}
	})
}

func TestDeltaSourcesFormATreeOfLiveNodes(t *testing.T) {
	catalog := &metadata.Catalog{Nodes: map[topology.NodeID]metadata.Node{}}
	for id := topology.NodeID(1); id <= 1000; id++ {
		catalog.Nodes[id] = metadata.Node{ID: id, Alive: id != 7}
	}
	childCounts := map[topology.NodeID]int{}
	for id := range catalog.Nodes {
		childCounts[chooseDeltaSource(catalog, id, 0)]++
		require.Less(t, chooseDeltaSource(catalog, id, 1), id)
		require.Zero(t, chooseDeltaSource(catalog, id, 2))
	}
	require.Equal(t, []int{15, 16, 32, 0}, []int{childCounts[0], childCounts[1], childCounts[6], childCounts[7]})
}
