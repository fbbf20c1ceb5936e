package ingest

import (
	"net/http"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/prompb"
)

func TestHistogramBucketsAreBoundedByTheMemoryLimit(t *testing.T) {
	node := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1, limits: Limits{NodeMemoryBytes: 256 << 20}}).nodes[0]
	newHistogramSeries := func(name string, bucketCount int) prompb.TimeSeries {
		sample := &histogram.FloatHistogram{Schema: 8, PositiveSpans: []histogram.Span{{Length: uint32(bucketCount)}}, PositiveBuckets: make([]float64, bucketCount)}
		return prompb.TimeSeries{Labels: newSeries(0, 0, "__name__", name).Labels, Histograms: []prompb.Histogram{prompb.FromFloatHistogram(testNow, sample)}}
	}
	reply := node.writeSeries(newHistogramSeries("admitted", 8192), newHistogramSeries("refused", 8193))
	requireReply(t, reply, http.StatusBadRequest, 0, 1, "invalid-histogram: 1 refused", `"refused"`, "it has 8193 buckets, and --memory-limit allows 8192")
}
