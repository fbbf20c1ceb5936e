package window

import (
	"math"
	"slices"
	"unsafe"

	"github.com/zeebo/xxh3"

	"panedb/internal/matrix"
	"panedb/internal/sliceutil"
)

// MaxLookaheadWidth bounds the widths of a Lookahead, which stores ages in 32 bits.
const MaxLookaheadWidth = math.MaxInt32

// maxResetCount is the most counter resets that a Lookahead keeps for one series.
const maxResetCount = 8

// Lookahead holds what rate and increase, over some widths, need from the samples
// up to a time, for that time and the next few steps. The start of a long window
// at a future step is already in the past, so one scan of the whole window serves
// all those steps; each then reads only the samples that came later.
type Lookahead struct {
	// ends are the ends of the windows. The samples up to ends.Start are recorded.
	ends   matrix.Steps
	widths []int64
	rows   []lookaheadRow
	resets []recordedReset
	// starts has, by timeline, step and width, the start of each window. Timeline 0
	// has no samples. lastAges has the last sample of each timeline.
	starts   []windowStart
	lastAges []int32
	// firstValues has, by step, row and width, the first value of each window. If
	// they are all a small integer below lookaheadRow.lastValue, it is empty and
	// firstDeltas has those integers.
	firstValues []float64
	firstDeltas []int32
}

type lookaheadRow struct {
	lastValue float64
	// timeline is negative if the row is invalid.
	timeline               int32
	firstReset, resetCount uint16
}

// windowStart describes the recorded samples in one window. An age is
// Lookahead.ends.Start minus a timestamp.
type windowStart struct{ firstAge, count int32 }

// recordedReset is the age of a value that is below its predecessor, and that predecessor.
type recordedReset struct {
	previous float64
	age      int32
}

// GetEnds returns the window ends that l serves.
func (l *Lookahead) GetEnds() matrix.Steps { return l.ends }

// HasWidth reports whether l serves windows of a width.
func (l *Lookahead) HasWidth(width int64) bool { return slices.Contains(l.widths, width) }

// Invalidate makes Continuation.Evaluate refuse a row, whose recorded samples have changed.
func (l *Lookahead) Invalidate(row int) { l.rows[row].timeline = -1 }

// Bytes returns the size of the arrays.
func (l *Lookahead) Bytes() int {
	return 16*(cap(l.rows)+cap(l.resets)) + 8*(cap(l.starts)+cap(l.firstValues)) + 4*(cap(l.lastAges)+cap(l.firstDeltas))
}

// Recorder fills a Lookahead. It reuses its buffers.
type Recorder struct {
	target      *Lookahead
	firstValues []float64
	timelines   map[xxh3.Uint128]int32

	// The fields below describe the timestamps with this token.
	token    uint64
	timeline int32
	indexes  []int32 // by step and width: the first sample of the window, or any
	counts   []int32
	starts   []windowStart
}

// Start empties target and gives it rowCount rows without samples.
func (r *Recorder) Start(target *Lookahead, ends matrix.Steps, widths []int64, rowCount int) {
	windowCount := ends.Count * len(widths)
	target.ends, target.widths, target.resets = ends, append(target.widths[:0], widths...), target.resets[:0]
	target.starts, target.lastAges = append(target.starts[:0], make([]windowStart, windowCount)...), append(target.lastAges[:0], 0)
	target.rows = sliceutil.Resize(target.rows, rowCount)
	clear(target.rows)
	r.target, r.token, r.firstValues = target, 0, sliceutil.Resize(r.firstValues, windowCount*rowCount)
	r.indexes, r.counts, r.starts = sliceutil.Resize(r.indexes, windowCount), sliceutil.Resize(r.counts, ends.Count), sliceutil.Resize(r.starts, windowCount+1)
	if r.timelines == nil {
		r.timelines = map[xxh3.Uint128]int32{}
	}
	clear(r.timelines)
}

// Record sets a row from its samples, which include those of the widest window at
// the first end, none later, and none older than MaxLookaheadWidth.
func (r *Recorder) Record(row int, series *Series) {
	l, values, resets := r.target, series.live.values, series.getResets()
	if len(values) == 0 {
		return
	}
	if len(resets) > maxResetCount || len(l.resets) > math.MaxUint16 {
		l.Invalidate(row)
		return
	}
	if token := series.live.token; token == 0 || token != r.token {
		r.token = token
		r.recordTimeline(series.live.timestamps)
	}
	l.rows[row] = lookaheadRow{values[len(values)-1], r.timeline, uint16(len(l.resets)), uint16(len(resets))}
	for _, index := range resets {
		l.resets = append(l.resets, recordedReset{values[index-1], int32(l.ends.Start - series.live.timestamps[index])})
	}
	widthCount := len(l.widths)
	for step := range l.ends.Count {
		firsts := r.firstValues[(step*len(l.rows)+row)*widthCount:][:widthCount]
		for i, index := range r.indexes[step*widthCount:][:widthCount] {
			firsts[i] = values[index]
		}
	}
}

// recordTimeline sets indexes and timeline. Equal timelines are stored once.
func (r *Recorder) recordTimeline(timestamps []int64) {
	l, last := r.target, int32(len(timestamps)-1)
	for i, width := range l.widths {
		countThrough(r.counts, timestamps, l.ends.Start-width, l.ends.Interval)
		for step, skipCount := range r.counts {
			index := min(skipCount, last)
			r.indexes[step*len(l.widths)+i] = index
			r.starts[step*len(l.widths)+i] = windowStart{int32(l.ends.Start - timestamps[index]), last + 1 - skipCount}
		}
	}
	lastAge := int32(l.ends.Start - timestamps[last])
	r.starts[len(r.indexes)] = windowStart{firstAge: lastAge}
	hash := xxh3.Hash128(unsafe.Slice((*byte)(unsafe.Pointer(&r.starts[0])), len(r.starts)*int(unsafe.Sizeof(r.starts[0]))))
	if r.timeline = r.timelines[hash]; r.timeline == 0 {
		r.timeline = int32(len(l.lastAges))
		r.timelines[hash] = r.timeline
		l.starts, l.lastAges = append(l.starts, r.starts[:len(r.indexes)]...), append(l.lastAges, lastAge)
	}
}

// Finish completes the Lookahead.
func (r *Recorder) Finish() {
	l := r.target
	if r.target = nil; len(l.firstValues) == 0 && l.storeDeltas(r.firstValues) {
		return
	}
	// A metric that has once needed 64 bits keeps them, so that it is not tried again.
	l.firstValues, l.firstDeltas = append(l.firstValues[:0], r.firstValues...), nil
}

// storeDeltas sets firstDeltas, and reports whether they give back every bit.
func (l *Lookahead) storeDeltas(firstValues []float64) bool {
	l.firstDeltas = sliceutil.Resize(l.firstDeltas, len(firstValues))
	widthCount, index := len(l.widths), 0
	for range l.ends.Count {
		for _, row := range l.rows {
			if row.timeline > 0 {
				deltas, difference := l.firstDeltas[index:][:widthCount], uint64(0)
				for i, first := range firstValues[index:][:widthCount] {
					deltas[i] = int32(row.lastValue - first)
					difference |= math.Float64bits(row.lastValue-float64(deltas[i])) ^ math.Float64bits(first)
				}
				if difference != 0 {
					return false
				}
			}
			index += widthCount
		}
	}
	return true
}
