package recording

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/query"
	"panedb/internal/rules/ruleset"
	"panedb/internal/rules/rulestest"
	"panedb/internal/store/index"
	"panedb/internal/summary"
	"panedb/internal/tenant"
	"panedb/internal/tenant/tenanttest"
	"panedb/internal/topology"
)

type searchCounter struct {
	query.Summaries
	count int
}

func (c *searchCounter) ListLabelValues(ctx context.Context, epoch topology.Epoch, name string, selection summary.Selection) ([]string, error) {
	c.count++
	return c.Summaries.ListLabelValues(ctx, epoch, name, selection)
}

func TestPartitionsAreSearchedOnlyIfTheirReportsAllowASample(t *testing.T) {
	owner := tenanttest.GetTenant()
	list, metric := newWatchList(map[tenant.ID][]string{owner: {"shared"}}), index.HashMetricName(owner, "shared")
	for name, test := range map[string]struct {
		times               *topology.WatchedTimes
		hasSample           bool
		expectedSearchCount int
	}{
		"no sample":     {&topology.WatchedTimes{Digest: list.Digest}, false, 0},
		"older sample":  {&topology.WatchedTimes{Digest: list.Digest, NewestTimes: map[uint32]int64{metric: startTime}}, false, 0},
		"sample":        {&topology.WatchedTimes{Digest: list.Digest, NewestTimes: map[uint32]int64{metric: startTime + 1}}, true, 1},
		"no report":     {nil, false, 2},
		"another list":  {&topology.WatchedTimes{Digest: list.Digest + 2}, false, 2},
		"shorter range": {&topology.WatchedTimes{Digest: list.Digest, MinTime: startTime + 1}, false, 2},
	} {
		node := startNode(rulestest.NewFixture(t, rulestest.RecordingRules))
		if test.hasSample {
			node.Write("shared", "client", startTime+1, 1)
		}
		searches := &searchCounter{Summaries: node.Config.Summaries}
		node.Config.Summaries, node.Watch.GetTimes = searches, func(uint64) *topology.WatchedTimes { return test.times }
		node.Watch.list.Store(list)
		for range 2 {
			node.Publish(startTime + 4*pane)
			times, err := node.runChecks(t.Context(), node.GetPublished(), newSampleCheck("shared", node.GetPublished(), ruleset.TimeRange{After: startTime, Through: startTime + 2*pane}))
			require.NoError(t, err)
			require.Equal(t, test.hasSample, len(times[0]) > 0, name)
		}
		require.Equal(t, test.expectedSearchCount, searches.count, name)
	}
}
