package alerting

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/ingest"
	"panedb/internal/longtest"
	"panedb/internal/rules/notifier"
	"panedb/internal/rules/ruleset"
	"panedb/internal/rules/rulestest"
)

var crashSeedCount = flag.Int("crash-seeds", 1, "histories of TestCrashAtAnyWriteOrSendChangesNothing")

// crashRules has a verb for the `for` of High, and one for further rules.
const crashRules = `groups:
- name: hosts
  rules:
  - {alert: High, expr: load > 1, for: %s, annotations: {value: "{{ $value }}"}}
  - {alert: Kept, expr: load > 0, keep_firing_for: 30s, labels: {instance: "host-{{ $labels.instance }}"}, annotations: {value: "{{ $value }}"}}
  - {alert: Escalated, expr: 'count by (alertstate) (ALERTS{alertname="Fleet"})', for: 15s}
  - {alert: Fleet, expr: sum(load) > 4, for: 15s}
  - {alert: New, expr: event > 0}
  - {alert: First, expr: restarts > 0, for: 15s}%s
- name: limited
  limit: 2
  rules:
  - {alert: Limited, expr: load == 2}
`

const (
	crashStepCount, crashHostCount = 16, 6
	// The rules are reloaded, and all series of alerts and rules deleted, before these steps.
	crashReloadStep, crashDeletionStep = 9, 6
	// The last host is a new producer. It delivers crashJoinStep, and is silent until crashReturnStep.
	crashJoinStep, crashReturnStep = 3, 12
)

// crashPoint ends a node at one of its writes, commits and sends, before or after that takes effect.
type crashPoint struct {
	mutex sync.Mutex
	// index is that of the operation within each step, or -1. count is the number of operations in the present step.
	index, count, maxCount int
	// takesEffect alternates from step to step.
	takesEffect bool
	stopNode    context.CancelFunc
	isDown      bool
}

// runOperation reports whether the node has survived the operation.
func (c *crashPoint) runOperation(operation func()) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isDown {
		return false
	}
	c.isDown, c.count = c.count == c.index, c.count+1
	c.maxCount = max(c.maxCount, c.count)
	if !c.isDown || c.takesEffect {
		operation()
	}
	if c.isDown {
		c.stopNode()
	}
	return !c.isDown
}

// crashingNode passes the effects of a node through a crashPoint.
type crashingNode struct {
	*rulestest.Fixture
	crash *crashPoint
	http  http.RoundTripper
}

func (n crashingNode) Append(ctx context.Context, samples []ingest.Sample, options ingest.AppendOptions) (err error) {
	for half := range slices.Chunk(samples, len(samples)/2+1) { // The partitions of a write commit separately.
		if !n.crash.runOperation(func() { err = n.Fixture.Append(ctx, half, options) }) {
			return context.Canceled
		}
	}
	return err
}

func (n crashingNode) ApplyCommand(ctx context.Context, ruleID string, command []byte) (isConflict bool, err error) {
	if !n.crash.runOperation(func() { isConflict, err = n.Fixture.ApplyCommand(ctx, ruleID, command) }) {
		return false, context.Canceled
	}
	return isConflict, err
}

func (n crashingNode) RoundTrip(request *http.Request) (response *http.Response, err error) {
	if n.crash.runOperation(func() { response, err = n.http.RoundTrip(request) }) { //nolint:bodyclose // The caller, or the branch below, closes it.
		return response, err
	} else if response != nil {
		_ = response.Body.Close()
	}
	return nil, context.Canceled
}

// crashRun is one seeded history of samples, lags, failed steps, a reload and a deletion.
type crashRun struct {
	*rulestest.Fixture
	seed      uint64
	hasLags   bool
	crash     *crashPoint
	node      *testNode
	directory string
	// nextSteps holds each host's first unsent step.
	nextSteps [crashHostCount]int64
	received  []notifier.PostableAlert
}

func (r *crashRun) draw(step int64, stream, count int) int {
	return rand.New(rand.NewPCG(r.seed, uint64(100*step)+uint64(stream))).IntN(count)
}

func (r *crashRun) restartNode() {
	if r.node != nil {
		r.node.StopNode()
	}
	r.node = startNodeWith(r.Fixture, r.directory, r.Path)
	effects := crashingNode{r.Fixture, r.crash, r.node.httpClient.Transport}
	r.T.Cleanup(effects.http.(*http.Transport).CloseIdleConnections)
	r.node.Appender, r.node.stateTable, r.node.httpClient.Transport = effects, effects, effects
	r.node.Engine = failingEngine{r.node.Queries, func(stepTime int64) bool { return r.draw((stepTime-startTime)/pane, 99, 6) == 0 }}
	r.crash.stopNode, r.crash.isDown = r.node.Stop, false
}

// getLastSent lets the first and the last host lag.
func (r *crashRun) getLastSent(step int64, host int) int64 {
	switch {
	case r.hasLags && host == 0 && step > 0 && step < crashStepCount-2:
		return step - int64(r.draw(step, 98, 5))
	case r.hasLags && host == crashHostCount-1 && step > crashJoinStep && step < crashReturnStep:
		return crashJoinStep
	}
	return step
}

