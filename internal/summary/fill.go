package summary

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/fanout"
	"panedb/internal/matrix"
	"panedb/internal/operator"
	"panedb/internal/panics"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
	"panedb/internal/work"
)

const (
	// One scan computes at most about maxFillBytes of tables, and for one read maxFillCostPerCore
	// on each core of the cluster. A larger read takes several, and keeps their tiles even if it times out.
	maxFillBytes       = 256 << 20
	maxFillCostPerCore = 3 * time.Second
	// maxLightBytes fails a table that was priced as light and is far larger, before it delays the rest of its batch.
	maxLightBytes = 32 << 20
	// From minHedgingNodeCount nodes on, every scan is hedged: one busy node would delay all scans, and
	// the others can take its part. In a smaller cluster that would only move the overload.
	minHedgingNodeCount = 8
	// A short scan takes all cores for less than shortScanTime.
	shortScanTime = 100 * time.Millisecond
)

// fillRequest asks for tiles that cover the steps of usage at epoch.
type fillRequest struct {
	*descriptor
	readEpoch
	origin     work.Origin
	usage      Usage
	isRepeated bool
	excluded   []*tileSet
	// cost and bytes are estimates, and maxBytes limits the table.
	cost            time.Duration
	bytes, maxBytes int64

	// o.mutex guards these. The request is among the waiters of selected, unless it was abandoned before.
	selected    selectedSet
	isAbandoned bool
	// isScanned reports that selected was created for the request by a scan, and isLoaded from the tile store.
	isScanned, isLoaded bool
	counts              work.Counts
	err                 error
}

func (r *fillRequest) getTier() costTier { return getCostTier(r.cost) }

func (r *fillRequest) sharesScan(other *fillRequest) bool {
	return r.scanKey == other.scanKey && (r.usage.PaneWidth == other.usage.PaneWidth || r.family == other.family && r.usage.PaneWidth%other.usage.PaneWidth == 0) &&
		r.getTier() <= other.getTier()
}

// canJoin lets a request share the scan of its metrics, or the fan-out of a small batch.
func (r *fillRequest) canJoin(first *fillRequest, batchCost time.Duration) bool {
	return r.sharesScan(first) || r.getTier() == first.getTier() && getCostTier(batchCost/4) < heavyTier
}

// assign requires o.mutex.
func (r *fillRequest) assign(selected selectedSet) {
	r.selected = selected
	if r.isRepeated && selected.epoch.Number < r.epoch.Number || !r.isScanned && selected.epoch.Watermark < r.usage.Steps.End() {
		selected.hasRepeated, selected.isInUse, selected.readAt = true, true, time.Now()
	}
	if !r.isAbandoned {
		selected.waiters[r.readEpoch]++
	}
}

// fill is one summary's part of a scan.
type fill struct {
	source          *descriptor
	entry           *entry
	tier            costTier
	panes           matrix.Steps
	bytes, maxBytes int64
	set             *tileSet
	// requests has the way to derive each read from the set.
	requests map[*fillRequest]compiler.Derivation
}

// requestFill computes the newest steps of request, unless they can have no tiles.
func (o *owner) requestFill(ctx context.Context, r *activeRead, request *fillRequest) error {
	usage := &request.usage
	// Reserved reads are rebuilt, so that they never wait for the scans of panels.
	if usage.PaneWidth == 0 || request.origin.IsReserved || !o.canFillPanes(usage.Steps, 0, usage.PaneWidth) {
		return nil
	}
	request.maxBytes = fanout.GetTableLimit(r.options.MaxBytes)
	request.cost, request.bytes = o.service.getPolicy().EstimateScan(ctx, r.epoch, *usage)
	if o.findSet(request) || !r.isRepeated && request.cost < o.service.routing.Load().MinTileCost {
		return nil
	}
	stepCount := usage.Steps.Count
	o.shortenRequest(ctx, request)
	if r.admission == nil {
		// A read is admitted once, with the cost of all its scans, so that none of them is wasted by a later refusal.
		whole := *request
		whole.cost = time.Duration(float64(request.cost) * float64(stepCount) / float64(usage.Steps.Count))
		admitted, err := o.backlog.admit(ctx, &whole, o.countCores())
		if err != nil {
			return err
		}
		r.admission = admitted
	}
	err := work.RunWithProgress(ctx, 1, func(ctx context.Context, progress *work.Progress) error {
		part := progress.BeginPart(1)
		defer part.ReportProgress(float64(usage.Steps.Count) / float64(stepCount))
		return o.fills.submit(ctx, request, r.admission.getOrder(request))
	})
	if err != nil {
		return err
	}
	if request.err == nil && usage.Steps.Count == stepCount {
		o.backlog.release(r.admission, true)
		r.admission = nil
	}
	return request.err
}

