package blockfile

import (
	"encoding/binary"
	"math"
	"slices"
	"sort"

	"github.com/prometheus/prometheus/model/value"

	"panedb/internal/exactsum"
	"panedb/internal/store/codec"
)

const (
	// MinRollupRowLength is the number of samples from which a row has rollups. Seals and the
	// merges of the last hour write shorter rows.
	MinRollupRowLength = 384
	// minRollupLength is the mean number of samples below which decoding them is about as fast.
	minRollupLength = 160
	// The rollups of a block take at most 1/rollupSizeDivisor of the bytes of its samples, but
	// any row may have minRollupAllowance, which is about one rollup.
	rollupSizeDivisor, minRollupAllowance = 6, 64
	rollupRowSize                         = 8
	// An interval with at most maxSplitDecreases is split at them, so the rollups of a counter show each reset.
	maxSplitDecreases = 2
)

// rollupHours are the widths of the intervals (start, end] of rollups, which are aligned to the Unix epoch as steps are.
var rollupHours = [...]int64{1, 2, 3, 6, 12, 24, 7 * 24}

// rollupWriter builds blockRollups and blockRollupRows.
type rollupWriter struct {
	rows    []rollupRow
	records []byte
	// pendingRows counts rows from the start of their runs, and bytes in pendingRecords.
	pendingRows    []rollupRow
	pendingRecords []byte

	rollups []Rollup
	columns [columnCount][]float64
}

// addPendingRow adds the finest rollups that fit maxSize, if any do.
func (w *rollupWriter) addPendingRow(encoder *codec.Encoder, row uint32, timestamps []int64, values []float64, maxSize int) {
	const hour = 3_600_000
	start, lastTime := len(w.pendingRecords), timestamps[len(timestamps)-1]
	minWidth := minRollupLength * (float64(lastTime) - float64(timestamps[0])) / float64(len(timestamps))
	for _, hours := range rollupHours {
		if float64(hours*hour) < minWidth {
			continue
		}
		w.computeRollups(timestamps, values, hours*hour)
		w.pendingRecords = w.appendRecord(w.pendingRecords, encoder, lastTime)
		size := len(w.pendingRecords) - start + rollupRowSize
		if size <= maxSize {
			w.pendingRows = append(w.pendingRows, rollupRow{row, uint32(len(w.pendingRecords))})
			return
		}
		w.pendingRecords, minWidth = w.pendingRecords[:start], float64(hours*hour)*float64(size)/float64(maxSize)
		if len(w.rollups) <= 1 {
			return
		}
	}
}

// movePendingRows adds pendingRows[from:to], which belong to the run that starts at firstRow, to the sections.
func (w *rollupWriter) movePendingRows(from, to, firstRow uint32) {
	for index := from; index < to; index++ {
		var start uint32
		if index > 0 {
			start = w.pendingRows[index-1].end
		}
		w.records = append(w.records, w.pendingRecords[start:w.pendingRows[index].end]...)
		w.rows = append(w.rows, rollupRow{firstRow + w.pendingRows[index].row, uint32(len(w.records))})
	}
}

func (w *rollupWriter) computeRollups(timestamps []int64, values []float64, width int64) {
	w.rollups = w.rollups[:0]
	for start, end := 0, 0; start < len(values); start = end {
		remaining := uint64((width - timestamps[start]%width) % width)
		end = start + sort.Search(len(values)-start, func(index int) bool { return uint64(timestamps[start+index]-timestamps[start]) > remaining })
		w.addInterval(values[:end], start)
	}
	for index := range w.rollups {
		rollup := &w.rollups[index]
		rollup.FirstTime, rollup.LastTime = timestamps[rollup.Start], timestamps[rollup.Start+rollup.Count-1]
	}
}

