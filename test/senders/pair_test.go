package senders

import (
	"fmt"
	"net/http"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/test/harness"
)

func TestPrometheusPairIsOneSourceThroughTheDeathOfTheElectedOne(t *testing.T) {
	t.Parallel()
	cluster, start := harness.StartCluster(t, 3, map[string]any{"partitions": 4}), time.Now()
	scrapeConfig := startExporter(t, "shop", func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprintf(w, "requests_total %f\n", 100*time.Since(start).Seconds())
		// The timeout tells the replicas apart.
		fmt.Fprintf(w, "scraped_by %s\n", r.Header.Get("X-Prometheus-Scrape-Timeout-Seconds"))
	})
	replicas := map[int]*exec.Cmd{}
	for index, timeout := range []int{4, 5} {
		global := fmt.Sprintf("global: {scrape_timeout: %ds, external_labels: {site: a, prometheus_replica: replica-%d}}\n", timeout, index)
		replicas[timeout] = startPrometheus(t, global+scrapeConfig, cluster.Nodes[index].URL)
	}
	nodeURL, elected := cluster.Nodes[2].URL, 0
	waitForScrapes := func(excluded int) {
		harness.WaitUntil(t, func() error {
			series := readSamples(t, nodeURL, "scraped_by", time.Now().Add(-15*time.Second))
			if len(series) == 0 || len(series[0].Values) < 3 || int(series[0].Values[len(series[0].Values)-3].Value) == excluded {
				return fmt.Errorf("expected three scrapes from a replica other than %d, got %v", excluded, series)
			}
			elected = int(series[0].Values[len(series[0].Values)-1].Value)
			return nil
		})
	}
	waitForScrapes(0)
	require.NoError(t, replicas[elected].Process.Kill())
	waitForScrapes(elected)

	series := readSamples(t, nodeURL, "requests_total", time.Now().Add(-15*time.Second))
	require.Len(t, series, 1)
	require.NotContains(t, series[0].Metric.String(), "replica")
	for index, sample := range series[0].Values[1:] {
		previous := series[0].Values[index]
		require.Greater(t, sample.Value, previous.Value, "counter reset in %v", series)
		require.Greater(t, sample.Timestamp.Sub(previous.Timestamp), scrapeInterval/2, "doubled sample in %v", series)
		require.LessOrEqual(t, sample.Timestamp.Sub(previous.Timestamp), 30*time.Second, "gap in %v", series)
	}
	var metrics string
	for _, node := range cluster.Nodes {
		metrics += harness.SendUntilAvailable(t, http.MethodGet, node.URL+"/metrics", "").Body
	}
	require.Regexp(t, `panedb_ingest_deduplicated_samples_total [1-9]`, metrics)
}
