package summary

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/operator"
	"panedb/internal/topology"
)

const (
	// firstChunkPanes covers the 241 steps of a usual panel, and the planner's rounding.
	firstChunkPanes = 272
	// maxChunkPanes is the largest number of panes in one request of a backfill.
	maxChunkPanes = 1024
	// The tables of one call are expected to fit batchAllowanceCount allowances of classWarmUp.
	batchAllowanceCount = 2
	// A short call costs at most as much as shortCallRebuilds rebuilds that are just not expensive.
	shortCallRebuilds = 2
	// sizeGrowthFactor is applied to the estimate of a table that outgrew its limit.
	sizeGrowthFactor = 4
)

// sampleAges bounds how far before its step, in milliseconds, a cell reads samples.
type sampleAges struct{ minAge, maxAge int64 }

func getSampleAges(summary compiler.Summary) (ages sampleAges) {
	tree, err := summary.ParseLocal()
	if err != nil {
		return ages // The warm-up reports the error.
	}
	parser.Inspect(tree, func(node parser.Node, path []parser.Node) error {
		if selector, isSelector := node.(*parser.VectorSelector); isSelector {
			width, offset := topology.LookbackDelta, selector.OriginalOffset.Milliseconds()
			if len(path) > 0 {
				if window, isWindow := path[len(path)-1].(*parser.MatrixSelector); isWindow {
					width = window.Range.Milliseconds()
				}
			}
			ages = sampleAges{min(ages.minAge, offset), max(ages.maxAge, width+offset)}
		}
		return nil
	})
	return ages
}

// countEmptySteps returns how many of the first steps read nothing if no sample is older than oldestTime.
func (a sampleAges) countEmptySteps(steps matrix.Steps, oldestTime int64) int {
	if oldestTime <= steps.Start {
		return 0
	}
	return steps.CountThrough(min(oldestTime+a.minAge-1, steps.End()))
}

// tableSize predicts the cost of a summary's next table from the last one.
type tableSize struct {
	isKnown               bool
	groupBytes, paneBytes int64
	seriesCount           int
	// isSeeded reports that the table was copied, so seriesCount is unknown.
	isSeeded bool
}

func measureTable(result operator.Result) tableSize {
	table, cellBytes := result.Table, result.Table.CellBytes()
	return tableSize{
		isKnown: true, groupBytes: int64(table.Bytes() - cellBytes), paneBytes: int64(cellBytes/max(table.Steps().Count, 1)) + 1,
		seriesCount: result.SeriesCount, isSeeded: result.SeriesCount == 0 && table.GroupCount() > 0,
	}
}

func (s tableSize) add(other tableSize) tableSize {
	return tableSize{
		groupBytes: s.groupBytes + other.groupBytes, paneBytes: s.paneBytes + other.paneBytes,
		seriesCount: s.seriesCount + other.seriesCount, isSeeded: s.isSeeded || other.isSeeded,
	}
}

// predictBytes allows a quarter more, for spare capacity and for groups of other panes.
func (s tableSize) predictBytes(paneCount int) int64 {
	return (s.groupBytes + s.paneBytes*int64(paneCount)) * 5 / 4
}

// countPanes is the inverse of predictBytes, but at least 1.
func (s tableSize) countPanes(bytes int64) int {
	return int(max((bytes*4/5-s.groupBytes)/max(s.paneBytes, 1), 1))
}

func (c *warmCells) createHistory(epoch topology.Epoch) {
	c.history = cell.NewUnloadedHistory(getSpec(c.placement.Summary), c.placement.PaneWidth, c.placement.RetainedPanes, epoch)
}

