package rules

import (
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/query"
	"panedb/internal/topology"
)

func TestRateOverARecordedCopyOfDeltasIsRefused(t *testing.T) {
	node := newFixture(t, `groups: [{name: a, rules: [
  {record: copy, expr: sum by (job) (requests)}, {record: scaled, expr: copy * 8}, {record: renamed, expr: requests, labels: {job: other}},
  {record: counted, expr: count(requests)}, {record: filtered, expr: load and on () requests}, {record: summed, expr: 'sum_over_time(requests[1d])'},
  {record: accumulated, expr: (sum(accumulated) or vector(0)) + sum(requests)}]}]`).startNode()
	config := node.NewConfig(0)
	config.Summaries, config.Views, config.HasDeltas = node.GetCatalog(), node.GetViews(), func() bool { return true }
	engine := query.NewEngine(config)
	node.Cluster.Append(labels.FromStrings("__name__", topology.DeltaMarkerMetric, "instance", topology.DeltaMarkerInstance,
		topology.DeltaMarkerNameLabel, "requests", topology.DeltaMarkerJobLabel, "shop"), startTime, 1)
	for step := range int64(4) {
		node.Cluster.Append(labels.FromStrings("__name__", "requests", "instance", "a", "job", "shop"), startTime+step*pane, 30)
		node.writeSteps(step, step)
	}
	for text, isRefused := range map[string]bool{
		`rate(copy[1m])`: true, `increase(scaled{job="shop"}[2h])`: true, `rate(renamed{job="other"}[1m])`: true,
		`rate(copy{job="other"}[1m])`: false, `rate(copy[1m] offset 2m)`: false, `sum_over_time(copy[1m])`: false,
		`rate(counted[2h])`: false, `rate(filtered[1m])`: false, `rate(summed[1m])`: false, `rate(accumulated[1m])`: false,
	} {
		if _, err := engine.Instant(t.Context(), query.Request{Query: text}); isRefused {
			require.ErrorIs(t, err, query.ErrDeltaCounter, text)
		} else {
			require.NoError(t, err, text)
		}
	}
}
