package ingest

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/relabel"
	"github.com/stretchr/testify/require"

	"panedb/internal/ingest/otlp/otlptest"
	"panedb/internal/topology"
)

// listCustomerDeltas returns deltas of 1 with different starts, whose ends are spread over width milliseconds.
func listCustomerDeltas(count int, width int64) (points []otlptest.Point) {
	for index := range count {
		stream := otlptest.Stream{Name: "orders", Kind: otlptest.DeltaSum, Attributes: otlptest.Attributes{"customer": index}}
		point := stream.NewPoint(testNow+int64(index)%width, 1)
		point.Start -= int64(index) * 1e6
		points = append(points, point)
	}
	return points
}

func TestMergedDeltasCountOnceInAnyGrouping(t *testing.T) {
	for name, change := range listRemovals("customer") {
		for _, replicas := range [][]string{{""}, {"a", "b"}} {
			for _, width := range []int64{1, 40} {
				cluster, random, points := startClusterOfForwarders(t, 1), rand.New(rand.NewPCG(1, 2)), listCustomerDeltas(300, width)
				sendPoints := func(points []otlptest.Point) {
					sender := labelChange{append(slices.Clone(change.extraLabels), "__replica__="+drawElement(random, replicas...)), change.rules}
					require.Empty(t, sender.sendPoints(cluster.nodes[0], points...), name)
				}
				sendPoints(points[:100])
				for _, length := range []int{150, 70, 3} {
					random.Shuffle(len(points), func(left, right int) { points[left], points[right] = points[right], points[left] })
					for chunk := range slices.Chunk(points, length) {
						sendPoints(slices.Concat(chunk, chunk[:1]))
					}
				}
				require.EqualValues(t, 300, cluster.sumValues("orders"), name)
				cluster.closeEpoch(testNow + 2*topology.MaxLateness)
				sendPoints(points[:77])
			}
		}
	}
}

func TestExportThatIsSplitBetweenReplicasLosesNoDelta(t *testing.T) {
	cluster, points := startClusterOfForwarders(t, 1), listCustomerDeltas(2000, 1)
	for index := range points {
		points[index].Start = points[0].Start
	}
	for replica, half := range map[string][]otlptest.Point{"a": points[:1000], "b": points[1000:]} {
		require.Empty(t, labelChange{extraLabels: []string{"customer=", "__replica__=" + replica}}.sendPoints(cluster.nodes[0], half...))
	}
	require.EqualValues(t, len(points), cluster.sumValues("orders"))
}

// About three pairs of these identities have equal tags.
func TestVeryManyMergedDeltasAddUp(t *testing.T) {
	cluster, points := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1}), listCustomerDeltas(150_000, 1)
	for range 2 {
		require.Empty(t, listRemovals("customer")["removal"].sendPoints(cluster.nodes[0], points...))
	}
	require.EqualValues(t, len(points), cluster.sumValues("orders"))
}

// As above, but no request has both deltas of such a pair.
func TestVeryManyMergedDeltasOfSeveralRequestsAddUp(t *testing.T) {
	cluster, points := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1}), listCustomerDeltas(150_000, 1)
	for _, length := range []int{10_000, 7000} {
		for chunk := range slices.Chunk(points, length) {
			require.Empty(t, listRemovals("customer")["removal"].sendPoints(cluster.nodes[0], chunk...))
		}
	}
	require.EqualValues(t, len(points), cluster.sumValues("orders"))
}

func TestMergedDeltasOfManyAlignedRequestsAddUp(t *testing.T) {
	for _, replicas := range [][]string{{""}, {"a", "b"}} {
		cluster, points := startClusterOfForwarders(t, 1), listCustomerDeltas(200, 1)
		for _, replica := range slices.Concat(replicas, replicas[:1]) {
			for _, point := range points {
				require.Empty(t, labelChange{extraLabels: []string{"customer=", "__replica__=" + replica}}.sendPoints(cluster.nodes[0], point))
			}
			slices.Reverse(points)
		}
		require.EqualValues(t, len(points), cluster.sumValues("orders"))
	}
}

func TestUpgradeToVersion8KeepsTheIdentitiesOfDeltas(t *testing.T) {
	for _, count := range []int{3, 30} {
		cluster, change, points := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1}), listRemovals("customer")["removal"], listCustomerDeltas(2*count, 1)
		for _, version := range []topology.ClusterVersion{topology.ClusterVersion7, topology.ClusterVersion8, topology.ClusterVersion7} {
			if cluster.layout.ClusterVersion = version; version == topology.ClusterVersion8 {
				require.Empty(t, change.sendPoints(cluster.nodes[0], points[count:]...))
			}
			require.Empty(t, change.sendPoints(cluster.nodes[0], points[:count]...))
		}
		require.Empty(t, change.sendPoints(cluster.nodes[0], points...))
		require.EqualValues(t, len(points), cluster.sumValues("orders"))
	}
}

