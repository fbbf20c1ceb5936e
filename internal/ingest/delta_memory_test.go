package ingest

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/budget"
	"panedb/internal/ingest/otlp/otlptest"
	"panedb/internal/tenant"
	"panedb/internal/topology"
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

// Each request repeats a series, so it must stay by itself. Only the first has a column of senders.
func TestRoundCombinesNoDeltasWithDifferentColumns(t *testing.T) {
	cluster := startClusterOfForwarders(t, 1)
	node := cluster.nodes[0]
	newWrite := func(name, query string, offset int64) func() {
		stream := otlptest.Stream{Name: name, Kind: otlptest.DeltaSum}
		body := otlptest.MarshalRequest(stream.NewPoint(testNow+offset, 1), stream.NewPoint(testNow+offset+1000, 1))
		return func() {
			assert.Equal(t, http.StatusOK, sendRequest(func(writer http.ResponseWriter, request *http.Request) {
				request.URL.RawQuery = query
				node.service.ServeOTLP(writer, request.WithContext(tenant.NewContext(request.Context(), tenant.MustParse("a"))))
			}, body, "Content-Type", protobufMediaType).Code)
		}
	}
	newWrite("paired", "extra_label=__replica__=a", 0)()
	newWrite("sole", "", 0)()
	node.startRound(t, newWrite("paired", "extra_label=__replica__=a", 2000), newWrite("sole", "", 2000)).Wait()
}

// This is an expected failure: the deltas become two samples, so the correct status is 200.
func TestMergedDeltasFillTheMemoryOfUnmergedOnes(t *testing.T) {
	cluster, change := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1, memory: budget.New(1 << 20)}), listRemovals("customer")["removal"]
	cluster.closeEpoch(testNow - 30_000)
	points, node := listCustomerDeltas(20_000, 1), cluster.nodes[0]
	require.Empty(t, change.sendPoints(node, points...))
	next := otlptest.MarshalRequest(points[0].NewPoint(testNow+15_000, 1))
	require.Equal(t, http.StatusServiceUnavailable, change.sendRequest(node, node.service.ServeOTLP, next, "Content-Type", protobufMediaType).Code)
}

func TestOwnershipsOfOneTenantLeaveRoomForTheSeriesOfAnother(t *testing.T) {
	const seriesCount = 400
	cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1, memory: budget.New(1 << 20)})
	cluster.closeEpoch(testNow - 30_000)
	node := cluster.nodes[0]
	isSaved := func(name string, generation int) bool {
		var points []otlptest.Point
		for index := range seriesCount {
			points = append(points, otlptest.Stream{Name: "load", Attributes: otlptest.Attributes{"a": generation*seriesCount + index}}.NewPoint(testNow, 1))
		}
		reply := sendRequest(func(writer http.ResponseWriter, request *http.Request) {
			node.service.ServeOTLP(writer, request.WithContext(tenant.NewContext(request.Context(), tenant.MustParse(name))))
		}, otlptest.MarshalRequest(points...), "Content-Type", protobufMediaType)
		require.Equal(t, http.StatusOK, reply.Code)
		return !strings.Contains(reply.Body.String(), "too-many-series")
	}
	for generation := range 40 {
		isSaved("large", generation)
	}
	usedBytes, shareBytes := node.partitions.MeasureOwnerships()
	require.Less(t, usedBytes, shareBytes*3/2)
	require.Equal(t, []bool{false, true, true}, []bool{isSaved("large", 40), isSaved("large", 0), isSaved("small", 0)})
	cluster.closeEpoch(testNow + 2*topology.MaxLateness)
	usedBytes, _ = node.partitions.MeasureOwnerships()
	require.Less(t, usedBytes, shareBytes/10)
}

// measureChurnInShares sends new series with a removed label through all senders, and returns the memory of their ownerships.
func measureChurnInShares(t *testing.T, senders ...string) float64 {
	const seriesCount = 200
	memory := budget.New(1 << 20)
	cluster, change := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1, memory: memory}), listRemovals("customer")["removal"]
	cluster.closeEpoch(testNow - 30_000)
	node, freeBytes := cluster.nodes[0], memory.GetFreeBytes(budget.ClassWrite)
	for generation := range 50 {
		var points []otlptest.Point
		for _, sender := range senders {
			for index := range seriesCount {
				attributes := otlptest.Attributes{"a": generation*seriesCount + index, "customer": "c", "__replica__": sender}
				points = append(points, otlptest.Stream{Name: "load", Attributes: attributes}.NewPoint(testNow, 1))
			}
		}
		change.sendPoints(node, points...)
	}
	_, shareBytes := node.partitions.MeasureOwnerships()
	return float64(freeBytes-memory.GetFreeBytes(budget.ClassWrite)) / float64(shareBytes)
}

func TestChurnThroughSeveralSendersLeavesMemoryForWrites(t *testing.T) {
	// The budget has five shares. A lower use would refuse the constant series of replaced senders.
	for senders, expectedShares := range map[string]float64{"ab": 1.9, "abc": 2.1, "abcdefgh": 2.5} {
		require.InDelta(t, expectedShares, measureChurnInShares(t, strings.Split(senders, "")...), 0.1, senders)
	}
}
