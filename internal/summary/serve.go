package summary

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/matrix"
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
	r.memory = o.service.newReservation(ctx)
	defer r.memory.Close()
	// No tile lies past the watermark.
	closedCount := r.Steps.CountThrough(r.epoch.Watermark)
	if r.epoch.Number == 0 {
		closedCount = 0
	}
	heldCount, parts, uncovered := o.readTiles(ctx, r, r.Steps.Slice(0, closedCount))
	for _, steps := range append(uncovered, r.Steps.Slice(closedCount, r.Steps.Count)) {
		if steps.Count > 0 && r.result.Err == nil {
			parts = append(parts, o.service.rebuildSteps(ctx, r, steps))
		}
	}
	r.joinParts(r.Steps.Slice(heldCount, r.Steps.Count), parts)
	o.service.recordRead(r, true)
}

// readTiles divides steps into the first heldCount, which the caller of the read has,
// parts from tiles, and uncovered runs that can have none.
func (o *owner) readTiles(ctx context.Context, r *activeRead, steps matrix.Steps) (heldCount int, parts []*matrix.Matrix, uncovered []matrix.Steps) {
	var failedSets []*tileSet
	for pending := []matrix.Steps{steps}; len(pending) > 0 && r.result.Err == nil; pending = pending[1:] {
		steps := pending[0]
		if steps.Count == 0 {
			continue
		}
		selected, isComputed, err := o.acquireSet(ctx, r, steps, failedSets)
		var part *matrix.Matrix
		if err == nil {
			if steps == r.Steps {
				heldCount = selected.readChanges(r, min(r.Held.Count, steps.Count))
				steps = steps.Slice(heldCount, steps.Count)
			}
			part, err = o.readSteps(ctx, r, selected, steps)
			o.releaseSet(selected.tileSet, r.getReadEpoch())
		}
		switch {
		case part != nil:
			parts = append(parts, part)
			pending = append(pending, steps.Slice(0, steps.CountThrough(part.Steps.Start-1)), steps.Slice(steps.CountThrough(part.Steps.End()), steps.Count))
			if isComputed {
				r.result.RebuiltSteps += part.Steps.Count
			}
		case isTransient(err):
			r.result.Err = err
		case isComputed || errors.Is(err, errNoTiles):
			if selected.tileSet != nil {
				// The next read will have tiles, so this rebuild must cache no bindings.
				r.isRepeated = false
				o.service.config.Logger.Debug("A read rebuilds steps that its tiles did not cover", "summary", r.summary, "steps", steps, "err", err)
			}
			uncovered = append(uncovered, steps)
		case err == nil && o.canRestart(r):
			r.result.Err = ErrEpochSkipped // The set has no version of the epoch.
		default:
			failedSets, pending = append(failedSets, selected.tileSet), append(pending, steps)
		}
	}
	return heldCount, parts, uncovered
}

// rebuildSteps returns some steps of r, or sets its error.
func (s *Service) rebuildSteps(ctx context.Context, r *activeRead, steps matrix.Steps) *matrix.Matrix {
	part := &activeRead{Read: Read{Summary: r.summary, Steps: steps, Output: r.Output}, descriptor: r.descriptor, epoch: r.epoch, options: r.options, isRepeated: r.isRepeated}
	s.rebuildReads(ctx, []*activeRead{part})
	r.counts.Add(part.counts)
	r.result.RebuiltSteps += steps.Count
	r.result.Generation, r.result.MinTime, r.result.Err = part.result.Generation, part.result.MinTime, part.result.Err
	return part.result.Matrix
}

func (r *activeRead) joinParts(steps matrix.Steps, parts []*matrix.Matrix) {
	if r.result.Err == nil && len(parts) > 1 && exceedsLimit(parts, getTableLimit(r.options.MaxBytes)/8/int64(steps.Count)) {
		r.result.Err = explainLimit(errOverLimit, r.summary.String(), r.options.MaxBytes)
	}
	if r.result.Err != nil {
		r.result = Result{Err: r.result.Err}
		return
	}
	r.result.Matrix = matrix.Concatenate(steps, parts)
}

