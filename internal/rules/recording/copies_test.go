package recording

import (
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/query"
	"panedb/internal/rules/rulestest"
	"panedb/internal/topology"
)

func (n *testNode) markDeltas(name, job string, time int64) {
	n.Fixture.HasDeltas.Store(true)
	n.Cluster.Append(labels.FromStrings("__name__", topology.DeltaMarkerMetric, "instance", topology.DeltaMarkerInstance,
		topology.DeltaMarkerNameLabel, name, topology.DeltaMarkerJobLabel, job), time, 1)
}

// The deltas of another job fail the rules from step 10 on.
func TestStepThatDeltasFailHasNoPointUnderAnyMatcher(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: direct, expr: 'sum by (job) (rate(orders[1m]))'},
  {record: copy, expr: sum by (job) (orders)}, {record: indirect, expr: 'rate(copy[1m])'}]}]`))
	for step := range int64(15) {
		node.Cluster.Append(labels.FromStrings("__name__", "orders", "instance", "a", "job", "shop"), startTime+step*pane, float64(step))
		if step == 10 {
			node.Cluster.Append(labels.FromStrings("__name__", "orders", "instance", "b", "job", "other"), startTime+step*pane, 30)
			node.markDeltas("orders", "other", startTime+step*pane)
		}
		node.Advance(startTime + step*pane)
	}
	for _, selector := range []string{`direct`, `direct{job="shop"}`, `indirect`, `indirect{job="shop"}`} {
		for _, window := range []string{"[10m]", "[2h]"} {
			require.Equal(t, []float64{9}, node.QueryAt("count_over_time("+selector+window+")", startTime+14*pane), selector+window)
		}
	}
}

func TestRateOverARecordedCopyOfDeltasIsRefused(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, `groups: [{name: a, rules: [
  {record: copy, expr: sum by (job) (requests)}, {record: scaled, expr: copy * 8}, {record: renamed, expr: requests, labels: {job: other}},
  {record: counted, expr: count(requests)}, {record: filtered, expr: load and on () requests}, {record: summed, expr: 'sum_over_time(requests[1d])'},
  {record: accumulated, expr: (sum(accumulated) or vector(0)) + sum(requests)}]}]`))
	node.markDeltas("requests", "shop", startTime)
	for step := range int64(4) {
		node.Cluster.Append(labels.FromStrings("__name__", "requests", "instance", "a", "job", "shop"), startTime+step*pane, 30)
		node.WriteSteps(step, step)
	}
	for text, isRefused := range map[string]bool{
		`rate(copy[1m])`: true, `increase(scaled{job="shop"}[2h])`: true, `rate(renamed{job="other"}[1m])`: true,
		`rate(copy{job="other"}[1m])`: false, `rate(copy[1m] offset 2m)`: false, `sum_over_time(copy[1m])`: false,
		`rate(counted[2h])`: false, `rate(filtered[1m])`: false, `rate(summed[1m])`: false, `rate(accumulated[1m])`: false,
	} {
		if _, err := node.Queries.Instant(t.Context(), query.Request{Query: text}); isRefused {
			require.ErrorIs(t, err, query.ErrDeltaCounter, text)
		} else {
			require.NoError(t, err, text)
		}
	}
}
