package window

import (
	"cmp"
	"math"
	"slices"

	"panedb/internal/exactsum"
	"panedb/internal/matrix"
	"panedb/internal/sliceutil"
	"panedb/internal/store"
)

// Recorder updates Lookaheads. It reuses its buffers and is not safe for concurrent use.
type Recorder struct {
	target  *Lookahead
	series  Series
	scanned ScanSize
	// runs is the new list of the target.
	runs []run

	// open is the run that takes further rows. It has timestamps, of which those at
	// keptIndexes are kept, and staged holds its values by column.
	open        run
	kept        []keptSample
	exceptions  rowExceptions
	token       uint64
	omitted     omission
	timestamps  []int64
	keptIndexes []int32
	staged      []float64
	packer      packer

	// runIndex is the run that an extension has reached, and filledCount the number of
	// its rows that have received the last addedCount samples.
	runIndex, filledCount, addedCount int
	values, previous                  []float64

	// endedIndex is the last result of findEndedRow.
	endedIndex int

	// These are the buffers of recordLongRows. interiorResets are those of the current row's digest.
	leftEdge, rightEdge edgeBuffer
	joined              samples
	interiorResets      []timedValue
}

// omission says that a row has count more samples just before the one at index.
type omission struct{ index, count int }

// TakeScanSize returns what r has read since the previous call.
func (r *Recorder) TakeScanSize() (size ScanSize) {
	size, r.scanned = r.scanned, ScanSize{}
	return size
}

// Update gives l the samples up to through, which is at most its last end, and
// records its stale rows for the windows that end from firstEnd on. ids are the
// series of the rows. After an error, l must not be used.
func (r *Recorder) Update(l *Lookahead, reader *store.Reader, ids []store.SeriesID, firstEnd, through int64) error {
	if l.isUpdated && through <= l.through {
		return nil
	}
	err := r.updateRuns(l, reader, ids, firstEnd, through)
	if err == nil {
		l.finishUpdate()
	}
	return err
}

func (r *Recorder) updateRuns(l *Lookahead, reader *store.Reader, ids []store.SeriesID, firstEnd, through int64) error {
	r.target, firstEnd = l, max(firstEnd, l.firstEnd)
	if l.key.LongWidth > 0 {
		firstEnd = l.firstEnd // No row may miss a window end, since it would be scanned in full.
	}
	r.packer.memory, r.packer.isCounter = &l.memory, l.key.Kind == counterKind
	defer func() { r.target, r.packer.memory = nil, nil }()
	if through > l.through && slices.ContainsFunc(l.runs, func(old run) bool { return old.state == recordedRun }) {
		if err := r.extendRuns(reader, ids, through); err != nil {
			return err
		}
	}
	l.through = max(l.through, through)
	isStale := func(old run) bool { return old.state == staleRun }
	if !slices.ContainsFunc(l.runs, isStale) {
		return nil
	}
	r.runs = r.runs[:0]
	for rest := l.runs; len(rest) > 0; {
		count := 1
		for isStale(rest[0]) && count < len(rest) && isStale(rest[count]) {
			count++
		}
		if !isStale(rest[0]) {
			r.runs = append(r.runs, rest[0])
		} else if err := r.recordRuns(reader, ids, rest[:count], firstEnd); err != nil {
			return err
		}
		rest = rest[count:]
	}
	clear(l.runs)
	if len(r.runs) > cap(l.runs) {
		l.runs = nil // Appending to nothing leaves no spare capacity.
	}
	l.runs, l.memory.isSealed = append(l.runs[:0], r.runs...), true
	l.long.current = l.long.target
	clear(r.runs)
	return nil
}

// recordRuns appends to r.runs the replacements of consecutive stale runs.
func (r *Recorder) recordRuns(reader *store.Reader, ids []store.SeriesID, stale []run, firstEnd int64) error {
	l, firstRow, endRow := r.target, stale[0].firstRow, stale[len(stale)-1].getEndRow()
	r.open = run{firstRow: firstRow, firstEnd: firstEnd, rowExceptions: &r.exceptions}
	defer r.closeRun()
	if l.key.LongWidth > 0 {
		for chunk := range slices.Chunk(ids[firstRow:endRow], maxRunLength) {
			if err := r.recordLongRows(reader, chunk, firstEnd); err != nil {
				return err
			}
		}
		return nil
	}
	minTime := firstEnd - l.widths[len(l.widths)-1] + 1
	err := reader.ScanBatches(ids[firstRow:endRow], minTime, l.through, func(first int, batch *store.Samples) {
		r.scanned.AddBatch(batch)
		r.addEmptyRows(firstRow + first)
		if l.key.Kind == instantKind {
			r.addInstantRows(batch)
			return
		}
		for index := range batch.SeriesCount {
			r.series.Reset(batch.Timestamps, batch.GetValues(index), batch.Token, batch.MayHaveNaN)
			r.addRow(rowTraits{isUnsupported: batch.Histograms != nil, markerTime: noMarker})
		}
	})
	r.addEmptyRows(endRow)
	return err
}

