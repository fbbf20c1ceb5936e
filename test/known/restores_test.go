package known

import (
	"context"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/api"
	"panedb/internal/backup"
	"panedb/internal/localcluster"
	"panedb/test/harness"
)

// runAdminCommand runs panedb against the first node of cluster, and requires that it succeeds.
func runAdminCommand(t *testing.T, cluster *localcluster.Cluster, arguments ...string) {
	arguments = append(arguments, "--url", cluster.URLs()[0], "--token-file", harness.WriteFile(t, "token", cluster.AdminToken))
	output, err := exec.CommandContext(t.Context(), harness.Executable, arguments...).CombinedOutput()
	require.NoError(t, err, string(output))
}

// A restore into an empty cluster stores the points that its source still computed.
func TestLateSampleMissesRestoredRecordedPoints(t *testing.T) {
	t.Parallel()
	source, paneEnd := startRuleGroup(t, "{record: total, expr: sum(load)}")
	target, _ := startRuleGroup(t, "{record: total, expr: sum(load)}")
	directory := t.TempDir()
	harness.Import(t, source.URLs()[0], fmt.Sprintf("load{instance=\"a\"} 1 %d\n", paneEnd))
	require.Equal(t, 1.0, harness.Query(t, source.URLs()[0], "sum(total)", paneEnd)["{}"])
	runAdminCommand(t, source, "backup", directory)
	runAdminCommand(t, target, "restore", directory)
	harness.Import(t, target.URLs()[0], fmt.Sprintf("load{instance=\"late\"} 10 %d\n", paneEnd))
	require.Equal(t, 11.0, harness.Query(t, target.URLs()[0], "sum(load)", paneEnd)["{}"])
	expectBug(t, 11, 1, harness.Query(t, target.URLs()[0], "sum(total)", paneEnd)["{}"])
}

// The second import moves the start of the rules past the samples that a sender has written since the first.
func TestSecondImportRemovesTheRecordedPointsOfASendersBacklog(t *testing.T) {
	t.Parallel()
	cluster, paneEnd := startRuleGroup(t, "{record: total, expr: sum(load)}")
	nodeURL := cluster.URLs()[0]
	importSample := func(name string, time int64) {
		path := harness.WriteFile(t, "history.om", fmt.Sprintf("%s 1 %d\n# EOF\n", name, time/1000))
		runAdminCommand(t, cluster, "import", "--state-file", filepath.Join(t.TempDir(), "state"), path)
	}
	importSample("load", paneEnd-60_000)
	harness.Import(t, nodeURL, fmt.Sprintf("load 1 %d\n", paneEnd))
	require.Equal(t, 4.0, harness.Query(t, nodeURL, "count_over_time(total[1h])", paneEnd)["{}"])
	importSample("other", paneEnd)
	expectBug(t, 4, 0, harness.Query(t, nodeURL, "count_over_time(total[1h])", paneEnd)["{}"])
}

// The import moves the start of the rules past the samples that a sender has written since the restore.
func TestImportAfterARestoreRemovesTheNewestRecordedPoints(t *testing.T) {
	t.Parallel()
	source, paneEnd := startRuleGroup(t, "{record: total, expr: sum(load)}")
	target, _ := startRuleGroup(t, "{record: total, expr: sum(load)}")
	nodeURL, directory, start := target.URLs()[0], t.TempDir(), paneEnd-3_600_000
	end := start + 9*60_000
	harness.Import(t, source.URLs()[0], fmt.Sprintf("load 1 %d\n", start))
	harness.Query(t, source.URLs()[0], "load", start)
	runAdminCommand(t, source, "backup", directory)
	runAdminCommand(t, target, "restore", directory)
	for timestamp := start + 60_000; timestamp <= end; timestamp += 60_000 {
		harness.Import(t, nodeURL, fmt.Sprintf("load 1 %d\n", timestamp))
	}
	require.Equal(t, 4.0, harness.Query(t, nodeURL, "count_over_time(total[1m])", end)["{}"])
	path := harness.WriteFile(t, "other.om", fmt.Sprintf("other 1 %d\n# EOF\n", end/1000))
	runAdminCommand(t, target, "import", "--state-file", filepath.Join(t.TempDir(), "state"), path)
	expectBug(t, 4, 0, harness.Query(t, nodeURL, "count_over_time(total[1m])", end)["{}"])
}

// The backup's last minute has only recorded points, which the target skips, so no restored sample moves its watermark.
func TestRestoreIntoAnIdleClusterWithTheSameRulesWaitsForASender(t *testing.T) {
	t.Parallel()
	source, end := startRuleGroup(t, "{record: total, expr: sum(load)}")
	target, _ := startRuleGroup(t, "{record: total, expr: sum(load)}")
	nodeURL, directory := target.URLs()[0], t.TempDir()
	harness.Import(t, nodeURL, fmt.Sprintf("other 1 %d\n", end-3_600_000))
	harness.Import(t, source.URLs()[0], fmt.Sprintf("load 1 %d\n", end-120_000))
	require.Equal(t, 9.0, harness.Query(t, source.URLs()[0], "count_over_time(total[1h])", end)["{}"])
	harness.Query(t, nodeURL, "other", end-3_600_000)
	runAdminCommand(t, source, "backup", directory)

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	progress, result := &backup.Progress{}, make(chan error, 1)
	go func() {
		_, err := backup.Restore(ctx, api.Client{URL: nodeURL, Token: target.AdminToken, HTTP: http.DefaultClient}, directory, progress)
		result <- err
	}()
	harness.WaitUntil(t, func() error {
		if stage := progress.Stage.Load(); stage == nil || *stage != "waiting for the watermark" {
			return fmt.Errorf("the restore of %s is not waiting for the watermark yet", directory)
		}
		return nil
	})
	hasEnded := false
	select {
	case err := <-result:
		require.NoError(t, err)
		hasEnded = true
	case <-time.After(20 * time.Second):
	}
	expectBug(t, true, false, hasEnded)
}
