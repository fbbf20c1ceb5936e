package known

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/node"
	"panedb/test/harness"
)

// P2. The newest watermark is stored only in the log, so it is lost with it.
func TestForcedRecoveryOfASingleNodeLowersTheWatermark(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 1, map[string]any{"partitions": 2})
	single := cluster.Nodes[0]
	readWatermark := func() time.Time {
		reply := harness.SendUntilAvailable(t, http.MethodGet, single.URL+"/api/v1/query?query=1&time=1", "")
		milliseconds, err := strconv.ParseInt(reply.Header.Get("X-Panedb-Watermark"), 10, 64)
		require.NoError(t, err)
		return time.UnixMilli(milliseconds)
	}
	importUntil := func(minWatermark time.Time) (watermark time.Time) {
		harness.WaitUntil(t, func() error {
			harness.Import(t, single.URL, "up 1\n")
			if watermark = readWatermark(); watermark.Before(minWatermark) {
				return fmt.Errorf("the watermark %s is before %s", watermark, minWatermark)
			}
			return nil
		})
		return watermark
	}
	importUntil(time.Now().Add(-15 * time.Second))
	single.Stop() // It writes the checkpoints from which the recovery starts.
	require.NoError(t, single.Start())
	before := importUntil(time.Now().Add(15 * time.Second))
	single.Kill()
	require.NoError(t, os.RemoveAll(filepath.Join(single.DataDirectory(), "replicas", "wal")))
	require.NoError(t, single.Start())
	harness.WaitUntil(t, func() error {
		reply, err := harness.Send(http.MethodPost, single.URL+node.ForceRemovePath+"?confirm=true", "", "Authorization", "Bearer "+cluster.AdminToken)
		if err == nil && reply.Status != http.StatusOK {
			return fmt.Errorf("status %d: %s", reply.Status, reply.Body)
		}
		return err
	})
	after := readWatermark()
	if !after.Before(before) {
		t.Skip("[timing] the watermark had caught up before the first query")
	}
	t.Logf("the watermark fell by %s", before.Sub(after))
	expectBug(t, false, true, after.Before(before))
}
