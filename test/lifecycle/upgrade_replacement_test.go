package lifecycle

import (
	"fmt"
	"net/http"
	"os"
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

// The source ignores the client's tenant, and gives its bucket the label le="1.0". With --backup-target the client precedes the restore.
func TestReplacementOfAnUpgradedClusterContinuesTheSeriesOfItsClients(t *testing.T) {
	t.Parallel()
	source, directory := harness.StartClusterOf(t, buildRelease(t, releaseWithoutTenants), 1, map[string]any{"partitions": 2}), t.TempDir()
	start := time.Now().Truncate(time.Minute).Add(-time.Hour).UnixMilli()
	writeScrapes := func(cluster *localcluster.Cluster, first, last int64) {
		text := "# TYPE latency histogram\n"
		for step := first; step <= last; step++ {
			text += fmt.Sprintf("latency_bucket{le=\"1\"} 1 %d\n", start+15_000*step)
		}
		harness.WaitUntil(t, func() error {
			reply, err := harness.Send(http.MethodPost, cluster.URLs()[0]+"/api/v1/import/prometheus", text, tenant.Header, "a")
			if err == nil && reply.Status != http.StatusNoContent {
				err = fmt.Errorf("status %d: %s", reply.Status, reply.Body)
			}
			return err
		})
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

	for name, options := range map[string]map[string]any{"restore first": {}, "client first": {"backup-target": directory}, "tenants": {"tenants": true}} {
		options["partitions"] = 2
		target := harness.StartCluster(t, 1, options)
		if name == "client first" {
			writeScrapes(target, 8, 10)
		}
		runAdminCommand(t, target, "restore", directory, "--backup", strings.TrimSuffix(manifests[0].Name(), ".json"))
		writeScrapes(target, 8, 12)
		harness.AdvanceWatermark(t, target, start+12*15_000)
		expected := map[string]float64{`{le="1.0"}`: map[bool]float64{false: 13, true: 9}[name == "tenants"]}
		require.Equal(t, expected, harness.Query(t, target.URLs()[0], "count_over_time(latency_bucket[1h])", start+12*15_000), name)
	}
}
