package ingest

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/ingest/otlp/otlptest"
	"panedb/internal/partition"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

// restoreAcrossMergeSwitch restores what send writes to a cluster of version 6. It returns the
// target, which has no merge switch, and has received liveSends before the restore.
func restoreAcrossMergeSwitch(t *testing.T, mode topology.ReplicaDeltas, send func(source *testNode), liveSends ...func(target *testNode)) *testCluster {
	source, target := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1}), startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1})
	source.layout.ClusterVersion, source.layout.FoundingVersion = topology.ClusterVersion6, topology.ClusterVersion6
	for _, cluster := range []*testCluster{source, target} {
		cluster.nodes[0].service.config.GetReplicaDeltas = func() topology.ReplicaDeltas { return mode }
	}
	send(source.nodes[0])
	for _, sendLive := range liveSends {
		sendLive(target.nodes[0])
	}
	restoreCluster(t, source, target, mode, testNow+topology.LookbackDelta)
	return target
}

func restoreCluster(t *testing.T, source, target *testCluster, mode topology.ReplicaDeltas, sourceMergeSwitch int64) {
	target.nodes[0].service.config.GetReplicaDeltas = func() topology.ReplicaDeltas { return mode }
	local, err := source.nodes[0].partitions.Get(0)
	require.NoError(t, err)
	reader, err := source.nodes[0].partitions.OpenCurrentReader(0, tenant.Anonymous)
	require.NoError(t, err)
	defer reader.Close()
	ids, service := source.nodes[0].listSeriesIDs(t), target.nodes[0].service
	restoreStates := func(part partition.StatePart) {
		var states []SenderState
		for index, encoded := range local.ExportSenderStates(part, ids) {
			if encoded != nil {
				states = append(states, SenderState{reader.Labels(ids[index]), encoded})
			}
		}
		service.ConvertForeignIdentities(states, 0, sourceMergeSwitch)
		require.NoError(t, service.RestoreSenderStates(t.Context(), states, 0))
	}
	restoreStates(partition.Identities)
	samples := source.listSamples()
	for range 2 {
		require.NoError(t, service.Append(t.Context(), samples, AppendOptions{Imported: true}))
	}
	restoreStates(partition.Elections)
}

func TestRestoreAcrossTheMergeSwitchKeepsTheIntervalsOfAPair(t *testing.T) {
	sendDeltas := func(node *testNode, replica string, offset int64) {
		for index := range int64(4) {
			point := otlptest.Stream{Name: "orders", Kind: otlptest.DeltaSum}.NewPoint(testNow+offset+index*15_000, 1)
			point.Start = (testNow + offset + (index-1)*15_000) * 1e6
			labelChange{extraLabels: []string{"__replica__=" + replica}}.sendPoints(node, point)
		}
	}
	for _, mode := range []topology.ReplicaDeltas{topology.UndeclaredDeltas, topology.IndependentDeltas} {
		target := restoreAcrossMergeSwitch(t, mode, func(source *testNode) { sendDeltas(source, "a", 0) })
		sendDeltas(target.nodes[0], "b", -7000)
		sendDeltas(target.nodes[0], "a", 0)
		require.EqualValues(t, 4, target.sumValues("orders"), mode)
	}
}

func TestRestoreAcrossTheMergeSwitchDoublesNoChangedDeltaOfAPair(t *testing.T) {
	for scope, removals := range map[string][]string{statsdScope: nil, "library": {"otel_scope_name="}} {
		send := func(node *testNode) {
			labelChange{extraLabels: append(removals, "__replica__=a")}.saveExports(node, formatEqualDeltas(scope, 0, 20))
		}
		target := restoreAcrossMergeSwitch(t, topology.ForwardedDeltas, send)
		send(target.nodes[0])
		require.Equal(t, []float64{20}, target.listValues("orders"), scope)
	}
}

func TestEqualDeltaBesideARestoreAcrossTheMergeSwitchAddsUp(t *testing.T) {
	points := listCustomerDeltas(2, 1)
	points[1].Attributes = points[0].Attributes // Only their starts differ.
	for _, change := range []labelChange{{}, listRemovals("customer")["removal"]} {
		sendPoint := func(index int) func(*testNode) {
			return func(node *testNode) { require.Empty(t, change.sendPoints(node, points[index])) }
		}
		for _, liveSends := range [][]func(*testNode){nil, {sendPoint(1)}} {
			target := restoreAcrossMergeSwitch(t, topology.UndeclaredDeltas, sendPoint(0), liveSends...)
			require.Empty(t, change.sendPoints(target.nodes[0], points...))
			require.EqualValues(t, 2, target.sumValues("orders"))
		}
	}
}

