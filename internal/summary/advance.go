package summary

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"panedb/internal/cell"
	"panedb/internal/matrix"
	"panedb/internal/operator"
	"panedb/internal/store"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
	"panedb/internal/work"
)

const (
	// maxEpochLag is how many epochs a live set may be behind and still visit each one.
	// Further behind, it skips to the second newest, which is usually the published one.
	maxEpochLag = 4
	// After an advance of over slowAdvanceTime, sets skip all epochs for which no read waits.
	slowAdvanceTime = 5 * time.Second
	// failureDelay separates the attempts of background work that could not read every partition.
	failureDelay = 200 * time.Millisecond
	// maxConcurrentMerges bounds the goroutines that merge the tables of one evaluation.
	maxConcurrentMerges = 4
)

// Advance moves the live summaries of this node to epoch. It returns when each
// has reached it or has failed to, or when ctx ends; the work goes on.
func (s *Service) Advance(ctx context.Context, epoch topology.Epoch) {
	o := s.owner
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.announceEpoch(epoch)
	for o.isAdvancingTo(epoch) && o.waitFor(ctx, o.dispatched) == nil {
	}
}

// lane separates the transitions that must not delay each other. A lane
// starts more only when it is idle, so that under load they share their scans.
type lane int

const (
	// laneMain takes the sets that are live and current to the next epoch.
	laneMain lane = iota
	// laneCorrections is for the other sets, if they append no pane.
	laneCorrections
	laneLightPanes
	laneHeavyPanes
	laneCount
)

// transition is the move of some sets between two epochs.
type transition struct {
	from, to topology.Epoch
	lane     lane
}

// The functions from here to runTransition require o.mutex.

// isAdvancingTo ignores the sets that are catching up.
func (o *owner) isAdvancingTo(epoch topology.Epoch) bool {
	isAdvancing := func(t *tileSet) bool {
		return !t.isFilling && !t.isSuperseded() && max(t.epoch.Number, t.failedEpoch) < epoch.Number && (t.lane == laneMain || t.epoch.Number >= min(o.sharedEpoch, epoch.Number-1))
	}
	for _, e := range o.entries {
		if e.isLive() && slices.ContainsFunc(e.sets, isAdvancing) {
			return true
		}
	}
	return false
}

// chooseTarget returns the next epoch of a set. Its number is 0 if there is none.
func (o *owner) chooseTarget(t *tileSet) (target topology.Epoch) {
	index := slices.IndexFunc(o.epochs, func(epoch topology.Epoch) bool { return epoch.Number > t.epoch.Number })
	// A set from disk has the epoch 0 until it has been validated.
	if index >= 0 && (t.isLive() || t.epoch.Number == 0) {
		if len(o.epochs)-index > maxEpochLag || o.isAdvanceSlow {
			index = max(index, len(o.epochs)-2)
		}
		target = o.epochs[index]
	}
	for epoch := range t.waiters {
		if epoch.Number > t.epoch.Number && (target.Number == 0 || epoch.Number < target.Number) {
			target = epoch
		}
	}
	return target
}

func (o *owner) chooseLane(t *tileSet, target topology.Epoch) lane {
	switch hasNewPanes := cell.AlignDown(target.Watermark, t.paneWidth) > t.epoch.Watermark; {
	case t.isLive() && t.epoch.Number >= max(o.sharedEpoch, 1):
		return laneMain
	case !hasNewPanes:
		return laneCorrections
	case t.tier < heavyTier:
		return laneLightPanes
	}
	return laneHeavyPanes
}

