package ingest

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"panedb/internal/ingest/batch"
	"panedb/internal/ingest/otlp/otlptest"
	"panedb/internal/topology"
)

// startMixedCluster returns a cluster in which some node still runs release 7a90b46.
func startMixedCluster(t testing.TB, options clusterOptions) *testCluster {
	options.isAtVersion2 = true
	return startCluster(t, options)
}

// finishUpgrade schedules the label switch for testNow+offset.
func (c *testCluster) finishUpgrade(offset int64) {
	c.layout.ClusterVersion = topology.ClusterVersion3
	c.documents.values[topology.LabelSwitchDocument] = fmt.Append(nil, testNow+offset)
}

// sumLiveSeries is sum(name) at timestamp.
func sumLiveSeries(samples []Sample, name string, timestamp int64) (sum float64) {
	newest := map[string]Sample{}
	for _, sample := range samples {
		series, age := sample.Labels.String(), timestamp-sample.Timestamp
		if sample.Labels.Get("__name__") == name && age >= 0 && age < topology.LookbackDelta && sample.Timestamp > newest[series].Timestamp {
			newest[series] = sample
		}
	}
	for _, sample := range newest {
		if !value.IsStaleNaN(sample.Value) {
			sum += sample.Value
		}
	}
	return sum
}

func TestNoPointCountsTwiceAcrossTheLabelSwitch(t *testing.T) {
	const interval, switchOffset = 30_000, 100_000
	pod := otlptest.Attributes{"service.name": "team/shop", "service.instance.id": "a", "k8s.pod.name": "a"}
	streams := []otlptest.Stream{
		{Resource: pod, Name: "m", Scope: otlptest.Scope{Name: "cache", Version: "1"}},
		{Resource: pod, Name: "m", Scope: otlptest.Scope{Name: "cache", Version: "2"}},
		{Resource: pod, Name: "m", Scope: otlptest.Scope{Name: "database"}},
		{Resource: pod, Name: "m", Scope: otlptest.Scope{Name: "database"}, Attributes: otlptest.Attributes{"job": "mail", "k8s.pod.name": "a"}},
		{Resource: pod, Name: "deltas", Kind: otlptest.DeltaSum},
		{Name: "latency", Scope: otlptest.Scope{Name: "cache"}, Kind: otlptest.DeltaHistogram},
		{Name: "unchanged"},
	}
	for seed := range uint64(4) {
		random, cluster := rand.New(rand.NewPCG(seed, 0)), startMixedCluster(t, clusterOptions{nodeCount: 2, partitionCount: 2})
		sendExports := func(exportCount int) {
			for _, index := range random.Perm(exportCount) {
				var points []otlptest.Point
				for _, stream := range streams {
					points = append(points, stream.NewPoint(testNow+int64(index)*interval, 1))
				}
				drawElement(random, cluster.nodes...).savePoints(points...)
			}
		}
		sendExports(3)
		cluster.finishUpgrade(switchOffset)
		sendExports(18)
		sendExports(18)

		samples, valueCounts := cluster.listSamples(), map[string]int{}
		for _, sample := range samples {
			if name := sample.Labels.Get("__name__"); !value.IsStaleNaN(sample.Value) {
				valueCounts[name]++
				isNewDelta := (name == "deltas" || strings.HasPrefix(name, "latency")) && sample.Timestamp >= testNow+switchOffset
				require.Equal(t, isNewDelta, sample.Labels.Has(topology.TemporalityLabel), sample)
			}
		}
		for name, streamCount := range map[string]int{"m": 4, "deltas": 1, "latency_sum": 1, "unchanged": 1, "target_info": 1} {
			require.Equal(t, 18*streamCount, valueCounts[name], name)
			for offset := int64(0); offset < 18*interval; offset += 5000 {
				require.EqualValues(t, streamCount, sumLiveSeries(samples, name, testNow+offset), "%s at %d", name, offset)
			}
		}
	}
}

func TestFirstReplicaOfAPairEndsTheOldSeries(t *testing.T) {
	cluster := startMixedCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1})
	cluster.finishUpgrade(100_000)
	for offset := int64(0); offset < 300_000; offset += 15_000 {
		stream := otlptest.Stream{Resource: otlptest.Attributes{"prometheus_replica": offset / 15_000 % 2}, Scope: otlptest.Scope{Name: "library"}, Name: "m"}
		cluster.nodes[0].savePoints(stream.NewPoint(testNow+offset, 1))
	}
	samples := cluster.listSamples()
	for offset := int64(0); offset < 300_000; offset += 1000 {
		require.Equal(t, 1.0, sumLiveSeries(samples, "m", testNow+offset), offset)
	}
}

func TestSeriesContinuesIfExtraLabelsRemoveThoseOfItsScope(t *testing.T) {
	cluster := startMixedCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1})
	cluster.finishUpgrade(1)
	serve := func(writer http.ResponseWriter, request *http.Request) {
		request.URL.RawQuery = "extra_label=otel_scope_name=&extra_label=otel_scope_version="
		cluster.nodes[0].service.ServeOTLP(writer, request)
	}
	for offset := range int64(3) {
		point := otlptest.Stream{Scope: otlptest.Scope{Name: "library", Version: fmt.Sprint(offset)}, Name: "m"}.NewPoint(testNow+offset, 1)
		requireReply(t, sendRequest(serve, otlptest.MarshalRequest(point), "Content-Type", protobufMediaType), http.StatusOK, 1, 0)
	}
	require.Equal(t, []string{`{__name__="m"} @0 1`, `{__name__="m"} @1 1`, `{__name__="m"} @2 1`}, cluster.readSamples())
}

