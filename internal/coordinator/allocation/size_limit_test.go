package allocation

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// newUnevenCluster returns a balanced cluster whose fullest node has the fraction fill of the size limit.
func newUnevenCluster(t *testing.T, seed uint64, nodeCount, partitionCount int, fill float64) *Cluster {
	random, cluster := rand.New(rand.NewPCG(seed, 0)), newCluster(nodeCount, 1+2*int(seed%2), partitionCount)
	for index := range cluster.Groups {
		cluster.Groups[index].Load, cluster.Groups[index].DiskBytes = 10_000*random.ExpFloat64(), 1e9*random.ExpFloat64()
	}
	converge(t, cluster)
	cluster.SizeLimit = slices.Max(listDiskBytes(cluster)) / fill
	return cluster
}

func requireWithinLimit(t *testing.T, cluster *Cluster, seed uint64) {
	require.LessOrEqual(t, slices.Max(listDiskBytes(cluster))/cluster.SizeLimit, 1.0, "seed %d", seed)
}

func TestBalancingLeavesNoNodeOverTheSizeLimit(t *testing.T) {
	for seed := range uint64(300) {
		cluster := newUnevenCluster(t, seed, 6, []int{12, 24, 64}[seed%3], 0.98)
		for index := range cluster.Groups {
			if slices.Contains(cluster.Groups[index].Replicas, 1) {
				cluster.Groups[index].Load *= 10
			}
		}
		converge(t, cluster)
		requireWithinLimit(t, cluster, seed)
	}
}

// replaceLastNode lets the other nodes take its replicas before the new one joins.
func replaceLastNode(t *testing.T, cluster *Cluster) {
	lost := &cluster.Nodes[len(cluster.Nodes)-1]
	lost.Lost = true
	converge(t, cluster)
	cluster.Nodes = append(cluster.Nodes, Node{ID: lost.ID + 1, Zone: lost.Zone, CanLead: true})
	converge(t, cluster)
}

func TestReplacementLeavesNoNodeOverTheSizeLimit(t *testing.T) {
	for seed := range uint64(300) {
		cluster := newUnevenCluster(t, seed, 6, []int{12, 24, 64}[seed%3], 0.95)
		replaceLastNode(t, cluster)
		requireWithinLimit(t, cluster, seed)
	}
}

// This is an expected failure: see docs/known-issues.md.
func TestReplacementCanNeedMoreThanASwapToFitTheSizeLimit(t *testing.T) {
	cluster := newUnevenCluster(t, 111, 6, 12, 0.97)
	replaceLastNode(t, cluster)
	require.Greater(t, slices.Max(listDiskBytes(cluster)), cluster.SizeLimit, "unexpected pass: every node is within the limit")
}

func TestEvenClusterAtItsSizeLimitMovesNoReplica(t *testing.T) {
	for seed := range uint64(100) {
		random, cluster := rand.New(rand.NewPCG(seed, 0)), newCluster(6, 3, 64)
		for index := range cluster.Groups {
			cluster.Groups[index].DiskBytes = 1e9 * (0.95 + random.Float64()/10)
		}
		cluster.SizeLimit = 31e9
		require.Zero(t, converge(t, cluster), "seed %d", seed)
	}
}
