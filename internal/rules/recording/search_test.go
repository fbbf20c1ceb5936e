package recording

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/query"
	"panedb/internal/rules/ruleset"
	"panedb/internal/rules/rulestest"
	"panedb/internal/summary"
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

func TestEmptyRangeIsSearchedAgainOnlyAfterALateSampleInIt(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, rulestest.RecordingRules))
	node.Publish(startTime + 4*pane)
	searches := &searchCounter{Summaries: node.Config.Summaries}
	node.Config.Summaries = searches
	hasSample := func() bool {
		node.Publish(startTime + 4*pane)
		runs := []checkRun{{check: newSampleCheck("shared", node.GetPublished(), ruleset.TimeRange{After: startTime, Through: startTime + 2*pane})}}
		require.NoError(t, node.searchSamples(t.Context(), node.GetPublished(), runs))
		return len(runs[0].times) > 0
	}
	require.False(t, hasSample())
	node.Write("shared", "client", startTime+3*pane, 1)
	node.Write("load", "a", startTime+pane, 1)
	require.False(t, hasSample())
	require.Equal(t, 1, searches.count)
	node.Write("shared", "client", startTime+pane, 1)
	require.True(t, hasSample())
	require.True(t, hasSample())
}
