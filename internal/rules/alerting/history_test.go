package alerting

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/longtest"
	"panedb/internal/query"
	"panedb/internal/rules/rulestest"
	"panedb/internal/store"
	"panedb/internal/topology"
)

var historySeedCount = flag.Int("history-seeds", 6, "histories of TestRandomHistoriesGiveTheAlertsOfPrometheus")

const (
	// The disturbances of a history end at lastDisturbedStep. Its samples have arrived by historyStepCount.
	historyStepCount, lastDisturbedStep = 100, 55
	historyHostCount                    = 4
)

func formatHistoryRules(version int) string {
	return fmt.Sprintf(`groups:
- name: a
  rules:
  - {alert: High, expr: 'max_over_time(load[30s]) > %d', for: 30s}
  - {alert: Kept, expr: load > 6, keep_firing_for: %ds}
  - {alert: Medium, expr: 'load > 3 unless on (instance) ALERTS{alertname="Kept"}'}
  - {record: fleet:load, expr: sum(load)}
  - {alert: Fleet, expr: fleet:load > %d, for: 15s}
- {name: b, interval: 1m, rules: [{alert: Slow, expr: 'sum_over_time(load[1m]) > %d'}]}
`, 5+version%2, 15+30*(version%2), 16+2*(version%3), 50+10*(version%2))
}

// randomHistory is the samples of a fleet, on their way to a node and already in Prometheus.
type randomHistory struct {
	*rulestest.Fixture
	random *rand.Rand
	ruler  *prometheusRuler
	// outdated, unless it is nil, is an earlier evaluator that still has its old state.
	node, outdated *testNode
	// deliveries is keyed by step.
	deliveries  map[int64][]func()
	sent        notificationSet
	ruleVersion int
}

// scrapeFleet delays a tenth of the scrapes by up to maxDelay steps, in any order.
func (h *randomHistory) scrapeFleet(maxDelay int64) {
	appender := h.ruler.storage.Appender(h.T.Context())
	for host := range int64(historyHostCount) {
		set, load := labels.FromStrings("__name__", "load", "instance", fmt.Sprint(host)), 0.0
		for time := startTime - 4*pane + 1000*host; time <= startTime+historyStepCount*pane; time += scrapeInterval {
			if h.random.IntN(6) == 0 {
				load = float64(h.random.IntN(10))
			}
			_, err := appender.Append(0, set, time, load)
			require.NoError(h.T, err)
			step, value := max(1, (time-startTime+pane-1)/pane), load
			if step > 1 && step <= lastDisturbedStep && h.random.IntN(10) == 0 {
				step += 1 + h.random.Int64N(maxDelay)
			}
			h.deliveries[step] = append(h.deliveries[step], func() { require.Equal(h.T, store.Saved, h.Cluster.Append(set, time, value)) })
		}
	}
	require.NoError(h.T, appender.Commit())
}

func (h *randomHistory) disturb(t *testing.T, now int64) {
	switch h.random.IntN(20) {
	case 0:
		h.ruleVersion++
		h.node.ReloadRules(formatHistoryRules(h.ruleVersion))
		h.ruler.loadRules(t, h.Path)
	case 1: // All nodes are down for 5 s.
		h.Fault = topology.Fault{Watermark: now, End: now + 5000}
		h.Fault.AddOutage(topology.Outage{Start: now, End: h.Fault.End})
		h.node = startNode(h.Fixture)
	case 2, 3:
		h.node, h.outdated = startNode(h.Fixture), h.node
	case 4, 5:
		if h.outdated != nil {
			h.node, h.outdated = h.outdated, h.node
		}
	case 6:
		h.Cluster.Map.ClusterVersion = max(topology.ClusterVersion3, min(h.Cluster.Map.ClusterVersion+1, topology.ClusterVersion5))
	}
}

