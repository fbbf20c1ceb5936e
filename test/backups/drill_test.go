package backups

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"

	"panedb/internal/localcluster"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
	"panedb/test/harness"
)

var runsDrill = flag.Bool("drill", false, "run the recovery drill, which mostly waits, for about 14 minutes")

// loadBalancer is the one address of the senders. It replies with 503 while it has no cluster.
type loadBalancer struct {
	url string
	// Each request holds mutex for reading, so none is in flight after setCluster.
	mutex     sync.RWMutex
	nodeURLs  []string
	nextIndex atomic.Int64
}

func startLoadBalancer(t *testing.T) *loadBalancer {
	balancer := new(loadBalancer)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		balancer.mutex.RLock()
		defer balancer.mutex.RUnlock()
		if len(balancer.nodeURLs) == 0 {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		nodeURL := balancer.nodeURLs[int(balancer.nextIndex.Add(1))%len(balancer.nodeURLs)]
		httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: strings.TrimPrefix(nodeURL, "http://")}).ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	balancer.url = server.URL
	return balancer
}

func (b *loadBalancer) setCluster(cluster *localcluster.Cluster) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.nodeURLs = cluster.URLs()
}

// startPrometheus returns the URL of a server that scrapes 100 counters every 5 s, and writes them to writeURL.
func startPrometheus(t *testing.T, writeURL string) string {
	var scrapeCount atomic.Int64
	exporter := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/plain; version=0.0.4")
		count := scrapeCount.Add(1)
		for series := range int64(100) {
			fmt.Fprintf(w, "requests_total{n=\"%d\"} %d\n", series, count*(series+1))
		}
	}))
	t.Cleanup(exporter.Close)
	address := harness.FormatAddress(harness.ReservePorts(t))
	harness.StartProgram(t, "prometheus", "--web.listen-address="+address, "--storage.tsdb.path="+t.TempDir(), "--storage.remote.flush-deadline=1s",
		"--config.file="+harness.WriteFile(t, "prometheus.yaml", fmt.Sprintf(
			"scrape_configs: [{job_name: shop, scrape_interval: 5s, static_configs: [{targets: [%q]}]}]\nremote_write: [{url: %q}]\n", exporter.Listener.Addr(), writeURL+"/api/v1/write")))
	return "http://" + address
}

// readScrapes returns the samples of the job in (after, through], as text by their series.
func readScrapes(t *testing.T, serverURL string, after, through int64, form url.Values) map[string]string {
	var data struct{ Result model.Matrix }
	form.Set("query", fmt.Sprintf(`{job="shop"}[%dms]`, through-after+minute))
	form.Set("time", harness.FormatTime(through))
	harness.GetData(t, serverURL, "/api/v1/query", form, &data)
	scrapes := map[string]string{}
	for _, series := range data.Result {
		for _, sample := range series.Values {
			if int64(sample.Timestamp) > after {
				scrapes[series.Metric.String()] += sample.String() + " "
			}
		}
	}
	return scrapes
}

