package otlp

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"panedb/internal/ingest/batch/batchtest"
	"panedb/internal/ingest/otlp/otlptest"
)

type attributes = otlptest.Attributes

func translateStream(t *testing.T, stream otlptest.Stream) string {
	stream.Name = "m"
	output := batchtest.NewBatch(otlptest.MarshalRequest(stream.NewPoint(5000, 1)))
	rejectedCount, err := decodeWhole(t, Protobuf, output)
	require.NoError(t, err)
	if rejectedCount > 0 {
		return output.Refusals.Err().Error()
	}
	return batchtest.DecodeKey(output.GetKey(&output.Rows[0])).DropReserved(func(name string) bool { return name == "__name__" }).String()
}

func TestLabelsOfAPoint(t *testing.T) {
	library, shop, pod := otlptest.Scope{Name: "library"}, attributes{"service.name": "shop"}, attributes{"k8s.pod.name": "a"}
	podHash := fmt.Sprintf("otel_resource_hash=\"%x\"", xxh3.HashStringSeed("a", xxh3.HashString("k8s.pod.name")))
	for expected, stream := range map[string]otlptest.Stream{
		`{}`:                         {Kind: otlptest.CumulativeSum},
		`{otel_temporality="delta"}`: {Kind: otlptest.DeltaSum},
		`{otel_scope_a_b="1;2", otel_scope_name="n", otel_scope_schema_url="u", otel_scope_version="v"}`: {
			Scope: otlptest.Scope{Name: "n", Version: "v", SchemaURL: "u", Attributes: attributes{"a.b": 1, "a_b": "2", "empty": ""}},
		},
		`{otel_scope_version="v"}`:                                  {Scope: otlptest.Scope{Version: "v"}},
		`{exported_otel_scope_name="a", otel_scope_name="n"}`:       {Scope: otlptest.Scope{Name: "n", Attributes: attributes{"name": "a"}}},
		`{exported_otel_scope_name="a", otel_scope_name="library"}`: {Scope: library, Attributes: attributes{"otel.scope.name": "a"}},
		`{otel_scope_name="forwarded"}`:                             {Attributes: attributes{"otel_scope_name": "forwarded"}},
		`{exported_otel_temporality="delta"}`:                       {Attributes: attributes{"otel.temporality": "delta"}},
		`{job="mail", le="1"}`:                                      {Attributes: attributes{"job": "mail", "le": 1}},
		`{exported_le="1"}`:                                         {Kind: otlptest.CumulativeHistogram, Attributes: attributes{"le": 1}},
		`{exported_job="mail", job="shop"}`:                         {Resource: shop, Attributes: attributes{"job": "mail"}},
		`{exported_job="shop", job="shop"}`:                         {Resource: shop, Attributes: attributes{"job": "shop"}},
		`{job="a/b/c"}`:                                             {Resource: attributes{"service.namespace": "a/b", "service.name": "c"}},

		`{k8s_pod_name="b", ` + podHash + `}`:                            {Resource: pod, Attributes: attributes{"k8s.pod.name": "b"}},
		`{exported_k8s_pod_name="a", k8s_pod_name="a", ` + podHash + `}`: {Resource: pod, Attributes: pod},
	} {
		require.Equal(t, expected, translateStream(t, stream))
	}
}

func TestServicesWithOneJobGetDistinctSeries(t *testing.T) {
	isTaken := map[string]bool{}
	for _, resource := range []attributes{
		{"service.name": "a/b/c"}, {"service.namespace": "a", "service.name": "b/c"}, {"service.namespace": "a/b", "service.name": "c"},
		{"service.name": "a/"}, {"service.namespace": "a", "service.name": ""}, {"service.namespace": "a"}, {"service.namespace": "b"}, {},
	} {
		series := translateStream(t, otlptest.Stream{Resource: resource})
		require.False(t, isTaken[series], resource)
		isTaken[series] = true
	}
}

func TestScopeWithTooManyAttributesIsRefused(t *testing.T) {
	scope := otlptest.Scope{Attributes: attributes{}}
	for index := range maxScopeAttributes + 1 {
		scope.Attributes[fmt.Sprint("a", index)] = 1
	}
	require.Contains(t, translateStream(t, otlptest.Stream{Scope: scope}), "too-many-labels: 1 refused")
}

func TestReplicaLabelOfAResourceIdentifiesTheSender(t *testing.T) {
	var points []otlptest.Point
	for _, replica := range []attributes{nil, {"prometheus_replica": "a"}, {"prometheus.replica": "b"}} {
		owner := attributes{"service.name": "shop", "rack": "1"}
		maps.Copy(owner, replica)
		points = append(points, otlptest.Stream{Resource: owner, Name: "m"}.NewPoint(5000, 1))
	}
	output := batchtest.NewBatch(otlptest.MarshalRequest(points...))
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
