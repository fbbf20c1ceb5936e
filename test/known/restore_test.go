package known

import (
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/ingest/otlp/otlptest"
	"panedb/test/harness"
)

// The watermark passes the lateness window of both streams before the backup and the restore.
func TestRestoreMergesStreamsWhoseOwnershipsHaveExpired(t *testing.T) {
	t.Parallel()
	directory, end := t.TempDir(), time.Now().Add(-time.Minute).UnixMilli()
	var nodeURL string
	for index, command := range []string{"backup", "restore"} {
		cluster := harness.StartCluster(t, 1, map[string]any{"partitions": 1})
		nodeURL = cluster.URLs()[0]
		harness.Export(t, nodeURL, otlptest.Stream{Name: []string{"a.b", "a_b"}[index]}.NewPoint(end-1_800_000+1000*int64(index), 1))
		for timestamp := end - 1_740_000; timestamp <= end; timestamp += 60_000 {
			harness.Export(t, nodeURL, otlptest.Stream{Name: "load"}.NewPoint(timestamp, 1))
		}
		harness.Query(t, nodeURL, "load", end)
		requireCommand(t, command, nodeURL, cluster.AdminToken, directory)
	}
	expectBug(t, 1.0, 2.0, harness.Query(t, nodeURL, "sum(count_over_time(a_b[1h]))", end)["{}"])
}

func requireCommand(t *testing.T, command, nodeURL, token, directory string) {
	output, err := exec.CommandContext(t.Context(), harness.Executable, command, "--url", nodeURL, "--token-file", harness.WriteFile(t, "token", token), directory).CombinedOutput()
	require.NoError(t, err, "%s", output)
}
