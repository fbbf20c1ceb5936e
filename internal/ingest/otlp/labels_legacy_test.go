package otlp

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"
	"pgregory.net/rapid"

	"panedb/internal/ingest/batch"
	"panedb/internal/ingest/batch/batchtest"
)

// delta is a delta sum of 1.
type delta struct {
	resource                  attributes
	scope, scopeVersion, name string
	attributes                attributes
	start, end                pcommon.Timestamp
}

func marshalDeltas(t require.TestingT, deltas ...delta) []byte {
	metrics := pmetric.NewMetrics()
	for _, source := range deltas {
		owner := metrics.ResourceMetrics().AppendEmpty()
		require.NoError(t, owner.Resource().Attributes().FromRaw(source.resource))
		scope := owner.ScopeMetrics().AppendEmpty()
		scope.Scope().SetName(source.scope)
		scope.Scope().SetVersion(source.scopeVersion)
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

// testRegistry holds the owner of each key.
type testRegistry map[uint64]uint64

func (r testRegistry) RegisterSeries(_ context.Context, requests []Registration) (isGranted []bool, err error) {
	for _, request := range requests {
		if _, isKnown := r[request.Key]; !isKnown {
			r[request.Key] = request.Owner
		}
		isGranted = append(isGranted, r[request.Key] == request.Owner)
	}
	return isGranted, nil
}

func (testRegistry) RegisterSuccessors(_ context.Context, requests []Registration) (isGranted []bool, err error) {
	return make([]bool, len(requests)), nil
}

func (testRegistry) RegisterVersions(_ context.Context, requests []Registration) (isGranted []bool, err error) {
	return slices.Repeat([]bool{true}, len(requests)), nil
}

func (testRegistry) ObserveStream(uint64, Registration, bool) (isInterleaved bool) { return false }

func (r testRegistry) RegisterTimestamps(ctx context.Context, requests []Registration) (isGranted []bool, err error) {
	return r.RegisterSeries(ctx, requests)
}

func decodeDeltas(t *testing.T, deltas ...delta) (samples []string, rejectedCount int) {
	return testRegistry{}.decodeDeltas(t, deltas...)
}

func (r testRegistry) decodeDeltas(t *testing.T, deltas ...delta) (samples []string, rejectedCount int) {
	output := batchtest.NewBatch(marshalDeltas(t, deltas...))
	rejectedCount, err := decodeWithRegistry(t, Protobuf, output, r)
	require.NoError(t, err)
	return listSamples(output), rejectedCount
}

func TestDistinctStreamsGetDistinctSeriesInAnyRequest(t *testing.T) {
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
		registry := testRegistry{}
		var samples []string
		for request := range slices.Chunk(streams, rapid.IntRange(1, len(streams)).Draw(r, "request length")) {
			decoded, rejectedCount := registry.decodeDeltas(t, request...)
			require.Zero(r, rejectedCount)
			samples = append(samples, decoded...)
		}
		require.Len(r, slices.Compact(slices.Sorted(slices.Values(samples))), len(streams))
		shuffled, _ := registry.decodeDeltas(t, rapid.Permutation(streams).Draw(r, "order")...)
		require.ElementsMatch(r, samples, shuffled)
	})
}

func TestOrderOfAnExportDoesNotDecideBetweenNewStreams(t *testing.T) {
	first, second := delta{scope: "cache", name: "m", end: 5e9}, delta{scope: "database", name: "m", end: 5e9}
	samples, _ := decodeDeltas(t, first, second)
	reversed, _ := decodeDeltas(t, second, first)
	require.Equal(t, samples, []string{reversed[1], reversed[0]})
}

