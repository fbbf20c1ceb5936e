package allocation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"panedb/internal/topology"
)

// Readiness and `panedb status` wait until ListShortZones is empty, so the planner must reach that state.
func TestGroupsAreSpreadAfterJoinsDrainsAndFailures(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		cluster := newCluster(rapid.IntRange(6, enableRolesSize+8).Draw(t, "nodeCount"), rapid.IntRange(1, 3).Draw(t, "zoneCount"), rapid.IntRange(1, 40).Draw(t, "partitionCount"))
		cluster.ReplicaCount = rapid.SampledFrom([]int{3, 5}).Draw(t, "replicaCount")
		for index := range cluster.Groups {
			cluster.Groups[index].Load, cluster.Groups[index].DiskBytes = rapid.Float64Range(0, 1e6).Draw(t, "load"), rapid.Float64Range(0, 1e11).Draw(t, "diskBytes")
		}
		for range rapid.IntRange(0, 5).Draw(t, "joinerCount") {
			addNodes(cluster, 1, 1)
			joiner := &cluster.Nodes[len(cluster.Nodes)-1]
			joiner.Zone, joiner.TakesRequests = fmt.Sprint(rapid.IntRange(0, 4).Draw(t, "zone")), rapid.Bool().Draw(t, "takesRequests")
		}
		converge(t, cluster)
		nodeIndexes := rapid.IntRange(0, len(cluster.Nodes)-1)
		cluster.Nodes[nodeIndexes.Draw(t, "drainingIndex")].Draining = rapid.Bool().Draw(t, "isDraining")
		cluster.Nodes[nodeIndexes.Draw(t, "stoppedIndex")].UnreachableFor = rapid.SampledFrom([]time.Duration{0, time.Minute, time.Hour}).Draw(t, "downtime")
		converge(t, cluster)

		receivers, receiverCount := ZoneCounts{}, 0
		for _, node := range cluster.Nodes {
			if !node.Draining && node.UnreachableFor == 0 {
				receivers[node.Zone]++
				receiverCount++
			}
		}
		for index, group := range cluster.Groups {
			replicas := countReplicasByZone(cluster, group)
			for _, id := range group.Replicas {
				require.False(t, cluster.Nodes[id-1].Draining && receiverCount >= max(cluster.ReplicaCount, len(group.Replicas)), "group %d stays on draining node %d", index, id)
			}
			if !slices.ContainsFunc(group.Replicas, func(id topology.NodeID) bool { return cluster.Nodes[id-1].UnreachableFor > 0 }) {
				require.Empty(t, receivers.ListShortZones(replicas, len(group.Desired)), "group %d has replicas %v on nodes %v", index, replicas, receivers)
			}
		}
	})
}

func TestSmallZoneOfOwnersGetsAMetadataVoter(t *testing.T) {
	cluster := newCluster(enableRolesSize-2, 2, 16)
	addNodes(cluster, 3, 1)
	for index := enableRolesSize - 2; index < len(cluster.Nodes); index++ {
		cluster.Nodes[index].Zone = "small"
	}
	converge(t, cluster)
	require.Equal(t, ZoneCounts{"0": 2, "1": 2, "small": 1}, countReplicasByZone(cluster, cluster.Groups[0]))
}