// The cluster is lost for longer than the lateness window, just after a backup. Its replacement has the same configuration.
// A real Prometheus keeps retrying, and a sender without a queue is the first to reach the replacement. The restore comes last.
func TestRecoveryDrillKeepsEverySampleOnce(t *testing.T) {
	if !*runsDrill {
		t.Skip("needs -drill")
	}
	s, balancer := startSeaweedFS(t), startLoadBalancer(t)
	var falsePage atomic.Pointer[string]
	var minStart atomic.Int64 // The first step of the first cluster can precede the first scrape.
	minStart.Store(math.MaxInt64)
	alertmanager := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var alerts []model.Alert
		_ = json.NewDecoder(r.Body).Decode(&alerts) // A truncated notification is sent again.
		for _, posted := range alerts {
			if alert, _ := harness.RestoreTrueTimes(posted, time.Now()); alert.Name() == "ShopAbsent" && alert.StartsAt.UnixMilli() > minStart.Load() {
				falsePage.Store(new(fmt.Sprint(alert.Labels, alert.StartsAt)))
			}
		}
	}))
	t.Cleanup(alertmanager.Close)
	options := map[string]any{
		"partitions": 6, "backup-target": s3Target, "alertmanager-url": []string{alertmanager.URL},
		"rules": []string{harness.WriteFile(t, "rules.yaml", `groups: [{name: g, rules: [{record: total, expr: sum(requests_total)}, {alert: ShopAbsent, expr: 'absent(up{job="shop"})'}]}]`)},
	}
	lost := s.startCluster(3, options)
	balancer.setCluster(lost)
	defer balancer.setCluster(&localcluster.Cluster{}) // Prometheus outlasts the nodes, whose ports another test can take.
	prometheusURL := startPrometheus(t, balancer.url)
	s.waitForText(func() string {
		return s.getData(lost.URLs()[0], "anonymous", "/api/v1/query", url.Values{"query": {"up"}})
	}, "shop")
	start := time.Now().UnixMilli() // Prometheus does not send the scrapes that precede the start of its queue.
	minStart.Store(start)
	s.queryTenant(lost, "anonymous", "up", start+minute/2)
	balancer.setCluster(&localcluster.Cluster{})
	lostAt := time.Now().UnixMilli()
	backupID := idPattern.FindString(s.requireCommand(lost, "backup", s3Target))
	for _, node := range lost.Nodes {
		node.Kill()
	}
	time.Sleep(time.Until(time.UnixMilli(lostAt + topology.MaxLateness + minute)))

	minStart.Store(0)
	replacement := s.startCluster(3, options)
	s.writeText(replacement, "anonymous", "heartbeat{job=\"cron\"} 1\n")
	ctx, stopSender := context.WithCancel(t.Context())
	var sender sync.WaitGroup
	defer sender.Wait()
	defer stopSender()
	sender.Go(func() {
		for syncutil.Sleep(ctx, time.Second) {
			_, _ = harness.Send(http.MethodPost, balancer.url+"/api/v1/import/prometheus", "heartbeat{job=\"cron\"} 1\n") // It has no queue.
		}
	})
	time.Sleep(20 * time.Second)
	balancer.setCluster(replacement)
	s.waitForText(func() string { return s.getData(replacement.URLs()[0], "anonymous", "/api/v1/label/job/values", nil) }, "shop")
	s.requireCommand(replacement, "restore", s3Target, "--backup", backupID)

	end := time.Now().UnixMilli()
	harness.WaitUntil(t, func() error {
		if last := harness.Query(t, replacement.URLs()[0], "max(timestamp(up))", end+minute/4)["{}"]; 1000*last <= float64(end) {
			return fmt.Errorf("the newest scrape is at %.0f s, expected one after %d s", last, end/1000)
		}
		return nil
	})
	expected := readScrapes(t, prometheusURL, start, end, url.Values{})
	require.Greater(t, len(expected), 100)
	for _, nodeURL := range replacement.URLs() {
		require.Equal(t, expected, readScrapes(t, nodeURL, start, end, url.Values{"min_watermark": {harness.FormatTime(end)}}))
	}
	firstStep, lastStep := start/(minute/4)+1, end/(minute/4)
	stepCount := harness.Query(t, replacement.URLs()[0], fmt.Sprintf("count_over_time(total[%dms])", (lastStep-firstStep+1)*minute/4), lastStep*minute/4)["{}"]
	require.EqualValues(t, lastStep-firstStep+1, stepCount, "the recording rule has a gap")
	s.waitForText(func() string {
		return s.getData(replacement.URLs()[0], "anonymous", "/api/v1/rules", url.Values{"type": {"alert"}})
	}, `"ShopAbsent"[^\]]*\][^}]*"health":"ok"`)
	require.Nil(t, falsePage.Load())
}
