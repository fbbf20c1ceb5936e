package store

import (
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/store/index"
	"panedb/internal/store/runs"
	"panedb/internal/topology"
)

// Select returns, ascending, the matching series that may have samples in the
// range. It can include series that have none.
func (r *Reader) Select(matchers []*labels.Matcher, minTime, maxTime int64) []SeriesID {
	defer r.guardFaults().finish(nil)
	return r.selectRuns(matchers, minTime, maxTime).Expand()
}

// SelectExact is Select without the series that have no sample in the range.
func (r *Reader) SelectExact(matchers []*labels.Matcher, minTime, maxTime int64) (_ []SeriesID, err error) {
	defer r.guardFaults().finish(&err)
	selected, err := r.keepSampled(r.selectRuns(matchers, minTime, maxTime), minTime, maxTime)
	return selected.Expand(), err
}

func (r *Reader) selectRuns(matchers []*labels.Matcher, minTime, maxTime int64) runs.List {
	return r.filterByTime(r.matchSeries(r.listParts(minTime, maxTime), matchers), minTime, maxTime)
}

// partSeries is the series of an index part that are in ids.
type partSeries struct {
	part index.Part
	ids  runs.List
}

// listParts returns index parts that hold, with repeats, every series of the epoch
// that has a sample in the range.
func (r *Reader) listParts(minTime, maxTime int64) []partSeries {
	minTime, maxTime = r.clampRange(minTime, maxTime)
	// IDs ascend with time, so an old range excludes the newer parts.
	var endID SeriesID
	for _, block := range r.view.blocks {
		if block.overlaps(minTime, maxTime) {
			endID = max(endID, block.endID)
		}
	}
	if slices.ContainsFunc(r.view.heads, func(h *head) bool { return h.overlaps(minTime, maxTime) }) {
		endID = NoSeries
	}
	ids := runs.Run{End: min(endID, r.barrier.seriesCount)}
	return r.view.appendReturnedParts(r.view.listParts(ids, minTime), ids)
}

// listParts returns the parts with the series in ids that have a sample at or after
// minTime, except the series that have returned.
func (v *view) listParts(ids runs.Run, minTime int64) []partSeries {
	parts, list := make([]partSeries, 0, 8), runs.FromRange(ids.Start, ids.End)
	add := func(part index.Part) {
		if bounds := part.GetRange(); max(bounds.Start, ids.Start) < min(bounds.End, ids.End) {
			parts = append(parts, partSeries{part, list})
		}
	}
	for _, active := range v.segments {
		add(active.Segment)
	}
	for _, active := range v.memtables {
		add(active.Memtable)
	}
	for position := len(v.archives) - 1; position >= 0 && v.archives[position].MaxEndTime > minTime; position-- {
		add(v.archives[position].Segment)
	}
	return parts
}

func (v *view) appendReturnedParts(parts []partSeries, ids runs.Run) []partSeries {
	for _, h := range v.heads {
		for _, returned := range v.listReturnedSeries(h) {
			parts = append(parts, partSeries{returned.part, runs.Intersect(returned.ids, runs.FromRange(ids.Start, ids.End))})
		}
	}
	return parts
}

func matchParts(parts []partSeries, matchers []*labels.Matcher) runs.List {
	lists := make([]runs.List, len(parts))
	for position, candidates := range parts {
		lists[position] = index.Match(candidates.part, matchers, candidates.ids)
	}
	return runs.Unite(lists)
}

// matchSeries returns the matching series of parts that are not retired.
func (r *Reader) matchSeries(parts []partSeries, matchers []*labels.Matcher) runs.List {
	return runs.Subtract(matchParts(parts, matchers), r.retired.ids)
}

// filterByTime returns the candidates that a block or a head may hold in the range.
func (r *Reader) filterByTime(candidates runs.List, minTime, maxTime int64) runs.List {
	return runs.Subtract(candidates, r.findAbsentSeries(candidates, minTime, maxTime))
}

// findAbsentSeries returns the other candidates.
func (r *Reader) findAbsentSeries(candidates runs.List, minTime, maxTime int64) runs.List {
	minTime, maxTime = r.clampRange(minTime, maxTime)
	if minTime > maxTime {
		return candidates
	}
	for _, block := range slices.Backward(r.view.blocks) {
		if len(candidates) > 0 && block.overlaps(minTime, maxTime) {
			candidates = block.findAbsentSeries(candidates, minTime)
		}
	}
	for _, head := range r.view.heads {
		if head.overlaps(minTime, maxTime) {
			candidates = head.findAbsentSeries(candidates)
		}
	}
	return candidates
}

