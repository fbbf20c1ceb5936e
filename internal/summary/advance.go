package summary

import (
	"cmp"
	"context"
	"slices"
	"time"

	"panedb/internal/cell"
	"panedb/internal/fanout"
	"panedb/internal/matrix"
	"panedb/internal/operator"
	"panedb/internal/panics"
	"panedb/internal/store"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
	"panedb/internal/work"
)

const (
	// failureDelay separates the attempts of background work that could not read every partition.
	failureDelay = 200 * time.Millisecond
	// maxKeptPanes bounds how far behind the watermark an advance keeps panes, whatever times reads have
	// asked for. It is within the steps that peers decode. Reads compute older panes again.
	maxKeptPanes = 1 << 20
)

// Advance moves the live summaries of this node to epoch. It returns when those that had
// tiles at the call have reached it or have failed to, or when ctx ends; the work goes on.
func (s *Service) Advance(ctx context.Context, epoch topology.Epoch) {
	o := s.owner
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.announceEpoch(epoch, false)
	awaited := slices.DeleteFunc(slices.Collect(o.iterateSets), func(t *tileSet) bool { return t.isFilling })
	isDone := func(t *tileSet) bool {
		return max(t.epoch.Number, t.failedEpoch) >= epoch.Number || !t.isLive() || t.isSuperseded() || !t.isListed()
	}
	for {
		awaited = slices.DeleteFunc(awaited, isDone)
		if len(awaited) == 0 || o.waitFor(ctx, o.dispatched) != nil {
			return
		}
	}
}

// lane separates the transitions that must not delay each other. A lane runs
// one at a time, so that under load its sets share their scans.
type lane int

const (
	// laneMain is for the current sets.
	laneMain lane = iota
	// laneHeavy is for the other sets that are expensive and append panes, and laneLight for the rest.
	laneHeavy
	laneLight
	laneCount
)

// transition is the move of some sets, each from its own epoch, to target.
type transition struct {
	lane   lane
	target topology.Epoch
	sets   []*tileSet
}

// The functions from here to runTransition require o.mutex.

// isCurrent reports whether a set is live and has kept up with laneMain.
func (o *owner) isCurrent(t *tileSet) bool {
	isInMainLane := t.transition != nil && t.transition.lane == laneMain
	return t.isLive() && !t.isFilling && (isInMainLane || t.epoch.Number >= o.mainEpoch)
}

// chooseTarget returns the next epoch of a set. Its number is 0 if there is none. However far a set
// is behind, it moves to the published epoch in one transition, unless a read that cannot restart needs an earlier one.
func (o *owner) chooseTarget(t *tileSet) (target topology.Epoch) {
	addCandidate := func(epoch topology.Epoch) {
		if epoch.Number > t.epoch.Number && (target.Number == 0 || epoch.Number < target.Number) {
			target = epoch
		}
	}
	if t.isLive() {
		addCandidate(o.publishedEpoch)
		addCandidate(o.newestEpoch)
	}
	for waiter := range t.waiters {
		if waiter.epoch.Number > t.epoch.Number {
			addCandidate(o.getServingEpoch(waiter))
		}
	}
	return target
}

func (o *owner) chooseLane(t *tileSet, target topology.Epoch) lane {
	switch {
	case o.isCurrent(t):
		return laneMain
	case t.tier >= heavyTier && t.AlignDown(target.Watermark) > t.epoch.Watermark:
		return laneHeavy
	}
	return laneLight
}

// startTransitions moves, in each idle lane, the sets with the oldest target.
func (o *owner) startTransitions() {
	var due [laneCount]*transition
	isBlocked := o.isLaneBusy
	for t := range o.iterateSets {
		target := o.chooseTarget(t)
		if target.Number == 0 || t.isSuperseded() {
			continue
		}
		switch lane := o.chooseLane(t, target); {
		case t.isBusy():
			// A merge is short, and its set would otherwise need a scan of its own.
			isBlocked[lane] = isBlocked[lane] || t.isMerging
		case due[lane] == nil || target.Number < due[lane].target.Number:
			due[lane] = &transition{lane, target, []*tileSet{t}}
		case target == due[lane].target:
			due[lane].sets = append(due[lane].sets, t)
		}
	}
	for lane, move := range due {
		if move != nil && !isBlocked[lane] {
			o.startTransition(move)
		}
	}
}

func (o *owner) startTransition(move *transition) {
	batch := fanout.Evaluation{Epoch: move.target}
	if move.lane == laneMain && move.target.Number > o.mainEpoch {
		batch.IsShared, o.mainEpoch = true, move.target.Number
		if !o.isOverloaded() {
			batch.HedgeDelay = fanout.AdvanceHedgeDelay
		}
	}
	for _, t := range move.sets {
		t.transition = move
		addRequest(&batch, t.descriptor, o.newAdvanceRequest(t, move), t.epoch)
		if len(t.waiters) > 0 {
			t.notifyWaiters(nil) // The reads of skipped epochs restart now, in time for the target.
		}
	}
	o.isLaneBusy[move.lane] = true
	o.service.tasks.Start(func(ctx context.Context) {
		o.runTransition(work.WithOrigin(ctx, work.Origin{IsReserved: true, IsAdvance: true}), move, batch)
	})
}