// measureTables evaluates the newest pane of the members that have no seed. The
// requests are recurring, so the pane closes of these summaries reuse their bindings.
func (o *owner) measureTables(ctx context.Context, batch []*warmUp, epoch topology.Epoch) {
	members := slices.DeleteFunc(slices.Clone(batch), func(w *warmUp) bool { return w.run.history != nil || w.isSeedPending })
	if len(members) == 0 {
		return
	}
	call := evaluation{class: classProbe, epoch: epoch}
	for _, w := range members {
		call.requests = append(call.requests, operator.Request{
			Summary: w.run.placement.Summary, Steps: w.unloaded.Slice(w.unloaded.Count-1, w.unloaded.Count), Partitions: w.run.partitions,
			Recurring: true, MaxBytes: o.service.getAllowance(classWarmUp, 0),
		})
	}
	measured := o.evaluateForWarmUp(ctx, call)
	for i, w := range members {
		result := measured.results[i]
		if w.err = result.Err; w.err == nil {
			w.size = measureTable(result)
			o.service.metrics.sizingCPU.Add(result.CPU.Seconds())
		}
	}
}

// evaluateForWarmUp is Service.evaluate, and notes where the samples of the cluster begin.
func (o *owner) evaluateForWarmUp(ctx context.Context, call evaluation) outcome {
	merged := o.service.evaluate(ctx, call)
	if merged.oldestTime < o.oldestTime.Load() || merged.oldestTime != math.MaxInt64 && call.listPartitions() == nil {
		o.oldestTime.Store(merged.oldestTime)
	}
	return merged
}

// getNextPanes returns the newest unloaded panes that are likely to hold samples and to fit one table.
func (o *owner) getNextPanes(w *warmUp, epoch topology.Epoch) matrix.Steps {
	steps, maxCount := w.unloaded, maxChunkPanes
	if steps.End()+steps.Interval > epoch.Watermark {
		maxCount = firstChunkPanes
	}
	sampledCount := steps.Count - w.summary.ages.countEmptySteps(steps, o.oldestTime.Load())
	count := min(max(sampledCount, 1), steps.Count, maxCount, w.size.countPanes(o.service.getAllowance(classWarmUp, 0)))
	return steps.Slice(steps.Count-count, steps.Count)
}

// chunk is one call that loads steps for all members.
type chunk struct {
	members []*warmUp
	steps   matrix.Steps
	// class is classProbe for a short call, and classWarmUp for a long one.
	class class
	size  tableSize
}

// chooseClass returns the class of a call that loads steps of tables with the given total size.
func (o *owner) chooseClass(size tableSize, steps matrix.Steps, ages sampleAges) class {
	s := o.service
	cpu := float64(size.seriesCount) * modelSeriesCPU(steps, ages)
	if size.isSeeded || cpu > shortCallRebuilds*getExpensiveCPU(s.config.View.Map()) || size.predictBytes(steps.Count) > s.getAllowance(classProbe, 0) {
		return classWarmUp
	}
	return classProbe
}

// chooseChunk returns a call for the first candidate and for others that can share it. Only
// equal steps share a scan, so all members ask for the union of their next panes.
func (o *owner) chooseChunk(candidates []*warmUp, epoch topology.Epoch) chunk {
	first, allowance := candidates[0], o.service.getAllowance(classWarmUp, 0)
	ages := first.summary.ages
	chosen := chunk{members: []*warmUp{first}, steps: o.getNextPanes(first, epoch), size: first.size}
	chosen.class = o.chooseClass(chosen.size, chosen.steps, ages)
	// Summaries with the same window also share its function.
	others := slices.Clone(candidates[1:])
	slices.SortStableFunc(others, func(a, b *warmUp) int { return compareTrueFirst(a.summary.ages == ages, b.summary.ages == ages) })
	maxCount := min(chosen.steps.Count*3/2, first.size.countPanes(allowance))
	for _, w := range others {
		own := o.getNextPanes(w, epoch)
		steps, size, ownMaxCount := own.Unite(chosen.steps), chosen.size.add(w.size), min(own.Count*3/2, w.size.countPanes(allowance))
		hasRoom := len(chosen.members) < maxBatchSize && size.predictBytes(steps.Count) <= batchAllowanceCount*allowance
		if hasRoom && steps.Count <= min(maxCount, ownMaxCount) && o.chooseClass(size, steps, ages) == chosen.class {
			chosen.members, chosen.steps, chosen.size, maxCount = append(chosen.members, w), steps, size, min(maxCount, ownMaxCount)
		}
	}
	return chosen
}

