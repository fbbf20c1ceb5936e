package recording

import (
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/rules/rulestest"
)

func TestRulesThatPrometheusPrintsInexactlyKeepTheirValues(t *testing.T) {
	for text, expected := range map[string]float64{`load offset +(15s) * 2`: 4, `sum by ("inf") (load)`: 3, `load offset --15s * 2`: 1} {
		node := startNode(rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: '`+text+`'}]}]`))
		node.RunLoads(0, 1, 2, 3)
		for _, query := range []string{text, "r", `r{job=""} @ end()`} {
			require.Equal(t, []float64{expected}, node.QueryAt(query, startTime+2*pane), "%s of %s", query, text)
		}
	}
}

func TestDurationLiteralKeepsItsValue(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: copy, expr: load}, {record: slow, expr: load > bool 4100ms}]}]`))
	node.RunLoads(0, 4.1, 4.1, 4.1)
	for _, text := range []string{`load > bool 4100ms`, `slow`, `copy > bool 4100ms`} {
		t.Run(text, func(t *testing.T) {
			require.Equal(t, []float64{0}, node.QueryAt(text, startTime+2*pane))
		})
	}
}

// The deltas of another job fail the rule from step 10 on. ListDeltaRisks parses the printed rule.
func TestDeltasFailARuleWithTheReplacementCharacter(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: 'sum by (job) (rate(orders{instance!="\ufffd"}[1m]))'}]}]`))
	for step := range int64(15) {
		node.Cluster.Append(labels.FromStrings("__name__", "orders", "instance", "a", "job", "shop"), startTime+step*pane, float64(step))
		if step == 10 {
			node.Cluster.Append(labels.FromStrings("__name__", "orders", "instance", "b", "job", "other"), startTime+step*pane, 30)
			node.markDeltas("orders", "other", startTime+step*pane)
		}
		node.Advance(startTime + step*pane)
	}
	for _, selector := range []string{`r`, `r{job="shop"}`} {
		require.Equal(t, []float64{9}, node.QueryAt("count_over_time("+selector+"[10m])", startTime+14*pane), selector)
	}
}
