package summary

import (
	"context"
	"slices"
	"time"

	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/syncutil"
	"panedb/internal/tilestore"
	"panedb/internal/wire"
)

const (
	// A save is followed by a pause of saveDutyFactor times its duration, within these bounds.
	saveDutyFactor, minSaveInterval, maxSaveInterval = 300, 30 * time.Second, 4 * time.Minute
	// finalSaveTimeout bounds the delay of a shutdown.
	finalSaveTimeout = 5 * time.Second
	// storedByteCost is the work of saving, copying and loading one byte of a set (journal/handover-at-full-size.md).
	storedByteCost = 16 * time.Nanosecond
	// fanOutCost is the part of a scan's cost that its counted work omits.
	fanOutCost = time.Millisecond
)

func (s *Service) runSaveLoop(ctx context.Context) {
	for pause := minSaveInterval; syncutil.Sleep(ctx, pause); {
		s.WaitForSpareCapacity(ctx, maxSaveInterval-pause)
		start := time.Now()
		s.owner.saveSets(ctx)
		pause = min(max(saveDutyFactor*time.Since(start), minSaveInterval), maxSaveInterval)
	}
}

// SaveTiles brings the tile store and its copies on other nodes up to date, unless ctx ends first.
func (s *Service) SaveTiles(ctx context.Context) {
	if s.store != nil {
		s.SaveTails(ctx, s.config.CoreCount, func(summary compiler.Summary) bool { return s.IsLocal(s.FindOwner(summary)) })
		s.owner.saveSets(ctx)
		s.store.Flush(ctx)
	}
}

func (o *owner) saveSets(ctx context.Context) {
	var saves []func(context.Context)
	o.mutex.Lock()
	for t := range o.iterateSets {
		if save := o.prepareSave(t); save != nil {
			saves = append(saves, save)
		}
	}
	o.mutex.Unlock()
	for _, save := range saves {
		save(ctx)
	}
}

// evictSet removes a set, and saves its settled panes in the background. It requires o.mutex.
func (o *owner) evictSet(t *tileSet) {
	if save := o.prepareSave(t); save != nil {
		o.service.store.Schedule(t.bytes, func() { save(o.service.tasks.GetContext()) })
	}
	t.remove()
}

// prepareSave returns nil, or a function that stores the settled panes of t. It requires o.mutex, which that function does not.
func (o *owner) prepareSave(t *tileSet) func(context.Context) {
	var runs []matrix.Steps
	heldCount := 0
	for _, run := range t.panes {
		heldCount += run.Count
		if settled := run.Slice(run.CountThrough(t.validity.MinTime-1), run.CountThrough(getSettledTime(t.epoch, t.descriptor))); settled.Count >= minStoredPanes {
			runs = append(runs, settled)
		}
	}
	if o.service.store == nil || len(runs) == 0 || t.isFilling || t.isSuperseded() {
		return nil
	}
	saved := savedSet{t.getSource(), t.history, t.epoch.Number, t.validity, (t.costs.Fills + t.costs.Panes) / time.Duration(t.costs.PaneCount+heldCount)}
	return func(ctx context.Context) {
		// Cells with few samples each, such as those of single pods, are cheaper to compute again.
		if bytes, _ := saved.history.Bytes(); fanOutCost+saved.paneCost*time.Duration(heldCount) < storedByteCost*time.Duration(bytes) {
			return
		}
		location := o.service.LocateTiles(saved.Summary)
		for i := 0; i < len(runs) && location.Store != nil; i++ {
			saved.writeTiles(ctx, location, runs[i])
		}
	}
}

// savedSet is the published state of a set, whose history may meanwhile reach later epochs.
type savedSet struct {
	Source
	history  *cell.History
	epoch    uint64
	validity Validity
	paneCost time.Duration
}

// writeTiles stores those of the settled panes that no valid tile has.
func (s savedSet) writeTiles(ctx context.Context, location TileLocation, settled matrix.Steps) {
	grid := s.getStoredGrid()
	for _, panes := range tilestore.SplitSteps(settled) {
		isStored := slices.ContainsFunc(location.Store.ListTiles(grid, panes), func(tile tilestore.Tile) bool {
			return tile.Steps.Unite(panes) == tile.Steps && (tile.Epoch > s.epoch || s.validity.confirms(tile.Epoch, s.epoch, panes.Start, panes.End()))
		})
		if isStored || ctx.Err() != nil || !location.Store.HasSpace() {
			continue
		}
		var encoder wire.Encoder
		if epoch := s.history.Epoch().Number; s.history.EncodePanes(&encoder, epoch, panes) {
			location.Store.Write(grid.NewTile(panes, epoch, s.paneCost*time.Duration(panes.Count)), encoder.Bytes)
		}
	}
	location.Store.Replicate(grid, settled, location.Peer)
}
