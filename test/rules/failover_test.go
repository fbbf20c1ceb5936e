package rules_test

import (
	"flag"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"

	"panedb/internal/localcluster"
	"panedb/internal/rules"
	"panedb/internal/topology"
	"panedb/test/harness"
)

var (
	hostCount = flag.Int("hosts", 60, "producers of TestFailover")
	ruleCount = flag.Int("alerts", 40, "Moraine rules of TestFailover")
	paneCount = flag.Int64("panes", 1, "panes that TestFailover runs before the kill, and after it")
	placement = flag.String("placement", "auto", "--placement of TestFailover")
)

const pane = topology.PaneWidth

// probeRules depend on the evaluation time alone once every host has a sample, so
// late samples cannot change them. The kill falls between %[1]d and %[2]d.
const probeRules = `groups:
- name: probes
  rules:
  - alert: EveryHost
    expr: count by (instance) (last_over_time(node_load1[30m])) and on () vector(time()) >= %[1]d
    labels: {target: "{{ $labels.instance }}"}
    annotations: {summary: "{{ $labels.instance }} has {{ $value | humanize }} series"}
  - alert: PendingAcrossKill
    expr: count(node_load1) and on () vector(time()) >= %[1]d
    for: %[3]ds
  - alert: EndsAfterKill
    expr: count(node_load1) and on () vector(time()) >= %[1]d < %[2]d
`

// TestFailover kills the node that evaluates the probe rules under the Moraine
// workload, and compares what Alertmanager got with a recomputation.
func TestFailover(t *testing.T) {
	t.Parallel()
	for margin := 5 * time.Second; ; margin *= 3 {
		isConclusive := true // also if the subtest is skipped or fails
		t.Run(fmt.Sprint("margin ", margin), func(t *testing.T) { isConclusive = runFailover(t, margin) })
		if isConclusive {
			return
		}
	}
}

// runFailover schedules the probes at least margin ahead. It reports false, before
// any assertion about them, if a stalled machine loaded them later than that.
func runFailover(t *testing.T, margin time.Duration) (isConclusive bool) {
	manager, directory := startAlertmanager(t), t.TempDir()
	workload := []string{"--series-per-host=60", "--exporter-series=0", fmt.Sprint("--hosts=", *hostCount), fmt.Sprint("--alerts=", *ruleCount), "--panels=0"}
	output, err := exec.Command(harness.Executable, append([]string{"loadgen", "rules", "--output-directory=" + directory}, workload...)...).CombinedOutput()
	require.NoError(t, err, string(output))
	cluster := harness.StartCluster(t, 3, map[string]any{
		"rules":            []string{filepath.Join(directory, "alerts.yaml"), filepath.Join(directory, "probe*.yaml")},
		"alertmanager-url": manager.proxyURL, "placement": *placement,
	})
	harness.StartProgram(t, harness.Executable, append([]string{
		"loadgen", "run", "--target=" + strings.Join(cluster.URLs(), ","), "--history=7m", "--bulk-history", "--warmup=0s", "--duration=0",
		"--no-alert-queries", "--check-cores=0", "--late=0", "--reordered=0",
	}, workload...)...)
	publications := watchPublications(t, cluster)
	publications.wait(t, func() int64 { return time.Now().UnixMilli() - 2*pane })
	start := (time.Now().Add(margin).UnixMilli()/pane + min(*paneCount, 4)) * pane
	killAfter := start + (*paneCount-1)*pane
	end := killAfter + *paneCount*pane

	probes := fmt.Sprintf(probeRules, start/1000, (killAfter+pane)/1000, *paneCount*pane/1000)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "probes.yaml"), []byte(probes), 0o600))
	cluster.Nodes[0].Signal(syscall.SIGHUP)
	victim := harness.FindNode(t, cluster, waitRule(t, cluster.Nodes[0].URL, "EveryHost").Node)
	if time.Now().UnixMilli() >= start { // The watermark is never ahead of the clock.
		return false
	}
	survivor := cluster.Nodes[(slices.Index(cluster.Nodes, victim)+1)%3]
	publications.wait(t, func() int64 { return start })
	manager.waitActive(t, "EveryHost", *hostCount)
	before := readUsage(t, cluster)
	publications.wait(t, func() int64 { return killAfter })
	logUsage(t, before, readUsage(t, cluster))
	victim.Kill()
	killedAt := time.Now()

	publications.wait(t, func() int64 { return end })
	pending := manager.waitActive(t, "PendingAcrossKill", 1)
	require.Equal(t, killAfter+pane, pending[0].StartsAt.UnixMilli(), "the failover must not reset the timer")
	manager.waitActive(t, "EndsAfterKill", 0)
	everyHost := manager.waitActive(t, "EveryHost", *hostCount)
	require.Equal(t, everyHost[0].Labels["instance"], everyHost[0].Labels["target"])
	require.Equal(t, everyHost[0].Labels["instance"]+" has 1 series", everyHost[0].Annotations["summary"])
	require.Equal(t, map[string]float64{"{}": float64(*hostCount)}, harness.Query(t, survivor.URL, `count(ALERTS{alertname="EveryHost",alertstate="firing"})`, end))

	expected := map[transition]bool{}
	for _, rule := range listRules(t, survivor.URL) {
		recomputeTransitions(t, survivor.URL, rule, start, end, expected)
	}
	compareTransitions(t, expected, manager.listNotifications(t), publications, start, end, killedAt)
	return true
}