func (o *owner) newAdvanceRequest(t *tileSet, move *transition) operator.Request {
	// Cached bindings and lookaheads cover whole metrics. A large set would never catch up without them.
	isRecurring := move.lane == laneMain || move.lane == laneHeavy && t.isLive()
	request := operator.Request{Recurring: isRecurring, MayReportStale: true, MaxBytes: o.service.config.SummaryMemory + fanout.DefaultMaxBytes}
	// The reads that are using the set keep their epoch and their oldest panes.
	oldest := t.epoch
	for waiter := range t.waiters {
		oldest = getOlderEpoch(oldest, waiter.epoch)
	}
	t.history.KeepEpoch(oldest.Number)
	if t.epoch.Watermark <= move.target.Watermark {
		maxAge := max(t.maxAge, t.getRetainedAge()) + t.epoch.Watermark - oldest.Watermark
		request.CorrectionSteps, request.Steps = t.history.SplitSteps(move.target, min(maxAge, maxKeptPanes*t.PaneWidth))
	}
	return request
}

// startMerges lets a set absorb another of its entry that has reached the same epoch.
func (o *owner) startMerges() {
	for _, e := range o.entries {
		for i, source := range e.sets {
			for _, target := range e.sets[:i] {
				if source.history.GetTileWidth() > 2*target.history.GetTileWidth() {
					o.startMerge(source, target)
				} else {
					o.startMerge(target, source)
				}
			}
		}
	}
}

func (o *owner) startMerge(target, source *tileSet) {
	if target.epoch != source.epoch || target.isBusy() || source.isBusy() || target.isSuperseded() || source.isSuperseded() {
		return
	}
	for waiter := range source.waiters {
		if waiter.epoch.Number > source.epoch.Number {
			return
		}
	}
	target.isMerging, source.supersededAt = true, time.Now()
	// Reads of later epochs already count on the panes that target is about to have.
	target.panes = uniteRuns(target.panes, source.panes)
	o.service.tasks.Start(func(context.Context) {
		err := panics.CatchCall(func() { target.history.Absorb(source.history) })
		o.mutex.Lock()
		defer o.mutex.Unlock()
		target.isMerging = false
		target.publishState(err)
		if err != nil {
			o.demoteEntry(target.entry, err)
		}
		syncutil.Signal(o.wake)
	})
}

// uniteRuns returns the union of two ascending lists of runs of panes.
func uniteRuns(a, b []matrix.Steps) (united []matrix.Steps) {
	for _, run := range slices.SortedFunc(slices.Values(slices.Concat(a, b)), func(a, b matrix.Steps) int { return cmp.Compare(a.Start, b.Start) }) {
		if last := len(united) - 1; last >= 0 && run.Start <= united[last].End()+run.Interval {
			united[last] = united[last].Unite(run)
		} else {
			united = append(united, run)
		}
	}
	return united
}

// runTransition pulls the new panes and the corrections of sets, with one request
// per node, and commits them (I7).
func (o *owner) runTransition(ctx context.Context, move *transition, batch fanout.Evaluation) {
	if move.lane == laneMain {
		defer o.service.config.Queue.BeginAdvance()()
	}
	start := time.Now()
	changes := o.service.Evaluate(ctx, batch)
	o.commitChanges(ctx, batch, move.sets, changes)
	if batch.IsShared {
		o.service.metrics.advanceDuration.Observe(time.Since(start).Seconds())
	}
	o.service.config.Logger.Debug("Advanced tiles", "lane", move.lane, "epoch", move.target.Number, "sets", len(move.sets),
		"cost", changes.GetCost().Seconds(), "elapsed", time.Since(start).Seconds())
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.finishTransition(move, batch, changes) {
		syncutil.Signal(o.wake)
		o.mutex.Unlock()
		syncutil.Sleep(ctx, failureDelay)
		o.mutex.Lock()
	}
	o.isLaneBusy[move.lane] = false
	syncutil.Signal(o.wake)
}

// getSettledTime returns the time of the last cell whose changes after epoch are all in its Validity.
func getSettledTime(epoch topology.Epoch, d *descriptor) int64 {
	return epoch.Watermark - store.SettledAge - 1 + d.minSampleAge
}

