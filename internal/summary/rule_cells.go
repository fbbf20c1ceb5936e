package summary

import (
	"context"
	"sync"
	"time"

	"panedb/internal/cell"
	"panedb/internal/fanout"
	"panedb/internal/matrix"
	"panedb/internal/operator"
	"panedb/internal/topology"
	"panedb/internal/work"
)

// A late sample changes a few rows of a rule, and those are rebuilt. That is wasteful in two cases: a large group has some late
// sample at nearly every epoch, and a rule of few series searches the index of every partition for them. The node that evaluates
// such a rule keeps its recent cells, and corrects them in the rule's own fan-out, from one list of late samples for each metric.
// They are not an owner's tiles, so that no page waits for a dashboard.
const (
	// ruleCellsDivisor gives the share of the budget for all ruleCells.
	ruleCellsDivisor = 64
	// Cells are kept once a revision has scanned minRevisedSeries, and minSeriesPerGroup for each of its rows.
	minRevisedSeries, minSeriesPerGroup = 256, 16
	// They are also kept once its searches of the index have cost more than the rest of it, and minSearchCost,
	// and searchCostPerRow for each row of the whole summary.
	minSearchCost, searchCostPerRow = 500 * time.Microsecond, 10 * time.Microsecond
)

// ruleCells is the cells of one summary for the last topology.MaxLateness.
type ruleCells struct {
	// mutex is held by the batch that advances and reads history, which is nil before the first.
	mutex   sync.Mutex
	history *cell.History
}

// cellsUse is the reads of one batch that a ruleCells serves.
type cellsUse struct {
	*ruleCells
	reads []*activeRead
}

func (r *activeRead) getCellsKey() Key { return Key{r.fingerprint, cell.GetGrid(r.Steps)} }

// getKeptPanes returns the panes of the read's ruleCells, and whether they include its steps.
func (r *activeRead) getKeptPanes() (panes matrix.Steps, isCovered bool) {
	panes = cell.GetPanes(r.epoch.Watermark-topology.MaxLateness-r.Steps.Interval, r.epoch.Watermark, r.Steps.Interval)
	return panes, r.options.Recurring && r.Steps.Interval%1000 == 0 && cell.IsAligned(r.Steps, r.Steps.Interval) && r.Steps.Start >= panes.Start && r.Steps.End() <= panes.End()
}

// hasScannedLargeGroups is false for the rows of an instance, which are rebuilt from that instance alone.
func (r *activeRead) hasScannedLargeGroups(partitionLabel string) bool {
	isPerInstance := r.summary.Merge == cell.Rows || r.Keys != nil && r.Keys.Name == partitionLabel
	return !isPerInstance && r.counts[work.SeriesScanned] >= max(minRevisedSeries, minSeriesPerGroup*int64(r.result.Matrix.RowCount()))
}

// hasMostlySearched is false until a rule has read a whole step of the summary.
func (r *activeRead) hasMostlySearched() bool {
	searchCost, rowCount := work.Counts{work.IndexSearches: r.counts[work.IndexSearches]}.GetCost(), r.ruleRowCount.Load()
	return rowCount != nil && searchCost >= max(r.counts.GetCost()/2, minSearchCost, time.Duration(*rowCount)*searchCostPerRow)
}

// priceRebuild decides, from the work of a rule's rebuilds, whether the later reads of a summary use ruleCells.
func (s *Service) priceRebuild(r *activeRead) {
	if !r.IsRevision {
		r.ruleRowCount.Store(new(r.result.Matrix.RowCount()))
		return
	}
	isWorthKeeping := r.hasScannedLargeGroups(s.config.View.Map().PartitionLabel) || r.hasMostlySearched()
	if panes, isCovered := r.getKeptPanes(); isCovered && isWorthKeeping && r.result.MinTime <= panes.Start {
		if _, found := s.ruleCells.Get(r.getCellsKey()); !found {
			s.ruleCells.Put(r.getCellsKey(), &ruleCells{}, 0)
		}
	}
}

// acquireCells returns the locked ruleCells of reads, and the reads that have none.
func (s *Service) acquireCells(reads []*activeRead) (uses []*cellsUse, remaining []*activeRead) {
	byKey := map[Key]*cellsUse{}
	for _, r := range reads {
		_, isCovered := r.getKeptPanes()
		if key := r.getCellsKey(); isCovered && byKey[key] == nil {
			if cells, found := s.ruleCells.Get(key); found && cells.mutex.TryLock() {
				byKey[key] = &cellsUse{ruleCells: cells}
				uses = append(uses, byKey[key])
			}
		}
		if use := byKey[r.getCellsKey()]; isCovered && use != nil {
			use.reads = append(use.reads, r)
		} else {
			remaining = append(remaining, r)
		}
	}
	return uses, remaining
}

