package lifecycle

import (
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/localcluster"
	"panedb/internal/tenant"
	"panedb/internal/topology"
	"panedb/test/harness"
)

const releaseWithoutTenants = "3be98705"

func TestUpgradedClusterIgnoresTheTenantHeaderUntilTheFlagIsSet(t *testing.T) {
	t.Parallel()
	cluster := harness.StartClusterOf(t, buildRelease(t, releaseWithoutTenants), 3, map[string]any{"partitions": 2})
	timestamp, tokenFile := time.Now().Truncate(15*time.Second).Add(-30*time.Second).UnixMilli(), harness.WriteFile(t, "token", cluster.AdminToken)
	writeSample := func(member *localcluster.Node, instance string) {
		harness.WaitUntil(t, func() error {
			reply, err := harness.Send(http.MethodPost, member.URL+"/api/v1/import/prometheus", fmt.Sprintf("up{instance=%q} 1 %d\n", instance, timestamp), tenant.Header, "a")
			if err == nil && reply.Status != http.StatusNoContent {
				err = fmt.Errorf("status %d: %s", reply.Status, reply.Body)
			}
			return err
		})
	}
	explainForTenant := func() (string, error) {
		output, err := exec.CommandContext(t.Context(), harness.Executable, "explain", "up", "--tenant", "a", "--url", cluster.URLs()[1], "--token-file", tokenFile).CombinedOutput()
		return string(output), err
	}
	for index, member := range cluster.Nodes {
		restartWith(t, member, harness.Executable)
		harness.WaitReady(t, member)
		writeSample(member, fmt.Sprint("during-", index))
	}
	harness.WaitUntil(t, func() error {
		if version := getClusterVersion(t, cluster.Nodes[0]); version < topology.ClusterVersion5 {
			return fmt.Errorf("the cluster has version %d", version)
		}
		return nil
	})
	writeSample(cluster.Nodes[1], "upgraded")
	output, err := explainForTenant()
	require.Error(t, err)
	require.Contains(t, output, "--tenants")

	// The third node is down during the change, and must not ignore the header because of its old documents.
	absent := cluster.Nodes[2]
	absent.Stop()
	added, err := localcluster.Configure(localcluster.Config{Executable: harness.Executable, Directory: t.TempDir(), NodeCount: 1, BasePort: harness.ReservePorts(t), Options: map[string]any{
		"tenants": true, "initial-peers": nil, "join": []string{cluster.Nodes[0].PeerAddress}, "cluster-key-file": filepath.Join(absent.Directory, "..", "cluster-key"), "memory-limit": "1GiB",
	}})
	require.NoError(t, err)
	require.NoError(t, added.Start())
	defer added.Stop()
	flagged := added.Nodes[0]
	harness.WaitReady(t, flagged)
	writeSample(cluster.Nodes[1], "enabled")
	require.NoError(t, absent.Start())
	writeSample(absent, "returned")
	require.Equal(t, map[string]float64{"{}": 4}, harness.Query(t, absent.URL, "count(up)", timestamp))
	reply, err := harness.Send(http.MethodGet, flagged.URL+"/api/v1/label/instance/values", "", tenant.Header, "a")
	require.NoError(t, err)
	require.Contains(t, reply.Body, `["enabled","returned"]`)
	output, err = explainForTenant()
	require.NoError(t, err, output)
}

func TestRestoreNamesTheHeaderThatItsSourceIgnored(t *testing.T) {
	t.Parallel()
	options := map[string]any{"partitions": 2}
	source := harness.StartClusterOf(t, buildRelease(t, releaseWithoutTenants), 1, options)
	restartWith(t, source.Nodes[0], harness.Executable)
	harness.WaitReady(t, source.Nodes[0])
	harness.WaitUntil(t, func() error {
		if version := getClusterVersion(t, source.Nodes[0]); version < topology.ClusterVersion8 {
			return fmt.Errorf("the cluster has version %d", version)
		}
		return nil
	})
	runCommand := func(cluster *localcluster.Cluster, arguments ...string) (string, error) {
		arguments = append(arguments, "--url", cluster.URLs()[0], "--token-file", harness.WriteFile(t, "token", cluster.AdminToken))
		output, err := exec.CommandContext(t.Context(), harness.Executable, arguments...).CombinedOutput()
		return string(output), err
	}
	timestamp := time.Now().Truncate(15 * time.Second).Add(-time.Hour).UnixMilli()
	harness.Import(t, source.URLs()[0], fmt.Sprintf("up{instance=\"a\"} 1 %d\n", timestamp))
	for _, header := range []string{"anonymous", "team"} {
		harness.WaitUntil(t, func() error {
			reply, err := harness.Send(http.MethodGet, source.URLs()[0]+"/api/v1/labels", "", tenant.Header, header)
			if err == nil && !strings.Contains(reply.Body, "instance") {
				err = fmt.Errorf("status %d: %s", reply.Status, reply.Body)
			}
			return err
		})
		directory, target := t.TempDir(), harness.StartCluster(t, 1, options)
		output, err := runCommand(source, "backup", directory)
		require.NoError(t, err, output)
		output, err = runCommand(source, "restore", directory)
		require.NoError(t, err, output)
		output, err = runCommand(target, "restore", directory)
		require.Equal(t, header == "team", err != nil, output)
		require.Equal(t, header == "team", strings.Contains(output, "restore-applies-tenant-header"), output)
		harness.EndRestoredSenderWait(t, target, timestamp)
		require.Equal(t, map[string]float64{"{}": 1}, harness.Query(t, target.URLs()[0], "count(up)", timestamp))
	}
}