// publications holds the time at which a client first saw each watermark.
type publications struct {
	mutex     sync.Mutex
	watermark int64
	seenAt    map[int64]time.Time
}

func watchPublications(t *testing.T, cluster *localcluster.Cluster) *publications {
	watched := &publications{seenAt: map[int64]time.Time{}}
	var watcher sync.WaitGroup
	t.Cleanup(watcher.Wait)
	watcher.Go(func() {
		for i := 0; t.Context().Err() == nil; i++ {
			reply, _ := harness.Send(http.MethodGet, cluster.Nodes[i%3].URL+"/api/v1/query?query=1&time=1", "") // The killed node fails.
			watermark, _ := strconv.ParseInt(reply.Header.Get("X-Panedb-Watermark"), 10, 64)
			watched.mutex.Lock()
			for end := watermark; end > max(watched.watermark, watermark-100*pane); end -= pane {
				watched.seenAt[end] = time.Now()
			}
			watched.watermark = max(watched.watermark, watermark)
			watched.mutex.Unlock()
			time.Sleep(25 * time.Millisecond)
		}
	})
	return watched
}

// wait returns the watermark once it has reached the result of getMinimum.
func (p *publications) wait(t *testing.T, getMinimum func() int64) (watermark int64) {
	harness.WaitUntil(t, func() error {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if watermark = p.watermark; watermark < getMinimum() {
			return fmt.Errorf("the watermark is %d, expected at least %d", watermark, getMinimum())
		}
		return nil
	})
	return watermark
}

// transition is the start or the end of the firing of one alert.
type transition struct {
	name       string
	alert      model.Fingerprint
	time       int64
	isResolved bool
}