func TestOnlyCollidingStreamsChangeLabels(t *testing.T) {
	service := attributes{"service.name": "shop"}
	samples, _ := decodeDeltas(t,
		delta{resource: service, scope: "a", name: "m", attributes: attributes{"code": 1, "job": "shop"}, end: 5e9},
		delta{resource: service, scope: "a", name: "m", attributes: attributes{"code": "timeout", "job": "shop"}, end: 5e9},
		delta{resource: service, scope: "b", name: "m", attributes: attributes{"route": "2"}, end: 5e9},
		delta{resource: attributes{"service.name": "@acme/shop"}, scope: "b", name: "m", attributes: attributes{"route": "2"}, end: 5e9},
		delta{resource: attributes{"service.namespace": "blue"}, scope: "c", name: "m", attributes: attributes{"route": "2"}, end: 5e9},
		delta{resource: service, scope: "b", name: "m", attributes: attributes{"job": "mail"}, end: 5e9})
	require.Equal(t, []string{
		`{__name__="m", code="1", job="shop"} 5000`, `{__name__="m", code="timeout", job="shop"} 5000`, `{__name__="m", job="shop", route="2"} 5000`,
		`{__name__="m", job="@acme/shop", route="2"} 5000`, `{__name__="m", route="2"} 5000`, `{__name__="m", exported_job="mail", job="shop"} 5000`,
	}, samples)
}

func TestConsecutiveDeltasGetDistinctTimestampsInAnyRequest(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		var deltas []delta
		end := pcommon.Timestamp(5e9 + rapid.IntRange(0, 1e6).Draw(r, "offset"))
		durations := []pcommon.Timestamp{1, 400_000, 700_000, 1e6, 2_500_000, shortDeltaLimit*1e6 - 1, shortDeltaLimit * 1e6, 1e9}
		for _, duration := range rapid.SliceOfN(rapid.SampledFrom(durations), 1, shortDeltaLimit-1).Draw(r, "durations") {
			deltas, end = append(deltas, delta{name: "m", start: end, end: end + duration}), end+duration
		}
		registry := testRegistry{}
		var samples []string
		for _, sent := range rapid.Permutation(deltas).Draw(r, "order") {
			decoded, _ := registry.decodeDeltas(t, sent)
			samples = append(samples, decoded...)
		}
		require.Len(r, slices.Compact(slices.Sorted(slices.Values(samples))), len(deltas))
		resent, _ := registry.decodeDeltas(t, deltas...)
		require.ElementsMatch(r, samples, resent)
	})
}

func TestDeltaWithoutAFreeMillisecondIsRefused(t *testing.T) {
	var deltas []delta
	for index := range pcommon.Timestamp(shortDeltaLimit + 1) {
		deltas = append(deltas, delta{name: "m", start: 5e9 + index, end: 5e9 + index + 1})
	}
	samples, rejectedCount := decodeDeltas(t, deltas...)
	require.Equal(t, []int{shortDeltaLimit - 1, 2}, []int{len(slices.Compact(samples)), rejectedCount})
}

func TestDeltasWithoutAStartGetDistinctTimestamps(t *testing.T) {
	first, second := delta{name: "m", end: 5e9}, delta{name: "m", end: 5e9 + 400_000}
	samples, _ := decodeDeltas(t, first, second, first)
	require.Equal(t, []string{`{__name__="m"} 5000`, `{__name__="m"} 5001`, `{__name__="m"} 5000`}, samples)
}

func TestSecondOverlappingDeltaOfOneMillisecondIsRefused(t *testing.T) {
	first, second := delta{name: "m", start: 4e9, end: 5e9}, delta{name: "m", start: 4e9, end: 5e9 + 400_000}
	samples, rejectedCount := decodeDeltas(t, first, second, first)
	require.Equal(t, []string{`{__name__="m"} 5000`, `{__name__="m"} 5000`}, samples, "a resend is no collision")
	require.Equal(t, 1, rejectedCount)
}

func TestStreamThatSucceedsAnotherContinuesItsSeries(t *testing.T) {
	samples, _ := decodeDeltas(t, delta{scopeVersion: "1", name: "m", end: 4e9}, delta{scopeVersion: "2", name: "m", end: 5e9})
	require.Equal(t, []string{`{__name__="m"} 4000`, `{__name__="m"} 5000`}, samples)
}

// Releases before cluster version 2 store it there, and it can be resent across an upgrade.
func TestEmptyIntervalKeepsItsTimestamp(t *testing.T) {
	samples, _ := decodeDeltas(t, delta{name: "m", start: 5e9, end: 5e9})
	require.Equal(t, []string{`{__name__="m"} 5000`}, samples)
}

