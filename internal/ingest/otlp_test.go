package ingest

import (
	"math"
	"net/http"
	"testing"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"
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