func (r *Recorder) addEmptyRows(endRow int) {
	for r.open.getEndRow() < endRow {
		r.series.Reset(nil, nil, 0, false)
		r.addRow(rowTraits{markerTime: noMarker})
	}
}

// addInstantRows records the series of a batch from their last samples of the past on.
func (r *Recorder) addInstantRows(batch *store.Samples) {
	skipCount, last := max(sliceutil.CountThrough(batch.Timestamps, r.open.firstEnd)-minPackedSampleCount, 0), len(batch.Timestamps)-1
	for index := range batch.SeriesCount {
		values, traits := batch.GetValues(index), rowTraits{isUnsupported: batch.Histograms != nil, markerTime: noMarker}
		if matrix.IsAbsent(values[last]) {
			traits.markerTime = batch.Timestamps[last]
			r.series.Reset(batch.Timestamps[skipCount:last], values[skipCount:last], 0, false)
		} else {
			r.series.Reset(batch.Timestamps[skipCount:], values[skipCount:], batch.Token, false)
		}
		r.addRow(traits)
	}
}

// rowTraits is what a recording needs to know of a row besides its samples.
type rowTraits struct {
	omitted       omission
	isUnsupported bool
	markerTime    int64 // see endedRow
}

// addRow adds r.series to the open run, or to a new one.
func (r *Recorder) addRow(traits rowTraits) {
	live := &r.series.live
	if r.canPadRow(traits) {
		r.stageEndedRow(traits.markerTime)
		r.stageValues(r.padValues())
		return
	}
	if r.open.rowCount == 0 || r.open.rowCount == maxRunLength || traits.omitted != r.omitted || traits.isUnsupported != (r.open.state == unsupportedRun) ||
		(live.token == 0 || live.token != r.token) && !slices.Equal(live.timestamps, r.timestamps) {
		r.closeRun()
		r.omitted = traits.omitted
		r.openRun(live.timestamps)
	}
	if traits.isUnsupported {
		r.open.state = unsupportedRun
	}
	if traits.markerTime != noMarker && len(live.values) > 0 {
		r.stageEndedRow(traits.markerTime)
	}
	r.token = live.token
	r.stageValues(live.values)
}

// stageValues adds a row with the timestamps of the open run.
func (r *Recorder) stageValues(values []float64) {
	start := len(r.staged)
	r.staged = slices.Grow(r.staged, 2*len(r.keptIndexes))[:start+r.target.key.Kind.getColumnCount()*len(r.keptIndexes)]
	kept := r.staged[start:]
	for i, index := range r.keptIndexes {
		kept[i] = values[index]
	}
	switch r.target.key.Kind {
	case counterKind:
		r.stageResets(values)
	case sumKind:
		r.stageSums(values, kept[:len(r.keptIndexes)], kept[len(r.keptIndexes):])
	case minimumKind, maximumKind:
		r.stageExtremes(values, kept)
	}
	r.open.rowCount++
}

func (r *Recorder) stageResets(values []float64) {
	start, row := len(r.open.resets), int32(r.open.rowCount)
	for _, index := range r.series.getResets() {
		r.open.addReset(counterReset{row, r.getOrdinal(int(index)), values[index-1]})
	}
	for _, reset := range r.interiorResets {
		r.open.addReset(counterReset{row, r.getOrdinal(r.omitted.index), reset.value})
	}
	if len(r.interiorResets) > 0 {
		slices.SortStableFunc(r.open.resets[start:], func(a, b counterReset) int { return cmp.Compare(a.ordinal, b.ordinal) })
	}
}

func (r *Recorder) getOrdinal(index int) int32 {
	if index >= r.omitted.index {
		index += r.omitted.count
	}
	return int32(index)
}