func (o *owner) startAdvances() {
	setsByTransition := map[transition][]*tileSet{}
	for _, e := range o.entries {
		for _, t := range e.sets {
			if t.isBusy || t.isSuperseded() {
				continue
			}
			target := o.chooseTarget(t)
			move := transition{t.epoch, target, o.chooseLane(t, target)}
			if target.Number != 0 && o.transitionCounts[move.lane] == 0 {
				setsByTransition[move] = append(setsByTransition[move], t)
			}
		}
	}
	// The oldest sets go first, and then share the scans of those that they have reached.
	// A set that overtook them in laneMain would deprive them of its caches.
	for _, move := range slices.SortedFunc(maps.Keys(setsByTransition), func(a, b transition) int { return compareEpochs(a.to, b.to) }) {
		if move.lane != laneCorrections && o.transitionCounts[move.lane] > 0 {
			continue
		}
		sets := setsByTransition[move]
		batch := evaluation{epoch: move.to, previous: move.from}
		if move.lane == laneMain && move.to.Number > o.sharedEpoch {
			batch.isShared, o.sharedEpoch = true, move.to.Number
			if !o.isOverloaded() {
				batch.hedgeDelay = advanceHedgeDelay
			}
		}
		for _, t := range sets {
			t.isBusy, t.lane, t.targetEpoch = true, move.lane, move.to.Number
			batch.requests = append(batch.requests, o.newAdvanceRequest(t, move))
		}
		o.transitionCounts[move.lane]++
		o.service.tasks.start(func(ctx context.Context) {
			o.runTransition(work.WithOrigin(ctx, work.Origin{IsReserved: true, IsAdvance: move.lane == laneMain}), move.lane, batch, sets)
		})
	}
}

