package recording

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/matrix"
	"panedb/internal/query"
	"panedb/internal/rules/rulestest"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

// The duplicate is on an instance that the query does not select, and no rule runs between the epochs.
func TestFailedStepsFollowTheSamplesOfEachEpoch(t *testing.T) {
	for _, expression := range []string{
		`load * on (instance) info`, `load * on (instance) group_left () info`, `info * on (instance) load`, `label_replace(info, "version", "any", "", "")`,
	} {
		f := rulestest.NewFixture(t, fmt.Sprintf(`groups: [{name: a, rules: [{record: r, expr: %q}, {record: above, expr: 'count_over_time(r[5m])'}]}]`, expression))
		node := startNode(f)
		for step := range int64(4) {
			for _, instance := range []string{"a", "b"} {
				f.Write("load", instance, startTime+step*pane, float64(step))
				f.Write("info", instance, startTime+step*pane, 1)
			}
			node.Advance(startTime + step*pane)
		}
		for _, change := range []struct {
			time                 int64
			value, expectedCount float64
		}{{1, 1, 1}, {pane + 1, matrix.Absent, 3}, {2, matrix.Absent, 4}, {3, 1, 3}} {
			f.Cluster.Append(labels.FromStrings("__name__", "info", "instance", "b", "version", "old"), startTime+change.time, change.value)
			f.Publish(startTime + 3*pane)
			for _, text := range []string{`sum(count_over_time(r{instance="a"}[5m]))`, `sum(above{instance="a"})`} {
				require.Equal(t, map[string]float64{"{}": change.expectedCount}, node.QueryInstant(text), "%s of %s after %v", text, expression, change)
			}
		}
	}
}

func TestDuplicateDoesNotFailAJoinWithAnEmptyOperand(t *testing.T) {
	f := rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: '(missing * on () group_left () info) or load'}]}]`)
	node := startNode(f)
	for _, instance := range []string{"a", "b"} {
		f.Write("load", instance, startTime, 7)
		f.Write("info", instance, startTime, 1)
	}
	node.Advance(startTime)
	require.Equal(t, map[string]float64{"{}": 7}, node.QueryInstant(`sum(r{instance="a"})`))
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
	f := rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: load}, {record: unread, expr: load}]}]`)
	f.Publish(startTime - pane)
	node := startNode(f)
	searches := &searchCountingSummaries{Summaries: node.Config.Summaries}
	node.Config.Summaries = searches
	node.QueryInstant("sum(r)")
	f.Write("r", "client", startTime, 3)
	f.Publish(startTime)
	node.prefetchSharedChecks(t.Context(), f.GetPublished())
	require.EqualValues(t, 2, searches.count.Load())
	require.Equal(t, map[string]float64{"{}": 3}, node.QueryInstant("sum(r)"))
	f.Publish(startTime + prefetchPeriod + pane)
	node.prefetchSharedChecks(t.Context(), f.GetPublished())
	require.EqualValues(t, 2, searches.count.Load())
}
