package operator

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"panedb/internal/matrix"
	"panedb/internal/operator/window"
	"panedb/internal/store"
	"panedb/internal/topology"
)

const (
	// lookaheadPaneCount is the number of pane closes that one scan of the whole windows
	// serves. Memory grows with it; journal/operator-lookahead.md has the figures.
	lookaheadPaneCount = 8
	lookaheadSpan      = (lookaheadPaneCount - 1) * topology.PaneWidth
	// maxShardLookaheads bounds the lookaheads of one shard.
	maxShardLookaheads = 8
	// maxIdleRestarts is the number of scans after which a series that no request selects is dropped.
	maxIdleRestarts = 3
	// lookaheadIdleTimeout is how long an unused lookahead is kept. Its partition has
	// probably moved to another node, or its summaries have been dropped.
	lookaheadIdleTimeout = 3 * time.Duration(topology.PaneWidth) * time.Millisecond
)

// cachedLookahead is a window.Lookahead over the series of one source in one shard that
// any request has selected lately.
//
// From checkedCutoff on, a recorded row holds the same samples at every epoch from that
// of its recording to checkedEpoch. A later epoch first invalidates the rows with late
// samples, and only a reader at checkedEpoch modifies the lookahead.
type cachedLookahead struct {
	*window.Lookahead
	source sourceKey
	// ids is in the order of the shard. idleRestarts counts, for each, the restarts since it was requested.
	ids          []store.SeriesID
	idleRestarts []uint8
	checkedEpoch topology.Epoch
	// checkedCutoff is the retention cutoff of checkedEpoch. LateChanges omits older samples.
	checkedCutoff int64
	// generation is its Reader.HistoryGeneration. LateChanges omits imports and deletions.
	generation uint64
	// extensions lists the epochs that have added samples since the last restart.
	extensions []extension
	// lastUses maps each width to the last window end that was requested.
	lastUses map[int64]int64
	lastUsed time.Time
	bytes    int64
}

// extension says that the samples after a time were read at an epoch.
type extension struct {
	epoch uint64
	after int64
}

// lateChangeCache reads each list of late changes once per call.
type lateChangeCache struct {
	mutex sync.Mutex
	lists map[lateChangeKey]func() ([]store.LateChange, error)
}

type lateChangeKey struct {
	reader *store.Reader
	from   topology.Epoch
}

func (c *lateChangeCache) listChanges(reader *store.Reader, from topology.Epoch) ([]store.LateChange, error) {
	key := lateChangeKey{reader, from}
	c.mutex.Lock()
	read := c.lists[key]
	if read == nil {
		if read = sync.OnceValues(func() ([]store.LateChange, error) { return reader.LateChanges(from) }); c.lists == nil {
			c.lists = map[lateChangeKey]func() ([]store.LateChange, error){}
		}
		c.lists[key] = read
	}
	c.mutex.Unlock()
	return read()
}

// lookaheadScanner is the part of a scanner that evaluates columns at a pane close.
// It is used only while it holds the lock of a cached shard.
type lookaheadScanner struct {
	call  *call
	shard *shard // nil if the shard is not cached
	// mayCreate is unit.isRepeated.
	mayCreate bool
	work      *workCounter

	// The remaining fields describe one evaluation. ends are the ends of the windows.
	reader  *store.Reader
	ends    matrix.Steps
	columns []window.Column
	// rows has the row in the lookahead of each requested series.
	rows     []int32
	missing  []window.RowRange
	recorder window.Recorder
	replayer window.Replayer
}

// evaluateColumns evaluates columns of one kind over ids, as far as a
// lookahead can. It returns the rows that are left to scan.
func (l *lookaheadScanner) evaluateColumns(reader *store.Reader, source sourceKey, ids []store.SeriesID, columns []*columnScan, steps matrix.Steps) ([]window.RowRange, error) {
	spec := columns[0].kernel.GetSpec()
	l.reader, l.ends, l.columns = reader, steps, l.columns[:0]
	l.ends.Start -= spec.Offset
	defer func() { l.reader = nil }()
	for _, c := range columns {
		l.columns = append(l.columns, window.Column{Spec: c.kernel.GetSpec(), Points: c.points.Values, Lows: c.residuals.Low})
	}
	cached, err := l.prepareLookahead(spec.GetLookaheadKind(), source, ids)
	if cached == nil {
		l.missing = append(l.missing[:0], window.RowRange{To: len(ids)})
	} else {
		cached.lastUsed = time.Now()
		l.missing = l.replayer.Evaluate(cached.Lookahead, l.rows, reader.Epoch().Number, l.ends, l.columns, l.missing[:0])
		l.work.addPoints(len(columns)*steps.Count, float64(len(ids)*replayWeight+min(cached.CountRuns(), len(ids))*replayRunWeight))
	}
	l.work.addScan(l.recorder.TakeScanSize())
	return l.missing, err
}

