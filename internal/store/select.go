package store

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/store/runs"
)

// Select returns, ascending, the matching series that may have samples in the
// range. It can include series that have none.
func (r *Reader) Select(matchers []*labels.Matcher, minTime, maxTime int64) []SeriesID {
	defer r.guardFaults().finish(nil)
	return r.filterByTime(r.matchSeries(matchers, 0), minTime, maxTime).Expand()
}

// SelectExact is Select without the series that have no sample in the range.
func (r *Reader) SelectExact(matchers []*labels.Matcher, minTime, maxTime int64) (_ []SeriesID, err error) {
	defer r.guardFaults().finish(&err)
	selected, err := r.keepSampled(r.filterByTime(r.matchSeries(matchers, 0), minTime, maxTime), minTime, maxTime)
	return selected.Expand(), err
}

// keepSampled returns the candidates that have a sample in the range.
func (r *Reader) keepSampled(candidates runs.List, minTime, maxTime int64) (runs.List, error) {
	minTime, maxTime = r.clampRange(minTime, maxTime)
	uncertain := candidates
	for _, block := range r.sources.blocks {
		if block.minTime >= max(minTime, r.barrier.cutoff) && block.maxTime <= maxTime && block.maxTag < r.epoch.Number && !r.sources.deletions.affectsBlock(block) {
			uncertain = runs.Subtract(uncertain, block.idRuns)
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
	if err := r.scanVisible(ids, minTime, maxTime, true, confirm); err != nil {
		return nil, err
	}
	return runs.Subtract(candidates, runs.Subtract(uncertain, confirmed)), nil
}

// Selection caches the result of Select between readers of one partition, on any
// replica and in any order of epochs. It is not safe for concurrent use.
type Selection struct {
	// IDs is the result of the last UpdateSelection. A change allocates a new slice.
	IDs []SeriesID
	// Runs is IDs as runs. It is immutable, and replaced by a change.
	Runs runs.List

	matchers []*labels.Matcher
	// matched holds the matching series below matchedEnd, whatever their time
	// range, except those in the retired set of retiredEpoch.
	matched      runs.List
	matchedEnd   SeriesID
	retiredEpoch uint64
}

// NewSelection returns an empty Selection for matchers.
func NewSelection(matchers []*labels.Matcher) *Selection { return &Selection{matchers: matchers} }

// UpdateSelection sets selection.IDs as Select would and reports whether it
// changed. It evaluates the matchers only on series that are new since the last call.
func (r *Reader) UpdateSelection(selection *Selection, minTime, maxTime int64) bool {
	defer r.guardFaults().finish(nil)
	if selection.retiredEpoch != r.retired.epoch {
		selection.matched, selection.matchedEnd, selection.retiredEpoch = nil, 0, r.retired.epoch
	}
	if selection.matchedEnd < r.barrier.seriesCount {
		selection.matched = selection.matched.Concat(r.matchSeries(selection.matchers, selection.matchedEnd))
		selection.matchedEnd = r.barrier.seriesCount
	}
	selected := selection.matched
	if selection.matchedEnd > r.barrier.seriesCount {
		selected = runs.Intersect(selected, runs.FromRange(0, r.barrier.seriesCount))
	}
	selected = r.filterByTime(selected, minTime, maxTime)
	if selected.HasElements(selection.IDs) {
		return false
	}
	selection.IDs, selection.Runs = selected.Expand(), slices.Clone(selected)
	return true
}

// filterByTime returns the candidates that are in a block or head that overlaps the range.
func (r *Reader) filterByTime(candidates runs.List, minTime, maxTime int64) runs.List {
	if minTime, maxTime = r.clampRange(minTime, maxTime); minTime > maxTime {
		return nil
	}
	absent := candidates
	for _, block := range slices.Backward(r.view.blocks) {
		if len(absent) > 0 && block.overlaps(minTime, maxTime) {
			absent = runs.Subtract(absent, block.idRuns)
		}
	}
	for _, head := range r.view.heads {
		if len(absent) > 0 && head.overlaps(minTime, maxTime) {
			absent = runs.Subtract(absent, head.filterSeries(absent))
		}
	}
	if len(absent) == 0 {
		return candidates
	}
	return runs.Subtract(candidates, absent)
}

// matchSeries returns the matching series of the epoch from firstID on.
func (r *Reader) matchSeries(matchers []*labels.Matcher, firstID SeriesID) runs.List {
	matched := r.view.matchSeries(matchers, runs.Run{Start: firstID, End: r.barrier.seriesCount})
	if len(r.retired.ids) > 0 {
		return runs.Subtract(matched, r.retired.ids)
	}
	return matched
}

func (v *view) matchSeries(matchers []*labels.Matcher, ids runs.Run) (matched runs.List) {
	for _, part := range v.indexParts {
		bounds := part.getRange()
		matched = matched.Concat(matchPart(part, matchers, runs.FromRange(max(bounds.Start, ids.Start), min(bounds.End, ids.End))))
	}
	return matched
}

func isEquality(matcher *labels.Matcher) bool {
	return matcher.Type == labels.MatchEqual && matcher.Value != ""
}

// matchPart returns the candidates, all in the range of part, that satisfy matchers.
// It intersects the shortest postings first and evaluates expressions last.
func matchPart(part indexPart, matchers []*labels.Matcher, candidates runs.List) runs.List {
	if len(candidates) == 0 {
		return nil
	}
	postings := make([]runs.List, 0, 8)
	for _, matcher := range matchers {
		if isEquality(matcher) {
			pair, found := part.findPair(matcher.Name, matcher.Value)
			if !found {
				return nil
			}
			postings = append(postings, part.getPostings(pair))
		}
	}
	slices.SortFunc(postings, func(a, b runs.List) int { return cmp.Compare(len(a), len(b)) })
	for _, list := range postings {
		candidates = runs.Intersect(candidates, list)
	}
	for _, matcher := range matchers {
		if len(candidates) > 0 && !isEquality(matcher) && (matcher.Type != labels.MatchRegexp || matcher.Value != ".*") {
			candidates = applyMatcher(part, matcher, candidates)
		}
	}
	return candidates
}

// applyMatcher returns the candidates that satisfy matcher. A missing label has the value "".
func applyMatcher(part indexPart, matcher *labels.Matcher, candidates runs.List) runs.List {
	// differing holds the candidates whose result is not that of a missing label.
	var differing []runs.List
	matchesMissing := matcher.Matches("")
	values := matcher.SetMatches()
	if matcher.Type == labels.MatchNotEqual {
		values = []string{matcher.Value}
	}
	pairCount, getPair := part.listPairs(matcher.Name)
	switch {
	case len(values) > 0 && !slices.Contains(values, ""):
		for _, value := range values {
			if pair, found := part.findPair(matcher.Name, value); found {
				differing = append(differing, runs.Intersect(candidates, part.getPostings(pair)))
			}
		}
	case candidates.Count() < pairCount:
		differing = []runs.List{nil}
		for id := range candidates.All {
			if matcher.Matches(part.findLabelValue(id, matcher.Name)) != matchesMissing {
				differing[0] = differing[0].AppendID(id)
			}
		}
	default:
		for index := range pairCount {
			if pair := getPair(index); matcher.Matches(part.getPairValue(pair)) != matchesMissing {
				differing = append(differing, runs.Intersect(candidates, part.getPostings(pair)))
			}
		}
	}
	if matchesMissing {
		return runs.Subtract(candidates, runs.Unite(differing))
	}
	return runs.Unite(differing)
}
