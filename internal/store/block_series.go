package store

import (
	"math"

	"panedb/internal/store/mapped"
	"panedb/internal/store/runs"
)

// seriesSpan is consecutive series of a block. None has a sample in the block's last
// endAge seconds.
type seriesSpan struct {
	runs.Run
	endAge uint32
}

// storedSpan is a seriesSpan in a file. blockSpanHighWords completes its End. A block has fewer than 2^32 rows.
type storedSpan struct {
	runs.NarrowRun
	endAge uint32
}

func encodeSpans(spans []seriesSpan) (stored []storedSpan, highWords mapped.HighWords) {
	stored = make([]storedSpan, len(spans))
	for index, span := range spans {
		stored[index] = storedSpan{runs.NarrowRun{Start: uint32(span.Start), End: highWords.SplitNumber(index, span.End)}, span.endAge}
	}
	return stored, highWords
}

// getSpan returns a span that seekSpan has verified.
func (b *block) getSpan(index int) seriesSpan {
	stored := b.spans.Unverified[index]
	end := b.spanHighWords.JoinNumber(index, stored.End)
	return seriesSpan{runs.Run{Start: end - SeriesID(stored.End-stored.Start), End: end}, stored.endAge}
}

// endAgeTolerance is how many seconds the true end of a series may precede that of its span.
// It exceeds the usual scrape intervals, so that series that have not ended share spans.
const endAgeTolerance = 90

// seekSpan returns the index of the first span that ends after id, which is likely near hint.
// It searches without checksums; the spans on both sides of the result prove it.
func (b *block) seekSpan(hint int, id SeriesID) int {
	spans := b.spans.Unverified
	index := searchNear(hint, 0, len(spans), func(index int) bool { return b.spanHighWords.JoinNumber(index, spans[index].End) > id })
	b.spans.SliceWithin(index-1, index+1)
	b.spanHighWords.VerifyRange(index-1, index+1)
	return index
}

// findGap returns the IDs from id on that the block lacks, and the result of seekSpan. The
// gap is empty if the block has id.
func (b *block) findGap(id SeriesID, hint int) (gap runs.Run, spanIndex int) {
	if id >= b.endID {
		return runs.Run{Start: b.endID, End: NoSeries}, hint
	}
	spanIndex = b.seekSpan(hint, id)
	return runs.Run{Start: id, End: max(id, b.getSpan(spanIndex).Start)}, spanIndex
}

// presence selects the result of a filter. Callers ask for the one that is likely short.
type presence bool

const (
	presentSeries presence = true
	absentSeries  presence = false
)

// filterSeries returns the candidates that may have a sample at or after minTime, or the
// others. For minTimestamp it is exact.
func (b *block) filterSeries(candidates runs.List, minTime int64, kept presence) (result runs.List) {
	if len(candidates) == 0 {
		return nil
	}
	b.file.Map()
	maxEndAge := uint64(b.maxTime-min(minTime, b.maxTime)) / 1000
	var span seriesSpan
	position := -1
	for _, run := range candidates {
		for run.Start < run.End {
			if span.End <= run.Start {
				position, span = b.seekSpan(position+1, run.Start), seriesSpan{Run: runs.Run{Start: NoSeries, End: NoSeries}}
				if position < b.spans.Len() {
					span = b.getSpan(position)
				}
				if uint64(span.endAge) > maxEndAge {
					span.Start = span.End
				}
			}
			part := runs.Run{Start: run.Start, End: min(span.Start, run.End)}
			if kept == presentSeries {
				part = runs.Run{Start: max(run.Start, span.Start), End: min(span.End, run.End)}
			}
			if part.Start < part.End {
				result = result.AppendRun(part)
			}
			run.Start = span.End
		}
	}
	return result
}

// listSeries returns exactly the series with a sample at or after minTime.
func (b *block) listSeries(minTime int64) runs.List {
	if b.maxTime < minTime {
		return nil
	}
	var expired []runs.Run
	if b.minTime < minTime {
		timelines := mapped.NewCursor(&b.timelines)
		b.visitRuns(0, b.rowCount, func(run rowRun) {
			if b.readTimeline(&timelines, run.timeline).maxTime < minTime {
				expired = append(expired, runs.Run{Start: run.id, End: run.id + SeriesID(run.rowCount)})
			}
		})
	}
	return runs.Subtract(b.filterSeries(allSeries, minTimestamp, presentSeries), runs.Normalize(expired))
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
