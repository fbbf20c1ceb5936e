package ingest

import (
	"bytes"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"panedb/internal/partition/selection"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

// testDelta is a delta of 1 at testNow+offset, with the attributes job and store.
type testDelta struct {
	name, job, store string
	offset           int64
}

// writeDeltas requires that savedCount of deltas are saved.
func (n *testNode) writeDeltas(savedCount int, deltas ...testDelta) {
	metrics := pmetric.NewMetrics()
	list := metrics.ResourceMetrics().AppendEmpty().ScopeMetrics().AppendEmpty().Metrics()
	for _, delta := range deltas {
		metric := list.AppendEmpty()
		metric.SetName(delta.name)
		metric.SetEmptySum().SetAggregationTemporality(pmetric.AggregationTemporalityDelta)
		point := metric.Sum().DataPoints().AppendEmpty()
		point.SetTimestamp(pcommon.Timestamp((testNow + delta.offset) * 1e6))
		point.SetIntValue(1)
		point.Attributes().PutStr("job", delta.job)
		point.Attributes().PutStr("store", delta.store)
	}
	body, err := (&pmetric.ProtoMarshaler{}).MarshalMetrics(metrics)
	require.NoError(n.cluster.t, err)
	requireReply(n.cluster.t, sendRequest(n.service.ServeOTLP, body, "Content-Type", protobufMediaType), http.StatusOK, savedCount, 0)
}

func requireDeltaMarkers(t *testing.T, cluster *testCluster, expected ...testDelta) {
	var lines []string
	for _, delta := range expected {
		set := labels.FromStrings("__name__", topology.DeltaMarkerMetric, "instance", "panedb", "metric", delta.name, "metric_job", delta.job)
		lines = append(lines, formatSample(set.String(), delta.offset, 1))
	}
	require.ElementsMatch(t, lines, slices.DeleteFunc(cluster.readSamples(), func(line string) bool { return !strings.Contains(line, topology.DeltaMarkerMetric) }))
}

func TestRefusedDeltasGetNoMarker(t *testing.T) {
	cluster := startMixedCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1})
	cluster.closeEpoch(testNow)
	saved, longText := testDelta{name: "saved", job: "a"}, strings.Repeat("x", 20_000)
	refused := []testDelta{{name: "late", job: "a", offset: -3_600_000}, {name: "invalid", job: "a", store: longText}, {name: longText, job: "a"}}
	cluster.nodes[0].writeDeltas(0, refused...)
	cluster.nodes[0].writeDeltas(1, append(refused, saved)...)
	requireDeltaMarkers(t, cluster, saved)
}

func TestDeltasAtTheSeriesLimitGetMarkers(t *testing.T) {
	cluster := startMixedCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1, limits: Limits{MaxActiveSeries: 2, MaxSeriesPerValue: 2}})
	node, whole, partial := cluster.nodes[0], testDelta{name: "whole", job: "a"}, testDelta{name: "partial", job: "a"}
	requireReply(t, node.writeSeries(newSeries(-1, 1, "__name__", "whole", "job", "a"), newSeries(-1, 1, "__name__", "partial", "job", "a")), http.StatusNoContent, 2, 0)
	node.writeDeltas(1, whole)
	node.writeDeltas(1, partial, testDelta{name: "partial", job: "a", store: "new"}, testDelta{name: "new", job: "a"})
	requireDeltaMarkers(t, cluster, whole, partial)
}

func selectMetric(name string) [][]*labels.Matcher {
	return [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "__name__", name)}}
}

// Most new instances are in a partition in which the deletion has matched nothing.
func TestDeltasAfterADeletionOnAnotherNodeGetMarkers(t *testing.T) {
	cluster := startMixedCluster(t, clusterOptions{nodeCount: 2, partitionCount: 4, limits: Limits{Timeout: waitTimeout}})
	var expected []testDelta
	for index := range 8 {
		delta := testDelta{name: fmt.Sprint("m", index), job: "shop"}
		writeDelta := func(instance string) {
			body := bytes.Replace(formatDelta(delta.job, delta.name, "library", -10e9, 0), []byte(`"attributes": [`),
				fmt.Appendf(nil, `"attributes": [{"key": "service.instance.id", "value": {"stringValue": %q}}, `, instance), 1)
			require.Equal(t, "{}", sendRequest(cluster.nodes[0].service.ServeOTLP, body, "Content-Type", "application/json").Body.String())
		}
		writeDelta("deleted")
		require.NoError(t, cluster.nodes[1].service.DeleteSeries(t.Context(), selectMetric(delta.name), math.MinInt64, math.MaxInt64))
		writeDelta(delta.name)
		expected = append(expected, delta)
	}
	requireDeltaMarkers(t, cluster, expected...)
}

// So no delta can lose its marker, whenever it arrives and wherever a deletion fails.
func TestOnlyADeletionThatNamesMarkersDeletesThem(t *testing.T) {
	cluster := startMixedCluster(t, clusterOptions{nodeCount: 1, partitionCount: 2})
	node, delta := cluster.nodes[0], testDelta{name: "m", job: "a"}
	node.writeDeltas(1, delta)
	for _, selected := range [][][]*labels.Matcher{selectMetric("m"), {{labels.MustNewMatcher(labels.MatchRegexp, "__name__", ".+")}}} {
		require.NoError(t, node.service.DeleteSeries(t.Context(), selected, math.MinInt64, math.MaxInt64))
		requireDeltaMarkers(t, cluster, delta)
	}
	require.NoError(t, node.service.DeleteSeries(t.Context(), selectMetric(topology.DeltaMarkerMetric), math.MinInt64, math.MaxInt64))
	require.Empty(t, cluster.readSamples())
}

func TestPendingDeletionKeepsTheMarkersThatItDoesNotName(t *testing.T) {
	cluster := startMixedCluster(t, clusterOptions{nodeCount: 1, partitionCount: 2})
	node, delta := cluster.nodes[0], testDelta{name: "m", job: "a"}
	node.writeDeltas(1, delta)
	selected := [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchRegexp, "__name__", ".+")}}
	require.NoError(t, node.service.BeginDeletion(t.Context(), 1, math.MaxInt64, selected, math.MinInt64, math.MaxInt64))
	requireDeltaMarkers(t, cluster, delta)
	_, err := node.service.BeginDeletions(t.Context(), []TenantDeletion{{Tenant: tenant.Anonymous, Deletion: selection.Deletion{
		ID: 2, CalledAt: time.Now().UnixMilli(), MatcherSets: selected, MinTime: math.MinInt64, MaxTime: math.MaxInt64, PendingFrom: math.MaxInt64,
	}}})
	require.NoError(t, err)
	requireDeltaMarkers(t, cluster, delta)
}
