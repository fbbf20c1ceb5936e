package lifecycle

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/localcluster"
	"panedb/internal/topology"
	"panedb/test/harness"
)

// The source gives the client's bucket the label le="1.0". With --backup-target the client precedes the restore.
func TestReplacementOfAnUpgradedClusterContinuesTheSeriesOfItsClients(t *testing.T) {
	t.Parallel()
	source, directory := harness.StartClusterOf(t, buildRelease(t, releaseWithoutTenants), 1, map[string]any{"partitions": 2}), t.TempDir()
	start := time.Now().Truncate(time.Minute).Add(-time.Hour).UnixMilli()
	writeScrapes := func(cluster *localcluster.Cluster, first, last int64) {
		text := "# TYPE latency histogram\n"
		for step := first; step <= last; step++ {
			text += fmt.Sprintf("latency_bucket{le=\"1\"} 1 %d\n", start+15_000*step)
		}
		harness.Import(t, cluster.URLs()[0], text)
	}
	writeScrapes(source, 0, 4)
	restartWith(t, source.Nodes[0], harness.Executable)
	harness.WaitReady(t, source.Nodes[0])
	harness.WaitUntil(t, func() error {
		if version := getClusterVersion(t, source.Nodes[0]); version < topology.GetMaxClusterVersion() {
			return fmt.Errorf("the cluster has version %d", version)
		}
		return nil
	})
	writeScrapes(source, 5, 8)
	harness.Query(t, source.URLs()[0], "latency_bucket", start+8*15_000)
	runAdminCommand(t, source, "backup", directory)
	manifests, err := os.ReadDir(filepath.Join(directory, "backups"))
	require.NoError(t, err)

	for name, options := range map[string]map[string]any{"restore first": {}, "client first": {"backup-target": directory}} {
		options["partitions"] = 2
		target := harness.StartCluster(t, 1, options)
		if name == "client first" {
			writeScrapes(target, 8, 10)
		}
		runAdminCommand(t, target, "restore", directory, "--backup", strings.TrimSuffix(manifests[0].Name(), ".json"))
		writeScrapes(target, 8, 12)
		harness.AdvanceWatermark(t, target, start+12*15_000)
		require.Equal(t, map[string]float64{`{le="1.0"}`: 13}, harness.Query(t, target.URLs()[0], "count_over_time(latency_bucket[1h])", start+12*15_000), name)
	}
}
