package senders

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/rules"
	"panedb/test/harness"
)

var outage = flag.Duration("outage", 50*time.Second, "how long the cluster is down; 12m exceeds the lateness window")

const seriesPerExporter = 100

var jobs = []string{"prometheus", "vmagent"}

// Present and Traffic fire all along, Absent and NoTraffic never, and Finished at the end.
const ruleGroup = `
- name: JOB
  interval: 15s
  rules:
  - {alert: Present, expr: 'phase{job="JOB"} > 0'}
  - {alert: Traffic, expr: 'sum by (job) (rate(scrapes_total{job="JOB"}[30s])) > 0'}
  - {alert: Absent, expr: 'absent(phase{job="JOB"}) and on (job) count_over_time(phase[1h])'}
  - {alert: NoTraffic, expr: 'absent_over_time(scrapes_total{job="JOB"}[30s]) and on (job) count_over_time(phase[1h])'}
  - {alert: Finished, expr: 'phase{job="JOB"} == 2'}
`

func startVmagent(t *testing.T, config, nodeURL string) {
	harness.StartProgram(t, "vmagent", "-promscrape.config="+harness.WriteFile(t, "prometheus.yml", config),
		"-httpListenAddr="+harness.FormatAddress(harness.ReservePorts(t)), "-remoteWrite.tmpDataPath=queue", "-remoteWrite.url="+nodeURL+"/api/v1/write")
}

type webhookAlert struct {
	Status      string
	Labels      map[string]string
	StartsAt    time.Time
	Fingerprint string
}

// pager records the notifications of a real Alertmanager as "status alertname job".
type pager struct {
	mutex    sync.Mutex
	received map[string]bool
	// ownAlerts holds the notifications of panedb's alert about itself, which is no rule of the user.
	ownAlerts []webhookAlert
}

func startAlertmanager(t *testing.T) (alertmanagerURL string, receiver *pager) {
	receiver = &pager{received: map[string]bool{}}
	webhook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var message struct{ Alerts []webhookAlert }
		assert.NoError(t, json.NewDecoder(r.Body).Decode(&message))
		receiver.mutex.Lock()
		defer receiver.mutex.Unlock()
		for _, alert := range message.Alerts {
			if alert.Labels["alertname"] == rules.IncompleteAlertName {
				receiver.ownAlerts = append(receiver.ownAlerts, alert)
				continue
			}
			receiver.received[alert.Status+" "+alert.Labels["alertname"]+" "+alert.Labels["job"]] = true
		}
	}))
	t.Cleanup(webhook.Close)
	// The short intervals keep a brief false alert from going unnoticed.
	config := "route: {receiver: pager, group_by: [alertname, job], group_wait: 0s, group_interval: 1s}\n" +
		fmt.Sprintf("receivers: [{name: pager, webhook_configs: [{url: %q}]}]\n", webhook.URL)
	address := harness.FormatAddress(harness.ReservePorts(t))
	harness.StartProgram(t, "prometheus-alertmanager", "--config.file="+harness.WriteFile(t, "alertmanager.yaml", config),
		"--storage.path=data", "--web.listen-address="+address, "--cluster.listen-address=")
	return "http://" + address, receiver
}

// requireOnlyFiring waits until the named alerts have fired for every job, and requires
// that no rule ever notified anything else.
func (p *pager) requireOnlyFiring(t *testing.T, names ...string) {
	var expected, received []string
	for _, name := range names {
		for _, job := range jobs {
			expected = append(expected, "firing "+name+" "+job)
		}
	}
	harness.WaitUntil(t, func() error {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		received = slices.Sorted(maps.Keys(p.received))
		if slices.ContainsFunc(expected, func(notification string) bool { return !p.received[notification] }) {
			return fmt.Errorf("received %q, expected %q", received, expected)
		}
		return nil
	})
	require.ElementsMatch(t, expected, received)
}