// shortenRequest keeps as many of the newest steps as fit one scan.
func (o *owner) shortenRequest(ctx context.Context, request *fillRequest) {
	for request.usage.Steps.Count > 1 && (request.cost/time.Duration(o.countCores()) > maxFillCostPerCore || request.bytes > min(o.getFillBytes(), request.maxBytes/2)) {
		shorter := request.usage
		shorter.Steps = shorter.Steps.Slice((shorter.Steps.Count+3)/4, shorter.Steps.Count)
		cost, bytes := o.service.getPolicy().EstimateScan(ctx, request.epoch, shorter)
		// With a long window, each part would cost almost as much as the whole.
		if request.bytes <= o.getFillBytes() && cost > request.cost*5/6 {
			return
		}
		request.usage, request.cost, request.bytes = shorter, cost, bytes
	}
}

// findSet assigns request an existing set, which may still be filling, and reports whether there is one.
func (o *owner) findSet(request *fillRequest) bool {
	routes := o.listRoutes(request.descriptor)
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.selectSet(request, routes)
	return request.selected.tileSet != nil
}

// getFillBytes returns the size of the tables of one scan.
func (o *owner) getFillBytes() int64 { return min(maxFillBytes, o.service.config.Budget.GetLimit()/32) }

// canFillPanes is fitsPanes for tiles, which are not reserved. Even without groups, they must be within the size of one scan.
func (o *owner) canFillPanes(steps matrix.Steps, reach, paneWidth int64) bool {
	return fitsPanes(steps, reach, paneWidth) && int64(cell.GetPanes(steps.Start-reach, steps.End(), paneWidth).Count)*cell.EmptyPaneBytes <= o.getFillBytes()
}

// runFills computes the tiles of requests in one scan, at the epoch of chooseFillEpoch.
func (o *owner) runFills(ctx context.Context, requests []*fillRequest, allowNext func()) {
	requests = slices.DeleteFunc(requests, o.findSet)
	usages := make([]Usage, len(requests))
	for i, r := range requests {
		usages[i] = r.usage
	}
	if len(requests) == 0 {
		return
	}
	start, epoch := time.Now(), o.chooseFillEpoch(requests)
	fills := o.planFills(ctx, epoch, requests, o.service.getPolicy().ChooseSources(usages))
	// Requests that did not fit the batch join its sets now. At their turn, the sets would have passed their epochs.
	families := map[family]bool{}
	for _, f := range fills {
		families[f.entry.family] = true
	}
	o.fills.releaseWaiting(func(r *fillRequest) bool { return families[r.family] && o.findSet(r) })
	o.computeFills(work.WithOrigin(ctx, o.chooseOrigin(requests, fills)), epoch, fills, allowNext)
	o.service.metrics.rebuildDuration.Observe(time.Since(start).Seconds())
}