func runRandomHistory(t *testing.T, seed uint64, maxDelay int64, firstVersion topology.ClusterVersion) *randomHistory {
	f := rulestest.NewFixture(t, formatHistoryRules(0))
	f.Cluster.Map.ClusterVersion = firstVersion
	f.Publish(startTime)
	h := &randomHistory{Fixture: f, random: rand.New(rand.NewPCG(seed, 0)), ruler: newPrometheusRuler(t, f), node: startNode(f), deliveries: map[int64][]func(){}, sent: notificationSet{}}
	h.scrapeFleet(maxDelay)
	for step := int64(1); step <= historyStepCount; step++ {
		now := startTime + step*pane
		for _, deliver := range h.deliveries[step] {
			deliver()
		}
		if now > f.Fault.End+100_000 {
			f.Fault = topology.Fault{}
		}
		h.ruler.evaluate(t.Context(), now-pane, now)
		h.node.Advance(now)
		for _, alert := range h.node.dispatch() {
			h.sent.add(alert, alert.EndsAt.UnixMilli() <= now)
		}
		if step <= lastDisturbedStep {
			h.disturb(t, now)
		}
	}
	require.Greater(t, len(h.ruler.sent), 100)
	return h
}

// listFirings returns the start and end times of each alert. A firing that has no end lasts until the next start.
func (s notificationSet) listFirings() map[string]map[int64]int64 {
	firings := map[string]map[int64]int64{}
	for key := range s {
		alert, times, _ := strings.Cut(key, " from ")
		startText, endText, hasEnd := strings.Cut(times, " to ")
		start, _ := strconv.ParseInt(startText, 10, 64)
		if firings[alert] == nil {
			firings[alert] = map[int64]int64{}
		}
		if end, _ := strconv.ParseInt(endText, 10, 64); hasEnd || firings[alert][start] == 0 {
			firings[alert][start] = max(firings[alert][start], end)
		}
	}
	for _, ends := range firings {
		starts := append(slices.Sorted(maps.Keys(ends)), math.MaxInt64)
		for i, start := range starts[:len(starts)-1] {
			if ends[start] == 0 {
				ends[start] = starts[i+1]
			}
		}
	}
	return firings
}

func (h *randomHistory) requireFinalState(t *testing.T) {
	var expected, actual []string
	for _, group := range h.ruler.groups {
		for _, rule := range group.AlertingRules() {
			for _, alert := range rule.ActiveAlerts() {
				expected = append(expected, fmt.Sprint(alert.Labels, " ", alert.State, " ", alert.ActiveAt.UnixMilli()))
			}
		}
	}
	for _, alert := range h.node.listAlerts() {
		actual = append(actual, fmt.Sprint(alert.Labels, " ", alert.State, " ", alert.ActiveAt.UnixMilli()))
	}
	require.ElementsMatch(t, expected, actual)
}

func TestRandomHistoriesGiveTheAlertsOfPrometheus(t *testing.T) {
	longtest.Skip(t)
	for seed := range uint64(*historySeedCount) {
		t.Run(fmt.Sprint("within the timeout, seed ", seed), func(t *testing.T) {
			sampleSubtest(t)
			h := runRandomHistory(t, seed, 4, [...]topology.ClusterVersion{topology.ClusterVersion2, topology.ClusterVersion3, topology.ClusterVersion5}[seed%3])
			require.Equal(t, slices.Sorted(maps.Keys(h.ruler.sent)), slices.Sorted(maps.Keys(h.sent)))
			compareQuery(t, h.node, h.ruler, query.Request{Query: `{__name__=~"ALERTS.*"}`, Start: startTime, End: h.Epoch().Watermark, Step: pane})
		})
		t.Run(fmt.Sprint("within the lateness window, seed ", seed), func(t *testing.T) {
			sampleSubtest(t)
			h := runRandomHistory(t, seed, 38, topology.ClusterVersion5)
			h.requireFinalState(t)
			notified := h.sent.listFirings()
			for alert, firings := range h.ruler.sent.listFirings() {
				for start, end := range firings {
					overlaps := func(other int64) bool { return other < end && start < notified[alert][other] }
					require.True(t, slices.ContainsFunc(slices.Collect(maps.Keys(notified[alert])), overlaps), "%s from %d to %d is not among %v", alert, start, end, notified[alert])
				}
			}
			compareQuery(t, h.node, h.ruler, query.Request{Query: `{__name__=~"ALERTS.*"}`, Start: startTime, End: h.Epoch().Watermark, Step: pane})
		})
	}
}