// exceedsLimit reports whether parts have more than maxRows distinct rows.
func exceedsLimit(parts []*matrix.Matrix, maxRows int64) bool {
	total := 0
	for _, part := range parts {
		total += len(part.Labels)
	}
	rows := map[labels.Labels]bool{}
	for i := 0; i < len(parts) && int64(total) > maxRows; i++ {
		for _, row := range parts[i].Labels {
			rows[row] = true
		}
	}
	return int64(len(rows)) > maxRows
}

// errNoTiles sends a read to a rebuild.
var errNoTiles = errors.New("the steps can have no tiles")

// acquireSet returns a set that should cover some of steps at the read's epoch. Unless
// it fails, the caller passes the set to releaseSet. isComputed reports that no existing set did.
func (o *owner) acquireSet(ctx context.Context, r *activeRead, steps matrix.Steps, excluded []*tileSet) (selected selectedSet, isComputed bool, err error) {
	request := &fillRequest{descriptor: r.descriptor, readEpoch: r.getReadEpoch(), origin: work.GetOrigin(ctx), usage: r.describe(steps), isRepeated: r.isRepeated, excluded: excluded}
	if err := o.waitLoaded(ctx, r.epoch); err != nil {
		return selected, false, err
	}
	routes := o.listRoutes(r.descriptor)
	o.mutex.Lock()
	o.announceEpoch(r.epoch, r.options.MayRestart)
	o.selectSet(request, routes)
	if request.selected.tileSet == nil {
		o.mutex.Unlock()
		err = o.requestFill(ctx, r, request)
		o.mutex.Lock()
	}
	selected, request.isAbandoned = request.selected, true
	isComputed = request.isScanned || selected.tileSet == nil
	if selected.tileSet != nil && err == nil {
		o.markAge(selected.entry, r.describe(r.Steps).MaxAge+getReach(selected.derivation), time.Now())
		err = o.waitReadable(ctx, selected.tileSet, request.readEpoch)
	}
	if selected.tileSet != nil && err == nil {
		r.setValidity(selected.validity)
		r.result.MinTime += getReach(selected.derivation) // A step merges that many earlier panes.
		r.counts.Add(request.counts)
	}
	o.mutex.Unlock()
	if selected.tileSet == nil {
		return selected, isComputed, cmp.Or(err, errNoTiles)
	}
	if err != nil {
		o.releaseSet(selected.tileSet, r.getReadEpoch())
	}
	return selected, isComputed, err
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
	var bestRank [5]int
	servingEpoch := o.getServingEpoch(request.readEpoch)
	for _, route := range routes {
		for _, t := range route.entry.sets {
			from, to := t.findCovered(request.epoch, request.usage.Steps, getReach(route.derivation))
			// A cheap read does not wait for a far larger scan, nor a rule for that of a longer range.
			isTooSlow := t.isFilling && (request.getTier() < min(t.tier, heavyTier) || request.origin.IsReserved && t.panes[0].Count > 4*request.usage.Steps.Count)
			if from >= to || t.skipsEpoch(request.epoch.Number) && t.skipsEpoch(servingEpoch.Number) || slices.Contains(request.excluded, t) || isTooSlow {
				continue
			}
			rank := [...]int{countTrue(t.isFilling), -to, countTrue(t.isEvictable()) + 2*countTrue(t.epoch.Number < request.epoch.Number || t.skipsEpoch(request.epoch.Number)), from, t.groupCount}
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
	if !cell.IsAligned(steps, t.paneWidth) || isBehind && t.isSuperseded() {
		return 0, 0
	}
	for _, run := range slices.Backward(t.panes) {
		end := run.End()
		if isBehind && end+t.paneWidth > t.epoch.Watermark {
			end = epoch.Watermark
		}
		if from, to = steps.CountThrough(run.Start+reach-1), steps.CountThrough(end); from < to {
			return from, to
		}
	}
	return 0, 0
}

// getOutput adapts the output of a count to the cells of a sum.
func (r *activeRead) getOutput() cell.Output {
	if r.summary.Merge == compiler.MergeCount && r.Output.Function == cell.OutputValue {
		return cell.Output{Function: cell.OutputCount}
	}
	return r.Output
}

// readChanges returns how many of the first heldCount steps of r are current, given the Changed rows that it sets.
func (s selectedSet) readChanges(r *activeRead, heldCount int) int {
	if heldCount == 0 {
		return 0
	}
	validCount, changed := s.getView(r.descriptor).ReadChanges(r.Held.Epoch, r.epoch.Number, r.Steps.Slice(0, heldCount), r.getOutput())
	if changed != nil {
		s.applyThreshold(r, changed)
		r.result.Changed = changed
	}
	return validCount
}

// readSteps returns a contiguous part of steps, or nil. Whatever the cells cannot answer, a rebuild answers or refuses.
func (o *owner) readSteps(ctx context.Context, r *activeRead, s selectedSet, steps matrix.Steps) (*matrix.Matrix, error) {
	view := s.getView(r.descriptor)
	rowCount, sourceCount := view.CountGroups()
	if cost := (work.Counts{work.CellsMerged: int64(sourceCount) * int64(steps.Count)}).GetCost(); getCostTier(cost) > 0 {
		ticket, err := o.service.config.Queue.Admit(ctx, cost)
		if err != nil {
			return nil, err
		}
		defer ticket.Release()
	}
	maxBytes := getTableLimit(r.options.MaxBytes)
	if err := cmp.Or(ctx.Err(), o.reservePoints(ctx, r, min(8*int64(rowCount)*int64(steps.Count), maxBytes))); err != nil {
		return nil, err
	}
	part, _ := view.Read(r.epoch.Number, steps, r.getOutput(), maxBytes)
	if part == nil {
		return nil, nil
	}
	s.applyThreshold(r, part)
	if s.derivation.Threshold != nil {
		part = part.SortRows()
	}
	return part, nil
}

// reservePoints lets the large reads of an overloaded node hold only a small share of its
// memory. Most would time out, after evicting the caches that pane closes need.
func (o *owner) reservePoints(ctx context.Context, r *activeRead, bytes int64) error {
	const largeReadBytes, limitDivisor = 4 << 20, 16
	s := o.service
	usedBytes := s.replyAccount.GetUsedBytes() - r.memory.GetBytes()
	if bytes > largeReadBytes && usedBytes > s.config.Budget.GetLimit()/limitDivisor && !work.GetOrigin(ctx).IsReserved && o.isOverloaded() {
		return work.ErrOverloaded.Errorf("the node is too busy for a read of %d bytes: other reads hold %d; retry later", bytes, usedBytes)
	}
	return r.memory.Grow(bytes)
}

// applyThreshold completes points that were read from the set, and counts their work.
func (s selectedSet) applyThreshold(r *activeRead, points *matrix.Matrix) {
	rowCount, sourceCount := s.getView(r.descriptor).CountGroups()
	r.counts[work.CellsMerged] += int64(len(points.Values)) * int64(sourceCount) / int64(max(rowCount, 1))
	for i := 0; s.derivation.Threshold != nil && i < len(points.Values); i++ {
		if !s.derivation.Threshold.Passes(points.Values[i]) {
			points.Values[i] = matrix.Absent
		}
	}
}

// viewCache holds the views of one tile set, by the summary that they derive.
type viewCache struct {
	bytes atomic.Int64
	mutex sync.Mutex
	views map[compiler.Fingerprint]*cachedView
}

type cachedView struct {
	*cell.View
	summary compiler.Summary
	bytes   int64
	usedAt  time.Time
}

func (s selectedSet) getView(d *descriptor) *cell.View {
	c, now := &s.views, time.Now()
	c.mutex.Lock()
	cached := c.views[d.fingerprint]
	if cached != nil && cached.summary.Equal(d.summary) {
		cached.usedAt = now
		c.mutex.Unlock()
		return cached.View
	}
	c.mutex.Unlock()
	view := s.history.NewView(cell.Projection{
		Filter: s.derivation.Filter, Regroup: s.derivation.Regroup, Grouping: d.summary.Grouping, Without: d.summary.Without, K: d.summary.K, Panes: s.derivation.Panes,
	})
	cached = &cachedView{view, d.summary, int64(len(d.summary.Local) + view.MeasureBytes()), now}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.views[d.fingerprint] = cached
	maps.DeleteFunc(c.views, func(_ compiler.Fingerprint, other *cachedView) bool { return now.Sub(other.usedAt) > idleTimeout })
	var bytes int64
	for _, other := range c.views {
		bytes += other.bytes
	}
	c.bytes.Store(bytes)
	return view
}
