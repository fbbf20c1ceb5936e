package topology

import (
	"fmt"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
)

func TestSeriesOfOneInstanceSharePartition(t *testing.T) {
	m := NewStaticMap([]string{"a"}, 16, 1)
	hostCounts := make([]int, 16)
	for host := range 16000 {
		instance := fmt.Sprintf("host-%d:9100", host)
		partition := m.PartitionOfInstance([]byte(instance))
		require.Equal(t, partition, m.PartitionOfLabels(labels.FromStrings("__name__", "up", "instance", instance)))
		hostCounts[partition]++
	}
	for _, count := range hostCounts {
		require.InEpsilon(t, 1000, count, 0.15)
	}
}

func TestBucketsWithoutInstanceSharePartition(t *testing.T) {
	m := NewStaticMap([]string{"a"}, 1024, 1)
	expected := m.PartitionOfLabels(labels.FromStrings("__name__", "latency_count", "job", "api"))
	require.Equal(t, expected, m.PartitionOfLabels(labels.FromStrings("__name__", "latency_bucket", "instance", "", "job", "api", "le", "1")))
	require.NotEqual(t, expected, m.PartitionOfLabels(labels.FromStrings("__name__", "latency_count", "job", "web")))
}
