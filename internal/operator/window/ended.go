package window

import (
	"math"
	"slices"

	"panedb/internal/exactsum"
	"panedb/internal/matrix"
)

// This file keeps series that have ended in the run of their scrape. Under churn they are
// scattered among the live ones, and each would otherwise split its run in three. Their
// later samples are padded with values that change no aggregate.

// endedRow is a row that has only a prefix of the samples of its run.
type endedRow struct {
	// row is relative to the run. sampleCount is the ordinal of its last sample plus one, or 0.
	row, sampleCount int32
	lastTime         int64
	// markerTime is that of the stale marker after the last sample of an instantKind, or noMarker.
	markerTime int64
}

const noMarker = math.MaxInt64

// findEndedRow returns the index of the first ended row from row on. It starts at its
// previous result, since an extension visits the rows nearly in order.
func (r *Recorder) findEndedRow(current *run, row int) (index int, found bool) {
	ended := current.endedRows
	index = min(r.endedIndex, len(ended))
	for index > 0 && int(ended[index-1].row) >= row {
		index--
	}
	for index < len(ended) && int(ended[index].row) < row {
		index++
	}
	r.endedIndex = index
	return index, index < len(ended) && int(ended[index].row) == row
}

// canPadRow reports whether r.series can join the open run as an ended row. Long
// sequences of ended rows take less memory as runs of their own.
func (r *Recorder) canPadRow(traits rowTraits) bool {
	const minEndedCount = 8
	timestamps := r.series.live.timestamps
	return r.open.rowCount > 0 && r.open.rowCount < maxRunLength && r.open.state == recordedRun && !traits.isUnsupported &&
		3*len(r.open.endedRows) < 2*r.open.rowCount+minEndedCount && len(timestamps) < len(r.timestamps) &&
		(len(timestamps) == 0 || traits.omitted == r.omitted && slices.Equal(timestamps, r.timestamps[:len(timestamps)]))
}

// padValues returns the values of r.series, extended to the timestamps of the open run.
func (r *Recorder) padValues() []float64 {
	values, padding := r.series.live.values, 0.0
	if len(values) > 0 && r.target.key.Kind != sumKind {
		padding = values[len(values)-1]
	}
	r.values = append(r.values[:0], values...)
	for len(r.values) < len(r.timestamps) {
		r.values = append(r.values, padding)
	}
	return r.values
}

// stageEndedRow marks the next row of the open run as having only the samples of r.series.
func (r *Recorder) stageEndedRow(markerTime int64) {
	ended := endedRow{row: int32(r.open.rowCount), markerTime: markerTime}
	if timestamps := r.series.live.timestamps; len(timestamps) > 0 {
		ended.sampleCount, ended.lastTime = r.getOrdinal(len(timestamps)-1)+1, timestamps[len(timestamps)-1]
	}
	r.open.endedRows = append(r.open.endedRows, ended)
}

// endRow marks a row as having only the first keptCount kept samples, unless it has ended before.
func (r *Recorder) endRow(current *run, row, keptCount int, markerTime int64) {
	index, found := r.findEndedRow(current, row)
	if found {
		current.endedRows[index].markerTime = min(current.endedRows[index].markerTime, markerTime)
		return
	}
	ended := endedRow{row: int32(row), markerTime: markerTime}
	if keptCount > 0 {
		last := current.samples.get(keptCount - 1)
		ended.sampleCount, ended.lastTime = last.getOrdinal()+1, r.target.lastEnd-last.getAge()
	}
	current.editExceptions().endedRows = slices.Insert(current.endedRows, index, ended)
}

// padRows ends the rows from r.filledCount up to endRow, which lack the samples that
// an extension has added to their run.
func (r *Recorder) padRows(current *run, endRow int) {
	keptCount := current.samples.getCount() - r.addedCount
	for ; r.filledCount < endRow; r.filledCount++ {
		r.endRow(current, r.filledCount, keptCount, noMarker)
		var buffer [2]float64
		padding := buffer[:r.target.key.Kind.getColumnCount()]
		if keptCount > current.pastCount || keptCount > 0 && r.target.key.Kind != sumKind {
			padding = current.getValues(keptCount-1, r.filledCount*len(padding), padding)
		}
		for sample := keptCount; sample < current.samples.getCount(); sample++ {
			r.packer.setValues(current, sample, r.filledCount*len(padding), padding)
		}
	}
}

// repairEndedRows sets the points of the rows that have ended before the last sample of the window.
func (p *Replayer) repairEndedRows(spec *Spec, first int, points []float64) {
	from, to := p.run.samples.get(first), p.run.samples.get(p.last)
	for _, ended := range p.run.endedRows {
		row, count := ended.row, ended.sampleCount-from.getOrdinal()
		switch {
		case count <= 0 || count == 1 && spec.Function.IsExtrapolated() || ended.markerTime <= p.end:
			points[row], p.lows[row] = matrix.Absent, matrix.Absent
		case ended.sampleCount > to.getOrdinal():
		case spec.Function.IsExtrapolated():
			points[row] = p.extrapolateEndedRow(spec, from, ended)
		case spec.Function == Timestamp:
			points[row] = getSampleTime(ended.lastTime, p.lastValues[row])
		case spec.Function == Count:
			points[row] = float64(count)
		case spec.Function == Average:
			sum, residual, _ := exactsum.AddToWords(0, 0, p.buffers[0][2*row:][:2])
			points[row] = exactsum.DivideWords(sum, residual, int64(count))
		}
	}
}

func (p *Replayer) extrapolateEndedRow(spec *Spec, from keptSample, ended endedRow) float64 {
	divisor, first := p.divisor, p.firstValues[ended.row]
	x := newExtension(p.end-spec.Width, p.lookahead.lastEnd-from.getAge(), ended.lastTime, p.end, ended.sampleCount-from.getOrdinal()-1, divisor)
	increase := p.lastValues[ended.row] - first
	if spec.Function == Delta {
		return increase * x.factor
	}
	for _, reset := range p.run.resets {
		if reset.row == ended.row && reset.ordinal > from.getOrdinal() {
			increase += reset.previous
		}
	}
	return x.extrapolate(first, increase, divisor)
}
