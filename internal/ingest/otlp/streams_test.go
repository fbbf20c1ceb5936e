package otlp

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"
	"pgregory.net/rapid"

	"panedb/internal/ingest/batch"
	"panedb/internal/ingest/batch/batchtest"
	"panedb/internal/topology"
)

type attributes = map[string]any

// delta is a delta sum of 1.
type delta struct {
	resource    attributes
	scope, name string
	attributes  attributes
	start, end  pcommon.Timestamp
}

func marshalDeltas(t require.TestingT, deltas ...delta) []byte {
	metrics := pmetric.NewMetrics()
	for _, source := range deltas {
		owner := metrics.ResourceMetrics().AppendEmpty()
		require.NoError(t, owner.Resource().Attributes().FromRaw(source.resource))
		scope := owner.ScopeMetrics().AppendEmpty()
		scope.Scope().SetName(source.scope)
		metric := scope.Metrics().AppendEmpty()
		metric.SetName(source.name)
		metric.SetEmptySum().SetAggregationTemporality(pmetric.AggregationTemporalityDelta)
		data := metric.Sum().DataPoints().AppendEmpty()
		require.NoError(t, data.Attributes().FromRaw(source.attributes))
		data.SetStartTimestamp(source.start)
		data.SetTimestamp(source.end)
		data.SetIntValue(1)
	}
	body, err := (&pmetric.ProtoMarshaler{}).MarshalMetrics(metrics)
	require.NoError(t, err)
	return body
}

// listSamples returns the series and time of each row, without target_info.
func listSamples(output *batch.Batch) (samples []string) {
	for index := range output.Rows {
		if set := batchtest.DecodeKey(output.GetKey(&output.Rows[index])); set.Get("__name__") != targetInfoName {
			samples = append(samples, fmt.Sprint(set, output.Rows[index].Timestamp))
		}
	}
	return samples
}

func decodeDeltas(t *testing.T, deltas ...delta) (samples []string, rejectedCount int) {
	output := batchtest.NewBatch(marshalDeltas(t, deltas...))
	rejectedCount, err := decodeWhole(t, Protobuf, output)
	require.NoError(t, err)
	return listSamples(output), rejectedCount
}

func TestDistinctStreamsOfOneRequestGetDistinctSeries(t *testing.T) {
	resources := []attributes{
		{"service.name": "team/shop"}, {"service.namespace": "team", "service.name": "shop"},
		{"service.namespace": "blue", "service.instance.id": "0"}, {"service.namespace": "green", "service.instance.id": "0"},
		{"service.name": "shop", "rack": "1"}, {"service.name": "shop", "rack": "2"},
	}
	attributeSets := []attributes{
		nil, {"job": "mail"}, {"job": "sms"}, {"instance": "a"}, {"instance": "b"}, {"a.b": "1"}, {"a_b": "1"}, {"a_b": 1},
		{"__name__": "x"}, {"job": "mail", "exported_job": "sms"}, {"otel.resource.hash": "1"},
	}
	rapid.Check(t, func(r *rapid.T) {
		streams := rapid.SliceOfNDistinct(rapid.Custom(func(r *rapid.T) delta {
			return delta{
				resource: rapid.SampledFrom(resources).Draw(r, "resource"), attributes: rapid.SampledFrom(attributeSets).Draw(r, "attributes"),
				scope: rapid.SampledFrom([]string{"", "library", "framework"}).Draw(r, "scope"),
				name:  rapid.SampledFrom([]string{"a.b", "a_b"}).Draw(r, "name"), end: 5e9,
			}
		}), 1, 40, func(stream delta) string { return fmt.Sprintf("%#v", stream) }).Draw(r, "streams")
		samples, rejectedCount := decodeDeltas(t, streams...)
		require.Zero(r, rejectedCount)
		require.Len(r, slices.Compact(slices.Sorted(slices.Values(samples))), len(streams))
		shuffled, _ := decodeDeltas(t, rapid.Permutation(streams).Draw(r, "order")...)
		require.ElementsMatch(r, samples, shuffled)
	})
}

