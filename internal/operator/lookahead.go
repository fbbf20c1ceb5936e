package operator

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"

	"panedb/internal/matrix"
	"panedb/internal/operator/window"
	"panedb/internal/store"
	"panedb/internal/topology"
)

const (
	// lookaheadPaneCount is the number of pane closes that one scan of the long
	// windows serves. Memory grows with it; journal/operator-lookahead.md has the figures.
	lookaheadPaneCount = 8
	// maxShardLookaheads bounds the lookaheads of one shard.
	maxShardLookaheads = 8
)

// cachedLookahead is a window.Lookahead over the rows of one source in one shard.
//
// A valid row holds the same samples at every epoch from firstEpoch to
// checkedEpoch. A later epoch first invalidates the rows with late samples.
type cachedLookahead struct {
	window.Lookahead
	ids                      []store.SeriesID
	offset                   int64
	firstEpoch, checkedEpoch topology.Epoch
}

func (l *cachedLookahead) measureBytes() int64 { return int64(l.Bytes() + 4*cap(l.ids)) }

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

// lookaheadScanner is the part of a scanner that evaluates long counter windows
// at a pane close. It is used only while it holds the lock of a cached shard.
type lookaheadScanner struct {
	call  *call
	shard *shard // nil if the shard is not cached

	// long holds the active columns that a lookahead can serve, and short the others.
	long, short  []*columnScan
	widths       []int64
	recorder     window.Recorder
	continuation window.Continuation
	invalidRows  []int
	invalidIDs   []store.SeriesID
}

// splitColumns sets long, short and widths. It reports whether the widest window is
// much wider than what a pane close would still have to scan.
func (l *lookaheadScanner) splitColumns(columns []*columnScan) bool {
	recentWidth := lookaheadPaneCount * topology.PaneWidth
	for _, c := range columns {
		if spec := c.kernel.GetSpec(); !spec.Function.IsCounterRate() || spec.Width > window.MaxLookaheadWidth {
			recentWidth = max(recentWidth, spec.Width)
		}
	}
	l.long, l.short, l.widths = l.long[:0], l.short[:0], l.widths[:0]
	for _, c := range columns {
		if width := c.kernel.GetSpec().Width; width <= recentWidth {
			l.short = append(l.short, c)
		} else if l.long = append(l.long, c); !slices.Contains(l.widths, width) {
			l.widths = append(l.widths, width)
		}
	}
	return len(l.widths) > 0 && slices.Max(l.widths) > 4*recentWidth
}

// scanWithLookahead evaluates the active columns if a lookahead can be used or
// recorded, and reports whether it did. samples is the range that they read.
func (s *scanner) scanWithLookahead(reader *store.Reader, steps matrix.Steps, samples timeRange) (isDone bool, err error) {
	l, end := &s.lookahead, samples.maxTime
	if l.shard == nil || steps.Count != 1 || steps.Start%topology.PaneWidth != 0 ||
		end > reader.Epoch().Watermark || samples.minTime < reader.RetentionCutoff() {
		return false, nil
	}
	if !l.splitColumns(s.active) {
		return false, nil
	}
	offset := steps.Start - end
	var expired *cachedLookahead
	for _, cached := range l.shard.lookaheads {
		if cached.offset != offset || !slices.Equal(cached.ids, s.current.ids) {
			continue
		}
		switch ends := cached.GetEnds(); {
		case end > ends.End():
			expired = cached
		case slices.ContainsFunc(l.widths, func(width int64) bool { return !cached.HasWidth(width) }):
		case end < ends.Start || reader.Epoch().Number < cached.firstEpoch.Number || !l.invalidateLateRows(cached, reader):
			return false, nil
		default:
			return true, s.continueLookahead(reader, cached, steps, samples)
		}
	}
	return s.recordLookahead(reader, expired, offset, samples)
}

// invalidateLateRows extends the epochs of cached to that of reader, and reports
// whether it could.
func (l *lookaheadScanner) invalidateLateRows(cached *cachedLookahead, reader *store.Reader) bool {
	if reader.Epoch().Number <= cached.checkedEpoch.Number {
		return true
	}
	changes, err := l.call.lateChanges.listChanges(reader, cached.checkedEpoch)
	if err != nil {
		return false
	}
	// Either list may be far longer than the other, so each skips by binary search.
	for row := 0; row < len(cached.ids); row++ {
		skipCount, _ := slices.BinarySearchFunc(changes, cached.ids[row], func(change store.LateChange, id store.SeriesID) int {
			return cmp.Compare(change.ID, id)
		})
		if changes = changes[skipCount:]; len(changes) == 0 {
			break
		}
		skipCount, found := slices.BinarySearch(cached.ids[row:], changes[0].ID)
		if row += skipCount; !found {
			row--
		} else if changes[0].MinTime <= cached.GetEnds().Start {
			cached.Invalidate(row)
		}
	}
	cached.checkedEpoch = reader.Epoch()
	return true
}

