package known

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/ingest/otlp/otlptest"
	"panedb/test/harness"
)

// The watermark passes the lateness window of both streams before the backup and the restore.
func TestRestoreMergesStreamsWhoseOwnershipsHaveExpired(t *testing.T) {
	t.Parallel()
	directory, end := t.TempDir(), time.Now().Add(-time.Minute).UnixMilli()
	var nodeURL string
	for index, command := range []string{"backup", "restore"} {
		cluster := harness.StartCluster(t, 1, map[string]any{"partitions": 1})
		nodeURL = cluster.URLs()[0]
		harness.Export(t, nodeURL, otlptest.Stream{Name: []string{"a.b", "a_b"}[index]}.NewPoint(end-1_800_000+1000*int64(index), 1))
		for timestamp := end - 1_740_000; timestamp <= end; timestamp += 60_000 {
			harness.Export(t, nodeURL, otlptest.Stream{Name: "load"}.NewPoint(timestamp, 1))
		}
		harness.Query(t, nodeURL, "load", end)
		requireCommand(t, command, nodeURL, cluster.AdminToken, directory)
	}
	expectBug(t, 1.0, 2.0, harness.Query(t, nodeURL, "sum(count_over_time(a_b[1h]))", end)["{}"])
}

// The sender writes after the restore has sent the samples of the deletion, and before that deletion begins.
func TestRestoredDeletionRemovesALateSampleOfASender(t *testing.T) {
	t.Parallel()
	options := map[string]any{"partitions": 1, "rules": []string{harness.WriteFile(t, "rules.yaml", "groups: [{name: g, rules: [{record: total, expr: sum(load)}]}]")}}
	source, target := harness.StartCluster(t, 1, options), harness.StartCluster(t, 1, options)
	sourceURL, targetURL, directory, end := source.URLs()[0], target.URLs()[0], t.TempDir(), time.Now().Add(-12*time.Hour).UnixMilli()
	sendDeletion := func(nodeURL, token string, isImmediate bool) harness.Reply {
		reply, err := harness.Send(http.MethodPost, fmt.Sprint(nodeURL, "/api/v1/admin/tsdb/delete_series?match[]=load&immediate=", isImmediate), "", "Authorization", "Bearer "+token)
		require.NoError(t, err)
		return reply
	}
	harness.Import(t, sourceURL, fmt.Sprint("load 1 ", end))
	harness.Query(t, sourceURL, "total", end)
	require.Contains(t, sendDeletion(sourceURL, source.AdminToken, false).Body, "the deletion is committed;")
	requireCommand(t, "backup", sourceURL, source.AdminToken, directory)

	parsedURL, err := url.Parse(targetURL)
	require.NoError(t, err)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body) // The node refuses an incomplete body.
		if bytes.HasPrefix(body, []byte(`{"deletion"`)) {
			harness.Import(t, targetURL, fmt.Sprint("load 10 ", end-1000))
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		httputil.NewSingleHostReverseProxy(parsedURL).ServeHTTP(w, r)
	}))
	defer proxy.Close()
	requireCommand(t, "restore", proxy.URL, target.AdminToken, directory)
	require.Equal(t, 11.0, harness.Query(t, targetURL, "sum_over_time(load[1m])", end)["{}"])
	harness.WaitUntil(t, func() error {
		if reply := sendDeletion(targetURL, target.AdminToken, true); reply.Status != http.StatusNoContent {
			return fmt.Errorf("got status %d, expected 204: %s", reply.Status, reply.Body)
		}
		return nil
	})
	expectBug(t, 10.0, 0.0, harness.Query(t, targetURL, "sum_over_time(load[1m])", end)["{}"])
}

func requireCommand(t *testing.T, command, nodeURL, token, directory string) {
	output, err := exec.CommandContext(t.Context(), harness.Executable, command, "--url", nodeURL, "--token-file", harness.WriteFile(t, "token", token), directory).CombinedOutput()
	require.NoError(t, err, "%s", output)
}
