package query_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/query"
	"panedb/internal/query/querytest"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

// waitingSummaries makes every read that may wait for a warm-up do so, while a pane closes.
type waitingSummaries struct {
	query.Summaries
	closePane func()
}

func (s waitingSummaries) Read(ctx context.Context, epoch topology.Epoch, reads []summary.Read, options summary.ReadOptions) []summary.Result {
	if !options.MayWaitForWarmUps {
		return s.Summaries.Read(ctx, epoch, reads, options)
	}
	s.closePane()
	return slices.Repeat([]summary.Result{{Err: summary.ErrReadAgain}}, len(reads))
}

// forwarder sends every query to one engine.
type forwarder struct{ owner *query.Engine }

func (f forwarder) Forward(ctx context.Context, _ []summary.Read, request []byte) []byte {
	reply, _ := f.owner.ServeForwarded(ctx, request)
	return reply
}

func TestQueryRunsAtANewerEpochAfterAWarmUp(t *testing.T) {
	const start = querytest.HistoryStart
	for _, isForwarded := range []bool{false, true} {
		c := querytest.NewCluster(t, querytest.Options{})
		c.Append(labels.FromStrings("__name__", "m", "instance", "a"), start, 3)
		c.Publish(start)
		config := c.NewConfig(0)
		// One pane closes per query, although a query runs again if its epoch is not confirmed.
		var hasClosedPane atomic.Bool
		closePane := func() {
			if !hasClosedPane.Swap(true) {
				c.Publish(c.Epoch().Watermark + topology.PaneWidth)
			}
		}
		config.Summaries, config.Forwarder = waitingSummaries{config.Summaries, closePane}, nil
		if isForwarded {
			config.Forwarder = forwarder{query.NewEngine(config)}
		}
		result, err := query.NewEngine(config).Range(t.Context(), query.Request{Query: "sum(m) * 2", Start: start, End: start + 9*topology.PaneWidth, Step: topology.PaneWidth})
		require.NoError(t, err)
		require.Equal(t, c.Epoch(), result.Coverage.Epoch)
		require.Equal(t, []float64{6, 6}, result.Matrix.Values)

		hasClosedPane.Store(false)
		previous := c.Epoch()
		result, err = query.NewEngine(config).Instant(t.Context(), query.Request{Query: "sum(m) * 2"})
		require.NoError(t, err)
		require.Greater(t, result.Coverage.Number, previous.Number)
		require.Equal(t, []float64{6}, result.Matrix.Values)
	}
}
