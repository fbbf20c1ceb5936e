package summary

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sort"
	"time"

	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/fanout"
	"panedb/internal/matrix"
	"panedb/internal/panics"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
	"panedb/internal/work"
)

// selectedSet is a tile set that a read uses, and the way to derive the read from it.
type selectedSet struct {
	*tileSet
	derivation compiler.Derivation
}

// serveRead sets the result of r. It takes each step from exactly one source (I8):
// existing tiles, then tiles that it computes, or else a rebuild.
func (o *owner) serveRead(ctx context.Context, r *activeRead) {
	r.memory = o.service.NewReservation(ctx)
	defer r.memory.Close()
	// No tile lies past the watermark.
	closedCount := r.Steps.CountThrough(r.epoch.Watermark)
	if r.epoch.Number == 0 {
		closedCount = 0
	}
	reader := &tileReader{owner: o, activeRead: r, pending: []matrix.Steps{r.Steps.Slice(0, closedCount)}}
	for len(reader.pending) > 0 && r.result.Err == nil {
		// No cell is read before all scans have ended, so a read that times out or restarts wastes no work.
		for _, run := range reader.acquireRuns(ctx) {
			reader.readRun(ctx, run)
		}
	}
	o.readQueue.release(r.admission, r.result.Err == nil)
	for _, steps := range append(reader.uncovered, r.Steps.Slice(closedCount, r.Steps.Count)) {
		if steps.Count > 0 && r.result.Err == nil {
			reader.parts = append(reader.parts, o.service.rebuildSteps(ctx, r, steps))
		}
	}
	r.joinParts(r.Steps.Slice(reader.heldCount, r.Steps.Count), reader.parts)
	o.service.recordRead(r, true)
}

// tileReader divides the steps of a read into the first heldCount, which its caller has,
// parts from tiles, and uncovered runs that can have none.
type tileReader struct {
	*activeRead
	owner              *owner
	heldCount          int
	parts              []*matrix.Matrix
	pending, uncovered []matrix.Steps
	failedSets         []*tileSet
}

// acquiredRun is some steps of a read, and a set that should cover them.
type acquiredRun struct {
	selectedSet
	steps matrix.Steps
	// isComputed reports that no existing set did, and isLoaded that this one is from the tile store.
	isComputed, isLoaded bool
}

// acquireRuns empties pending, and reserves the memory of the points. The caller passes each run to readRun.
func (r *tileReader) acquireRuns(ctx context.Context) (runs []acquiredRun) {
	for ; len(r.pending) > 0 && r.result.Err == nil; r.pending = r.pending[1:] {
		steps := r.pending[0]
		if steps.Count == 0 {
			continue
		}
		run, err := r.owner.acquireSet(ctx, r.activeRead, steps, r.failedSets)
		if err != nil {
			r.handleFailure(run, err)
			continue
		}
		if steps == r.Steps {
			r.heldCount = run.readChanges(r.activeRead, min(r.Held.Count, steps.Count))
			steps = steps.Slice(r.heldCount, steps.Count)
		}
		run.steps = r.owner.narrowSteps(run.selectedSet, r.epoch, steps)
		r.addRemainders(steps, run.steps)
		rowCount, _ := run.getView(r.descriptor).CountGroups()
		runs = append(runs, run)
		r.result.Err = r.memory.Grow(min(8*int64(rowCount)*int64(run.steps.Count), fanout.GetTableLimit(r.options.MaxBytes)))
	}
	return runs
}

// narrowSteps returns the last part of steps that the panes of a set cover, or all steps if there is none.
func (o *owner) narrowSteps(s selectedSet, epoch topology.Epoch, steps matrix.Steps) matrix.Steps {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if from, to := s.findCovered(epoch, steps, getReach(s.derivation)); from < to {
		return steps.Slice(from, to)
	}
	return steps
}

// addRemainders adds the steps before and after covered to pending.
func (r *tileReader) addRemainders(steps, covered matrix.Steps) {
	if covered.Count < steps.Count {
		r.pending = append(r.pending, steps.Slice(0, steps.CountThrough(covered.Start-1)), steps.Slice(steps.CountThrough(covered.End()), steps.Count))
	}
}

// readRun releases the set of run.
func (r *tileReader) readRun(ctx context.Context, run acquiredRun) {
	defer r.owner.releaseSet(run.tileSet, r.getReadEpoch())
	if r.result.Err != nil || run.steps.Count == 0 {
		return
	}
	var part *matrix.Matrix
	err := panics.Catch(func() (err error) {
		part, err = r.owner.readSteps(ctx, r.activeRead, run.selectedSet, run.steps)
		return err
	})
	if part == nil {
		r.handleFailure(run, err)
		return
	}
	r.parts = append(r.parts, part)
	r.addRemainders(run.steps, part.Steps)
	if run.isComputed {
		r.result.RebuiltSteps += part.Steps.Count
	} else if run.isLoaded {
		r.result.StoredSteps += part.Steps.Count
	}
}

