package alerting

import (
	"context"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/ingest"
	"panedb/internal/ingest/batch"
	"panedb/internal/matrix"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/rules/rulestest"
)

func TestSamplesOfAClientCountInTheirFirstEpoch(t *testing.T) {
	f := rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: load}, {alert: High, expr: r > 5}]}]`)
	node, random := startNode(f), rand.New(rand.NewPCG(1, 0))
	for step := range int64(360) {
		f.Write("load", "a", startTime+step*pane, 1)
		if step == 45 || step == 95 || step == 245 {
			time := startTime + step*pane - random.Int64N(40*pane)*min(step/50, 1)
			for _, name := range []string{"r", "copy"} {
				f.Write(name, "client", time, 10)
				if step > 100 {
					f.Write(name, "client", time+1, matrix.Absent)
				}
			}
		}
		f.Publish(startTime + step*pane)
		if step%5 == 0 {
			require.Equal(t, node.QueryRange("sum(load or copy)"), node.QueryRange("sum(r)"), "step %d", step)
			require.Equal(t, node.QueryInstant("max(max_over_time(copy[30m]) or load)"), node.QueryInstant("max(max_over_time(r[30m]))"), "step %d", step)
		}
		node.Advance(startTime + step*pane)
		if step == 45 {
			require.Equal(t, []string{"client from 45"}, node.dispatchChanges())
		}
	}
	segments, err := node.GetViews().Rewrite(t.Context(), f.GetPublished(), "sum(r)", ruleset.ListSteps(startTime+330*pane, startTime+359*pane, pane))
	require.NoError(t, err)
	require.Equal(t, "sum(label_replace(load, \"__name__\", \"r\", \"\", \"\"))", segments[0].Text, "stored points are not taken for samples of a client")
}

func TestRulesSkipTheHistoryThatStartsACluster(t *testing.T) {
	f := rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: load}, {alert: High, expr: load > 0}]}]`)
	node := startNode(f)
	f.Clock.Store(startTime + 30*pane)
	require.NoError(t, node.SkipHistory(t.Context(), startTime+10*pane, 0))
	node.WriteSteps(0, 10)
	node.ReloadRules(`groups: [{name: a, rules: [{record: r, expr: load}, {alert: High, expr: load > 0}, {alert: Added, expr: load > 0}]}]`)
	node.WriteSteps(11, 30)
	require.Empty(t, node.dispatchChanges())
	require.Equal(t, map[string]float64{"{}": 20}, node.QueryInstant("sum(count_over_time(r[1h]))"))
	node.WriteSteps(31, 31)
	require.Equal(t, []string{"a from 31", "a from 31"}, node.dispatchChanges())
}

// limitedAppender refuses the series of r.
type limitedAppender struct{ ruleeval.Appender }

func (a limitedAppender) Append(ctx context.Context, samples []ingest.Sample, options ingest.AppendOptions) error {
	if len(samples) == 0 || samples[0].Labels.Get("__name__") != "r" {
		return a.Appender.Append(ctx, samples, options)
	}
	var refusals batch.Refusals
	refusals.Counts[batch.Conflict], refusals.Counts[batch.TooManySeries] = 1, 1
	return refusals.Err()
}

func TestSeriesLimitLosesNoRecordedPoint(t *testing.T) {
	f := rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: 'sum(load)'}]}]`)
	node := startNode(f)
	node.Appender = limitedAppender{f}
	for step := range int64(200) {
		f.Write("load", "a", startTime+step*pane, 1)
		node.Advance(startTime + step*pane)
		require.Equal(t, map[string]float64{"{}": float64(step + 1)}, node.QueryInstant(`sum_over_time(r[1d])`))
		if step == 120 {
			require.Contains(t, node.getEvaluation("r").LastError, "too-many-series")
			node.Appender = f
		}
	}
	require.Equal(t, "ok", node.getEvaluation("r").Health)
}

func TestCatchUpReadsEachPointOfAQueryOffset(t *testing.T) {
	f := rulestest.NewFixture(t, `groups:
- {name: a, query_offset: 1m, rules: [{record: r, expr: load}]}
- {name: b, rules: [{alert: High, expr: r > 1}, {record: reader, expr: r}]}`)
	node := startNode(f)
	node.WriteSteps(0, 9)
	for step, value := range []float64{2, 2, 1} {
		f.Write("load", "a", startTime+int64(10+step)*pane, value)
		node.Advance(startTime + int64(10+step)*pane)
	}
	for step := int64(13); step <= 22; step++ {
		f.Write("load", "a", startTime+step*pane, 1)
	}
	node.Advance(startTime + 22*pane)
	require.Equal(t, []string{"a from 14", "a from 14 to 16"}, node.dispatchChanges())
	require.Equal(t, []float64{1}, node.QueryAt("reader", startTime+10*pane))
	require.Equal(t, []float64{2}, node.QueryAt("reader", startTime+14*pane))
}

func TestAlertReadsARecordedSeries(t *testing.T) {
	f := rulestest.NewFixture(t, rulestest.RecordingRules+"- {name: c, rules: [{alert: High, expr: 'chain:sum > 10'}]}\n")
	node := startNode(f)
	f.Write("load", "a", startTime, 5)
	f.Write("load", "b", startTime, 6)
	node.Advance(startTime)
	require.Equal(t, "1.1e+01", node.listAlerts()[0].Value)
}

func TestRuleThatIsNoVectorLoadsAndFails(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: 'load[5m]', labels: {a: b}}, {alert: Text, expr: '"text"'}]}]`))
	node.Advance(startTime)
	require.Contains(t, node.getEvaluation("r").LastError, "range vector")
	require.Contains(t, node.getEvaluation("Text").LastError, "string")
	require.Empty(t, node.QueryInstant(`r{instance="a"}`))
}
