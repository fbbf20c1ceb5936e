package allocation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/topology"
)

// roleTotals counts nodes, and their partitions' replicas and leaders.
type roleTotals struct{ nodeCount, replicaCount, leaderCount int }

func countByRole(cluster *Cluster, role topology.Role) (totals roleTotals) {
	for _, node := range cluster.Nodes {
		if node.Role == role {
			totals.nodeCount++
		}
	}
	for _, group := range cluster.Groups[1:] {
		for _, id := range group.Replicas {
			if cluster.Nodes[id-1].Role == role {
				totals.replicaCount++
			}
		}
		if cluster.Nodes[group.Leader-1].Role == role {
			totals.leaderCount++
		}
	}
	return totals
}

func sendRequestsTo(cluster *Cluster, nodeCount int) {
	for index := range cluster.Nodes {
		cluster.Nodes[index].TakesRequests = index < nodeCount
	}
}

func TestDedicatedNodesOfAThousandHoldNoPartition(t *testing.T) {
	cluster := newCluster(1000, 3, 1000)
	sendRequestsTo(cluster, 64)
	converge(t, cluster)
	require.Equal(t, roleTotals{nodeCount: 5}, countByRole(cluster, topology.RoleMetadata))
	require.Equal(t, roleTotals{nodeCount: 32}, countByRole(cluster, topology.RoleOwner))
	require.Equal(t, roleTotals{nodeCount: 64}, countByRole(cluster, topology.RoleGateway))

	// The roles of dead nodes pass to others, and no other role changes.
	voter := cluster.Groups[0].Replicas[1]
	require.Equal(t, topology.RoleOwner, cluster.Nodes[999].Role)
	cluster.Nodes[voter-1].UnreachableFor, cluster.Nodes[999].UnreachableFor = time.Hour, time.Hour
	require.Len(t, ComputePlan(*cluster).Roles, 2)
	converge(t, cluster)
	require.Equal(t, roleTotals{nodeCount: 5}, countByRole(cluster, topology.RoleMetadata))
	require.Equal(t, roleTotals{nodeCount: 32}, countByRole(cluster, topology.RoleOwner))
	require.Equal(t, topology.RoleStorage, cluster.Nodes[voter-1].Role)
}

func TestRolesAddLittleLoadToTheOtherNodes(t *testing.T) {
	for _, zoneCount := range []int{1, 3, 20} {
		cluster := newCluster(enableRolesSize-1, zoneCount, 640)
		require.Equal(t, enableRolesSize-1, countByRole(cluster, topology.RoleAny).nodeCount)
		addNodes(cluster, 1, zoneCount)
		sendRequestsTo(cluster, 25)
		converge(t, cluster)
		require.Equal(t, enableRolesSize/gatewayShareDivisor, countByRole(cluster, topology.RoleGateway).nodeCount)
		require.Equal(t, 640, countByRole(cluster, topology.RoleStorage).leaderCount)
		replicas, _ := getImbalance(cluster, enableRolesSize)
		require.Less(t, replicas, 1.25)

		for index := range enableRolesSize - disableRolesSize + 1 {
			cluster.Nodes[index].Draining = true
		}
		converge(t, cluster)
		require.Equal(t, enableRolesSize, countByRole(cluster, topology.RoleAny).nodeCount)
	}
}

func TestHoldersOfAHugeExporterLeadNothingElse(t *testing.T) {
	cluster := newCluster(1000, 3, 1000)
	for index := range cluster.Groups {
		cluster.Groups[index].Load = 26_000
	}
	cluster.Groups[7].Load, cluster.IsLoadChanging = 4_000_000, true
	require.Zero(t, converge(t, cluster))
	for index, group := range cluster.Groups {
		if index != 7 {
			require.NotContains(t, cluster.Groups[7].Replicas, group.Leader, "group %d", index)
		}
	}
}

// After a restart the counts of active series start at 0, so the load changes for most of a minute.
func TestLeadersAreEvenAfterOnePlanWhileTheLoadChanges(t *testing.T) {
	cluster := newCluster(3, 1, 64)
	cluster.IsLoadChanging = true
	for index := range cluster.Groups {
		cluster.Groups[index].Leader = topology.NodeID(2 + index%2)
	}
	for _, transfer := range ComputePlan(*cluster).Transfers {
		cluster.Groups[transfer.Group].Leader = transfer.To
	}
	_, leaderImbalance := getImbalance(cluster, 3)
	require.Less(t, leaderImbalance, 1+balanceTolerance)
}

func TestLeadersOfThreeNodesBalanceAroundAHugeExporter(t *testing.T) {
	cluster := newCluster(3, 1, 64)
	for index := range cluster.Groups {
		cluster.Groups[index].Load = 400_000
	}
	cluster.Groups[7].Load += 4_000_000
	converge(t, cluster)
	_, leaders := getImbalance(cluster, 3)
	require.Less(t, leaders, 1.1)
}