// handleFailure finds another source for the steps of run, or fails the read. err is nil if the set did not cover them.
func (r *tileReader) handleFailure(run acquiredRun, err error) {
	switch {
	case fanout.IsTransient(err):
		r.result.Err = err
	case err == nil && r.owner.canRestart(r.activeRead):
		r.result.Err = ErrEpochSkipped // The set has no version of the epoch.
	case run.isComputed || errors.Is(err, errNoTiles):
		if run.tileSet != nil {
			// The next read will have tiles, so this rebuild must cache no bindings.
			r.isRepeated = false
			r.owner.service.config.Logger.Debug("A read rebuilds steps that its tiles did not cover", "summary", r.summary, "steps", run.steps, "err", err)
		}
		r.uncovered = append(r.uncovered, run.steps)
	default:
		r.failedSets, r.pending = append(r.failedSets, run.tileSet), append(r.pending, run.steps)
	}
}

// rebuildSteps returns some steps of r, or sets its error.
func (s *Service) rebuildSteps(ctx context.Context, r *activeRead, steps matrix.Steps) *matrix.Matrix {
	part := &activeRead{Read: Read{Summary: r.summary, Steps: steps, Output: r.Output}, descriptor: r.descriptor, epoch: r.epoch, options: r.options, isRepeated: r.isRepeated}
	s.rebuildReads(ctx, []*activeRead{part})
	r.counts.Add(part.counts)
	r.result.RebuiltSteps += steps.Count
	r.result.Validity, r.result.Err = part.result.Validity, part.result.Err
	return part.result.Matrix
}

func (r *activeRead) joinParts(steps matrix.Steps, parts []*matrix.Matrix) {
	if r.result.Err == nil && matrix.ExceedsBytes(steps, parts, fanout.GetTableLimit(r.options.MaxBytes)) {
		r.result.Err = fanout.ExplainLimit(fanout.ErrOverLimit, r.summary.String(), r.options.MaxBytes)
	}
	if r.result.Err != nil {
		r.result = Result{Err: r.result.Err}
		return
	}
	r.result.Err = panics.CatchCall(func() { r.result.Matrix = cell.Concatenate(steps, parts, r.Output) })
}

// errNoTiles sends a read to a rebuild.
var errNoTiles = errors.New("the steps can have no tiles")

// acquireSet returns a set that should cover some of steps at the read's epoch. Unless
// it fails, the caller passes the set to releaseSet.
func (o *owner) acquireSet(ctx context.Context, r *activeRead, steps matrix.Steps, excluded []*tileSet) (run acquiredRun, err error) {
	request := &fillRequest{descriptor: r.descriptor, readEpoch: r.getReadEpoch(), origin: work.GetOrigin(ctx), usage: r.describe(steps), isRepeated: r.isRepeated, excluded: excluded}
	if err := o.waitLoaded(ctx, r.epoch); err != nil {
		return run, err
	}
	routes := o.listRoutes(r.descriptor)
	o.mutex.Lock()
	o.announceEpoch(r.epoch, r.options.MayRestart)
	o.selectSet(request, routes)
	if request.selected.tileSet == nil {
		o.mutex.Unlock()
		if !o.findStoredSet(ctx, request, routes) {
			err = o.requestFill(ctx, r, request)
		}
		o.mutex.Lock()
	}
	selected := request.selected
	run = acquiredRun{selected, steps, request.isScanned || selected.tileSet == nil, request.isLoaded}
	request.isAbandoned = true
	if selected.tileSet != nil && err == nil {
		o.markAge(selected.entry, r.describe(r.Steps).MaxAge+getReach(selected.derivation), time.Now())
		err = o.waitReadable(ctx, selected.tileSet, request.readEpoch)
	}
	if selected.tileSet != nil && err == nil {
		r.result.Validity = selected.validity
		r.result.MinTime += getReach(selected.derivation) // A step merges that many earlier panes.
		r.result.Changes = r.result.Changes.ConvertToSteps(0, getReach(selected.derivation))
		r.counts.Add(request.counts)
	}
	o.mutex.Unlock()
	if selected.tileSet == nil {
		return run, cmp.Or(err, errNoTiles)
	}
	if err != nil {
		o.releaseSet(selected.tileSet, r.getReadEpoch())
	}
	return run, err
}

