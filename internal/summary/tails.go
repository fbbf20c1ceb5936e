package summary

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"

	"panedb/internal/fanout"
	"panedb/internal/matrix"
	"panedb/internal/syncutil"
	"panedb/internal/tilestore"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// The live tail of a planned summary is stored as one snapshot, on its owner only. After a restart it
// catches up like any set that is behind.

func isTail(tile tilestore.Tile) bool { return tile.Index == tilestore.TailIndex }

// saveTails stores the tails of the plan, most valuable first. It deletes those of sources that have left memory.
func (o *owner) saveTails(ctx context.Context) {
	if !syncutil.IsClosed(o.isLoaded) {
		return
	}
	o.mutex.Lock()
	planned, entries := slices.Clone(o.planned), slices.Collect(maps.Values(o.entries))
	o.mutex.Unlock()
	store, isInMemory := o.service.store, map[tilestore.Grid]bool{}
	for _, e := range entries {
		isInMemory[e.getSource().getStoredGrid()] = true
	}
	store.Remove(store.SelectTiles(func(tile tilestore.Tile) bool { return isTail(tile) && !isInMemory[tile.Grid] })...)
	for _, e := range planned {
		if ctx.Err() != nil || !store.HasSpace() {
			return
		}
		tail, isTaken := o.takeSnapshot(e, func(set *exportedSet) matrix.Steps {
			run := set.newestRun
			return run.Slice(max(run.CountThrough(getSettledTime(set.header.epoch, e.descriptor))-minStoredPanes, 0), run.Count)
		})
		if isTaken {
			var encoder wire.Encoder
			tail.encode(&encoder)
			key := tilestore.Key{Grid: e.getSource().getStoredGrid(), Index: tilestore.TailIndex}
			store.Write(tilestore.Tile{Key: key, Steps: tail.table.Steps(), Epoch: tail.epoch.Number, Cost: tail.fillCost}, encoder.Bytes)
		}
	}
}

// loadTails restores the tails among the tiles that the store had at its start. It deletes all tiles from
// epochs that the cluster has not reached, because those numbers may be given to other epochs.
func (o *owner) loadTails(ctx context.Context, tiles []tilestore.Tile) {
	defer close(o.isLoaded)
	var loadedBytes atomic.Int64
	syncutil.RunParallel(len(tiles), fanout.MaxConcurrentMerges, func(i int) {
		switch newest := o.waitNewestEpoch(ctx); {
		case ctx.Err() != nil:
		case tiles[i].Epoch > newest.Number:
			o.service.store.Remove(tiles[i])
		case isTail(tiles[i]) && loadedBytes.Load() < o.service.config.SummaryMemory:
			decoder := wire.NewDecoder(o.service.store.Read(tiles[i]))
			if tail := decodeSnapshot(decoder); decoder.Finish() == nil {
				loadedBytes.Add(o.restoreSet(tail))
			}
		}
	})
}

// waitLoaded waits for loadTails, which needs to know an epoch.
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
