package ingest

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pmetric"
)

// formatDelta returns an OTLP request with a delta of 1. start and end are nanoseconds after testNow.
func formatDelta(job, name, scope string, start, end int64) []byte {
	return fmt.Appendf(nil, `{"resourceMetrics": [{"resource": {"attributes": [{"key": "service.name", "value": {"stringValue": %q}}]},
		"scopeMetrics": [{"scope": {"name": %q}, "metrics": [{"name": %q, "sum": {"aggregationTemporality": 1,
		"dataPoints": [{"startTimeUnixNano": "%d", "timeUnixNano": "%d", "asInt": "1"}]}}]}]}]}`, job, scope, name, testNow*1e6+start, testNow*1e6+end)
}

// sendToEachNode gives each node another of bodies first, and returns the saved samples of metric m.
func sendToEachNode(t *testing.T, bodies ...[]byte) []string {
	cluster := startMixedCluster(t, clusterOptions{nodeCount: 3, partitionCount: 2})
	for round := range cluster.nodes {
		for index, body := range bodies {
			node := cluster.nodes[(round+index)%len(cluster.nodes)]
			requireReply(t, sendRequest(node.service.ServeOTLP, body, "Content-Type", "application/json"), http.StatusOK, 1, 0, "{}")
		}
	}
	return slices.DeleteFunc(cluster.readSamples(), func(sample string) bool { return !strings.HasPrefix(sample, `{__name__="m"`) })
}

func TestOTLPScopesOfDifferentRequestsGetDistinctSeries(t *testing.T) {
	samples := sendToEachNode(t, formatDelta("shop", "m", "library", -1e9, 0), formatDelta("shop", "m", "framework", -1e9, 0), formatDelta("mail", "m", "framework", -1e9, 0))
	require.Len(t, samples, 3)
	require.Equal(t, []string{`{__name__="m", job="mail"} @0 1`, `{__name__="m", job="shop"} @0 1`}, []string{samples[0], samples[2]})
	require.Contains(t, samples[1], `job="shop", otel_scope_name="framework", otel_stream_hash=`)
}

func TestDeltasOfOneMillisecondCountOnceEach(t *testing.T) {
	var bodies [][]byte
	for _, interval := range [][2]int64{{-1e9, 0}, {0, 400_000}, {400_000, 1_300_000}, {50_100_000, 50_100_000}, {50_200_000, 50_200_000}} {
		bodies = append(bodies, formatDelta("shop", "m", "library", interval[0], interval[1]))
	}
	var expected []string
	for _, offset := range []int64{0, 1, 2, 50, 51} {
		expected = append(expected, formatSample(`{__name__="m", job="shop"}`, offset, 1))
	}
	require.Equal(t, expected, sendToEachNode(t, bodies...))
}

func TestSourcesWithDistinctExtraLabelsShareNoTimestamps(t *testing.T) {
	node := startMixedCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1}).nodes[0]
	for host := range int64(20) {
		serve := func(writer http.ResponseWriter, request *http.Request) {
			request.URL.RawQuery = fmt.Sprint("extra_label=host=", host)
			node.service.ServeOTLP(writer, request)
		}
		requireReply(t, sendRequest(serve, formatDelta("shop", "m", "library", host, host), "Content-Type", "application/json"), http.StatusOK, 1, 0, "{}")
	}
}

// formatExport returns an export with a cumulative m of each scope, "name@version", whose value is the length of that text.
func formatExport(instance string, offset int64, scopes ...string) []byte {
	var parts []string
	for _, scope := range scopes {
		name, version, _ := strings.Cut(scope, "@")
		parts = append(parts, fmt.Sprintf(`{"scope": {"name": %q, "version": %q}, "metrics": [{"name": "m", "sum": {"aggregationTemporality": 2,
			"dataPoints": [{"timeUnixNano": "%d", "asInt": "%d"}]}}]}`, name, version, (testNow+offset)*1e6, len(scope)))
	}
	return fmt.Appendf(nil, `{"resourceMetrics": [{"resource": {"attributes": [{"key": "service.instance.id", "value": {"stringValue": %q}}]},
		"scopeMetrics": [%s]}]}`, instance, strings.Join(parts, ","))
}

