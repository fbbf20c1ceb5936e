package operator

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"panedb/internal/matrix"
	"panedb/internal/operator/window"
	"panedb/internal/store"
	"panedb/internal/store/runs"
	"panedb/internal/topology"
)

const (
	// minLookaheadSpan is the least time from the first to the last pane close that one recording serves.
	minLookaheadSpan = 7 * topology.PaneWidth
	// maxLookaheadDelay is how far a request may be behind the newest one and still be served.
	maxLookaheadDelay = 12 * topology.PaneWidth
	// maxShardLookaheads bounds the lookaheads of one shard.
	maxShardLookaheads = 16
	// maxIdleRestarts is the number of recordings after which a series that no request selects is dropped.
	maxIdleRestarts = 3
	// lookaheadIdleTimeout is how long an unused lookahead of short windows is kept. Its
	// partition has probably moved to another node, or its summaries have been dropped.
	lookaheadIdleTimeout = 3 * time.Duration(topology.PaneWidth) * time.Millisecond
)

// cachedLookahead is a window.Lookahead over the series of one source in one shard that
// any request has selected lately.
//
// From checkedCutoff on, a recorded row holds the samples of checkedEpoch. A later epoch first
// invalidates the rows with late samples. An earlier one scans those, and modifies no row.
type cachedLookahead struct {
	window.Lookahead
	source sourceKey
	// missedCount counts the series that were scanned since the last restart, for lack of a width or a window end.
	missedCount int
	// ids is in the order of the shard or, if isInherited is set, of its predecessor.
	// idleRestarts counts, for each, the restarts since it was requested.
	ids          []store.SeriesID
	idleRestarts []uint8
	isInherited  bool
	// needsRestart says that a request at an older epoch, which cannot restart it, has missed
	// a width or a window end. lacksSeries says that it has missed a series.
	needsRestart, lacksSeries bool
	checkedEpoch              topology.Epoch
	// checkedCutoff is the retention cutoff of checkedEpoch. ListLateChanges omits older samples.
	checkedCutoff int64
	// generation is its Reader.GetRewriteEpoch. ListLateChanges omits imports and deletions.
	generation uint64
	// widthUses has, for each width, the last window end that was requested.
	widthUses []widthUse
	// newestEnd is the last window end of any request. delays has the greatest distance
	// of a request from it, since the last restart and in the period before.
	newestEnd int64
	delays    [2]int64
	lastUsed  time.Time
	bytes     int64
}

type widthUse struct{ width, lastEnd int64 }

// getSpan returns the time from the first to the last pane close that a recording serves. The time per pane
// falls with it and the memory grows, so their weighted sum is least at the square root of the cost of a
// recording over the memory per pane. journal/operator-recurring.md has the figures.
func (c *cachedLookahead) getSpan() int64 {
	// Locating a series costs as much as decoding fixedCost milliseconds of it, and the edges of a long window at most maxCost.
	const fixedCost, maxCost, weight = 25 * 60_000, 5 * 3600_000, 1.7
	var widest int64
	for _, use := range c.widthUses {
		widest = max(widest, use.width)
	}
	ratio := float64(min(fixedCost+widest, maxCost)) / float64(topology.PaneWidth) / float64(len(c.widthUses)+1)
	return max(int64(math.Sqrt(weight*ratio))*topology.PaneWidth, minLookaheadSpan)
}

func (c *cachedLookahead) isIdle(now time.Time) bool {
	if c.GetKey().LongWidth > 0 {
		return now.Sub(c.lastUsed) > idleTimeout
	}
	return now.Sub(c.lastUsed) > lookaheadIdleTimeout
}

// inheritLookaheads takes the lookaheads of a shard that s replaces, unless a unit is
// using them. Their widths, delays and digests then outlast the replacement.
func (s *shard) inheritLookaheads(old *shard) {
	if !old.mutex.TryLock() {
		return
	}
	defer old.mutex.Unlock()
	s.lookaheads, old.lookaheads = old.lookaheads, nil
	for _, cached := range s.lookaheads {
		cached.isInherited = true
	}
}

