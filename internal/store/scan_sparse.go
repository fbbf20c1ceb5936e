package store

import (
	"panedb/internal/store/blockfile"
	"panedb/internal/store/runs"
	"panedb/internal/store/source"
)

// ScanFloatBatches is ScanBatches, but may omit any sample outside the windows of stride, and decodes no
// histogram. Samples.Histograms is nil, and hasHistograms tells whether it would not be.
func (r *Reader) ScanFloatBatches(ids []SeriesID, minTime, maxTime int64, stride Stride, visit func(first int, batch *Samples, hasHistograms bool)) error {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.scanEncoded(r.selectWindows(minTime, stride), ids, minTime, maxTime, false, false, func(_ *readerScan, first int, batch *source.Batch) {
		batch.Histograms = nil
		visit(first, &batch.Samples, source.SumLengths(batch.EncodedHistograms) > 0)
	})
}

// selectWindows requires the mutex.
func (r *Reader) selectWindows(minTime int64, stride Stride) source.Set {
	inputs := r.sources
	if stride.Width > 0 && stride.Width < stride.Interval {
		inputs.Filter = source.WindowFilter{Stride: stride, Origin: minTime}
	}
	return inputs
}

// ScanWindows is Scan, but may omit any sample outside the windows of stride.
func (r *Reader) ScanWindows(ids []SeriesID, minTime, maxTime int64, stride Stride, visit func(index int, samples *Samples)) error {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.scanVisible(r.selectWindows(minTime, stride), ids, minTime, maxTime, false, func(first int, batch *Samples) {
		batch.Split(func(index int) { visit(first+index, batch) })
	})
}

// VisitPresence calls visit with time ranges and the subsets of ids that may have samples in them.
// Together they cover every sample from minTime to maxTime. It reads no rows. A subset is valid until visit returns.
func (r *Reader) VisitPresence(ids runs.List, minTime, maxTime int64, visit func(present runs.List, minTime, maxTime int64)) {
	defer r.guardFaults().finish(nil)
	minTime, maxTime = r.clampRange(minTime, maxTime)
	var present runs.List
	for _, b := range source.ListBlocksSince(r.sources.Blocks, minTime) {
		if b.Overlaps(minTime, maxTime) {
			present = b.AppendSeries(present[:0], ids, minTime, blockfile.PresentSeries)
			visit(present, max(b.MinTime, minTime), min(b.MaxTime, maxTime))
		}
	}
	for _, h := range r.sources.Heads {
		if h.Overlaps(minTime, maxTime) {
			visit(h.FilterSeries(ids, blockfile.PresentSeries), max(h.MinTime.Load(), minTime), maxTime)
		}
	}
}