// sendExports returns the samples of m that have no stream labels as "instance offset value", and the number of the others.
func sendExports(t *testing.T, nodeCount int, bodies ...[]byte) (plain []string, labeledCount int) {
	cluster := startMixedCluster(t, clusterOptions{nodeCount: nodeCount, partitionCount: 1})
	for index, body := range bodies {
		require.Equal(t, "{}", sendRequest(cluster.nodes[index%nodeCount].service.ServeOTLP, body, "Content-Type", "application/json").Body.String())
	}
	for _, sample := range cluster.readSamples() {
		if strings.Contains(sample, "otel_stream_hash") {
			labeledCount++
		} else {
			plain = append(plain, strings.NewReplacer(`{__name__="m", instance="`, "", `"} @`, " ").Replace(sample))
		}
	}
	return plain, labeledCount
}

func TestRenamedScopeContinuesItsSeries(t *testing.T) {
	plain, labeledCount := sendExports(t, 3,
		formatExport("a", 0, "old"), formatExport("b", 0, "old"), formatExport("a", 60_000, "renamed"), formatExport("b", 60_000, "old"),
		formatExport("a", 120_000, "renamed"), formatExport("b", 120_000, "third"), formatExport("a", 180_000, "old"), formatExport("a", 120_000, "renamed"))
	require.ElementsMatch(t, []string{"a 0 3", "a 60000 7", "a 120000 7", "a 180000 3", "b 0 3", "b 60000 3", "b 120000 5"}, plain)
	require.Zero(t, labeledCount)
}

func TestScopeThatJoinsAnExportKeepsItsLabels(t *testing.T) {
	plain, labeledCount := sendExports(t, 3,
		formatExport("a", 0, "old"), formatExport("a", 60_000, "joined", "old"), formatExport("a", 120_000, "joined"), formatExport("b", 180_000, "joined"))
	require.ElementsMatch(t, []string{"a 0 3", "a 60000 3"}, plain)
	require.Equal(t, 3, labeledCount)
}

func TestScopesThatAlternateInOneSourceAreSeparated(t *testing.T) {
	var bodies [][]byte
	for _, offset := range []int64{0, 60_000, 120_000} {
		bodies = append(bodies, formatExport("a", offset, "old"), formatExport("a", offset+50_000, "joined"))
	}
	plain, labeledCount := sendExports(t, 1, bodies...)
	require.ElementsMatch(t, []string{"a 0 3", "a 50000 6", "a 60000 3", "a 120000 3"}, plain, "the first point looks like a renaming")
	require.Equal(t, 2, labeledCount)
}

func TestVersionThatJoinsAnExportLeavesTheSeriesToTheOlder(t *testing.T) {
	for _, versions := range [][2]string{{"s@1", "s@22"}, {"s@22", "s@1"}} {
		older, newer := versions[0], versions[1]
		plain, labeledCount := sendExports(t, 3,
			formatExport("a", 0, "s@first"), formatExport("a", 1000, older), formatExport("a", 2000, newer, older), formatExport("a", 3000, older, newer))
		require.ElementsMatch(t, []string{"a 0 7", fmt.Sprint("a 1000 ", len(older)), fmt.Sprint("a 2000 ", len(older)), fmt.Sprint("a 3000 ", len(older))}, plain)
		require.Equal(t, 2, labeledCount)
	}
}

func TestDistinctDeltasThatEndTogetherCountOnceEach(t *testing.T) {
	long := formatDelta("shop", "m", "library", -1e9, 0)
	for name, other := range map[string][]byte{
		"empty interval": formatDelta("shop", "m", "library", 0, 0),
		"overlap":        formatDelta("shop", "m", "library", -1e9+400_000, 400_000),
		"scope version":  bytes.Replace(long, []byte(`"library"`), []byte(`"library", "version": "2"`), 1),
	} {
		const series = `{__name__="m", job="shop"}`
		require.Equal(t, []string{formatSample(series, 0, 1), formatSample(series, 1, 1)}, sendToEachNode(t, long, other), name)
	}
}

