package ingest

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/budget"
	"panedb/internal/ingest/otlp/otlptest"
	"panedb/internal/tenant"
)

func TestDeltasOfOneTenantRefuseNoneOfAnother(t *testing.T) {
	cluster := startCluster(t, clusterOptions{nodeCount: 3, partitionCount: 2, memory: budget.New(1 << 20)})
	cluster.closeEpoch(testNow - 30_000)
	sendDeltas := func(node *testNode, name string, offset, count int64) int {
		var points []otlptest.Point
		for index := range count {
			points = append(points, otlptest.Stream{Name: "orders", Kind: otlptest.DeltaSum}.NewPoint(testNow+offset+index, 1))
		}
		return sendRequest(func(writer http.ResponseWriter, request *http.Request) {
			node.service.ServeOTLP(writer, request.WithContext(tenant.NewContext(request.Context(), tenant.MustParse(name))))
		}, otlptest.MarshalRequest(points...), "Content-Type", protobufMediaType).Code
	}
	require.Equal(t, http.StatusOK, sendDeltas(cluster.nodes[0], "large", 0, 20_000))
	cluster.waitUntilApplied()
	for index, node := range cluster.nodes {
		require.Equal(t, http.StatusServiceUnavailable, sendDeltas(node, "large", 30_000, 1))
		require.Equal(t, http.StatusOK, sendDeltas(node, "small", int64(index)*100, 100))
	}
}