// lookaheadScanner is the part of a scanner that evaluates columns from lookaheads.
type lookaheadScanner struct {
	// These are set only while the worker holds the lock of a cached shard.
	call  *call
	shard *shard
	// isRepeated is that of the unit, and isRecurring that of its family. Only recurring
	// requests add lookaheads, series, widths or delays.
	isRepeated, isRecurring bool

	// cause explains the rows that the last evaluation has left. Without a shard it is uncachedCause.
	cause, uncachedCause scanCause

	// The remaining fields describe one evaluation. ends are the ends of the windows.
	work    *workCounter
	reader  *store.Reader
	ends    matrix.Steps
	columns []window.Column
	// newerChanges are in the lookahead, but after the epoch of reader.
	newerChanges []store.LateChange
	// positions has the position in the shard of each requested series, unless they are the whole shard.
	positions []int32
	// rows has the row in the lookahead of each requested series.
	rows     []int32
	missing  []window.RowRange
	recorder window.Recorder
	replayer window.Replayer
}

// evaluateColumns evaluates columns with one key over ids, as far as a lookahead can.
// It returns the rows that are left to scan.
func (l *lookaheadScanner) evaluateColumns(reader *store.Reader, source sourceKey, ids []store.SeriesID, columns []*columnScan, steps matrix.Steps) ([]window.RowRange, error) {
	l.reader, l.ends, l.columns = reader, steps, l.columns[:0]
	l.ends.Start -= source.offset
	defer func() { l.reader, l.newerChanges = nil, nil }()
	for _, c := range columns {
		l.columns = append(l.columns, window.Column{Spec: c.kernel.GetSpec(), Points: c.points.Values, Lows: c.residuals.Low})
	}
	lookahead, err := l.findLookahead(l.columns[0].Spec.GetLookaheadKey(), source, ids)
	l.work.addRecording(l.recorder.TakeScanSize())
	if lookahead == nil || err != nil {
		l.missing = append(l.missing[:0], window.RowRange{To: len(ids)})
		return l.missing, err
	}
	l.work.addReplay(len(ids), min(lookahead.CountRuns(), len(ids)), len(columns)*steps.Count)
	l.missing = l.replayer.Evaluate(lookahead, l.rows, reader, l.ends, l.columns, l.missing[:0])
	l.addChangedRows(ids)
	return l.missing, nil
}

// addChangedRows adds to l.missing the rows whose windows l.newerChanges may affect.
func (l *lookaheadScanner) addChangedRows(ids []store.SeriesID) {
	var rows []runs.Run
	visitChangedRows(l.newerChanges, ids, func(row int, minTime int64) {
		if minTime <= l.ends.End() {
			rows = append(rows, runs.Run{Start: uint64(row), End: uint64(row + 1)})
		}
	})
	if rows == nil {
		return
	}
	for _, missing := range l.missing {
		rows = append(rows, runs.Run{Start: uint64(missing.From), End: uint64(missing.To)})
	}
	l.missing = l.missing[:0]
	for _, run := range runs.Normalize(rows) {
		l.missing = append(l.missing, window.RowRange{From: int(run.Start), To: int(run.End)})
	}
}

// findLookahead returns a lookahead that covers ids, l.ends and l.columns, or nil. It sets l.rows.
func (l *lookaheadScanner) findLookahead(key window.LookaheadKey, source sourceKey, ids []store.SeriesID) (*window.Lookahead, error) {
	switch {
	case l.shard == nil:
		l.cause = l.uncachedCause
	case key.Kind == window.NoLookahead:
		l.cause = causeFunction
	default:
		l.cause = causeSteps
	}
	if key.Kind == window.NoLookahead || l.ends.End() > l.reader.Epoch().Watermark || !l.isRetained(key, l.reader.RetentionCutoff()) {
		return nil, nil
	}
	// A digest is worth keeping for a longer catch-up.
	if span := l.ends.End() - l.ends.Start; l.shard != nil && (span <= minLookaheadSpan || key.LongWidth > 0 && span < maxCachedStepCount*topology.PaneWidth) {
		cached, err := l.prepareLookahead(source, ids)
		if err != nil {
			return nil, err
		} else if cached != nil {
			cached.lastUsed = time.Now()
			return &cached.Lookahead, nil
		}
	}
	return nil, nil
}

// isRetained reports whether cutoff hides nothing of short windows, or leaves long ones long.
func (l *lookaheadScanner) isRetained(key window.LookaheadKey, cutoff int64) bool {
	if key.LongWidth > 0 {
		return cutoff <= l.ends.Start-window.MaxShortWidth
	}
	return !l.readsBefore(cutoff)
}