// recomputeTransitions adds the transitions of a rule at the steps from start to end.
func recomputeTransitions(t *testing.T, nodeURL string, rule rules.RuleStatus, start, end int64, transitions map[transition]bool) {
	if rule.Name == rules.IncompleteAlertName {
		return
	}
	hold := int64(*rule.Duration * 1000)
	var data struct{ Result model.Matrix }
	first := start - hold - pane
	harness.GetData(t, nodeURL, "/api/v1/query_range", url.Values{
		"query": {rule.Query}, "start": {harness.FormatTime(first)}, "end": {harness.FormatTime(end)}, "step": {"15"},
	}, &data)
	for _, series := range data.Result {
		set := model.LabelSet(series.Metric)
		for name, value := range rule.Labels.Map() {
			set[model.LabelName(name)] = model.LabelValue(strings.ReplaceAll(value, "{{ $labels.instance }}", string(set["instance"])))
		}
		set[model.AlertNameLabel] = model.LabelValue(rule.Name)
		delete(set, model.MetricNameLabel)
		points, activeAt, wasFiring := series.Values, int64(0), false
		for step := first; step <= end; step += pane {
			if len(points) == 0 || int64(points[0].Timestamp) != step {
				activeAt = 0
			} else if points = points[1:]; activeAt == 0 {
				activeAt = step
			}
			isFiring := activeAt != 0 && step-activeAt >= hold
			if isFiring != wasFiring && step >= start {
				transitions[transition{rule.Name, set.Fingerprint(), step, wasFiring}] = true
			}
			wasFiring = isFiring
		}
	}
}

// compareTransitions requires the probes to agree. A difference in a Moraine rule
// is only logged, because on a slow machine samples arrive after its evaluation.
func compareTransitions(t *testing.T, expected map[transition]bool, notifications []notification, published *publications, start, end int64, killedAt time.Time) {
	published.mutex.Lock()
	defer published.mutex.Unlock()
	received, delays := map[transition]bool{}, map[string][]time.Duration{}
	for _, sent := range notifications {
		actual := transition{sent.Name(), sent.Fingerprint(), sent.StartsAt.UnixMilli(), sent.isResolved()}
		if actual.isResolved {
			actual.time = sent.EndsAt.UnixMilli()
		}
		if actual.time >= start && actual.time <= end && !received[actual] && actual.name != rules.IncompleteAlertName {
			seenAt := published.seenAt[actual.time]
			class := fmt.Sprintf("pane %+03d, accepted after the kill: %-5t, %.7s", (actual.time-start)/pane, sent.acceptedAt.After(killedAt), actual.name)
			received[actual], delays[class] = true, append(delays[class], sent.acceptedAt.Sub(seenAt).Round(time.Millisecond))
		}
	}
	for _, class := range slices.Sorted(maps.Keys(delays)) {
		sorted := slices.Sorted(slices.Values(delays[class]))
		t.Logf("%s: %d transitions, publication to Alertmanager p50 %s, max %s", class, len(sorted), sorted[len(sorted)/2], sorted[len(sorted)-1])
	}
	countMissing := func(from, in map[transition]bool) (count int) {
		for member := range from {
			if !in[member] {
				require.True(t, strings.HasPrefix(member.name, "Moraine"), "transition %+v: expected %t, received %t", member, expected[member], received[member])
				count++
			}
		}
		return count
	}
	t.Logf("%d expected transitions, %d missed, %d unexpected", len(expected), countMissing(expected, received), countMissing(received, expected))
}

// readUsage returns the sum over the nodes of each of their metrics, and the time as "time".
func readUsage(t *testing.T, cluster *localcluster.Cluster) map[string]float64 {
	sums := map[string]float64{"time": float64(time.Now().UnixMilli()) / 1000}
	for _, member := range cluster.Nodes {
		for name, value := range harness.ReadMetrics(t, member.URL) {
			sums[name] += value
		}
	}
	return sums
}

func logUsage(t *testing.T, before, after map[string]float64) {
	getIncrease := func(name string) float64 { return after[name] - before[name] }
	const delay = "panedb_rule_evaluation_delay_seconds"
	t.Logf("before the kill: %.2f cores in all; %v steps that did not wait, mean delay %.3f s, %v within 2 s", getIncrease("process_cpu_seconds_total")/getIncrease("time"),
		getIncrease(delay+`_count{waited="false"}`), getIncrease(delay+`_sum{waited="false"}`)/getIncrease(delay+`_count{waited="false"}`), getIncrease(delay+`_bucket{waited="false",le="2"}`))
}
