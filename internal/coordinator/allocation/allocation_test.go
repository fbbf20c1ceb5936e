package allocation

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"panedb/internal/topology"
)

func newCluster(nodeCount, zoneCount, partitionCount int) *Cluster {
	cluster := &Cluster{ReplicaCount: 3, ReplaceAfter: 10 * time.Minute}
	addNodes(cluster, nodeCount, zoneCount)
	assignments, roles := AssignInitial(cluster.Nodes, partitionCount, cluster.ReplicaCount)
	applyRoles(cluster, roles)
	for _, voters := range assignments {
		sorted := slices.Sorted(slices.Values(voters))
		cluster.Groups = append(cluster.Groups, Group{Replicas: sorted, Desired: sorted, Leader: voters[0], Load: 1000})
	}
	return cluster
}

func applyRoles(cluster *Cluster, roles []RoleChange) {
	for _, change := range roles {
		cluster.Nodes[change.Node-1].Role = change.Role
	}
}

func addNodes(cluster *Cluster, count, zoneCount int) {
	for range count {
		id := len(cluster.Nodes) + 1
		cluster.Nodes = append(cluster.Nodes, Node{ID: topology.NodeID(id), Zone: fmt.Sprint(id % zoneCount), CanLead: true})
	}
}

// converge applies plans, completing each move one plan later, and returns the number of moves.
func converge(t require.TestingT, cluster *Cluster) (moveCount int) {
	isUsable := func(id topology.NodeID) bool {
		return cluster.Nodes[id-1].UnreachableFor == 0 && !cluster.Nodes[id-1].Lost
	}
	for range 2000 {
		for index := range cluster.Groups {
			if group := &cluster.Groups[index]; !slices.Contains(group.Replicas, group.Leader) || !isUsable(group.Leader) {
				group.Leader = group.Replicas[slices.IndexFunc(group.Replicas, isUsable)]
			}
		}
		plan, isAtRest := ComputePlan(*cluster), true
		incoming := map[topology.NodeID]int{}
		for _, move := range plan.Moves {
			for _, id := range move.Desired {
				if !slices.Contains(cluster.Groups[move.Group].Replicas, id) {
					incoming[id]++
				}
			}
		}
		for index := range cluster.Groups {
			group := &cluster.Groups[index]
			for _, id := range group.Desired {
				if !slices.Contains(group.Replicas, id) {
					incoming[id]++
					require.LessOrEqual(t, incoming[id], maxRepairsPerNode)
				}
			}
			group.Replicas, isAtRest = group.Desired, isAtRest && slices.Equal(group.Replicas, group.Desired)
		}
		for _, move := range plan.Moves {
			cluster.Groups[move.Group].Desired = move.Desired
		}
		applyRoles(cluster, plan.Roles)
		for _, transfer := range plan.Transfers {
			cluster.Groups[transfer.Group].Leader = transfer.To
		}
		moveCount += len(plan.Moves)
		if isAtRest && len(plan.Roles)+len(plan.Moves)+len(plan.Transfers) == 0 {
			return moveCount
		}
	}
	require.Fail(t, "the plans do not converge")
	return 0
}

// getImbalance returns the highest replica and leader load of a node, relative to the mean.
func getImbalance(cluster *Cluster, nodeCount int) (replicas, leaders float64) {
	replicaLoads, leaderLoads, total := make([]float64, len(cluster.Nodes)+1), make([]float64, len(cluster.Nodes)+1), 0.0
	for _, group := range cluster.Groups[1:] {
		total += group.Load
		leaderLoads[group.Leader] += group.Load
		for _, id := range group.Replicas {
			replicaLoads[id] += group.Load
		}
	}
	mean := total / float64(nodeCount)
	return slices.Max(replicaLoads) / mean / 3, slices.Max(leaderLoads) / mean
}

func TestGrowAndShrink(t *testing.T) {
	for _, nodeCount := range []int{4, 6, 12, 40} {
		cluster := newCluster(3, 1, 64)
		require.Zero(t, converge(t, cluster))
		addNodes(cluster, nodeCount-3, 1)
		moveCount := converge(t, cluster)
		replicas, leaders := getImbalance(cluster, nodeCount)
		minMoveCount := 192 * (nodeCount - 3) / nodeCount
		t.Logf("3 to %d nodes: %d moves (%d needed), highest load %.2f, highest leader load %.2f", nodeCount, moveCount, minMoveCount, replicas, leaders)
		require.Less(t, replicas, 1.1)
		require.Less(t, leaders, 1.1+float64(nodeCount)/64)
		require.Less(t, moveCount, minMoveCount*12/10)

		for index := range nodeCount - 3 {
			cluster.Nodes[index].Draining = true
		}
		converge(t, cluster)
		last := topology.NodeID(nodeCount)
		for _, group := range cluster.Groups {
			require.Equal(t, []topology.NodeID{last - 2, last - 1, last}, group.Replicas)
		}
	}
}

