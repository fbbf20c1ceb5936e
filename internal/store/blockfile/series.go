package blockfile

import (
	"cmp"
	"math"
	"slices"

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
func (b *Block) getSpan(index int) seriesSpan {
	stored := b.spans.Unverified[index]
	end := b.spanHighWords.JoinNumber(index, stored.End)
	return seriesSpan{runs.Run{Start: end - uint64(stored.End-stored.Start), End: end}, stored.endAge}
}

// endAgeTolerance is how many seconds the true end of a series may precede that of its span.
// It exceeds the usual scrape intervals, so that series that have not ended share spans.
const endAgeTolerance = 90

// seekSpan returns the index of the first span that ends after id, which is likely near hint.
// It searches without checksums; the spans on both sides of the result prove it.
func (b *Block) seekSpan(hint int, id uint64) int {
	spans := b.spans.Unverified
	index := searchNear(hint, 0, len(spans), func(index int) bool { return b.spanHighWords.JoinNumber(index, spans[index].End) > id })
	b.spans.SliceWithin(index-1, index+1)
	b.spanHighWords.VerifyRange(index-1, index+1)
	return index
}

// FindGap returns the IDs from id on that the block lacks, and the result of seekSpan. The
// gap is empty if the block has id.
func (b *Block) FindGap(id uint64, hint int) (gap runs.Run, spanIndex int) {
	if id >= b.EndID {
		return runs.Run{Start: b.EndID, End: math.MaxUint64}, hint
	}
	spanIndex = b.seekSpan(hint, id)
	return runs.Run{Start: id, End: max(id, b.getSpan(spanIndex).Start)}, spanIndex
}

// Presence selects the result of a filter. Callers ask for the one that is likely short.
type Presence bool

const (
	PresentSeries Presence = true
	AbsentSeries  Presence = false
)

// FilterSeries returns the candidates that may have a sample at or after MinTime, or the
// others. For math.MinInt64 it is exact.
func (b *Block) FilterSeries(candidates runs.List, minTime int64, kept Presence) runs.List {
	return b.AppendSeries(nil, candidates, minTime, kept)
}

// AppendSeries appends the result of FilterSeries to result, which must not share memory with candidates.
func (b *Block) AppendSeries(result, candidates runs.List, minTime int64, kept Presence) runs.List {
	if len(candidates) == 0 {
		return result
	}
	b.file.Map()
	maxEndAge := uint64(b.MaxTime-min(minTime, b.MaxTime)) / 1000
	var span seriesSpan
	position := -1
	for _, run := range candidates {
		for run.Start < run.End {
			if span.End <= run.Start {
				position, span = b.seekSpan(position+1, run.Start), seriesSpan{Run: runs.Run{Start: math.MaxUint64, End: math.MaxUint64}}
				if position < b.spans.Len() {
					span = b.getSpan(position)
				}
				if uint64(span.endAge) > maxEndAge {
					span.Start = span.End
				}
			}
			part := runs.Run{Start: run.Start, End: min(span.Start, run.End)}
			if kept == PresentSeries {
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

// ListSeries returns exactly the series with a sample at or after MinTime.
func (b *Block) ListSeries(minTime int64) runs.List {
	if b.MaxTime < minTime {
		return nil
	}
	var expired []runs.Run
	if b.MinTime < minTime {
		timelines := mapped.NewCursor(&b.Timelines)
		b.VisitRuns(0, b.RowCount, func(run RowRun) {
			if b.ReadTimeline(&timelines, run.Timeline).MaxTime < minTime {
				expired = append(expired, runs.Run{Start: run.ID, End: run.ID + uint64(run.RowCount)})
			}
		})
	}
	return runs.Subtract(b.FilterSeries(runs.FromRange(0, math.MaxUint64), math.MinInt64, PresentSeries), runs.Normalize(expired))
}

// endedRun is consecutive series with one last timestamp.
type endedRun struct {
	runs.Run
	maxTime int64
}

// buildSpans returns the spans of ids. ended holds, in no order, the last timestamps of
// some of them; the others count as lasting until MaxTime.
func buildSpans(ids runs.List, ended []endedRun, maxTime int64) (spans []seriesSpan) {
	// maxEndAge is the greatest true age in the last span.
	var maxEndAge uint32
	add := func(start, end uint64, endAge uint32) {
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
	slices.SortFunc(ended, func(a, b endedRun) int { return cmp.Compare(a.Start, b.Start) })
	for _, run := range ids {
		for ; len(ended) > 0 && ended[0].Start < run.End; ended = ended[1:] {
			add(run.Start, ended[0].Start, 0)
			add(ended[0].Start, ended[0].End, uint32(min(uint64(maxTime-ended[0].maxTime)/1000, math.MaxUint32)))
			run.Start = ended[0].End
		}
		add(run.Start, run.End, 0)
	}
	return spans
}