func TestOnlyCollidingStreamsChangeLabels(t *testing.T) {
	service := attributes{"service.name": "shop"}
	samples, _ := decodeDeltas(t,
		delta{resource: service, scope: "a", name: "m", attributes: attributes{"code": "1", "job": "shop"}, end: 5e9},
		delta{resource: service, scope: "b", name: "m", attributes: attributes{"code": "2"}, end: 5e9},
		delta{resource: service, scope: "b", name: "m", attributes: attributes{"job": "mail"}, end: 5e9})
	require.Equal(t, []string{
		`{__name__="m", code="1", job="shop"} 5000`, `{__name__="m", code="2", job="shop"} 5000`, `{__name__="m", exported_job="mail", job="shop"} 5000`,
	}, samples)
}

func TestSeriesStayAsTheyWereUntilClusterVersion2(t *testing.T) {
	stream := delta{resource: attributes{"service.name": "team/shop"}, scope: "a", name: "m", attributes: attributes{"job": "mail"}, end: 5e9}
	other := stream
	other.scope = "b"
	var output batch.Batch
	cluster := topology.NewStaticMap([]string{"node-1"}, 1, 1)
	cluster.ClusterVersion = 1
	output.Reset(cluster, batchtest.Now, nil)
	output.Buffer = marshalDeltas(t, stream, other)
	rejectedCount, err := decodeWhole(t, Protobuf, &output)
	require.NoError(t, err)
	require.Equal(t, []string{`{__name__="m", job="team/shop"} 5000`}, listSamples(&output))
	require.Equal(t, 1, rejectedCount)
}

func TestSecondDeltaOfOneMillisecondIsRefused(t *testing.T) {
	first, second := delta{name: "m", start: 4e9, end: 5e9}, delta{name: "m", start: 5e9, end: 5e9 + 400_000}
	samples, rejectedCount := decodeDeltas(t, first, second, first)
	require.Equal(t, []string{`{__name__="m"} 5000`, `{__name__="m"} 5000`}, samples, "a resend is no collision")
	require.Equal(t, 1, rejectedCount)
}

func TestStreamThatSucceedsAnotherContinuesItsSeries(t *testing.T) {
	samples, _ := decodeDeltas(t, delta{scope: "old", name: "m", end: 4e9}, delta{scope: "new", name: "m", end: 5e9})
	require.Equal(t, []string{`{__name__="m"} 4000`, `{__name__="m"} 5000`}, samples)
}

func TestReplicaLabelOfAResourceIdentifiesTheSender(t *testing.T) {
	var deltas []delta
	for _, replica := range []attributes{nil, {"prometheus_replica": "a"}, {"prometheus.replica": "b"}} {
		owner := attributes{"service.name": "shop", "rack": "1"}
		maps.Copy(owner, replica)
		deltas = append(deltas, delta{resource: owner, name: "m", end: 5e9})
	}
	output := batchtest.NewBatch(marshalDeltas(t, deltas...))
	output.SetReplicaLabels([]string{"prometheus_replica"})
	rejectedCount, err := decodeWhole(t, Protobuf, output)
	require.NoError(t, err)
	require.Zero(t, rejectedCount)
	senders := map[string][]uint32{}
	for index, row := range output.Rows {
		key := string(output.GetKey(&output.Rows[index]))
		senders[key] = append(senders[key], row.Sender)
	}
	require.Len(t, senders, 2, "m and target_info")
	for _, ids := range senders {
		require.Len(t, slices.Compact(ids), 3)
	}
}

func TestGaugeAndSumOfOneNameGetDistinctSeries(t *testing.T) {
	const points = `"dataPoints": [{"timeUnixNano": "5000000000", "asInt": "1"}]`
	output := batchtest.NewBatch([]byte(`{"resourceMetrics": [{"scopeMetrics": [{"metrics": [
		{"name": "m", "gauge": {` + points + `}}, {"name": "m", "sum": {"aggregationTemporality": 2, ` + points + `}}]}]}]}`))
	_, err := decodeWhole(t, JSON, output)
	require.NoError(t, err)
	require.Len(t, slices.Compact(listSamples(output)), 2)
}
