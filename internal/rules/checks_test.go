package rules

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/matrix"
	"panedb/internal/query"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

// The duplicate is on an instance that the query does not select, and no rule runs between the epochs.
func TestFailedStepsFollowTheSamplesOfEachEpoch(t *testing.T) {
	for _, expression := range []string{
		`load * on (instance) info`, `load * on (instance) group_left () info`, `info * on (instance) load`, `label_replace(info, "version", "any", "", "")`,
	} {
		f := newFixture(t, fmt.Sprintf(`groups: [{name: a, rules: [{record: r, expr: %q}, {record: above, expr: 'count_over_time(r[5m])'}]}]`, expression))
		node := f.startNode()
		for step := range int64(4) {
			for _, instance := range []string{"a", "b"} {
				f.write("load", instance, startTime+step*pane, float64(step))
				f.write("info", instance, startTime+step*pane, 1)
			}
			node.advance(startTime + step*pane)
		}
		for _, change := range []struct {
			time                 int64
			value, expectedCount float64
		}{{1, 1, 1}, {pane + 1, matrix.Absent, 3}, {2, matrix.Absent, 4}, {3, 1, 3}} {
			f.Cluster.Append(labels.FromStrings("__name__", "info", "instance", "b", "version", "old"), startTime+change.time, change.value)
			f.Publish(startTime + 3*pane)
			for _, text := range []string{`sum(count_over_time(r{instance="a"}[5m]))`, `sum(above{instance="a"})`} {
				require.Equal(t, map[string]float64{"{}": change.expectedCount}, node.queryInstant(text), "%s of %s after %v", text, expression, change)
			}
		}
	}
}

func TestDuplicateDoesNotFailAJoinWithAnEmptyOperand(t *testing.T) {
	f := newFixture(t, `groups: [{name: a, rules: [{record: r, expr: '(missing * on () group_left () info) or load'}]}]`)
	node := f.startNode()
	for _, instance := range []string{"a", "b"} {
		f.write("load", instance, startTime, 7)
		f.write("info", instance, startTime, 1)
	}
	node.advance(startTime)
	require.Equal(t, map[string]float64{"{}": 7}, node.queryInstant(`sum(r{instance="a"})`))
}

func TestSamplesOfAClientCountInTheirFirstEpoch(t *testing.T) {
	f := newFixture(t, `groups: [{name: a, rules: [{record: r, expr: load}, {alert: High, expr: r > 5}]}]`)
	node, random := f.startNode(), rand.New(rand.NewPCG(1, 0))
	for step := range int64(360) {
		f.write("load", "a", startTime+step*pane, 1)
		if step == 45 || step == 95 || step == 245 {
			time := startTime + step*pane - random.Int64N(40*pane)*min(step/50, 1)
			for _, name := range []string{"r", "copy"} {
				f.write(name, "client", time, 10)
				if step > 100 {
					f.write(name, "client", time+1, matrix.Absent)
				}
			}
		}
		f.Publish(startTime + step*pane)
		if step%5 == 0 {
			require.Equal(t, node.queryRange("sum(load or copy)"), node.queryRange("sum(r)"), "step %d", step)
			require.Equal(t, node.queryInstant("max(max_over_time(copy[30m]) or load)"), node.queryInstant("max(max_over_time(r[30m]))"), "step %d", step)
		}
		node.advance(startTime + step*pane)
		if step == 45 {
			require.Equal(t, []string{"client from 45"}, node.dispatchChanges())
		}
	}
	segments, err := node.GetViews().Rewrite(t.Context(), f.getPublished(), "sum(r)", listSteps(startTime+330*pane, startTime+359*pane, pane))
	require.NoError(t, err)
	require.Equal(t, "sum(label_replace(load, \"__name__\", \"r\", \"\", \"\"))", segments[0].Text, "stored points are not taken for samples of a client")
}

// searchCountingSummaries counts the searches for samples of clients.
type searchCountingSummaries struct {
	query.Summaries
	count atomic.Int64
}

func (s *searchCountingSummaries) ListLabelValues(ctx context.Context, epoch topology.Epoch, name string, selection summary.Selection) ([]string, error) {
	s.count.Add(1)
	return s.Summaries.ListLabelValues(ctx, epoch, name, selection)
}

func TestChecksOfRecentQueriesArePrefetched(t *testing.T) {
	f := newFixture(t, `groups: [{name: a, rules: [{record: r, expr: load}, {record: unread, expr: load}]}]`)
	f.Publish(startTime - pane)
	node := f.startNode()
	searches := &searchCountingSummaries{Summaries: node.config.Summaries}
	node.config.Summaries = searches
	node.queryInstant("sum(r)")
	f.write("r", "client", startTime, 3)
	f.Publish(startTime)
	node.prefetchSharedChecks(t.Context(), f.getPublished())
	require.EqualValues(t, 2, searches.count.Load())
	require.Equal(t, map[string]float64{"{}": 3}, node.queryInstant("sum(r)"))
	f.Publish(startTime + prefetchPeriod + pane)
	node.prefetchSharedChecks(t.Context(), f.getPublished())
	require.EqualValues(t, 2, searches.count.Load())
}
