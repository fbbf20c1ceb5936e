package summary

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/operator"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
)

const (
	// maxConcurrentWarmUps bounds the batches of warm-ups of one owner.
	maxConcurrentWarmUps = 2
	// maxBatchSize bounds the summaries of a batch. They divide among them
	// batchAllowanceCount times the memory allowance of one warm-up.
	maxBatchSize        = 24
	batchAllowanceCount = 4
	// minSharedChunkPanes lets the largest batch load an hour in one call.
	minSharedChunkPanes = 384
	// maxChunkPanes is the largest number of panes in one warm-up request.
	maxChunkPanes = 1024
	// maxCatchUpRounds bounds a warm-up's own advances before it joins the others.
	maxCatchUpRounds = 2 * maxEpochLag
)

// warmUp is the progress of one summary of a batch.
type warmUp struct {
	run *warmCells
	// ctx ends when the run is discarded.
	ctx        context.Context
	mayUseSeed bool
	// missing is the steps that the history still lacks.
	missing []matrix.Steps
	err     error
}

// compareWarmUpOrder puts the summaries that reads wait for first, then follows the plan.
func compareWarmUpOrder(a, b *maintained) int {
	if a.isAwaited == b.isAwaited {
		return a.rank - b.rank
	} else if a.isAwaited {
		return -1
	}
	return 1
}

// startWarmUps starts queued summaries, each with others that can share its scan.
// It requires o.mutex.
func (o *owner) startWarmUps() {
	cluster := o.service.config.View.Map()
	if o.warmUpCount >= maxConcurrentWarmUps || len(o.epochs) == 0 || cluster == nil {
		return
	}
	var queued []*maintained
	for _, summary := range o.summaries {
		if summary.state == StateQueued {
			queued = append(queued, summary)
		}
	}
	slices.SortFunc(queued, compareWarmUpOrder)
	for o.warmUpCount < maxConcurrentWarmUps && len(queued) > 0 {
		batch := []*maintained{queued[0]}
		queued = slices.DeleteFunc(queued[1:], func(other *maintained) bool {
			isMember := len(batch) < maxBatchSize && batch[0].canShareScan(other)
			if isMember {
				batch = append(batch, other)
			}
			return isMember
		})
		if !o.startBatch(cluster, batch) {
			return
		}
	}
}

// canShareScan reports whether two summaries read the same metrics at similar steps.
func (m *maintained) canShareScan(other *maintained) bool {
	shorter, longer := min(m.key.retainedPanes, other.key.retainedPanes), max(m.key.retainedPanes, other.key.retainedPanes)
	return m.metricNames == other.metricNames && m.key.PaneWidth == other.key.PaneWidth && 2*longer <= 3*shorter
}

func (o *owner) startBatch(cluster *topology.Map, summaries []*maintained) bool {
	ctx, cancel := context.WithCancel(o.service.tasks.ctx)
	batch, liveCount := make([]*warmUp, len(summaries)), len(summaries)
	for i, summary := range summaries {
		placement := summary.status.Placement
		run := &warmCells{
			summary: summary, placement: placement, partitions: o.service.router.getNeed(cluster, placement.Summary).partitions,
			maxSampleAge: getMaxSampleAge(placement.Summary), startedAt: time.Now(), views: compiler.NewCache[compiler.Fingerprint, *derivedView](viewCacheBytes),
		}
		ownContext, cancelOwn := context.WithCancel(ctx)
		batch[i] = &warmUp{run: run, ctx: ownContext, mayUseSeed: !summary.hasWarmUpFailed}
		o.setState(summary, StateWarming)
		summary.run, summary.cancelWarmUp = run, func() { // It is called once, with o.mutex held.
			cancelOwn()
			if liveCount--; liveCount == 0 {
				cancel()
			}
		}
	}
	o.warmUpCount++
	epoch := o.epochs[len(o.epochs)-1]
	return o.service.tasks.start(func(context.Context) {
		defer cancel()
		o.warmUpBatch(ctx, batch, epoch)
		if slices.ContainsFunc(batch, func(w *warmUp) bool { return w.err != nil && isRetryable(w.err) }) {
			syncutil.Sleep(ctx, advanceRetryInterval)
		}
		o.finishBatch(batch)
	})
}

