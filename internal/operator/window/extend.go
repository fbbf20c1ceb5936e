package window

import (
	"slices"

	"panedb/internal/matrix"
	"panedb/internal/sliceutil"
	"panedb/internal/store"
)

// extendRuns adds the new samples up to through to the recorded runs. A run becomes
// stale if its rows get different timestamps, or an ended row resumes.
func (r *Recorder) extendRuns(reader *store.Reader, ids []store.SeriesID, through int64) error {
	r.runIndex, r.filledCount = 0, 0
	for i := range prefetchedRunCount {
		r.prefetchRun(i)
	}
	err := reader.ScanBatches(ids, r.target.through+1, through, func(first int, batch *store.Samples) {
		r.scanned.AddBatch(batch)
		switch {
		case batch.Histograms != nil:
			r.target.findRun(first).state = unsupportedRun
		case !batch.MayHaveNaN:
			r.extendRows(first, batch.Timestamps, batch.Values)
		default:
			r.extendAroundMarkers(first, batch)
		}
	})
	r.finishRun()
	return err
}

// prefetchRun starts to load the last sample of a run, and the memory for the next.
func (r *Recorder) prefetchRun(index int) {
	if index < len(r.target.runs) && r.target.runs[index].state == recordedRun {
		next := &r.target.runs[index]
		last := next.samples.getCount() - 1
		prefetchSlice(next.samples.words[max(len(next.samples.words)-1, 0):])
		next.values.prefetchRows(last, last+1)
	}
}

// extendAroundMarkers is extendRows for a batch that may have stale markers.
func (r *Recorder) extendAroundMarkers(row int, batch *store.Samples) {
	timestamps, values := batch.Timestamps, batch.Values
	for {
		index := slices.IndexFunc(values, matrix.IsAbsent)
		if index < 0 {
			r.extendRows(row, timestamps, values)
			return
		}
		cleanCount := index / len(timestamps)
		r.extendRows(row, timestamps, values[:cleanCount*len(timestamps)])
		row, values = row+cleanCount, values[cleanCount*len(timestamps):]
		if isInstant := r.target.key.Kind == instantKind; isInstant && len(timestamps) == 1 {
			r.addMarker(row, timestamps[0])
		} else {
			r.series.Reset(timestamps, values[:len(timestamps)], 0, !isInstant)
			r.extendRows(row, r.series.live.timestamps, r.series.live.values)
		}
		row, values = row+1, values[len(timestamps):]
	}
}

// addMarker ends a row of an instantKind whose only new sample is a stale marker.
func (r *Recorder) addMarker(row int, timestamp int64) {
	current := r.seekRun(row)
	if current.state != recordedRun {
		return
	}
	keptCount := current.samples.getCount()
	if r.filledCount > 0 {
		keptCount -= r.addedCount
	}
	r.endRow(current, row-current.firstRow, keptCount, timestamp)
}

// seekRun finishes the runs before row, and returns the one that holds it.
func (r *Recorder) seekRun(row int) *run {
	for ; r.target.runs[r.runIndex].getEndRow() <= row; r.runIndex++ {
		r.finishRun()
		r.prefetchRun(r.runIndex + prefetchedRunCount)
	}
	return &r.target.runs[r.runIndex]
}

// finishRun ends the extension of the current run.
func (r *Recorder) finishRun() {
	current := &r.target.runs[r.runIndex]
	if current.state == recordedRun && r.filledCount > 0 {
		r.padRows(current, current.rowCount)
	}
	r.filledCount, r.endedIndex = 0, 0
}

// extendRows adds samples to the rows from row on. values has those of each row in turn.
func (r *Recorder) extendRows(row int, timestamps []int64, values []float64) {
	for len(values) > 0 {
		current := r.seekRun(row)
		count := min(len(values)/len(timestamps), current.getEndRow()-row)
		if current.state == recordedRun && !r.extendRun(current, row-current.firstRow, count, timestamps, values) {
			current.state = staleRun
		}
		row, values = row+count, values[count*len(timestamps):]
	}
}

// extendRun adds samples to rowCount rows of one run, and reports whether they fit.
func (r *Recorder) extendRun(current *run, firstRow, rowCount int, timestamps []int64, values []float64) bool {
	index, _ := r.findEndedRow(current, firstRow)
	hasResumed := index < len(current.endedRows) && int(current.endedRows[index].row) < firstRow+rowCount
	isAdded := !hasResumed && r.addTimestamps(current, timestamps)
	if isAdded {
		r.padRows(current, firstRow)
		r.addValues(current, rowCount, values)
	}
	r.filledCount += rowCount
	return isAdded
}

// addTimestamps appends the samples of a run's first row, and compares those of later rows.
func (r *Recorder) addTimestamps(current *run, timestamps []int64) bool {
	lastEnd := r.target.lastEnd
	if r.filledCount > 0 {
		matches := len(timestamps) == r.addedCount
		for i := 0; matches && i < len(timestamps); i++ {
			matches = lastEnd-current.samples.get(current.samples.getCount()-r.addedCount+i).getAge() == timestamps[i]
		}
		return matches
	}
	for _, timestamp := range timestamps {
		var ordinal int32
		if count := current.samples.getCount(); count > 0 {
			ordinal = current.samples.get(count-1).getOrdinal() + 1
		}
		current.samples.appendSample(newKeptSample(lastEnd-timestamp, ordinal))
	}
	r.addedCount = len(timestamps)
	current.values.addRows(r.addedCount)
	return true
}

// addValues sets the new samples of the next rowCount rows of a run.
func (r *Recorder) addValues(current *run, rowCount int, values []float64) {
	kind := r.target.key.Kind
	columnCount := kind.getColumnCount()
	for index := range r.addedCount {
		added := values[:rowCount]
		if r.addedCount > 1 || columnCount > 1 {
			r.values = sliceutil.Resize(r.values, rowCount*columnCount)
			added = r.values
			clear(added)
			for row := range rowCount {
				added[row*columnCount] = values[row*r.addedCount+index]
			}
		}
		sample := current.samples.getCount() - r.addedCount + index
		if kind == sumKind && sample > current.pastCount {
			r.addPreviousTotals(current, sample, added)
		}
		r.packer.setValues(current, sample, r.filledCount*columnCount, added)
		if kind == counterKind && sample > 0 {
			r.addResets(current, sample, added)
		}
	}
}

// addPreviousTotals converts words, the values of a sample in the columns of a sumKind, to totals.
func (r *Recorder) addPreviousTotals(current *run, sample int, words []float64) {
	r.previous = sliceutil.Resize(r.previous, len(words))
	totals := current.getValues(sample-1, 2*r.filledCount, r.previous)
	for i := 0; i < len(words); i += 2 {
		words[i], words[i+1] = addToTotal(totals[i], totals[i+1], words[i])
	}
}

func (r *Recorder) addResets(current *run, sample int, values []float64) {
	r.previous = sliceutil.Resize(r.previous, len(values))
	for row, previous := range current.getValues(sample-1, r.filledCount, r.previous) {
		if values[row] < previous {
			current.editExceptions().addReset(counterReset{int32(r.filledCount + row), current.samples.get(sample).getOrdinal(), previous})
		}
	}
}
