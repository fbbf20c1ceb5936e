package ingest

import (
	"fmt"
	"net/http"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"
)

// benchmarkPodPoints is the points of one pod: 4 scopes of 5 instruments, one of them a histogram, with 5 streams each.
const benchmarkPodPoints = 100

func marshalBenchmarkExports(podCount int, temporality pmetric.AggregationTemporality, timestamp int64) []byte {
	metrics := pmetric.NewMetrics()
	for pod := range podCount {
		export := metrics.ResourceMetrics().AppendEmpty()
		_ = export.Resource().Attributes().FromRaw(map[string]any{
			"service.name": "shop", "service.instance.id": fmt.Sprint("pod-", pod), "service.version": "1.4.2", "telemetry.sdk.language": "go",
			"k8s.namespace.name": "prod", "k8s.pod.name": fmt.Sprint("shop-", pod), "k8s.node.name": "node-1",
		})
		for scopeIndex := range 4 {
			scope := export.ScopeMetrics().AppendEmpty()
			scope.Scope().SetName(fmt.Sprint("go.opentelemetry.io/contrib/instrumentation/library", scopeIndex))
			scope.Scope().SetVersion("0.72.0")
			for metricIndex := range 5 {
				metric := scope.Metrics().AppendEmpty()
				metric.SetName(fmt.Sprintf("library%d.server.metric%d", scopeIndex, metricIndex))
				addBenchmarkPoints(metric, metricIndex == 0, temporality, pcommon.Timestamp(timestamp*1e6))
			}
		}
	}
	body, _ := (&pmetric.ProtoMarshaler{}).MarshalMetrics(metrics)
	return body
}

func addBenchmarkPoints(metric pmetric.Metric, isHistogram bool, temporality pmetric.AggregationTemporality, end pcommon.Timestamp) {
	if isHistogram {
		metric.SetEmptyHistogram().SetAggregationTemporality(temporality)
	} else {
		metric.SetEmptySum().SetAggregationTemporality(temporality)
	}
	for route := range 5 {
		var point interface {
			Attributes() pcommon.Map
			SetStartTimestamp(pcommon.Timestamp)
			SetTimestamp(pcommon.Timestamp)
		}
		if isHistogram {
			histogram := metric.Histogram().DataPoints().AppendEmpty()
			histogram.SetSum(0)
			histogram.ExplicitBounds().FromRaw([]float64{5, 10, 25, 50, 100, 250, 500, 1000})
			histogram.BucketCounts().FromRaw(make([]uint64, 9))
			point = histogram
		} else {
			number := metric.Sum().DataPoints().AppendEmpty()
			number.SetIntValue(1)
			point = number
		}
		_ = point.Attributes().FromRaw(map[string]any{"http.route": fmt.Sprint("/route/", route), "http.request.method": "GET", "http.response.status_code": 200})
		point.SetStartTimestamp(end - 100e6)
		point.SetTimestamp(end)
	}
}

// getCPUTime returns that of the process, in nanoseconds.
func getCPUTime() int64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // Its arguments are valid.
	return usage.Utime.Nano() + usage.Stime.Nano()
}

// BenchmarkOTLP times requests to one node, from the body to the reply.
func BenchmarkOTLP(b *testing.B) {
	for _, temporality := range []pmetric.AggregationTemporality{pmetric.AggregationTemporalityCumulative, pmetric.AggregationTemporalityDelta} {
		for _, podCount := range []int{1, 80} {
			b.Run(fmt.Sprintf("%s/points=%d", temporality, podCount*benchmarkPodPoints), func(b *testing.B) {
				node, timestamp := startCluster(b, clusterOptions{nodeCount: 1, partitionCount: 4}).nodes[0], testNow-3_600_000
				var cpuTime int64
				for b.Loop() {
					b.StopTimer()
					timestamp += 100
					body := marshalBenchmarkExports(podCount, temporality, timestamp)
					b.StartTimer()
					cpuTime -= getCPUTime()
					reply := sendRequest(node.service.ServeOTLP, body, "Content-Type", protobufMediaType)
					cpuTime += getCPUTime()
					require.True(b, reply.Code == http.StatusOK && reply.Body.Len() == 0, reply.Body)
				}
				b.ReportMetric(float64(cpuTime)/float64(b.N*podCount*benchmarkPodPoints), "cpu-ns/point")
			})
		}
	}
}