// readWithoutOwners answers reads of one epoch from ruleCells, or else by a rebuild.
func (s *Service) readWithoutOwners(ctx context.Context, reads []*activeRead) {
	uses, remaining := s.acquireCells(reads)
	advances := make([]*rebuildRequest, len(uses))
	for i, use := range uses {
		defer use.mutex.Unlock()
		advances[i] = use.newAdvance()
	}
	s.rebuildReads(ctx, remaining, advances...)
	if len(uses) == 0 {
		return
	}
	ctx, remaining = work.WithOrigin(ctx, work.Origin{IsReserved: true}), nil
	for i, result := range s.commitCells(ctx, uses, advances) {
		remaining = append(remaining, s.serveCells(uses[i], result, advances[i].bounds)...)
	}
	s.rebuildReads(ctx, remaining)
}

// newAdvance returns the request that brings the cells to the epoch of the reads.
func (u *cellsUse) newAdvance() *rebuildRequest {
	r := u.reads[0]
	advance := &rebuildRequest{descriptor: r.descriptor, epoch: r.epoch, origin: work.Origin{IsReserved: true}}
	advance.request = operator.Request{MayReportStale: true, MaxBytes: fanout.GetTableLimit(r.options.MaxBytes)}
	if u.history == nil {
		advance.request.Steps, _ = r.getKeptPanes()
	} else if previous := u.history.Epoch(); previous.Number < r.epoch.Number {
		advance.previous, advance.request.Recurring = previous, true
		advance.request.CorrectionSteps, advance.request.Steps = u.history.SplitSteps(r.epoch, topology.MaxLateness)
	}
	return advance
}

// commitCells applies the results of advances, and returns them with the errors and the work of that.
func (s *Service) commitCells(ctx context.Context, uses []*cellsUse, advances []*rebuildRequest) []operator.Result {
	batch, changes := fanout.Evaluation{Epoch: advances[0].epoch}, fanout.Outcome{Bounds: advances[0].bounds}
	var corrected []*tileSet
	for i, advance := range advances {
		if table := advance.result.Table; uses[i].history == nil && advance.result.Err == nil {
			uses[i].history = cell.NewHistory(table.Spec(), table.Steps().Interval, table.Steps().Count, batch.Epoch)
			uses[i].history.Load(table, batch.Epoch.Number)
		} else if advance.previous.Number != 0 {
			addRequest(&batch, advance.descriptor, advance.request, advance.previous)
			changes.Results, corrected = append(changes.Results, advance.result), append(corrected, &tileSet{entry: &entry{descriptor: advance.descriptor}, history: uses[i].history})
		}
	}
	s.owner.commitChanges(ctx, batch, corrected, changes)
	results := make([]operator.Result, len(advances))
	for i, advance := range advances {
		if results[i] = advance.result; advance.previous.Number != 0 {
			results[i], changes.Results = changes.Results[0], changes.Results[1:]
		}
	}
	return results
}

// serveCells sets the results of the reads of use, given that of its advance. It returns the reads that need a rebuild.
func (s *Service) serveCells(use *cellsUse, advanced operator.Result, bounds fanout.Bounds) []*activeRead {
	key := use.reads[0].getCellsKey()
	use.reads[0].counts.Add(advanced.Work)
	use.reads[0].counts.Add(advanced.CorrectionWork)
	for i, r := range use.reads {
		if fanout.IsTransient(advanced.Err) {
			r.result.Err = advanced.Err
			continue
		} else if advanced.Err == nil {
			r.result.Matrix, _ = use.history.NewView(cell.Projection{}).Read(r.epoch.Number, r.Steps, r.getOutput(), fanout.GetTableLimit(r.options.MaxBytes))
		}
		if r.result.Matrix == nil || r.result.Matrix.Steps.Count < r.Steps.Count {
			s.ruleCells.Remove(key)
			return use.reads[i:]
		}
		r.result.Matrix = r.Keys.SelectRows(r.result.Matrix)
		r.result.Validity = getValidity(bounds, r.descriptor)
	}
	if use.history != nil {
		currentBytes, undoBytes := use.history.Bytes()
		s.ruleCells.Put(key, use.ruleCells, int64(currentBytes+undoBytes))
	}
	return nil
}