// keepSampled returns the candidates that have a sample in the range.
func (r *Reader) keepSampled(candidates runs.List, minTime, maxTime int64) (runs.List, error) {
	minTime, maxTime = r.clampRange(minTime, maxTime)
	uncertain := candidates
	for _, block := range slices.Backward(r.sources.blocks) {
		if len(uncertain) > 0 && r.showsWholeBlock(block, minTime, maxTime) {
			uncertain = block.findAbsentSeries(uncertain, minTimestamp)
		}
	}
	if len(uncertain) == 0 {
		return candidates, nil
	}
	ids := uncertain.Expand()
	var confirmed runs.List
	confirm := func(first int, batch *Samples) {
		for _, id := range ids[first:][:batch.SeriesCount] {
			confirmed = confirmed.AppendID(id)
		}
	}
	if err := r.scanVisible(r.sources, ids, minTime, maxTime, true, confirm); err != nil {
		return nil, err
	}
	return runs.Subtract(candidates, runs.Subtract(uncertain, confirmed)), nil
}

// showsWholeBlock reports whether every sample of b is in the range and in the epoch.
func (r *Reader) showsWholeBlock(b *block, minTime, maxTime int64) bool {
	return b.minTime >= max(minTime, r.barrier.cutoff) && b.maxTime <= min(maxTime, r.epoch.Watermark) &&
		b.maxTag < r.epoch.Number && !r.sources.deletions.affectsBlock(b)
}

// maxSelectionSlack is how far outside its range the samples of a selected series may be
// before UpdateSelection checks it again.
const maxSelectionSlack = uint64(3 * time.Minute / time.Millisecond)

// Selection caches the result of Select between readers of one partition, on any
// replica and in any order of epochs. It is not safe for concurrent use.
type Selection struct {
	// Runs is the result of the last UpdateSelection. It is immutable, and replaced by a change.
	Runs runs.List

	matchers []*labels.Matcher
	// Runs and absent together hold the matching series below matchedEnd of view.listParts
	// from matchedMinTime on, at tierVersion, except those in the retired set of retiredEpoch.
	absent                    runs.List
	matchedEnd                SeriesID
	matchedMinTime            int64
	tierVersion, retiredEpoch uint64
	// The series of Runs were selected for parts of selectedRange. Those of absent have no
	// sample in absentRange at absentEpoch.
	selectedRange, absentRange timeRange
	absentEpoch                topology.Epoch
}

// NewSelection returns an empty Selection for matchers.
func NewSelection(matchers []*labels.Matcher) *Selection { return &Selection{matchers: matchers} }

// UpdateSelection sets selection.Runs to a result that Select could give, and reports whether
// it changed. It evaluates the matchers only on series that are new since the last call, and
// keeps a series for a few minutes after it has left the range.
func (r *Reader) UpdateSelection(selection *Selection, minTime, maxTime int64) (hasChanged bool) {
	defer r.guardFaults().finish(nil)
	minTime, maxTime = r.clampRange(minTime, maxTime)
	s, requested := *selection, timeRange{minTime, maxTime}
	if s.tierVersion != r.view.tierVersion || s.retiredEpoch != r.retired.epoch || minTime < s.matchedMinTime {
		s = Selection{matchers: s.matchers, matchedMinTime: r.view.extendMinTime(minTime), tierVersion: r.view.tierVersion, retiredEpoch: r.retired.epoch, selectedRange: requested}
	}
	s.selectedRange.extend(minTime, maxTime)
	hasLaterSeries := len(s.Runs) > 0 && s.Runs[len(s.Runs)-1].End > r.barrier.seriesCount
	if hasLaterSeries || uint64(minTime-s.selectedRange.minTime) > maxSelectionSlack || uint64(s.selectedRange.maxTime-maxTime) > maxSelectionSlack {
		s.Runs, s.absent, s.selectedRange = nil, runs.Unite([]runs.List{s.Runs, s.absent}), requested
	} else if s.absentEpoch == r.epoch && s.absentRange == s.selectedRange {
		return false
	}
	parts := r.view.listParts(runs.Run{Start: s.matchedEnd, End: r.barrier.seriesCount}, s.matchedMinTime)
	if matched := r.matchSeries(r.view.appendReturnedParts(parts, runs.Run{End: r.barrier.seriesCount}), s.matchers); len(matched) > 0 {
		s.absent = runs.Unite([]runs.List{s.absent, runs.Subtract(matched, s.Runs)})
	}
	s.matchedEnd, s.absentRange, s.absentEpoch = max(s.matchedEnd, r.barrier.seriesCount), s.selectedRange, r.epoch
	absent := r.findAbsentSeries(s.absent, s.absentRange.minTime, s.absentRange.maxTime)
	absent = runs.Unite([]runs.List{absent, runs.Intersect(s.absent, runs.FromRange(r.barrier.seriesCount, NoSeries))})
	s.Runs, s.absent = runs.Unite([]runs.List{s.Runs, runs.Subtract(s.absent, absent)}), absent
	hasChanged = !slices.Equal(s.Runs, selection.Runs)
	if !hasChanged {
		s.Runs = selection.Runs
	}
	*selection = s
	return hasChanged
}

// extendMinTime returns the least time for which listParts gives the same parts as for minTime.
func (v *view) extendMinTime(minTime int64) int64 {
	for _, archive := range slices.Backward(v.archives) {
		if archive.MaxEndTime <= minTime {
			return archive.MaxEndTime
		}
	}
	return minTimestamp
}
