package guards

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/protobuf/proto"

	"panedb/internal/secretfile"
	"panedb/test/harness"
)

const readToken, writeToken, alertmanagerPassword = "read-s3cret", "write-s3cret", "alertmanager-s3cret"

var endpointsByRole = map[string][]string{
	"public": {"GET /-/healthy", "GET /-/ready"},
	"read": {
		"GET /", "GET /static/main.js", "GET /metrics", "GET /api/v1/query?query=1", "POST /api/v1/query_range", "GET /api/v1/labels",
		"GET /api/v1/series", "GET /api/v1/label/job/values", "GET /api/v1/metadata", "GET /api/v1/rules", "GET /api/v1/alerts",
		"GET /api/v1/explain?query=up", "GET /api/v1/status/buildinfo", "GET /api/v1/status/cluster",
		"GET /api/v1/status/placement", "GET /api/v1/status/queries", "GET /api/v1/status/lagging_producers",
	},
	"write": {"POST /api/v1/write", "POST /api/v1/otlp/v1/metrics", "POST /api/v1/import/prometheus"},
	"admin": {
		"POST /-/reload", "POST /api/v1/admin/placement", "POST /api/v1/admin/nodes/drain", "POST /api/v1/admin/nodes/remove",
		"POST /api/v1/admin/nodes/force_remove", "POST /api/v1/admin/backup/epoch?min_watermark=x", "GET /api/v1/admin/backup/export?partition=x",
		"POST /api/v1/admin/backup/transfer", "POST /api/v1/admin/backup/update", "POST /api/v1/admin/backup/layout",
		"POST /api/v1/admin/backup/restore", "POST /api/v1/admin/backup/extent", "POST /api/v1/admin/queries/cancel", "GET /debug/pprof/", "GET /debug/pprof/cmdline",
	},
}

func sendTo(t *testing.T, nodeURL, endpoint, body string, header ...string) harness.Reply {
	t.Helper()
	method, path, _ := strings.Cut(endpoint, " ")
	reply, err := harness.Send(method, nodeURL+path, body, header...)
	require.NoError(t, err)
	return reply
}

func TestTokensGrantTheirRolesAndAreNeverShown(t *testing.T) {
	t.Parallel()
	failingAlertmanager := httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(failingAlertmanager.Close)
	cluster := harness.StartCluster(t, 1, map[string]any{
		"partitions": 2, "log-level": "debug",
		"read-token-file":  harness.WriteFile(t, "read", readToken+"\r\n"),
		"write-token-file": harness.WriteFile(t, "write", writeToken),
		"rules":            harness.WriteFile(t, "rules.yaml", "groups: [{name: g, rules: [{alert: Always, expr: vector(1)}]}]"),
		"alertmanager-url": strings.Replace(failingAlertmanager.URL, "//", "//user:"+alertmanagerPassword+"@", 1),
	})
	node := cluster.Nodes[0]
	harness.WaitUntil(t, func() error {
		sendTo(t, node.URL, "POST /api/v1/import/prometheus", "up 1", "X-Panedb-Token", writeToken)
		if log, err := os.ReadFile(node.LogPath()); err != nil || !strings.Contains(string(log), "Sending alerts failed") {
			return fmt.Errorf("%s has no failed delivery to Alertmanager", node.LogPath())
		}
		return nil
	})

	var output strings.Builder
	for token, roles := range map[string][]string{
		"": {"public"}, "wrong": {"public"}, readToken: {"public", "read"}, writeToken: {"public", "write"},
		cluster.AdminToken: {"public", "read", "write", "admin"},
	} {
		basic := "Basic " + base64.StdEncoding.EncodeToString([]byte("anyone:"+token))
		for _, header := range [][]string{{"Authorization", "Bearer " + token}, {"Authorization", basic}, {"X-Panedb-Token", token}} {
			for role, endpoints := range endpointsByRole {
				for _, endpoint := range endpoints {
					reply := sendTo(t, node.URL, endpoint, "", header...)
					assert.Equal(t, !slices.Contains(roles, role), reply.Status == http.StatusUnauthorized, "%s with %q: %d", endpoint, header, reply.Status)
					fmt.Fprintln(&output, reply)
				}
			}
		}
	}

	node.Stop()
	log, err := os.ReadFile(node.LogPath())
	require.NoError(t, err)
	clusterKey, err := secretfile.Read(filepath.Join(node.Directory, "../cluster-key"))
	require.NoError(t, err)
	for _, secret := range []string{readToken, writeToken, alertmanagerPassword, cluster.AdminToken, clusterKey} {
		require.NotContains(t, string(log), secret)
		require.False(t, strings.Contains(output.String(), secret), "a response contains %s", secret)
	}
}

