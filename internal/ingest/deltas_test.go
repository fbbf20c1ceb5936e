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

	"panedb/internal/partition"
	"panedb/internal/replica"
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
	cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1})
	cluster.closeEpoch(testNow)
	saved, longText := testDelta{name: "saved", job: "a"}, strings.Repeat("x", 20_000)
	refused := []testDelta{{name: "late", job: "a", offset: -3_600_000}, {name: "invalid", job: "a", store: longText}, {name: longText, job: "a"}}
	cluster.nodes[0].writeDeltas(0, refused...)
	cluster.nodes[0].writeDeltas(1, append(refused, saved)...)
	requireDeltaMarkers(t, cluster, saved)
}

func TestDeltasAtTheSeriesLimitGetMarkers(t *testing.T) {
	cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1, limits: Limits{MaxActiveSeries: 2, MaxSeriesPerValue: 2}})
	node, whole, partial := cluster.nodes[0], testDelta{name: "whole", job: "a"}, testDelta{name: "partial", job: "a"}
	requireReply(t, node.writeSeries(newSeries(-1, 1, "__name__", "whole", "job", "a"), newSeries(-1, 1, "__name__", "partial", "job", "a")), http.StatusNoContent, 2, 0)
	node.writeDeltas(1, whole)
	node.writeDeltas(1, partial, testDelta{name: "partial", job: "a", store: "new"}, testDelta{name: "new", job: "a"})
	requireDeltaMarkers(t, cluster, whole, partial)
}

func TestDeletionOfAllDeltasOfAMarkerDeletesIt(t *testing.T) {
	const interval = topology.DeltaMarkerInterval
	cluster := startCluster(t, clusterOptions{nodeCount: 3, partitionCount: 2})
	writer := cluster.nodes[0]
	deleteSeries := func(maxTime int64, pairs ...string) {
		var matchers []*labels.Matcher
		labels.FromStrings(pairs...).Range(func(label labels.Label) {
			matchers = append(matchers, labels.MustNewMatcher(labels.MatchEqual, label.Name, label.Value))
		})
		require.NoError(t, cluster.nodes[1].service.DeleteSeries(t.Context(), [][]*labels.Matcher{matchers}, math.MinInt64, maxTime))
	}
	writer.writeDeltas(8, []testDelta{
		{"m", "deleted", "", 0}, {"deleted", "a", "", 0}, {"m", "returning", "", 0}, {"m", "partial", "1", 0}, {"m", "partial", "2", 0},
		{"m", "ranged", "", -interval}, {"m", "ranged", "", 0}, {"m", "ranged", "", 2000},
	}...)
	deleteSeries(math.MaxInt64, "job", "deleted")
	deleteSeries(math.MaxInt64, "__name__", "deleted")
	deleteSeries(math.MaxInt64, "job", "returning")
	deleteSeries(math.MaxInt64, "job", "partial", "store", "1")
	deleteSeries(testNow+1000, "job", "ranged")
	deleteSeries(math.MaxInt64, "job", "", "store", "")
	writer.writeDeltas(1, testDelta{"m", "returning", "", 1000})
	requireDeltaMarkers(t, cluster, testDelta{"m", "partial", "", 0}, testDelta{"m", "ranged", "", 0}, testDelta{"m", "returning", "", 1000})
}

func selectMetric(name string) [][]*labels.Matcher {
	return [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "__name__", name)}}
}

// Most new instances are in a partition in which the deletion has matched nothing.
func TestDeltasAfterADeletionOnAnotherNodeGetMarkers(t *testing.T) {
	cluster := startCluster(t, clusterOptions{nodeCount: 2, partitionCount: 4, limits: Limits{Timeout: waitTimeout}})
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

// refusingHost refuses the commands that end with suffix.
type refusingHost struct {
	*testNode
	suffix []byte
}

func (h refusingHost) Enqueue(group replica.GroupID, command []byte, done func(any, error)) error {
	if bytes.HasSuffix(command, h.suffix) {
		return replica.ErrOverloaded.Errorf("too many deletions")
	}
	return h.testNode.Enqueue(group, command, done)
}

func (n *testNode) refuseDeletion(name string) {
	n.service.config.Host = refusingHost{n, partition.EncodeDeletion(selectMetric(name), math.MinInt64, math.MaxInt64)}
	n.service.config.Limits.Timeout = 2 * time.Second
}

func TestRefusedDeletionKeepsDeltaMarkers(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1})
	node, delta := cluster.nodes[0], testDelta{name: "m", job: "a"}
	node.writeDeltas(1, delta)
	node.refuseDeletion("m")
	require.Error(t, node.service.DeleteSeries(t.Context(), selectMetric("m"), math.MinInt64, math.MaxInt64))
	requireDeltaMarkers(t, cluster, delta)
}