// The source has sums if the deltas have one interval, and a request has over four of them.
func TestDeltasOfBothSidesOfARestoreAcrossTheMergeSwitchCountOnce(t *testing.T) {
	for name, change := range listRemovals("customer") {
		for _, test := range []struct {
			hasOneInterval           bool
			sourceLength, liveLength int
		}{{false, 1, 10}, {false, 10, 1}, {true, 1, 10}, {true, 2, 3}, {true, 10, 10}, {true, 5, 5}} {
			points := listCustomerDeltas(10, 1)
			for index := range points {
				if points[index].Value = float64(int(1) << index); test.hasOneInterval {
					points[index].Start = points[0].Start
				}
			}
			sendChunks := func(length int) func(*testNode) {
				return func(node *testNode) {
					for chunk := range slices.Chunk(points, length) {
						require.Empty(t, change.sendPoints(node, chunk...), "%s %v", name, test)
					}
				}
			}
			for _, liveSends := range [][]func(*testNode){nil, {sendChunks(test.liveLength)}} {
				target := restoreAcrossMergeSwitch(t, topology.UndeclaredDeltas, sendChunks(test.sourceLength), liveSends...)
				sendChunks(test.liveLength)(target.nodes[0])
				require.EqualValues(t, 1023, target.sumValues("orders"), "%s %v", name, test)
			}
		}
	}
}

// The record of such a sum does not show its deltas.
func TestPartOfARestoredSumFromBeforeTheMergeSwitchConflicts(t *testing.T) {
	points, change := listCustomerDeltas(10, 1), listRemovals("customer")["removal"]
	for index := range points {
		points[index].Start = points[0].Start
	}
	target := restoreAcrossMergeSwitch(t, topology.UndeclaredDeltas, func(source *testNode) { require.Empty(t, change.sendPoints(source, points...)) })
	require.Contains(t, change.sendPoints(target.nodes[0], points[:3]...), "sample-conflict: 3 refused")
	require.EqualValues(t, 10, target.sumValues("orders"))
}

func TestUnequalDeltaWithTheIdentityOfASummedOneConflicts(t *testing.T) {
	cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1})
	labelChange{}.saveExports(cluster.nodes[0], formatEqualDeltas("library", 0, 1, 1, 1, 1, 1))
	for _, watermark := range []int64{testNow - 60_000, testNow + 2*topology.MaxLateness} {
		cluster.closeEpoch(watermark)
		body := formatRequest(formatEqualDeltas("library", 0, 100, 1, 1))
		require.Contains(t, sendRequest(cluster.nodes[0].service.ServeOTLP, body, "Content-Type", "application/json").Body.String(), ": 1 refused")
	}
}

// This is an expected failure: the correct total is 2.
func TestEqualMergedDeltaOfAPairAfterARestoreAcrossTheMergeSwitchIsLost(t *testing.T) {
	points, change := listCustomerDeltas(2, 1), labelChange{extraLabels: []string{"customer=", "__replica__=a"}}
	target := restoreAcrossMergeSwitch(t, topology.ForwardedDeltas, func(source *testNode) { require.Empty(t, change.sendPoints(source, points[0])) })
	require.Empty(t, change.sendPoints(target.nodes[0], points[1]))
	require.EqualValues(t, 1, target.sumValues("orders"))
}

func TestRestoreIntoAClusterBeforeItsMergeSwitchDoublesNoDelta(t *testing.T) {
	points := listCustomerDeltas(3, 1)
	for _, change := range []labelChange{{}, listRemovals("customer")["removal"]} {
		source, target := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1}), startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1})
		target.layout.FoundingVersion, target.documents.values[topology.MergeSwitchDocument] = topology.ClusterVersion6, fmt.Append(nil, testNow+1000)
		require.Empty(t, change.sendPoints(source.nodes[0], points...))
		require.Empty(t, change.sendPoints(target.nodes[0], points[:2]...))
		restoreCluster(t, source, target, topology.UndeclaredDeltas, 0)
		require.Empty(t, change.sendPoints(target.nodes[0], points...))
		require.EqualValues(t, 3, target.sumValues("orders"))
	}
}
