package known

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/test/harness"
)

// KB5. Two nodes of three run with intact disks. Each node that restarts waits for the dead one.
func TestMajorityStopsIfOneNodeMissesTheReturnFromAPowerLoss(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 3, map[string]any{"partitions": 2})
	harness.Import(t, cluster.URLs()[0], "up 1\n")
	for _, member := range cluster.Nodes {
		member.Signal(syscall.SIGSTOP)
	}
	for _, member := range cluster.Nodes {
		member.Kill()
	}
	for _, member := range cluster.Nodes[:2] {
		require.NoError(t, member.Start())
	}
	isAcknowledged := false
	for deadline := time.Now().Add(30 * time.Second); !isAcknowledged && time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		reply, err := harness.Send(http.MethodPost, cluster.URLs()[0]+"/api/v1/import/prometheus", "up 1\n")
		isAcknowledged = err == nil && reply.Status == http.StatusNoContent
	}
	expectBug(t, true, false, isAcknowledged)
}

// The rest of KB26. The node should refuse to answer.
func TestSingleNodeServesFromAnOldCopyOfItsDirectory(t *testing.T) {
	t.Parallel()
	single, oldCopy := harness.StartCluster(t, 1, map[string]any{"partitions": 2}).Nodes[0], t.TempDir()
	timestamp := time.Now().Add(-time.Minute).UnixMilli()
	harness.Import(t, single.URL, fmt.Sprintf("up{instance=\"a\"} 1 %d\n", timestamp))
	single.Stop()
	require.NoError(t, os.CopyFS(oldCopy, os.DirFS(single.DataDirectory())))
	require.NoError(t, single.Start())
	harness.WaitReady(t, single)
	harness.Import(t, single.URL, fmt.Sprintf("up{instance=\"b\"} 1 %d\n", timestamp))
	single.Stop()
	require.NoError(t, os.RemoveAll(single.DataDirectory()))
	require.NoError(t, os.Rename(oldCopy, single.DataDirectory()))
	require.NoError(t, single.Start())
	harness.WaitReady(t, single)
	expectBug(t, 2, 1, harness.Query(t, single.URL, "count(up)", timestamp)["{}"])
}

// Node 3 has no replica of the partition, and runs throughout. Node 4 is down during the first write, and has the only remaining replica.
func TestResentMetadataIsNotSavedAfterAForcedRecovery(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 4, map[string]any{"partitions": 1})
	gatewayURL, survivor := cluster.Nodes[2].URL, cluster.Nodes[3]
	harness.WaitUntil(t, func() error {
		var status struct {
			Health     string
			Partitions []struct{ Replicas []int }
		}
		harness.GetData(t, gatewayURL, "/api/v1/status/cluster", nil, &status)
		if status.Health != "healthy" || !slices.Equal(status.Partitions[0].Replicas, []int{1, 2, 4}) {
			return fmt.Errorf("got status %+v, expected a healthy partition on nodes 1, 2 and 4", status)
		}
		return nil
	})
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
	adminURL := strings.Replace(gatewayURL, "//", "//admin:"+cluster.AdminToken+"@", 1)
	reply := harness.SendUntilAvailable(t, http.MethodPost, adminURL+"/api/v1/admin/nodes/force_remove?node=1&node=2&confirm=true", "")
	require.Equal(t, http.StatusOK, reply.Status, reply.Body)
	harness.WaitReady(t, survivor)
	harness.Import(t, gatewayURL, "other 1\n")
	harness.Import(t, gatewayURL, text)
	expectBug(t, 1, 0, countFamilies())
	harness.Import(t, survivor.URL, text)
	harness.WaitUntil(t, func() error {
		if countFamilies() == 0 {
			return errors.New("the metadata sent to node 4 is not saved")
		}
		return nil
	})
}
