package graph

import (
	"context"
	"sync"
	"time"

	"panedb/internal/summary"
	"panedb/internal/topology"
)

// Dashboards and rulers ask at regular intervals. An answer is therefore refreshed shortly
// before its next request, at each epoch that the request may get, and the request only
// looks up the result (journal/prefetching.md).
const (
	// A prefetch begins periodTolerance plus twice the duration of the recent ones before the request, up
	// to maxPrefetchLead. The first have that lead, because their tiles may have to catch up.
	// A prefetch is canceled prefetchTimeout after the request was due.
	maxPrefetchLead = 2 * time.Second
	prefetchTimeout = 2 * time.Second
)

// prefetcher is the state of the prefetches of a Graph. Graph.mutex guards it.
type prefetcher struct {
	arrivalPredictor
	// ctx is nil unless prefetching has been started.
	ctx     context.Context
	running sync.WaitGroup
	// advanced is the epoch of the last Advance, which may not be published yet. The next closes nextAdvance.
	advanced    topology.Epoch
	nextAdvance chan struct{}
}

// StartPrefetching enables prefetches until stop is called, which waits for them and calls SaveAnswers.
func (g *Graph) StartPrefetching() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.prefetcher.ctx = ctx
	return func() {
		g.mutex.Lock()
		g.prefetcher.ctx = nil
		g.mutex.Unlock()
		cancel()
		g.prefetcher.running.Wait()
		g.SaveAnswers()
	}
}

func (g *Graph) announceEpoch(epoch topology.Epoch) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	close(g.prefetcher.nextAdvance)
	g.prefetcher.advanced, g.prefetcher.nextAdvance = epoch, make(chan struct{})
}

// canPrefetch excludes the requests that have no home node, where all their repeats would arrive.
func (r Request) canPrefetch() bool { return r.FetchesSources && !r.IsInternal }

// schedulePrefetch is called after recordRequest. It requires the mutex.
func (g *Graph) schedulePrefetch(requested *answer) {
	last := requested.lastRequest
	if g.prefetcher.ctx == nil || !last.canPrefetch() {
		return
	}
	if next := g.prefetcher.predictArrival(&requested.history, arrival{time.Now(), last.Steps.Start}); next.period != 0 {
		g.startPrefetchTimer(requested, next)
	}
}

// startPrefetchTimer expects the next request in next.period. It requires the mutex.
func (g *Graph) startPrefetchTimer(requested *answer, next prediction) {
	last, lead := requested.lastRequest, min(periodTolerance+2*requested.prefetchDuration, maxPrefetchLead)
	time.AfterFunc(next.period-lead, func() {
		// If the last request has failed or is still running, a prefetch would only add to an overload.
		if requested.version.Load().epoch.Number >= last.Epoch.Number && (!next.isSpeculative || g.expectsRepeats()) {
			g.startTask(func(ctx context.Context) { g.runPrefetch(ctx, requested, last, next.stride, lead) })
		}
	})
}

func (g *Graph) expectsRepeats() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.prefetcher.expectsRepeats()
}

// startTask runs task on a new goroutine, unless prefetching is stopped.
func (g *Graph) startTask(task func(context.Context)) (isStarted bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	ctx := g.prefetcher.ctx
	if ctx != nil {
		g.prefetcher.running.Go(func() { task(ctx) })
	}
	return ctx != nil
}

// runPrefetch refreshes an answer at the published epoch, and at those that advance within lead.
func (g *Graph) runPrefetch(ctx context.Context, expected *answer, last Request, stride int64, lead time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, lead+prefetchTimeout)
	defer cancel()
	due := time.After(lead)
	leased, release := g.leaseNodes(expected)
	if leased != nil {
		defer time.AfterFunc(periodTolerance, release)
	}
	for epoch, isPublished := g.config.GuessEpoch(), true; epoch.Number != 0 && !g.config.Queue.IsSaturated(); isPublished = false {
		if err := g.prefetchEpoch(ctx, expected, leased, last, stride, epoch, summary.ReadOptions{MayRestart: isPublished}); err != nil {
			return
		}
		epoch = g.waitForEpochAfter(ctx, epoch, due)
	}
}

func (g *Graph) prefetchEpoch(ctx context.Context, expected *answer, nodes []*node, last Request, stride int64, epoch topology.Epoch, options summary.ReadOptions) error {
	g.mutex.Lock()
	if nodes == nil {
		nodes = expected.nodes
	}
	if last.Span > 0 { // The kept result may begin after the range of an earlier viewer.
		last = expected.lastRequest
	}
	g.mutex.Unlock()
	request, isLive := predictRequest(last, epoch)
	if !isLive {
		request.Steps = last.Steps
		request.Steps.Start += stride
	}
	if nodes == nil || !isLive && last.Span > 0 || request.Steps.End() > epoch.Watermark {
		return nil
	}
	start := time.Now()
	err := g.refreshAnswer(ctx, pendingAnswer{expected, nodes, request}, options)
	g.metrics.prefetches.Inc()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if options.MayRestart { // This is the first epoch of a prefetch.
		expected.prefetchDuration /= 2
	}
	expected.prefetchDuration = max(time.Since(start), expected.prefetchDuration)
	return err
}

// waitForEpochAfter returns the zero epoch if no later one has advanced when due is ready.
func (g *Graph) waitForEpochAfter(ctx context.Context, epoch topology.Epoch, due <-chan time.Time) topology.Epoch {
	for {
		g.mutex.Lock()
		advanced, nextAdvance := g.prefetcher.advanced, g.prefetcher.nextAdvance
		g.mutex.Unlock()
		select {
		case <-due:
			return topology.Epoch{}
		default:
		}
		if advanced.Number > epoch.Number {
			return advanced
		}
		select {
		case <-nextAdvance:
			continue
		case <-due:
		case <-ctx.Done():
		}
		return topology.Epoch{}
	}
}