func TestBalanceFollowsMeasuredLoad(t *testing.T) {
	cluster := newCluster(6, 3, 64)
	for index := range cluster.Groups {
		cluster.Groups[index].Load = 500_000
	}
	cluster.Groups[5].Load, cluster.Groups[9].Load = 4_000_000, 3_000_000
	converge(t, cluster)
	replicas, leaders := getImbalance(cluster, 6)
	require.Less(t, replicas, 1.1)
	require.Less(t, leaders, 1.2)
}

func TestUnreachableNodeKeepsItsReplicasUntilTheTimeout(t *testing.T) {
	cluster := newCluster(5, 1, 20)
	cluster.Nodes[4].UnreachableFor = 50 * time.Second
	require.Zero(t, converge(t, cluster))
	cluster.Nodes[4].UnreachableFor = 11 * time.Minute
	require.GreaterOrEqual(t, converge(t, cluster), 12)
	for _, group := range cluster.Groups {
		require.Len(t, group.Replicas, 3)
		require.NotContains(t, group.Replicas, topology.NodeID(5))
	}

	small := newCluster(3, 1, 20)
	small.Nodes[0].UnreachableFor = time.Hour
	require.Zero(t, converge(t, small), "with no spare node, the replicas wait for their node")
}

func TestMoveToAnUnreachableNodeIsCancelled(t *testing.T) {
	cluster := newCluster(3, 1, 1)
	addNodes(cluster, 1, 1)
	cluster.Groups[1].Desired, cluster.Nodes[3].UnreachableFor = []topology.NodeID{1, 2, 4}, abandonMoveAfter
	require.Equal(t, []Move{{Group: 1, Desired: []topology.NodeID{1, 2, 3}}}, ComputePlan(*cluster).Moves)
}

func TestRandomClustersConverge(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		zoneCount := rapid.IntRange(1, 4).Draw(t, "zones")
		cluster := newCluster(rapid.IntRange(1, 8).Draw(t, "founders"), rapid.IntRange(1, zoneCount).Draw(t, "foundingZones"), rapid.IntRange(1, 40).Draw(t, "partitions"))
		for index := range cluster.Groups {
			cluster.Groups[index].Load = rapid.Float64Range(0, 1e6).Draw(t, "load")
		}
		addNodes(cluster, rapid.IntRange(4, 10).Draw(t, "joiners"), zoneCount)
		converge(t, cluster)
		leaving := &cluster.Nodes[rapid.IntRange(0, len(cluster.Nodes)-1).Draw(t, "leaving")]
		leaving.Lost = rapid.Bool().Draw(t, "isLost")
		leaving.Draining = !leaving.Lost
		converge(t, cluster)

		availableZones := ZoneCounts{}
		for _, node := range cluster.Nodes {
			if node.ID != leaving.ID {
				availableZones[node.Zone]++
			}
		}
		for _, group := range cluster.Groups[1:] {
			zones := map[string]bool{}
			for _, id := range group.Replicas {
				zones[cluster.Nodes[id-1].Zone] = true
			}
			require.Len(t, group.Replicas, 3)
			require.NotContains(t, group.Replicas, leaving.ID)
			require.Len(t, zones, min(3, len(availableZones)))
		}
		// Beside two zones of one node each, the third would have three of five voters.
		zoneSizes := slices.Sorted(maps.Values(availableZones))
		hasFiveVoters := len(cluster.Nodes)-1 >= largeClusterSize && (len(zoneSizes) != 3 || zoneSizes[1] > 1)
		require.Len(t, cluster.Groups[0].Replicas, map[bool]int{false: 3, true: 5}[hasFiveVoters])
	})
}

func TestInitialPlacementOfALargeClusterIsBalanced(t *testing.T) {
	cluster := newCluster(999, 3, 9600)
	require.Zero(t, converge(t, cluster))
	replicas, _ := getImbalance(cluster, 999-5-maxOwnerCount)
	require.InDelta(t, 1, replicas, 0.01)
}

func BenchmarkPlanFor1000Nodes(b *testing.B) {
	cluster := newCluster(1000, 3, 3000)
	for index := range 20 {
		cluster.Nodes[3*index].UnreachableFor = time.Hour
	}
	for b.Loop() {
		ComputePlan(*cluster)
	}
}

