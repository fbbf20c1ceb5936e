package alerting

import (
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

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
