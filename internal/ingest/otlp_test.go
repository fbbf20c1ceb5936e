package ingest

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"

	"panedb/internal/ingest/otlp/otlptest"
	"panedb/internal/topology"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"
	"go.opentelemetry.io/collector/pdata/pmetric/pmetricotlp"
)

// newOTLPHistograms returns one point of 18 samples at each offset from testNow, of a resource that has target_info.
func newOTLPHistograms(t *testing.T, offsets ...int64) []byte {
	metrics := pmetric.NewMetrics()
	resource := metrics.ResourceMetrics().AppendEmpty()
	require.NoError(t, resource.Resource().Attributes().FromRaw(map[string]any{"service.name": "shop", "telemetry.sdk.language": "go"}))
	metric := resource.ScopeMetrics().AppendEmpty().Metrics().AppendEmpty()
	metric.SetName("latency")
	metric.SetEmptyHistogram().SetAggregationTemporality(pmetric.AggregationTemporalityCumulative)
	for index, offset := range offsets {
		point := metric.Histogram().DataPoints().AppendEmpty()
		point.SetTimestamp(pcommon.Timestamp((testNow + offset) * 1e6))
		point.Attributes().PutInt("route", int64(index))
		point.SetSum(0)
		point.ExplicitBounds().FromRaw([]float64{0, 5, 10, 25, 50, 75, 100, 250, 500, 750, 1000, 2500, 5000, 7500, 10000})
		point.BucketCounts().FromRaw(make([]uint64, 16))
	}
	body, err := (&pmetric.JSONMarshaler{}).MarshalMetrics(metrics)
	require.NoError(t, err)
	return body
}

func TestOTLPReplyCountsDataPoints(t *testing.T) {
	cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1})
	cluster.closeEpoch(testNow)
	body := newOTLPHistograms(t, 0, 0, -3_600_000, 0, 60_000-testNow, 700_000)
	reply := sendRequest(cluster.nodes[0].service.ServeOTLP, body, "Content-Type", "application/json")
	requireReply(t, reply, http.StatusOK, 3*18+1, 0, `"rejectedDataPoints":"3"`)
}

func TestOTLPRequestLargerThanWriteMemoryIsSavedInParts(t *testing.T) {
	cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 2, limits: Limits{MaxInFlightBytes: 10 << 20}})
	reply := sendRequest(cluster.nodes[0].service.ServeOTLP, newOTLPHistograms(t, make([]int64, 2000)...), "Content-Type", "application/json")
	requireReply(t, reply, http.StatusOK, 2000*18+1, 0, "{}")
}

func newHistogramSeries(samples ...prompb.Histogram) prompb.TimeSeries {
	return prompb.TimeSeries{Labels: []prompb.Label{{Name: "__name__", Value: "h"}}, Histograms: samples}
}

func TestInconsistentHistogramsAreRefused(t *testing.T) {
	node := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1}).nodes[0]
	newSample := func(count uint64, zeroThreshold float64) prompb.Histogram {
		return prompb.Histogram{
			Timestamp: testNow, Schema: 9, Count: &prompb.Histogram_CountInt{CountInt: count}, ZeroThreshold: zeroThreshold,
			PositiveSpans: []prompb.BucketSpan{{Length: 1}}, PositiveDeltas: []int64{100},
		}
	}
	reply := node.writeSeries(newHistogramSeries(newSample(3, 0), newSample(100, math.NaN()), newSample(100, -1), newSample(100, 0)))
	requireReply(t, reply, http.StatusBadRequest, 0, 1, "invalid-histogram: 3 refused")
}

func TestFloatHistogramsAreChargedByTheirSize(t *testing.T) {
	node := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1, limits: Limits{MaxInFlightBytes: 8 << 20}}).nodes[0]
	samples := make([]prompb.Histogram, 200)
	for index := range samples {
		samples[index] = prompb.Histogram{
			Timestamp: testNow + int64(index), Count: &prompb.Histogram_CountFloat{},
			PositiveSpans: []prompb.BucketSpan{{Length: 160}}, PositiveCounts: make([]float64, 160),
		}
	}
	requireReply(t, node.writeSeries(newHistogramSeries(samples...)), http.StatusNoContent, 0, len(samples))
}

// sendPoints requires status 200, and returns the partial success.
func (n *testNode) sendPoints(points ...otlptest.Point) (rejectedCount int, message string) {
	reply, response := sendRequest(n.service.ServeOTLP, otlptest.MarshalRequest(points...), "Content-Type", protobufMediaType), pmetricotlp.NewExportResponse()
	require.Equal(n.cluster.t, http.StatusOK, reply.Code, reply.Body.String())
	require.NoError(n.cluster.t, response.UnmarshalProto(reply.Body.Bytes()))
	return int(response.PartialSuccess().RejectedDataPoints()), response.PartialSuccess().ErrorMessage()
}

// savePoints requires a full success.
func (n *testNode) savePoints(points ...otlptest.Point) {
	_, message := n.sendPoints(points...)
	require.Empty(n.cluster.t, message)
}