// loadRecentPanes loads chunks until late samples can no longer change an unloaded
// pane. Each such change would discard a running backfill.
func (o *owner) loadRecentPanes(ctx context.Context, members []*warmUp, epoch topology.Epoch) {
	for members = slices.Clone(members); ; {
		members = slices.DeleteFunc(members, func(w *warmUp) bool {
			w.err = cmp.Or(w.err, w.ctx.Err())
			return w.err != nil || w.unloaded.Count == 0 || w.unloaded.End() <= topology.GetSettledTime(epoch.Watermark)+w.summary.ages.minAge
		})
		if len(members) == 0 {
			return
		}
		o.loadChunk(ctx, members, epoch)
	}
}

// loadChunk makes one call for the first candidate and those that can share it.
func (o *owner) loadChunk(ctx context.Context, candidates []*warmUp, epoch topology.Epoch) {
	chosen := o.chooseChunk(candidates, epoch)
	members, steps, allowance := chosen.members, chosen.steps, o.service.getAllowance(chosen.class, 0)
	call := evaluation{class: chosen.class, epoch: epoch, expectedBytes: chosen.size.predictBytes(steps.Count)}
	for _, w := range members {
		call.requests = append(call.requests, operator.Request{
			Summary: w.run.placement.Summary, Steps: steps, Partitions: w.run.partitions,
			// The headroom keeps a small error of the prediction from discarding the work.
			MaxBytes: 2 * min(max(w.size.predictBytes(steps.Count), batchAllowanceCount*allowance/int64(len(members))), allowance),
		})
	}
	loaded := o.evaluateForWarmUp(ctx, call)
	runParallel(len(members), maxConcurrentCommits, func(i int) {
		w, result := members[i], loaded.results[i]
		if isOverLimit(result.Err) && steps.Count > 1 {
			w.size.paneBytes = max(w.size.paneBytes*sizeGrowthFactor, call.requests[i].MaxBytes/int64(steps.Count))
			o.service.metrics.discardedCPU.Add(result.CPU.Seconds())
		} else if w.err = o.loadTable(w, epoch, result); w.err == nil {
			w.skipEmptyPanes(epoch, loaded.oldestTime)
		}
	})
}

// skipEmptyPanes completes the history if no unloaded pane can read a sample.
func (w *warmUp) skipEmptyPanes(epoch topology.Epoch, oldestTime int64) {
	if w.unloaded.Count > 0 && w.summary.ages.countEmptySteps(w.unloaded, oldestTime) == w.unloaded.Count {
		w.run.history.Backfill(epoch.Number, cell.NewTable(getSpec(w.run.placement.Summary), w.unloaded))
		w.unloaded = w.run.history.UnloadedSteps()
	}
}

func (o *owner) loadTable(w *warmUp, epoch topology.Epoch, result operator.Result) error {
	if result.Err != nil {
		return result.Err
	}
	run, start := w.run, time.Now()
	if err := o.reserveBytes(run, run.history.PredictBytes(result.Table)); err != nil {
		o.service.metrics.discardedCPU.Add(result.CPU.Seconds())
		return err
	}
	run.history.Backfill(epoch.Number, result.Table)
	w.size, w.unloaded = measureTable(result), run.history.UnloadedSteps()
	result.CPU += time.Since(start)
	o.service.metrics.warmUpCPU.Add(result.CPU.Seconds())
	o.updateSummary(run, func(summary *maintained) {
		summary.status.WarmUpCPU += result.CPU
		summary.status.SeriesCount = max(summary.status.SeriesCount, result.SeriesCount)
	})
	return o.reserveBytes(run, run.history.PredictBytes())
}
