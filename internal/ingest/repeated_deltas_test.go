package ingest

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/ingest/otlp/otlptest"
	"panedb/internal/partition"
	"panedb/internal/store"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

const statsdScope = "github.com/open-telemetry/opentelemetry-collector-contrib/receiver/statsdreceiver"

// formatEqualDeltas returns a ResourceMetrics with one Metric message, whose deltas differ only in their values.
func formatEqualDeltas(scope string, offset int64, values ...int) string {
	var points []string
	for _, value := range values {
		points = append(points, fmt.Sprintf(`{"startTimeUnixNano": "%d", "timeUnixNano": "%d", "asInt": "%d"}`, (testNow+offset-5000)*1e6, (testNow+offset)*1e6, value))
	}
	return fmt.Sprintf(`{"scopeMetrics": [{"scope": {"name": %q}, "metrics": [{"name": "orders", "sum": {"aggregationTemporality": 1, "dataPoints": [%s]}}]}]}`,
		scope, strings.Join(points, ","))
}

func formatRequest(exports ...string) []byte {
	return []byte(`{"resourceMetrics": [` + strings.Join(exports, ",") + `]}`)
}

// saveExports requires a full success.
func (c labelChange) saveExports(node *testNode, exports ...string) {
	reply := c.sendRequest(node, node.service.ServeOTLP, formatRequest(exports...), "Content-Type", "application/json")
	require.Equal(node.cluster.t, http.StatusOK, reply.Code, reply.Body.String())
	require.Equal(node.cluster.t, "{}", reply.Body.String())
}

func (c *testCluster) sumValues(name string) (sum float64) {
	for _, value := range c.listValues(name) {
		sum += value
	}
	return sum
}

func TestDeltasOfStatsDClientsAddUp(t *testing.T) {
	cluster, expected := startCluster(t, clusterOptions{nodeCount: 3, partitionCount: 1}), 0
	for index, values := range [][]int{{20, 20, 20}, {1, 2, 2, 3}, slices.Repeat([]int{1, 7}, 100)} {
		var exports []string
		for _, value := range values {
			exports, expected = append(exports, formatEqualDeltas(statsdScope, int64(index)*5000, value)), expected+value
		}
		for _, node := range cluster.nodes {
			labelChange{}.saveExports(node, exports...)
			slices.Reverse(exports)
		}
	}
	require.EqualValues(t, expected, cluster.sumValues("orders"))
}

// Each client has a request of its own, as without a batch processor. Only the counts of their histograms are equal.
func TestUnequalDeltasOfStatsDClientsAddUpAcrossRequests(t *testing.T) {
	cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1})
	for _, sum := range []float64{3, 5, 3} {
		point := otlptest.Stream{Name: "latency", Kind: otlptest.DeltaHistogram, Scope: otlptest.Scope{Name: statsdScope}}.NewPoint(testNow, sum)
		point.Count = 1
		cluster.nodes[0].savePoints(point)
	}
	require.Equal(t, []float64{3, 5}, cluster.listValues("latency_sum"))
	require.Equal(t, []float64{1, 1}, cluster.listValues("latency_count"))
}

func TestEqualDeltasOfOneMetricAddUpButABatchedRetryDoesNot(t *testing.T) {
	for _, count := range []int{1, 3, 40} {
		for _, change := range []labelChange{{}, {extraLabels: []string{"otel_scope_name="}}} {
			cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1})
			export := formatEqualDeltas("library", 0, slices.Repeat([]int{20}, count)...)
			change.saveExports(cluster.nodes[0], export, export)
			change.saveExports(cluster.nodes[0], export)
			require.EqualValues(t, 20*count, cluster.sumValues("orders"))
		}
	}
}

func TestPairCountsTheDeltasOfEachStatsDClientOnce(t *testing.T) {
	for _, mode := range []topology.ReplicaDeltas{topology.UndeclaredDeltas, topology.ForwardedDeltas, topology.IndependentDeltas} {
		cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1})
		cluster.nodes[0].service.config.GetReplicaDeltas = func() topology.ReplicaDeltas { return mode }
		for index := range int64(4) {
			export := formatEqualDeltas(statsdScope, index*5000, 20)
			for _, replica := range []string{"a", "b"} {
				labelChange{extraLabels: []string{"__replica__=" + replica}}.saveExports(cluster.nodes[0], export, export, export)
			}
		}
		require.EqualValues(t, 4*60, cluster.sumValues("orders"), mode)
	}
}

// An earlier release has saved the first delta of the export at offset 0, under an identity without its value.
func TestUpgradeKeepsTheIdentityOfAResentStatsDDelta(t *testing.T) {
	cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1})
	cluster.layout.ClusterVersion, cluster.layout.FoundingVersion = topology.ClusterVersion6, topology.ClusterVersion6
	saveExport := func(offset int64) {
		export := formatEqualDeltas(statsdScope, offset, 20)
		labelChange{}.saveExports(cluster.nodes[0], export, export)
	}
	saveExport(0)
	cluster.layout.ClusterVersion = topology.ClusterVersion7
	cluster.documents.values[topology.MergeSwitchDocument] = fmt.Append(nil, testNow+60_000)
	saveExport(0)
	saveExport(60_000)
	require.Equal(t, []float64{20, 20, 20}, cluster.listValues("orders"))
}

func TestSplitResendDoublesNoDeltaOfOneMetric(t *testing.T) {
	for _, values := range [][]int{{1, 20, 300, 4000}, {1, 20, 20, 1, 20, 20, 20, 1}} {
		var totals []float64
		for _, parts := range [][][]int{{values}, {values, values[:2], values[2:]}} {
			cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1})
			for index, part := range parts {
				reply := sendRequest(cluster.nodes[0].service.ServeOTLP, formatRequest(formatEqualDeltas("library", 0, part...)), "Content-Type", "application/json")
				require.True(t, index > 0 || strings.Contains(reply.Body.String(), "sample-conflict"), reply.Body.String())
			}
			totals = append(totals, cluster.sumValues("orders"))
		}
		require.Equal(t, totals[0], totals[1])
	}
}

func TestRestoreFromBeforeTheMergeSwitchDoublesNoDelta(t *testing.T) {
	source, target := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1}), startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1})
	source.layout.ClusterVersion, source.layout.FoundingVersion = topology.ClusterVersion6, topology.ClusterVersion6
	export := formatEqualDeltas(statsdScope, 0, 20)
	labelChange{}.saveExports(source.nodes[0], export)
	labelChange{}.saveExports(target.nodes[0], export)
	local, err := source.nodes[0].partitions.Get(0)
	require.NoError(t, err)
	encoded := local.ExportSenderStates(partition.Identities, source.nodes[0].listSeriesIDs(t))[0]
	samples, service := source.listSamples(), target.nodes[0].service
	service.config.GetReplicaDeltas = func() topology.ReplicaDeltas { return topology.UndeclaredDeltas }
	states := []SenderState{{samples[0].Labels, encoded}}
	service.ConvertForeignIdentities(states, 0, testNow+1)
	require.NoError(t, service.RestoreSenderStates(t.Context(), states, 0))
	require.NoError(t, service.Append(t.Context(), samples, AppendOptions{Imported: true}))
	labelChange{}.saveExports(target.nodes[0], export)
	require.Equal(t, []float64{20}, target.listValues("orders"))
}

func (n *testNode) listSeriesIDs(t *testing.T) []store.SeriesID {
	reader, err := n.partitions.OpenCurrentReader(0, tenant.Anonymous)
	require.NoError(t, err)
	defer reader.Close()
	return reader.Select(nil, 0, testNow+topology.MaxLateness)
}
