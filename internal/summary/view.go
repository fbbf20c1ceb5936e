package summary

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/fanout"
	"panedb/internal/matrix"
	"panedb/internal/work"
)

// getOutput adapts the output of a count to the cells of a sum.
func (r *activeRead) getOutput() cell.Output {
	if r.summary.Merge == compiler.MergeCount && r.Output.Function == cell.OutputValue {
		return cell.Output{Function: cell.OutputCount, IsUnordered: r.Output.IsUnordered, DefersLabels: r.Output.DefersLabels}
	}
	return r.Output
}

// readChanges returns how many of the first heldCount steps of r are current, given the Changed rows that it sets.
func (s selectedSet) readChanges(r *activeRead, heldCount int) int {
	if heldCount == 0 {
		return 0
	}
	validCount, changed := s.getView(r.descriptor).ReadChangedRows(r.Held.Epoch, max(r.Held.Epoch, r.Held.NewestEpoch), r.epoch.Number, r.Steps.Slice(0, heldCount), r.getOutput())
	if changed != nil {
		s.applyThreshold(r, changed)
		r.result.Changed = changed
	}
	return validCount
}

// readSteps returns a contiguous part of steps, or nil. Whatever the cells cannot answer, a rebuild answers or refuses.
func (o *owner) readSteps(ctx context.Context, r *activeRead, s selectedSet, steps matrix.Steps) (*matrix.Matrix, error) {
	view := s.getView(r.descriptor)
	_, sourceCount := view.CountGroups()
	if cost := (work.Counts{work.CellsMerged: int64(sourceCount) * int64(steps.Count)}).GetCost(); getCostTier(cost) > 0 {
		ticket, err := o.service.config.Queue.Admit(ctx, cost)
		if err != nil {
			return nil, err
		}
		defer ticket.Release()
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	part, _ := view.Read(r.epoch.Number, steps, r.getOutput(), fanout.GetTableLimit(r.options.MaxBytes))
	if part == nil {
		return nil, nil
	}
	s.applyThreshold(r, part)
	if s.derivation.Threshold != nil {
		part.RemoveEmptyRows()
	}
	return part, nil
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
	cached = &cachedView{view, d.summary, int64(d.summary.MeasureTextBytes() + view.MeasureBytes()), now}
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