func (l *lookaheadScanner) readsBefore(cutoff int64) bool {
	return slices.ContainsFunc(l.columns, func(c window.Column) bool { return l.ends.Start-c.Spec.Width+1 < cutoff })
}

// findNearestLookahead returns the index of the lookahead of source that is nearest to l.ends, or -1.
// hasOthers reports one that is over maxLookaheadDelay ahead.
func (l *lookaheadScanner) findNearestLookahead(source sourceKey) (nearest int, hasOthers bool) {
	nearest, minDistance := -1, int64(math.MaxInt64)
	for index, cached := range l.shard.lookaheads {
		switch delay := cached.newestEnd - l.ends.Start; {
		case cached.source != source:
		case delay > maxLookaheadDelay:
			hasOthers = true
		case max(delay, -delay) < minDistance:
			nearest, minDistance = index, max(delay, -delay)
		}
	}
	return nearest, hasOthers
}

// prepareLookahead is findLookahead for the lookaheads of the shard.
func (l *lookaheadScanner) prepareLookahead(source sourceKey, ids []store.SeriesID) (*cachedLookahead, error) {
	index, hasOthers := l.findNearestLookahead(source)
	switch {
	case index < 0 && hasOthers && (l.ends.Count > 1 || source.lookahead.LongWidth > 0):
		l.cause = causeDelay // A catch-up soon reaches the others.
		return nil, nil
	case index < 0:
		return l.createLookahead(source, ids)
	}
	cached := l.shard.lookaheads[index]
	firstEnd, through, lastEnd := cached.GetRange()
	hasWindows := l.ends.Start >= firstEnd && !slices.ContainsFunc(l.columns, func(c window.Column) bool { return !cached.HasWidth(c.Spec.Width) })
	isCovered := l.findRows(cached, ids) && hasWindows
	if l.isRecurring {
		cached.delays[0] = max(cached.delays[0], cached.newestEnd-l.ends.Start)
	} else if !isCovered {
		l.cause = causeRebuild
		return nil, nil
	}
	l.recordWidths(cached)
	// A restart records every series, so scans take its place until they have cost as much.
	if !hasWindows && l.ends.End() <= lastEnd && cached.missedCount+len(ids) < len(cached.ids) {
		l.cause, cached.missedCount = causeWindow, cached.missedCount+len(ids)
		return nil, nil
	}
	if l.reader.Epoch().Number < cached.checkedEpoch.Number {
		l.cause, cached.lacksSeries = causeOldEpoch, cached.lacksSeries || len(l.rows) < len(ids)
		cached.needsRestart = cached.needsRestart || !hasWindows
		if !isCovered || !l.servesOlderEpoch(cached) {
			return nil, nil
		}
		changes, err := l.call.getLateChanges(l.reader, lateChangeKey{l.reader.GetInstanceID(), source.name, l.reader.Epoch(), cached.checkedEpoch})
		if err != nil {
			return nil, nil //nolint:nilerr // A scan does not need the newer epoch, and reports the errors of its own.
		}
		l.newerChanges = changes
		return cached, nil
	}
	needsRestart := !hasWindows || cached.needsRestart || !cached.AllowsCutoff(l.reader.RetentionCutoff())
	isCovered = isCovered && !needsRestart && !cached.lacksSeries
	if isCovered && l.reader.Epoch() == cached.checkedEpoch && l.ends.End() <= through {
		return cached, nil
	}
	// An update that fails, or panics, leaves the lookahead out of the shard.
	l.shard.lookaheads = slices.Delete(l.shard.lookaheads, index, index+1)
	l.call.cache.addLookaheadBytes(-cached.bytes)
	cached.newestEnd = max(cached.newestEnd, l.ends.End())
	l.invalidateChangedRows(cached)
	switch isExpired := l.ends.End() > lastEnd; {
	case (isExpired || !isCovered) && l.call.cache.getFreeBytes() <= 0:
		l.cause = causeFullCache
		return nil, nil
	case isExpired:
		for row := range cached.idleRestarts {
			cached.idleRestarts[row]++
		}
		cached.delays = [2]int64{0, cached.delays[0]}
		l.restartLookahead(cached, ids, max(l.ends.End(), l.ends.Start+cached.getSpan()))
	case needsRestart:
		l.restartLookahead(cached, ids, lastEnd)
	case !isCovered:
		l.updateSeries(cached, ids)
		// A restart then costs little more. It serves a whole span, and reuses the memory of the stale rows.
		if 2*cached.CountStaleRows() > len(cached.ids) {
			l.restartLookahead(cached, ids, max(lastEnd, l.ends.Start+cached.getSpan()))
		}
	}
	return l.updateLookahead(cached)
}

