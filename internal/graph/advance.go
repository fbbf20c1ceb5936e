package graph

import (
	"cmp"
	"context"
	"maps"
	"runtime"
	"slices"
	"time"

	"panedb/internal/panics"
	"panedb/internal/summary"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
	"panedb/internal/work"
)

const (
	// minAdvancedRowCount is the number of rows, in all nodes of an answer, from which
	// its new column is computed before a client asks. Fewer take under a millisecond.
	minAdvancedRowCount = 8192
	// advanceTimeout bounds the delay of an epoch's publication. Answers that miss it
	// advance at their next request.
	advanceTimeout = 2 * time.Second
)

// Advance starts the prefetches of epoch. If that closes a pane, it applies the placement policy, drops settled
// steps, and computes the new steps of large answers. Call it after the summaries have
// advanced and before the epoch is published.
func (g *Graph) Advance(ctx context.Context, epoch topology.Epoch) {
	defer g.announceEpoch(epoch)
	if g.watermark.Swap(epoch.Watermark) >= epoch.Watermark {
		return
	}
	g.selectAnswers(g.shareMemory())
	nodes, pending := g.listPaneWork(epoch)
	if len(nodes) == 0 {
		return
	}
	start := time.Now()
	for _, member := range nodes {
		member.dropSteps(epoch.Watermark)
	}
	defer g.startCompaction(ctx, nodes, epoch.Watermark)
	ctx, cancel := context.WithTimeout(work.WithOrigin(ctx, work.Origin{IsReserved: true, IsAdvance: true}), advanceTimeout)
	defer cancel()
	groups := groupBySource(pending)
	syncutil.RunParallel(len(groups), max(runtime.GOMAXPROCS(0)/3, 2), func(i int) {
		var turn syncutil.Turn
		for _, next := range groups[i] {
			turn.YieldIfDue()
			g.advanceAnswer(ctx, next)
		}
	})
	g.metrics.advanceDurations.Observe(time.Since(start).Seconds())
}

// groupBySource puts the answers with the same largest source in one list, so that only
// the first of them reads it.
func groupBySource(pending []pendingAnswer) (groups [][]pendingAnswer) {
	indexes := map[*node]int{}
	for _, next := range pending {
		largest := next.nodes[0]
		for _, member := range next.nodes {
			if member.newOperator == nil && member.rowCount.Load() > largest.rowCount.Load() {
				largest = member
			}
		}
		if _, found := indexes[largest]; !found {
			indexes[largest], groups = len(groups), append(groups, nil)
		}
		groups[indexes[largest]] = append(groups[indexes[largest]], next)
	}
	return groups
}

// pendingAnswer is an answer and its expected next request.
type pendingAnswer struct {
	answer  *answer
	nodes   []*node
	request Request
}

// listPaneWork returns all nodes, and the answers to advance, the largest first.
func (g *Graph) listPaneWork(epoch topology.Epoch) (nodes []*node, pending []pendingAnswer) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	now := g.config.Now()
	for _, current := range g.answers {
		request, isLive := predictRequest(current.lastRequest, epoch)
		if isLive && current.lastRequest.Epoch.Watermark < epoch.Watermark && current.usage.isExpected(now) && !current.hasSlowInputs && current.nodes != nil && current.rowCount >= minAdvancedRowCount {
			pending = append(pending, pendingAnswer{current, current.nodes, request})
		}
	}
	slices.SortFunc(pending, func(a, b pendingAnswer) int { return cmp.Compare(b.answer.rowCount, a.answer.rowCount) })
	return slices.Collect(maps.Values(g.nodes)), pending
}

// predictRequest extends a client's request to the watermark of epoch, if it reached its own.
func predictRequest(last Request, epoch topology.Epoch) (next Request, isLive bool) {
	steps := last.Steps
	next, next.Epoch = last, epoch
	next.Steps.Count = int((epoch.Watermark-steps.Start)/steps.Interval) + 1
	if steps.Count == 1 {
		next.Steps = next.Steps.Slice(next.Steps.Count-1, next.Steps.Count)
	}
	return next, !last.IsRule && steps.Start%steps.Interval == 0 && steps.End()+steps.Interval > last.Epoch.Watermark && last.Epoch.Watermark <= epoch.Watermark
}

func (g *Graph) advanceAnswer(ctx context.Context, pending pendingAnswer) {
	if ctx.Err() != nil {
		return
	}
	if err := g.refreshAnswer(ctx, pending, summary.ReadOptions{}); err != nil { // The next request reports it.
		g.mutex.Lock()
		defer g.mutex.Unlock()
		pending.answer.hasSlowInputs = true
	}
}

// refreshAnswer evaluates a request that no client has made yet.
func (g *Graph) refreshAnswer(ctx context.Context, pending pendingAnswer, options summary.ReadOptions) error {
	return panics.Catch(func() error {
		// After a jump of the watermark, a predicted request has more steps than the one that was checked.
		if sumNodeStepBytes(pending.nodes[len(pending.nodes)-1], pending.request.Steps) > float64(g.GetMaxStepBytes()) {
			return ErrNeedsAllSteps
		}
		pending.request.FetchesSources = true
		refresh := g.newRefresh(pending.answer, pending.nodes, pending.request, false, nil)
		if refresh.LacksPrefix() || refresh.isDelegated {
			return ErrNeedsAllSteps
		}
		options.MaxBytes = g.config.MaxReadBytes
		for _, result := range refresh.FetchSources(ctx, options) {
			if result.Err != nil {
				return result.Err
			}
		}
		_, _, err := refresh.Finish(ctx, nil)
		return err
	})
}
