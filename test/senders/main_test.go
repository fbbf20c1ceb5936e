// Package senders tests what real senders, at their default settings, get saved
// through outages of the cluster and of one of a pair.
package senders

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os/exec"
	"testing"
	"time"

	"github.com/prometheus/common/model"

	"panedb/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

const scrapeInterval = 5 * time.Second

// startExporter starts a scrape target, and returns a scrape configuration for it.
func startExporter(t *testing.T, job string, serve http.HandlerFunc) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "text/plain; version=0.0.4")
		serve(w, r)
	}))
	t.Cleanup(server.Close)
	return fmt.Sprintf("scrape_configs:\n- {job_name: %s, scrape_interval: %s, static_configs: [{targets: [%q]}]}\n", job, scrapeInterval, server.Listener.Addr())
}

func startPrometheus(t *testing.T, config, nodeURL string) *exec.Cmd {
	config += fmt.Sprintf("remote_write: [{url: %q}]\n", nodeURL+"/api/v1/write")
	return harness.StartProgram(t, "prometheus", "--config.file="+harness.WriteFile(t, "prometheus.yml", config),
		"--web.listen-address="+harness.FormatAddress(harness.ReservePorts(t)), "--storage.tsdb.path=data")
}

// readSamples returns the samples of the day before end, once the watermark has reached it.
func readSamples(t *testing.T, nodeURL, selector string, end time.Time) model.Matrix {
	var data struct{ Result model.Matrix }
	endText := harness.FormatTime(end.UnixMilli())
	harness.GetData(t, nodeURL, "/api/v1/query", url.Values{"query": {selector + "[1d]"}, "time": {endText}, "min_watermark": {endText}}, &data)
	return data.Result
}
