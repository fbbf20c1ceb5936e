package ingest

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The flood is one request of three commands, and has more families than the table holds. One node has no replica.
func TestEvictedMetadataIsSavedWhenResent(t *testing.T) {
	const floodCount = 2_500
	cluster := startCluster(t, clusterOptions{nodeCount: 4, partitionCount: 1})
	isSaved := func(family string) bool {
		families, err := cluster.nodes[0].service.ReadMetadata(t.Context(), family)
		require.NoError(t, err)
		return len(families[family]) > 0
	}
	sendText := func(node *testNode, text []byte) {
		requireReply(t, sendRequest(node.service.ServeTextImport, text), http.StatusNoContent, 0, 0)
	}
	for index, node := range cluster.nodes {
		sendText(node, fmt.Appendf(nil, "# HELP node%d Help.\n", index))
	}
	var flood []byte
	for index := range floodCount {
		flood = fmt.Appendf(flood, "# HELP flood%d %04000d\n", index, 0)
	}
	sendText(cluster.nodes[0], flood)
	require.True(t, isSaved(fmt.Sprint("flood", floodCount-1)))
	for index, node := range cluster.nodes {
		require.False(t, isSaved(fmt.Sprint("node", index)))
		// This waits until a local replica has applied the flood.
		if _, err := node.service.fetchMetadata(t.Context(), node.id, "none"); err != nil {
			node.service.metadataCache.fetchedAt = time.Now().Add(-generationsInterval)
		}
		sendText(node, fmt.Appendf(nil, "# HELP node%d Help.\n", index))
		require.True(t, isSaved(fmt.Sprint("node", index)))
	}
}
