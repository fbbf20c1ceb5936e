package summary

import (
	"context"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/operator"
	"panedb/internal/topology"
)

const (
	// maxConcurrentWarmUps bounds the warm-ups of one owner.
	maxConcurrentWarmUps = 2
	// maxChunkPanes is the largest number of panes in one warm-up request.
	maxChunkPanes = 1024
	// maxCatchUpRounds bounds a warm-up's own advances before it joins the others.
	maxCatchUpRounds = 2 * maxEpochLag
)

// startWarmUps starts queued summaries in plan order. It requires o.mutex.
func (o *owner) startWarmUps() {
	cluster := o.service.config.View.Map()
	for o.warmUpCount < maxConcurrentWarmUps && len(o.epochs) > 0 && cluster != nil {
		var next *maintained
		for _, summary := range o.summaries {
			if summary.state == StateQueued && (next == nil || summary.rank < next.rank) {
				next = summary
			}
		}
		if next == nil || !o.startWarmUp(cluster, next) {
			return
		}
	}
}

func (o *owner) startWarmUp(cluster *topology.Map, summary *maintained) bool {
	placement := summary.status.Placement
	run := &warmCells{
		summary: summary, placement: placement, partitions: o.service.router.getNeed(cluster, placement.Summary).partitions,
		maxSampleAge: getMaxSampleAge(placement.Summary), startedAt: time.Now(), views: compiler.NewCache[compiler.Fingerprint, *derivedView](viewCacheBytes),
	}
	ctx, cancel := context.WithCancel(o.service.tasks.ctx)
	epoch, mayUseSeed := o.epochs[len(o.epochs)-1], !summary.hasWarmUpFailed
	o.setState(summary, StateWarming)
	summary.run, summary.cancelWarmUp = run, cancel
	o.warmUpCount++
	return o.service.tasks.start(func(context.Context) {
		defer cancel()
		err := o.warmUp(ctx, run, epoch, mayUseSeed)
		if err != nil && isRetryable(err) {
			sleep(ctx, advanceRetryInterval)
		}
		o.finishWarmUp(run, err)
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

func (o *owner) finishWarmUp(run *warmCells, err error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	defer o.notifyChange()
	o.warmUpCount--
	switch summary := run.summary; {
	case summary.run != run:
	case err == nil:
		summary.cells, summary.epoch, summary.hasWarmUpFailed = run, run.history.Epoch(), false
		o.setState(summary, StateWarm)
	case isRetryable(err):
		summary.hasWarmUpFailed = true
		o.setState(summary, StateQueued)
	default:
		o.demoteSummary(summary, err)
	}
}

// warmUp builds the cells of a run at one epoch, and then advances them by
// itself, at low priority, so that it never delays the warm summaries.
func (o *owner) warmUp(ctx context.Context, run *warmCells, epoch topology.Epoch, mayUseSeed bool) error {
	var initial seed
	if mayUseSeed {
		initial = o.service.findSeed(ctx, run.placement)
	}
	if initial.table != nil {
		epoch = initial.epoch
	}
	run.history = cell.NewHistory(getSpec(run.placement.Summary), run.placement.PaneWidth, run.placement.RetainedPanes, epoch)
	steps := run.history.Steps()
	missing := []matrix.Steps{steps}
	if initial.table != nil {
		seeded := initial.table.Steps()
		missing = []matrix.Steps{steps.Slice(steps.CountThrough(seeded.End()), steps.Count), steps.Slice(0, steps.CountThrough(seeded.Start-1))}
		if err := o.loadTable(run, operator.Result{Table: initial.table}); err != nil {
			return err
		}
	}
	for _, part := range missing {
		if err := o.loadSteps(ctx, run, part); err != nil {
			return err
		}
	}
	return o.catchUp(ctx, run)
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

func (o *owner) catchUp(ctx context.Context, run *warmCells) error {
	for range maxCatchUpRounds {
		from := run.history.Epoch()
		o.mutex.Lock()
		to, isBehind := o.chooseTarget(from)
		o.mutex.Unlock()
		if !isBehind {
			break
		}
		if err := o.advanceCells(ctx, classWarmUp, transition{from, to, []*warmCells{run}})[0]; err != nil {
			return err
		}
	}
	return nil
}
