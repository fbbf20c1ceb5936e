package limits

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/klauspost/compress/snappy"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/longtest"
	"panedb/test/harness"
)

const importEndpoint = "POST /api/v1/import/prometheus"

// formatSeries returns one sample of count series of a metric.
func formatSeries(metric string, count int, timestamp int64) string {
	var text strings.Builder
	for index := range count {
		fmt.Fprintf(&text, "%s{instance=\"%d\"} 1 %d\n", metric, index, timestamp)
	}
	return text.String()
}

func TestRefusalNamesTheFlagOfItsLimit(t *testing.T) {
	t.Parallel()
	now := harness.GetPaneEnd()
	formatRange := func(query string, step string) string {
		return "GET /api/v1/query_range?" + url.Values{
			"query": {query}, "start": {harness.FormatTime(now - 3600_000)}, "end": {harness.FormatTime(now)}, "step": {step},
			"min_watermark": {harness.FormatTime(now)},
		}.Encode()
	}
	largeText := formatSeries("large", 30_000, now)
	for _, limit := range []struct {
		flag, value    string
		endpoint, body string
		status         int
		expectedText   string
	}{
		{"max-write-size", "100KB", importEndpoint, largeText, 400, "write-too-large"},
		{"max-write-decompressed-size", "100KB", "POST /api/v1/write", string(snappy.Encode(nil, []byte(largeText))), 400, "write-too-large"},
		{"write-memory", "1MiB", importEndpoint, largeText, 400, "write-too-large"},
		{"max-labels-per-series", "2", importEndpoint, `m{a="1",b="2"} 1`, 400, "too-many-labels"},
		{"max-label-name-length", "8", importEndpoint, `m{abcdefghi="1"} 1`, 400, "label-too-long"},
		{"max-label-value-length", "8", importEndpoint, `m{a="123456789"} 1`, 400, "label-too-long"},
		{"max-active-series", "300", importEndpoint, largeText, 400, "too-many-series"},
		{"query-max-text-bytes", "10", formatRange("sum(rate(m[5m]))", "15"), "", 422, "query-text-limit"},
		{"query-max-depth", "3", formatRange("(((((m)))))", "15"), "", 422, "query-depth-limit"},
		{"query-max-steps", "100", formatRange("m", "15"), "", 422, "query-step-limit"},
		{"query-max-memory", "1MiB", formatRange("last_over_time(m[2h]) or vector(1)", "0.05"), "", 422, "query-memory-limit"},
		{"query-timeout", "1s", "GET /api/v1/query?query=m&min_watermark=" + harness.FormatTime(now+3600_000), "", 503, "did not finish within 1s"},
	} {
		t.Run(limit.flag, func(t *testing.T) {
			t.Parallel()
			nodeURL := harness.StartCluster(t, 1, map[string]any{"partitions": 2, limit.flag: limit.value}).Nodes[0].URL
			harness.Import(t, nodeURL, formatSeries("m", 200, now-60_000)+formatSeries("m", 200, now))
			reply := harness.SendToEndpoint(t, nodeURL, limit.endpoint, limit.body)
			assert.Equal(t, limit.status, reply.Status)
			assert.Regexp(t, "--"+limit.flag+"[^a-z-]", reply.Body[:min(len(reply.Body), 1000)])
			assert.Contains(t, reply.Body[:min(len(reply.Body), 1000)], limit.expectedText)
		})
	}
}

func TestWriteWithoutQuorumNamesWriteTimeout(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 2, map[string]any{"partitions": 2, "write-timeout": "1s"})
	cluster.Nodes[1].Kill()
	reply := harness.SendToEndpoint(t, cluster.Nodes[0].URL, importEndpoint, "m 1")
	require.Equal(t, http.StatusServiceUnavailable, reply.Status)
	require.Contains(t, reply.Body, "within 1s (--write-timeout)")
}

func TestTooLateSamplesCreateNoSeries(t *testing.T) {
	longtest.Exempt(t)
	t.Parallel()
	cluster := harness.StartCluster(t, 2, map[string]any{"partitions": 4, "max-active-series": 100})
	nodeURL, now := cluster.Nodes[0].URL, harness.GetPaneEnd()
	harness.Import(t, nodeURL, formatSeries("kept", 1, now))
	harness.Query(t, nodeURL, "kept", now)

	reply := harness.TryImport(t, nodeURL, formatSeries("late", 1000, now-3600_000)+formatSeries("kept", 50, now))
	require.Contains(t, reply.Body, "sample-too-late: 1000 refused")
	require.Contains(t, reply.Body, "saved: 50\n")
	require.Equal(t, map[string]float64{"{}": 50}, harness.Query(t, nodeURL, "count(kept)", now))

	var names []string
	harness.GetData(t, nodeURL, "/api/v1/label/__name__/values", nil, &names)
	require.Equal(t, []string{"kept"}, names)
	var series []any
	harness.GetData(t, nodeURL, "/api/v1/series", url.Values{"match[]": {"late"}}, &series)
	require.Empty(t, series)
	// The query may have read the other node's replicas.
	harness.WaitUntil(t, func() error {
		if !strings.Contains(harness.SendToEndpoint(t, nodeURL, "GET /metrics", "").Body, "\npanedb_indexed_series 50\n") {
			return errors.New("panedb_indexed_series is not 50")
		}
		return nil
	})
}
