package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/replica"
	"panedb/internal/topology"
)

// sizedPartitions has one size and one cutoff for each partition.
type sizedPartitions struct {
	Partitions
	diskBytes, cutoffs []int64
}

func (p sizedPartitions) Usage(partition topology.PartitionID) (series, diskBytes int64) {
	return 1, p.diskBytes[partition]
}

func (p sizedPartitions) CutoffForSize(partition topology.PartitionID, _ int64) int64 {
	return p.cutoffs[partition]
}

func TestSizeCutoffIsTheMedianWhileAReplicaCatchesUp(t *testing.T) {
	partitions := sizedPartitions{diskBytes: []int64{495, 495, 10}, cutoffs: []int64{100, 200, 9_000}}
	service := &Service{config: Config{Directory: t.TempDir(), RetentionBytes: 900, Partitions: partitions}}
	measured := service.measureUsage([]replica.Status{
		{Group: replica.PartitionGroup(0)}, {Group: replica.PartitionGroup(1), CaughtUp: true}, {Group: replica.PartitionGroup(2), CaughtUp: true},
	})
	require.EqualValues(t, 200, measured.sizeCutoff)
	require.NotContains(t, measured.groups, replica.PartitionGroup(0))
}
