package summary

import (
	"cmp"
	"context"
	"slices"
	"time"

	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
)

const (
	// maxConcurrentBatches bounds the long batches of one owner, and separately the short ones.
	maxConcurrentBatches = 2
	// maxBatchSize bounds the summaries of a batch.
	maxBatchSize = 64
	// maxCatchUpRounds bounds a warm-up's own advances before it joins the others.
	maxCatchUpRounds = maxEpochLag
)

// warmUpPhase is the next work that a summary needs. All summaries of a batch are in
// one phase, and read the same metrics, so that they share their scans.
type warmUpPhase uint8

const (
	phaseNone warmUpPhase = iota
	// phaseSizing copies the cells from a seed, or else measures the table of one pane.
	phaseSizing
	// phaseLoading evaluates the newest panes. The summary then serves reads.
	phaseLoading
	// phaseBackfill adds one chunk of older panes to a summary that serves reads.
	phaseBackfill
)

// warmUpProgress is the part of a maintained summary that schedules its warm-up.
type warmUpProgress struct {
	// metricNames is equal for summaries of the same metrics.
	metricNames string
	ages        sampleAges
	size        tableSize
	// unloaded is the retained panes that warm cells still lack.
	unloaded matrix.Steps
	// isAwaited reports that a read has waited for the warm-up.
	isAwaited     bool
	isBackfilling bool
	// hasWarmUpFailed makes the next warm-up ignore seeds, whose epoch may have expired.
	hasWarmUpFailed bool
	// retryAt postpones the warm-up of a second owner while the first one runs its own.
	retryAt time.Time
}

// warmUpBatch is the work that holds one slot of an owner.
type warmUpBatch struct {
	phase warmUpPhase
	// class is that of the first call, and selects the slot.
	class   class
	epoch   topology.Epoch
	members []*warmUp
}

// warmUp is one summary of a batch.
type warmUp struct {
	summary *maintained
	run     *warmCells
	// ctx ends when the run is discarded.
	ctx        context.Context
	mayUseSeed bool
	// isSeedPending reports that the first owner will have cells to copy.
	isSeedPending bool
	size          tableSize
	unloaded      matrix.Steps
	err           error
}

// The functions from here to runBatch require o.mutex.

func (m *maintained) getPhase() warmUpPhase {
	switch {
	case m.state == StateQueued && !m.size.isKnown:
		return phaseSizing
	case m.state == StateQueued:
		return phaseLoading
	case m.state == StateWarm && m.unloaded.Count > 0 && !m.isBackfilling:
		return phaseBackfill
	}
	return phaseNone
}

// getReportedState counts a summary as warming until its backfill is complete.
func (m *maintained) getReportedState() State {
	if m.state == StateWarm && m.unloaded.Count > 0 {
		return StateWarming
	}
	return m.state
}

// isPending reports whether the warm-up has yet to load a pane at or after the time start.
func (m *maintained) isPending(start int64) bool {
	return m.state == StateQueued || m.state == StateWarming || m.getReportedState() == StateWarming && m.unloaded.End() >= start
}

// compareWarmUpOrder puts the summaries that reads wait for first, then those that
// serve nothing yet, and then follows the plan.
func compareWarmUpOrder(a, b *maintained) int {
	return cmp.Or(compareTrueFirst(a.isAwaited, b.isAwaited), compareTrueFirst(a.cells == nil, b.cells == nil), a.rank-b.rank)
}

func compareTrueFirst(a, b bool) int {
	if a == b {
		return 0
	} else if a {
		return -1
	}
	return 1
}

// canShareScan reports whether the next work of two summaries can be one call.
func (m *maintained) canShareScan(other *maintained) bool {
	return m.metricNames == other.metricNames && m.key.PaneWidth == other.key.PaneWidth && m.getPhase() == other.getPhase() &&
		(m.cells == nil || m.epoch == other.epoch)
}

// startWarmUps fills the free slots with batches.
func (o *owner) startWarmUps() {
	cluster, now := o.service.config.View.Map(), time.Now()
	if !o.hasFreeSlot(classProbe) && !o.hasFreeSlot(classWarmUp) || len(o.epochs) == 0 || cluster == nil {
		return
	}
	var due []*maintained
	for _, summary := range o.summaries {
		if summary.getPhase() != phaseNone && !now.Before(summary.retryAt) {
			due = append(due, summary)
		}
	}
	slices.SortFunc(due, compareWarmUpOrder)
	for i, first := range due {
		if first.getPhase() != phaseNone && o.hasFreeSlot(o.chooseBatch(due[i:i+1]).class) && !o.startBatch(cluster, o.chooseBatch(due[i:])) {
			return
		}
	}
}

func (o *owner) hasFreeSlot(class class) bool { return o.batchCounts[class] < maxConcurrentBatches }

// chooseBatch returns the first summary of due and others that share its next call.
func (o *owner) chooseBatch(due []*maintained) warmUpBatch {
	first := due[0]
	batch := warmUpBatch{phase: first.getPhase(), class: classProbe, epoch: o.epochs[len(o.epochs)-1]}
	if first.cells != nil {
		batch.epoch = first.epoch
	}
	for _, summary := range due {
		if first.canShareScan(summary) {
			w := &warmUp{summary: summary, run: summary.run, mayUseSeed: !summary.hasWarmUpFailed, size: summary.size, unloaded: summary.unloaded}
			if summary.cells == nil {
				w.unloaded = cell.GetRetainedSteps(summary.key.PaneWidth, summary.key.retainedPanes, batch.epoch)
			}
			batch.members = append(batch.members, w)
		}
	}
	if batch.phase == phaseSizing {
		batch.members = batch.members[:min(len(batch.members), maxBatchSize)]
	} else {
		chosen := o.chooseChunk(batch.members, batch.epoch)
		batch.members, batch.class = chosen.members, chosen.class
	}
	return batch
}

