package harness

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/coordinator"
	"panedb/internal/localcluster"
	"panedb/internal/topology"
)

// GetStatus returns the status of the cluster, as the node at nodeURL reports it.
func GetStatus(t testing.TB, nodeURL string) (status coordinator.Status) {
	t.Helper()
	GetData(t, nodeURL, "/api/v1/status/cluster", nil, &status)
	return status
}

// FindNode returns the process of the node with an ID. The first node of cluster must be running.
func FindNode(t testing.TB, cluster *localcluster.Cluster, id topology.NodeID) *localcluster.Node {
	t.Helper()
	members := GetStatus(t, cluster.Nodes[0].URL).Nodes
	index := slices.IndexFunc(members, func(member coordinator.NodeStatus) bool { return member.ID == id })
	require.GreaterOrEqual(t, index, 0, "node %d is not in %+v", id, members)
	return cluster.Nodes[slices.Index(cluster.URLs(), "http://"+members[index].ClientAddress)]
}

// FindCoordinator is FindNode for the coordinator.
func FindCoordinator(t testing.TB, cluster *localcluster.Cluster) *localcluster.Node {
	t.Helper()
	return FindNode(t, cluster, GetStatus(t, cluster.Nodes[0].URL).Coordinator)
}

// RestartNodes kills all of nodes, and then starts them. It does not wait until they are ready.
func RestartNodes(t testing.TB, nodes ...*localcluster.Node) {
	t.Helper()
	for _, member := range nodes {
		member.Kill()
	}
	for _, member := range nodes {
		require.NoError(t, member.Start())
	}
}

// AppendOption adds a line of YAML to the configuration file of member, for its next start.
func AppendOption(t testing.TB, member *localcluster.Node, line string) {
	t.Helper()
	config, err := os.ReadFile(member.ConfigPath())
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(member.ConfigPath(), append(config, line+"\n"...), 0o600))
}

// ReadPID returns the process ID in the pid file of member, or 0 if there is none.
func ReadPID(member *localcluster.Node) int {
	text, _ := os.ReadFile(filepath.Join(member.Directory, "pid"))
	pid, _ := strconv.Atoi(string(bytes.TrimSpace(text)))
	return pid
}

// ReadMetrics returns the node's own metrics, by their printed name and labels.
func ReadMetrics(t testing.TB, nodeURL string) map[string]float64 {
	t.Helper()
	reply := SendUntilAvailable(t, http.MethodGet, nodeURL+"/metrics", "")
	require.Equal(t, http.StatusOK, reply.Status)
	values := map[string]float64{}
	for line := range strings.Lines(reply.Body) {
		if fields := strings.Fields(line); len(fields) == 2 {
			values[fields[0]], _ = strconv.ParseFloat(fields[1], 64)
		}
	}
	return values
}