func TestEmptyIntervalInTheRequestOfItsPredecessorIsSaved(t *testing.T) {
	cluster := startMixedCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1})
	point := fmt.Appendf(nil, `"asInt": "1"}, {"startTimeUnixNano": "%d", "timeUnixNano": "%[1]d", "asInt": "1"}`, testNow*1e6)
	body := bytes.Replace(formatDelta("shop", "m", "library", -1e9, 0), []byte(`"asInt": "1"}`), point, 1)
	for range 2 {
		requireReply(t, sendRequest(cluster.nodes[0].service.ServeOTLP, body, "Content-Type", "application/json"), http.StatusOK, 2, 0, "{}")
	}
	require.Len(t, slices.DeleteFunc(cluster.readSamples(), func(sample string) bool { return !strings.HasPrefix(sample, `{__name__="m"`) }), 2)
}

func TestFirstDeltaOfALaterScopeHasStreamLabels(t *testing.T) {
	const minute = 60e9
	first := formatDelta("shop", "m", "database", -2*minute, -minute)
	samples := sendToEachNode(t, formatDelta("shop", "m", "cache", -4*minute, -3*minute), first,
		formatDelta("shop", "m", "cache", -2*minute, -minute), formatDelta("shop", "m", "database", -minute, 0), first)
	require.Len(t, samples, 4)
	require.Len(t, slices.DeleteFunc(samples, func(sample string) bool { return !strings.Contains(sample, `otel_scope_name="database"`) }), 2)
}

// formatStreams returns an export of the instance a in the namespace prod. Its sum m has one point for each
// of streams, which is "" or "attribute=value". Each value is 1, and the interval of the stream "" is startOffset shorter.
func formatStreams(temporality pmetric.AggregationTemporality, startOffset int64, streams ...string) []byte {
	const attribute = `{"key": %q, "value": {"stringValue": %q}}`
	var points []string
	for _, stream := range streams {
		attributes, start := "", testNow-60_000+startOffset
		if name, value, isSet := strings.Cut(stream, "="); isSet {
			attributes, start = fmt.Sprintf(attribute, name, value), testNow-60_000
		}
		points = append(points, fmt.Sprintf(`{"attributes": [%s], "startTimeUnixNano": "%d", "timeUnixNano": "%d", "asInt": "1"}`, attributes, start*1e6, testNow*1e6))
	}
	return fmt.Appendf(nil, `{"resourceMetrics": [{"resource": {"attributes": [`+attribute+`, `+attribute+`]},
		"scopeMetrics": [{"metrics": [{"name": "m", "sum": {"aggregationTemporality": %d, "dataPoints": [%s]}}]}]}]}`,
		"service.instance.id", "a", "k8s.namespace.name", "prod", temporality, strings.Join(points, ","))
}

func TestDeltasWithEqualTranslatedLabelsCountOnceEach(t *testing.T) {
	const delta = pmetric.AggregationTemporalityDelta
	streams := []string{"k8s.namespace.name=prod", "k8s.namespace.name=", "instance=a", "error.type=", ""}
	for _, startOffset := range []int64{0, 1000} {
		bodies := [][]byte{formatStreams(delta, startOffset, streams...)}
		for _, stream := range streams {
			bodies = append(bodies, formatStreams(delta, startOffset, stream))
		}
		for range 2 {
			plain, labeledCount := sendExports(t, 2, bodies...)
			require.Len(t, slices.DeleteFunc(plain, func(sample string) bool { return !strings.HasPrefix(sample, "a") }), len(streams))
			require.Zero(t, labeledCount)
			slices.Reverse(bodies)
		}
	}
}
