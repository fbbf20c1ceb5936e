package allocation

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func listDiskBytes(cluster *Cluster) []float64 {
	diskBytes := make([]float64, len(cluster.Nodes))
	for _, group := range cluster.Groups[1:] {
		for _, id := range group.Replicas {
			diskBytes[id-1] += group.DiskBytes
		}
	}
	return diskBytes
}

// getDiskSpread returns the ratio of the highest to the lowest disk use of a node.
func getDiskSpread(cluster *Cluster) float64 {
	diskBytes := listDiskBytes(cluster)
	return slices.Max(diskBytes) / slices.Min(diskBytes)
}

func TestGrowthBalancesSeriesAndDisk(t *testing.T) {
	for name, getDiskBytes := range map[string]func(random *rand.Rand, series float64) float64{
		"equal history":        func(*rand.Rand, float64) float64 { return 1e9 },
		"unrelated history":    func(random *rand.Rand, _ float64) float64 { return 1e9 * random.ExpFloat64() },
		"proportional history": func(_ *rand.Rand, series float64) float64 { return 1e5 * series },
	} {
		var worstDiskSpread, worstLoad float64
		moveCount := 0
		for seed := range uint64(100) {
			random, zoneCount := rand.New(rand.NewPCG(seed, 0)), 1+2*int(seed%2)
			cluster := newCluster(3, zoneCount, 64)
			for index := range cluster.Groups {
				group := &cluster.Groups[index]
				group.Load = 10_000 * random.ExpFloat64()
				group.DiskBytes = getDiskBytes(random, group.Load)
			}
			addNodes(cluster, 6, zoneCount)
			moveCount += converge(t, cluster)
			load, _ := getImbalance(cluster, 9)
			worstDiskSpread, worstLoad = max(worstDiskSpread, getDiskSpread(cluster)), max(worstLoad, load)
		}
		t.Logf("%s: disk spread %.2f, highest load %.2f, %d moves on average", name, worstDiskSpread, worstLoad, moveCount/100)
		assert.Less(t, worstDiskSpread, 1.3, name)
		assert.Less(t, worstLoad, 1.2, name)
	}
}

func TestFirstCheckpointsMoveNoReplica(t *testing.T) {
	for seed := range uint64(100) {
		random, cluster := rand.New(rand.NewPCG(seed, 0)), newCluster(9, 3, 64)
		for index := range cluster.Groups {
			cluster.Groups[index].DiskBytes = float64(random.IntN(2)) * 250 * cluster.Groups[index].Load // an hour of samples, or none
		}
		require.Zero(t, converge(t, cluster))
	}
}
