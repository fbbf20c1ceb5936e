package summary

import (
	"context"
	"errors"
	"math"
	"time"

	"panedb/internal/cell"
	"panedb/internal/fanout"
	"panedb/internal/operator"
	"panedb/internal/panics"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
	"panedb/internal/work"
)

// A rebuild that costs under smallRebuildCost for each node is mostly its fan-out, so it shares one with others.
// It waits for them at most rebuildWait for each node. A batch has one epoch, so
// without that bound, batches that take longer than an epoch would never catch up.
const smallRebuildCost, rebuildWait = 500 * time.Microsecond, 2 * time.Millisecond

// rebuildRequest is one of the rebuilds that share a fan-out.
type rebuildRequest struct {
	*descriptor
	epoch  topology.Epoch
	origin work.Origin
	// cost is that of the last rebuild of the summary.
	cost    time.Duration
	request operator.Request
	// previous is the epoch that the corrections of request start from.
	previous topology.Epoch
	result   operator.Result
	bounds   fanout.Bounds
}

func (r *rebuildRequest) canJoin(first *rebuildRequest, _ time.Duration) bool {
	return r.epoch == first.epoch && getCostTier(r.cost) == getCostTier(first.cost)
}

// rebuildReads computes reads of one epoch from samples, in one fan-out, and keeps no tiles. The fan-out also answers advances.
func (s *Service) rebuildReads(ctx context.Context, reads []*activeRead, advances ...*rebuildRequest) {
	start := time.Now()
	if len(reads) > 0 && reads[0].options.Recurring {
		ctx = work.WithOrigin(ctx, work.Origin{IsReserved: true})
	}
	requests := make([]*rebuildRequest, len(reads))
	for i, r := range reads {
		source, request := r.descriptor, operator.Request{Steps: r.Steps, MaxBytes: fanout.GetTableLimit(r.options.MaxBytes)}
		// A cheap read of one instance does not repay cached bindings.
		request.Recurring = r.options.Recurring || r.isRepeated && (r.partitions == nil || len(s.rankOwners(r.descriptor, topology.CurrentStage)) > 0)
		request.Recurring = request.Recurring && !r.IsRevision
		if !s.MayHaveLegacyNodes() {
			request.Keys = r.Keys
		}
		if form := r.getPaneForm(r.Steps); form != nil {
			derivation, _ := r.deriveFrom(*form)
			source, request.Steps = s.getDescriptor(form.Summary), cell.GetPanes(r.Steps.Start-getReach(derivation), r.Steps.End(), form.PaneWidth)
		}
		requests[i] = &rebuildRequest{descriptor: source, epoch: r.epoch, origin: work.GetOrigin(ctx), cost: time.Duration(r.rebuildCost.Load()), request: request}
	}
	if requests = append(requests, advances...); len(requests) == 0 {
		return
	}
	cost, nodeCount := requests[0].cost, time.Duration(s.CountNodes())
	if len(reads) > 1 || len(advances) > 0 || requests[0].partitions != nil || cost == 0 || cost > nodeCount*smallRebuildCost {
		s.runRebuilds(ctx, requests, nil)
	} else if err := s.rebuilds.submit(ctx, requests[0], batchOrder{tier: getCostTier(cost), maxWait: nodeCount * rebuildWait}); err != nil {
		reads[0].result.Err = err
		return
	}
	syncutil.RunParallel(len(reads), fanout.MaxConcurrentMerges, func(i int) {
		if err := panics.CatchCall(func() { s.finishRebuild(ctx, reads[i], requests[i]) }); err != nil {
			reads[i].result = Result{Err: err}
		}
	})
	s.metrics.rebuildDuration.Observe(time.Since(start).Seconds())
}

func (s *Service) runRebuilds(ctx context.Context, requests []*rebuildRequest, _ func()) {
	batch, origin := fanout.Evaluation{Epoch: requests[0].epoch, HedgeDelay: fanout.ReadHedgeDelay}, requests[0].origin
	for _, r := range requests {
		addRequest(&batch, r.descriptor, r.request, r.previous)
		origin.IsReserved = origin.IsReserved || r.origin.IsReserved
		// Other replicas have no cached bindings, and a heavy rebuild is slow on all of them.
		if r.request.Recurring || getCostTier(r.cost) >= heavyTier {
			batch.HedgeDelay = 0
		}
	}
	if s.config.Queue.IsSaturated() {
		batch.HedgeDelay = 0
	}
	merged := s.Evaluate(work.WithOrigin(ctx, origin), batch)
	for i, r := range requests {
		r.result, r.bounds = merged.Results[i], merged.Bounds
	}
}

func (s *Service) finishRebuild(ctx context.Context, r *activeRead, rebuilt *rebuildRequest) {
	table, err := rebuilt.result.Table, rebuilt.result.Err
	r.result.RebuiltSteps = r.Steps.Count
	r.counts.Add(rebuilt.result.Work)
	s.metrics.rebuildCost.Add(rebuilt.result.Work.GetCost().Seconds())
	if err != nil {
		r.result.Err = fanout.ExplainLimit(err, r.summary.String(), r.options.MaxBytes)
		return
	}
	r.rebuildCost.Store(int64(rebuilt.result.Work.GetCost()))
	r.result.Validity = getValidity(rebuilt.bounds, r.descriptor)
	memory := s.NewReservation(ctx)
	defer memory.Close()
	r.result.Err = memory.Grow(int64(table.Bytes()) + cell.EmptyPaneBytes*int64(table.Steps().Count) + 8*int64(table.GroupCount())*int64(r.Steps.Count))
	if r.result.Err != nil {
		return
	}
	if form := r.getPaneForm(r.Steps); form != nil {
		derivation, _ := r.deriveFrom(*form)
		history := cell.NewHistory(table.Spec(), form.PaneWidth, table.Steps().Count, topology.Epoch{Number: 1})
		history.Load(table, 1)
		r.result.Matrix, err = history.NewView(cell.Projection{Panes: derivation.Panes}).Read(1, r.Steps, r.Output, math.MaxInt64)
	} else {
		r.result.Matrix, err = table.Finalize(r.Output)
	}
	if err == nil && r.Keys != nil {
		r.result.Matrix = r.Keys.SelectRows(r.result.Matrix)
	}
	if errors.Is(err, cell.ErrIrregularHistograms) {
		err = operator.ErrNeedsRawSamples.Errorf("%w", err)
	}
	if r.result.Err = err; err == nil && r.IsRevision {
		s.priceRevision(r)
	}
}
