package graph

import (
	"context"
	"slices"
	"sync"
	"time"

	"panedb/internal/summary"
	"panedb/internal/topology"
)

// Dashboards and rulers ask at regular intervals. An answer is therefore refreshed shortly
// before its next request, at each epoch that the request may get, and the request only
// looks up the result (journal/prefetching.md).
const (
	// Requests are periodic if two consecutive gaps, of minPeriod to maxInterval, differ by at most periodTolerance.
	minPeriod       = 4 * time.Second
	periodTolerance = 100 * time.Millisecond
	// maxArrivalCount covers two periods of 32 viewers. More find the result of their epoch anyway.
	maxArrivalCount = 64
	// A prefetch begins periodTolerance plus twice the duration of the last one before the
	// request, up to maxPrefetchLead. It is canceled prefetchTimeout after the request was due.
	maxPrefetchLead = time.Second
	prefetchTimeout = 2 * time.Second
)

// arrival is a client's request.
type arrival struct {
	time time.Time
	// start is the time of its first step.
	start int64
}

// arrivalHistory finds the period of the requests of one answer, which may have several viewers.
type arrivalHistory struct {
	arrivals []arrival
	period   time.Duration
}

// addArrival returns the previous request of the same viewer, if the requests are periodic.
func (h *arrivalHistory) addArrival(added arrival) (previous arrival, isPeriodic bool) {
	lastPeriod := h.period
	for _, other := range slices.Backward(h.arrivals) {
		gap := added.time.Sub(other.time)
		// Requests of different viewers can be equidistant, but only the real period recurs.
		isCandidate := gap >= minPeriod && gap <= maxInterval && (!isPeriodic || (gap-lastPeriod).Abs() <= periodTolerance)
		if isCandidate && h.hasArrival(other.time.Add(-gap)) {
			previous, isPeriodic, h.period = other, true, gap
		}
	}
	h.arrivals = append(slices.Delete(h.arrivals, 0, len(h.arrivals)/maxArrivalCount), added)
	return previous, isPeriodic
}

func (h *arrivalHistory) hasArrival(expected time.Time) bool {
	index, _ := slices.BinarySearchFunc(h.arrivals, expected.Add(-periodTolerance), func(a arrival, earliest time.Time) int { return a.time.Compare(earliest) })
	return index < len(h.arrivals) && h.arrivals[index].time.Sub(expected) <= periodTolerance
}

// prefetcher is the state of the prefetches of a Graph. Graph.mutex guards it.
type prefetcher struct {
	// ctx is nil unless prefetching has been started.
	ctx     context.Context
	running sync.WaitGroup
	// advanced is the epoch of the last Advance, which may not be published yet. The next closes nextAdvance.
	advanced    topology.Epoch
	nextAdvance chan struct{}
}

// StartPrefetching enables prefetches until stop is called, which waits for them.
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
	}
}

func (g *Graph) announceEpoch(epoch topology.Epoch) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	close(g.prefetcher.nextAdvance)
	g.prefetcher.advanced, g.prefetcher.nextAdvance = epoch, make(chan struct{})
}

// schedulePrefetch is called after recordRequest. It requires the mutex.
func (g *Graph) schedulePrefetch(requested *answer) {
	last := requested.lastRequest
	if g.prefetcher.ctx == nil || !last.HasClient || last.IsOneOff {
		return
	}
	previous, isPeriodic := requested.history.addArrival(arrival{time.Now(), last.Steps.Start})
	if !isPeriodic {
		return
	}
	lead := min(periodTolerance+2*requested.prefetchDuration, maxPrefetchLead)
	time.AfterFunc(requested.history.period-lead, func() {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		if ctx := g.prefetcher.ctx; ctx != nil {
			g.prefetcher.running.Go(func() { g.runPrefetch(ctx, requested, last, last.Steps.Start-previous.start, lead) })
		}
	})
}

// runPrefetch refreshes an answer at the published epoch, and at those that advance within lead.
func (g *Graph) runPrefetch(ctx context.Context, expected *answer, last Request, stride int64, lead time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, lead+prefetchTimeout)
	defer cancel()
	due := time.After(lead)
	for epoch, isPublished := g.config.GuessEpoch(), true; epoch.Number != 0 && !g.config.Queue.IsSaturated(); isPublished = false {
		if err := g.prefetchEpoch(ctx, expected, last, stride, epoch, summary.ReadOptions{MayRestart: isPublished}); err != nil {
			return
		}
		epoch = g.waitForEpochAfter(ctx, epoch, due)
	}
}

func (g *Graph) prefetchEpoch(ctx context.Context, expected *answer, last Request, stride int64, epoch topology.Epoch, options summary.ReadOptions) error {
	g.mutex.Lock()
	nodes := expected.nodes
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
	expected.prefetchDuration = time.Since(start)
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
