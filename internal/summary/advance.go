package summary

import (
	"context"
	"errors"
	"slices"
	"time"

	"panedb/internal/cell"
	"panedb/internal/operator"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
)

const (
	// maxEpochLag is how many epochs an owner may be behind and still visit each
	// one, so that the reads that wait for them are served. Further behind, it
	// skips to the second newest, which is usually the published one.
	maxEpochLag = 4
	// advanceRetryInterval separates rounds that could not read every partition.
	advanceRetryInterval = 200 * time.Millisecond
	// maxConcurrentCommits bounds the goroutines that apply deltas.
	maxConcurrentCommits = 4
	// correctionTimeout is the duration of a round, spent mostly on corrections,
	// above which ingest defers old late samples, for correctionSignalTime.
	correctionTimeout    = 5 * time.Second
	correctionSignalTime = 10 * time.Second
)

// Advance moves the summaries that this node owns to epoch. It returns when
// each has reached it or has failed to, or when ctx ends; the work goes on.
func (s *Service) Advance(ctx context.Context, epoch topology.Epoch) {
	s.seeds.expire()
	o := s.owner
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.announceEpoch(epoch)
	for o.isAdvancingTo(epoch) && o.waitChange(ctx) == nil {
	}
}

// isAdvancingTo requires o.mutex.
func (o *owner) isAdvancingTo(epoch topology.Epoch) bool {
	for _, summary := range o.summaries {
		if summary.cells != nil && summary.epoch.Number < epoch.Number && summary.failedEpoch < epoch.Number {
			return true
		}
	}
	return false
}

// chooseTarget returns the epoch that follows from. It requires o.mutex.
func (o *owner) chooseTarget(from topology.Epoch) (target topology.Epoch, isBehind bool) {
	index := slices.IndexFunc(o.epochs, func(epoch topology.Epoch) bool { return epoch.Number > from.Number })
	if index < 0 {
		return from, false
	}
	if len(o.epochs)-index > maxEpochLag {
		index = len(o.epochs) - 2
	}
	return o.epochs[index], true
}

// transition is the move of some summaries between two epochs.
type transition struct {
	from, to topology.Epoch
	runs     []*warmCells
}

// runAdvanceLoop advances the warm summaries, one round at a time.
func (o *owner) runAdvanceLoop(ctx context.Context) {
	for {
		transitions, err := o.waitTransitions(ctx)
		if err != nil {
			return
		}
		start, isStalled := time.Now(), make([]bool, len(transitions))
		runParallel(len(transitions), maxConcurrentCommits, func(i int) {
			errs := o.advanceCells(ctx, classAdvance, transitions[i])
			isStalled[i] = o.finishTransition(transitions[i], errs)
		})
		o.service.metrics.advanceDuration.Observe(time.Since(start).Seconds())
		if slices.Contains(isStalled, true) {
			syncutil.Sleep(ctx, advanceRetryInterval)
		}
	}
}

// waitTransitions waits until a summary is behind, and groups those that are by epoch.
func (o *owner) waitTransitions(ctx context.Context) (transitions []transition, err error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for err = ctx.Err(); err == nil; err = o.waitChange(ctx) {
		runsByEpoch := map[topology.Epoch][]*warmCells{}
		for _, summary := range o.summaries {
			if summary.cells != nil {
				runsByEpoch[summary.epoch] = append(runsByEpoch[summary.epoch], summary.cells)
			}
		}
		for from, runs := range runsByEpoch {
			if to, isBehind := o.chooseTarget(from); isBehind {
				transitions = append(transitions, transition{from, to, runs})
			}
		}
		if len(transitions) > 0 {
			break
		}
	}
	return transitions, err
}

// finishTransition publishes the outcome of each run, and reports whether any stalled.
func (o *owner) finishTransition(finished transition, errs []error) (isStalled bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	defer o.notifyChange()
	for i, run := range finished.runs {
		switch summary, err := run.summary, errs[i]; {
		case summary.run != run:
		case err == nil:
			summary.epoch, summary.isStalled = finished.to, false
		case errors.Is(err, errEpochExpired) && summary.state == StateWarm:
			o.setState(summary, StateQueued)
		case isRetryable(err) && !errors.Is(err, errEpochExpired):
			summary.isStalled, summary.failedEpoch, isStalled = true, o.epochs[len(o.epochs)-1].Number, true
		default:
			o.demoteSummary(summary, err)
		}
	}
	return isStalled
}

// advanceCells pulls the new panes and the corrections of all runs, with one
// request per node, and commits them. It returns one error per run.
func (o *owner) advanceCells(ctx context.Context, class class, move transition) []error {
	s, start := o.service, time.Now()
	errs := make([]error, len(move.runs))
	if move.to.Watermark < move.from.Watermark {
		return slices.Repeat([]error{errEpochExpired.Errorf("epoch %d has a lower watermark than epoch %d", move.to.Number, move.from.Number)}, len(errs))
	}
	batch := evaluation{class: class, epoch: move.to, previous: move.from, areCorrectionsBehind: o.isCorrectionSlow.Load()}
	for _, run := range move.runs {
		request := run.newRequest(s.getAllowance(classAdvance, 0))
		request.CorrectionSteps, request.Steps = run.history.SplitSteps(move.to)
		batch.requests = append(batch.requests, request)
	}
	changes := s.evaluate(ctx, batch)
	results, updates := changes.results, make([]*cell.Update, len(errs))
	runParallel(len(errs), maxConcurrentCommits, func(i int) {
		updates[i], errs[i] = o.prepareUpdate(move.runs[i], move.to, &results[i])
	})
	o.repairUpdates(ctx, batch, results, updates, errs)
	runParallel(len(errs), maxConcurrentCommits, func(i int) {
		if errs[i] == nil {
			// Retention removes samples with no correction, so the cells that read them go too.
			updates[i].DropPanesBefore(changes.retentionCutoff + move.runs[i].maxSampleAge)
			errs[i] = o.commitUpdate(move.runs[i], updates[i], results[i])
		}
	})
	if class == classAdvance {
		o.checkCorrectionTime(results, time.Since(start))
	}
	return errs
}

