package store

import "slices"

// lateFilter removes from scanned batches the late samples that an epoch does not show.
type lateFilter struct {
	visible scannedSeries
	// visible.Timestamps are the timestamps of sourceToken without hidden, and
	// hiddenIndexes lists, ascending, where those were.
	sourceToken   uint64
	hidden        []lateSample
	hiddenIndexes []int
}

// hideLateSamples returns batch without batch.late.
func (f *lateFilter) hideLateSamples(batch *scannedSeries) *scannedSeries {
	visible := &f.visible
	if batch.Token != f.sourceToken || !slices.Equal(batch.late, f.hidden) {
		f.sourceToken, f.hidden, f.hiddenIndexes = batch.Token, append(f.hidden[:0], batch.late...), f.hiddenIndexes[:0]
		for _, sample := range batch.late {
			if index, found := slices.BinarySearch(batch.Timestamps, sample.timestamp); found {
				f.hiddenIndexes = append(f.hiddenIndexes, index)
			}
		}
		slices.Sort(f.hiddenIndexes)
		// These tokens count down from the maximum, so they differ from the scanner's.
		visible.Timestamps, visible.Token = appendExcept(visible.Timestamps[:0], batch.Timestamps, f.hiddenIndexes), visible.Token-1
	}
	visible.Values, visible.histograms = visible.Values[:0], nil
	for index := range batch.SeriesCount {
		visible.Values = appendExcept(visible.Values, batch.GetValues(index), f.hiddenIndexes)
	}
	if batch.histograms != nil {
		visible.histograms = appendExcept(nil, batch.histograms, f.hiddenIndexes)
	}
	visible.MayHaveNaN, visible.SeriesCount = batch.MayHaveNaN, batch.SeriesCount
	return visible
}

// appendExcept appends the elements of input that are not at the ascending indexes.
func appendExcept[T any](output, input []T, indexes []int) []T {
	start := 0
	for _, index := range indexes {
		output, start = append(output, input[start:index]...), index+1
	}
	return append(output, input[start:]...)
}

type lateSeriesSample struct {
	timestamp int64
	id        SeriesID
}

// combineLateSamples returns one change per series, ascending by ID. It overwrites samples.
func combineLateSamples(samples []lateSeriesSample) []LateChange {
	if len(samples) == 0 {
		return nil
	}
	changes := make([]LateChange, 0, len(samples))
	for _, sample := range sortByID(samples) {
		if last := len(changes) - 1; last >= 0 && changes[last].ID == sample.id {
			changes[last].MinTime, changes[last].MaxTime = min(changes[last].MinTime, sample.timestamp), max(changes[last].MaxTime, sample.timestamp)
		} else {
			changes = append(changes, LateChange{sample.id, sample.timestamp, sample.timestamp})
		}
	}
	return changes
}

// sortByID is a radix sort, because every pane close of a burst sorts hundreds of
// thousands of samples. The result is samples or a new slice.
func sortByID(samples []lateSeriesSample) []lateSeriesSample {
	var usedBits SeriesID
	for _, sample := range samples {
		usedBits |= sample.id
	}
	sorted := make([]lateSeriesSample, len(samples))
	for shift := 0; usedBits>>shift != 0; shift += 8 {
		var offsets [256]int
		for _, sample := range samples {
			offsets[uint8(sample.id>>shift)]++
		}
		total := 0
		for digit, count := range offsets {
			offsets[digit], total = total, total+count
		}
		for _, sample := range samples {
			digit := uint8(sample.id >> shift)
			sorted[offsets[digit]] = sample
			offsets[digit]++
		}
		samples, sorted = sorted, samples
	}
	return samples
}
