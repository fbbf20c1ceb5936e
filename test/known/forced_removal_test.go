package known

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/test/harness"
)

// Node 1 is down while the others move the watermark, and is then the only survivor. The cluster has only loaded history.
func TestForcedRecoveryOfAStaleSurvivorLowersTheWatermark(t *testing.T) {
	t.Parallel()
	cluster, start := harness.StartCluster(t, 3, map[string]any{"partitions": 1}), time.Now().Truncate(time.Minute).Add(-12*time.Hour).UnixMilli()
	survivor, lost := cluster.Nodes[0], *cluster
	lost.Nodes = cluster.Nodes[1:]
	readWatermark := func(nodeURL string) int64 {
		reply := harness.SendUntilAvailable(t, http.MethodGet, nodeURL+"/api/v1/query?query=up&time="+harness.FormatTime(start), "")
		watermark, err := strconv.ParseInt(reply.Header.Get("X-Panedb-Watermark"), 10, 64)
		require.NoError(t, err, reply.Body)
		return watermark
	}
	harness.Import(t, survivor.URL, fmt.Sprintf("up 1 %d\n", start))
	harness.Query(t, survivor.URL, "up", start)
	survivor.Kill()
	later := start + time.Hour.Milliseconds()
	harness.AdvanceWatermark(t, &lost, later)
	harness.Query(t, lost.Nodes[0].URL, "up", later)
	for _, node := range lost.Nodes {
		node.Kill()
	}
	require.NoError(t, survivor.Start())
	harness.WaitUntil(t, func() error {
		reply, err := harness.Send(http.MethodPost, survivor.URL+"/api/v1/admin/nodes/force_remove?node=2&node=3&confirm=true", "", "Authorization", "Bearer "+cluster.AdminToken)
		if err == nil && reply.Status != http.StatusOK {
			err = errors.New(reply.Body)
		}
		return err
	})
	expectBug(t, true, false, readWatermark(survivor.URL) >= later)
}
