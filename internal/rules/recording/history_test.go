package recording

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/query"
	"panedb/internal/rules/rulestest"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

// aheadSummaries answers like an owner whose tiles have passed a rewrite that the epoch of the read does not show.
type aheadSummaries struct{ query.Summaries }

func (s aheadSummaries) Read(ctx context.Context, epoch topology.Epoch, reads []summary.Read, options summary.ReadOptions) []summary.Result {
	results := s.Summaries.Read(ctx, epoch, reads, options)
	for i := range results {
		results[i].RewriteEpoch = epoch.Number + 1
	}
	return results
}

func TestUnknownGenerationIsNoCacheKey(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, sumRule))
	node.WriteSteps(0, 199)
	node.Config.Summaries = aheadSummaries{node.Config.Summaries}
	node.Publish(node.Epoch().Watermark)
	require.Equal(t, map[string]float64{"{}": 200}, node.QueryInstant(`count_over_time(r[1d])`))
	node.deleteMetric("r", startTime+70*pane, startTime+79*pane)
	require.Equal(t, map[string]float64{"{}": 190}, node.QueryInstant(`count_over_time(r[1d])`))
}