// chooseFillEpoch returns the common epoch of requests, or else the newest that none of them must precede.
// The reads of earlier epochs restart, so that all are served without an advance of the new sets.
func (o *owner) chooseFillEpoch(requests []*fillRequest) topology.Epoch {
	if !slices.ContainsFunc(requests, func(r *fillRequest) bool { return r.epoch != requests[0].epoch }) {
		return requests[0].epoch
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	epoch := o.newestEpoch
	for _, r := range requests {
		epoch = getOlderEpoch(epoch, o.getServingEpoch(r.readEpoch))
	}
	return epoch
}

// chooseOrigin reserves a scan that is short or shared, or that delays shared ones. The nodes' queues would put it behind every
// smaller job, while it blocks its tier, and only such tiles can end an overload. The batcher bounds these scans.
func (o *owner) chooseOrigin(requests []*fillRequest, fills []*fill) work.Origin {
	origin, cost := requests[0].origin, time.Duration(0)
	for _, r := range requests {
		cost += r.cost
	}
	// Reserved work bypasses the queues, in which tenants get their shares. In a lasting overload it would take the turns of rules.
	hasTenants := o.service.config.HasTenants != nil && o.service.config.HasTenants()
	origin.IsReserved = !hasTenants && !o.backlog.isOverloadLasting() && (o.isShortScan(cost) || len(fills) < len(requests) || o.backlog.isShared())
	return origin
}

// isOverloaded stops the work that is optional: planned fills, hedges and standby copies.
func (o *owner) isOverloaded() bool {
	return o.backlog.wasCongested() || o.service.config.Queue.IsSaturated()
}

// WaitForSpareCapacity delays work that no read waits for while the node is overloaded, but at most for timeout.
func (s *Service) WaitForSpareCapacity(ctx context.Context, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for s.owner.isOverloaded() && syncutil.Sleep(ctx, maxDispatchInterval) {
	}
}

// getScanConcurrency returns the scans of one tier that this owner runs at once. Each has serial phases, and in a
// small cluster one owner can have most of the waiting reads. With a single scan it would leave the cores idle.
func (o *owner) getScanConcurrency() int {
	const coresPerScan, maxScanCount = 2, 3
	if o.service.CountNodes() >= minHedgingNodeCount {
		return 1
	}
	return min(max(o.service.config.CoreCount/coresPerScan, 1), maxScanCount)
}

func (o *owner) countCores() int { return o.service.config.CoreCount * o.service.CountNodes() }

func (o *owner) isShortScan(cost time.Duration) bool {
	return cost > 0 && cost < time.Duration(o.countCores())*shortScanTime
}

// newFill prices the panes of source that cover r, or those of r's own summary if it does not derive from source.
func (o *owner) newFill(ctx context.Context, epoch topology.Epoch, r *fillRequest, source Source) *fill {
	if form := r.getPaneForm(r.usage.Steps); form != nil && source.Summary.Equal(r.summary) {
		source = *form
	}
	derivation, isDerivable := r.deriveFrom(source)
	if !isDerivable || !source.GetGrid().Includes(r.usage.Steps) || !o.canFillPanes(r.usage.Steps, getReach(derivation), source.PaneWidth) {
		source, derivation = r.usage.Source, compiler.Derivation{}
	}
	// Only a set that holds the newest pane gets later ones.
	steps, end := r.usage.Steps, epoch.Watermark
	if steps.End()+max(min(steps.Interval, steps.End()-steps.Start), source.PaneWidth) <= r.epoch.Watermark {
		end = min(end, steps.End())
	}
	end = source.GetGrid().AlignDown(end)
	f := &fill{
		source: o.service.getDescriptor(source.Summary), panes: source.GetGrid().GetPanes(min(steps.Start-getReach(derivation), end), end),
		maxBytes: r.maxBytes, requests: map[*fillRequest]compiler.Derivation{r: derivation},
	}
	o.estimateFill(ctx, epoch, f)
	if f.tier < heavyTier {
		f.maxBytes = min(f.maxBytes, maxLightBytes)
	}
	return f
}

func (o *owner) estimateFill(ctx context.Context, epoch topology.Epoch, f *fill) (cost time.Duration) {
	cost, f.bytes = o.service.getPolicy().EstimateScan(ctx, epoch, Usage{Source: NewSource(f.source.summary, cell.GetGrid(f.panes)), Steps: f.panes})
	f.tier, f.bytes = getCostTier(cost), f.bytes+int64(f.panes.Count)*cell.EmptyPaneBytes
	return cost
}

// planFills creates a set for each distinct source, and assigns it to its requests. It returns the smallest first.
func (o *owner) planFills(ctx context.Context, epoch topology.Epoch, requests []*fillRequest, sources []Source) (fills []*fill) {
	for i, r := range requests {
		fills = append(fills, o.newFill(ctx, epoch, r, sources[i]))
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, f := range fills {
		f.entry = o.addEntry(f.source, cell.GetGrid(f.panes))
	}
	fills = uniteFills(slices.DeleteFunc(fills, func(f *fill) bool { return f.entry.failure != nil }))
	for _, f := range fills {
		f.createSet(epoch)
		f.entry.tier = max(f.entry.tier, f.tier)
		for r, derivation := range f.requests {
			o.markAge(f.entry, r.epoch.Watermark-f.panes.Start, time.Now())
			r.isScanned = true
			r.assign(selectedSet{f.set, derivation})
		}
	}
	slices.SortStableFunc(fills, func(a, b *fill) int { return cmp.Compare(a.bytes, b.bytes) })
	return fills
}

// uniteFills gives fills of similar panes the same ones, since only those share a scan,
// and then joins the equal fills. None grows to over twice its panes.
func uniteFills(fills []*fill) (united []*fill) {
	slices.SortStableFunc(fills, func(a, b *fill) int { return b.panes.Count - a.panes.Count })
	var ranges []matrix.Steps
	rangeIndexes := make([]int, len(fills))
	for i, f := range fills {
		index := slices.IndexFunc(ranges, func(r matrix.Steps) bool {
			return cell.GetGrid(r) == cell.GetGrid(f.panes) && r.Unite(f.panes).Count <= 2*f.panes.Count
		})
		if index < 0 {
			index, ranges = len(ranges), append(ranges, f.panes)
		}
		rangeIndexes[i], ranges[index] = index, ranges[index].Unite(f.panes)
	}
	for i, f := range fills {
		f.panes = ranges[rangeIndexes[i]]
		if index := slices.IndexFunc(united, func(other *fill) bool { return other.entry == f.entry && other.panes == f.panes }); index >= 0 {
			maps.Copy(united[index].requests, f.requests)
			united[index].bytes = max(united[index].bytes, f.bytes)
		} else {
			united = append(united, f)
		}
	}
	return united
}

// createSet requires o.mutex.
func (f *fill) createSet(epoch topology.Epoch) {
	f.set = f.entry.addSet(f.entry.NewHistory(fanout.GetSpec(f.entry.summary), max(f.panes.Count, f.entry.retainedPanes), epoch))
	f.set.panes, f.set.isFilling = []matrix.Steps{f.panes}, true
}

// isHeavy reports a scan that is slow on every replica, or that no read waits for.
func (f *fill) isHeavy() bool {
	return len(f.requests) == 0 || f.tier >= heavyTier
}

// computeFills evaluates fills, in as few scans as memory allows, and loads their sets.
// It calls onReply, unless that is nil, whenever a node has finished its part.
func (o *owner) computeFills(ctx context.Context, epoch topology.Epoch, fills []*fill, onReply func()) {
	for len(fills) > 0 {
		batch := fanout.Evaluation{Epoch: epoch, OnReply: onReply}
		if o.service.CountNodes() >= minHedgingNodeCount || !slices.ContainsFunc(fills, (*fill).isHeavy) && !o.isOverloaded() {
			batch.HedgeDelay = fanout.ReadHedgeDelay
		}
		for _, f := range fills {
			if len(batch.Requests) > 0 && batch.ExpectedBytes+f.bytes > o.getFillBytes() {
				break
			}
			batch.ExpectedBytes += f.bytes
			addRequest(&batch, f.entry.descriptor, operator.Request{Steps: f.panes, MaxBytes: f.maxBytes}, topology.Epoch{})
		}
		start := time.Now()
		merged := o.service.Evaluate(ctx, batch)
		for i, f := range fills[:len(batch.Requests)] {
			o.service.config.Logger.Debug("Computed missing tiles", "summary", f.entry.summary, "panes", f.panes, "reads", len(f.requests),
				"index", i, "cost", merged.Results[i].Work.GetCost().Seconds(), "elapsed", time.Since(start).Seconds(), "err", merged.Results[i].Err)
		}
		syncutil.RunParallel(len(batch.Requests), fanout.MaxConcurrentMerges, func(i int) { o.finishFill(fills[i], epoch, merged.Results[i], merged.Bounds) })
		fills = fills[len(batch.Requests):]
	}
}

func (o *owner) finishFill(f *fill, epoch topology.Epoch, result operator.Result, bounds fanout.Bounds) {
	t := f.set
	if result.Err == nil {
		result.Err = panics.CatchCall(func() { t.history.Load(result.Table, epoch.Number) })
	}
	if result.Err == nil {
		result.Work[work.CellsMerged] += int64(result.Table.GroupCount()) * int64(result.Table.Steps().Count)
	}
	o.service.metrics.fillCost.Add(result.Work.GetCost().Seconds())
	o.mutex.Lock()
	defer o.mutex.Unlock()
	defer syncutil.Signal(o.wake)
	for r := range f.requests {
		r.counts, r.err = result.Work.Scale(1/float64(len(f.requests))), result.Err
	}
	t.costs.Fills += result.Work.GetCost()
	t.isFilling = false
	if result.Err == nil {
		t.setValidity(getValidity(bounds, t.descriptor))
	}
	t.publishState(result.Err)
	if fanout.IsTransient(result.Err) {
		t.remove()
	} else if result.Err != nil {
		o.demoteEntry(t.entry, result.Err)
	}
}

// The rest of this file requires o.mutex.

func (t *tileSet) setValidity(v Validity) { t.validity, t.minTime = v, max(t.minTime, v.MinTime) }

func (e *entry) isFilling() bool {
	return slices.ContainsFunc(e.sets, func(t *tileSet) bool { return t.isFilling })
}
