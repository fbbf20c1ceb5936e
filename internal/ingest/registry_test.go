package ingest

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"
)

// formatDelta returns an OTLP request with a delta of 1. start and end are nanoseconds after testNow.
func formatDelta(job, name, scope string, start, end int64) []byte {
	return fmt.Appendf(nil, `{"resourceMetrics": [{"resource": {"attributes": [{"key": "service.name", "value": {"stringValue": %q}}]},
		"scopeMetrics": [{"scope": {"name": %q}, "metrics": [{"name": %q, "sum": {"aggregationTemporality": 1,
		"dataPoints": [{"startTimeUnixNano": "%d", "timeUnixNano": "%d", "asInt": "1"}]}}]}]}]}`, job, scope, name, testNow*1e6+start, testNow*1e6+end)
}

// sendToEachNode gives each node another of bodies first, and returns the saved samples of metric m.
func sendToEachNode(t *testing.T, bodies ...[]byte) []string {
	cluster := startCluster(t, clusterOptions{nodeCount: 3, partitionCount: 2})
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

func TestRestoreDoesNotRenameAPlainStream(t *testing.T) {
	labeled := strings.TrimSuffix(sendToEachNode(t, formatDelta("shop", "m", "library", -1e9, 0), formatDelta("shop", "m", "framework", -1e9, 0))[0], " @0 1")
	require.Contains(t, labeled, "otel_stream_hash")
	set, err := parser.NewParser(parser.Options{}).ParseMetric(labeled)
	require.NoError(t, err)
	cluster := startCluster(t, clusterOptions{nodeCount: 2, partitionCount: 1})
	body := formatDelta("shop", "m", "framework", -1e9, 0)
	requireReply(t, sendRequest(cluster.nodes[0].service.ServeOTLP, body, "Content-Type", "application/json"), http.StatusOK, 1, 0, "{}")
	require.NoError(t, cluster.nodes[0].service.Append(t.Context(), []Sample{{Labels: set, Timestamp: testNow - 60_000, Value: 1}}, AppendOptions{Imported: true}))
	requireReply(t, sendRequest(cluster.nodes[1].service.ServeOTLP, body, "Content-Type", "application/json"), http.StatusOK, 1, 0, "{}")
	expected := []string{labeled + " @-60000 1", `{__name__="m", job="shop"} @0 1`}
	require.Equal(t, expected, slices.DeleteFunc(cluster.readSamples(), func(sample string) bool { return !strings.HasPrefix(sample, `{__name__="m"`) }))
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
	node := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1}).nodes[0]
	for host := range int64(20) {
		serve := func(writer http.ResponseWriter, request *http.Request) {
			request.URL.RawQuery = fmt.Sprint("extra_label=host=", host)
			node.service.ServeOTLP(writer, request)
		}
		requireReply(t, sendRequest(serve, formatDelta("shop", "m", "library", host, host), "Content-Type", "application/json"), http.StatusOK, 1, 0, "{}")
	}
}
