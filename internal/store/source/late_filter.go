package source

import (
	"slices"

	"panedb/internal/store/blockfile"
)

// LateFilter removes from scanned batches the late samples that an epoch does not show.
type LateFilter struct {
	Visible Batch
	// Visible.Timestamps are the timestamps of SourceToken without hidden, and
	// hiddenIndexes lists, ascending, where those were.
	SourceToken   uint64
	hidden        []blockfile.LateSample
	hiddenIndexes []int
}

// HideLateSamples returns batch without batch.late.
func (f *LateFilter) HideLateSamples(batch *Batch) *Batch {
	visible := &f.Visible
	if batch.Token != f.SourceToken || !slices.Equal(batch.Late, f.hidden) {
		f.SourceToken, f.hidden, f.hiddenIndexes = batch.Token, append(f.hidden[:0], batch.Late...), f.hiddenIndexes[:0]
		for _, sample := range batch.Late {
			if index, found := slices.BinarySearch(batch.Timestamps, sample.Timestamp); found {
				f.hiddenIndexes = append(f.hiddenIndexes, index)
			}
		}
		slices.Sort(f.hiddenIndexes)
		// These tokens count down from the maximum, so they differ from the scanner's.
		visible.Timestamps, visible.Token = appendExcept(visible.Timestamps[:0], batch.Timestamps, f.hiddenIndexes), visible.Token-1
	}
	visible.copyValuesExcept(batch, f.hiddenIndexes)
	return visible
}

// copyValuesExcept copies the series of batch without the samples at the ascending indexes.
func (s *Batch) copyValuesExcept(batch *Batch, indexes []int) {
	s.Values, s.EncodedHistograms = s.Values[:0], nil
	for index := range batch.SeriesCount {
		s.Values = appendExcept(s.Values, batch.GetValues(index), indexes)
	}
	if batch.EncodedHistograms != nil {
		s.EncodedHistograms = appendExcept(nil, batch.EncodedHistograms, indexes)
	}
	s.MayHaveNaN, s.SeriesCount = batch.MayHaveNaN, batch.SeriesCount
}

// appendExcept appends the elements of input that are not at the ascending indexes.
func appendExcept[T any](output, input []T, indexes []int) []T {
	start := 0
	for _, index := range indexes {
		output, start = append(output, input[start:index]...), index+1
	}
	return append(output, input[start:]...)
}
