package store

import (
	"slices"
	"time"

	"panedb/internal/changelist"
	"panedb/internal/store/index"
	"panedb/internal/store/runs"
)

// SettledAge is the lateness, in milliseconds, above which a sample counts in Reader.ListChanges.
const SettledAge = int64(10 * time.Minute / time.Millisecond)

// pendingChanges are those since the last barrier.
type pendingChanges struct {
	byMetric map[uint32]*changelist.Change
	// common has those of series that the index no longer has.
	common changelist.List
	// last is the element of byMetric for the series lastID.
	last    *changelist.Change
	lastID  SeriesID
	hasLoss bool
}

// recordChange notes that samples of a series differ from the next epoch on. It reports whether that had to count for every metric.
func (s *Store) recordChange(id SeriesID, minTime, maxTime int64, isRewrite bool) (isCommon bool) {
	p, epoch := &s.writer.changes, s.epochs.getLast().number+1
	change := changelist.Change{FirstEpoch: epoch, LastEpoch: epoch, MinTime: minTime, MaxTime: maxTime, IsRewrite: isRewrite}
	if p.last == nil || id != p.lastID {
		metric, found := s.writer.view.FindMetric(id)
		if !found {
			p.common = p.common.Add(change)
			return true
		}
		if p.byMetric == nil {
			p.byMetric = map[uint32]*changelist.Change{}
		}
		if p.last, p.lastID = p.byMetric[metric], id; p.last == nil {
			p.last = new(change)
			p.byMetric[metric] = p.last
		}
	}
	*p.last = p.last.Unite(change)
	return false
}

func (s *Store) recordChanges(ids runs.List, minTime, maxTime int64, isRewrite bool) {
	defer s.guardFaults(s.writer.view).finish(nil)
	for id := range ids.All {
		if s.recordChange(id, minTime, maxTime, isRewrite) {
			return
		}
	}
}

func (p *pendingChanges) addTo(changes *changelist.Index) {
	changes.Add(p.byMetric)
	for _, change := range p.common {
		changes.AddCommon(change)
	}
}

// commitChanges lists the pending changes, at the barrier with the number next. It requires the mutex.
func (s *Store) commitChanges(next uint64) {
	s.writer.changes.addTo(&s.epochs.changes)
	if s.writer.changes.hasLoss {
		s.epochs.changes.AddCommon(newLoss(s.epochs.getLast().number, next))
	}
	s.writer.changes = pendingChanges{}
}

// newLoss returns the change of InvalidateHistory between the adjacent barriers previous and next.
func newLoss(previous, next uint64) changelist.Change {
	return changelist.Change{FirstEpoch: previous + 1, LastEpoch: next, MinTime: changelist.MinTime, MaxTime: changelist.MaxTime, IsRewrite: true}
}

// hasLoss requires that next exceeds previous+1. No other change then equals that of newLoss.
func (h *epochHistory) hasLoss(previous, next uint64) bool {
	return slices.Contains(h.changes.ListRewrites(), newLoss(previous, next))
}

// InvalidateHistory records a rewrite of all samples at the next barrier, and makes the epochs
// that this barrier skips unreadable. It is a writer method, for a log that may have lost entries.
func (s *Store) InvalidateHistory() { s.writer.changes.hasLoss = true }

// ListChanges returns the changes of a metric up to the Reader's epoch; "" stands for every metric. If none after
// some epoch is a rewrite, a result from that epoch needs only ListLateChanges and retention.
func (r *Reader) ListChanges(metricName string) changelist.List {
	r.store.mutex.Lock()
	defer r.store.mutex.Unlock()
	if metricName == "" {
		return r.store.epochs.changes.ListAll().SelectThrough(r.epoch.Number)
	}
	return r.store.epochs.changes.ListMetric(index.HashMetricName(r.tenant, metricName)).SelectThrough(r.epoch.Number)
}

// HistoryGeneration returns the number of the first epoch that shows every rewrite, of any metric, that this Reader shows, or 0.
func (r *Reader) HistoryGeneration() uint64 {
	return r.rewrites.SelectThrough(r.epoch.Number).GetLastEpoch()
}

// GetRewriteEpoch is HistoryGeneration for one metric.
func (r *Reader) GetRewriteEpoch(metricName string) uint64 {
	if len(r.rewrites) == 0 {
		return 0
	}
	return min(r.HistoryGeneration(), r.ListChanges(metricName).GetRewriteEpoch())
}
