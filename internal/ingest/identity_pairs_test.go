package ingest

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/ingest/otlp/otlptest"
	"panedb/internal/topology"
)

// mergingPair is two Collectors that add their own host.name to each resource. The writes remove it, and the label of the pod.
type mergingPair struct {
	*testCluster
	change       labelChange
	isLabelInURL bool
}

func runWithMergingPair(t *testing.T, test func(t *testing.T, pair mergingPair)) {
	for name, change := range listRemovals("otel_resource_hash", "host_name", "k8s_pod_name") {
		for position, isLabelInURL := range map[string]bool{"URL": true, "resource": false} {
			t.Run(name+", replica label in the "+position, func(t *testing.T) {
				test(t, mergingPair{startClusterOfForwarders(t, 1), change, isLabelInURL})
			})
		}
	}
}

// sendPoint returns the message of the partial success.
func (p mergingPair) sendPoint(replica string, stream otlptest.Stream, offset int64, value float64) string {
	change := p.change
	if stream.Resource["host.name"] = "collector-" + replica; p.isLabelInURL {
		change.extraLabels = append(slices.Clone(change.extraLabels), "prometheus_replica="+replica)
	} else {
		stream.Resource["prometheus_replica"] = replica
	}
	return change.sendPoints(p.nodes[0], stream.NewPoint(testNow+offset, value))
}

func TestPairWithRemovedLabelsCountsEachDeltaOnce(t *testing.T) {
	runWithMergingPair(t, func(t *testing.T, pair mergingPair) {
		values := map[rune]float64{'x': 1, 'y': 1, 'z': 5}
		// Each word is a replica and a pod. Every delta of an export has the same start and end.
		for index, deliveries := range [][]string{
			{"ax", "ay", "az", "bx", "by", "bz", "ax", "by"},
			{"ax", "bz", "by", "bx", "az", "ay"},
			{"bx", "by", "az"},
		} {
			for _, delivery := range deliveries {
				stream := newPodStream("orders", otlptest.DeltaSum, delivery[1:])
				require.Empty(t, pair.sendPoint(delivery[:1], stream, int64(index)*60_000, values[rune(delivery[1])]))
			}
			require.ElementsMatch(t, slices.Repeat([]float64{1, 1, 5}, index+1), pair.listValues("orders"), deliveries)
		}
	})
}

func TestExpiredCopyOfADeltaWithRemovedLabelsIsAResend(t *testing.T) {
	runWithMergingPair(t, func(t *testing.T, pair mergingPair) {
		for _, watermark := range []int64{testNow - 60_000, testNow + 2*topology.MaxLateness} {
			pair.closeEpoch(watermark)
			for _, replica := range []string{"a", "b"} {
				require.Empty(t, pair.sendPoint(replica, newPodStream("orders", otlptest.DeltaSum, "x"), 0, 1))
			}
		}
		require.Contains(t, pair.sendPoint("a", newPodStream("orders", otlptest.DeltaSum, "y"), 0, 1), "sample-too-late")
	})
}

func TestCopyOfADeltaWithRemovedLabelsIsNotAmbiguous(t *testing.T) {
	runWithMergingPair(t, func(t *testing.T, pair mergingPair) {
		pair.nodes[0].service.config.GetReplicaDeltas = func() topology.ReplicaDeltas { return topology.UndeclaredDeltas }
		for _, replica := range []string{"a", "b"} {
			require.Empty(t, pair.sendPoint(replica, newPodStream("orders", otlptest.DeltaSum, "x"), 0, 1))
		}
		require.Equal(t, []float64{1}, pair.listValues("orders"))
	})
}

func TestRemovedLabelsCollideOnlyWithinAReplica(t *testing.T) {
	runWithMergingPair(t, func(t *testing.T, pair mergingPair) {
		for index := range int64(12) {
			for position, replica := range []string{"a", "b"} {
				if offset := index*15_000 + int64(position)*3000; replica == "b" || index < 4 {
					require.Empty(t, pair.sendPoint(replica, newPodStream("requests", otlptest.CumulativeSum, "x"), offset, float64(index)))
					require.Contains(t, pair.sendPoint(replica, newPodStream("requests", otlptest.CumulativeSum, "y"), offset+700, 5000), "otlp-collision: 1 refused")
				}
			}
		}
		values := pair.listValues("requests")
		require.True(t, slices.IsSorted(values), values)
		require.Subset(t, values, []float64{0, 1, 2, 3, 6, 7, 8, 9, 10, 11})
	})
}