func (o *owner) newAdvanceRequest(t *tileSet, move transition) operator.Request {
	// Cached bindings and lookaheads cover whole metrics. A large set would never catch up without them.
	isRecurring := move.lane == laneMain || move.lane == laneHeavyPanes && t.isLive()
	request := operator.Request{
		Summary: t.summary, Partitions: t.partitions, Recurring: isRecurring, MayReportStale: true, MaxBytes: o.service.config.SummaryMemory + defaultMaxBytes,
	}
	// The reads that are using the set keep their epoch and their oldest panes.
	oldest := slices.MinFunc(append(slices.Collect(maps.Keys(t.waiters)), move.from), compareEpochs)
	t.history.KeepEpoch(oldest.Number)
	if move.from.Number != 0 && move.from.Watermark <= move.to.Watermark {
		request.CorrectionSteps, request.Steps = t.history.SplitSteps(move.to, max(t.maxAge, t.getRetainedAge())+move.from.Watermark-oldest.Watermark)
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
	if target.epoch != source.epoch || target.isBusy || source.isBusy || target.isSuperseded() || source.isSuperseded() {
		return
	}
	for epoch := range source.waiters {
		if epoch.Number > source.epoch.Number {
			return
		}
	}
	target.isBusy, source.supersededAt = true, time.Now()
	// Reads of later epochs already count on the panes that target is about to have.
	target.panes = uniteRuns(target.panes, source.panes)
	o.service.tasks.start(func(context.Context) {
		target.history.Absorb(source.history)
		o.mutex.Lock()
		defer o.mutex.Unlock()
		target.isBusy = false
		target.publishState(nil)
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
func (o *owner) runTransition(ctx context.Context, lane lane, batch evaluation, sets []*tileSet) {
	start := time.Now()
	changes := o.service.evaluate(ctx, batch)
	o.commitChanges(ctx, batch, sets, changes)
	for i, t := range sets {
		// Retention removes samples with no correction, so the cells that read them go too.
		if changes.results[i].Err == nil && changes.hidesSamples {
			t.history.ExpirePanesBefore(changes.getValidity(t.descriptor).minTime)
		}
	}
	if batch.isShared {
		o.service.metrics.advanceDuration.Observe(time.Since(start).Seconds())
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if lane == laneMain {
		o.isAdvanceSlow = time.Since(start) > slowAdvanceTime
	}
	if o.finishTransition(batch, sets, changes) {
		syncutil.Signal(o.wake)
		o.mutex.Unlock()
		syncutil.Sleep(ctx, failureDelay)
		o.mutex.Lock()
	}
	for _, t := range sets {
		t.isBusy = false
	}
	o.transitionCounts[lane]--
	syncutil.Signal(o.wake)
}

// getSettledTime returns the time of the last cell whose changes after epoch raise its validity.changeEpoch.
func getSettledTime(epoch topology.Epoch, d *descriptor) int64 {
	return epoch.Watermark - store.SettledAge - 1 + d.minSampleAge
}

// commitChanges applies changes to sets, and records the failures in its results.
func (o *owner) commitChanges(ctx context.Context, batch evaluation, sets []*tileSet, changes outcome) {
	results, updates := changes.results, make([]*cell.Update, len(sets))
	recomputed := o.recomputeCells(ctx, batch, results, func(i int, request *operator.Request) {
		if !changes.isChainBroken {
			request.Steps = findStaleSteps(results[i])
		}
	})
	runParallel(len(sets), maxConcurrentMerges, func(i int) {
		switch t, watched, result := sets[i], batch.requests[i].CorrectionSteps, results[i]; {
		case result.Err != nil:
		case changes.isChainBroken || watched.Count == 0:
			t.history.Rebase(batch.epoch, getSettledTime(batch.previous, t.descriptor), changes.getValidity(t.descriptor).changeEpoch)
		default:
			updates[i] = t.history.Prepare(batch.epoch, cell.Delta{Watched: watched, Appended: result.Table, Corrections: result.Corrections, Recomputed: recomputed[i]})
		}
	})
	// A correction may have retracted the extreme of a min, max or top-k cell.
	repaired := o.recomputeCells(ctx, batch, results, func(i int, request *operator.Request) {
		if updates[i] != nil {
			request.Groups, request.Steps = updates[i].ListDirty()
		}
	})
	runParallel(len(sets), maxConcurrentMerges, func(i int) {
		if repaired[i] != nil {
			updates[i].Repair(repaired[i])
		}
		if results[i].Err == nil && updates[i] != nil {
			sets[i].history.Commit(updates[i])
		}
	})
}

// findStaleSteps returns the steps to recompute in place of all corrections, if any node has reported some.
func findStaleSteps(result operator.Result) matrix.Steps {
	steps := result.StaleSteps
	for _, part := range result.Corrections {
		for _, table := range []*cell.Table{part.Removed, part.Added} {
			if steps.Count > 0 && table != nil {
				steps = uniteSteps(steps, table.Steps())
			}
		}
	}
	return steps
}

// recomputeCells evaluates, at the epoch of an advance, the steps and groups that
// selectCells sets for each result that has not failed.
func (o *owner) recomputeCells(ctx context.Context, advance evaluation, results []operator.Result, selectCells func(i int, request *operator.Request)) []*cell.Table {
	batch, tables := evaluation{epoch: advance.epoch, hedgeDelay: advance.hedgeDelay}, make([]*cell.Table, len(results))
	var indexes []int
	for i, request := range advance.requests {
		if results[i].Err != nil {
			continue
		}
		request.Steps.Count, request.CorrectionSteps.Count = 0, 0
		selectCells(i, &request)
		if request.Steps.Count > 0 {
			batch.requests, indexes = append(batch.requests, request), append(indexes, i)
		}
	}
	if len(indexes) == 0 {
		return tables
	}
	o.service.metrics.repairs.Add(float64(len(indexes)))
	for position, result := range o.service.evaluate(ctx, batch).results {
		i := indexes[position]
		results[i].CorrectionWork.Add(result.Work)
		tables[i], results[i].Err = result.Table, result.Err
	}
	return tables
}

// finishTransition publishes the outcome for each set, and reports whether any should be retried.
// It requires o.mutex.
func (o *owner) finishTransition(batch evaluation, sets []*tileSet, changes outcome) (isStalled bool) {
	for i, t := range sets {
		request, result := batch.requests[i], changes.results[i]
		t.publishState(result.Err)
		switch {
		case result.Err == nil:
			t.setValidity(changes.getValidity(t.descriptor))
			t.costs.addAdvance(request, result)
			o.service.metrics.paneCost.Add(result.Work.GetCost().Seconds())
			o.service.metrics.correctionCost.Add(result.CorrectionWork.GetCost().Seconds())
		case isTransient(result.Err):
			t.failedEpoch, isStalled = o.getNewestEpoch().Number, true
		default:
			o.demoteEntry(t.entry, result.Err)
		}
	}
	return isStalled
}
