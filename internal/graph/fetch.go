package graph

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"panedb/internal/matrix"
	"panedb/internal/panics"
	"panedb/internal/summary"
	"panedb/internal/topology"
	"panedb/internal/work"
)

// fetch is a read of new steps of a source. After a cold start or a slow pane close,
// hundreds of panels lack the same steps at once, and they wait for one fetch. It stays listed
// while its query waits for other inputs. Its recent columns stay in the source even if one fails.
type fetch struct {
	epoch uint64
	steps matrix.Steps
	// newStepCount is the number of steps that are read in full.
	newStepCount int
	hasWaiters   atomic.Bool

	done chan struct{}
	// versions is parallel to steps, or nil after a failure.
	versions []columnVersion
	err      error
	deadline time.Time
}

// FetchResult is the outcome of FetchSources for one source.
type FetchResult struct {
	// Bytes is the size of the new columns.
	Bytes int64
	// IsRebuilt reports that the read computed steps from samples.
	IsRebuilt bool
	// WaitTime was spent waiting for the reads of other queries.
	WaitTime time.Duration
	Err      error
}

// NeedsFetch reports that the caller must call FetchSources.
func (r *Refresh) NeedsFetch() bool { return r.fetchesSources }

// FetchSources reads what the sources lack. Unless one fails, the caller then calls Finish.
func (r *Refresh) FetchSources(ctx context.Context, options summary.ReadOptions) []FetchResult {
	var meter work.Meter
	var running sync.WaitGroup
	results, metered := make([]FetchResult, len(r.reads)), work.WithMeter(ctx, &meter)
	for i, read := range r.reads {
		fetchSource := func() {
			err := panics.Catch(func() error { return read.fetchSteps(metered, r.graph.config.Summaries, r.request.Epoch, options) })
			results[i] = FetchResult{read.newBytes, read.isRebuilt, read.waitTime, err}
		}
		if i < len(r.reads)-1 {
			running.Go(fetchSource)
		} else {
			fetchSource()
		}
	}
	running.Wait()
	for _, read := range r.reads {
		read.source.removeFetch(read.fetch)
	}
	work.Record(ctx, meter.GetCounts())
	r.request.ReadCost = meter.GetCounts().GetCost()
	return results
}

func (r *sourceRead) fetchSteps(ctx context.Context, summaries Summaries, epoch topology.Epoch, options summary.ReadOptions) error {
	for {
		running, isAdded := r.beginFetch(epoch.Number)
		if isAdded {
			return r.runFetch(ctx, running, summaries, epoch, options)
		}
		if err := r.waitForFetch(ctx, running); err != nil {
			return err
		}
	}
}

// beginFetch returns a fetch that is worth waiting for. If there is none, it adds one.
func (r *sourceRead) beginFetch(epoch uint64) (_ *fetch, isAdded bool) {
	s := r.source
	s.mutex.Lock()
	defer s.mutex.Unlock()
	r.findVersions(epoch)
	for _, other := range s.fetches {
		if other.epoch <= epoch && r.isServedBy(other) {
			other.hasWaiters.Store(true)
			return other, false
		}
	}
	from, to := r.findHeldSteps()
	added := &fetch{epoch: epoch, steps: r.request.Steps, newStepCount: r.request.Count - (to - from), done: make(chan struct{})}
	s.fetches, r.fetch = append(s.fetches, added), added
	return added, true
}

// isServedBy reports whether other reads at least half of the steps that r lacks, and not many more.
func (r *sourceRead) isServedBy(other *fetch) bool {
	const maxStepRatio = 4
	missingCount, coveredCount := 0, 0
	for index, version := range r.versions {
		if version.column != nil {
			continue
		}
		missingCount++
		if _, found := other.steps.FindIndex(r.request.Time(index)); found {
			coveredCount++
		}
	}
	isContiguous := r.request.Interval%other.steps.Interval == 0 || coveredCount == missingCount
	return coveredCount > 0 && isContiguous && 2*coveredCount >= missingCount && other.newStepCount <= maxStepRatio*coveredCount
}

// waitForFetch takes the columns of other. It fails only if a read of its own would too.
func (r *sourceRead) waitForFetch(ctx context.Context, other *fetch) error {
	defer func(start time.Time) { r.waitTime += time.Since(start) }(time.Now())
	select {
	case <-other.done:
	case <-ctx.Done():
		return ctx.Err()
	}
	for otherIndex, version := range other.versions {
		if index, found := r.request.FindIndex(other.steps.Time(otherIndex)); found {
			r.holdVersion(index, version)
		}
	}
	deadline, _ := ctx.Deadline()
	hasSimilarDeadline := 2*time.Until(other.deadline) >= time.Until(deadline)
	if hasSimilarDeadline && (errors.Is(other.err, work.ErrOverloaded) || other.epoch == r.stamp.epoch && errors.Is(other.err, summary.ErrIncomplete)) {
		return other.err
	}
	return nil
}

func (r *sourceRead) runFetch(ctx context.Context, running *fetch, summaries Summaries, epoch topology.Epoch, options summary.ReadOptions) error {
	defer func() {
		if running.versions == nil {
			r.source.removeFetch(running)
		}
		close(running.done)
	}()
	var reads []summary.Read
	r.listReads(epoch.Number, func(read summary.Read) int {
		read.Output.DefersLabels = true
		reads = append(reads, read)
		return len(reads) - 1
	})
	var results []summary.Result
	if len(reads) > 0 {
		protected, cancel := running.protectContext(ctx)
		defer cancel()
		results = summaries.Read(protected, epoch, reads, options)
		for _, result := range results {
			if result.Err != nil {
				running.err = result.Err
				return result.Err
			}
		}
	}
	r.measureResults(results)
	hasOnlyFloats := r.acceptResults(results, epoch.Number)
	if hasOnlyFloats {
		running.versions = r.versions
	}
	return nil
}

// protectContext lets a fetch outlive a client that disconnects, up to its deadline, if others
// wait for it. Otherwise a fetch that takes longer than the clients wait would never end.
func (f *fetch) protectContext(parent context.Context) (context.Context, context.CancelFunc) {
	f.deadline, _ = parent.Deadline() // Every request has one.
	ctx, cancel := context.WithDeadline(context.WithoutCancel(parent), f.deadline)
	stop := context.AfterFunc(parent, func() {
		isDisconnected := errors.Is(context.Cause(parent), context.Canceled)
		if errors.Is(parent.Err(), context.Canceled) && (!isDisconnected || !f.hasWaiters.Load()) {
			cancel()
		}
	})
	return ctx, func() {
		if errors.Is(ctx.Err(), context.DeadlineExceeded) {
			<-parent.Done() // Its cause explains the timeout.
		}
		stop()
		cancel()
	}
}

func (s *source) removeFetch(finished *fetch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.fetches = slices.DeleteFunc(s.fetches, func(other *fetch) bool { return other == finished })
}
