package recording

import (
	"context"
	"math"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/ingest"
	"panedb/internal/ingest/batch"
	"panedb/internal/matrix"
	"panedb/internal/query"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/rules/rulestest"
	"panedb/internal/sketch"
	"panedb/internal/store"
	"panedb/internal/work"
)

func (n *testNode) getStoredTime(name string) int64 {
	markers, err := n.readMarkers(n.T.Context(), n.GetPublished())
	require.NoError(n.T, err)
	return markers.getStoredTime(name, math.MaxUint64)
}

func TestStaleMarkerOfAClientEndsARecordedSeries(t *testing.T) {
	for _, markerTime := range []int64{startTime + 8*pane, startTime + 8*pane + 10_000} {
		node := startNode(rulestest.NewFixture(t, `groups: [{name: a, interval: 1m, rules: [{record: r, expr: load}]}]`))
		node.WriteSteps(0, 12)
		node.Write("r", "a", markerTime, matrix.Absent)
		for step := int64(13); step < 80; step++ {
			node.WriteSteps(step, step)
			require.Empty(t, node.QueryAt("r", startTime+10*pane), "step %d", step)
			require.Equal(t, []float64{1}, node.QueryAt("r", startTime+12*pane), "step %d", step)
		}
	}
}

func TestSamplesOfAClientInARangeThatWasStoredUnchecked(t *testing.T) {
	f := rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: load}]}]`)
	f.Publish(startTime - pane)
	node := startNode(f)
	for step := range int64(100) {
		f.Write("load", "a", startTime+step*pane, 1)
		if step <= 50 {
			f.Write("r", "a", startTime+step*pane, 1)
		}
	}
	f.Write("r", "client", startTime+30*pane, 1000)
	f.Cluster.Append(ruleeval.NewMarker(BoundaryMetric, "r", 0, 0).Labels, startTime+50*pane, 1)
	f.Publish(startTime + 99*pane)
	for step := int64(100); step < 140; step++ {
		require.Equal(t, []float64{1080}, node.QueryAt("sum(sum_over_time(r[20m]))", startTime+99*pane), "step %d", step)
		node.WriteSteps(step, step)
	}
}

func TestImportedSampleIsSeenThroughItsLookback(t *testing.T) {
	for _, age := range []int64{0, 1, 5 * pane, 18 * pane} {
		node := startNode(rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: load}]}]`))
		node.WriteSteps(0, 100)
		time := node.getStoredTime("r") - age
		imported := ingest.Sample{Labels: labels.FromStrings("__name__", "r", "instance", "imported"), Timestamp: time, Value: 1000}
		require.NoError(t, node.MarkImportedSamples(t.Context(), []ingest.Sample{imported}))
		node.AppendWithFlags(imported.Labels, time, imported.Value, store.BypassLateness|store.Imported)
		node.Publish(node.Epoch().Watermark)
		require.Equal(t, []float64{1001}, node.QueryAt("sum(r)", time+299_999), "age %d", age)
	}
}

// The failure covers a stored boundary, whatever the phase of the name.
func TestStoringKeepsTheStaleMarkersAfterFailedSteps(t *testing.T) {
	for first := int64(10); first < 30; first += 5 {
		node := startNode(rulestest.NewFixture(t, `groups: [{name: a, limit: 2, rules: [{record: r, expr: load}]}]`))
		for step := range int64(110) {
			switch step {
			case first - 1:
				node.Write("load", "b", startTime+step*pane, 1)
			case first:
				node.Write("load", "c", startTime+step*pane, 1)
			case first + 8:
				node.Write("load", "b", startTime+step*pane, matrix.Absent)
				node.Write("load", "c", startTime+step*pane, matrix.Absent)
			}
			node.WriteSteps(step, step)
		}
		require.Greater(t, node.getStoredTime("r"), startTime+40*pane)
		require.Equal(t, []float64{1}, node.QueryAt("count(r)", startTime+(first+9)*pane), "first failure at step %d", first)
	}
}

func TestUnionWithEqualRecordedLabelsFails(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: load or other, labels: {zone: east}}]}]`))
	node.Cluster.Append(labels.FromStrings("__name__", "other", "instance", "a", "zone", "west"), startTime, 1)
	node.Write("other", "b", startTime, 1)
	node.WriteSteps(0, 1)
	require.Empty(t, node.QueryInstant(`r{instance="b"}`))
	require.Contains(t, node.getRecordingStatus("r").LastError, "same labelset")
}

func TestWildcardOverRecordedAndRawNamesFindsDuplicates(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: load_recorded, expr: load}]}]`))
	node.WriteSteps(0, 8)
	for _, text := range []string{`count(max_over_time({__name__=~"load.*"}[1m]))`, `max(-{instance="a"})`, `count({instance="a"} > bool 0)`, `sum(count_over_time({instance="a"}[1m]))`} {
		_, err := node.Queries.Instant(t.Context(), query.Request{Query: text})
		require.ErrorContains(t, err, "same labelset", text)
	}
}

