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

// This is an expected failure. ExactFrom is part of the key of a maintained answer, so its change makes a panel read its whole range again.
func TestDeletionOfAnotherMetricChangesTheAnswerKeyAtEachRestart(t *testing.T) {
	f := rulestest.NewFixture(t, sumRule)
	node := startNode(f)
	getExactFrom := func() int64 {
		published := f.GetPublished()
		segments, err := node.GetViews().Rewrite(t.Context(), published, `max(r)`, ruleset.ListSteps(startTime, published.Watermark, pane))
		require.NoError(t, err)
		return segments[len(segments)-1].ExactFrom
	}
	node.Write("other", "a", startTime, 1)
	node.WriteSteps(0, 99)
	initial := getExactFrom()
	node = startNode(f)
	node.WriteSteps(100, 139)
	require.Equal(t, initial, getExactFrom(), "after a restart without a deletion")

	node.deleteMetric("other", startTime, startTime)
	require.Greater(t, getExactFrom(), initial, "the correct value is unchanged")
	node.WriteSteps(140, 179)
	afterDeletion := getExactFrom()
	node.WriteSteps(180, 219)
	require.Equal(t, afterDeletion, getExactFrom(), "without a restart")
	node = startNode(f)
	require.Greater(t, getExactFrom(), afterDeletion, "the correct value is unchanged")
}