// addInterval adds the rollups of values[start:], without their times.
func (w *rollupWriter) addInterval(values []float64, start int) {
	for start < len(values) {
		end, decreaseCount, hasNaN := start, 0, false
		var decreases [maxSplitDecreases + 1]int
		for previous := math.Inf(-1); end < len(values) && !value.IsStaleNaN(values[end]); end++ {
			decreases[min(decreaseCount, maxSplitDecreases)] = end
			if values[end] < previous {
				decreaseCount++
			}
			previous, hasNaN = values[end], hasNaN || math.IsNaN(values[end])
		}
		switch {
		case hasNaN:
			w.rollups = append(w.rollups, Rollup{Start: start, Count: end - start, HasNaN: true})
		case decreaseCount > maxSplitDecreases:
			w.addRollup(start, values[start:end], false)
		case end > start:
			for _, next := range append(decreases[:decreaseCount], end) {
				w.addRollup(start, values[start:next], true)
				start = next
			}
		}
		start = end + 1
	}
}

// addRollup summarizes values that are not NaN.
func (w *rollupWriter) addRollup(start int, values []float64, isNonDecreasing bool) {
	r := Rollup{Start: start, Count: len(values), First: values[0], Last: values[len(values)-1], IsNonDecreasing: isNonDecreasing}
	r.Min, r.Max = r.First, r.Last
	// The two zeros are equal, so neither is a decrease.
	if !isNonDecreasing || r.First == 0 || r.Last == 0 {
		r.Min, r.Max = slices.Min(values), slices.Max(values)
	}
	if high, low, isExact := sumValues(values); isExact {
		r.SumHigh, r.SumLow, r.IsSumExact = high, low, true
	}
	w.rollups = append(w.rollups, r)
}

// sumValues is exactsum.AddToWords, with a fast path for integers.
func sumValues(values []float64) (high, low float64, isExact bool) {
	const maxInteger = 1 << 52
	var sum int64
	for index, term := range values {
		if !(math.Abs(term) < maxInteger) || float64(int64(term)) != term || sum > maxInteger || sum < -maxInteger {
			return exactsum.AddToWords(float64(sum), 0, values[index:])
		}
		sum += int64(term)
	}
	return float64(sum), 0, true
}

// appendRecord encodes w.rollups. lastTime is the last timestamp of the row.
func (w *rollupWriter) appendRecord(output []byte, encoder *codec.Encoder, lastTime int64) []byte {
	for column := range w.columns {
		w.columns[column] = w.columns[column][:0]
	}
	output = binary.AppendUvarint(output, uint64(len(w.rollups)))
	var previous [3]int64
	end := 0
	for index := range w.rollups {
		r := &w.rollups[index]
		if flags := w.addToColumns(r); r.Start == end {
			output = append(output, flags)
		} else {
			output = binary.AppendUvarint(append(output, flags|rollupHasGap), uint64(r.Start-end))
		}
		fields := [3]int64{int64(r.Count), r.FirstTime - lastTime, r.LastTime - r.FirstTime}
		for field := range fields {
			output = binary.AppendVarint(output, fields[field]-previous[field])
		}
		previous, end, lastTime = fields, r.Start+r.Count, r.LastTime
	}
	for _, column := range w.columns {
		output = encoder.AppendFloats(output, column)
	}
	return output
}

func (w *rollupWriter) addToColumns(r *Rollup) (flags byte) {
	w.columns[boundsColumn], w.columns[sumHighColumn] = append(w.columns[boundsColumn], r.First, r.Last), append(w.columns[sumHighColumn], r.SumHigh)
	if math.Float64bits(r.Min) != math.Float64bits(r.First) || math.Float64bits(r.Max) != math.Float64bits(r.Last) {
		w.columns[extremesColumn], flags = append(w.columns[extremesColumn], r.Min, r.Max), flags|rollupHasExtremes
	}
	if r.SumLow != 0 {
		w.columns[sumLowColumn], flags = append(w.columns[sumLowColumn], r.SumLow), flags|rollupHasSumLow
	}
	if r.IsNonDecreasing {
		flags |= rollupIsNonDecreasing
	}
	if r.IsSumExact {
		flags |= rollupIsSumExact
	}
	if r.HasNaN {
		flags |= rollupHasNaN
	}
	return flags
}
