package keeping

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"panedb/internal/ingest/jsonlines"
	"panedb/internal/localcluster"
	"panedb/test/harness"
)

func importHistogram(t *testing.T, cluster *localcluster.Cluster, bucketCount int, timestamp int64) harness.Reply {
	sample := &histogram.FloatHistogram{Schema: 8, PositiveSpans: []histogram.Span{{Length: uint32(bucketCount)}}, PositiveBuckets: make([]float64, bucketCount)}
	line := jsonlines.AppendSeries(nil, fmt.Appendf(nil, `{"__name__":"wide","buckets":"%d"}`, bucketCount), promql.Series{Histograms: []promql.HPoint{{T: timestamp, H: sample}}})
	return harness.SendUntilAvailable(t, http.MethodPost, strings.Replace(cluster.URLs()[0], "//", "//admin:"+cluster.AdminToken+"@", 1)+"/api/v1/import", string(line))
}

// A hundred histograms of 100,000 buckets in one series exceed the memory limit.
func TestAdminImportRefusesHistogramsThatTheMemoryLimitCannotMerge(t *testing.T) {
	t.Parallel()
	cluster, timestamp := harness.StartCluster(t, 1, map[string]any{"partitions": 1, "memory-limit": "256MiB"}), time.Now().Add(-time.Hour).UnixMilli()
	require.Equal(t, http.StatusNoContent, importHistogram(t, cluster, 8192, timestamp).Status)
	reply := importHistogram(t, cluster, 100_000, timestamp)
	require.Equal(t, http.StatusBadRequest, reply.Status)
	require.Contains(t, reply.Body, "it has 100000 buckets, and --memory-limit allows 8192")
	require.Equal(t, map[string]float64{"{}": 1}, harness.Query(t, cluster.URLs()[0], "count(wide)", timestamp))
}

// This is an expected failure. The correct restore names --memory-limit, and exits with 1.
func TestRestoreIntoASmallerNodeAdmitsHistogramsOfAnyWidth(t *testing.T) {
	t.Parallel()
	source, directory := harness.StartCluster(t, 1, map[string]any{"partitions": 1, "memory-limit": "4GiB"}), t.TempDir()
	require.Equal(t, http.StatusNoContent, importHistogram(t, source, 100_000, time.Now().Add(-time.Hour).UnixMilli()).Status)
	requireCommand(t, source, "backup", directory)
	requireCommand(t, harness.StartCluster(t, 1, map[string]any{"partitions": 1, "memory-limit": "256MiB"}), "restore", directory)
}
