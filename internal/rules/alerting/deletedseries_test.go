package alerting

import (
	"context"
	"math"
	"slices"
	"sync"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/ingest"
	"panedb/internal/rules/rulestest"
)

// The alert of host b loses its input and all its points, and that of host c only a part of those.
func TestEndOfAnAlertDoesNotBringADeletedSeriesBack(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, `groups: [{name: a, rules: [{alert: High, expr: load > 5}]}]`))
	node.Write("load", "b", startTime, 10)
	node.Write("load", "c", startTime, 10)
	node.WriteSteps(0, 4)
	for instance, minTime := range map[string]int64{"b": math.MinInt64, "c": startTime + 3*pane} {
		matcherSets := [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "instance", instance)}}
		require.NoError(t, node.DeleteSeries(t.Context(), matcherSets, minTime, math.MaxInt64, true))
	}
	node.Write("load", "c", startTime+5*pane, 0)
	node.WriteSteps(5, 16)
	listed, err := node.Config.Summaries.ListSeries(t.Context(), node.Epoch(), node.NewSelection(node.GetPublished(), 0, labels.MustNewMatcher(labels.MatchEqual, "instance", "b")))
	require.NoError(t, err)
	require.Empty(t, listed)
	require.Empty(t, node.QueryAt("ALERTS", startTime+6*pane))
}

func TestEndOfAPendingDeletionKeepsTheLaterAlertsOfOtherSeries(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, `groups: [{name: a, rules: [{alert: Failed, expr: probe == 0, labels: {instance: b}}, {record: total, expr: sum(load)}]}]`))
	node.Write("load", "b", startTime, 10)
	node.WriteSteps(0, 4)
	matcherSets := [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "instance", "b")}}
	for step := int64(5); node.DeleteSeries(t.Context(), matcherSets, math.MinInt64, math.MaxInt64, false) != nil; step++ {
		require.Less(t, step, int64(100))
		node.Write("probe", "p", startTime+step*pane, float64(step/13))
		node.WriteSteps(step, step)
	}
	require.Equal(t, []float64{8}, node.QueryAt("count_over_time(ALERTS[1h])", startTime+20*pane))
}

// This is an expected failure: see docs/known-issues.md.
func TestAlertThatOutlastsADeletionWritesItsLabelsAgain(t *testing.T) {
	matcherSets := [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "instance", "b")}}
	for name, rules := range map[string]string{
		"keep_firing_for":  `{alert: High, expr: load > 5, keep_firing_for: 1m}`,
		"pending deletion": `{alert: High, expr: load > 5}, {record: total, expr: sum(load)}`,
		"delayed write":    `{alert: High, expr: load > 5}`,
	} {
		t.Run(name, func(t *testing.T) {
			node := startNode(rulestest.NewFixture(t, `groups: [{name: a, rules: [`+rules+`]}]`))
			deleteSeries := func() error { return node.DeleteSeries(t.Context(), matcherSets, math.MinInt64, math.MaxInt64, false) }
			node.Write("load", "b", startTime, 10)
			node.WriteSteps(0, 4)
			if name == "delayed write" {
				node.Appender = delayedAppender{node.Fixture, sync.OnceFunc(func() { assert.NoError(t, deleteSeries()) })}
				node.WriteSteps(5, 5)
			} else {
				for step := int64(5); deleteSeries() != nil; step++ {
					require.Less(t, step, int64(100))
					node.WriteSteps(step, step)
				}
			}
			next := (node.Epoch().Watermark-startTime)/pane + 1
			node.WriteSteps(next, next+8)
			listed, err := node.Config.Summaries.ListSeries(t.Context(), node.Epoch(), node.NewSelection(node.GetPublished(), 0, matcherSets[0]...))
			require.NoError(t, err)
			require.NotEmpty(t, listed, "unexpected pass: no series has the deleted label")
		})
	}
}

// delayedAppender calls beforeAppend before each write of ALERTS.
type delayedAppender struct {
	*rulestest.Fixture
	beforeAppend func()
}

func (a delayedAppender) Append(ctx context.Context, samples []ingest.Sample, options ingest.AppendOptions) error {
	if slices.ContainsFunc(samples, func(sample ingest.Sample) bool { return sample.Labels.Has("alertstate") }) {
		a.beforeAppend()
	}
	return a.Fixture.Append(ctx, samples, options)
}