func TestUnauthorizedWritesGetTheErrorFormatOfTheirProtocol(t *testing.T) {
	t.Parallel()
	nodeURL := harness.StartCluster(t, 1, map[string]any{"partitions": 2, "write-token-file": harness.WriteFile(t, "write", writeToken)}).Nodes[0].URL
	reply := sendTo(t, nodeURL, "POST /api/v1/otlp/v1/metrics", "", "Content-Type", "application/x-protobuf")
	require.Equal(t, "application/x-protobuf", reply.Header.Get("Content-Type"))
	var decoded status.Status
	require.NoError(t, proto.Unmarshal([]byte(reply.Body), &decoded))
	require.Contains(t, decoded.Message, "--write-token-file")

	reply = sendTo(t, nodeURL, "POST /api/v1/write", "")
	require.Equal(t, "0", reply.Header.Get("X-Prometheus-Remote-Write-Samples-Written"))
	require.Contains(t, reply.Body, "--write-token-file")
}

func TestNodeWithoutTokensRefusesAdminCallsAndCrossOriginWrites(t *testing.T) {
	t.Parallel()
	nodeURL := harness.StartCluster(t, 1, map[string]any{"partitions": 2}).Nodes[0].URL
	for _, endpoint := range endpointsByRole["admin"] {
		require.Equal(t, http.StatusUnauthorized, sendTo(t, nodeURL, endpoint, "").Status, endpoint)
	}
	for _, endpoint := range endpointsByRole["write"] {
		require.Equal(t, http.StatusForbidden, sendTo(t, nodeURL, endpoint, "up 1", "Sec-Fetch-Site", "cross-site").Status, endpoint)
	}
}

func TestReplacedTokenAppliesWithoutRestart(t *testing.T) {
	t.Parallel()
	path := harness.WriteFile(t, "read", readToken)
	nodeURL := harness.StartCluster(t, 1, map[string]any{"partitions": 2, "read-token-file": path}).Nodes[0].URL
	getStatus := func(token string) int {
		return sendTo(t, nodeURL, "GET /api/v1/status/buildinfo", "", "X-Panedb-Token", token).Status
	}
	require.Equal(t, http.StatusOK, getStatus(readToken))
	require.NoError(t, os.WriteFile(path, []byte("rotated\n"), 0o600))
	harness.WaitUntil(t, func() error {
		if status := getStatus("rotated"); status != http.StatusOK {
			return fmt.Errorf("the new token gets status %d", status)
		}
		return nil
	})
	require.Equal(t, http.StatusUnauthorized, getStatus(readToken))
}

func TestWriteWithTheReplacedTokenIsRetryable(t *testing.T) {
	t.Parallel()
	path := harness.WriteFile(t, "write", writeToken)
	node := harness.StartCluster(t, 1, map[string]any{"partitions": 2, "write-token-file": path}).Nodes[0]
	write := func(token string) harness.Reply {
		return sendTo(t, node.URL, "POST /api/v1/import/prometheus", "", "X-Panedb-Token", token)
	}
	require.Equal(t, http.StatusNoContent, write(writeToken).Status)
	require.NoError(t, os.WriteFile(path, []byte("rotated\n"), 0o600))
	require.Equal(t, http.StatusNoContent, write("rotated").Status)
	reply := write(writeToken)
	require.Equal(t, http.StatusServiceUnavailable, reply.Status)
	require.Contains(t, reply.Body, "write-token-replaced")
	require.Equal(t, http.StatusUnauthorized, write("wrong").Status)

	// The file changes again, while the node runs and while it is stopped.
	require.NoError(t, os.WriteFile(path, []byte("third\n"), 0o600))
	require.Equal(t, http.StatusNoContent, write("third").Status)
	require.Equal(t, http.StatusServiceUnavailable, write(writeToken).Status)
	node.Stop()
	require.NoError(t, os.WriteFile(path, []byte("fourth\nfifth\n"), 0o600))
	require.NoError(t, node.Start())
	harness.WaitReady(t, node)
	for token, expected := range map[string]int{writeToken: 503, "rotated": 503, "third": 503, "fourth": 204, "fifth": 204, "wrong": 401} {
		require.Equal(t, expected, write(token).Status, token)
	}
}
