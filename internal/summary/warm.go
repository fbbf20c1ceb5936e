package summary

import (
	"context"
	"slices"
	"time"

	"panedb/internal/fanout"
	"panedb/internal/matrix"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
	"panedb/internal/work"
)

// maxPlanDelay is how long an overload suspends the scans of the plan. That exceeds a usual cold start, whose
// reads compute what they need. A longer overload may last until the plan's shared summaries are warm.
const maxPlanDelay = 90 * time.Second

// The functions from here to runPlannedFills require o.mutex.

// findMissingPanes returns the newest run of retained panes that no set of an entry will cover.
func (o *owner) findMissingPanes(e *entry) matrix.Steps {
	epoch := o.newestEpoch
	panes := e.GetPanes(max(epoch.Watermark-e.getRetainedAge()+1, e.minTime), epoch.Watermark)
	for retainedCount := panes.Count; ; {
		start, end := 0, panes.Count
		for _, t := range e.sets {
			if from, to := t.findCovered(epoch, panes, 0); to == panes.Count && !t.isSuperseded() {
				end = min(end, from)
			} else if !t.isSuperseded() {
				start = max(start, to)
			}
		}
		if end == panes.Count {
			// A set gains these within a minute, and with its windows a scan of them costs nearly as much as one of all.
			if int64(end)*e.PaneWidth <= time.Minute.Milliseconds() && end < retainedCount && panes.End() <= getSettledTime(epoch, e.descriptor) {
				start = end
			}
			return panes.Slice(start, end)
		}
		panes.Count = end
	}
}

// startPlannedFills computes the missing panes of the plan, most valuable first. Reads
// compute what they lack themselves, so these scans give way to theirs.
func (o *owner) startPlannedFills() {
	if !o.isOverloaded() {
		o.unloadedAt = time.Now()
	} else if !o.isPlanOverdue() {
		return
	}
	if o.isFillingPlan || o.newestEpoch.Number == 0 {
		return
	}
	var due []*fill
	for _, e := range o.planned {
		if !e.isFilling() && o.getState(e) == StateWarming {
			due = append(due, &fill{source: e.descriptor, entry: e, panes: o.findMissingPanes(e), maxBytes: o.service.config.SummaryMemory + fanout.DefaultMaxBytes})
		}
	}
	if len(due) == 0 {
		return
	}
	epoch, scanKey := o.newestEpoch, due[0].entry.scanKey
	fills := uniteFills(slices.DeleteFunc(due, func(f *fill) bool { return f.entry.scanKey != scanKey }))
	if o.startPlannedLoads(epoch, fills) {
		return
	}
	for _, f := range fills {
		f.entry.hasSearchedStore = false
		f.createSet(epoch)
	}
	o.isFillingPlan = o.service.tasks.Start(func(ctx context.Context) { o.runPlannedFills(ctx, epoch, fills) })
}

func (o *owner) isPlanOverdue() bool { return time.Since(o.unloadedAt) > maxPlanDelay }

// startPlannedLoads reports whether the tile store has panes of fills. It then loads those, once before each scan.
func (o *owner) startPlannedLoads(epoch topology.Epoch, fills []*fill) bool {
	stored := slices.DeleteFunc(slices.Clone(fills), func(f *fill) bool {
		return o.service.store == nil || f.entry.hasSearchedStore || len(o.service.store.ListTiles(f.entry.getSource().getStoredGrid(), f.panes)) == 0
	})
	for _, f := range stored {
		f.entry.hasSearchedStore = true
	}
	o.isFillingPlan = len(stored) > 0 && o.service.tasks.Start(func(ctx context.Context) {
		for _, f := range stored {
			o.loadSet(ctx, epoch, f.entry.getSource(), f.panes, func(*tileSet) bool { return true })
		}
		o.finishPlannedFills()
	})
	return o.isFillingPlan
}

// runPlannedFills acquires o.mutex.
func (o *owner) runPlannedFills(ctx context.Context, epoch topology.Epoch, fills []*fill) {
	var totalCost time.Duration
	for _, f := range fills {
		totalCost += o.estimateFill(ctx, epoch, f)
		o.mutex.Lock()
		f.entry.tier = max(f.entry.tier, f.tier)
		o.mutex.Unlock()
	}
	start := time.Now()
	o.computeFills(work.WithOrigin(ctx, work.Origin{IsReserved: o.isShortScan(totalCost)}), epoch, fills, nil)
	// These scans take at most half of the time, until they are overdue.
	pause := time.Since(start)
	o.mutex.Lock()
	if o.isPlanOverdue() {
		pause = 0
	}
	if len(fills[0].set.panes) == 0 && fills[0].entry.failure == nil { // It is due again.
		pause = max(pause, time.Second)
	}
	o.mutex.Unlock()
	syncutil.Sleep(ctx, pause)
	o.finishPlannedFills()
}

func (o *owner) finishPlannedFills() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.isFillingPlan = false
	syncutil.Signal(o.wake)
}