// servesOlderEpoch reports whether the rows without late samples since the epoch of the reader are valid for it.
func (l *lookaheadScanner) servesOlderEpoch(cached *cachedLookahead) bool {
	_, through, _ := cached.GetRange()
	return l.ends.End() <= through && l.ends.End() <= cached.checkedEpoch.Watermark &&
		cached.generation == l.reader.GetRewriteEpoch(cached.source.name) && (cached.checkedCutoff == l.reader.RetentionCutoff() || !l.readsBefore(cached.checkedCutoff))
}

// findRows sets l.rows and marks them as used. It reports whether cached has all of ids.
func (l *lookaheadScanner) findRows(cached *cachedLookahead, ids []store.SeriesID) bool {
	l.rows = l.rows[:0]
	if len(ids) < len(cached.ids) && len(cached.ids) == len(l.shard.ids) && !cached.isInherited {
		l.rows = append(l.rows, l.positions...)
		for _, row := range l.rows {
			cached.idleRestarts[row] = 0
		}
		return true
	}
	if len(ids) == len(cached.ids) && (&ids[0] == &cached.ids[0] || slices.Equal(ids, cached.ids)) {
		l.rows = appendSequence(l.rows, len(ids))
		clear(cached.idleRestarts)
		return !cached.isInherited
	}
	for row, id := range cached.ids {
		if len(l.rows) < len(ids) && id == ids[len(l.rows)] {
			l.rows, cached.idleRestarts[row] = append(l.rows, int32(row)), 0
		}
	}
	return len(l.rows) == len(ids) && !cached.isInherited
}

// createLookahead returns nil if there is no room, or if it would probably not be used again.
func (l *lookaheadScanner) createLookahead(source sourceKey, ids []store.SeriesID) (*cachedLookahead, error) {
	if !l.isRecurring {
		l.cause = causeRebuild
		return nil, nil
	}
	if !l.isRepeated && source.lookahead.LongWidth == 0 {
		l.cause = causeFirstCall
		return nil, nil
	}
	if len(l.shard.lookaheads) >= maxShardLookaheads || !l.call.cache.hasRoomForLookaheads() {
		l.cause = causeFullCache
		return nil, nil
	}
	cached := &cachedLookahead{Lookahead: *window.NewLookahead(source.lookahead, 0), source: source, newestEnd: l.ends.End()}
	l.recordWidths(cached)
	// A random first length spreads the later recordings evenly over the panes.
	l.restartLookahead(cached, ids, max(l.ends.End(), l.ends.Start+rand.Int64N(cached.getSpan()/topology.PaneWidth+1)*topology.PaneWidth))
	return l.updateLookahead(cached)
}

// updateSeries makes cached hold ids, and sets l.rows.
func (l *lookaheadScanner) updateSeries(cached *cachedLookahead, ids []store.SeriesID) {
	if cached.lacksSeries {
		l.replaceSeries(cached, l.shard.ids)
		cached.lacksSeries = false
	}
	if !l.findRows(cached, ids) || slices.Max(cached.idleRestarts) >= maxIdleRestarts {
		l.replaceSeries(cached, ids)
		l.findRows(cached, ids)
	}
}

// replaceSeries adds ids to the series of cached, and removes those that are idle or have left the shard.
func (l *lookaheadScanner) replaceSeries(cached *cachedLookahead, ids []store.SeriesID) {
	oldRows := make(map[store.SeriesID]int, len(cached.ids))
	for row, id := range cached.ids {
		oldRows[id] = row
	}
	oldCounts := cached.idleRestarts
	cached.ids, cached.idleRestarts, cached.isInherited = nil, nil, false
	var sourceRows []int
	for _, id := range l.shard.ids {
		idleCount, sourceRow := uint8(maxIdleRestarts), -1
		if row, found := oldRows[id]; found {
			idleCount, sourceRow = oldCounts[row], row
		}
		if len(ids) > 0 && ids[0] == id {
			idleCount, ids = 0, ids[1:]
		}
		if idleCount < maxIdleRestarts {
			cached.ids, cached.idleRestarts, sourceRows = append(cached.ids, id), append(cached.idleRestarts, idleCount), append(sourceRows, sourceRow)
		}
	}
	if len(cached.ids) == len(l.shard.ids) {
		cached.ids = l.shard.ids
	}
	cached.ReplaceRows(sourceRows)
}

