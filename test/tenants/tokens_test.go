package tenants_test

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/localcluster"
	"panedb/test/harness"
)

const (
	oldConfig = "overrides: {a: {read_tokens: [old], write_tokens: [old]}}"
	newConfig = "overrides: {a: {read_tokens: [new], write_tokens: [new], metric_relabel_configs: [{regex: email, action: labeldrop}]}}"
)

// startClusterWithTokens gives the first node a file of its own, at path. Those of the others keep oldConfig.
func startClusterWithTokens(t *testing.T, nodeCount int) (cluster *localcluster.Cluster, path string) {
	directory := t.TempDir()
	cluster = harness.StartCluster(t, nodeCount, map[string]any{
		"partitions": 2, "read-token-file": harness.WriteFile(t, "read", "read"), "write-token-file": harness.WriteFile(t, "write", "write"),
	})
	for index, node := range cluster.Nodes {
		nodePath := filepath.Join(directory, fmt.Sprint(index))
		require.NoError(t, os.WriteFile(nodePath, []byte(oldConfig), 0o600))
		if index == 0 || index == nodeCount-1 {
			restartWithOption(t, node, "runtime-config: "+nodePath)
		}
	}
	return cluster, filepath.Join(directory, "0")
}

// requireNewConfig sends requests to a node from its first moment, and requires that none is served under oldConfig.
func requireNewConfig(t *testing.T, node *localcluster.Node, timestamp int64) {
	for _, request := range []struct {
		method, path, token string
		expected            int
	}{
		{http.MethodPost, importPath, "write", http.StatusNoContent}, {http.MethodPost, importPath, "old", http.StatusUnauthorized},
		{http.MethodGet, "/api/v1/labels", "old", http.StatusUnauthorized}, {http.MethodPost, importPath, "new", http.StatusNoContent},
	} {
		body := fmt.Sprintf("%s{email=\"secret\"} 1 %d\n", request.token, timestamp)
		harness.WaitUntil(t, func() error {
			reply, err := harness.Send(request.method, node.URL+request.path, body, "X-Scope-OrgID", "a", "X-Panedb-Token", request.token)
			if err != nil {
				return err
			} else if reply.Status == http.StatusServiceUnavailable {
				return fmt.Errorf("status 503: %s", reply.Body)
			}
			require.Equal(t, request.expected, reply.Status, "%v: %s", request, reply.Body)
			return nil
		})
	}
}

func TestRevokedTokenStaysRevokedOnARestartedOrReplacedNode(t *testing.T) {
	t.Parallel()
	cluster, path := startClusterWithTokens(t, 3)
	admin, node, end := client{t, cluster.URLs()[0], "a", cluster.AdminToken}, cluster.Nodes[2], getRecentPane()
	node.Stop()
	require.Equal(t, http.StatusOK, admin.reloadFile(path, newConfig).Status)
	require.NoError(t, node.Start())
	requireNewConfig(t, node, end)

	harness.WaitReady(t, cluster)
	node.Stop()
	require.NoError(t, os.RemoveAll(node.DataDirectory()))
	require.NoError(t, node.Start())
	harness.WaitReady(t, node)
	for _, member := range cluster.Nodes {
		requireNewConfig(t, member, end)
	}
	require.Equal(t, map[string]string{"{__name__:new}": "1", "{__name__:write}": "1"}, admin.query(`{__name__=~".+"}`, end))
}

func TestRemovedNodeNeitherWritesNorPublishes(t *testing.T) {
	t.Parallel()
	cluster, path := startClusterWithTokens(t, 4)
	admin, removed, end := client{t, cluster.URLs()[0], "a", cluster.AdminToken}, cluster.Nodes[3], getRecentPane()
	for _, verb := range []string{"drain", "remove"} {
		harness.WaitUntil(t, func() error {
			tokenFile := harness.WriteFile(t, "token", cluster.AdminToken)
			if output, err := exec.CommandContext(t.Context(), harness.Executable, "node", verb, "4", "--url", admin.url, "--token-file", tokenFile).CombinedOutput(); err != nil {
				return fmt.Errorf("%s: %w: %s", verb, err, output)
			}
			return nil
		})
	}
	require.Equal(t, http.StatusOK, admin.reloadFile(path, newConfig).Status)
	stale := admin.withURL(removed.URL)
	for _, token := range []string{"old", "new", "write"} {
		reply := stale.withToken(token).send(http.MethodPost, importPath, fmt.Sprintf("stale 1 %d\n", end))
		require.Equal(t, http.StatusServiceUnavailable, reply.Status, reply.Body)
	}
	require.Equal(t, http.StatusServiceUnavailable, stale.send(http.MethodPost, "/-/reload", "").Status)
	requireNewConfig(t, cluster.Nodes[0], end)
	require.Empty(t, admin.query("stale", end))
}
