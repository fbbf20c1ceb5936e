package ingest

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"panedb/internal/ingest/otlp"
)

// newLargeExport has empty messages, refused points, and three scrapes of each series.
func newLargeExport(podCount int) pmetric.Metrics {
	metrics := pmetric.NewMetrics()
	metrics.ResourceMetrics().AppendEmpty()
	for _, job := range []string{"first", `se"co}nd\`} {
		resource := metrics.ResourceMetrics().AppendEmpty()
		resource.Resource().Attributes().PutStr("service.name", job)
		scope := resource.ScopeMetrics().AppendEmpty()
		scope.SetSchemaUrl("schema")
		scope.Metrics().AppendEmpty().SetEmptySum()
		for _, name := range []string{"a", "b"} {
			metric := scope.Metrics().AppendEmpty()
			metric.SetName(name)
			metric.SetDescription("Help of " + name)
			metric.SetEmptySum().SetAggregationTemporality(pmetric.AggregationTemporalityCumulative)
			metric.Sum().DataPoints().AppendEmpty()
			for index := range int64(3 * podCount) {
				point := metric.Sum().DataPoints().AppendEmpty()
				point.SetTimestamp(pcommon.Timestamp((testNow - index%3*60_000) * 1e6))
				point.SetIntValue(index)
				point.Attributes().PutStr("pod", fmt.Sprint("checkout-service-7d9f8b6c5d-", index/3))
			}
		}
	}
	return metrics
}

func TestOTLPRequestThatCannotBeParsedAtOnceIsSavedInChunks(t *testing.T) {
	const podCount = 1000
	for encoding, marshaler := range map[otlp.Encoding]pmetric.Marshaler{otlp.Protobuf: &pmetric.ProtoMarshaler{}, otlp.JSON: &pmetric.JSONMarshaler{}} {
		body, err := marshaler.MarshalMetrics(newLargeExport(podCount))
		require.NoError(t, err)
		var replies []string
		var samples [][]string
		for _, limit := range []int64{1 << 30, 8 << 20} {
			cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 2, limits: Limits{MaxInFlightBytes: limit}})
			service := cluster.nodes[0].service
			reply := sendRequest(service.ServeOTLP, body, "Content-Type", string(encoding))
			requireReply(t, reply, http.StatusOK, 12*podCount, 0, "4 refused")
			replies, samples = append(replies, reply.Body.String()), append(samples, cluster.readSamples())
			families, err := service.ReadMetadata(t.Context(), "")
			require.NoError(t, err)
			require.Equal(t, []string{"Help of a", "Help of b"}, []string{families["a"][0].Help, families["b"][0].Help})
			require.Zero(t, service.memory.usedBytes.Load())
		}
		require.Equal(t, replies[0], replies[1])
		require.True(t, slices.Equal(samples[0], samples[1]), encoding)
	}
}

func TestMalformedChunkSavesNothing(t *testing.T) {
	cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1, limits: Limits{MaxInFlightBytes: 8 << 20}})
	body, err := (&pmetric.JSONMarshaler{}).MarshalMetrics(newLargeExport(1000))
	require.NoError(t, err)
	body = bytes.ReplaceAll(body, []byte(`"asInt":"2997"`), []byte(`"asInt":"many"`))
	requireReply(t, sendRequest(cluster.nodes[0].service.ServeOTLP, body, "Content-Type", "application/json"), http.StatusBadRequest, 0, 0, "write-malformed")
	require.Empty(t, cluster.readSamples())
}

func TestChunksKeepTheMessagesOfEqualDeltas(t *testing.T) {
	cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1, limits: Limits{MaxInFlightBytes: 16 << 20}})
	export := formatEqualDeltas("library", 0, slices.Repeat([]int{1}, 9000)...)
	labelChange{}.saveExports(cluster.nodes[0], export, export)
	require.EqualValues(t, 9000, cluster.sumValues("orders"))
}

func TestManyChunksOfMergedDeltasAddUp(t *testing.T) {
	cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1, limits: Limits{MaxInFlightBytes: 16 << 20}})
	labelChange{}.saveExports(cluster.nodes[0], formatEqualDeltas("library", 0, slices.Repeat([]int{1}, 36_000)...))
	require.EqualValues(t, 36_000, cluster.sumValues("orders"))
}
