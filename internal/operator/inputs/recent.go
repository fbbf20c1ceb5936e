package inputs

import (
	"math"
	"slices"

	"panedb/internal/store"
	"panedb/internal/store/runs"
)

// recentScan updates timelines from the last few samples of every series. It visits the series in ascending order.
type recentScan struct {
	*update
	// previous and changes hold the elements from the current series on.
	previous []member
	changes  []store.LateChange
	// previousWatermark is the lower one of the two epochs.
	previousWatermark int64
	// visited holds the series with a sample in the scan, and unknown those of them whose timeline needs older samples.
	visited, unknown runs.List
	// These count the series that have too few samples in the scan, and those that would have with half its span.
	shortCount, tightCount int
}

// scanRecentSamples adds the timelines that follow from those of previous and the recent samples. It returns the other series.
func (u *update) scanRecentSamples(previous sourceState, changes []store.LateChange) (unknown runs.List, err error) {
	s := recentScan{update: u, previous: previous.members, changes: changes, previousWatermark: min(previous.epoch.Watermark, u.epoch.Watermark)}
	const maxScanSeries = 4096
	minTime := s.previousWatermark - u.span
	scanned, changed := s.selectScannedSeries(previous.epoch.Watermark == u.epoch.Watermark, minTime)
	for ids := range scanned.IterateBatches(maxScanSeries) {
		err := u.reader.ScanBatches(ids, minTime, math.MaxInt64, func(first int, batch *store.Samples) { s.addRecentBatch(ids[first:][:batch.SeriesCount], batch) })
		if err != nil {
			return nil, err
		}
	}
	recentIDs := u.liveIDs
	u.liveIDs, changed = nil, runs.Subtract(changed, s.visited)
	for _, old := range previous.members {
		if old.lastTime < minTime {
			for _, unchanged := range runs.Subtract(runs.Subtract(runs.List{old.Run}, s.visited), changed) {
				u.addTimeline(unchanged, old.timeline)
			}
		}
	}
	if previous.epoch.Watermark != u.epoch.Watermark {
		previous.liveIDs = nil
		s.adaptSpan()
	}
	u.liveIDs = runs.Unite([]runs.List{runs.Subtract(previous.liveIDs, scanned), recentIDs, u.liveIDs})
	return runs.Unite([]runs.List{s.unknown, changed}), nil
}

// selectScannedSeries returns the series whose timelines can have changed, and those with late samples.
// Until the watermark moves, only a late sample makes a regular series irregular.
func (s *recentScan) selectScannedSeries(isSameWatermark bool, minTime int64) (scanned, changed runs.List) {
	for _, change := range s.changes {
		changed = changed.AppendID(change.ID)
	}
	matched := make([]runs.List, len(s.request.Selectors))
	for i, matchers := range s.request.Selectors {
		matched[i] = s.reader.MatchSeries(matchers, changed)
	}
	if changed = runs.Unite(matched); isSameWatermark {
		for _, old := range s.previous {
			scanned = scanned.AppendRun(old.Run)
		}
		return runs.Unite([]runs.List{scanned, changed}), changed
	}
	if s.selections == nil {
		s.selections = s.newSelections()
	}
	return s.selectSeries(s.selections, minTime), changed
}

func (s *recentScan) addRecentBatch(ids []store.SeriesID, batch *store.Samples) {
	s.countBatch(batch)
	timestamps := batch.Timestamps
	if timestamps[0] <= s.previousWatermark && len(timestamps) < minRecentSamples {
		s.shortCount += len(ids)
	}
	if len(timestamps) <= minRecentSamples || timestamps[len(timestamps)-minRecentSamples] < s.previousWatermark-s.span/2 {
		s.tightCount += len(ids)
	}
	var recent timeline
	if len(timestamps) >= minRecentSamples && isRegular(timestamps) {
		recent = timeline{lastTime: timestamps[len(timestamps)-1], interval: findInterval(timestamps)}
	}
	mayHaveEnds := batch.MayHaveNaN || batch.Histograms != nil
	for first, next := 0, 0; first < len(ids); first = next {
		endID := s.seekSeries(ids[first])
		for next++; !mayHaveEnds && next < len(ids) && ids[next] == ids[next-1]+1 && ids[next] < endID; {
			next++
		}
		run := runs.Run{Start: ids[first], End: ids[next-1] + 1}
		s.visited = s.visited.AppendRun(run)
		isComplete := recent.interval > 0 && (!mayHaveEnds || listStaleMarkers(timestamps, batch.GetValues(first), batch.Histograms) == nil)
		if updated, isKnown := s.updateTimeline(run.Start, timestamps, recent, isComplete); isKnown {
			s.addTimeline(run, updated)
		} else {
			s.unknown = s.unknown.AppendRun(run)
		}
	}
}

// seekSeries drops the elements before id. The series from id up to endID have the same member and changes.
func (s *recentScan) seekSeries(id store.SeriesID) (endID store.SeriesID) {
	for len(s.previous) > 0 && s.previous[0].End <= id {
		s.previous = s.previous[1:]
	}
	for len(s.changes) > 0 && s.changes[0].ID < id {
		s.changes = s.changes[1:]
	}
	endID = store.NoSeries
	if len(s.changes) > 0 {
		endID = s.changes[0].ID
		for i := 0; s.changes[0].ID == id && i < len(s.changes) && s.changes[i].ID == endID && s.changes[i].MinTime == s.changes[0].MinTime; i++ {
			endID++
		}
	}
	switch {
	case len(s.previous) == 0:
		return endID
	case s.previous[0].Start > id:
		return min(endID, s.previous[0].Start)
	}
	return min(endID, s.previous[0].End)
}

// updateTimeline returns the timeline of the series id, whose samples in the scan have timestamps.
// If isComplete, those have neither a hole nor a stale marker, and give recent.
func (s *recentScan) updateTimeline(id store.SeriesID, timestamps []int64, recent timeline, isComplete bool) (_ timeline, isKnown bool) {
	isChanged := len(s.changes) > 0 && s.changes[0].ID == id
	if isChanged && s.changes[0].MinTime <= timestamps[0] {
		return timeline{}, false
	}
	if len(s.previous) == 0 || s.previous[0].Start > id {
		return recent, isComplete && timestamps[0] <= s.previousWatermark
	}
	old := s.previous[0].timeline
	if !isChanged && old.lastTime == timestamps[len(timestamps)-1] && old.lastTime <= s.previousWatermark {
		return old, true
	}
	recent.holes, recent.ends = old.holes, old.ends
	if filled := slices.IndexFunc(old.holes, func(missing hole) bool { return missing.end > timestamps[0] }); filled >= 0 {
		recent.holes = old.holes[:filled]
	}
	return recent, isComplete && timestamps[0] <= min(old.lastTime, s.previousWatermark)
}

// adaptSpan keeps the share of the series that have too few samples in the scan below a sixteenth.
func (s *recentScan) adaptSpan() {
	const shareDivisor = 16
	switch limit := s.visited.Count() / shareDivisor; {
	case s.shortCount > limit:
		s.span = min(s.span+s.span/2, maxSpan)
	case s.tightCount <= limit/2 && len(s.visited) > 0:
		s.span = max(s.span/2, minSpan)
	}
}
