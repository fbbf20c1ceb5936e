package window

import (
	"slices"

	"panedb/internal/exactsum"
	"panedb/internal/matrix"
	"panedb/internal/store"
)

// Column is the destination of one function over the rows of a Lookahead.
type Column struct {
	Spec Spec
	// Points is row-major. Lows is nil, or Residuals.Low for a Sum.
	Points, Lows []float64
}

// RowRange is the rows [From, To).
type RowRange struct{ From, To int }

// Replayer evaluates functions from a Lookahead. Its results equal those of the
// kernels over all samples, bit for bit. It reuses its buffers.
type Replayer struct {
	lookahead *Lookahead
	selected  []selectedRun
	run       *run
	// The windows end at end, and last is the last kept sample up to then.
	end  int64
	last int
	// expiredAge is the age from which retention hides a sample.
	expiredAge int64

	// bounds has, by run and step, the last kept sample and then the first of each column.
	bounds []int

	buffers                 [3][2 * maxRunLength]float64
	firstValues, lastValues []float64
	points, lows            [maxRunLength]float64
}

// selectedRun is a run and the requested rows in it.
type selectedRun struct {
	*run
	// rows are those of the Lookahead. They go to the columns from outputRow on.
	rows      []int32
	outputRow int
}

// Evaluate sets row i of columns, whose widths l has, from rows[i] of l, for the windows
// with the given ends, which it covers. rows is ascending. Evaluate skips the rows of
// columns that l cannot serve, and appends them to missing.
func (p *Replayer) Evaluate(l *Lookahead, rows []int32, reader *store.Reader, ends matrix.Steps, columns []Column, missing []RowRange) []RowRange {
	p.lookahead, p.selected = l, p.selected[:0]
	p.expiredAge = l.lastEnd - max(reader.RetentionCutoff(), l.lastEnd-2*maxLookaheadWidth) + 1
	for i, done := 0, 0; done < len(rows); i++ {
		r := &l.runs[i]
		count := min(r.rowCount, len(rows)-done)
		if int(rows[done+count-1]) >= r.getEndRow() {
			count, _ = slices.BinarySearch(rows[done:][:count], int32(r.getEndRow()))
		}
		if count > 0 {
			p.selected, done = append(p.selected, selectedRun{r, rows[done:][:count], done}), done+count
		}
	}
	p.bounds = p.bounds[:0]
	// A pipeline of three stages overlaps the cache misses with the arithmetic.
	for i := -2 * prefetchedRunCount; i < len(p.selected); i++ {
		if next := i + 2*prefetchedRunCount; next < len(p.selected) {
			prefetchSlice(p.selected[next].samples.words)
		}
		if next := i + prefetchedRunCount; next >= 0 && next < len(p.selected) {
			p.locateWindows(p.selected[next].run, ends, columns)
		}
		if i >= 0 && !p.evaluateRun(&p.selected[i], p.bounds[i*ends.Count*(1+len(columns)):], ends, columns) {
			missing = p.selected[i].appendRows(missing)
		}
	}
	clear(p.selected)
	p.lookahead, p.run, p.firstValues, p.lastValues = nil, nil, nil, nil
	return missing
}

// prefetchedRunCount is the number of runs whose cache misses are overlapped.
const prefetchedRunCount = 8

// appendRows adds the rows of the columns that r fills to ranges.
func (r *selectedRun) appendRows(ranges []RowRange) []RowRange {
	if last := len(ranges) - 1; last >= 0 && ranges[last].To == r.outputRow {
		ranges[last].To += len(r.rows)
		return ranges
	}
	return append(ranges, RowRange{r.outputRow, r.outputRow + len(r.rows)})
}

// locateWindows appends the bounds of r to p.bounds, and prefetches the values there.
func (p *Replayer) locateWindows(r *run, ends matrix.Steps, columns []Column) {
	for step := range ends.Count {
		age := p.lookahead.lastEnd - ends.Time(step)
		last := r.samples.countOlder(age) - 1
		p.bounds = append(p.bounds, last)
		for i := range columns {
			first := r.samples.countOlder(min(age+columns[i].Spec.Width, p.expiredAge))
			p.bounds = append(p.bounds, first)
			if i%2 == 0 || i == len(columns)-1 {
				r.values.prefetchRows(p.bounds[len(p.bounds)-2], first)
			}
		}
	}
}