// canServe reports whether lookaheads may evaluate steps, which read samples.
func (l *lookaheadScanner) canServe(reader *store.Reader, steps matrix.Steps, samples timeRange) bool {
	return l.shard != nil && steps.End()-steps.Start <= lookaheadSpan &&
		samples.maxTime <= reader.Epoch().Watermark && samples.minTime >= reader.RetentionCutoff()
}

// prepareLookahead returns a lookahead that covers ids, l.ends and l.columns, or nil. It sets l.rows.
func (l *lookaheadScanner) prepareLookahead(kind window.LookaheadKind, source sourceKey, ids []store.SeriesID) (*cachedLookahead, error) {
	index := slices.IndexFunc(l.shard.lookaheads, func(cached *cachedLookahead) bool { return cached.GetKind() == kind && cached.source == source })
	if index < 0 {
		return l.createLookahead(kind, source, ids)
	}
	cached := l.shard.lookaheads[index]
	through, lastEnd := cached.GetRange()
	isCovered := l.findRows(cached, ids) && !slices.ContainsFunc(l.columns, func(c window.Column) bool { return !cached.HasWidth(c.Spec.Width) })
	switch epoch := l.reader.Epoch().Number; {
	case l.ends.Start < lastEnd-2*lookaheadSpan:
		return nil, nil
	case epoch < cached.checkedEpoch.Number:
		isNewer := func(added extension) bool { return added.epoch > epoch && added.after < l.ends.End() }
		readsExpired := func(c window.Column) bool { return l.ends.Start-c.Spec.Width+1 < cached.checkedCutoff }
		if !isCovered || cached.generation != l.reader.HistoryGeneration() || l.ends.End() > through || slices.ContainsFunc(cached.extensions, isNewer) || slices.ContainsFunc(l.columns, readsExpired) {
			return nil, nil
		}
		return cached, nil
	}
	// An update that fails, or panics, leaves the lookahead out of the shard.
	l.shard.lookaheads = slices.Delete(l.shard.lookaheads, index, index+1)
	l.call.cache.lookaheadBytes.Add(-cached.bytes)
	l.markWidthsUsed(cached)
	switch isExpired := l.ends.End() > lastEnd; {
	case (isExpired || !isCovered) && l.isCacheFull():
		return nil, nil
	case isExpired:
		for row := range cached.idleRestarts {
			cached.idleRestarts[row]++
		}
		l.restartLookahead(cached, ids, l.ends.Start+lookaheadSpan)
	case !isCovered || cached.generation != l.reader.HistoryGeneration() || !l.invalidateLateRows(cached):
		l.restartLookahead(cached, ids, lastEnd)
	case l.ends.End() > through:
		cached.extensions = append(cached.extensions, extension{l.reader.Epoch().Number, through})
	}
	return l.updateLookahead(cached)
}

// findRows sets l.rows and marks them as used. It reports whether cached has all of ids.
func (l *lookaheadScanner) findRows(cached *cachedLookahead, ids []store.SeriesID) bool {
	l.rows = l.rows[:0]
	for row, id := range cached.ids {
		if len(l.rows) < len(ids) && id == ids[len(l.rows)] {
			l.rows, cached.idleRestarts[row] = append(l.rows, int32(row)), 0
		}
	}
	return len(l.rows) == len(ids)
}

// createLookahead returns nil if there is no room, or if it would probably not be used again.
func (l *lookaheadScanner) createLookahead(kind window.LookaheadKind, source sourceKey, ids []store.SeriesID) (*cachedLookahead, error) {
	if !l.mayCreate || len(l.shard.lookaheads) >= maxShardLookaheads || l.isCacheFull() {
		return nil, nil
	}
	cached := &cachedLookahead{Lookahead: window.NewLookahead(kind, 0), source: source, lastUses: map[int64]int64{}}
	l.markWidthsUsed(cached)
	// A random first length spreads the later scans evenly over the panes.
	l.restartLookahead(cached, ids, max(l.ends.End(), l.ends.Start+rand.Int64N(lookaheadPaneCount)*topology.PaneWidth))
	return l.updateLookahead(cached)
}

