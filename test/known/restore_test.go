package known

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"panedb/test/harness"
)

// The cluster replaces one that was lost half an hour ago. Without --backup-target, and before its restore, it equals any new cluster.
func TestCurrentSampleBeforeARestoreRefusesTheBacklogOfOtherSenders(t *testing.T) {
	t.Parallel()
	nodeURL, now := harness.StartCluster(t, 1, map[string]any{"partitions": 1}).URLs()[0], time.Now()
	harness.Import(t, nodeURL, "heartbeat{job=\"cron\"} 1\n")
	harness.Query(t, nodeURL, "heartbeat", now.Add(-time.Minute).UnixMilli())
	backlog := fmt.Sprintf("up{job=\"shop\"} 1 %d\n", now.Add(-30*time.Minute).UnixMilli())
	expectBug(t, http.StatusNoContent, http.StatusBadRequest, harness.TryImport(t, nodeURL, backlog).Status)
}