// getMaxSampleAge returns how far before its step, in milliseconds, a cell reads samples.
func getMaxSampleAge(summary compiler.Summary) (age int64) {
	tree, err := summary.ParseLocal()
	if err != nil {
		return 0 // The warm-up reports the error.
	}
	parser.Inspect(tree, func(node parser.Node, path []parser.Node) error {
		if selector, isSelector := node.(*parser.VectorSelector); isSelector {
			width := topology.LookbackDelta
			if len(path) > 0 {
				if window, isWindow := path[len(path)-1].(*parser.MatrixSelector); isWindow {
					width = window.Range.Milliseconds()
				}
			}
			age = max(age, width+selector.OriginalOffset.Milliseconds())
		}
		return nil
	})
	return age
}

func (o *owner) finishBatch(batch []*warmUp) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	defer o.notifyChange()
	o.warmUpCount--
	for _, w := range batch {
		switch summary := w.run.summary; {
		case summary.run != w.run:
		case w.err == nil:
			summary.cells, summary.epoch, summary.hasWarmUpFailed, summary.isAwaited = w.run, w.run.history.Epoch(), false, false
			o.setState(summary, StateWarm)
		case isRetryable(w.err):
			summary.hasWarmUpFailed = true
			o.setState(summary, StateQueued)
		default:
			o.demoteSummary(summary, w.err)
		}
	}
}

// warmUpBatch builds the cells of each run at one epoch, and then advances them by
// itself, at low priority, so that it never delays the warm summaries.
func (o *owner) warmUpBatch(ctx context.Context, batch []*warmUp, epoch topology.Epoch) {
	isSeeded := make([]bool, len(batch))
	runParallel(len(batch), maxConcurrentCommits, func(i int) { isSeeded[i] = o.createHistory(batch[i], epoch) })
	var unseeded []*warmUp
	for i, w := range batch {
		if !isSeeded[i] {
			unseeded = append(unseeded, w)
		}
	}
	// What outgrows its part of a large batch is tried in a small one, then alone.
	for _, size := range []int{maxBatchSize, batchAllowanceCount} {
		for members := range slices.Chunk(unseeded, size) {
			o.loadTogether(ctx, members, epoch)
		}
		unseeded = slices.DeleteFunc(unseeded, (*warmUp).isLoaded)
	}
	for _, w := range batch {
		for _, steps := range w.missing {
			if w.err == nil {
				w.err = o.loadSteps(w.ctx, w.run, steps)
			}
		}
	}
	o.catchUp(ctx, batch)
}

// createHistory starts from a seed, at its epoch, and reports whether it found one.
func (o *owner) createHistory(w *warmUp, epoch topology.Epoch) (isSeeded bool) {
	run := w.run
	var initial seed
	if w.mayUseSeed {
		initial = o.service.findSeed(w.ctx, run.placement)
	}
	if initial.table != nil {
		epoch = initial.epoch
	}
	run.history = cell.NewHistory(getSpec(run.placement.Summary), run.placement.PaneWidth, run.placement.RetainedPanes, epoch)
	steps := run.history.Steps()
	if w.missing = []matrix.Steps{steps}; initial.table == nil {
		return false
	}
	seeded := initial.table.Steps()
	w.missing = []matrix.Steps{steps.Slice(steps.CountThrough(seeded.End()), steps.Count), steps.Slice(0, steps.CountThrough(seeded.Start-1))}
	w.err = o.loadTable(run, operator.Result{Table: initial.table})
	return true
}

