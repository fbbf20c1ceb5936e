package store

import (
	"slices"

	"panedb/internal/store/index"
)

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
	visible.copyValuesExcept(batch, f.hiddenIndexes)
	return visible
}

// copyValuesExcept copies the series of batch without the samples at the ascending indexes.
func (s *scannedSeries) copyValuesExcept(batch *scannedSeries, indexes []int) {
	s.Values, s.histograms = s.Values[:0], nil
	for index := range batch.SeriesCount {
		s.Values = appendExcept(s.Values, batch.GetValues(index), indexes)
	}
	if batch.histograms != nil {
		s.histograms = appendExcept(nil, batch.histograms, indexes)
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

// timedRun is one timestamp of each of the series from start up to end, as a scrape gives.
type timedRun struct {
	timestamp  int64
	start, end SeriesID
}

// appendTimedID adds a sample to runs. It extends the last run at either end if it can.
func appendTimedID(runs []timedRun, id SeriesID, timestamp int64) []timedRun {
	if len(runs) > 0 && runs[len(runs)-1].timestamp == timestamp {
		switch last := &runs[len(runs)-1]; id {
		case last.start - 1:
			last.start--
			return runs
		case last.end:
			last.end++
			return runs
		}
	}
	return append(index.Reserve(runs, 1), timedRun{timestamp, id, id + 1})
}

// combineLateRuns returns one change per series, ascending by ID. It overwrites runs.
func combineLateRuns(runs []timedRun) []LateChange {
	if len(runs) == 0 {
		return nil
	}
	runs = sortByStart(runs)
	var count int
	var end SeriesID
	for _, run := range runs {
		count, end = count+int(max(run.end, end)-max(run.start, end)), max(run.end, end)
	}
	changes, end := make([]LateChange, 0, count), 0
	for _, run := range runs {
		// The series from run.start up to end are the last of changes.
		for id := run.start; id < min(run.end, end); id++ {
			change := &changes[len(changes)-int(end-id)]
			change.MinTime, change.MaxTime = min(change.MinTime, run.timestamp), max(change.MaxTime, run.timestamp)
		}
		for end = max(end, run.start); end < run.end; end++ {
			changes = append(changes, LateChange{end, run.timestamp, run.timestamp})
		}
	}
	return changes
}

// sortByStart is a radix sort, because a burst from senders that mix series has
// hundreds of thousands of runs. The result is runs or a new slice.
func sortByStart(runs []timedRun) []timedRun {
	var usedBits SeriesID
	for _, run := range runs {
		usedBits |= run.start
	}
	sorted := make([]timedRun, len(runs))
	for shift := 0; usedBits>>shift != 0; shift += 8 {
		var offsets [256]int
		for _, run := range runs {
			offsets[uint8(run.start>>shift)]++
		}
		total := 0
		for digit, count := range offsets {
			offsets[digit], total = total, total+count
		}
		for _, run := range runs {
			digit := uint8(run.start >> shift)
			sorted[offsets[digit]] = run
			offsets[digit]++
		}
		runs, sorted = sorted, runs
	}
	return runs
}
