package ingest

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/ingest/otlp/otlptest"
	"panedb/internal/topology"
)

const deltaSeries = `{__name__="m", job="shop", otel_scope_name="library", otel_temporality="delta"}`

func startClusterOfForwarders(t *testing.T, nodeCount int) *testCluster {
	cluster := startCluster(t, clusterOptions{nodeCount: nodeCount, partitionCount: 1})
	for _, node := range cluster.nodes {
		node.service.config.GetReplicaDeltas = func() topology.ReplicaDeltas { return topology.ForwardedDeltas }
	}
	return cluster
}

func TestPairThatForwardsTheSameDeltasLosesNone(t *testing.T) {
	cluster := startClusterOfForwarders(t, 1)
	var expected []string
	for _, export := range []struct {
		offset   int64
		replicas string
	}{{-180_000, "ab"}, {-120_000, "ab"}, {-60_000, "ab"}, {-56_000, "ba"}, {-50_000, "b"}, {-40_000, "b"}, {20_000, "a"}, {80_000, "b"}} {
		for _, replica := range export.replicas {
			body := bytes.Replace(formatDelta("shop", "m", "library", -3600e9, export.offset*1e6), []byte(`"attributes": [`),
				fmt.Appendf(nil, `"attributes": [{"key": "prometheus_replica", "value": {"stringValue": "%c"}}, `, replica), 1)
			require.Equal(t, "{}", sendRequest(cluster.nodes[0].service.ServeOTLP, body, "Content-Type", "application/json").Body.String())
		}
		expected = append(expected, formatSample(deltaSeries, export.offset, 1))
	}
	require.ElementsMatch(t, expected, slices.DeleteFunc(cluster.readSamples(), func(line string) bool { return !strings.HasPrefix(line, `{__name__="m"`) }))
}

func TestPairLosesNoDeltaThatReachesOneCollector(t *testing.T) {
	cluster := startClusterOfForwarders(t, 3)
	var expected []string
	for index, export := range []struct {
		start, end, shift int64
		replicas          string
	}{{0, 10_000, 0, "a"}, {10_000, 20_000, 0, "b"}, {20_000, 80_000, 0, "ab"}, {80_000, 80_000, 1, "ba"}, {80_000, 90_000, 0, "a"}, {90_000, 94_000, 0, "b"}, {99_000, 99_000, 0, "a"}, {94_000, 99_000, 1, "ba"}} {
		for _, replica := range export.replicas {
			body := bytes.Replace(formatDelta("shop", "m", "library", export.start*1e6, export.end*1e6), []byte(`"attributes": [`),
				fmt.Appendf(nil, `"attributes": [{"key": "prometheus_replica", "value": {"stringValue": "%c"}}, `, replica), 1)
			require.Equal(t, "{}", sendRequest(cluster.nodes[index%3].service.ServeOTLP, body, "Content-Type", "application/json").Body.String())
		}
		expected = append(expected, formatSample(deltaSeries, export.end+export.shift, 1))
	}
	require.ElementsMatch(t, expected, slices.DeleteFunc(cluster.readSamples(), func(line string) bool { return !strings.HasPrefix(line, `{__name__="m"`) }))
}

func TestDeltasOfOneMillisecondCountOnceInAnyBatch(t *testing.T) {
	cluster, stream := startCluster(t, clusterOptions{nodeCount: 3, partitionCount: 1}), otlptest.Stream{Name: "m", Kind: otlptest.DeltaSum}
	var points []otlptest.Point
	for _, interval := range [][2]int64{{-1e9, 0}, {0, 0}, {0, 400_000}, {-1e9, 400_000}, {-testNow * 1e6, 400_000}, {400_000, 1_300_000}} {
		points = append(points, otlptest.Point{Stream: stream, Start: testNow*1e6 + interval[0], End: testNow*1e6 + interval[1], Value: 1})
	}
	cluster.nodes[0].savePoints(points...)
	for index, point := range slices.Backward(points) {
		cluster.nodes[index%3].savePoints(point)
	}
	require.Len(t, cluster.readSamples(), len(points))
}

