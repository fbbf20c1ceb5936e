package backups

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/localcluster"
	"panedb/test/harness"
)

// Three hours ago, each replica of a pair has written 40 scrapes of load to its own cluster,
// and one sender has written every other sample of split to each.
func TestRestoreDoublesNoScrapeOfAPairThatHasEnded(t *testing.T) {
	t.Parallel()
	const scrapeCount, interval = 40, 30_000
	clusters := []*localcluster.Cluster{harness.StartCluster(t, 1, nil), harness.StartCluster(t, 1, map[string]any{"partitions": 3})}
	directories, start := []string{t.TempDir(), t.TempDir()}, harness.GetPaneEnd()-3*time.Hour.Milliseconds()
	end := start + scrapeCount*interval
	advanceWatermark := func(cluster *localcluster.Cluster) {
		reply := harness.SendUntilAvailable(t, http.MethodPost, cluster.URLs()[0]+"/api/v1/admin/watermark", "", "Authorization", "Bearer "+cluster.AdminToken)
		require.Equal(t, http.StatusOK, reply.Status, reply.Body)
	}
	for index, cluster := range clusters {
		url := cluster.URLs()[0]
		for timestamp := start + int64(index)*5000; timestamp < end; timestamp += interval {
			harness.Import(t, url, fmt.Sprintf("load{instance=\"h\",prometheus_replica=\"%d\"} 1 %d\nsplit{instance=\"h\",prometheus_replica=\"0\"} 1 %[2]d\n", index, timestamp))
		}
		advanceWatermark(cluster)
		harness.Query(t, url, "load", start+2*time.Hour.Milliseconds())
		harness.RequireCommand(t, cluster, "backup", directories[index])
	}
	requireCounts := func(cluster *localcluster.Cluster) {
		for metric, expectedCount := range map[string]float64{"load": scrapeCount, "split": 2 * scrapeCount} {
			query := fmt.Sprintf("sum(count_over_time(%s[3h]))", metric)
			require.Equal(t, expectedCount, harness.Query(t, cluster.URLs()[0], query, start+2*time.Hour.Milliseconds())["{}"], query)
		}
	}
	for range 2 {
		harness.RequireCommand(t, clusters[1], "restore", directories[0])
		requireCounts(clusters[1])
	}

	// The partition count differs from that of both backups, so both are restored by samples.
	merged := harness.StartCluster(t, 1, map[string]any{"partitions": 2})
	for _, directory := range directories {
		harness.RequireCommand(t, merged, "restore", directory)
	}
	advanceWatermark(merged)
	requireCounts(merged)
}
