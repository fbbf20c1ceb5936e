package rules_test

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/localcluster"
	"panedb/internal/query"
	"panedb/internal/query/querytest"
	"panedb/internal/rules"
	"panedb/internal/topology"
	"panedb/test/harness"
)

var (
	historySeedCount = flag.Uint64("history-seeds", 1, "number of histories of TestRandomHistories")
	firstHistorySeed = flag.Uint64("first-history-seed", 0, "seed of the first of them")
	historyDuration  = flag.Duration("history-duration", time.Minute, "time in which a history has random values, edits and faults")
	maxPageDelay     = flag.Duration("max-page-delay", 0, "if set, the longest delay of a notification of a history beyond the waits that the promises allow")
)

// historyRule is an alert rule. All values are integers, so an edit of the digit that replaces # changes no result.
type historyRule struct {
	name, text string
	// reference, if set, is recomputed in place of text, which reads the output of other rules.
	reference string
	forSteps  int64
}

const historyRecordings = `{record: "job:load:sum", expr: 'sum by (job) (load < 99.#)'}, {record: "host:errors:max", expr: 'max by (job, instance) (pod_errors)'}`

var historyRules = []historyRule{
	{name: "High", text: `load > 6.#`},
	{name: "Held", text: `load > 3.5`, forSteps: 3},
	{name: "Pod", text: `pod_errors > 5.#`, forSteps: 1},
	{name: "Pods", text: `sum by (instance) (pod_errors) > 5.5`},
	{name: "Recorded", text: `host:errors:max > 4.#`, reference: `max by (job, instance) (pod_errors) > 4.5`, forSteps: 2},
	{name: "Total", text: `job:load:sum{job="node"} > 30.5`, reference: `sum by (job) (load{job="node"}) > 30.5`},
	{name: "Mean", text: `avg(max_over_time(pod_errors{job="node"}[15s])) * 1000 > 5000.#`},
	{name: "Few", text: `(count(load{job="node"} < 4.5) or vector(0)) < 3.#`, forSteps: 1},
	{name: "Medium", text: `load > 3.# unless on (instance) ALERTS{alertname="High"}`, reference: `load > 3.5 < 6.5`},
	{name: "Several", text: `count(ALERTS{alertname="High",job="node"}) > 2.5`, reference: `count(load{job="node"} > 6.5) > 2.5`},
	{name: "Second", text: `ALERTS{alertname="Medium"} and on (instance) pod_errors > 3.5`, reference: `(load > 3.5 < 6.5) and on (instance) pod_errors > 3.5`},
	{name: "Absent", text: `absent_over_time(load{job="edge"}[20s])`},
}

// formatHistoryRules has another group name and other thresholds for each edit.
func formatHistoryRules(editCount int) string {
	definitions := []string{historyRecordings}
	for _, rule := range historyRules {
		definitions = append(definitions, fmt.Sprintf("{alert: %s, expr: '%s', for: %dms}", rule.name, rule.text, rule.forSteps*scrapeInterval))
	}
	// A rule keeps its state only with its group or its expression, so the edits change them in turn.
	text := fmt.Sprintf("groups: [{name: g%d, interval: %dms, rules: [%s]}]", editCount/2, scrapeInterval, strings.Join(definitions, ",\n"))
	return strings.ReplaceAll(text, "#", fmt.Sprint(1+(editCount+1)/2%9))
}

// historyTransition is the start or the end of the firing of an alert at a step.
type historyTransition struct {
	name, instance, pod string
	step                int64
	isEnd               bool
}

func compareHistoryTransitions(a, b historyTransition) int {
	return cmp.Or(cmp.Compare(a.step, b.step), cmp.Compare(fmt.Sprint(a), fmt.Sprint(b)))
}

// history is one run of TestRandomHistories. Its times are in Unix milliseconds.
type history struct {
	t       *testing.T
	cluster *localcluster.Cluster
	manager *alertmanager
	hosts   []*historyHost
	// The dead host has no scrape from deathStep on. No alert changes after lastStep.
	start, deathStep, lastStep int64
	// faultEnds holds when all nodes were ready after each kill, and outageEnds after those of all nodes.
	faultEnds, outageEnds []int64
}

// TestRandomHistories compares the notifications of three nodes with Prometheus's engine over the final samples.
// Hosts lag, replace their pods and die, while the rules are edited, and one node or all are killed.
func TestRandomHistories(t *testing.T) {
	if testing.Short() {
		t.Skip("a history runs in real time")
	}
	t.Parallel()
	for seed := *firstHistorySeed; seed < *firstHistorySeed+*historySeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runHistory(t, rand.New(rand.NewPCG(seed, 0)))
		})
	}
}