// evaluateRun reports false if r must be scanned.
func (p *Replayer) evaluateRun(r *selectedRun, bounds []int, ends matrix.Steps, columns []Column) bool {
	if r.state != recordedRun || r.firstEnd > ends.Start {
		return false
	}
	p.run = r.run
	isInPlace := ends.Count == 1 && len(r.rows) == r.rowCount
	for step := range ends.Count {
		p.end, p.last = ends.Time(step), bounds[step*(1+len(columns))]
		firsts := bounds[step*(1+len(columns))+1:]
		if p.last >= 0 && p.lookahead.key.Kind <= counterKind {
			p.lastValues = p.getValues(p.last, 0)
		}
		for i := range columns {
			column, points := &columns[i], p.points[:r.rowCount]
			if isInPlace {
				points = column.Points[r.outputRow:][:r.rowCount]
			}
			if !p.evaluateWindow(&column.Spec, firsts[i], points) {
				return false
			}
			if !isInPlace {
				r.copyPoints(column.Points[step:], ends.Count, points)
			}
			if column.Lows != nil {
				r.copyPoints(column.Lows[step:], ends.Count, p.lows[:])
			}
		}
	}
	return true
}

// getValues returns all values of a kept sample. It may use the buffer with the given index.
func (p *Replayer) getValues(sample, bufferIndex int) []float64 {
	return p.run.getValues(sample, 0, p.buffers[bufferIndex][:p.run.values.columnCount])
}

// copyPoints copies the requested ones of a run's points to a column.
func (r *selectedRun) copyPoints(column []float64, stride int, points []float64) {
	for i, row := range r.rows {
		column[(r.outputRow+i)*stride] = points[int(row)-r.firstRow]
	}
}

// evaluateWindow sets points, and p.lows for a Sum. It reports false if the run must be scanned.
func (p *Replayer) evaluateWindow(spec *Spec, first int, points []float64) bool {
	kind := p.lookahead.key.Kind
	if first > p.last || first == p.last && spec.Function.IsExtrapolated() {
		matrix.FillAbsent(points)
		matrix.FillAbsent(p.lows[:len(points)])
		return true
	}
	count := p.run.samples.get(p.last).getOrdinal() - p.run.samples.get(first).getOrdinal() + 1
	switch {
	case spec.Function.IsExtrapolated():
		p.extrapolateRows(spec, first, count-1, points)
	case spec.Function == Instant || spec.Function == Last:
		copy(points, p.lastValues)
	case spec.Function == InstantRate || spec.Function == InstantDelta:
		return p.evaluateLastPair(spec.Function, first, points)
	case spec.Function == Timestamp:
		for row, value := range p.lastValues {
			points[row] = getSampleTime(p.lookahead.lastEnd-p.run.samples.get(p.last).getAge(), value)
		}
	case spec.Function == First:
		copy(points, p.getValues(first, 1))
	case kind == boundsKind:
		if spec.Function == Present {
			count = 1
		}
		for row := range points {
			points[row] = float64(count)
		}
	case kind == sumKind:
		if !p.evaluateSums(spec.Function == Average, first, count, points) {
			return false
		}
	default:
		p.evaluateExtremes(first, points)
	}
	if len(p.run.endedRows) > 0 {
		p.repairEndedRows(spec, first, points)
	}
	return true
}

// evaluateLastPair is evaluateWindow for the functions of the last two samples of each row.
func (p *Replayer) evaluateLastPair(function Function, first int, points []float64) bool {
	r := p.run
	if !p.evaluatePair(function, first, p.last, 0, points) {
		return false
	}
	for _, ended := range r.endedRows {
		last := p.last
		for last > first && r.samples.get(last).getOrdinal() >= ended.sampleCount {
			last--
		}
		isKept := last == p.last || r.samples.get(last).getOrdinal() >= ended.sampleCount-1
		if !isKept || !p.evaluatePair(function, first, last, int(ended.row), points[ended.row:][:1]) {
			return false
		}
	}
	return true
}