// sendSamples also sends new series: each event lasts one step, and the only restarts are within the lags.
func (r *crashRun) sendSamples(step int64) {
	r.nextSteps[crashHostCount-1] = max(r.nextSteps[crashHostCount-1], crashJoinStep)
	for host := range crashHostCount {
		instance := strconv.Itoa(host)
		lastSent := r.getLastSent(step, host)
		for next := &r.nextSteps[host]; *next <= lastSent; *next++ {
			if host%(crashHostCount-1) == 0 && *next > crashJoinStep {
				r.Write("restarts", instance, startTime+*next*pane, float64(max(0, crashReloadStep-*next)))
			}
			r.Write("load", instance, startTime+*next*pane, float64(r.draw(*next/2, host, 4)))
			if r.draw(*next, 50+host, 4) == 0 {
				event := labels.FromStrings("__name__", "event", "instance", instance, "step", fmt.Sprint(*next))
				r.Cluster.Append(event, startTime+*next*pane, 1)
				r.Cluster.Append(event, startTime+*next*pane+1, 0)
			}
		}
	}
}

// runStep repeats a step on a new node if the node crashes in it.
func (r *crashRun) runStep(step int64) {
	r.crash.mutex.Lock()
	r.crash.count, r.crash.takesEffect = 0, !r.crash.takesEffect
	r.crash.mutex.Unlock()
	for isFinished := false; !isFinished; {
		r.node.Advance(startTime + step*pane)
		r.node.Advance(startTime + step*pane)
		r.node.dispatchAlerts(r.node.GetClock())
		r.node.waitForEmptyQueues()
		if isFinished = r.node.Context.Err() == nil; !isFinished {
			r.restartNode()
		}
	}
	r.received = append(r.received, r.TakeReceived()...)
}

// runWithCrash returns the distinct notifications, the series of alerts, and the final alerts.
func runWithCrash(t *testing.T, seed uint64, hasLags bool, crash *crashPoint) (outcome []string) {
	run := &crashRun{Fixture: rulestest.NewFixture(t, fmt.Sprintf(crashRules, "15s", "\n  - {alert: Removed, expr: load > 0}")), seed: seed, hasLags: hasLags, crash: crash, directory: t.TempDir()}
	run.restartNode()
	for step := range int64(crashStepCount) {
		run.sendSamples(step)
		switch step {
		case crashDeletionStep:
			run.DeleteSeries(`{__name__=~"panedb_.*"}`, `{alertname=~"High|Kept"}`)
		case crashReloadStep:
			run.WriteRules(fmt.Sprintf(crashRules, "45s", ""))
			require.NoError(t, run.node.Reload(t.Context()))
		}
		run.runStep(step)
	}
	last := map[string]notifier.PostableAlert{}
	for _, sent := range run.received {
		line := fmt.Sprint(sent.Labels, describeSent([]notifier.PostableAlert{sent}))
		if isEnd := strings.Contains(line, " to "); isEnd || !slices.ContainsFunc(outcome, func(other string) bool { return strings.HasPrefix(other, line) }) {
			line += sent.Annotations.String() // A resend of a firing alert has a newer value.
			outcome = append(outcome, line)
		}
		last[sent.Labels.String()] = sent
	}
	for _, key := range slices.Sorted(maps.Keys(last)) {
		outcome = append(outcome, fmt.Sprint("last: ", key, describeSent([]notifier.PostableAlert{last[key]})))
	}
	for _, listed := range run.node.listAlerts() {
		outcome = append(outcome, fmt.Sprint("active: ", listed))
	}
	afterDeletion := fmt.Sprintf(" and on () vector(time()) >= %d", (startTime+crashDeletionStep*pane)/1000)
	for _, name := range []string{ruleset.AlertsMetric, ruleset.ForStateMetric} {
		outcome = slices.Concat(outcome, run.node.listPoints("last_over_time("+name+"[1s])"+afterDeletion), run.node.listPoints(name+`{alertname!~"High|Kept"}`))
	}
	slices.Sort(outcome)
	return slices.Compact(outcome)
}

// listLagIndependent returns the last notification of each firing of the per-producer rules that the reload keeps.
func listLagIndependent(outcome []string) (ends []string) {
	pattern := regexp.MustCompile(`^\{alertname="(First|Kept|New)".*? from \d+ to \d+`)
	for _, line := range outcome {
		if end := pattern.FindString(line); end != "" {
			ends = append(ends, end)
		}
	}
	return ends
}

func TestCrashAtAnyWriteOrSendChangesNothing(t *testing.T) {
	longtest.Skip(t)
	for seed := range uint64(*crashSeedCount) {
		undisturbed := &crashPoint{index: -1}
		expected := runWithCrash(t, seed, true, undisturbed)
		require.Greater(t, len(expected), 50)
		lagged := listLagIndependent(expected)
		require.Contains(t, lagged[0], "First")
		require.Equal(t, listLagIndependent(runWithCrash(t, seed, false, &crashPoint{index: -1})), lagged, "seed %d", seed)
		for index := range undisturbed.maxCount {
			t.Run(fmt.Sprint("seed ", seed, " operation ", index), func(t *testing.T) {
				sampleSubtest(t)
				require.Equal(t, expected, runWithCrash(t, seed, true, &crashPoint{index: index, takesEffect: index%2 == 0}))
			})
		}
	}
}
