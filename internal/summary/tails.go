package summary

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"panedb/internal/compiler"
	"panedb/internal/fanout"
	"panedb/internal/syncutil"
	"panedb/internal/tilestore"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// The live tail of a summary is stored as one snapshot, on its owner and on the next one. After a restart or a
// takeover it catches up like any set that is behind. The tails of a Shard share a tilestore.Grid.

// SaveTails stores the tails of the live summaries that isSelected accepts, the plan's first, and
// copies them to TileLocation.Peer. It returns the number of their newest epoch.
func (s *Service) SaveTails(ctx context.Context, isSelected func(compiler.Summary) bool) (epochNumber uint64) {
	o := s.owner
	if s.store == nil || !syncutil.IsClosed(o.isLoaded) {
		return 0
	}
	o.mutex.Lock()
	unplanned := slices.DeleteFunc(slices.Collect(maps.Values(o.entries)), func(e *entry) bool { return !e.isInUse || e.retainedPanes > 0 })
	entries, watermark := slices.Concat(o.planned, unplanned), o.newestEpoch.Watermark
	o.mutex.Unlock()
	s.store.RemoveOldSnapshots(watermark)
	for _, e := range entries {
		if ctx.Err() != nil || !s.store.HasSpace() || !isSelected(e.summary) {
			continue
		}
		tail, payload := o.encodeTail(e)
		if payload == nil {
			continue
		}
		grid, source := s.getTailGrid(e.descriptor), e.getSource().getStoredGrid()
		tile := grid.NewSnapshot(xxh3.HashSeed(source.Node[:], uint64(source.Interval<<32^source.Phase)), watermark, tail.epoch.Number, tail.fillCost)
		o.noteTail(tile)
		s.store.Write(tile, payload)
		s.store.Replicate(grid, tile.Steps, s.LocateTiles(e.summary).Peer)
		epochNumber = max(epochNumber, tile.Epoch)
	}
	return epochNumber
}

func (s *Service) getTailGrid(d *descriptor) tilestore.Grid {
	return tilestore.NewSnapshotGrid(tilestore.TailKind, d.summary.Tenant.Hash(), uint64(s.routing.Load().getShard(d)))
}

// noteTail records that memory has had a tail, and so all older ones of its grid.
func (o *owner) noteTail(tile tilestore.Tile) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.tailEpochs[tile.Grid] = max(o.tailEpochs[tile.Grid], tile.Epoch)
}

// listNewTails returns the tails of the last save of grid, unless memory has had them.
func (o *owner) listNewTails(grid tilestore.Grid, watermark int64) []tilestore.Tile {
	tiles := o.service.store.ListTiles(grid, tilestore.GetSnapshotTimes(watermark))
	if len(tiles) == 0 {
		return nil
	}
	newest := slices.MaxFunc(tiles, func(a, b tilestore.Tile) int { return cmp.Compare(a.Epoch, b.Epoch) })
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return slices.DeleteFunc(tiles, func(tile tilestore.Tile) bool {
		return tile.Steps != newest.Steps || newest.Epoch <= o.tailEpochs[grid]
	})
}

// loadTails restores the stored tails of the Shard of d, and reports whether there were any.
func (o *owner) loadTails(ctx context.Context, d *descriptor, watermark int64) bool {
	s, location := o.service, o.service.LocateTiles(d.summary)
	if location.Store == nil {
		return false
	}
	grid, times := s.getTailGrid(d), tilestore.GetSnapshotTimes(watermark)
	if len(s.store.ListTiles(grid, times)) == 0 {
		s.store.Fetch(ctx, location.Peer, times, grid)
	}
	lock := o.loadLocks[uint64(s.routing.Load().getShard(d))%uint64(len(o.loadLocks))]
	if len(o.listNewTails(grid, watermark)) == 0 || lock.Acquire(ctx, 1) != nil {
		return false
	}
	defer lock.Release(1)
	tiles := o.listNewTails(grid, watermark)
	syncutil.RunParallel(len(tiles), fanout.MaxConcurrentMerges, func(i int) {
		if o.liveAccount.GetUsedBytes() >= s.GetTileBudget() {
			return
		}
		s.store.Read(tiles[i], func(payload []byte) {
			decoder := wire.NewDecoder(payload)
			if tail := decodeSnapshot(decoder); decoder.Finish() == nil {
				o.liveAccount.Add(o.restoreSet(tail)) // The next dispatch counts them exactly.
			}
		})
	})
	for _, tile := range tiles {
		o.noteTail(tile)
	}
	return true
}

// RestoreTails makes the stored tails for summaries live, and waits until they have reached epoch. It
// takes one metric at a time, since the publication of an epoch waits for all live tails.
func (s *Service) RestoreTails(ctx context.Context, epoch topology.Epoch, summaries []compiler.Summary) {
	isRestored := map[tilestore.Grid]bool{}
	for _, summary := range summaries {
		d := s.getDescriptor(summary)
		if isRestored[s.getTailGrid(d)] || s.owner.waitLoaded(ctx, epoch) != nil || ctx.Err() != nil {
			continue
		}
		isRestored[s.getTailGrid(d)] = true
		s.owner.loadTails(ctx, d, epoch.Watermark)
		s.owner.mutex.Lock()
		s.owner.activateRestoredSets(d.scanKey)
		s.owner.mutex.Unlock()
		syncutil.Signal(s.owner.wake)
		s.Advance(ctx, epoch)
	}
}

// DropTails frees the memory of the summaries that isMoved accepts.
func (s *Service) DropTails(isMoved func(compiler.Summary) bool) {
	o := s.owner
	o.mutex.Lock()
	entries := slices.Collect(maps.Values(o.entries))
	o.mutex.Unlock()
	entries = slices.DeleteFunc(entries, func(e *entry) bool { return !isMoved(e.summary) })
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, e := range entries {
		e.retainedPanes, e.readAt = 0, e.readAt.Add(-idleTimeout)
	}
	o.planned = slices.DeleteFunc(o.planned, func(e *entry) bool { return e.retainedPanes == 0 })
	syncutil.Signal(o.wake)
}

// removeFutureTiles deletes those of the store's initial tiles that are from epochs that the cluster
// has not reached, because those numbers may be given to other epochs.
func (o *owner) removeFutureTiles(ctx context.Context, tiles []tilestore.Tile) {
	defer close(o.isLoaded)
	if len(tiles) == 0 {
		return
	}
	if newest := o.waitNewestEpoch(ctx); ctx.Err() == nil {
		o.service.store.Remove(slices.DeleteFunc(tiles, func(tile tilestore.Tile) bool { return tile.Epoch <= newest.Number })...)
	}
}

// waitLoaded waits for removeFutureTiles, which needs to know an epoch.
func (o *owner) waitLoaded(ctx context.Context, epoch topology.Epoch) error {
	select {
	case <-o.isLoaded:
		return nil
	default:
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.announceEpoch(epoch, false)
	return o.waitFor(ctx, o.isLoaded)
}

// waitNewestEpoch returns the epoch 0 if ctx ends before one is known.
func (o *owner) waitNewestEpoch(ctx context.Context) topology.Epoch {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for o.newestEpoch.Number == 0 && o.waitFor(ctx, o.dispatched) == nil {
	}
	return o.newestEpoch
}
