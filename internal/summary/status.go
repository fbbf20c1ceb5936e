package summary

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"panedb/internal/cell"
	"panedb/internal/operator"
)

// State is the state of a Source on its owner.
type State string

// The states of a Source.
const (
	// StateCached means that the summary is not in the Plan. Only reads add panes to its tiles, which may be evicted.
	StateCached State = "cached"
	// StateWarming means that the summary does not cover its retained panes yet.
	StateWarming State = "warming"
	// StateWarm means that the summary covers its retained panes and advances at every epoch.
	StateWarm State = "warm"
	// StateInUse means that the summary is not in the Plan, and advances for as long as it is read and memory is free.
	StateInUse State = "in-use"
	// StateDemoted means that the owner dropped the summary because its
	// evaluation failed or it exceeded the memory budget.
	StateDemoted State = "demoted"
)

// Costs is the cumulative counted work for one Source, on all nodes.
type Costs struct {
	// PaneCount counts the panes of the live tail. Panes is their cost, without that of the
	// FirstPaneCount panes of the first advance, which also binds the series and so counts among Fills.
	PaneCount, FirstPaneCount int
	Panes                     time.Duration
	// Corrections is the cost of late samples, and Fills that of missing tiles and of catching up.
	Corrections, Fills time.Duration
}

func (c *Costs) addAdvance(request operator.Request, result operator.Result) {
	if !request.Recurring {
		c.Fills += result.Work.GetCost() + result.CorrectionWork.GetCost()
		return
	}
	if c.PaneCount == 0 {
		c.FirstPaneCount = request.Steps.Count
		c.Fills += result.Work.GetCost()
	} else {
		c.Panes += result.Work.GetCost()
	}
	c.PaneCount += request.Steps.Count
	c.Corrections += result.CorrectionWork.GetCost()
}

// Status describes one Source on its owner.
type Status struct {
	// Placement has no retained panes unless the summary is in the Plan.
	Placement Placement
	Shard     Shard
	State     State
	// DemotionReason is the error text for StateDemoted.
	DemotionReason string
	// Epoch is the number of the newest epoch that the tiles reflect.
	Epoch uint64
	// Bytes is the size of HeldPanes panes of GroupCount groups.
	// CellBytes is the part that grows with the panes.
	Bytes, CellBytes      int64
	HeldPanes, GroupCount int
	Costs                 Costs
}

// getState requires o.mutex.
func (o *owner) getState(e *entry) State {
	switch {
	case e.failure != nil:
		return StateDemoted
	case e.isInUse && e.retainedPanes == 0:
		return StateInUse
	case e.retainedPanes == 0:
		return StateCached
	case e.isFilling() || o.findMissingPanes(e).Count > 0:
		return StateWarming
	}
	return StateWarm
}

// ListStatuses describes the sources on this node, oldest first.
func (s *Service) ListStatuses() []Status {
	statuses, histories := s.owner.listStatuses()
	// A history may be locked for a long load, so o.mutex is not held.
	for i, history := range histories {
		statuses[i].CellBytes = min(int64(history.MeasureSize().Cells), statuses[i].Bytes)
	}
	return statuses
}

// listStatuses also returns, by the index of its status, the largest history of each source.
func (o *owner) listStatuses() (statuses []Status, histories map[int]*cell.History) {
	s, histories := o.service, map[int]*cell.History{}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, e := range slices.SortedFunc(maps.Values(o.entries), func(a, b *entry) int { return cmp.Compare(a.sequence, b.sequence) }) {
		status := Status{Placement: Placement{e.getSource(), e.retainedPanes}, Shard: s.routing.Load().getShard(e.descriptor), State: o.getState(e), Costs: e.costs}
		if e.failure != nil {
			status.DemotionReason = e.failure.Error()
		}
		if len(e.sets) > 0 {
			largest := slices.MaxFunc(e.sets, func(a, b *tileSet) int { return cmp.Compare(a.bytes, b.bytes) })
			status.Epoch, status.Bytes, status.GroupCount = largest.epoch.Number, largest.bytes, largest.groupCount
			histories[len(statuses)] = largest.history
			for _, run := range largest.panes {
				status.HeldPanes += run.Count
			}
		}
		statuses = append(statuses, status)
	}
	return statuses, histories
}