// recordLookahead scans the whole windows, and records them in expired or in a new
// lookahead. It reports false, with nothing done, if there is no room for a new one.
func (s *scanner) recordLookahead(reader *store.Reader, expired *cachedLookahead, offset int64, samples timeRange) (isDone bool, err error) {
	l, cached := &s.lookahead, expired
	ends := matrix.Steps{Start: samples.maxTime, Interval: topology.PaneWidth, Count: lookaheadPaneCount}
	l.shard.removeLookaheads(l.call.cache, func(other *cachedLookahead) bool {
		// One that has had a second pane close without being recorded again is unused.
		return other == expired || other.GetEnds().End()+other.offset+topology.PaneWidth < samples.maxTime+offset
	})
	if cached == nil {
		if len(l.shard.lookaheads) >= maxShardLookaheads || l.call.cache.lookaheadBytes.Load() >= l.call.config.LookaheadBytes {
			return false, nil
		}
		// A random first length spreads the later scans evenly over the panes.
		cached, ends.Count = &cachedLookahead{ids: slices.Clone(s.current.ids), offset: offset}, 1+rand.IntN(lookaheadPaneCount)
	}
	cached.firstEpoch, cached.checkedEpoch = reader.Epoch(), reader.Epoch()
	l.recorder.Start(&cached.Lookahead, ends, l.widths, len(cached.ids))
	err = s.scanRows(reader, samples, func(row int, series *store.Samples) {
		if s.visitSeries(row, series); series.Histograms != nil {
			cached.Invalidate(row)
		} else {
			l.recorder.Record(row, &s.series)
		}
	})
	if l.recorder.Finish(); err == nil {
		l.shard.lookaheads = append(l.shard.lookaheads, cached)
		l.call.cache.lookaheadBytes.Add(cached.measureBytes())
	}
	return true, err
}

func (s *shard) removeLookaheads(cache *bindingCache, isRemoved func(*cachedLookahead) bool) {
	s.lookaheads = slices.DeleteFunc(s.lookaheads, func(cached *cachedLookahead) bool {
		if !isRemoved(cached) {
			return false
		}
		cache.lookaheadBytes.Add(-cached.measureBytes())
		return true
	})
}

// continueLookahead scans only the short windows and the samples after the recorded ones.
func (s *scanner) continueLookahead(reader *store.Reader, cached *cachedLookahead, steps matrix.Steps, samples timeRange) error {
	l, ends := &s.lookahead, cached.GetEnds()
	l.continuation.Start(&cached.Lookahead, ends.CountThrough(samples.maxTime)-1)
	defer l.continuation.Finish()
	for _, c := range l.long {
		l.continuation.AddColumn(&c.kernel, c.points.Values)
	}
	recent := timeRange{ends.Start + 1, samples.maxTime}
	for _, c := range l.short {
		recent.minTime = min(recent.minTime, samples.maxTime-c.kernel.GetSpec().Width+1)
	}
	s.active, l.invalidRows = append(s.active[:0], l.short...), l.invalidRows[:0]
	nextRow := 0
	continueRow := func() {
		if !l.continuation.Evaluate(nextRow, &s.series) {
			l.invalidRows = append(l.invalidRows, nextRow)
		}
		nextRow++
	}
	continueEmptyRows := func(endRow int) {
		for nextRow < endRow {
			s.series.Reset(nil, nil, 0, false)
			continueRow()
		}
	}
	err := s.scanRows(reader, recent, func(row int, series *store.Samples) {
		continueEmptyRows(row)
		if s.visitSeries(row, series); series.Histograms == nil {
			continueRow()
		}
	})
	continueEmptyRows(len(cached.ids))
	return cmp.Or(err, s.scanInvalidRows(reader, steps, samples))
}

// scanInvalidRows evaluates the long columns from all samples, where the lookahead could not.
func (s *scanner) scanInvalidRows(reader *store.Reader, steps matrix.Steps, samples timeRange) error {
	l, source := &s.lookahead, s.current
	if len(l.invalidRows) == 0 {
		return nil
	}
	l.invalidIDs = l.invalidIDs[:0]
	for _, row := range l.invalidRows {
		l.invalidIDs = append(l.invalidIDs, source.ids[row])
	}
	for _, c := range l.long {
		c.kernel.Reset(c.kernel.GetSpec(), steps) // Tokens belong to one scan.
	}
	err := reader.Scan(l.invalidIDs, samples.minTime, samples.maxTime, func(index int, series *store.Samples) {
		if series.Histograms != nil {
			source.histogramIDs = append(source.histogramIDs, l.invalidIDs[index])
			return
		}
		s.series.Reset(series.Timestamps, series.Values, series.Token, series.MayHaveNaN)
		for _, c := range l.long {
			c.points.Values[l.invalidRows[index]] = c.kernel.EvaluateStep(&s.series)
		}
	})
	slices.Sort(source.histogramIDs)
	source.histogramIDs = slices.Compact(source.histogramIDs)
	return err
}
