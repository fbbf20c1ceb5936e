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
	// The lists of previous, and changes, hold the elements from the current series on.
	previous sourceState
	changes  []store.LateChange
	// previousWatermark is the lower one of the two epochs.
	previousWatermark int64
	// visited holds the series with a sample in the scan, and unknown those of them whose timeline needs older samples.
	visited, unknown runs.List
}

// scanRecentSamples adds the timelines that follow from those of previous and the recent samples. It returns the other series.
func (u *update) scanRecentSamples(previous sourceState, changes []store.LateChange) (unknown runs.List, err error) {
	const maxScanSeries = 4096
	s := recentScan{update: u, previous: previous, changes: changes, previousWatermark: min(previous.epoch.Watermark, u.epoch.Watermark)}
	minTime, changed := s.previousWatermark-previous.span, s.selectChangedSeries()
	scanned := s.selectScannedSeries(changed, minTime)
	for ids := range scanned.IterateBatches(maxScanSeries) {
		err := u.reader.ScanBatches(ids, minTime, math.MaxInt64, func(first int, batch *store.Samples) { s.addRecentBatch(ids[first:][:batch.SeriesCount], batch) })
		if err != nil {
			return nil, err
		}
	}
	changed = runs.Subtract(changed, s.visited)
	visitRemainders(previous.members, runs.Unite([]runs.List{s.visited, changed}), func(unchanged runs.Run, old *member) { u.addTimeline(unchanged, old.timeline) })
	if previous.epoch.Watermark == u.epoch.Watermark {
		visitRemainders(previous.schedules, scanned, func(unchanged runs.Run, old *schedule) {
			u.schedules = append(u.schedules, schedule{unchanged, old.interval})
		})
	}
	return runs.Unite([]runs.List{s.unknown, changed}), nil
}

// visitRemainders calls visit for the series of each element of list, which ascends by ID, that are not in excluded.
func visitRemainders[Element hasRun](list []Element, excluded runs.List, visit func(remainder runs.Run, element *Element)) {
	for i := range list {
		for run := list[i].getRun(); run.Start < run.End; {
			for len(excluded) > 0 && excluded[0].End <= run.Start {
				excluded = excluded[1:]
			}
			if len(excluded) == 0 || excluded[0].Start >= run.End {
				visit(run, &list[i])
				break
			}
			if run.Start < excluded[0].Start {
				visit(runs.Run{Start: run.Start, End: excluded[0].Start}, &list[i])
			}
			run.Start = excluded[0].End
		}
	}
}

func listChangedSeries(changes []store.LateChange) (changed runs.List) {
	for _, change := range changes {
		changed = changed.AppendID(change.ID)
	}
	return changed
}

func (s *recentScan) selectChangedSeries() runs.List {
	changed, matched := listChangedSeries(s.changes), make([]runs.List, len(s.request.Selectors))
	for i, matchers := range s.request.Selectors {
		matched[i] = s.reader.MatchSeries(matchers, changed)
	}
	return runs.Unite(matched)
}

// selectScannedSeries returns the series whose timelines can have changed. Until the
// watermark moves, only a late sample makes a regular series irregular.
func (s *recentScan) selectScannedSeries(changed runs.List, minTime int64) runs.List {
	if s.previous.epoch.Watermark == s.epoch.Watermark {
		return runs.Unite([]runs.List{listSeries(s.previous.members), changed})
	}
	if s.selections == nil {
		s.selections = s.newSelections()
	}
	return s.selectSeries(s.selections, minTime)
}

func (s *recentScan) addRecentBatch(ids []store.SeriesID, batch *store.Samples) {
	s.countBatch(batch)
	timestamps, mayHaveEnds := batch.Timestamps, batch.MayHaveNaN || batch.Histograms != nil
	distances := measureDistances(timestamps)
	for first, next := 0, 0; first < len(ids); first = next {
		id, endID := ids[first], s.seekChanges(ids[first])
		old, known := seekRun(&s.previous.members, id, &endID), seekRun(&s.previous.schedules, id, &endID)
		for next++; !mayHaveEnds && next < len(ids) && ids[next] == ids[next-1]+1 && ids[next] < endID; {
			next++
		}
		var interval int64
		if known != nil && followsInterval(distances, known.interval) && (!mayHaveEnds || listStaleMarkers(timestamps, batch.GetValues(first), batch.Histograms) == nil) {
			interval = known.interval
		}
		run := runs.Run{Start: id, End: ids[next-1] + 1}
		s.visited = s.visited.AppendRun(run)
		if updated, isKnown := s.updateTimeline(id, old, timestamps, interval); isKnown {
			s.addTimeline(run, updated)
		} else {
			s.unknown = s.unknown.AppendRun(run)
		}
	}
}

// seekChanges drops the changes before id. The series from id up to endID have changes from the same time, or none.
func (s *recentScan) seekChanges(id store.SeriesID) (endID store.SeriesID) {
	const maxRunLength = 256
	for len(s.changes) > 0 && s.changes[0].ID < id {
		s.changes = s.changes[1:]
	}
	if len(s.changes) == 0 {
		return store.NoSeries
	}
	endID = s.changes[0].ID
	for i, change := range s.changes[:min(len(s.changes), maxRunLength)] {
		if change.ID != id+store.SeriesID(i) || change.MinTime != s.changes[0].MinTime {
			break
		}
		endID++
	}
	return endID
}

// seekRun drops the elements of list before id, and returns the one with id, or nil. It lowers endID to the first series with another result.
func seekRun[Element hasRun](list *[]Element, id store.SeriesID, endID *store.SeriesID) *Element {
	for ; len(*list) > 0; *list = (*list)[1:] {
		if run := (*list)[0].getRun(); run.Start > id {
			*endID = min(*endID, run.Start)
			return nil
		} else if run.End > id {
			*endID = min(*endID, run.End)
			return &(*list)[0]
		}
	}
	return nil
}

// updateTimeline returns the timeline of the series id, whose samples in the scan have timestamps. old is nil for a
// regular or new series. interval is 0 unless the samples continue the schedule of the series, without a stale marker.
func (s *recentScan) updateTimeline(id store.SeriesID, old *member, timestamps []int64, interval int64) (_ timeline, isKnown bool) {
	updated, isChanged := timeline{lastTime: timestamps[len(timestamps)-1], interval: interval}, len(s.changes) > 0 && s.changes[0].ID == id
	switch {
	case timestamps[0] > s.previousWatermark || isChanged && s.changes[0].MinTime <= timestamps[0]:
		return updated, false
	case old == nil:
		return updated, interval > 0
	case !isChanged && old.lastTime == updated.lastTime && old.lastTime <= s.previousWatermark:
		return old.timeline, true
	}
	updated.holes, updated.ends = old.holes, old.ends
	if filled := slices.IndexFunc(old.holes, func(missing hole) bool { return missing.end > timestamps[0] }); filled >= 0 {
		updated.holes = old.holes[:filled]
	}
	return updated, interval > 0
}