// loadTogether rebuilds the one missing range of each run, newest steps first, in
// calls that they share. A run whose request fails keeps the steps that it lacks.
func (o *owner) loadTogether(ctx context.Context, members []*warmUp, epoch topology.Epoch) {
	shareCount := max(len(members), batchAllowanceCount)
	allowance := o.service.getAllowance(classWarmUp, 0) * batchAllowanceCount / int64(shareCount)
	chunkPanes := max(maxChunkPanes*batchAllowanceCount/shareCount, minSharedChunkPanes)
	for members = slices.Clone(members); ; {
		if members = slices.DeleteFunc(members, (*warmUp).isLoaded); len(members) < 2 {
			return
		}
		// Only equal steps share a scan, so all ask for those of the longest. A history
		// ignores the steps that it does not retain.
		steps := slices.MaxFunc(members, func(a, b *warmUp) int {
			return cmp.Or(cmp.Compare(a.missing[0].End(), b.missing[0].End()), a.missing[0].Count-b.missing[0].Count)
		}).missing[0]
		sharing := slices.DeleteFunc(slices.Clone(members), func(w *warmUp) bool { return w.missing[0].End() != steps.End() })
		steps = steps.Slice(max(steps.Count-chunkPanes, 0), steps.Count)
		shared := evaluation{class: classWarmUp, epoch: epoch}
		for _, w := range sharing {
			shared.requests = append(shared.requests, operator.Request{Summary: w.run.placement.Summary, Steps: steps, Partitions: w.run.partitions, MaxBytes: allowance})
		}
		results := o.service.evaluate(ctx, shared).results
		runParallel(len(sharing), maxConcurrentCommits, func(i int) {
			if w, err := sharing[i], results[i].Err; err == nil {
				w.missing[0].Count, w.err = max(w.missing[0].Count-steps.Count, 0), o.loadTable(w.run, results[i])
			} else if isRetryable(err) {
				w.err = err
			}
		})
		members = slices.DeleteFunc(members, func(w *warmUp) bool {
			index := slices.Index(sharing, w)
			return index >= 0 && results[index].Err != nil
		})
	}
}

// isLoaded reports that a run without a seed needs no more steps, or has ended.
func (w *warmUp) isLoaded() bool {
	return w.missing[0].Count == 0 || w.err != nil || w.ctx.Err() != nil
}

// loadSteps rebuilds steps into the run's history, newest first, in chunks that
// fit the allowance of a warm-up.
func (o *owner) loadSteps(ctx context.Context, run *warmCells, steps matrix.Steps) error {
	for chunkPanes := maxChunkPanes; steps.Count > 0; {
		from := max(steps.Count-chunkPanes, 0)
		result := o.service.evaluate(ctx, evaluation{class: classWarmUp, epoch: run.history.Epoch(), requests: []operator.Request{{
			Summary: run.placement.Summary, Steps: steps.Slice(from, steps.Count), Partitions: run.partitions,
			MaxBytes: o.service.getAllowance(classWarmUp, 0),
		}}}).results[0]
		if isOverLimit(result.Err) && steps.Count-from > 1 {
			chunkPanes = max((steps.Count-from)/4, 1)
			continue
		}
		if err := o.loadTable(run, result); err != nil {
			return err
		}
		steps.Count = from
	}
	return nil
}

func (o *owner) loadTable(run *warmCells, result operator.Result) error {
	if result.Err != nil {
		return result.Err
	}
	start := time.Now()
	if err := o.reserveBytes(run, run.history.PredictBytes(result.Table)); err != nil {
		return err
	}
	run.history.Load(result.Table)
	result.CPU += time.Since(start)
	o.service.metrics.warmUpCPU.Add(result.CPU.Seconds())
	o.updateSummary(run, func(summary *maintained) {
		summary.status.WarmUpCPU += result.CPU
		summary.status.SeriesCount = max(summary.status.SeriesCount, result.SeriesCount)
	})
	return o.reserveBytes(run, run.history.PredictBytes())
}

// catchUp advances the runs that are at the same epoch together.
func (o *owner) catchUp(ctx context.Context, batch []*warmUp) {
	for range maxCatchUpRounds {
		membersByEpoch := map[topology.Epoch][]*warmUp{}
		for _, w := range batch {
			if w.err = cmp.Or(w.err, w.ctx.Err()); w.err == nil {
				membersByEpoch[w.run.history.Epoch()] = append(membersByEpoch[w.run.history.Epoch()], w)
			}
		}
		hasAdvanced := false
		for from, members := range membersByEpoch {
			o.mutex.Lock()
			to, isBehind := o.chooseTarget(from)
			o.mutex.Unlock()
			if !isBehind {
				continue
			}
			move := transition{from: from, to: to}
			for _, w := range members {
				move.runs = append(move.runs, w.run)
			}
			for i, err := range o.advanceCells(ctx, classWarmUp, move) {
				members[i].err, hasAdvanced = err, true
			}
		}
		if !hasAdvanced {
			return
		}
	}
}