func TestPointIsRejectedIfAnyOfItsSamplesIs(t *testing.T) {
	for _, isAtVersion2 := range []bool{false, true} {
		cluster := startCluster(t, clusterOptions{nodeCount: 4, partitionCount: 2, isAtVersion2: isAtVersion2})
		points := make([]otlptest.Point, 300)
		for index := range points {
			points[index] = otlptest.Stream{Name: "m", Kind: otlptest.CumulativeHistogram, Attributes: otlptest.Attributes{"route": index}}.NewPoint(testNow, 1)
		}
		points[0].End -= 3600e9
		cluster.nodes[0].savePoints(points...)
		cluster.closeEpoch(testNow)
		points[1].Count, points[2].Count, points[299].Count = 1, 1, 1
		points[100].Value = 2
		points[200].End -= 3600e9
		points[201].Attributes = otlptest.Attributes{"route": strings.Repeat("x", 20_000)}
		for _, node := range cluster.nodes {
			rejectedCount, message := node.sendPoints(points...)
			require.Equal(t, 6, rejectedCount, "isAtVersion2 is %t", isAtVersion2)
			require.Contains(t, message, "sample-conflict: 7 refused")
		}
	}
}

func TestStreamsWithEqualLabelsNeverShareASeries(t *testing.T) {
	owner := otlptest.Stream{Name: "a.b", Attributes: otlptest.Attributes{"x.y": "1"}}
	for _, other := range []otlptest.Stream{
		{Name: "a_b", Attributes: owner.Attributes},
		{Name: "a.b", Attributes: owner.Attributes, Kind: otlptest.CumulativeSum},
		{Name: "a.b", Attributes: otlptest.Attributes{"x_y": "1"}},
		{Name: "a.b", Attributes: otlptest.Attributes{"x.y": 1}},
	} {
		cluster := startCluster(t, clusterOptions{nodeCount: 2, partitionCount: 1})
		cluster.nodes[0].savePoints(owner.NewPoint(testNow, 1))
		for _, node := range cluster.nodes {
			rejectedCount, message := node.sendPoints(other.NewPoint(testNow-1000, 1), other.NewPoint(testNow, 1), other.NewPoint(testNow+topology.LookbackDelta-1, 1))
			require.Equal(t, 3, rejectedCount, other)
			require.Contains(t, message, "otlp-collision: 3 refused")
		}
		cluster.nodes[1].savePoints(other.NewPoint(testNow+topology.LookbackDelta, 2))
		cluster.nodes[1].savePoints(owner.NewPoint(testNow, 1))
		require.Equal(t, []string{`{__name__="a_b", x_y="1"} @0 1`, `{__name__="a_b", x_y="1"} @300000 2`}, cluster.readSamples())
	}
}

func TestEmptyAttributeEqualsAnAbsentOne(t *testing.T) {
	cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1})
	absent, empty := otlptest.Stream{Name: "m"}, otlptest.Stream{Name: "m", Attributes: otlptest.Attributes{"a": "", "b": nil}}
	cluster.nodes[0].savePoints(absent.NewPoint(testNow, 1), empty.NewPoint(testNow, 1), empty.NewPoint(testNow+1, 2))
	require.Equal(t, []string{`{__name__="m"} @0 1`, `{__name__="m"} @1 2`}, cluster.readSamples())
}

func TestEachScopeAndVersionHasItsOwnSeries(t *testing.T) {
	cluster := startCluster(t, clusterOptions{nodeCount: 2, partitionCount: 1})
	var expected []string
	for index, scope := range []otlptest.Scope{{Name: "old", Version: "1"}, {Name: "new", Version: "1"}, {Name: "old", Version: "1"}, {Name: "new", Version: "2"}, {Name: "new", Version: "1"}} {
		offset := int64(index) * 60_000
		for _, node := range cluster.nodes {
			node.savePoints(otlptest.Stream{Name: "m", Scope: scope}.NewPoint(testNow+offset, 1))
		}
		expected = append(expected, formatSample(fmt.Sprintf(`{__name__="m", otel_scope_name=%q, otel_scope_version=%q}`, scope.Name, scope.Version), offset, 1))
	}
	require.ElementsMatch(t, expected, cluster.readSamples())
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func TestOldResendIsNotRefusedForItsTargetInfo(t *testing.T) {
	cluster, stream := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1}), newPodStream("m", otlptest.Gauge, "pod")
	points := []otlptest.Point{stream.NewPoint(testNow, 1), stream.NewPoint(testNow+1000, 1), stream.NewPoint(testNow+2000, 1)}
	cluster.nodes[0].savePoints(points...)
	cluster.closeEpoch(testNow + 2*topology.MaxLateness)
	cluster.nodes[0].savePoints(points[1])
	rejectedCount, message := cluster.nodes[0].sendPoints(stream.NewPoint(testNow+500, 1))
	require.Equal(t, 1, rejectedCount)
	require.Contains(t, message, "sample-too-late")
}
