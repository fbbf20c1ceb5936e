package store

import (
	"math"
	"slices"

	"panedb/internal/store/runs"
)

// seriesSpan is consecutive series of a block. None has a sample in the block's last
// endAge seconds.
type seriesSpan struct {
	runs.Run
	endAge uint32
}

// endAgeTolerance is how many seconds the true end of a series may precede that of its span.
// It exceeds the usual scrape intervals, so that series that have not ended share spans.
const endAgeTolerance = 90

// seekSpan returns the index of the first span from start on that ends after id. It searches
// without checksums; the spans on both sides of the result prove it.
func (b *block) seekSpan(start int, id SeriesID) int {
	spans, length := b.spans.Unverified[start:], 1
	for length < len(spans) && spans[length-1].End <= id {
		length *= 4
	}
	offset, _ := slices.BinarySearchFunc(spans[:min(length, len(spans))], id, func(span seriesSpan, id SeriesID) int {
		return int(span.End) - 1 - int(id)
	})
	b.spans.SliceWithin(start+offset-1, start+offset+1)
	return start + offset
}

// findGap returns the IDs from id on that the block lacks. It is empty if the block has id.
func (b *block) findGap(id SeriesID) runs.Run {
	if position := b.seekSpan(0, id); position < b.spans.Len() {
		return runs.Run{Start: id, End: max(id, b.spans.Get(position).Start)}
	}
	return runs.Run{Start: id, End: NoSeries}
}

// filterSeries returns the candidates that may have a sample at or after minTime. For
// minTimestamp it returns exactly those that the block holds.
func (b *block) filterSeries(candidates runs.List, minTime int64) runs.List {
	return runs.Subtract(candidates, b.findAbsentSeries(candidates, minTime))
}

// findAbsentSeries returns the other candidates, which are few in a recent range.
func (b *block) findAbsentSeries(candidates runs.List, minTime int64) (absent runs.List) {
	maxEndAge := uint64(b.maxTime-min(minTime, b.maxTime)) / 1000
	var span seriesSpan
	position := -1
	for _, run := range candidates {
		for run.Start < run.End {
			if span.End <= run.Start {
				position, span = b.seekSpan(position+1, run.Start), seriesSpan{Run: runs.Run{Start: NoSeries, End: NoSeries}}
				if position < b.spans.Len() {
					span = b.spans.Unverified[position]
				}
				if uint64(span.endAge) > maxEndAge {
					span.Start = span.End
				}
			}
			if run.Start < span.Start {
				absent = absent.AppendRun(runs.Run{Start: run.Start, End: min(span.Start, run.End)})
			}
			run.Start = span.End
		}
	}
	return absent
}

// listSeries returns exactly the series with a sample at or after minTime.
func (b *block) listSeries(minTime int64) runs.List {
	if b.maxTime < minTime {
		return nil
	}
	var expired []runs.Run
	if b.minTime < minTime {
		var cache rowCache
		for index := range b.rowCount {
			row := b.getRow(&cache, index)
			if _, maxTime, _ := b.readTimelineHeader(row.timeline); maxTime < minTime {
				expired = append(expired, runs.Run{Start: row.id, End: row.id + 1})
			}
		}
	}
	return runs.Subtract(b.filterSeries(allSeries, minTimestamp), runs.Normalize(expired))
}

// buildSpans returns the spans of ids. ended holds, in no order, the last timestamps of
// some of them; the others count as lasting until maxTime.
func buildSpans(ids runs.List, ended []timedRun, maxTime int64) (spans []seriesSpan) {
	// maxEndAge is the greatest true age in the last span.
	var maxEndAge uint32
	add := func(start, end SeriesID, endAge uint32) {
		if start == end {
			return
		}
		if len(spans) > 0 {
			last := &spans[len(spans)-1]
			if last.End == start && max(maxEndAge, endAge)-min(last.endAge, endAge) <= endAgeTolerance {
				last.End, last.endAge, maxEndAge = end, min(last.endAge, endAge), max(maxEndAge, endAge)
				return
			}
		}
		spans, maxEndAge = append(spans, seriesSpan{runs.Run{Start: start, End: end}, endAge}), endAge
	}
	ended = sortByStart(ended)
	for _, run := range ids {
		for ; len(ended) > 0 && ended[0].start < run.End; ended = ended[1:] {
			add(run.Start, ended[0].start, 0)
			add(ended[0].start, ended[0].end, uint32(min(uint64(maxTime-ended[0].maxTime)/1000, math.MaxUint32)))
			run.Start = ended[0].end
		}
		add(run.Start, run.End, 0)
	}
	return spans
}
