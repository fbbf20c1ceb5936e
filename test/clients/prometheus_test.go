package clients

import (
	"encoding/json"
	"fmt"
	"math"
	"net/url"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"

	"panedb/test/harness"
)

// startNodeExporter returns a scrape configuration for a new node_exporter.
func startNodeExporter(t *testing.T) string {
	address := harness.FormatAddress(harness.ReservePorts(t))
	harness.StartProgram(t, "prometheus-node-exporter", "--web.listen-address="+address, "--collector.disable-defaults",
		"--collector.cpu", "--collector.meminfo", "--collector.loadavg", "--collector.stat", "--collector.uname")
	harness.WaitUntil(t, func() error {
		_, err := harness.Send("GET", "http://"+address+"/metrics", "")
		return err
	})
	return fmt.Sprintf("scrape_configs:\n- {job_name: node, scrape_interval: 1s, static_configs: [{targets: [%q]}]}\n", address)
}

// listScrapeTimes returns the times of the node job's scrapes in the last hour.
func listScrapeTimes(t *testing.T, serverURL string) (times []int64) {
	var data struct{ Result model.Matrix }
	harness.GetData(t, serverURL, "/api/v1/query", url.Values{"query": {`up{job="node"}[1h]`}}, &data)
	for _, series := range data.Result {
		for _, sample := range series.Values {
			times = append(times, int64(sample.Timestamp))
		}
	}
	return times
}

func runPromtool(t *testing.T, result any, arguments ...string) {
	output, err := exec.Command(harness.FindProgram(t, "promtool"), append([]string{"query", "-o", "json"}, arguments...)...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.NoError(t, json.Unmarshal(output, result), "%s", output)
}

// queryPoints returns the points of an instant and a range query, by series and time.
func queryPoints(t *testing.T, serverURL, expression string, end int64) map[string]float64 {
	var vector model.Vector
	var series model.Matrix
	runPromtool(t, &vector, "instant", "--time", harness.FormatTime(end), serverURL, expression)
	runPromtool(t, &series, "range", "--start", harness.FormatTime(end-6000), "--end", harness.FormatTime(end), "--step", "2s", serverURL, expression)
	points := map[string]float64{}
	for _, sample := range vector {
		points[fmt.Sprint("instant ", sample.Metric, sample.Timestamp)] = float64(sample.Value)
	}
	for _, stream := range series {
		for _, sample := range stream.Values {
			points[fmt.Sprint("range ", stream.Metric, sample.Timestamp)] = float64(sample.Value)
		}
	}
	return points
}

func TestPromtoolGetsSameAnswersFromPrometheusAndCluster(t *testing.T) {
	t.Parallel()
	scrapeConfig := startNodeExporter(t)
	cluster := harness.StartCluster(t, 3, nil)
	config := scrapeConfig + fmt.Sprintf("remote_write:\n- {url: %s/api/v1/write, queue_config: {batch_send_deadline: 1s}}\n", cluster.Nodes[0].URL)
	address := harness.FormatAddress(harness.ReservePorts(t))
	harness.StartProgram(t, "prometheus", "--config.file="+harness.WriteFile(t, "prometheus.yml", config),
		"--web.listen-address="+address, "--storage.tsdb.path=data", "--storage.remote.flush-deadline=1s")
	prometheusURL := "http://" + address

	// The queries read 16 s that begin after the cluster's first scrape and end
	// well before its last one.
	var scrapeTimes []int64
	harness.WaitUntil(t, func() error {
		if scrapeTimes = listScrapeTimes(t, cluster.Nodes[1].URL); len(scrapeTimes) < 25 {
			return fmt.Errorf("the cluster has %d scrapes", len(scrapeTimes))
		}
		return nil
	})
	// Prometheus 2 includes the start of a window, so no window may start at a scrape.
	end := scrapeTimes[20] + 500
	for slices.ContainsFunc(scrapeTimes, func(scrapeTime int64) bool { return (end-scrapeTime)%time.Second.Milliseconds() == 0 }) {
		end++
	}

	for index, expression := range []string{
		`up`,
		`{__name__=~"node_memory_.+"}`,
		`count by (__name__) ({job="node"})`,
		`rate(node_cpu_seconds_total{mode="idle"}[10s])`,
		`sum by (instance) (irate(node_cpu_seconds_total[10s]))`,
		`increase(node_context_switches_total[10s]) > 0`,
		`1 - node_memory_MemAvailable_bytes / node_memory_MemTotal_bytes`,
		`avg_over_time(node_load1[10s]) * on (instance) group_left (nodename) node_uname_info`,
		`max without (cpu) (node_cpu_seconds_total)`,
		`quantile_over_time(0.9, scrape_duration_seconds[10s])`,
		`topk(1, sum by (mode) (node_cpu_seconds_total))`,
		`absent(no_such_metric{job="node"})`,
	} {
		expected := queryPoints(t, prometheusURL, expression, end)
		actual := queryPoints(t, cluster.Nodes[index%3].URL, expression, end)
		require.NotEmpty(t, expected, expression)
		require.Len(t, actual, len(expected), expression)
		for point, value := range expected {
			require.Contains(t, actual, point, expression)
			// Prometheus rounds after every addition, and panedb once.
			require.InDelta(t, value, actual[point], 1e-12*math.Abs(value), "%s at %s", expression, point)
		}
	}
}
