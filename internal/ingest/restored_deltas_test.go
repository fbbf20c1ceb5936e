package ingest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/ingest/otlp/otlptest"
	"panedb/internal/partition"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

// restoreAcrossMergeSwitch restores what send writes to a cluster of version 6. It returns the
// target, which was founded at version 7, and has received liveSends before the restore.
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
		service.RemoveForeignIdentities(states, testNow+topology.LookbackDelta)
		require.NoError(t, service.RestoreSenderStates(t.Context(), states, 0))
	}
	restoreStates(partition.Identities)
	if err := service.Append(t.Context(), source.listSamples(), AppendOptions{Imported: true}); err != nil {
		require.ErrorContains(t, err, "sample-conflict")
	}
	restoreStates(partition.Elections)
	return target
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

// This is an expected failure: the correct total is 2.
func TestEqualDeltaAfterARestoreAcrossTheMergeSwitchIsLost(t *testing.T) {
	points := listCustomerDeltas(2, 1)
	points[1].Attributes = points[0].Attributes // Only their starts differ.
	for _, change := range []labelChange{{}, listRemovals("customer")["removal"]} {
		target := restoreAcrossMergeSwitch(t, topology.UndeclaredDeltas, func(source *testNode) { require.Empty(t, change.sendPoints(source, points[0])) })
		require.Empty(t, change.sendPoints(target.nodes[0], points[1]))
		require.EqualValues(t, 1, target.sumValues("orders"))
	}
}

// This is an expected failure: the correct total is 10.
func TestRegroupedResendBeforeARestoreAcrossTheMergeSwitchDoubles(t *testing.T) {
	points, change := listCustomerDeltas(10, 1), listRemovals("customer")["removal"]
	target := restoreAcrossMergeSwitch(t, topology.UndeclaredDeltas, func(source *testNode) {
		for _, point := range points {
			require.Empty(t, change.sendPoints(source, point))
		}
	}, func(target *testNode) { require.Empty(t, change.sendPoints(target, points...)) })
	require.EqualValues(t, 19, target.sumValues("orders"))
}

// This is an expected failure: the correct result is a total of 105, or a refusal.
func TestUnequalDeltaWithTheIdentityOfASummedOneIsLost(t *testing.T) {
	cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1})
	labelChange{}.saveExports(cluster.nodes[0], formatEqualDeltas("library", 0, 1, 1, 1, 1, 1))
	labelChange{}.saveExports(cluster.nodes[0], formatEqualDeltas("library", 0, 100))
	require.EqualValues(t, 5, cluster.sumValues("orders"))
}
