package allocation

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func countReplicasByZone(cluster *Cluster, group Group) ZoneCounts {
	replicas := ZoneCounts{}
	for _, id := range group.Replicas {
		replicas[cluster.Nodes[id-1].Zone]++
	}
	return replicas
}

// Readiness and the status wait for ListShortZones to be empty, so the plans must always get there.
func TestPlansSpreadEveryGroupOverUnevenZones(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		cluster, nodes := newCluster(rapid.IntRange(3, 80).Draw(t, "nodes"), 1, 16), ZoneCounts{}
		for index := range cluster.Nodes {
			cluster.Nodes[index].Zone = rapid.SampledFrom([]string{"a", "a", "a", "b", "c", "d"}).Draw(t, "zone")
			nodes[cluster.Nodes[index].Zone]++
		}
		converge(t, cluster)
		for _, group := range cluster.Groups {
			replicas := countReplicasByZone(cluster, group)
			require.Empty(t, nodes.ListShortZones(replicas, len(group.Replicas)))
			if len(nodes) >= 3 {
				require.Less(t, 2*slices.Max(slices.Collect(maps.Values(replicas))), len(group.Replicas), "a zone has a majority")
			}
		}
	})
}
