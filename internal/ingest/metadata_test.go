package ingest

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/budget"
	"panedb/internal/partition"
	"panedb/internal/replica"
	"panedb/internal/tenant"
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

func TestMetadataThatAccompaniesSamplesOutlastsAnOutage(t *testing.T) {
	cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 2})
	node, instance := cluster.nodes[0], 0
	for cluster.layout.PartitionOfInstance(fmt.Append(nil, instance)) == partition.MetadataPartition {
		instance++
	}
	sendFamily := func(family string) {
		text := fmt.Appendf(nil, "# HELP %s Help.\n%[1]s{instance=\"%d\"} 1\n", family, instance)
		requireReply(t, sendRequest(node.service.ServeTextImport, text), http.StatusNoContent, 1, 0)
	}
	node.stalledGroup.Store(uint32(replica.PartitionGroup(partition.MetadataPartition)))
	sendFamily("first")
	droppedCount := node.droppedCount.Load()
	sendFamily("second")
	require.Equal(t, droppedCount, node.droppedCount.Load(), "only the first request waits for the partition")
	node.stalledGroup.Store(0)
	sendFamily("third")
	go node.service.RetryMetadata(t.Context())
	require.Eventually(t, node.service.pendingMetadata.isEmpty, waitTimeout, 10*time.Millisecond)
	families, err := node.service.ReadMetadata(t.Context(), "")
	require.NoError(t, err)
	require.Len(t, families, 3)
}

func TestMetadataOverTheShareOfAllTenantsIsRefused(t *testing.T) {
	cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1, memory: budget.New(200 << 20)})
	text := []byte("m 1\n")
	for index := range 1800 {
		text = fmt.Appendf(text, "# HELP flood%d %04000d\n", index, 0)
	}
	for index, status := range []int{204, 204, 204, 204, 400} {
		reply := sendRequest(func(writer http.ResponseWriter, request *http.Request) {
			cluster.nodes[0].service.ServeTextImport(writer, request.WithContext(tenant.NewContext(request.Context(), tenant.MustParse(fmt.Sprint("t", index)))))
		}, text)
		requireReply(t, reply, status, 1, 0)
		require.Equal(t, status == 400, strings.Contains(reply.Body.String(), "too-much-metadata"))
	}
	ctx, restored := tenant.NewContext(t.Context(), tenant.MustParse("restored")), make([]partition.MetricMetadata, 1800)
	for index := range restored {
		restored[index].Family, restored[index].Help = fmt.Sprint(index), strings.Repeat("x", 4000)
	}
	require.NoError(t, cluster.nodes[0].service.SaveMetadata(ctx, restored))
	families, err := cluster.nodes[0].service.ReadMetadata(ctx, "")
	require.NoError(t, err)
	require.Len(t, families, len(restored), "a restore is exempt")
}