// getSkippedRange returns the indexes from a kept sample of the past up to the next.
func (r *Recorder) getSkippedRange(kept int) (from, to int32) {
	if kept == r.open.pastCount-1 {
		return r.keptIndexes[kept], r.keptIndexes[kept] + 1
	}
	return r.keptIndexes[kept], r.keptIndexes[kept+1]
}

func (r *Recorder) stageSums(values, highs, lows []float64) {
	var high, low float64
	for kept := r.open.pastCount - 1; kept >= 0; kept-- {
		from, to := r.getSkippedRange(kept)
		var isExact bool
		high, low, isExact = exactsum.AddToWords(high, low, values[from:to])
		if !isExact {
			r.open.state = unsupportedRun
		}
		highs[kept], lows[kept] = high, low
	}
	high, low = 0, 0
	for kept := r.open.pastCount; kept < len(highs); kept++ {
		high, low = addToTotal(high, low, highs[kept])
		highs[kept], lows[kept] = high, low
	}
}

// addToTotal adds value to a two-word sum. The result is NaN unless it is exact.
func addToTotal(high, low, value float64) (newHigh, newLow float64) {
	high, low, isExact := exactsum.AddToWords(high, low, []float64{value})
	if !isExact {
		return math.NaN(), 0
	}
	return high, low
}

func (r *Recorder) stageExtremes(values, extremes []float64) {
	largest, inversion := int64(nanKey), r.target.key.Kind.getInversion()
	for kept := r.open.pastCount - 1; kept >= 0; kept-- {
		from, to := r.getSkippedRange(kept)
		largest = max(largest, findLargestKey(values[from:to], inversion))
		extremes[kept] = decodeKey(largest, inversion)
	}
}

// openRun chooses the samples to keep: for each width, from the first of the window at
// firstEnd to the first of that at the last end; and those from the last few of the past on.
func (r *Recorder) openRun(timestamps []int64) {
	l, open := r.target, &r.open
	open.state, r.kept, r.exceptions = recordedRun, r.kept[:0], rowExceptions{resets: open.resets[:0], endedRows: open.endedRows[:0]}
	r.timestamps, r.keptIndexes, r.staged = append(r.timestamps[:0], timestamps...), r.keptIndexes[:0], r.staged[:0]
	next := 0
	keepNext := func() {
		r.keptIndexes = append(r.keptIndexes, int32(next))
		r.kept = append(r.kept, newKeptSample(l.lastEnd-timestamps[next], r.getOrdinal(next)))
		next++
	}
	pastCount := sliceutil.CountThrough(timestamps, open.firstEnd)
	for _, width := range slices.Backward(l.widths) {
		next += sliceutil.CountThrough(timestamps[next:], open.firstEnd-width)
		lastStart := l.lastEnd - width
		if l.key.LongWidth > 0 {
			lastStart = l.long.target.from
		}
		for next < pastCount && (next == 0 || timestamps[next-1] <= lastStart) {
			keepNext()
		}
	}
	next = max(pastCount-minPackedSampleCount, 0)
	if count := len(r.keptIndexes); count > 0 {
		next = max(next, int(r.keptIndexes[count-1])+1)
	}
	for next < pastCount {
		keepNext()
	}
	for open.pastCount = len(r.kept); next < len(timestamps); {
		keepNext()
	}
}

// closeRun appends the open run to r.runs, unless it has no rows.
func (r *Recorder) closeRun() {
	l, closed := r.target, r.open
	if closed.rowCount == 0 {
		return
	}
	r.open.firstRow, r.open.rowCount = closed.getEndRow(), 0
	closed.rowExceptions = &noExceptions
	if closed.state == recordedRun {
		capacity := len(r.kept) + r.predictSampleCount()
		closed.samples = newSampleList(r.kept, capacity, &l.memory)
		closed.values = r.packer.packValues(r.staged, r.kept, closed.rowCount*l.key.Kind.getColumnCount(), capacity)
		closed.rowExceptions = r.exceptions.copyTo(&l.memory)
	}
	r.runs = append(r.runs, closed)
}

// predictSampleCount returns how many samples the open run will probably be extended by.
func (r *Recorder) predictSampleCount() int {
	l, count := r.target, int64(len(r.timestamps))
	if count < 2 || r.timestamps[count-1] < l.through-(l.lastEnd-l.through) {
		return 0
	}
	const maxCount = 256
	last := r.timestamps[count-1]
	return int(min((l.lastEnd-last)*(count+int64(r.omitted.count)-1)/(last-r.timestamps[0]), maxCount))
}
