package alerting

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"panedb/internal/matrix"
	"panedb/internal/query"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/rules/rulestest"
	"panedb/internal/syncutil"
)

// delayedEngine calls delay before each query of a template, and answers it with no rows.
type delayedEngine struct {
	ruleeval.Engine
	delay func()
}

func (e delayedEngine) Instant(ctx context.Context, _ query.Request) (*query.Result, error) {
	e.delay()
	return &query.Result{Matrix: &matrix.Matrix{}}, ctx.Err()
}

const queryingTemplate = `{{ query "owner_info" | len }}`

func TestEachStepHasItsOwnTemplateTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		templates := newTestExpander(t.Context())
		templates.engine = delayedEngine{delay: func() { time.Sleep(templateTimeout / 4) }}
		for step := range int64(maxBatchSteps) {
			templates.startStep()
			require.Equal(t, "0", templates.expand(&ruleset.Rule{}, map[string]string{"a": queryingTemplate}, promql.Sample{T: step}).Get("a"))
		}
	})
}

// evaluateSlowly is Advance, with templates that take stepDuration at each step, and batches that end after ruleeval.EvaluationTimeout.
func (n *testNode) evaluateSlowly(watermark int64, stepDuration time.Duration) {
	engine := n.Engine
	defer func() { n.Engine = engine }()
	for range 60 {
		ctx, cancel := context.WithCancel(n.Context)
		start := n.GetClock()
		n.Engine = delayedEngine{engine, func() {
			if n.AdvanceClock(stepDuration).Sub(start) >= ruleeval.EvaluationTimeout {
				cancel()
			}
		}}
		n.Publish(watermark)
		n.EvaluateAndSave(ctx, n.GetPublished())
		cancel()
		n.AdvanceClock(time.Second)
	}
}

func TestRuleWithSlowTemplatesCatchesUp(t *testing.T) {
	const lastStep = 30
	f := rulestest.NewFixture(t, rulestest.FormatAlertRule("", "labels: {team: '"+queryingTemplate+"'}"))
	node := startNode(f)
	node.RunLoads(0, 0, 0)
	for step := int64(2); step <= lastStep; step++ {
		f.Write("load", "a", startTime+step*pane, 2)
		f.Write("load", "probe", startTime+step*pane, map[int64]float64{25: 2}[step])
	}
	node.evaluateSlowly(startTime+lastStep*pane, 6*time.Second)
	require.Empty(t, node.getEvaluation("High").LastError)
	require.Equal(t, []string{"a from 2", "probe from 25", "probe from 25 to 26"}, node.dispatchChanges())
}

func TestRuleWithSlowTemplatesAppliesALongCorrection(t *testing.T) {
	const lastStep = 15
	f := rulestest.NewFixture(t, rulestest.FormatAlertRule("", "labels: {team: '"+queryingTemplate+"'}"))
	node := startNode(f)
	node.RunLoads(0, 0)
	for step := int64(1); step <= lastStep; step++ {
		node.RunLoads(step, 2)
	}
	require.Equal(t, []string{"a from 1"}, node.dispatchChanges())
	for step := int64(1); step <= lastStep; step++ {
		f.Write("load", "late", startTime+step*pane, 2)
	}
	f.Write("load", "a", startTime+(lastStep+1)*pane, 2)
	f.Write("load", "late", startTime+(lastStep+1)*pane, 2)
	node.evaluateSlowly(startTime+(lastStep+1)*pane, 6*time.Second)
	require.Empty(t, node.getEvaluation("High").LastError)
	require.Equal(t, []string{"late from 1"}, node.dispatchChanges())
	require.Equal(t, []float64{2 * lastStep}, node.QueryAt(`sum(count_over_time(ALERTS[1h]))`, startTime+lastStep*pane))
}

// The correction takes 2 s at each of its first four steps, and then blocks until the other rule has started its alert.
func TestSlowCorrectionDelaysNoOtherRule(t *testing.T) {
	const lastStep = 8
	f := rulestest.NewFixture(t, `groups: [{name: a, rules: [{alert: High, expr: load > 1, labels: {team: '`+queryingTemplate+`'}}, {alert: Other, expr: other > 1}]}]`)
	node := startNode(f)
	node.RunLoads(0, make([]float64, lastStep+1)...)
	for step := int64(1); step <= lastStep+1; step++ {
		f.Write("load", "late", startTime+step*pane, 2)
	}
	var callCount atomic.Int64
	hasBlocked := make(chan struct{}, 1)
	blocked, release := context.WithTimeout(t.Context(), time.Minute)
	defer release()
	node.Engine = delayedEngine{node.Engine, func() {
		if callCount.Add(1) <= 4 {
			f.AdvanceClock(2 * time.Second)
			return
		}
		syncutil.Signal(hasBlocked)
		<-blocked.Done()
	}}
	evaluateUntil := func(condition func() bool) {
		require.Eventually(t, func() bool {
			node.evaluator.evaluateEpoch(t.Context(), f.GetPublished())
			return condition()
		}, 2*time.Minute, time.Millisecond)
	}
	f.Write("load", "a", startTime+(lastStep+1)*pane, 0)
	f.Publish(startTime + (lastStep+1)*pane)
	evaluateUntil(func() bool { return len(hasBlocked) > 0 })
	f.Write("other", "b", startTime+(lastStep+2)*pane, 2)
	f.Publish(startTime + (lastStep+2)*pane)
	evaluateUntil(func() bool { return len(node.listAlerts()) > 0 })
	evaluateUntil(func() bool { // An alert is listed before its batch has committed it, and sent only afterwards.
		for _, state := range *node.alertRules.Load() {
			if state.outbox.CountChanges() > 0 && !state.outbox.HasUnreleasedChanges() {
				return true
			}
		}
		return false
	})
	require.NoError(t, blocked.Err(), "the other rule has waited for the correction")
	require.Equal(t, []string{"b from 10"}, node.dispatchChanges())

	release()
	node.evaluator.backgroundRuns.Wait()
	node.RunLoads(lastStep+2, 0)
	require.Empty(t, node.getEvaluation("High").LastError)
	require.Equal(t, []string{"late from 1"}, node.dispatchChanges())
	require.Equal(t, []float64{lastStep + 1}, node.QueryAt(`count_over_time(ALERTS{alertname="High"}[1h])`, startTime+(lastStep+1)*pane))
}
