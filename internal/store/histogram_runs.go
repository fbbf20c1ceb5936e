package store

import (
	"bytes"

	"github.com/prometheus/prometheus/model/histogram"

	"panedb/internal/store/source"
)

// HistogramRun is consecutive samples of one series: floats, or histograms that differ only in their counts and sums.
type HistogramRun struct {
	// Layout is a read-only histogram whose counts and sum are unspecified, or nil for floats. Consecutive
	// runs of one layout mostly share it. The visitor may keep it.
	Layout *histogram.FloatHistogram
	Count  int
	// Values has columns of Count values: the floats, or the count, the sum, the zero count, the positive and
	// the negative buckets. A stale marker is a float, or a histogram with such a sum.
	Values []float64
}

// ScanHistogramRuns is ScanWindows without a decoded histogram for each sample. How samples are
// divided into runs is unspecified. The slices are read-only and valid until visit returns.
func (r *Reader) ScanHistogramRuns(ids []SeriesID, minTime, maxTime int64, stride Stride, visit func(index int, timestamps []int64, runs []HistogramRun)) error {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	var runs []HistogramRun
	return r.scanEncoded(r.selectWindows(minTime, stride), ids, minTime, maxTime, false, true, func(state *readerScan, first int, batch *source.Batch) {
		if batch.EncodedHistograms == nil {
			for index := range batch.SeriesCount {
				runs = append(runs[:0], HistogramRun{Count: len(batch.Timestamps), Values: batch.GetValues(index)})
				visit(first+index, batch.Timestamps, runs)
			}
		} else if runs = state.appendRuns(runs[:0], batch); state.Err == nil {
			visit(first, batch.Timestamps, runs)
		}
	})
}

func (s *readerScan) appendRuns(runs []HistogramRun, series *source.Batch) []HistogramRun {
	if s.SetError(s.HistogramMemory.AddBytes(source.SumLengths(series.EncodedHistograms))); s.Err != nil {
		return nil
	}
	split, err := s.splitter.SplitSamples(series.Values, series.EncodedHistograms)
	s.SetError(err)
	var layout *histogram.FloatHistogram
	for index, run := range split {
		if run.First == nil {
			layout = nil
		} else if index == 0 || !bytes.Equal(run.First, split[index-1].First) {
			layout, err = decodeHistogram(run.First)
			s.SetError(err)
		}
		runs = append(runs, HistogramRun{layout, run.Count, run.Values})
	}
	return runs
}
