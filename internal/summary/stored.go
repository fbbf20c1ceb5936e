package summary

import (
	"context"
	"slices"
	"time"

	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/fanout"
	"panedb/internal/matrix"
	"panedb/internal/operator"
	"panedb/internal/panics"
	"panedb/internal/syncutil"
	"panedb/internal/tilestore"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// This file reads settled cells from the tile store. The payload of a tile is a cell.Table.

// minStoredPanes is more than the settled panes of a live tail. Shorter runs are neither saved nor looked up.
const minStoredPanes = 6

// TileLocation says where the results of a summary are stored.
type TileLocation struct {
	// Store is that of this node. It is nil if no result is stored.
	Store *tilestore.Store
	// Peer is the first other owner at topology.TargetStage, or 0.
	Peer topology.NodeID
	// IsOwned is false for a summary that is too cheap to have an owner.
	IsOwned bool
}

// LocateTiles returns the TileLocation of a summary.
func (s *Service) LocateTiles(summary compiler.Summary) TileLocation {
	cluster := s.config.View.Map()
	if s.store == nil || cluster == nil || s.isOwnerless() {
		return TileLocation{}
	}
	owners := s.rankOwners(s.getDescriptor(summary), topology.TargetStage)
	location := TileLocation{Store: s.store, IsOwned: len(owners) > 0}
	if others := slices.DeleteFunc(owners, s.IsLocal); len(others) > 0 && cluster.ClusterVersion >= topology.ClusterVersion4 {
		location.Peer = others[0]
	}
	return location
}

func (s Source) getStoredGrid() tilestore.Grid {
	var encoder wire.Encoder
	s.Summary.Encode(&encoder)
	return tilestore.NewGrid(s.Summary.Tenant, compiler.NewNodeID("cells "+string(encoder.Bytes)), matrix.Steps{Start: s.Phase, Interval: s.PaneWidth})
}

// listSources returns the sources whose stored tiles may serve r, the smallest first.
func (r *fillRequest) listSources(routes []route) (sources []Source) {
	grids := slices.Compact([]cell.Grid{r.usage.GetGrid(), {PaneWidth: topology.PaneWidth}})
	for _, candidate := range append([]compiler.Summary{r.summary}, compiler.Candidates(r.summary)...) {
		for _, grid := range grids {
			sources = append(sources, NewSource(candidate, grid))
		}
	}
	for _, route := range routes {
		sources = append(sources, route.entry.getSource())
	}
	return slices.DeleteFunc(sources, func(source Source) bool { return !source.GetGrid().Includes(r.usage.Steps) })
}

// findStoredSet assigns request a set with some of its steps from the tile store, if that has any.
func (o *owner) findStoredSet(ctx context.Context, request *fillRequest, routes []route) (isAssigned bool) {
	if request.usage.PaneWidth > 0 && o.loadTails(ctx, request.descriptor, request.epoch.Watermark) && o.findSet(request) {
		return true
	}
	settled := request.usage.Steps.Slice(0, request.usage.Steps.CountThrough(getSettledTime(request.epoch, request.descriptor)))
	if settled.Count < minStoredPanes || request.usage.PaneWidth == 0 || len(request.excluded) > 0 || request.origin.IsReserved {
		return false
	}
	location := o.service.LocateTiles(request.summary)
	if location.Store == nil {
		return false
	}
	sources := request.listSources(routes)
	grids := make([]tilestore.Grid, len(sources))
	for i, source := range sources {
		grids[i] = source.getStoredGrid()
	}
	hasTiles := func(grid tilestore.Grid) bool { return len(location.Store.ListTiles(grid, settled)) > 0 }
	if !slices.ContainsFunc(grids, hasTiles) {
		location.Store.Fetch(ctx, location.Peer, settled, grids...)
	}
	for i, source := range sources {
		if hasTiles(grids[i]) && o.assignStoredSet(ctx, request, source, settled) {
			return true
		}
	}
	return false
}

// assignStoredSet reports whether request has a set.
func (o *owner) assignStoredSet(ctx context.Context, request *fillRequest, source Source, steps matrix.Steps) (isAssigned bool) {
	derivation, isDerivable := request.deriveFrom(source)
	if !isDerivable {
		return false
	}
	// The reads of one family often need the same source, and the first loads it for all.
	lock := o.loadLocks[uint64(request.family.fingerprint)%uint64(len(o.loadLocks))]
	if lock.Acquire(ctx, 1) != nil {
		return false
	}
	defer lock.Release(1)
	if o.findSet(request) {
		return true
	}
	o.loadSet(ctx, request.epoch, source, source.GetGrid().GetPanes(steps.Start-getReach(derivation), steps.End()), func(t *tileSet) bool {
		from, to := t.findCovered(request.epoch, steps, getReach(derivation))
		if isAssigned = from < to; isAssigned {
			request.isLoaded = true
			request.assign(selectedSet{t, derivation})
		}
		return isAssigned
	})
	return isAssigned
}

// loadSet adds a set with the stored panes that are valid at epoch. It keeps the set if accept, which runs under o.mutex, returns true.
func (o *owner) loadSet(ctx context.Context, epoch topology.Epoch, source Source, panes matrix.Steps, accept func(*tileSet) bool) {
	s, d := o.service, o.service.getDescriptor(source.Summary)
	batch := fanout.Evaluation{Epoch: epoch, HedgeDelay: fanout.ReadHedgeDelay}
	addRequest(&batch, d, operator.Request{Steps: panes.Slice(0, 0), MaxBytes: fanout.DefaultMaxBytes}, topology.Epoch{})
	outcome := s.Evaluate(ctx, batch)
	if outcome.Results[0].Err != nil {
		return
	}
	validity, history := getValidity(outcome.Bounds, d), source.GetGrid().NewHistory(fanout.GetSpec(d.summary), panes.Count, epoch)
	var cost time.Duration
	if err := panics.CatchCall(func() {
		cost = o.loadTiles(ctx, history, d, validity, s.store.ListTiles(source.getStoredGrid(), panes))
	}); err != nil {
		s.config.Logger.Warn("Loading stored tiles failed", "summary", d.summary, "err", err)
		return
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	e := o.addEntry(d, source.GetGrid())
	t := e.addSet(history)
	t.setValidity(validity)
	t.publishState(nil)
	if len(t.panes) == 0 || !accept(t) {
		t.remove()
		return
	}
	e.tier, e.costs.Fills = max(e.tier, getCostTier(cost)), max(e.costs.Fills, cost)
	o.markAge(e, epoch.Watermark-panes.Start, time.Now())
	syncutil.Signal(o.wake)
}

// loadTiles adds the valid panes of the newest tiles to history, up to the size of one scan. It returns the cost of those tiles.
func (o *owner) loadTiles(ctx context.Context, history *cell.History, d *descriptor, validity Validity, tiles []tilestore.Tile) (cost time.Duration) {
	epoch, memory := history.Epoch(), o.service.NewReservation(ctx)
	defer memory.Close()
	var loadedBytes int64
	for _, tile := range slices.Backward(tiles) {
		var table *cell.Table
		o.service.store.Read(tile, func(payload []byte) {
			decoder := wire.NewDecoder(payload)
			if table = cell.DecodeTable(decoder); decoder.Finish() != nil {
				table = nil
			}
		})
		if table == nil || table.Steps() != tile.Steps {
			continue
		}
		if memory.Grow(int64(table.Bytes())) != nil {
			break
		}
		history.Load(table, epoch.Number)
		isValid := func(minTime, maxTime int64) bool {
			return maxTime <= getSettledTime(epoch, d) && validity.confirms(tile.Epoch, epoch.Number, minTime, maxTime)
		}
		if !isValid(tile.Steps.Start, tile.Steps.End()) {
			history.Rebase(epoch, func(time int64) bool {
				return time < tile.Steps.Start || time > tile.Steps.End() || isValid(time, time)
			})
		}
		if cost, loadedBytes = cost+tile.Cost, loadedBytes+int64(table.Bytes()); loadedBytes > o.getFillBytes() || ctx.Err() != nil {
			break
		}
	}
	return cost
}

// isOwnerless reports that all reads are rebuilt.
func (s *Service) isOwnerless() bool {
	routing := s.routing.Load()
	return routing != initialRouting && len(routing.Owners) == 0
}

// CountStoredPanes returns how many of the retained panes the tile store has. Some may be outdated.
func (s *Service) CountStoredPanes(placement Placement) (count int) {
	if s.store == nil {
		return 0
	}
	s.owner.mutex.Lock()
	watermark := s.owner.newestEpoch.Watermark
	s.owner.mutex.Unlock()
	panes := placement.GetGrid().GetPanes(watermark-int64(placement.RetainedPanes)*placement.PaneWidth+1, watermark)
	for _, tile := range s.store.ListTiles(placement.getStoredGrid(), panes) {
		count += panes.CountThrough(tile.Steps.End()) - panes.CountThrough(tile.Steps.Start-1)
	}
	return count
}
