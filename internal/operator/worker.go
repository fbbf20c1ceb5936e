package operator

import (
	"errors"
	"slices"

	"panedb/internal/cell"
	"panedb/internal/exactsum"
	"panedb/internal/matrix"
	"panedb/internal/operator/local"
	"panedb/internal/operator/nativehistogram"
	"panedb/internal/operator/window"
	"panedb/internal/sliceutil"
	"panedb/internal/store"
	"panedb/internal/work"
)

const (
	// maxPassPointCount bounds series times steps of one pass. Only a shard with
	// one very large key reaches it, and is then evaluated in several passes.
	maxPassPointCount = 2 << 20
	// The points of the passes of all workers take at most 1/passMemoryDivisor of the budget. An arena can double that.
	passMemoryDivisor = 8
	// maxRetainedBytes bounds the arenas that an idle worker keeps.
	maxRetainedBytes = 32 << 20
)

// worker holds the buffers for running one unit at a time.
type worker struct {
	binder            binder
	current, previous pass
	privateBindings   []*binding
	jobs              []activeJob

	groups          []int32
	fixed           fixedTerms
	difference      difference
	sum             exactsum.Sum
	kernel          window.Kernel
	series          window.Series
	histogramKernel nativehistogram.RateKernel
	// hasPasses is false if every job of the current steps scans the shard itself.
	hasPasses bool
	ids       []store.SeriesID
	// These are the lists of listGroupRows.
	firstRows, nextRows, groupRows []int32
}

// activeJob is a job with series in the current shard.
type activeJob struct {
	*job
	seriesCount int
	work        workCounter
}

func (c *call) runUnit(u *unit) {
	w := c.workers.Get().(*worker)
	w.binder.interrupt = c.ctx.Done()
	w.binder.attachKernel(&w.kernel)
	w.current.scanner.lookahead.uncachedCause, w.previous.scanner.lookahead.uncachedCause = u.family.getUncachedCause(), causeCorrection
	w.current.scanner.counters, w.previous.scanner.counters = &c.scannedSeries, &c.scannedSeries
	if u.family.state != nil && u.shard.isKnownTo(u.partition.Reader) {
		u.shard.mutex.Lock()
		defer u.shard.mutex.Unlock()
		if missingCount := u.family.program.slotCount - len(u.shard.bindings); missingCount > 0 {
			u.shard.bindings = slices.Concat(u.shard.bindings, make([]*binding, missingCount))
		}
		w.binder.attach(u.family.program, u.partition.Reader, u.shard.ids, u.shard.bindings)
		// The index of an older epoch can lack series of the shard, and a binding also serves later epochs.
		if u.partition.Reader.Epoch().Number >= u.shard.epochNumber {
			w.binder.selectors = u.selectors
		}
		lookahead := &w.current.scanner.lookahead
		lookahead.call, lookahead.shard, lookahead.isRepeated = c, u.shard, u.isRepeated
		lookahead.isRecurring = u.family.isRecurring
		w.evaluateShard(c, u)
		lookahead.call, lookahead.shard = nil, nil
		u.shard.bindingBytes += w.binder.addedBytes
		c.cache.account.Add(w.binder.addedBytes + w.binder.addedGroupBytes)
	} else {
		w.attachPrivately(u.family.program, u.partition.Reader, u.shard.ids)
		w.evaluateShard(c, u)
	}
	c.cache.checkReader(u.partition.Reader)
	w.detachShard()
	if w.current.detachUnit()+w.previous.detachUnit() <= maxRetainedBytes {
		c.workers.Put(w)
	}
}

// attachPrivately attaches the binder to series without cached bindings.
func (w *worker) attachPrivately(p *program, reader *store.Reader, ids []store.SeriesID) {
	w.privateBindings = sliceutil.Resize(w.privateBindings, p.slotCount)
	w.binder.attach(p, reader, ids, w.privateBindings)
}

func (w *worker) detachShard() {
	clear(w.privateBindings)
	clear(w.jobs)
	w.privateBindings = w.privateBindings[:0]
	w.binder.detach()
}

// listActiveJobs sets w.jobs and returns the sum of their weights in the scans.
func (w *worker) listActiveJobs(u *unit) (total float64) {
	w.jobs = w.jobs[:0]
	for _, j := range u.family.jobs {
		seriesCount := 0
		for _, selector := range j.selectorIndexes {
			seriesCount += w.binder.getBinding(selector).rowCount
		}
		if seriesCount > 0 && j.request.readsPartition(u.partition.ID) && !j.hasFailed() {
			w.jobs, total = append(w.jobs, activeJob{job: j, seriesCount: seriesCount}), total+float64(seriesCount)*j.scanWeight
		}
	}
	return total
}

