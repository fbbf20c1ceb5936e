package senders

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/test/harness"
)

// pairReplica is one Prometheus or vmagent of a pair. It keeps its data directory across restarts.
type pairReplica struct {
	program, config, configPath string
	arguments                   []string
	process                     *exec.Cmd
	reloadCount                 int
}

func newPairReplica(t *testing.T, program, scrapeConfig string, index int, nodeURL string) *pairReplica {
	r := &pairReplica{program: program, config: fmt.Sprintf("global: {external_labels: {prometheus_replica: replica-%d}}\n", index)}
	address, writeURL := harness.FormatAddress(harness.ReservePorts(t)), nodeURL+"/api/v1/write"
	if program == "prometheus" {
		r.config += fmt.Sprintf("remote_write: [{url: %q}]\n", writeURL)
	}
	r.config += scrapeConfig
	r.configPath = harness.WriteFile(t, "prometheus.yml", r.config)
	r.arguments = []string{"-promscrape.config=" + r.configPath, "-httpListenAddr=" + address, "-remoteWrite.tmpDataPath=" + t.TempDir(), "-remoteWrite.url=" + writeURL}
	if program == "prometheus" {
		r.arguments = []string{"--config.file=" + r.configPath, "--web.listen-address=" + address, "--storage.tsdb.path=" + t.TempDir()}
	}
	r.process = harness.StartProgram(t, program, r.arguments...)
	return r
}

// reloadConfig changes an option of the scrape job, which restarts its scrape loop.
func (r *pairReplica) reloadConfig(t *testing.T) {
	r.reloadCount++
	config := r.config[:len(r.config)-len("}\n")] + fmt.Sprintf(", sample_limit: %d}\n", 1000+r.reloadCount)
	require.NoError(t, os.WriteFile(r.configPath, []byte(config), 0o600))
	require.NoError(t, r.process.Process.Signal(syscall.SIGHUP))
}

func TestRealPairsThroughReloadsRestartsAndAnOutage(t *testing.T) {
	if *outage < 12*time.Minute {
		t.Skip("needs -outage 12m")
	}
	t.Parallel()
	const stepTime, maxGap = 20 * time.Second, 30 * time.Second
	cluster, start := harness.StartCluster(t, 3, map[string]any{"partitions": 8}), time.Now()
	var pairs [2][]*pairReplica // by the index of the replica
	for jobIndex, job := range jobs {
		scrapeConfig := startExporter(t, job, func(w http.ResponseWriter, _ *http.Request) {
			for index := range seriesPerExporter {
				fmt.Fprintf(w, "uptime_total{index=\"%d\"} %f\n", index, time.Since(start).Seconds())
			}
		})
		for index := range pairs {
			pairs[index] = append(pairs[index], newPairReplica(t, job, scrapeConfig, index, cluster.Nodes[jobIndex+index].URL))
		}
	}
	reloadEachReplica := func() {
		for _, replicas := range pairs {
			time.Sleep(stepTime)
			for _, replica := range replicas {
				replica.reloadConfig(t)
			}
		}
	}
	restartEachReplica := func(signal syscall.Signal) {
		for _, replicas := range pairs {
			time.Sleep(stepTime)
			for _, replica := range replicas {
				require.NoError(t, replica.process.Process.Signal(signal))
			}
			time.Sleep(stepTime)
			for _, replica := range replicas {
				replica.process = harness.StartProgram(t, replica.program, replica.arguments...)
			}
		}
		time.Sleep(stepTime)
	}
	reloadEachReplica()
	restartEachReplica(syscall.SIGTERM)
	for _, node := range cluster.Nodes {
		node.Kill()
	}
	outageEnd := time.Now().Add(*outage)
	reloadEachReplica()
	time.Sleep(time.Until(outageEnd))
	require.NoError(t, cluster.Start())
	harness.WaitReady(t, cluster)
	time.Sleep(90 * time.Second) // vmagent's backoff is up to a minute.
	restartEachReplica(syscall.SIGKILL)

	end := time.Now()
	all := readSamples(t, cluster.Nodes[2].URL, "uptime_total", end)
	require.Len(t, all, len(jobs)*seriesPerExporter)
	for _, series := range all {
		shortestGap, longestGap := maxGap, end.Sub(series.Values[len(series.Values)-1].Timestamp.Time())
		for index, sample := range series.Values[1:] {
			previous := series.Values[index]
			require.Greater(t, sample.Value, previous.Value, "counter reset in %v", series)
			gap := sample.Timestamp.Sub(previous.Timestamp)
			shortestGap, longestGap = min(shortestGap, gap), max(longestGap, gap)
		}
		if series.Metric["index"] == "0" {
			t.Logf("%s has %d samples in %s, with gaps from %s to %s", series.Metric, len(series.Values), end.Sub(start), shortestGap, longestGap)
		}
		assert.WithinDuration(t, start, series.Values[0].Timestamp.Time(), maxGap)
		require.Greater(t, shortestGap, scrapeInterval/2, "doubled sample in %v", series)
		require.LessOrEqual(t, longestGap, maxGap, "gap in %v", series)
	}
}