func (o *owner) releaseSet(t *tileSet, epoch readEpoch) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	t.waiters[epoch]--
	if t.waiters[epoch] > 0 {
		return
	}
	delete(t.waiters, epoch)
	if len(t.sets) > 1 || o.liveAccount.GetUsedBytes()+o.cacheAccount.GetUsedBytes() > o.service.GetTileBudget() {
		syncutil.Signal(o.wake)
	}
}

// waitReadable waits until a set has reached the epoch of a read. It requires o.mutex.
func (o *owner) waitReadable(ctx context.Context, t *tileSet, read readEpoch) error {
	for {
		switch {
		case read.mayRestart && t.skipsEpoch(read.epoch.Number):
			return ErrEpochSkipped
		case !t.isFilling && t.epoch.Number >= read.epoch.Number:
			return nil
		case !t.isListed():
			return errSetRemoved
		case !t.isBusy():
			syncutil.Signal(o.wake)
		}
		event := t.next
		if err := o.waitFor(ctx, event.done); err != nil {
			return err
		}
		if event.err != nil {
			return event.err
		}
	}
}

// skipsEpoch reports whether the set began after the epoch with that number, or is moving past it.
func (t *tileSet) skipsEpoch(number uint64) bool {
	return number < t.firstEpoch || t.transition != nil && t.epoch.Number < number && number < t.transition.target.Number
}

// canRestart reports whether the query of r would get a later epoch after ErrEpochSkipped.
func (o *owner) canRestart(r *activeRead) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.getServingEpoch(r.getReadEpoch()) != r.epoch
}

// listRoutes returns the entries that a summary derives from. Some may have been removed.
func (o *owner) listRoutes(d *descriptor) []route {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	o.mutex.Lock()
	members := o.families[d.family]
	added := slices.Clone(members[sort.Search(len(members), func(i int) bool { return members[i].sequence > d.scannedSequence }):])
	d.scannedSequence = o.sequence
	o.mutex.Unlock()
	for _, e := range added {
		if e.matcherBits&^d.matcherBits != 0 {
			continue
		}
		if derivation, isDerivable := d.deriveFrom(e.getSource()); isDerivable {
			d.routes = append(slices.DeleteFunc(slices.Clone(d.routes), func(r route) bool { return r.entry.isRemoved.Load() }), route{e, derivation})
		}
	}
	return d.routes
}

// selectSet assigns request the best set that covers any of its steps. It requires o.mutex.
func (o *owner) selectSet(request *fillRequest, routes []route) {
	var best selectedSet
	var bestRank [6]int
	servingEpoch := o.getServingEpoch(request.readEpoch)
	for _, route := range routes {
		for _, t := range route.entry.sets {
			from, to := t.findCovered(request.epoch, request.usage.Steps, getReach(route.derivation))
			// A cheap read does not wait for a far larger scan, nor a reserved read for any.
			isTooSlow := t.isFilling && (request.getTier() < min(t.tier, heavyTier) || request.origin.IsReserved)
			needsRestart := t.skipsEpoch(request.epoch.Number)
			isUsable := from < to && (!needsRestart || !t.skipsEpoch(servingEpoch.Number))
			if !isUsable || slices.Contains(request.excluded, t) || isTooSlow {
				continue
			}
			isDelayed := t.epoch.Number < request.epoch.Number || needsRestart
			rank := [...]int{countTrue(t.isFilling), -to, countTrue(isDelayed), countTrue(t.isEvictable()), from, t.groupCount}
			if best.tileSet == nil || slices.Compare(rank[:], bestRank[:]) < 0 {
				best, bestRank = selectedSet{t, route.derivation}, rank
			}
		}
	}
	if best.tileSet != nil {
		request.assign(best)
		if best.isRestored {
			o.activateRestoredSets(best.scanKey)
		}
	}
}

func countTrue(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

// findCovered predicts the last part [from, to) of steps that the set covers once it has reached epoch.
func (t *tileSet) findCovered(epoch topology.Epoch, steps matrix.Steps, reach int64) (from, to int) {
	isBehind := t.epoch.Number < epoch.Number
	if !t.Includes(steps) || isBehind && t.isSuperseded() {
		return 0, 0
	}
	for _, run := range slices.Backward(t.panes) {
		end := run.End()
		if isBehind && end+t.PaneWidth > t.epoch.Watermark {
			end = epoch.Watermark
		}
		if from, to = steps.CountThrough(run.Start+reach-1), steps.CountThrough(end); from < to {
			return from, to
		}
	}
	return 0, 0
}
