package store

import (
	"panedb/internal/store/blockfile"
	"panedb/internal/store/runs"
	"panedb/internal/store/source"
)

// ScanWindowBatches is ScanBatches, but may omit any sample outside the windows of stride.
func (r *Reader) ScanWindowBatches(ids []SeriesID, minTime, maxTime int64, stride Stride, visit func(first int, batch *Samples)) error {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.scanVisible(r.selectWindows(minTime, stride), ids, minTime, maxTime, false, visit)
}

// selectWindows requires the mutex.
func (r *Reader) selectWindows(minTime int64, stride Stride) source.Set {
	inputs := r.sources
	if stride.Width > 0 && stride.Width < stride.Interval {
		inputs.Filter = source.WindowFilter{Stride: stride, Origin: minTime}
	}
	return inputs
}

// ScanWindows is ScanWindowBatches for one series at a time.
func (r *Reader) ScanWindows(ids []SeriesID, minTime, maxTime int64, stride Stride, visit func(index int, samples *Samples)) error {
	return r.ScanWindowBatches(ids, minTime, maxTime, stride, func(first int, batch *Samples) {
		batch.Split(func(index int) { visit(first+index, batch) })
	})
}

// VisitPresence calls visit with time ranges and the subsets of ids that may have samples in them.
// Together they cover every sample from minTime to maxTime. It reads no rows.
func (r *Reader) VisitPresence(ids runs.List, minTime, maxTime int64, visit func(present runs.List, minTime, maxTime int64)) {
	defer r.guardFaults().finish(nil)
	minTime, maxTime = r.clampRange(minTime, maxTime)
	for _, b := range r.sources.Blocks {
		if b.Overlaps(minTime, maxTime) {
			visit(b.FilterSeries(ids, minTime, blockfile.PresentSeries), max(b.MinTime, minTime), min(b.MaxTime, maxTime))
		}
	}
	for _, h := range r.sources.Heads {
		if h.Overlaps(minTime, maxTime) {
			visit(h.FilterSeries(ids, blockfile.PresentSeries), max(h.MinTime.Load(), minTime), maxTime)
		}
	}
}