func runHistory(t *testing.T, random *rand.Rand) {
	h, path := &history{t: t, manager: startAlertmanager(t)}, harness.WriteFile(t, "rules.yaml", formatHistoryRules(0))
	h.cluster = harness.StartCluster(t, 3, map[string]any{"rules": path, "partitions": 4, "alertmanager-url": h.manager.proxyURL})
	publications, randomSteps := watchPublications(t, h.cluster), historyDuration.Milliseconds()/scrapeInterval
	h.start = time.Now().UnixMilli()/pane*pane - (warmUpSteps-6)*scrapeInterval
	h.deathStep, h.lastStep = warmUpSteps+random.Int64N(randomSteps*2/3), warmUpSteps+randomSteps+4
	stepCount := h.lastStep + topology.MaxLateness/scrapeInterval
	for index := range 8 {
		h.hosts = append(h.hosts, newHistoryHost(random, fmt.Sprint("h", index), "node", randomSteps, stepCount, index < 2))
	}
	h.hosts = append(h.hosts, newHistoryHost(random, deadHostName, "edge", randomSteps, h.deathStep, false))
	ctx, stopSenders := context.WithCancel(t.Context())
	var senders sync.WaitGroup
	defer senders.Wait()
	defer stopSenders()
	for _, host := range h.hosts {
		senders.Go(func() { assert.NoError(t, host.sendScrapes(ctx, h.cluster.URLs(), h.start)) })
	}
	waitRule(t, h.cluster.Nodes[0].URL, "High")
	h.injectFaults(random, path, time.UnixMilli(h.getTime(warmUpSteps+randomSteps)))
	publications.wait(t, func() int64 { return h.getTime(h.lastStep) })

	expected := h.recomputeTransitions()
	required := slices.DeleteFunc(slices.Clone(expected), h.mayWaitForDeadHost)
	var received map[historyTransition]int64
	assert.EventuallyWithT(t, func(collector *assert.CollectT) {
		received = h.listReceivedTransitions()
		assert.Empty(collector, slices.DeleteFunc(slices.Clone(required), func(next historyTransition) bool { return received[next] != 0 }), "missed")
	}, 6*time.Minute, time.Second)
	received = h.listReceivedTransitions()
	unexpected := slices.DeleteFunc(slices.SortedFunc(maps.Keys(received), compareHistoryTransitions), func(next historyTransition) bool { return slices.Contains(expected, next) })
	assert.Empty(t, unexpected, "the final samples do not give these")
	require.Greater(t, len(required), int(randomSteps))
	h.checkDelays(required, received, publications)
}

func (h *history) getTime(step int64) int64 { return h.start + step*scrapeInterval }

func (h *history) log(format string, arguments ...any) {
	h.t.Logf("step %.1f: %s", float64(time.Now().UnixMilli()-h.start)/scrapeInterval, fmt.Sprintf(format, arguments...))
}

// injectFaults returns with all nodes ready.
func (h *history) injectFaults(random *rand.Rand, path string, end time.Time) {
	sleepUpTo := func(seconds int) { time.Sleep(time.Duration(random.IntN(seconds*1000)) * time.Millisecond) }
	time.Sleep(time.Until(time.UnixMilli(h.getTime(warmUpSteps))))
	for editCount := 0; time.Now().Before(end); sleepUpTo(20) {
		kind, index := random.IntN(8), random.IntN(len(h.cluster.Nodes))
		if kind < 4 {
			editCount++
			h.log("edit %d on node %d", editCount, index)
			require.NoError(h.t, os.WriteFile(path, []byte(formatHistoryRules(editCount)), 0o600))
			harness.WaitUntil(h.t, func() error {
				reply, err := harness.Send(http.MethodPost, h.cluster.Nodes[index].URL+"/-/reload", "", "Authorization", "Bearer "+h.cluster.AdminToken)
				if err == nil && reply.Status != http.StatusOK {
					err = fmt.Errorf("status %d: %s", reply.Status, reply.Body)
				}
				return err
			})
			continue
		}
		victims := h.cluster.Nodes[index : index+1]
		if kind == 7 {
			victims = h.cluster.Nodes
		}
		h.log("kill %d nodes, with node %d", len(victims), index)
		for _, victim := range victims {
			victim.Kill()
		}
		sleepUpTo(45)
		for _, victim := range victims {
			require.NoError(h.t, victim.Start())
		}
		harness.WaitReady(h.t, h.cluster)
		h.log("all nodes are ready")
		if h.faultEnds = append(h.faultEnds, time.Now().UnixMilli()); len(victims) > 1 {
			h.outageEnds = append(h.outageEnds, time.Now().UnixMilli())
		}
	}
}

