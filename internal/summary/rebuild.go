package summary

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"panedb/internal/cell"
	"panedb/internal/matrix"
	"panedb/internal/operator"
	"panedb/internal/topology"
)

// rebuild is the computation of some steps of a summary from raw samples.
// Concurrent reads with the same key share it.
type rebuild struct {
	gap
	key   rebuildKey
	batch *rebuildBatch
	// isAdmitted reports that an expensive rebuild has passed the expensiveGate.
	isAdmitted atomic.Bool
	// result and err are valid once done is closed.
	done   chan struct{}
	result *matrix.Matrix
	err    error
}

type rebuildKey struct {
	summary      string
	steps        matrix.Steps
	function     cell.Function
	quantileBits uint64
	epoch        topology.Epoch
	maxBytes     int64
}

// rebuildBatch holds the rebuilds that one call started. They share a fan-out,
// which is canceled when no read waits for any of them.
type rebuildBatch struct {
	rebuilds    []*rebuild
	waiterCount int
	cancel      context.CancelFunc
}

// rebuildSet holds the running rebuilds. Its mutex also guards their batches.
type rebuildSet struct {
	mutex   sync.Mutex
	running map[rebuildKey]*rebuild
}

// gap is a range of one read's steps that no maintained summary covers.
type gap struct {
	readIndex int
	need      *need
	steps     matrix.Steps
	output    cell.Output
	// paneWidth is Usage.PaneWidth of the whole read.
	paneWidth int64
	cost      costLevel
	routes    routeHistory
}

// joinRebuilds returns a rebuild for each gap, and starts those that are not
// running yet. The caller passes the result to leaveRebuilds.
func (s *Service) joinRebuilds(epoch topology.Epoch, gaps []gap, options ReadOptions) []*rebuild {
	s.rebuilds.mutex.Lock()
	defer s.rebuilds.mutex.Unlock()
	joined, batch := make([]*rebuild, len(gaps)), &rebuildBatch{}
	for i, gap := range gaps {
		key := rebuildKey{gap.need.encoded, gap.steps, gap.output.Function, math.Float64bits(gap.output.Quantile), epoch, options.MaxBytes}
		if joined[i] = s.rebuilds.running[key]; joined[i] == nil {
			joined[i] = &rebuild{gap: gap, key: key, batch: batch, done: make(chan struct{})}
			s.rebuilds.running[key] = joined[i]
			batch.rebuilds = append(batch.rebuilds, joined[i])
		}
		joined[i].batch.waiterCount++
	}
	if len(batch.rebuilds) > 0 {
		var ctx context.Context
		ctx, batch.cancel = context.WithCancel(s.tasks.ctx)
		s.tasks.start(func(context.Context) { s.runRebuilds(ctx, classPinned, batch.rebuilds, options) })
	}
	return joined
}

func (s *Service) leaveRebuilds(joined []*rebuild) {
	s.rebuilds.mutex.Lock()
	defer s.rebuilds.mutex.Unlock()
	for _, left := range joined {
		if left.batch.waiterCount--; left.batch.waiterCount == 0 {
			left.batch.cancel()
			for _, member := range left.batch.rebuilds {
				s.rebuilds.remove(member)
			}
		}
	}
}

// remove requires the mutex.
func (r *rebuildSet) remove(ended *rebuild) {
	if r.running[ended.key] == ended {
		delete(r.running, ended.key)
	}
}

// runRebuilds evaluates rebuilds of one epoch in the lowest class, from the
// given one on, that suits them.
func (s *Service) runRebuilds(ctx context.Context, class class, rebuilds []*rebuild, options ReadOptions) {
	start := time.Now()
	for _, member := range rebuilds {
		class = max(class, member.getClass())
	}
	if options.Recurring {
		class = max(class, classRecurring)
	}
	batch := evaluation{class: class, epoch: rebuilds[0].key.epoch}
	for _, member := range rebuilds {
		summary, steps := member.getSource()
		batch.requests = append(batch.requests, operator.Request{
			Summary: summary, Steps: steps, Partitions: member.need.partitions,
			Recurring: options.Recurring, MaxBytes: s.getAllowance(class, options.MaxBytes),
		})
	}
	var escalated []*rebuild
	for i, result := range s.evaluateRebuilds(ctx, batch, rebuilds) {
		if s.shouldEscalate(class, options.MaxBytes, result.Err) {
			escalated = append(escalated, rebuilds[i])
		} else {
			s.finishRebuild(rebuilds[i], result, start)
		}
	}
	for i := range escalated {
		s.runRebuilds(ctx, class.getLargerClass(), escalated[i:i+1], options)
	}
}

// getClass returns the lowest class that suits the gap.
func (g gap) getClass() class {
	switch {
	case g.need.partitions != nil:
		return classPinned
	case g.cost == costCheap:
		return classCheap
	case g.cost == costExpensive:
		return classExpensive
	}
	return classStandard
}

func (s *Service) evaluateRebuilds(ctx context.Context, batch evaluation, rebuilds []*rebuild) []operator.Result {
	if batch.class == classExpensive {
		release, err := s.expensiveGate.wait(ctx, len(s.config.View.Map().Nodes))
		if err != nil {
			return slices.Repeat([]operator.Result{{Err: err}}, len(rebuilds))
		}
		defer release()
	}
	for _, member := range rebuilds {
		member.isAdmitted.Store(true)
	}
	return s.evaluate(ctx, batch).results
}

func (s *Service) finishRebuild(finished *rebuild, result operator.Result, start time.Time) {
	if result.Err != nil {
		finished.err = s.explainLimit(result.Err, finished.need.summary.String(), finished.key.maxBytes)
	} else {
		finalizeStart := time.Now()
		finished.result, finished.err = finished.finalize(result.Table)
		if errors.Is(finished.err, cell.ErrIrregularHistograms) {
			finished.err = operator.ErrNeedsRawSamples.Errorf("%w", finished.err)
		}
		result.CPU += time.Since(finalizeStart)
		finished.need.rebuildCost.recordResult(finished.gap, result)
		s.usage.recordRebuild(finished.gap, result, time.Since(start))
		summary, _ := finished.getSource()
		s.seeds.offer(summary, finished.key.epoch, result)
		s.metrics.rebuildCPU.Add(result.CPU.Seconds())
	}
	s.metrics.rebuildDuration.Observe(time.Since(start).Seconds())
	s.rebuilds.mutex.Lock()
	s.rebuilds.remove(finished)
	s.rebuilds.mutex.Unlock()
	close(finished.done)
}