func TestRecordingRuleFollowsItsQueryOffset(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, `groups:
- {name: a, query_offset: 2m, rules: [{record: r, expr: time()}]}
- {name: b, query_offset: 20m, rules: [{record: slow, expr: time()}]}
- {name: c, rules: [{record: reader, expr: r}]}`))
	for step := range int64(130) {
		node.WriteSteps(step, step)
		watermark := float64(node.Epoch().Watermark / 1000)
		require.Equal(t, map[string]float64{"{}": watermark - 120}, node.QueryInstant("sum(r)"))
		require.Equal(t, map[string]float64{"{}": watermark - 120}, node.QueryInstant("sum(reader)"))
		if step > 80 {
			require.Equal(t, map[string]float64{"{}": watermark - 1200}, node.QueryInstant("max_over_time(slow[1h])"))
		}
	}
}

func TestRecordedSketchDeclaresItsError(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: 'quantile_over_time_by(0.5, load[1m], "instance")'}, {record: above, expr: r * 2}, {record: exact, expr: load}]}]`))
	node.WriteSteps(0, 90)
	for text, expected := range map[string]float64{"r": sketch.RelativeError, "above[1m]": sketch.RelativeError, "timestamp(exact)": 0} {
		for _, step := range []int64{10, 90} {
			result, err := node.Queries.Instant(t.Context(), query.Request{Query: text, Time: new(startTime + step*pane)})
			require.NoError(t, err)
			require.Equal(t, expected, result.Coverage.QuantileError, "%s at step %d", text, step)
			require.Len(t, result.Infos, int(math.Ceil(expected)))
		}
	}
}

func TestLabelAPIsListTheLabelsThatAnExpressionWrites(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, `groups: [{name: a, rules: [
  {record: r, expr: 'label_replace(load, "team", "storage", "", "")'}, {record: counts, expr: 'count_values("level", load)'}, {record: missing, expr: 'absent(up{team="web"})'}]}]`))
	node.WriteSteps(0, 1)
	request := query.MetadataRequest{Start: math.MinInt64, End: math.MaxInt64}
	names, err := node.Queries.LabelNames(t.Context(), request)
	require.NoError(t, err)
	require.Subset(t, names.Values, []string{"level", "team"})
	teams, err := node.Queries.LabelValues(t.Context(), "team", request)
	require.NoError(t, err)
	require.Equal(t, []string{"storage", "web"}, teams.Values)
}

// refusingAppender refuses the samples of r for a reason, unless they bypass the series limits.
type refusingAppender struct {
	ruleeval.Appender
	reason batch.Reason
}

func (a refusingAppender) Append(ctx context.Context, samples []ingest.Sample, options ingest.AppendOptions) error {
	if options.BypassSeriesLimits || !slices.ContainsFunc(samples, func(sample ingest.Sample) bool { return sample.Labels.Get("__name__") == "r" }) {
		return a.Appender.Append(ctx, samples, options)
	}
	var refusals batch.Refusals
	refusals.Add(batch.Conflict, 1)
	refusals.Add(a.reason, 1)
	return refusals.Err()
}

func TestRefusedPointsStay(t *testing.T) {
	for _, reason := range []batch.Reason{batch.TooManySeries, batch.InvalidHistogram} {
		node := startNode(rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: load}]}]`))
		node.Appender = refusingAppender{node.Appender, reason}
		node.WriteSteps(0, 90)
		require.Contains(t, node.getRecordingStatus("r").LastError, string(reason.ID()))
		for time := startTime + 100*pane; time < startTime+ruleset.MaxCatchUpAge+3600_000; time += storeInterval {
			node.Advance(time)
		}
		require.Equal(t, []float64{80}, node.QueryAt("count_over_time(r[20m])", startTime+90*pane))
	}
}

