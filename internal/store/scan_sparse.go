package store

import (
	"panedb/internal/store/blockfile"
	"panedb/internal/store/codec"
	"panedb/internal/store/runs"
)

// Stride selects periodic windows of a time range: the first Width milliseconds of each
// Interval, from the start of the range on. The zero value selects the whole range.
type Stride struct{ Width, Interval int64 }

// ScanWindowBatches is ScanBatches, but may omit any sample outside the windows of stride.
func (r *Reader) ScanWindowBatches(ids []SeriesID, minTime, maxTime int64, stride Stride, visit func(first int, batch *Samples)) error {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.scanVisible(r.selectWindows(minTime, stride), ids, minTime, maxTime, false, visit)
}

// selectWindows requires the mutex.
func (r *Reader) selectWindows(minTime int64, stride Stride) sources {
	inputs := r.sources
	if stride.Width > 0 && stride.Width < stride.Interval {
		inputs.filter = windowFilter{stride, minTime}
	}
	return inputs
}

// ScanWindows is ScanWindowBatches for one series at a time.
func (r *Reader) ScanWindows(ids []SeriesID, minTime, maxTime int64, stride Stride, visit func(index int, samples *Samples)) error {
	return r.ScanWindowBatches(ids, minTime, maxTime, stride, func(first int, batch *Samples) {
		batch.split(func(index int) { visit(first+index, batch) })
	})
}

// windowFilter is a Stride whose first window begins at origin.
type windowFilter struct {
	Stride
	origin int64
}

// selectSamples removes, in place, the timestamps between the windows. None is before f.origin. It appends
// the indexes of the others, plus firstIndex, to ranges.
func (f windowFilter) selectSamples(timestamps []int64, firstIndex int, ranges []codec.Range) ([]int64, []codec.Range) {
	if f.Interval == 0 {
		return timestamps, append(ranges, codec.Range{From: firstIndex, To: firstIndex + len(timestamps)})
	}
	keptCount, start := 0, f.origin
	for index := 0; index < len(timestamps); start += f.Interval {
		if distance := timestamps[index] - start; distance >= f.Interval {
			start += distance - distance%f.Interval
		}
		const skipLength = 8
		for index+skipLength < len(timestamps) && timestamps[index+skipLength] < start {
			index += skipLength
		}
		for index < len(timestamps) && timestamps[index] < start {
			index++
		}
		from := index
		for ; index < len(timestamps) && timestamps[index] < start+f.Width; index++ {
			timestamps[keptCount] = timestamps[index]
			keptCount++
		}
		if from < index {
			ranges = append(ranges, codec.Range{From: firstIndex + from, To: firstIndex + index})
		}
	}
	return timestamps[:keptCount], ranges
}

// VisitPresence calls visit with time ranges and the subsets of ids that may have samples in them.
// Together they cover every sample from minTime to maxTime. It reads no rows.
func (r *Reader) VisitPresence(ids runs.List, minTime, maxTime int64, visit func(present runs.List, minTime, maxTime int64)) {
	defer r.guardFaults().finish(nil)
	minTime, maxTime = r.clampRange(minTime, maxTime)
	for _, b := range r.sources.blocks {
		if b.Overlaps(minTime, maxTime) {
			visit(b.FilterSeries(ids, minTime, blockfile.PresentSeries), max(b.MinTime, minTime), min(b.MaxTime, maxTime))
		}
	}
	for _, h := range r.sources.heads {
		if h.overlaps(minTime, maxTime) {
			visit(h.filterSeries(ids, blockfile.PresentSeries), max(h.minTime.Load(), minTime), maxTime)
		}
	}
}
