package window

import (
	"slices"
	"unsafe"

	"panedb/internal/exactsum"
	"panedb/internal/matrix"
	"panedb/internal/sliceutil"
	"panedb/internal/store"
	"panedb/internal/store/cpu"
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
	// selected is a ring of the runs in the pipeline of Evaluate.
	selected [pipelineLength]selectedRun
	run      *run
	// The windows end at end, and last is the last kept sample up to then.
	end  int64
	last int

	// ages has, by step, the age of the end of the windows and then that of the start of each column.
	// bounds has, by element of selected and of ages, the number of kept samples with at least that age.
	ages   []int64
	bounds []int
	// divisors has the getRateDivisor of each column, and divisor that of the current one.
	divisors []float64
	divisor  float64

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
	p.lookahead = l
	p.prepareWindows(reader.RetentionCutoff(), ends, columns)
	prefetchSlice(l.runs[:min(prefetchedRunCount, len(l.runs))])
	remaining := runSelector{runs: l.runs, rows: rows}
	// A pipeline of three stages overlaps the cache misses with the arithmetic.
	for i, count := -2*prefetchedRunCount, 0; i < count; i++ {
		if next := &p.selected[count%pipelineLength]; remaining.selectRun(next) {
			prefetchSlice(next.samples.words)
			count++
		}
		if located := i + prefetchedRunCount; located >= 0 && located < count {
			p.locateWindows(p.selected[located%pipelineLength].run, p.getBounds(located), len(columns))
		}
		if i >= 0 && !p.evaluateRun(&p.selected[i%pipelineLength], p.getBounds(i), ends, columns) {
			missing = p.selected[i%pipelineLength].appendRows(missing)
		}
	}
	clear(p.selected[:])
	p.lookahead, p.run, p.firstValues, p.lastValues = nil, nil, nil, nil
	return missing
}

// prefetchedRunCount is the number of runs whose cache misses are overlapped.
const prefetchedRunCount, pipelineLength = 8, 32

func (p *Replayer) prepareWindows(cutoff int64, ends matrix.Steps, columns []Column) {
	lastEnd := p.lookahead.lastEnd
	// Retention hides the samples from expiredAge on.
	expiredAge := lastEnd - max(cutoff, lastEnd-2*maxLookaheadWidth) + 1
	p.ages, p.divisors = p.ages[:0], p.divisors[:0]
	for step := range ends.Count {
		age := lastEnd - ends.Time(step)
		p.ages = append(p.ages, age)
		for i := range columns {
			p.ages = append(p.ages, min(age+columns[i].Spec.Width, expiredAge))
		}
	}
	for i := range columns {
		p.divisors = append(p.divisors, columns[i].Spec.getRateDivisor())
	}
	p.bounds = sliceutil.Resize(p.bounds, pipelineLength*len(p.ages))
}

// getBounds returns the bounds of the selected run with an index.
func (p *Replayer) getBounds(index int) []int {
	return p.bounds[index%pipelineLength*len(p.ages):][:len(p.ages)]
}

// runSelector iterates over the runs that have some of rows.
type runSelector struct {
	runs      []run
	rows      []int32
	outputRow int
}

// selectRun sets selected to the next run, and reports whether there is one.
func (s *runSelector) selectRun(selected *selectedRun) bool {
	if len(s.rows) == 0 {
		return false
	}
	if s.runs[0].getEndRow() <= int(s.rows[0]) {
		s.runs = s.runs[findRunIndex(s.runs, int(s.rows[0])):]
	}
	ahead := &s.runs[min(prefetchedRunCount, len(s.runs)-1)]
	cpu.Prefetch(unsafe.Pointer(ahead), unsafe.Pointer(&ahead.rowExceptions))
	r := &s.runs[0]
	count := min(r.rowCount, len(s.rows))
	if int(s.rows[count-1]) >= r.getEndRow() {
		count, _ = slices.BinarySearch(s.rows[:count], int32(r.getEndRow()))
	}
	*selected = selectedRun{r, s.rows[:count], s.outputRow}
	s.runs, s.rows, s.outputRow = s.runs[1:], s.rows[count:], s.outputRow+count
	return true
}

// appendRows adds the rows of the columns that r fills to ranges.
func (r *selectedRun) appendRows(ranges []RowRange) []RowRange {
	if last := len(ranges) - 1; last >= 0 && ranges[last].To == r.outputRow {
		ranges[last].To += len(r.rows)
		return ranges
	}
	return append(ranges, RowRange{r.outputRow, r.outputRow + len(r.rows)})
}

// locateWindows sets the bounds of r, and prefetches the values there.
func (p *Replayer) locateWindows(r *run, bounds []int, columnCount int) {
	for i, age := range p.ages {
		bounds[i] = r.samples.countOlder(age)
	}
	for ; len(bounds) > 0; bounds = bounds[1+columnCount:] {
		r.values.prefetchRows(bounds[0]-1, bounds[1])
		for i := 2; i <= columnCount; i += 2 {
			r.values.prefetchRows(bounds[i], bounds[min(i+1, columnCount)])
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
		p.end, p.last = ends.Time(step), bounds[step*(1+len(columns))]-1
		firsts := bounds[step*(1+len(columns))+1:]
		if p.last >= 0 && p.lookahead.key.Kind <= counterKind {
			p.lastValues = p.getValues(p.last, 0)
		}
		for i := range columns {
			column, points := &columns[i], p.points[:r.rowCount]
			if isInPlace {
				points = column.Points[r.outputRow:][:r.rowCount]
			}
			p.divisor = p.divisors[i]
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
	r, lastEnd, divisor := p.run, p.lookahead.lastEnd, p.divisor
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
	if p.run.values.findExtremes(points, first, max(first+1, p.run.pastCount), p.last, inversion) {
		return
	}
	for row, value := range p.getValues(first, 0) {
		points[row] = decodeKey(encodeKey(value, inversion), inversion)
	}
	for sample := max(first+1, p.run.pastCount); sample <= p.last; sample++ {
		for row, value := range p.getValues(sample, 0) {
			points[row] = decodeKey(max(encodeKey(points[row], inversion), encodeKey(value, inversion)), inversion)
		}
	}
}
