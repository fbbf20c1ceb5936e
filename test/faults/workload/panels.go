package workload

import (
	"context"
	"net/http"
	"time"

	"panedb/test/faults/history"
)

const (
	// panelSpan reaches past the lateness window, into the tiles that are cached on disk.
	panelSpan = 20 * time.Minute
	// refreshDelay is the pause between two refreshes of a dashboard.
	refreshDelay = 4 * time.Second
)

// dashboard is a fixed set of queries that slide with the clock, so that the nodes maintain their
// summaries and final operators. Its panels are every stride-th expression.
type dashboard struct {
	service, shard, firstExpression, stride int
	step                                    int64
}

// Shard 1 of the last service has the series without an instance.
var dashboards = []dashboard{
	{history.All, 0, 1, 2, 15_000},
	{history.All, 1, 2, 2, 30_000},
	{history.ServiceCount - 1, 1, 1, 1, 15_000},
}

func (w *Workload) runDashboard(ctx context.Context, index int) {
	for Sleep(ctx, refreshDelay) {
		w.refreshDashboard(ctx, index)
		// A refresh costs the checker more than the cluster. On a slow machine, a full queue of
		// events would delay the senders.
		w.Recorder.Inspect(func(*history.Checker) bool { return true })
	}
}

// RefreshDashboards requires one complete refresh of each dashboard.
func (w *Workload) RefreshDashboards(ctx context.Context) {
	for index := range dashboards {
		w.requireCondition(ctx, "a dashboard does not refresh", func() bool { return w.refreshDashboard(ctx, index) })
	}
}

// refreshDashboard reports whether the dashboard's node answered every panel. The witness shows the
// samples of the epoch that most panels then read.
func (w *Workload) refreshDashboard(ctx context.Context, index int) bool {
	board, urls, now := dashboards[index], w.config.GetURLs(), time.Now().UnixMilli()
	nodeURL, end := urls[index%len(urls)], now-now%board.step
	query := history.Query{Service: board.service, Shard: board.shard % w.layout.ShardCount, Start: end - rangeSteps*history.WitnessWidth, End: end}
	isAnswered := w.sendQuery(ctx, nodeURL, query).Status == http.StatusOK
	query.Kind, query.Step, query.Start = history.Bare, board.step, end-panelSpan.Milliseconds()
	for query.Expression = board.firstExpression; isAnswered && query.Expression < len(history.Expressions); query.Expression += board.stride {
		isAnswered = w.sendQuery(ctx, nodeURL, query).Status == http.StatusOK
	}
	return isAnswered
}
