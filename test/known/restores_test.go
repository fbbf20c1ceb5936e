package known

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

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