func TestBusyClusterOnlyFillsUnderusedNodes(t *testing.T) {
	cluster := newCluster(40, 3, 120)
	for index := range cluster.Groups {
		cluster.Groups[index].Load = float64(500 + index*7919%1000)
	}
	require.NotEmpty(t, ComputePlan(*cluster).Moves)
	cluster.IsBusy = true
	require.Zero(t, converge(t, cluster))

	addNodes(cluster, 1, 3)
	moves := ComputePlan(*cluster).Moves
	require.Len(t, moves, maxRebalancesPerNode)
	for _, move := range moves {
		require.Contains(t, move.Desired, topology.NodeID(41))
	}
}

func TestDeadVoterIsDroppedFromAMoveInProgress(t *testing.T) {
	for name, dead := range map[string]Node{
		"lost":        {ID: 1, Lost: true},
		"unreachable": {ID: 1, UnreachableFor: time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newCluster(4, 1, 1)
			cluster.Nodes[0] = dead
			cluster.Groups[1] = Group{Replicas: []topology.NodeID{1, 2, 3}, Desired: []topology.NodeID{1, 2, 4}, Leader: 2}
			require.Contains(t, ComputePlan(*cluster).Moves, Move{Group: 1, Desired: []topology.NodeID{2, 3, 4}})
		})
	}
}

func TestLeadersFollowTheShedLevel(t *testing.T) {
	cluster := newCluster(3, 1, 64)
	for _, level := range []topology.ShedLevel{1, 2, 3, 0} {
		cluster.Nodes[0].ShedLevel = level
		require.Zero(t, converge(t, cluster))
		led := slices.DeleteFunc(slices.Clone(cluster.Groups[1:]), func(group Group) bool { return group.Leader != 1 })
		require.InDelta(t, 64*level.GetLeaderWeight()/(2+level.GetLeaderWeight()), len(led), 2)
	}
}

func TestCoordinatorOfFortyNodesLeadsAtMostOnePartition(t *testing.T) {
	cluster := newCluster(40, 3, 120)
	converge(t, cluster)
	led := slices.DeleteFunc(slices.Clone(cluster.Groups[1:]), func(group Group) bool { return group.Leader != cluster.Groups[0].Leader })
	require.LessOrEqual(t, len(led), 1)
}

func TestDrainKeepsTheReplicaCountAfterARemoval(t *testing.T) {
	cluster := newCluster(4, 1, 16)
	cluster.Nodes[2].Draining = true
	converge(t, cluster)
	cluster.Nodes[3].Lost = true
	converge(t, cluster)
	for _, group := range cluster.Groups {
		require.Equal(t, []topology.NodeID{1, 2, 3}, group.Replicas)
	}

	addNodes(cluster, 1, 1)
	converge(t, cluster)
	for _, group := range cluster.Groups {
		require.Equal(t, []topology.NodeID{1, 2, 5}, group.Replicas)
	}
}

func TestMovesAvoidANodeWithAStorageFault(t *testing.T) {
	cluster := newCluster(6, 1, 32)
	cluster.Nodes[4].Draining = true
	for _, move := range ComputePlan(*cluster).Moves {
		cluster.Groups[move.Group].Desired = move.Desired
	}
	isDestination := func(group Group) bool {
		return slices.Contains(group.Desired, 6) && !slices.Contains(group.Replicas, 6)
	}
	require.True(t, slices.ContainsFunc(cluster.Groups, isDestination))

	cluster.Nodes[5].HasStorageFault = true
	for range 3 {
		for _, move := range ComputePlan(*cluster).Moves {
			cluster.Groups[move.Group].Desired = move.Desired
		}
		require.False(t, slices.ContainsFunc(cluster.Groups, isDestination))
	}
	converge(t, cluster)
	require.False(t, slices.ContainsFunc(cluster.Groups, func(group Group) bool { return slices.Contains(group.Replicas, 5) }))
}

func TestNodeWithSlowStorageIsTheLastChoice(t *testing.T) {
	for nodeCount, isDestination := range map[int]bool{4: true, 6: false} {
		cluster := newCluster(nodeCount, 1, 32)
		countReplicas := func(id topology.NodeID) (count int) {
			for _, group := range cluster.Groups {
				if slices.Contains(group.Replicas, id) {
					count++
				}
			}
			return count
		}
		previousCount := countReplicas(2)
		cluster.Nodes[0].Draining, cluster.Nodes[1].HasSlowStorage = true, true
		converge(t, cluster)
		require.Zero(t, countReplicas(1))
		require.Equal(t, isDestination, countReplicas(2) > previousCount)
	}
}