func (l *lookaheadScanner) recordWidths(cached *cachedLookahead) {
	for _, c := range l.columns {
		current := widthUse{c.Spec.Width, max(cached.newestEnd, l.ends.End())}
		if index := slices.IndexFunc(cached.widthUses, func(use widthUse) bool { return use.width == current.width }); index >= 0 {
			cached.widthUses[index] = current
		} else {
			cached.widthUses = append(cached.widthUses, current)
		}
	}
}

// getFirstEnd returns the oldest window end that a request will probably ask for.
func (l *lookaheadScanner) getFirstEnd(cached *cachedLookahead) int64 {
	return min(l.ends.Start, cached.newestEnd-slices.Max(cached.delays[:]))
}

// restartLookahead keeps the series and widths that any request has used lately, because
// summaries with wide panes skip most pane closes.
func (l *lookaheadScanner) restartLookahead(cached *cachedLookahead, ids []store.SeriesID, lastEnd int64) {
	cached.needsRestart, cached.missedCount = false, 0
	l.updateSeries(cached, ids)
	cached.widthUses = slices.DeleteFunc(cached.widthUses, func(use widthUse) bool { return use.lastEnd < l.ends.Start-idleTimeout.Milliseconds() })
	widths := make([]int64, len(cached.widthUses))
	for i, use := range cached.widthUses {
		widths[i] = use.width
	}
	cached.Restart(widths, l.getFirstEnd(cached), lastEnd, l.reader.RetentionCutoff())
}

// updateLookahead adds cached to the shard, unless that fails.
func (l *lookaheadScanner) updateLookahead(cached *cachedLookahead) (*cachedLookahead, error) {
	// An extension locates every series, however few samples it adds. So it takes all that the epoch
	// has, and requests whose windows end between two pane closes share one.
	_, _, lastEnd := cached.GetRange()
	through := max(cached.newestEnd, min(l.reader.Epoch().Watermark, lastEnd))
	if err := l.recorder.Update(&cached.Lookahead, l.reader, cached.ids, l.getFirstEnd(cached), through); err != nil {
		return nil, err
	}
	const fixedBytes = 512
	cached.checkedEpoch, cached.checkedCutoff, cached.generation = l.reader.Epoch(), l.reader.RetentionCutoff(), l.reader.GetRewriteEpoch(cached.source.name)
	cached.bytes = int64(fixedBytes + cached.Bytes() + len(cached.idleRestarts))
	if len(cached.ids) < len(l.shard.ids) { // Otherwise it shares the ids of the shard.
		cached.bytes += int64(8 * len(cached.ids))
	}
	l.shard.lookaheads = append(l.shard.lookaheads, cached)
	l.call.cache.addLookaheadBytes(cached.bytes)
	return cached, nil
}

// invalidateChangedRows marks the rows whose samples may have changed since cached.checkedEpoch.
func (l *lookaheadScanner) invalidateChangedRows(cached *cachedLookahead) {
	if l.reader.Epoch().Number == cached.checkedEpoch.Number {
		return
	}
	changes, err := l.call.getLateChanges(l.reader, lateChangeKey{l.reader.GetInstanceID(), cached.source.name, cached.checkedEpoch, l.reader.Epoch()})
	if err != nil || cached.generation != l.reader.GetRewriteEpoch(cached.source.name) {
		for row := range cached.ids {
			cached.Invalidate(row, math.MinInt64)
		}
		return
	}
	// An inherited lookahead is about to drop its series outside the shard.
	idRange := l.shard.getIDRange()
	if first, _ := searchChanges(changes, idRange.Start); first < len(changes) && changes[first].ID < idRange.End {
		visitChangedRows(changes[first:], cached.ids, cached.Invalidate)
	}
}