func TestRuleOverTheStepLimitFailsNoWildcardQuery(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: 'avg_over_time(load[30d:1s])'}]}]`))
	node.WriteSteps(0, 1)
	require.Len(t, node.QueryInstant(`{instance="a"}`), 1)
	require.Contains(t, node.getRecordingStatus("r").LastError, "query-step-limit")
}

func TestUnstoredPointsOutlastALongOutage(t *testing.T) {
	f := rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: load}, {record: above, expr: sum(r) * 2}]}]`)
	node := startNode(f)
	node.WriteSteps(0, 79)
	const resumeTime = startTime + 5*ruleset.MaxCatchUpAge/2
	f.Publish(resumeTime)
	node = startNode(f)
	for i := 0; node.getStoredTime("above") < resumeTime-3600_000; i++ {
		require.Less(t, i, 1000, "the recorder does not catch up")
		if i < 10 || i%50 == 0 {
			require.Equal(t, []float64{240}, node.QueryAt("sum(sum_over_time(r[1h])) + sum(sum_over_time(above[1h]))", startTime+79*pane), "round %d", i)
		}
		node.Advance(resumeTime)
	}
	require.Equal(t, []float64{160}, node.QueryAt("sum_over_time(above[1h])", startTime+79*pane))
}

func TestReloadKeepsAnEndedRuleUntilItsPointsAreStored(t *testing.T) {
	f := rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: load}]}]`)
	node := startNode(f)
	node.WriteSteps(0, 79)
	node.ReloadRules(`groups: [{name: a, rules: [{record: r, expr: load * 2}]}]`)
	const resumeTime = startTime + 2*ruleset.EndedRuleLifetime
	f.Publish(resumeTime)
	node.ReloadRules(`groups: [{name: a, rules: [{record: r, expr: load * 2}, {alert: Added, expr: vector(0) > 1}]}]`)
	require.Equal(t, []float64{80}, node.QueryAt("sum_over_time(r[1h])", startTime+79*pane))
	for i := 0; node.getStoredTime("r") < startTime+80*pane; i++ {
		require.Less(t, i, 100, "the recorder does not catch up")
		node.Advance(resumeTime)
	}
	node.ReloadRules(`groups: [{name: a, rules: [{record: r, expr: load * 2}]}]`)
	require.Len(t, node.GetRuleSet().Recordings["r"].Rules, 1)
	require.Equal(t, []float64{80}, node.QueryAt("sum_over_time(r[1h])", startTime+79*pane))
}

func TestStoringIsUnreservedUntilItIsOverdue(t *testing.T) {
	f := rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: 'sum(load)'}]}]`)
	node := startNode(f)
	f.Publish(startTime)
	node.Engine = rulestest.InterceptedEngine{Engine: node.Queries, Intercept: func(ctx context.Context, queries []query.BatchQuery) error {
		if work.GetOrigin(ctx).IsReserved || queries[0].Steps.End() > f.GetPublished().GetSettledTime() {
			return nil
		}
		return work.ErrOverloaded.Errorf("the node is busy")
	}}
	var maxDelay int64
	for step := range int64(200) {
		f.Write("load", "a", startTime+step*pane, 1)
		node.Advance(startTime + step*pane)
		maxDelay = max(maxDelay, f.GetPublished().GetSettledTime()-node.ownedRecordings["r"].boundary)
		require.Equal(t, "ok", node.getRecordingStatus("r").Health)
	}
	require.InDelta(t, maxStoreRange, maxDelay, storeInterval)
	require.Equal(t, map[string]float64{"{}": 200}, node.QueryInstant(`sum_over_time(r[1d])`))
}

func TestRestartDoesNotEvaluateRecordingRulesForTheirSize(t *testing.T) {
	f := rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: load}]}]`)
	node := startNode(f)
	for step := range int64(70) {
		f.Write("load", "a", startTime+step*pane, 1)
		f.Write("load", "b", startTime+step*pane, 1)
		node.Advance(startTime + step*pane)
	}
	node = startNode(f)
	node.Engine = rulestest.InterceptedEngine{Engine: node.Queries, Intercept: func(context.Context, []query.BatchQuery) error { return context.DeadlineExceeded }}
	node.probeRecordings(t.Context(), f.GetPublished())
	require.Equal(t, "ok", node.getRecordingStatus("r").Health)
	require.Equal(t, 2, node.ownedRecordings["r"].seriesCount)
}

// getRecordingStatus returns what the API says about the recording rule with a name.
func (n *testNode) getRecordingStatus(name string) (evaluation ruleeval.Evaluation) {
	n.VisitRecordingHealth(func(definition *ruleset.Rule, current ruleeval.Health) {
		if definition.Name == name {
			evaluation = current.Describe(n.GetClock(), "")
		}
	})
	return evaluation
}
