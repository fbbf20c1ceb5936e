package dataadmin

import (
	"fmt"
	"net/url"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/localcluster"
	"panedb/test/harness"
)

func waitForPartitionOffNode3(t *testing.T, cluster *localcluster.Cluster) {
	harness.WaitUntil(t, func() error {
		var status struct {
			Health     string
			Partitions []struct{ Replicas []int }
		}
		harness.GetData(t, cluster.Nodes[2].URL, "/api/v1/status/cluster", nil, &status)
		if status.Health != "healthy" || !slices.Equal(status.Partitions[0].Replicas, []int{1, 2, 4}) {
			return fmt.Errorf("got status %+v, expected a healthy partition on nodes 1, 2 and 4", status)
		}
		return nil
	})
}

// Node 3 has no replica of the partition, and runs throughout. Node 4 is down during the first write, and has the only remaining replica.
func TestResentMetadataIsSavedAfterAForcedRecovery(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 4, map[string]any{"partitions": 1})
	gatewayURL, survivor := cluster.Nodes[2].URL, cluster.Nodes[3]
	waitForPartitionOffNode3(t, cluster)
	const text = "# HELP load Load.\n# TYPE load gauge\n"
	countFamilies := func() int {
		var families map[string]any
		harness.GetData(t, gatewayURL, "/api/v1/metadata", url.Values{"metric": {"load"}}, &families)
		return len(families)
	}
	survivor.Kill()
	harness.Import(t, gatewayURL, text)
	cluster.Nodes[0].Kill()
	cluster.Nodes[1].Kill()
	require.NoError(t, survivor.Start())
	requireAdminCall(t, selectNodes(cluster, 2, 3), "/api/v1/admin/nodes/force_remove?node=1&node=2&confirm=true")
	harness.WaitReady(t, survivor)
	harness.Import(t, gatewayURL, "other 1\n")
	require.Zero(t, countFamilies())
	harness.Import(t, gatewayURL, text)
	require.Equal(t, 1, countFamilies())
}
