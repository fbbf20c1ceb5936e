package store

import (
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/store/blockfile"
	"panedb/internal/store/runs"
	"panedb/internal/store/source"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
)

// maxSelectionSlack is how far outside its range the samples of a selected series may be
// before UpdateSelection checks it again.
const maxSelectionSlack = uint64(3 * time.Minute / time.Millisecond)

// Selection caches the result of Select between readers of one Store and tenant (see InstanceID),
// in any order of epochs. It is not safe for concurrent use.
type Selection struct {
	// Runs is the result of the last UpdateSelection. It is immutable, and replaced by a change.
	Runs runs.List

	matchers []*labels.Matcher
	// Runs and absent together hold the matching series below matchedEnd that have a sample from
	// matchedMinTime on, except those that have returned since activationVersion and those in
	// the retired set of retiredEpoch.
	absent                          runs.List
	matchedEnd                      SeriesID
	matchedMinTime                  int64
	activationVersion, retiredEpoch uint64
	// The series of Runs were selected for parts of selectedRange. Those of absent have no
	// sample in it at epoch, which was read from the view with these versions.
	selectedRange            source.TimeRange
	epoch                    topology.Epoch
	viewVersion, tierVersion uint64
}

// NewSelection returns an empty Selection for matchers.
func NewSelection(matchers []*labels.Matcher) *Selection { return &Selection{matchers: matchers} }

// SetMatchers replaces the matchers by equal ones. A caller that keeps s for long sets nil between its updates, since a pattern can be large.
func (s *Selection) SetMatchers(matchers []*labels.Matcher) { s.matchers = matchers }

// UpdateSelection sets selection.Runs to a result that Select could give, and reports whether
// it changed. It evaluates the matchers only on series that are new since the last call, and
// keeps a series for a few minutes after it has left the range.
func (r *Reader) UpdateSelection(selection *Selection, minTime, maxTime int64) (hasChanged bool) {
	defer r.guardFaults().finish(nil)
	minTime, maxTime = r.clampRange(minTime, maxTime)
	s, v, requested := *selection, r.view, source.TimeRange{MinTime: minTime, MaxTime: maxTime}
	if s.activationVersion != v.activationVersion || s.retiredEpoch != r.retired.epoch || minTime < s.matchedMinTime {
		s = Selection{matchers: s.matchers, matchedMinTime: minTimestamp, activationVersion: v.activationVersion, retiredEpoch: r.retired.epoch, selectedRange: requested}
	}
	if s.tierVersion != v.tierVersion {
		s.dropArchivedSeries(v, minTime)
	}
	// unchecked holds the matching series that are in neither list.
	var unchecked runs.List
	checkedRange := s.selectedRange
	s.selectedRange.Extend(minTime, maxTime)
	hasLaterSeries := len(s.Runs) > 0 && s.Runs[len(s.Runs)-1].End > r.barrier.seriesCount
	if hasLaterSeries || uint64(minTime-s.selectedRange.MinTime) > maxSelectionSlack || uint64(s.selectedRange.MaxTime-maxTime) > maxSelectionSlack {
		unchecked = runs.Unite([]runs.List{s.Runs, s.absent})
		s.Runs, s.absent, s.selectedRange = nil, nil, requested
	} else if s.epoch == r.epoch && checkedRange == s.selectedRange {
		return false
	}
	if s.matchedEnd > r.barrier.seriesCount {
		known := runs.FromRange(0, r.barrier.seriesCount)
		s.absent, unchecked = runs.Intersect(s.absent, known), runs.Intersect(unchecked, known)
	}
	sampled := s.findSampledSeries(v, checkedRange)
	parts := v.appendReturnedParts(v.listParts(runs.Run{Start: s.matchedEnd, End: r.barrier.seriesCount}, s.matchedMinTime), runs.Run{End: r.barrier.seriesCount})
	unchecked = runs.Unite([]runs.List{unchecked, runs.Subtract(r.matchSeries(parts, s.matchers), s.Runs)})
	if syncutil.IsClosed(r.interrupt) {
		return false
	}
	absent := v.selectSources(math.MaxUint64).FindAbsentSeries(unchecked, s.selectedRange.MinTime, s.selectedRange.MaxTime)
	sampled = runs.Unite([]runs.List{sampled, runs.Subtract(unchecked, absent)})
	s.Runs, s.absent = runs.Unite([]runs.List{s.Runs, sampled}), runs.Unite([]runs.List{runs.Subtract(s.absent, sampled), absent})
	s.matchedEnd, s.epoch, s.viewVersion = r.barrier.seriesCount, r.epoch, v.version
	hasChanged = !slices.Equal(s.Runs, selection.Runs)
	if !hasChanged {
		s.Runs = selection.Runs
	}
	*selection = s
	return hasChanged
}

// dropArchivedSeries forgets the absent series that a read from minTime on no longer searches.
func (s *Selection) dropArchivedSeries(v *view, minTime int64) {
	s.matchedMinTime, s.tierVersion = max(s.matchedMinTime, v.extendMinTime(minTime)), v.tierVersion
	var kept []runs.List
	for _, searched := range v.listParts(runs.Run{End: s.matchedEnd}, s.matchedMinTime) {
		kept = append(kept, searched.part.FilterSeries(s.absent))
	}
	s.absent = runs.Unite(kept)
}

// findSampledSeries returns the series of s.absent that may now have a sample in s.selectedRange.
// It skips the blocks that were searched for checkedRange with the same result.
func (s *Selection) findSampledSeries(v *view, checkedRange source.TimeRange) runs.List {
	var sampled []runs.List
	minTime, maxTime := s.selectedRange.MinTime, s.selectedRange.MaxTime
	isRepeated := s.viewVersion == v.version && minTime == checkedRange.MinTime && minTime <= checkedRange.MaxTime
	for _, b := range source.ListBlocksSince(v.blocks, minTime) {
		if len(s.absent) > 0 && b.Overlaps(minTime, maxTime) && (!isRepeated || !b.Overlaps(minTime, checkedRange.MaxTime)) {
			sampled = append(sampled, b.FilterSeries(s.absent, minTime, blockfile.PresentSeries))
		}
	}
	for _, h := range v.heads {
		if len(s.absent) > 0 && h.Overlaps(minTime, maxTime) {
			sampled = append(sampled, h.FilterSeries(s.absent, blockfile.PresentSeries))
		}
	}
	return runs.Unite(sampled)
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