// replaceSeries adds ids to the series of cached, and removes those that have been idle.
func (l *lookaheadScanner) replaceSeries(cached *cachedLookahead, ids []store.SeriesID) {
	oldIDs, oldCounts := cached.ids, cached.idleRestarts
	cached.ids, cached.idleRestarts = nil, nil
	for _, id := range l.shard.ids {
		idleCount := uint8(maxIdleRestarts)
		if len(oldIDs) > 0 && oldIDs[0] == id {
			idleCount, oldIDs, oldCounts = oldCounts[0], oldIDs[1:], oldCounts[1:]
		}
		if len(ids) > 0 && ids[0] == id {
			idleCount, ids = 0, ids[1:]
		}
		if idleCount < maxIdleRestarts {
			cached.ids, cached.idleRestarts = append(cached.ids, id), append(cached.idleRestarts, idleCount)
		}
	}
	if len(cached.ids) == len(l.shard.ids) {
		cached.ids = l.shard.ids
	}
	cached.Lookahead = window.NewLookahead(cached.GetKind(), len(cached.ids))
}

func (l *lookaheadScanner) isCacheFull() bool {
	return l.call.cache.lookaheadBytes.Load() >= l.call.config.LookaheadBytes
}

func (l *lookaheadScanner) markWidthsUsed(cached *cachedLookahead) {
	for _, c := range l.columns {
		cached.lastUses[c.Spec.Width] = l.ends.End()
	}
}

// restartLookahead keeps the series and widths that any request has used lately, because
// summaries with wide panes skip most pane closes.
func (l *lookaheadScanner) restartLookahead(cached *cachedLookahead, ids []store.SeriesID, lastEnd int64) {
	if !l.findRows(cached, ids) || slices.Max(cached.idleRestarts) >= maxIdleRestarts {
		l.replaceSeries(cached, ids)
		l.findRows(cached, ids)
	}
	maps.DeleteFunc(cached.lastUses, func(_, lastUse int64) bool { return lastUse < l.ends.Start-idleTimeout.Milliseconds() })
	cached.Restart(slices.Collect(maps.Keys(cached.lastUses)), lastEnd)
	cached.extensions = cached.extensions[:0]
}

// updateLookahead adds cached to the shard, unless that fails.
func (l *lookaheadScanner) updateLookahead(cached *cachedLookahead) (*cachedLookahead, error) {
	if err := l.recorder.Update(cached.Lookahead, l.reader, cached.ids, l.ends.Start, l.ends.End()); err != nil {
		return nil, err
	}
	const fixedBytes = 512
	cached.checkedEpoch, cached.checkedCutoff, cached.generation = l.reader.Epoch(), l.reader.RetentionCutoff(), l.reader.HistoryGeneration()
	cached.bytes = int64(fixedBytes + cached.Bytes() + 5*len(cached.ids))
	l.shard.lookaheads = append(l.shard.lookaheads, cached)
	l.call.cache.lookaheadBytes.Add(cached.bytes)
	return cached, nil
}

// invalidateLateRows marks the rows that have changed since cached.checkedEpoch, and
// reports whether it could.
func (l *lookaheadScanner) invalidateLateRows(cached *cachedLookahead) bool {
	if l.reader.Epoch().Number == cached.checkedEpoch.Number {
		return true
	}
	changes, err := l.call.lateChanges.listChanges(l.reader, cached.checkedEpoch)
	if err != nil {
		return false
	}
	through, _ := cached.GetRange()
	// No series in [unchangedFrom, unchangedTo) has a change. The ids mostly ascend.
	var unchangedFrom, unchangedTo store.SeriesID
	for row, id := range cached.ids {
		if id >= unchangedFrom && id < unchangedTo {
			continue
		}
		index, found := slices.BinarySearchFunc(changes, id, func(change store.LateChange, id store.SeriesID) int { return cmp.Compare(change.ID, id) })
		if found && changes[index].MinTime <= through {
			cached.Invalidate(row)
		}
		if unchangedFrom, unchangedTo = 0, store.NoSeries; index > 0 {
			unchangedFrom = changes[index-1].ID + 1
		}
		if index < len(changes) {
			unchangedTo = changes[index].ID
		}
	}
	return true
}