// The registry of release 7a90b46 held 16,384 deltas without a start for one job.
func TestResentDeltaCountsOnceAfterManyOthersHaveExpired(t *testing.T) {
	cluster, stream := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1}), otlptest.Stream{Name: "m", Kind: otlptest.DeltaSum}
	others := make([]otlptest.Point, 1<<14)
	for index := range others {
		others[index] = otlptest.Point{Stream: stream, End: (testNow - 1000 - int64(len(others)-index)) * 1e6}
	}
	first, second := otlptest.Point{Stream: stream, End: testNow * 1e6, Value: 1}, otlptest.Point{Stream: stream, End: testNow*1e6 + 1, Value: 2}
	cluster.nodes[0].savePoints(others...)
	cluster.nodes[0].savePoints(first)
	cluster.nodes[0].savePoints(second)
	require.Equal(t, len(others)+2, len(cluster.listSamples())) // It moves the others out of the lateness window.
	cluster.nodes[0].savePoints(second)
	cluster.nodes[0].savePoints(first)
	require.Equal(t, len(others)+2, len(cluster.listSamples()))
}

func TestNoSeriesOfDeltasPrecedesItsNameInTheIndex(t *testing.T) {
	runOnEachRoute(t, Limits{}, func(t *testing.T, cluster *testCluster, node *testNode) {
		writers := map[string]func() bool{
			"otlp": func() bool {
				body := otlptest.MarshalRequest(otlptest.Stream{Name: "otlp", Kind: otlptest.DeltaSum}.NewPoint(testNow, 1))
				return sendRequest(node.service.ServeOTLP, body, "Content-Type", protobufMediaType).Code == http.StatusOK
			},
			"forwarded": func() bool {
				return node.writeSeries(newSeries(0, 1, "__name__", "forwarded", "otel_temporality", "delta")).Code == http.StatusNoContent
			},
			"restored": func() bool {
				sample := Sample{Labels: labels.FromStrings("__name__", "restored", "otel_temporality", "delta"), Timestamp: testNow}
				return node.service.Append(t.Context(), []Sample{sample}, AppendOptions{Imported: true}) == nil
			},
		}
		cluster.documents.isUnavailable.Store(true)
		node.service.config.Limits.Timeout = 100 * time.Millisecond
		for name, writeSample := range writers {
			require.False(t, writeSample(), name)
		}
		require.Empty(t, cluster.readSamples())
		cluster.documents.isUnavailable.Store(false)
		node.service.config.Limits.Timeout = waitTimeout
		for name, writeSample := range writers {
			require.True(t, writeSample(), name)
			require.True(t, cluster.hasDeltaName(name), name)
		}
		require.False(t, cluster.hasDeltaName("other"))
		cluster.documents.isUnavailable.Store(true)
		node.savePoints(otlptest.Stream{Name: "otlp", Kind: otlptest.DeltaSum, Attributes: otlptest.Attributes{"store": "new"}}.NewPoint(testNow, 1))
	})
}

func (c *testCluster) hasDeltaName(name string) bool {
	names, _ := c.documents.GetDocument(topology.DeltaNamesDocument)
	return topology.DeltaNames(names).MayContain(name)
}

func TestMarkerOfASketchIsIndexed(t *testing.T) {
	cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1})
	requireReply(t, cluster.nodes[0].writeSeries(newSeries(0, 1, "__name__", topology.PointMarkerMetric, topology.SketchPointLabel, "p99")), http.StatusNoContent, 1, 0)
	for name, isMarked := range map[string]bool{"p99": true, "load": false} {
		matchers := topology.ReadDeltaIndex(&cluster.documents).Names.SelectSketchMarkers([]*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", name)})
		require.Equal(t, isMarked, matchers != nil, name)
	}
}
