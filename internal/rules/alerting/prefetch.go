package alerting

import (
	"context"
	"slices"

	"panedb/internal/rules/ruleeval"
	"panedb/internal/topology"
)

// An epoch can be read once the owners advance to it, and cores are idle in the last phase before its publication.
// So the reads of the main group begin then. Their results depend only on their requests and the epoch, and are
// used only if the batch that follows the publication plans the same ones. Nothing is applied before that.

// prefetch is the reads of the first batch of the main group, at an epoch that may not be published yet.
type prefetch struct {
	published  topology.Published
	minEndTime int64
	// reads has its results once done is closed.
	reads map[*alertRule]*ruleRead
	done  chan struct{}
}

// AnnounceEpoch announces an epoch that is about to be published. It does not wait.
func (s *Service) AnnounceEpoch(epoch topology.Epoch) {
	if s.announcedWatermark.Swap(epoch.Watermark) < epoch.Watermark {
		select {
		case s.announcedEpochs <- epoch:
		default: // The evaluator is over a pane behind.
		}
	}
}

func (s *Service) runPrefetcher(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case epoch := <-s.announcedEpochs:
			s.evaluator.prefetchReads(ctx, epoch)
		}
	}
}

// prefetchReads does nothing unless epoch closes the pane after the evaluator's.
func (e *evaluator) prefetchReads(ctx context.Context, epoch topology.Epoch) {
	run, started := e.planPrefetch(epoch)
	if started == nil {
		return
	}
	defer close(started.done)
	ctx, cancel := context.WithTimeout(e.withEvaluationScope(ctx), ruleeval.EvaluationTimeout)
	defer cancel()
	run.runReads(ctx, run.reads)
}

// planPrefetch predicts prepareRun for the rules that depend on nothing but the epoch. It changes none of them.
func (e *evaluator) planPrefetch(epoch topology.Epoch) (*groupRun, *prefetch) {
	e.epochMutex.Lock()
	defer e.epochMutex.Unlock()
	e.stateMutex.Lock()
	defer e.stateMutex.Unlock()
	if epoch.Watermark != e.published.Watermark+topology.PaneWidth || e.mainGroup.isSlow {
		return nil, nil
	}
	states := *e.alertRules.Load()
	run := &groupRun{evaluator: e, published: topology.Published{Epoch: epoch, Lateness: e.published.Lateness}, moment: e.moment}
	admitted := newAdmission(e.account, e.alertBudget, states)
	maxSteps := e.getMaxSteps(admitted)
	for _, state := range states {
		if state.isolatedGroup != nil || !state.isRestored() || state.isRetired.Load() || state.hasPendingTransaction() ||
			state.readEpoch.Watermark != e.published.Watermark || len(state.listPrerequisites()) > 0 || e.describeExcessUsage(state) != "" {
			continue
		}
		due, steps := state.findDueSteps(epoch.Watermark)
		if steps.Count <= min(e.mainGroup.batchSteps, maxSteps) && (steps.Count == 0 || !isCatchUpStep(state.rule, steps.Start, epoch.Watermark)) {
			run.reads = append(run.reads, state.planRead(due, steps, min(maxReplaySteps, maxSteps), admitted))
		}
	}
	if len(run.reads) == 0 {
		return nil, nil
	}
	run.reads = splitReads(run.reads, e.alertBudget/batchesPerBudget)[0]
	e.prefetch = &prefetch{run.published, run.moment.GetMinEndTime(), make(map[*alertRule]*ruleRead, len(run.reads)), make(chan struct{})}
	for _, read := range run.reads {
		e.prefetch.reads[read.state] = read
	}
	return run, e.prefetch
}

// takePrefetch returns nil unless there is one for the evaluator's pane. It drops that of an earlier pane.
func (e *evaluator) takePrefetch() *prefetch {
	taken := e.prefetch
	if taken == nil || taken.published.Watermark > e.published.Watermark {
		return nil
	}
	if e.prefetch = nil; taken.published.Watermark < e.published.Watermark {
		return nil
	}
	return taken
}

// usePrefetch copies the results of the run's prefetch into reads, and returns those that it does not answer.
// It waits even for a prefetch of another epoch, which holds the caches that a second read needs.
func (r *groupRun) usePrefetch(ctx context.Context, reads []*ruleRead) (remaining []*ruleRead) {
	if r.prefetched == nil {
		return reads
	}
	select {
	case <-r.prefetched.done:
	case <-ctx.Done():
		return reads
	}
	isSameEpoch := r.prefetched.published.Epoch == r.published.Epoch && r.prefetched.published.GetLateness() == r.published.GetLateness() &&
		r.prefetched.minEndTime == r.moment.GetMinEndTime()
	for _, read := range reads {
		found := r.prefetched.reads[read.state]
		delete(r.prefetched.reads, read.state)
		if found != nil && isSameEpoch && found.canAnswer(read) {
			for i, next := range found.segments {
				read.segments[i].rows, read.segments[i].overdue = next.rows, next.overdue
			}
			r.metrics.usedPrefetches.Inc()
			continue
		} else if found != nil {
			r.metrics.discardedPrefetches.Inc()
		}
		remaining = append(remaining, read)
	}
	return remaining
}

// canAnswer reports whether r has succeeded with the requests of planned.
func (r *ruleRead) canAnswer(planned *ruleRead) bool {
	return r.hasNoAlerts == planned.hasNoAlerts && slices.EqualFunc(r.segments, planned.segments, func(finished, next segmentRead) bool {
		return finished.request.Equal(next.request) && finished.rows.Err == nil && finished.overdue.Err == nil
	})
}