// evaluateShard charges each job its own work, and its share of the selectors and scans.
func (w *worker) evaluateShard(c *call, u *unit) {
	totalWeight := w.listActiveJobs(u)
	w.binder.work[work.OperatorCalls] += unitWeight
	if len(w.jobs) == 0 {
		u.family.sharedWork.add(w.binder.work)
		return
	}
	passStepCount := u.getPassStepCount()
	for from := 0; from < u.steps.Count && c.ctx.Err() == nil; from += passStepCount {
		steps := u.steps.Slice(from, min(from+passStepCount, u.steps.Count))
		w.binder.progress.Part = c.progress.BeginPart(u.getWeight(steps) / c.totalWeight)
		w.evaluateJobs(u, steps)
		w.binder.progress.ReportProgress(1)
	}
	for i := range w.jobs {
		active, j := &w.jobs[i], w.jobs[i].job
		j.countMutex.Lock()
		j.work.addScaled(&active.work, 1)
		j.work.addScaled(&w.binder.sharedWork, float64(active.seriesCount)*j.scanWeight/totalWeight)
		j.seriesCount += active.seriesCount
		j.countMutex.Unlock()
	}
}

func (u *unit) getPassStepCount() int {
	// A kernel takes about as much for each step as this many series.
	const kernelSeriesCount = 8
	return max(u.family.passPointCount/(len(u.shard.ids)+kernelSeriesCount), 1)
}

// getPassPointCount returns the series times steps of one pass of f. The pass holds that many points
// for each column and shared node, and for each node of one job.
func (c *call) getPassPointCount(f *family) int {
	arrayCount := len(f.program.columns) + slices.MaxFunc(f.jobs, func(a, b *job) int { return a.NodeCount - b.NodeCount }).NodeCount
	for _, n := range f.program.nodes {
		if n.isShared {
			arrayCount++
		}
	}
	return int(min(c.config.Budget.GetLimit()/passMemoryDivisor/int64(8*c.config.Workers*arrayCount), maxPassPointCount))
}

func (w *worker) startPasses(u *unit, steps matrix.Steps) {
	w.fixed.source, w.difference.node = nil, nil
	w.hasPasses = slices.ContainsFunc(w.jobs, func(j activeJob) bool { return !j.readsHistograms.Load() })
	if !w.hasPasses {
		return
	}
	w.current.start(&w.binder, &u.family.program.stage, u, u.partition.Reader, steps)
	if u.family.mode == correctionMode {
		w.previous.start(&w.binder, &u.family.program.stage, u, u.partition.Previous, steps)
	}
}

// evaluateJobs runs one pass.
func (w *worker) evaluateJobs(u *unit, steps matrix.Steps) {
	w.startPasses(u, steps)
	var suspects []*job
	for i := range w.jobs {
		j := &w.jobs[i]
		w.binder.work = &j.work
		j.work[work.OperatorCalls]++
		groupBytes := w.binder.addedGroupBytes
		err := w.evaluateJob(j.job, u, steps)
		if err == nil {
			err = j.reserveLabels(w.binder.addedGroupBytes - groupBytes)
		}
		if err != nil && j.isCorrection && !errors.Is(err, ErrMemoryLimit) {
			suspects = append(suspects, j.job)
		} else if err != nil {
			j.fail(err)
		}
	}
	w.binder.work = &w.binder.sharedWork
	// The error of a correction may be at a step that only other jobs asked for.
	for _, j := range suspects {
		own := local.GetStepRange(j.steps).SelectSteps(steps)
		w.startPasses(u, own)
		if err := w.evaluateJob(j, u, own); err != nil {
			j.fail(err)
		}
	}
}

// evaluateJob adds the contributions of the shard at steps to the tables of j.
func (w *worker) evaluateJob(j *job, u *unit, steps matrix.Steps) error {
	own := steps
	if j.isCorrection {
		own = local.GetStepRange(j.steps).SelectSteps(steps)
	}
	if own.Count == 0 || j.hasFailed() {
		return nil
	}
	if j.Spec.Merge == cell.Sketch {
		if err := w.addSketches(j, &j.added, u, u.partition.Reader, own); err != nil || !j.isCorrection {
			return err
		}
		return w.addSketches(j, &j.removed, u, u.partition.Previous, own)
	}
	var after value
	var err error
	if w.hasPasses {
		after, err = w.current.evaluateJob(j)
	}
	if call := j.SummedRate; !w.hasPasses || call != nil && errors.Is(err, ErrNeedsRawSamples) {
		if err := w.addHistogramRates(j, call, &j.added, u, u.partition.Reader, own); err != nil || !j.isCorrection {
			return err
		}
		return w.addHistogramRates(j, call, &j.removed, u, u.partition.Previous, own)
	}
	if err != nil {
		return err
	}
	if !j.isCorrection {
		return w.addRows(j, &j.added, after, own)
	}
	before, err := w.previous.evaluateJob(j)
	if err != nil {
		return err
	}
	return w.addDifference(j, before, after, steps, own)
}