// commitChanges applies changes to sets, and records the failures in its results.
func (o *owner) commitChanges(ctx context.Context, batch fanout.Evaluation, sets []*tileSet, changes fanout.Outcome) {
	results, updates := changes.Results, make([]*cell.Update, len(sets))
	recomputed := o.recomputeCells(ctx, batch, results, func(i int, request *operator.Request) {
		if batch.Previous[i].Number >= changes.MinListedEpoch {
			request.Steps = findStaleSteps(results[i])
		}
	})
	updateResults(results, func(i int) {
		switch t, watched, result := sets[i], batch.Requests[i].CorrectionSteps, results[i]; {
		case batch.Previous[i].Number < changes.MinListedEpoch || watched.Count == 0 || changes.HasRewrite(t.summary, batch.Previous[i]):
			validity, settledTime := getValidity(changes.Bounds, t.descriptor), getSettledTime(batch.Previous[i], t.descriptor)
			t.history.Rebase(batch.Epoch, func(time int64) bool {
				return time <= settledTime && !validity.Changes.HasChange(batch.Previous[i].Number, batch.Epoch.Number, time, time)
			})
		default:
			o.waitForCollection(result.Table)
			updates[i] = t.history.Prepare(batch.Epoch, cell.Delta{Watched: watched, Appended: result.Table, Corrections: result.Corrections, Recomputed: recomputed[i]})
		}
	})
	// A correction may have retracted the extreme of a min, max or top-k cell.
	repaired := o.recomputeCells(ctx, batch, results, func(i int, request *operator.Request) {
		if updates[i] != nil {
			request.Groups, request.Steps = updates[i].ListDirty()
		}
	})
	updateResults(results, func(i int) {
		if repaired[i] != nil {
			updates[i].Repair(repaired[i])
		}
		if updates[i] != nil {
			sets[i].history.Commit(updates[i])
		}
		// Retention removes samples with no correction, so the cells that read them go too.
		if batch.Previous[i].Number < changes.MinUnexpiredEpoch {
			sets[i].history.ExpirePanesBefore(getValidity(changes.Bounds, sets[i].descriptor).MinTime)
		}
	})
}

// waitForCollection precedes the copy of table, which may be nil, to tiles. That has no reservation, and cannot be refused.
func (o *owner) waitForCollection(table *cell.Table) {
	if table != nil {
		o.service.config.Budget.WaitForCollection(int64(table.Bytes()))
	}
}

// updateResults calls update, in parallel, for each result that has not failed. A panic fails that result, whose tiles are then dropped.
func updateResults(results []operator.Result, update func(i int)) {
	syncutil.RunParallel(len(results), fanout.MaxConcurrentMerges, func(i int) {
		if results[i].Err == nil {
			results[i].Err = panics.CatchCall(func() { update(i) })
		}
	})
}

// findStaleSteps returns the steps to recompute in place of all corrections, if any node has reported some.
func findStaleSteps(result operator.Result) matrix.Steps {
	steps := result.StaleSteps
	for _, part := range result.Corrections {
		for _, table := range []*cell.Table{part.Removed, part.Added} {
			if steps.Count > 0 && table != nil {
				steps = fanout.UniteSteps(steps, table.Steps())
			}
		}
	}
	return steps
}

// recomputeCells evaluates, at the epoch of an advance, the steps and groups that
// selectCells sets for each result that has not failed.
func (o *owner) recomputeCells(ctx context.Context, advance fanout.Evaluation, results []operator.Result, selectCells func(i int, request *operator.Request)) []*cell.Table {
	batch, tables := fanout.Evaluation{Epoch: advance.Epoch, HedgeDelay: advance.HedgeDelay}, make([]*cell.Table, len(results))
	var indexes []int
	for i, request := range advance.Requests {
		if results[i].Err != nil {
			continue
		}
		request.Steps.Count, request.CorrectionSteps.Count = 0, 0
		selectCells(i, &request)
		if request.Steps.Count > 0 {
			batch.Requests, batch.Previous, indexes = append(batch.Requests, request), append(batch.Previous, topology.Epoch{}), append(indexes, i)
		}
	}
	if len(indexes) == 0 {
		return tables
	}
	o.service.metrics.repairs.Add(float64(len(indexes)))
	for position, result := range o.service.Evaluate(ctx, batch).Results {
		i := indexes[position]
		results[i].CorrectionWork.Add(result.Work)
		tables[i], results[i].Err = result.Table, result.Err
	}
	return tables
}

// finishTransition publishes the outcome for each set, and reports whether any should be retried.
// It requires o.mutex.
func (o *owner) finishTransition(move *transition, batch fanout.Evaluation, changes fanout.Outcome) (isStalled bool) {
	for i, t := range move.sets {
		request, result := batch.Requests[i], changes.Results[i]
		t.transition = nil
		t.publishState(result.Err)
		switch {
		case result.Err == nil:
			t.setValidity(getValidity(changes.Bounds, t.descriptor))
			t.costs.addAdvance(request, result)
			o.service.metrics.paneCost.Add(result.Work.GetCost().Seconds())
			o.service.metrics.correctionCost.Add(result.CorrectionWork.GetCost().Seconds())
		case fanout.IsTransient(result.Err):
			t.failedEpoch, isStalled = o.newestEpoch.Number, true
			if move.lane == laneMain {
				o.mainEpoch = min(o.mainEpoch, t.epoch.Number) // The set stays current.
			}
		default:
			o.demoteEntry(t.entry, result.Err)
		}
	}
	return isStalled
}
