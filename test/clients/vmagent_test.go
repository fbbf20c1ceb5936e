package clients

import (
	"fmt"
	"net/url"
	"testing"

	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"

	"panedb/test/harness"
)

func TestVmagentSendsScrapesWithWriteToken(t *testing.T) {
	t.Parallel()
	targetURL := serveMetrics(t, "# TYPE queue_length gauge\nqueue_length{queue=\"süd\"} 0.125\nqueue_length{queue=\"north\"} 4\n")
	tokenFile := harness.WriteFile(t, "token", "write-secret\n")
	nodeURL := harness.StartCluster(t, 1, map[string]any{"partitions": 4, "write-token-file": tokenFile}).Nodes[0].URL
	config := fmt.Sprintf("scrape_configs:\n- {job_name: node, scrape_interval: 1s, static_configs: [{targets: [%q]}]}\n", targetURL.Host)
	harness.StartProgram(t, "vmagent", "-promscrape.config="+harness.WriteFile(t, "prometheus.yml", config),
		"-httpListenAddr="+harness.FormatAddress(harness.ReservePorts(t)), "-remoteWrite.tmpDataPath=queue", "-remoteWrite.queues=2",
		"-remoteWrite.url="+nodeURL+"/api/v1/write", "-remoteWrite.bearerTokenFile="+tokenFile)

	var scrapeTimes []int64
	harness.WaitUntil(t, func() error {
		if scrapeTimes = listScrapeTimes(t, nodeURL); len(scrapeTimes) < 3 {
			return fmt.Errorf("the node has %d scrapes", len(scrapeTimes))
		}
		return nil
	})
	require.Equal(t, map[string]float64{`{queue="süd"}`: 0.125, `{queue="north"}`: 4},
		harness.Query(t, nodeURL, `sum by (queue) (queue_length{job="node"})`, scrapeTimes[1]))
	var instances []model.LabelValue
	harness.GetData(t, nodeURL, "/api/v1/label/instance/values", url.Values{}, &instances)
	require.Equal(t, []model.LabelValue{model.LabelValue(targetURL.Host)}, instances)

	metrics := harness.SendUntilAvailable(t, "GET", nodeURL+"/metrics", "").Body
	require.NotRegexp(t, `(?m)^panedb_ingest_refused_samples_total\S* [1-9]|id="write-(malformed|unsupported-format)"\} [1-9]`, metrics)
}