func TestCopiesOfAShortDeltaGetOneTimestamp(t *testing.T) {
	registry := testRegistry{}
	decodeCopy := func(replica string, end pcommon.Timestamp) []string {
		output := batchtest.NewBatch(marshalDeltas(t, delta{resource: attributes{"prometheus_replica": replica}, name: "m", start: end - 1, end: end}))
		output.SetReplicaLabels([]string{"prometheus_replica"})
		_, err := decodeWithRegistry(t, Protobuf, output, registry)
		require.NoError(t, err)
		return listSamples(output)
	}
	decodeCopy("a", 5e9+1)
	require.Equal(t, decodeCopy("a", 5e9+2), decodeCopy("b", 5e9+2))
}

func TestResetKeepsTheSeriesOfAScopeVersion(t *testing.T) {
	const scope = `{"scope": {"version": "%d"}, "metrics": [{"name": "m", "sum": {"aggregationTemporality": 2,
		"dataPoints": [{"startTimeUnixNano": "%d", "timeUnixNano": "5000000000", "asInt": "1"}]}}]}`
	decodeExport := func(firstStart int) []string {
		output := batchtest.NewBatch(fmt.Appendf(nil, `{"resourceMetrics": [{"scopeMetrics": [%s, %s]}]}`, fmt.Sprintf(scope, 0, firstStart), fmt.Sprintf(scope, 1, 2)))
		_, err := decodeWithRegistry(t, JSON, output, testRegistry{})
		require.NoError(t, err)
		return listSamples(output)
	}
	require.Equal(t, decodeExport(1), decodeExport(3))
}

func TestChangeOfTemporalityContinuesTheSeries(t *testing.T) {
	registry := testRegistry{}
	for _, temporality := range []string{"1", "2"} {
		output := batchtest.NewBatch([]byte(`{"resourceMetrics": [{"scopeMetrics": [{"metrics": [
			{"name": "m", "sum": {"aggregationTemporality": ` + temporality + `, "dataPoints": [{"timeUnixNano": "5000000000", "asInt": "1"}]}}]}]}]}`))
		_, err := decodeWithRegistry(t, JSON, output, registry)
		require.NoError(t, err)
		require.Equal(t, []string{`{__name__="m"} 5000`}, listSamples(output))
	}
}

func TestVersionsOfAScopeInOneExportGetDistinctSeries(t *testing.T) {
	samples, _ := decodeDeltas(t, delta{scopeVersion: "1", name: "m", end: 5e9}, delta{scopeVersion: "2", name: "m", end: 5e9})
	require.Len(t, slices.Compact(samples), 2)
}

func TestGaugeAndSumOfOneNameGetDistinctSeries(t *testing.T) {
	const points = `"dataPoints": [{"timeUnixNano": "5000000000", "asInt": "1"}]`
	output := batchtest.NewBatch([]byte(`{"resourceMetrics": [{"scopeMetrics": [{"metrics": [
		{"name": "m", "gauge": {` + points + `}}, {"name": "m", "sum": {"aggregationTemporality": 2, ` + points + `}}]}]}]}`))
	_, err := decodeWithRegistry(t, JSON, output, testRegistry{})
	require.NoError(t, err)
	require.Len(t, slices.Compact(listSamples(output)), 2)
}

func TestSuffixedSeriesShareNoSeriesWithAnotherMetric(t *testing.T) {
	const points = `"dataPoints": [{"timeUnixNano": "5000000000", "count": "1", "sum": 1}]`
	output := batchtest.NewBatch([]byte(`{"resourceMetrics": [{"scopeMetrics": [{"metrics": [
		{"name": "m", "histogram": {"aggregationTemporality": 2, ` + points + `}}, {"name": "m", "summary": {` + points + `}},
		{"name": "m.count", "gauge": {"dataPoints": [{"timeUnixNano": "5000000000", "asInt": "1"}]}}]}]}]}`))
	_, err := decodeWithRegistry(t, JSON, output, testRegistry{})
	require.NoError(t, err)
	require.Len(t, slices.Compact(slices.Sorted(slices.Values(listSamples(output)))), 6)
}