// newRequest returns a request for the run's summary with no steps.
func (c *warmCells) newRequest(allowance int64) operator.Request {
	currentBytes, _ := c.history.Bytes()
	return operator.Request{Summary: c.placement.Summary, Partitions: c.partitions, Recurring: true, MaxBytes: allowance + 3*int64(currentBytes)}
}

func (o *owner) prepareUpdate(run *warmCells, target topology.Epoch, result *operator.Result) (*cell.Update, error) {
	if result.Err != nil {
		return nil, result.Err
	}
	start := time.Now()
	if err := o.reserveBytes(run, run.history.PredictBytes(result.Table, result.Corrections[0].Added, result.Corrections[1].Added)); err != nil {
		return nil, err
	}
	result.CPU += time.Since(start)
	start = time.Now()
	update := run.history.Prepare(target, cell.Delta{Appended: result.Table, Corrections: result.Corrections})
	result.CorrectionCPU += time.Since(start)
	return update, nil
}

// repairUpdates rebuilds the min, max and top-k cells whose extreme a
// correction may have retracted.
func (o *owner) repairUpdates(ctx context.Context, advance evaluation, results []operator.Result, updates []*cell.Update, errs []error) {
	batch := evaluation{class: advance.class, epoch: advance.epoch}
	var indexes []int
	for i, update := range updates {
		if update == nil {
			continue
		}
		if groups, steps := update.ListDirty(); len(groups) > 0 {
			request := advance.requests[i]
			request.Groups, request.Steps, request.CorrectionSteps.Count = groups, steps, 0
			batch.requests, indexes = append(batch.requests, request), append(indexes, i)
		}
	}
	if len(indexes) == 0 {
		return
	}
	o.service.metrics.repairs.Add(float64(len(indexes)))
	for position, rebuilt := range o.service.evaluate(ctx, batch).results {
		i := indexes[position]
		results[i].CorrectionCPU += rebuilt.CPU
		if errs[i] = rebuilt.Err; rebuilt.Err == nil {
			updates[i].Repair(rebuilt.Table)
		}
	}
}

func (o *owner) commitUpdate(run *warmCells, update *cell.Update, result operator.Result) error {
	start := time.Now()
	run.history.Commit(update)
	paneCount := result.Table.Steps().Count
	if result.CPU += time.Since(start); paneCount == 0 {
		result.CPU, result.CorrectionCPU = 0, result.CPU+result.CorrectionCPU
	}
	// A correction can undo a backfill that has just ended.
	unloaded := run.history.UnloadedSteps()
	o.updateSummary(run, func(summary *maintained) {
		status := &summary.status
		if summary.state == StateWarming {
			status.WarmUpCPU += result.CPU + result.CorrectionCPU
			return
		}
		summary.unloaded = unloaded
		status.PaneCount, status.PaneCPU = status.PaneCount+paneCount, status.PaneCPU+result.CPU
		status.CorrectionCPU += result.CorrectionCPU
		if paneCount > 0 {
			status.SeriesCount = result.SeriesCount
		}
	})
	o.service.metrics.paneCPU.Add(result.CPU.Seconds())
	o.service.metrics.correctionCPU.Add(result.CorrectionCPU.Seconds())
	return o.reserveBytes(run, run.history.PredictBytes())
}

// checkCorrectionTime raises the corrections-are-behind signal after a slow
// round that corrections dominated.
func (o *owner) checkCorrectionTime(results []operator.Result, elapsed time.Duration) {
	var paneCPU, correctionCPU time.Duration
	for _, result := range results {
		paneCPU, correctionCPU = paneCPU+result.CPU, correctionCPU+result.CorrectionCPU
	}
	isSlow := elapsed > correctionTimeout && correctionCPU > max(paneCPU, correctionTimeout/2)
	if o.isCorrectionSlow.Store(isSlow); isSlow {
		o.service.signalCorrectionsBehind()
	}
}

func (s *Service) signalCorrectionsBehind() {
	now := time.Now()
	s.correctionsBehindAt.Store(&now)
}

// AreCorrectionsBehind reports that some owner in the cluster recently needed
// so long for corrections that ingest should defer late samples for now.
func (s *Service) AreCorrectionsBehind() bool {
	signaledAt := s.correctionsBehindAt.Load()
	return signaledAt != nil && time.Since(*signaledAt) < correctionSignalTime
}

// GetCorrectionTime returns the time that this node has spent evaluating corrections
// for any owner, divided by its number of evaluation workers.
func (s *Service) GetCorrectionTime() time.Duration { return s.config.Evaluator.GetCorrectionTime() }
