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

func TestOutageListKeepsTheRecentServingTime(t *testing.T) {
	for _, uptime := range []int64{500, 3000, 9000, 30_000} {
		const downtime = 4000
		var fault Fault
		for start := int64(1); start < 3_600_000; start += downtime + uptime {
			fault.AddOutage(Outage{Start: start, End: start + downtime})
			through := start + downtime - RetryTimeout
			for _, outage := range fault.Outages {
				if outage.End > max(through, 0) {
					through -= outage.End - outage.Start
				}
			}
			if through > 1 {
				servingTime := (start - through) * uptime / (downtime + uptime)
				require.GreaterOrEqual(t, servingTime, int64(RetryTimeout-downtime), "uptime of %d ms, at %d", uptime, start)
				require.LessOrEqual(t, servingTime, int64(RetryTimeout+30_000), "uptime of %d ms, at %d", uptime, start)
			} else {
				require.Less(t, start*uptime/(downtime+uptime), int64(RetryTimeout+30_000), "uptime of %d ms", uptime)
			}
		}
	}
}