func TestNativeHistogramEndsAtTheLabelSwitch(t *testing.T) {
	cluster := startMixedCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1})
	cluster.finishUpgrade(0)
	body := fmt.Appendf(nil, `{"resourceMetrics": [{"scopeMetrics": [{"scope": {"name": "library"}, "metrics": [{"name": "m",
		"exponentialHistogram": {"aggregationTemporality": 2, "dataPoints": [{"timeUnixNano": "%d"}]}}]}]}]}`, testNow*1e6)
	requireReply(t, sendRequest(cluster.nodes[0].service.ServeOTLP, body, "Content-Type", "application/json"), http.StatusOK, 1, 1, "{}")
	require.Contains(t, cluster.readSamples(), formatSample(`{__name__="m"}`, 0, math.Float64frombits(value.StaleNaN)))
}

func TestLabelSwitchFollowsEveryPointWithOldLabels(t *testing.T) {
	cluster := startMixedCluster(t, clusterOptions{nodeCount: 2, partitionCount: 1})
	isolated, other := cluster.nodes[0].service, cluster.nodes[1].service
	sendPoint := func(offset int64) (status int) {
		return sendRequest(isolated.ServeOTLP, otlptest.MarshalRequest(otlptest.Stream{Name: "m"}.NewPoint(testNow+offset, 1)), "Content-Type", protobufMediaType).Code
	}
	require.Equal(t, http.StatusOK, sendPoint(0))

	outdated := &testDocuments{}
	outdated.isUnavailable.Store(true)
	isolated.config.Documents, isolated.config.Now = outdated, func() time.Time { return time.UnixMilli(testNow + batch.MaxClockLead) }
	cluster.layout.ClusterVersion = topology.ClusterVersion3
	other.scheduleSwitch(t.Context(), &other.labelSwitch)
	switchTime, _ := other.getSwitchTime(&other.labelSwitch)
	require.Greater(t, switchTime, testNow+batch.MaxClockLead)
	require.Equal(t, http.StatusOK, sendPoint(batch.MaxClockLead))
	require.Equal(t, http.StatusServiceUnavailable, sendPoint(switchTime-testNow))

	isolated.config.Documents = &cluster.documents
	require.NoError(t, isolated.updateSwitch(t.Context(), &isolated.labelSwitch))
	laterTime, _ := isolated.getSwitchTime(&isolated.labelSwitch)
	require.Equal(t, switchTime, laterTime)
}

func TestSuccessorsNeedNoFreeSeriesAtTheLabelSwitch(t *testing.T) {
	const limit = 40
	cluster := startMixedCluster(t, clusterOptions{nodeCount: 1, partitionCount: 2, limits: Limits{MaxSeriesPerValue: limit}})
	cluster.finishUpgrade(10_000)
	sendExport := func(offset int64, streamCount int) (rejectedCount int) {
		var points []otlptest.Point
		for index := range streamCount {
			stream := otlptest.Stream{Resource: otlptest.Attributes{"service.name": "shop"}, Name: "m", Kind: otlptest.DeltaSum, Attributes: otlptest.Attributes{"route": index}}
			points = append(points, stream.NewPoint(testNow+offset, 1))
		}
		rejectedCount, _ = cluster.nodes[0].sendPoints(points...)
		return rejectedCount
	}
	require.Equal(t, []int{0, 0, 1}, []int{sendExport(0, limit), sendExport(15_000, limit), sendExport(30_000, limit+1)})
	require.EqualValues(t, limit, sumLiveSeries(cluster.listSamples(), "m", testNow+15_000))
}

// This is an expected failure: the correct sum is 2.
func TestNamedStreamEndsAnUnnamedOneAtTheLabelSwitch(t *testing.T) {
	cluster := startMixedCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1})
	cluster.finishUpgrade(0)
	for index, scope := range []string{"library", "", "library"} {
		cluster.nodes[0].savePoints(otlptest.Stream{Scope: otlptest.Scope{Name: scope}, Name: "m"}.NewPoint(testNow+int64(index)*1000, 1))
	}
	require.EqualValues(t, 1, sumLiveSeries(cluster.listSamples(), "m", testNow+2500))
}

// This is an expected failure: all three deltas are saved, and the correct reply has no refusal.
func TestExpiredResendOfMovedLegacyDeltasIsRefused(t *testing.T) {
	cluster := startMixedCluster(t, clusterOptions{nodeCount: 2, partitionCount: 1})
	var points []otlptest.Point
	for offset := range int64(3) {
		points = append(points, otlptest.Point{Stream: otlptest.Stream{Name: "m", Kind: otlptest.DeltaSum}, Start: testNow*1e6 + offset, End: testNow*1e6 + offset + 1, Value: 1})
	}
	cluster.nodes[0].savePoints(points...)
	cluster.finishUpgrade(60_000)
	cluster.closeEpoch(testNow + 2*topology.MaxLateness)
	rejectedCount, _ := cluster.nodes[1].sendPoints(points...)
	require.Equal(t, 2, rejectedCount)
}