func TestUpgradeKeepsTheIdentityOfASumOfMergedDeltas(t *testing.T) {
	cluster, change := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1}), listRemovals("customer")["removal"]
	cluster.layout.ClusterVersion, cluster.layout.FoundingVersion = topology.ClusterVersion6, topology.ClusterVersion6
	points := listCustomerDeltas(30, 1)
	for index := range points {
		points[index].Start = points[0].Start
	}
	require.Empty(t, change.sendPoints(cluster.nodes[0], points...))
	cluster.layout.ClusterVersion = topology.ClusterVersion7
	cluster.documents.values[topology.MergeSwitchDocument] = fmt.Append(nil, testNow+1)
	require.Empty(t, change.sendPoints(cluster.nodes[0], points...))
	require.Equal(t, []float64{30}, cluster.listValues("orders"))
}

// listReplicaRules turns the label source into the replica label, and removes it and the labels of pods.
func listReplicaRules(source model.LabelName) []*relabel.Config {
	rule := relabel.DefaultRelabelConfig
	rule.SourceLabels, rule.TargetLabel, rule.NameValidationScheme = model.LabelNames{source}, "__replica__", model.UTF8Validation
	return append([]*relabel.Config{&rule}, listRemovals(string(source), "otel_resource_hash", "k8s_pod_name")["labeldrop"].rules...)
}

func TestPointAttributeThatNamesAReplicaDoublesNoDelta(t *testing.T) {
	for _, usesRule := range []bool{false, true} {
		cluster := startClusterOfForwarders(t, 1)
		for _, replica := range []string{"a", "b"} {
			attribute, change := "host.name", labelChange{extraLabels: []string{"host_name=", "__replica__=" + replica}}
			if usesRule {
				attribute, change = "gateway", labelChange{rules: listReplicaRules("gateway")}
			}
			stream := otlptest.Stream{Name: "orders", Kind: otlptest.DeltaSum, Attributes: otlptest.Attributes{attribute: "gateway-" + replica}}
			require.Empty(t, change.sendPoints(cluster.nodes[0], stream.NewPoint(testNow, 1)))
		}
		require.Equal(t, []float64{1}, cluster.listValues("orders"))
	}
}

func TestRuleThatSetsAReplicaLabelMergesNoCounters(t *testing.T) {
	cluster, change := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1}), labelChange{rules: listReplicaRules("gateway")}
	for index, pod := range []string{"x", "y"} {
		stream := newPodStream("requests", otlptest.CumulativeSum, pod)
		stream.Attributes = otlptest.Attributes{"gateway": "a"}
		require.Equal(t, index == 1, change.sendPoints(cluster.nodes[0], stream.NewPoint(testNow+int64(index)*500, 1)) != "")
	}
}

func TestHistogramsThatShareOneValueAreNoCopies(t *testing.T) {
	cluster := startClusterOfForwarders(t, 1)
	for index, replica := range []string{"a", "b"} {
		point := newPodStream("latency", otlptest.DeltaHistogram, replica).NewPoint(testNow, float64(index))
		point.Count = 5
		require.Empty(t, labelChange{extraLabels: []string{"k8s_pod_name=", "otel_resource_hash=", "__replica__=" + replica}}.sendPoints(cluster.nodes[0], point))
	}
	require.Equal(t, []float64{5, 5}, cluster.listValues("latency_count"))
}

func TestRestartedGatewayWithAReplicaRuleContinuesItsStreams(t *testing.T) {
	cluster, change := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1}), labelChange{rules: listReplicaRules("host_name")}
	for index := range int64(2) {
		point := otlptest.Stream{Resource: otlptest.Attributes{"host.name": "gateway", "k8s.pod.uid": fmt.Sprint("uid-", index)}, Name: "m"}.NewPoint(testNow+index*15_000, 1)
		point.Start = (testNow - 3_600_000) * 1e6
		require.Empty(t, change.sendPoints(cluster.nodes[0], point))
	}
}

func TestSumsOfMergedHistogramsHaveBoundedBuckets(t *testing.T) {
	const userCount, bucketCount = 40, 500
	var points []string
	for user := range userCount {
		points = append(points, fmt.Sprintf(`{%s, "timeUnixNano": "%d", "count": "%d", "sum": 1, "scale": 8, "positive": {"offset": %d, "bucketCounts": [1%s]}}`,
			formatAttributes("user", fmt.Sprint(user)), testNow*1e6, bucketCount, -user*bucketCount, strings.Repeat(",1", bucketCount-1)))
	}
	export := fmt.Sprintf(`{"scopeMetrics": [{"metrics": [{"name": "latency", "exponentialHistogram": {"aggregationTemporality": 1, "dataPoints": [%s]}}]}]}`, strings.Join(points, ","))
	cluster, total := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1}), 0.0
	listRemovals("user")["removal"].saveExports(cluster.nodes[0], export, export)
	for _, sample := range cluster.listSamplesOf("latency") {
		require.LessOrEqual(t, len(sample.Histogram.PositiveBuckets), 4096)
		total += sample.Histogram.Count
	}
	require.EqualValues(t, userCount*bucketCount, total)
}
