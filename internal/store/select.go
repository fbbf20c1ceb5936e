package store

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/store/blockfile"
	"panedb/internal/store/index"
	"panedb/internal/store/runs"
	"panedb/internal/store/source"
	"panedb/internal/tenant"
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
	selected, err := r.keepSampled(r.matchSeries(r.listParts(minTime, maxTime), matchers), minTime, maxTime)
	return selected.Expand(), err
}

// HasSamples reports whether a series has a sample in the range. It reports false after an error.
func (r *Reader) HasSamples(id SeriesID, minTime, maxTime int64) bool {
	defer r.guardFaults().finish(nil)
	sampled, _ := r.keepSampled(runs.List{{Start: id, End: id + 1}}, minTime, maxTime)
	return len(sampled) > 0
}

// MatchSeries returns those of ids that satisfy matchers, whatever the times of their samples.
func (r *Reader) MatchSeries(matchers []*labels.Matcher, ids runs.List) runs.List {
	if len(ids) == 0 {
		return nil
	}
	defer r.guardFaults().finish(nil)
	return matchParts(r.view.listPartsOfSeries(ids), r.tenant, matchers, r.interrupt)
}

// MatchLabelValues returns those of ids, which r has selected, whose label name has one of sortedValues.
// A missing label has the value "".
func (r *Reader) MatchLabelValues(name string, sortedValues []string, ids runs.List) runs.List {
	if len(ids) == 0 {
		return nil
	}
	if name == tenant.Label {
		if slices.Contains(sortedValues, "") {
			return ids
		}
		return nil
	}
	defer r.guardFaults().finish(nil)
	var lists []runs.List
	for _, candidates := range r.view.listPartsOfSeries(ids) {
		lists = append(lists, index.MatchValues(candidates.part, name, sortedValues, candidates.ids))
	}
	return runs.Unite(lists)
}

// listPartsOfSeries returns index parts that hold, with repeats, every series of ids, which is not empty.
func (v *view) listPartsOfSeries(ids runs.List) []partSeries {
	parts := v.listParts(runs.Run{Start: ids[0].Start, End: ids[len(ids)-1].End}, math.MaxInt64)
	for position := range parts {
		parts[position].ids = ids
	}
	// A series that is also in another part matches twice, which costs less than subtracting the active ones.
	for _, archive := range v.archives {
		if held := archive.FilterSeries(ids); len(held) > 0 {
			archive.Map()
			parts = append(parts, partSeries{archive.Segment, held})
		}
	}
	return parts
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
	for _, block := range source.ListBlocksSince(r.view.blocks, minTime) {
		if block.Overlaps(minTime, maxTime) {
			endID = max(endID, block.EndID)
		}
	}
	if slices.ContainsFunc(r.view.heads, func(h *source.Head) bool { return h.Overlaps(minTime, maxTime) }) {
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
			part.Map()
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
			returned.part.Map()
			parts = append(parts, partSeries{returned.part, runs.Intersect(returned.ids, runs.FromRange(ids.Start, ids.End))})
		}
	}
	return parts
}

// matchParts has an undefined result once interrupt is closed.
func matchParts(parts []partSeries, tenantID tenant.ID, matchers []*labels.Matcher, interrupt <-chan struct{}) runs.List {
	lists := make([]runs.List, len(parts))
	for position, candidates := range parts {
		lists[position] = matchTenantSeries(candidates, tenantID, matchers, interrupt)
	}
	return runs.Unite(lists)
}

// matchSeries returns the matching series of parts that are not retired.
func (r *Reader) matchSeries(parts []partSeries, matchers []*labels.Matcher) runs.List {
	return runs.Subtract(matchParts(parts, r.tenant, matchers, r.interrupt), r.retired.ids)
}

// filterByTime is sources.filterByTime for the part of the range that the epoch shows.
func (r *Reader) filterByTime(candidates runs.List, minTime, maxTime int64) runs.List {
	minTime, maxTime = r.clampRange(minTime, maxTime)
	return r.sources.FilterByTime(candidates, minTime, maxTime)
}

// keepSampled returns the candidates that have a sample in the range.
func (r *Reader) keepSampled(candidates runs.List, minTime, maxTime int64) (runs.List, error) {
	minTime, maxTime = r.clampRange(minTime, maxTime)
	uncertain := candidates
	// IDs ascend with time, so the first block that reaches a series most likely has it.
	for _, block := range source.ListBlocksSince(r.sources.Blocks, minTime) {
		if len(uncertain) > 0 && uncertain[0].Start < block.EndID && r.showsWholeBlock(block, minTime, maxTime) {
			uncertain = block.FilterSeries(uncertain, minTimestamp, blockfile.AbsentSeries)
		}
	}
	if len(uncertain) == 0 {
		return candidates, nil
	}
	ids := r.sources.FilterByTime(uncertain, minTime, maxTime).Expand()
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
func (r *Reader) showsWholeBlock(b *source.Block, minTime, maxTime int64) bool {
	return b.MinTime >= max(minTime, r.barrier.cutoff) && b.MaxTime <= min(maxTime, r.epoch.Watermark) &&
		b.MaxTag < r.epoch.Number && !r.sources.Deletions.AffectsBlock(b)
}

// MayHaveLabels is false if no series with a sample in the range has any of names. It reads no postings.
func (r *Reader) MayHaveLabels(names []string, minTime, maxTime int64) bool {
	defer r.guardFaults().finish(nil)
	return slices.ContainsFunc(r.listParts(minTime, maxTime), func(candidates partSeries) bool {
		return slices.ContainsFunc(names, func(name string) bool {
			pairCount, _ := candidates.part.ListPairs(name)
			return pairCount > 0 && name != tenant.Label
		})
	})
}
