package query

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

// A load is the first evaluation of a subtree. After a cold start, hundreds of panels
// need the same large inputs at once. A query therefore waits for a slow load that will
// leave most of its own steps in the graph, and then reads only the changes.
const (
	// slowLoadTime is the age from which a load is worth waiting for.
	slowLoadTime = 100 * time.Millisecond
	// After maxLoadWait the summaries may have left the query's epoch, so it takes a new one.
	maxLoadWait = time.Second
)

// loadKey identifies an answer or, with a span of 0, the recent steps of a summary.
type loadKey struct {
	node           compiler.NodeID
	interval, span int64
}

type load struct {
	startedAt  time.Time
	done       chan struct{}
	keys       []loadKey
	hasWaiters atomic.Bool
}

// loadTable holds the running loads of an Engine.
type loadTable struct {
	mutex sync.Mutex
	loads map[loadKey]*load
}

// beginLoad returns a slow load that provides one of the required keys. If there is none,
// it adds a load of the provided keys, which the caller passes to finishLoad.
func (t *loadTable) beginLoad(required, provided []loadKey, now time.Time) (_ *load, isAdded bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, key := range required {
		if other := t.loads[key]; other != nil && now.Sub(other.startedAt) >= slowLoadTime {
			other.hasWaiters.Store(true)
			return other, false
		}
	}
	added := &load{startedAt: now, done: make(chan struct{}), keys: slices.DeleteFunc(provided, func(key loadKey) bool { return t.loads[key] != nil })}
	for _, key := range added.keys {
		t.loads[key] = added
	}
	return added, true
}

func (t *loadTable) finishLoad(finished *load) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, key := range finished.keys {
		delete(t.loads, key)
	}
	close(finished.done)
}

// protectLoad lets the evaluation outlive a client that disconnects, up to its deadline, if
// others wait for it. Otherwise a load that takes longer than the clients wait would never end.
func (v *evaluation) protectLoad(added *load) (finish func()) {
	parent := v.ctx
	deadline, _ := parent.Deadline() // Every request has one.
	ctx, cancel := context.WithDeadline(context.WithoutCancel(parent), deadline)
	stop := context.AfterFunc(parent, func() {
		if !added.hasWaiters.Load() || !errors.Is(context.Cause(parent), context.Canceled) {
			cancel()
		}
	})
	v.ctx = ctx
	return func() {
		if errors.Is(ctx.Err(), context.DeadlineExceeded) {
			<-parent.Done() // Its cause explains the timeout.
		}
		stop()
		cancel()
		v.ctx = parent
		v.engine.loads.finishLoad(added)
	}
}

// listLoadKeys describes the subtrees that have no result yet.
func (v *evaluation) listLoadKeys() (required, provided []loadKey) {
	for root, part := range v.subtrees {
		steps := part.request.Steps
		if v.request.At != nil || v.request.isOneOff || steps.Count == 1 || root.Kind == compiler.KindSummary || part.refresh != nil && !part.refresh.IsFirst() {
			continue
		}
		key := loadKey{root.ID, steps.Interval, part.request.Span}
		required, provided = append(required, key), append(provided, key)
		isMostlyRecent := 2*steps.CountThrough(topology.GetSettledTime(v.published.Watermark)) < steps.Count
		root.Walk(func(node *compiler.Node) {
			if node.Kind != compiler.KindSummary {
				return
			}
			provided = append(provided, loadKey{node: node.ID, interval: steps.Interval})
			if isMostlyRecent {
				required = append(required, loadKey{node: node.ID, interval: steps.Interval}, loadKey{node: node.ID, interval: topology.PaneWidth})
			}
		})
	}
	return required, provided
}

// listReadsAfterLoads is listReads, once the loads that it depends on have ended. Unless
// it fails, the caller calls finish after the evaluation.
func (v *evaluation) listReadsAfterLoads(root *compiler.Node, steps matrix.Steps) (finish func(), err error) {
	getTime := v.engine.config.Now
	for start := getTime(); getTime().Sub(start) <= maxLoadWait; {
		if err := v.listReads(root, steps); err != nil {
			return nil, err
		}
		required, provided := v.listLoadKeys()
		if len(provided) == 0 {
			return func() {}, nil
		}
		running, isAdded := v.engine.loads.beginLoad(required, provided, getTime())
		if isAdded {
			return v.protectLoad(running), nil
		}
		v.engine.metrics.loadWaits.Inc()
		if err := running.waitUntilDone(v.ctx); err != nil {
			return nil, err
		}
	}
	return nil, summary.ErrEpochSkipped
}

func (l *load) waitUntilDone(ctx context.Context) error {
	defer recordStage(ctx, stageLoadWait, time.Now())
	select {
	case <-l.done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