// recomputeTransitions returns those of all steps that the hosts can have sent.
func (h *history) recomputeTransitions() (transitions []historyTransition) {
	reference, stepCount := querytest.NewReference(), int64(len(h.hosts[0].scrapes))
	for _, host := range h.hosts {
		for step, scrape := range host.scrapes {
			for _, sample := range scrape {
				reference.Add(sample.labels, h.getTime(int64(step)), sample.value, nil)
			}
		}
	}
	reference.Publish(h.getTime(stepCount))
	for _, rule := range historyRules {
		text := strings.ReplaceAll(cmp.Or(rule.reference, rule.text), "#", "5")
		rows, err := reference.Evaluate(h.t.Context(), query.Request{Query: text, Start: h.start, End: h.getTime(stepCount - 1), Step: scrapeInterval}).Matrix()
		require.NoError(h.t, err, text)
		for _, row := range rows {
			points, activeSteps := row.Floats, int64(0)
			for step := range stepCount {
				wasFiring := activeSteps > rule.forSteps
				if activeSteps++; len(points) > 0 && points[0].T == h.getTime(step) {
					points = points[1:]
				} else {
					activeSteps = 0
				}
				if isFiring := activeSteps > rule.forSteps; isFiring != wasFiring {
					transitions = append(transitions, historyTransition{rule.name, row.Metric.Get("instance"), row.Metric.Get("pod"), step, wasFiring})
				}
			}
		}
	}
	slices.SortFunc(transitions, compareHistoryTransitions)
	return transitions
}

// mayWaitForDeadHost reports a transition that needs the repeated last samples of the dead host, and so can wait for the lateness window.
func (h *history) mayWaitForDeadHost(next historyTransition) bool {
	return next.instance == deadHostName && next.step >= h.deathStep
}

// listReceivedTransitions returns when Alertmanager first accepted each, except for those before the hosts' first samples have arrived.
func (h *history) listReceivedTransitions() map[historyTransition]int64 {
	received := map[historyTransition]int64{}
	for _, sent := range h.manager.listNotifications(h.t) {
		if sent.Name() == rules.IncompleteAlertName || sent.StartsAt.UnixMilli() < h.getTime(warmUpSteps) {
			continue
		}
		next := historyTransition{sent.Name(), string(sent.Labels["instance"]), string(sent.Labels["pod"]), (sent.StartsAt.UnixMilli() - h.start) / scrapeInterval, false}
		if received[next] = cmp.Or(received[next], sent.acceptedAt.UnixMilli()); sent.isResolved() {
			next.step, next.isEnd = (sent.EndsAt.UnixMilli()-h.start)/scrapeInterval, true
			received[next] = cmp.Or(received[next], sent.acceptedAt.UnixMilli())
		}
	}
	return received
}

// checkDelays measures each from the publication of its pane, the arrival of its own inputs, and the timeouts of a silence and of a fault.
func (h *history) checkDelays(transitions []historyTransition, received map[historyTransition]int64, published *publications) {
	published.mutex.Lock()
	defer published.mutex.Unlock()
	var longest time.Duration
	for _, next := range transitions {
		paneEnd := (h.getTime(next.step) + pane - 1) / pane * pane
		dueAt := max(paneEnd, published.seenAt[paneEnd].UnixMilli())
		rule := historyRules[slices.IndexFunc(historyRules, func(rule historyRule) bool { return rule.name == next.name })]
		// A series that ends during a fault, or whose stale marker is late, is awaited for 90 s.
		readsPods, awaitedEnds := strings.Contains(rule.text+rule.reference, "pod_errors"), h.outageEnds
		if readsPods {
			awaitedEnds = h.faultEnds
		}
		for _, host := range h.hosts {
			if host.name == next.instance || next.instance == "" && host.name != deadHostName && next.name != "Absent" {
				if dueAt = max(dueAt, host.acceptedAt[next.step].Load()); readsPods && slices.Max(host.lagSteps[:next.step+1]) > 0 {
					dueAt = max(dueAt, host.acceptedAt[next.step].Load()+topology.RetryTimeout)
				}
			}
		}
		if next.name == "Absent" {
			dueAt += topology.RetryTimeout
		}
		for _, end := range awaitedEnds {
			if end <= received[next] {
				dueAt = max(dueAt, end+topology.RetryTimeout)
			}
		}
		delay := time.Duration(received[next]-dueAt) * time.Millisecond
		if longest = max(longest, delay); *maxPageDelay > 0 {
			assert.LessOrEqual(h.t, delay, *maxPageDelay, "%+v", next)
		}
	}
	h.t.Logf("%d transitions; the dead host ended at step %d; the longest delay was %s", len(transitions), h.deathStep, longest)
}