// The delta arrives between the first step of DeleteSeries and deleteDeltaMarkers.
func TestDeltaThatPrecedesTheDeletionOfItsMarkerIsDeleted(t *testing.T) {
	cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1})
	node := cluster.nodes[0]
	node.writeDeltas(1, testDelta{name: "m", job: "a"})
	request, err := node.service.startRequest()
	require.NoError(t, err)
	defer request.release()
	require.NoError(t, request.deleteDeltaMarkers(t.Context(), selectMetric("m"), math.MinInt64, math.MaxInt64))
	require.Empty(t, cluster.readSamples())
}

// An expected failure: as above, but the last deletion is refused. The delta should keep its marker.
func TestDeltaDuringAnInterruptedDeletionLacksItsMarker(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1})
	node := cluster.nodes[0]
	node.writeDeltas(1, testDelta{name: "m", job: "a"})
	node.refuseDeletion("m")
	request, err := node.service.startRequest()
	require.NoError(t, err)
	defer request.release()
	require.Error(t, request.deleteDeltaMarkers(t.Context(), selectMetric("m"), math.MinInt64, math.MaxInt64))
	samples := cluster.readSamples()
	require.Len(t, samples, 1, "if the delta has its marker, remove this known issue")
	require.NotContains(t, samples[0], topology.DeltaMarkerMetric)
}

func TestPairThatForwardsTheSameDeltasLosesNone(t *testing.T) {
	cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1})
	var expected []string
	for _, export := range []struct {
		offset   int64
		replicas string
	}{{-180_000, "ab"}, {-120_000, "ab"}, {-60_000, "ab"}, {-56_000, "ba"}, {-50_000, "b"}, {-40_000, "b"}, {20_000, "a"}, {80_000, "b"}} {
		for _, replica := range export.replicas {
			body := bytes.Replace(formatDelta("shop", "m", "library", -3600e9, export.offset*1e6), []byte(`"attributes": [`),
				fmt.Appendf(nil, `"attributes": [{"key": "prometheus_replica", "value": {"stringValue": "%c"}}, `, replica), 1)
			require.Equal(t, "{}", sendRequest(cluster.nodes[0].service.ServeOTLP, body, "Content-Type", "application/json").Body.String())
		}
		expected = append(expected, formatSample(`{__name__="m", job="shop"}`, export.offset, 1))
	}
	require.ElementsMatch(t, expected, slices.DeleteFunc(cluster.readSamples(), func(line string) bool { return !strings.HasPrefix(line, `{__name__="m"`) }))
}

func TestPairLosesNoDeltaThatReachesOneCollector(t *testing.T) {
	cluster := startCluster(t, clusterOptions{nodeCount: 3, partitionCount: 1})
	var expected []string
	for index, export := range []struct {
		start, end, shift int64
		replicas          string
	}{{0, 10_000, 0, "a"}, {10_000, 20_000, 0, "b"}, {20_000, 80_000, 0, "ab"}, {80_000, 80_000, 1, "ba"}, {80_000, 90_000, 0, "a"}, {90_000, 94_000, 0, "b"}, {99_000, 99_000, 0, "a"}, {94_000, 99_000, 1, "ba"}} {
		for _, replica := range export.replicas {
			body := bytes.Replace(formatDelta("shop", "m", "library", export.start*1e6, export.end*1e6), []byte(`"attributes": [`),
				fmt.Appendf(nil, `"attributes": [{"key": "prometheus_replica", "value": {"stringValue": "%c"}}, `, replica), 1)
			require.Equal(t, "{}", sendRequest(cluster.nodes[index%3].service.ServeOTLP, body, "Content-Type", "application/json").Body.String())
		}
		expected = append(expected, formatSample(`{__name__="m", job="shop"}`, export.end+export.shift, 1))
	}
	require.ElementsMatch(t, expected, slices.DeleteFunc(cluster.readSamples(), func(line string) bool { return !strings.HasPrefix(line, `{__name__="m"`) }))
}