// evaluatePair sets the points of the rows from firstRow on, whose window has the kept samples from
// first to last. It reports false if the predecessor of last is not kept.
func (p *Replayer) evaluatePair(function Function, first, last, firstRow int, points []float64) bool {
	r := p.run
	if first == last {
		matrix.FillAbsent(points)
		return true
	}
	previous, values := r.getValues(last-1, firstRow, p.buffers[1][:len(points)]), r.getValues(last, firstRow, p.buffers[2][:len(points)])
	for row := range points {
		points[row] = function.applyToPair(previous[row], values[row], r.samples.get(last-1).getAge()-r.samples.get(last).getAge())
	}
	return r.samples.get(last-1).getOrdinal() == r.samples.get(last).getOrdinal()-1
}

func (p *Replayer) extrapolateRows(spec *Spec, first int, gapCount int32, points []float64) {
	r, lastEnd, divisor := p.run, p.lookahead.lastEnd, spec.getRateDivisor()
	from, to := r.samples.get(first), r.samples.get(p.last)
	x := newExtension(p.end-spec.Width, lastEnd-from.getAge(), lastEnd-to.getAge(), p.end, gapCount, divisor)
	p.firstValues = p.getValues(first, 1)
	firsts, lasts := p.firstValues[:len(points)], p.lastValues[:len(points)]
	if spec.Function == Delta {
		for row := range points {
			points[row] = (lasts[row] - firsts[row]) * x.factor
		}
		return
	}
	for row := x.extrapolateRowVectors(points, firsts, lasts, divisor); row < len(points); row++ {
		points[row] = x.extrapolate(firsts[row], lasts[row]-firsts[row], divisor)
	}
	if r.lastResetOrdinal <= from.getOrdinal() {
		return
	}
	// The resets of a row are added one by one, in order, because their rounding is observable.
	increases := p.buffers[2][:]
	for _, reset := range r.resets {
		increases[reset.row] = lasts[reset.row] - firsts[reset.row]
	}
	for _, reset := range r.resets {
		if reset.ordinal > from.getOrdinal() && reset.ordinal <= to.getOrdinal() {
			increases[reset.row] += reset.previous
			points[reset.row] = x.extrapolate(firsts[reset.row], increases[reset.row], divisor)
		}
	}
}

func (p *Replayer) evaluateSums(isAverage bool, first int, count int32, points []float64) bool {
	words := p.buffers[0][:2*len(points)]
	switch {
	case first < p.run.pastCount:
		copy(words, p.getValues(first, 0))
	case first == p.run.pastCount:
		clear(words)
	default:
		for i, word := range p.getValues(first-1, 0) {
			words[i] = -word
		}
	}
	if p.last >= p.run.pastCount {
		totals := p.getValues(p.last, 1)
		for i := 0; i < len(words); i += 2 {
			var isExact bool
			words[i], words[i+1], isExact = exactsum.AddToWords(words[i], words[i+1], totals[i:i+2])
			if !isExact {
				return false
			}
		}
	}
	for row := range points {
		// This rounds the sum, makes a zero positive, and fails for a NaN or an infinity.
		sum, residual, isExact := exactsum.AddToWords(0, 0, words[2*row:][:2])
		if !isExact {
			return false
		}
		points[row], p.lows[row] = sum, residual
		if isAverage {
			points[row] = exactsum.DivideWords(sum, residual, int64(count))
		}
	}
	return true
}

func (p *Replayer) evaluateExtremes(first int, points []float64) {
	inversion := p.lookahead.key.Kind.getInversion()
	for row, value := range p.getValues(first, 0) {
		points[row] = decodeKey(encodeKey(value, inversion), inversion)
	}
	for sample := max(first+1, p.run.pastCount); sample <= p.last; sample++ {
		for row, value := range p.getValues(sample, 0) {
			points[row] = decodeKey(max(encodeKey(points[row], inversion), encodeKey(value, inversion)), inversion)
		}
	}
}