func (o *owner) startBatch(cluster *topology.Map, batch warmUpBatch) bool {
	ctx, cancel := context.WithCancel(o.service.tasks.ctx)
	liveCount := len(batch.members)
	for _, w := range batch.members {
		if batch.phase == phaseBackfill {
			w.summary.isBackfilling = true
		} else {
			w.run = o.startRun(cluster, w.summary)
		}
		ownContext, cancelOwn := context.WithCancel(ctx)
		w.ctx, w.summary.cancelWarmUp = ownContext, func() { // It is called once, with o.mutex held.
			cancelOwn()
			if liveCount--; liveCount == 0 {
				cancel()
			}
		}
	}
	o.batchCounts[batch.class]++
	return o.service.tasks.start(func(context.Context) {
		defer cancel()
		o.runBatch(ctx, batch.phase, batch.members, batch.epoch)
		o.finishBatch(batch)
	})
}

func (o *owner) startRun(cluster *topology.Map, summary *maintained) *warmCells {
	o.setState(summary, StateWarming)
	placement := summary.status.Placement
	summary.run = &warmCells{
		summary: summary, placement: placement, partitions: o.service.router.getNeed(cluster, placement.Summary).partitions,
		maxSampleAge: summary.ages.maxAge, startedAt: time.Now(), views: compiler.NewCache[compiler.Fingerprint, *derivedView](viewCacheBytes),
	}
	return summary.run
}

// runBatch does the work of one phase. New cells are advanced apart from the warm
// summaries, at low priority, so that they never delay those.
func (o *owner) runBatch(ctx context.Context, phase warmUpPhase, batch []*warmUp, epoch topology.Epoch) {
	switch phase {
	case phaseSizing:
		runParallel(len(batch), maxConcurrentCommits, func(i int) { o.loadSeed(batch[i]) })
		o.measureTables(ctx, batch, epoch)
	case phaseLoading:
		for _, w := range batch {
			w.run.createHistory(epoch)
		}
		o.loadRecentPanes(ctx, batch, epoch)
	default:
		o.loadChunk(ctx, batch, epoch)
	}
	if phase != phaseBackfill {
		o.catchUp(ctx, batch)
	}
	for _, w := range batch {
		if w.run.history != nil {
			w.unloaded = w.run.history.UnloadedSteps()
		}
	}
	if slices.ContainsFunc(batch, func(w *warmUp) bool { return w.err != nil && w.ctx.Err() == nil && isRetryable(w.err) }) {
		syncutil.Sleep(ctx, advanceRetryInterval)
	}
}

func (o *owner) finishBatch(batch warmUpBatch) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	defer o.notifyChange()
	o.batchCounts[batch.class]--
	for _, w := range batch.members {
		if w.summary.run == w.run {
			o.finishWarmUp(w)
		}
	}
}

// finishWarmUp requires o.mutex.
func (o *owner) finishWarmUp(w *warmUp) {
	summary := w.summary
	summary.size, summary.cancelWarmUp = w.size, nil
	switch {
	case w.err != nil && !isRetryable(w.err):
		o.demoteSummary(summary, w.err)
	case summary.isBackfilling:
		summary.unloaded, summary.isBackfilling, summary.isAwaited = w.unloaded, false, false
	case w.err == nil && w.run.history != nil:
		summary.cells, summary.epoch, summary.unloaded = w.run, w.run.history.Epoch(), w.unloaded
		summary.hasWarmUpFailed, summary.isAwaited = false, false
		o.setState(summary, StateWarm)
	default:
		o.setState(summary, StateQueued)
		summary.size, summary.hasWarmUpFailed = w.size, summary.hasWarmUpFailed || w.err != nil
		if w.isSeedPending {
			summary.retryAt = time.Now().Add(seedRetryInterval)
			time.AfterFunc(seedRetryInterval, o.retryWarmUps)
		}
	}
}

func (o *owner) retryWarmUps() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.startWarmUps()
}

// catchUp advances the runs that are at the same epoch together, until they are
// close enough to the newest one for the advance loop to visit every epoch.
func (o *owner) catchUp(ctx context.Context, batch []*warmUp) {
	for round := range maxCatchUpRounds {
		membersByEpoch := map[topology.Epoch][]*warmUp{}
		for _, w := range batch {
			if w.err = cmp.Or(w.err, w.ctx.Err()); w.err == nil && w.run.history != nil {
				membersByEpoch[w.run.history.Epoch()] = append(membersByEpoch[w.run.history.Epoch()], w)
			}
		}
		for from, members := range membersByEpoch {
			o.mutex.Lock()
			to, isBehind := o.chooseTarget(from)
			o.mutex.Unlock()
			if !isBehind || round > 0 && to.Number == from.Number+1 && to.Watermark == from.Watermark {
				continue
			}
			move := transition{from: from, to: to}
			for _, w := range members {
				move.runs = append(move.runs, w.run)
			}
			for i, err := range o.advanceCells(ctx, classProbe, move) {
				members[i].err = err
			}
		}
	}
}