// requireOwnAlertsWithin requires that each of panedb's own alerts began between start and
// end, waits until all have resolved, and returns their number.
func (p *pager) requireOwnAlertsWithin(t *testing.T, start, end time.Time) int {
	statuses := map[string]string{}
	harness.WaitUntil(t, func() error {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		for _, alert := range p.ownAlerts {
			require.WithinRange(t, alert.StartsAt, start, end)
			statuses[alert.Fingerprint] = alert.Status
		}
		if slices.Contains(slices.Collect(maps.Values(statuses)), "firing") {
			return fmt.Errorf("%s has not resolved: %v", rules.IncompleteAlertName, p.ownAlerts)
		}
		return nil
	})
	return len(statuses)
}

// checkScrapes returns an error unless each series holds the scrapes numbered from 1 to
// at least the count of its job, each once.
func checkScrapes(t *testing.T, nodeURL string, end time.Time, scrapeCounts map[string]int) error {
	all := readSamples(t, nodeURL, "scrapes_total", end)
	require.Len(t, all, len(jobs)*seriesPerExporter)
	for _, series := range all {
		for index, sample := range series.Values {
			if int(sample.Value) != index+1 {
				return fmt.Errorf("%s has scrape %v in place of %d", series.Metric, sample.Value, index+1)
			}
		}
		if expected := scrapeCounts[string(series.Metric["job"])]; len(series.Values) < expected {
			return fmt.Errorf("%s has %d of %d scrapes", series.Metric, len(series.Values), expected)
		}
	}
	return nil
}

func TestOutageLosesNoSampleAndSendsNoFalseNotification(t *testing.T) {
	t.Parallel()
	alertmanagerURL, receiver := startAlertmanager(t)
	var phase atomic.Int64
	phase.Store(1)
	ruleFile, configs, counters := "groups:", map[string]string{}, map[string]*atomic.Int64{}
	for _, job := range jobs {
		counter := new(atomic.Int64)
		ruleFile += strings.ReplaceAll(ruleGroup, "JOB", job)
		counters[job], configs[job] = counter, startExporter(t, job, func(w http.ResponseWriter, _ *http.Request) {
			scrapeNumber := counter.Add(1)
			for index := range seriesPerExporter {
				fmt.Fprintf(w, "scrapes_total{index=\"%d\"} %d\n", index, scrapeNumber)
			}
			fmt.Fprintf(w, "phase %d\n", phase.Load())
		})
	}
	cluster := harness.StartCluster(t, 3, map[string]any{
		"partitions": 8, "rules": []string{harness.WriteFile(t, "rules.yaml", ruleFile)}, "alertmanager-url": []string{alertmanagerURL},
	})
	startPrometheus(t, configs["prometheus"], cluster.Nodes[0].URL)
	startVmagent(t, configs["vmagent"], cluster.Nodes[1].URL)
	receiver.requireOnlyFiring(t, "Present", "Traffic")

	for _, node := range cluster.Nodes {
		node.Kill()
	}
	time.Sleep(*outage)
	restartedAt := time.Now()
	require.NoError(t, cluster.Start())
	harness.WaitReady(t, cluster)
	phase.Store(2)

	scrapeCounts := map[string]int{}
	for job, counter := range counters {
		scrapeCounts[job] = int(counter.Load())
	}
	readyAt := time.Now()
	harness.WaitUntil(t, func() error { return checkScrapes(t, cluster.Nodes[2].URL, readyAt, scrapeCounts) })
	t.Logf("scrapes %v were readable %s after the cluster was ready", scrapeCounts, time.Since(readyAt))
	receiver.requireOnlyFiring(t, "Present", "Traffic", "Finished")
	t.Logf("the rules had caught up after %s", time.Since(readyAt))

	ownAlertCount := receiver.requireOwnAlertsWithin(t, restartedAt, time.Now())
	if *outage >= 12*time.Minute {
		require.Positive(t, ownAlertCount, "the watermark was over 2 minutes old while it waited for the senders")
	}
	receiver.requireOnlyFiring(t, "Present", "Traffic", "Finished")
}
