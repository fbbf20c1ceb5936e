package window

import (
	"panedb/internal/exactsum"
	"panedb/internal/matrix"
	"panedb/internal/sliceutil"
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
	run       *run
	// The windows end at end, and last is the last kept sample up to then.
	end  int64
	last int

	// bounds has, by run and step, the last kept sample and then the first of each column.
	bounds []int

	buffers      [3][]float64
	lastValues   []float64
	points, lows []float64
}

// Evaluate sets columns, whose widths l has, for the windows with the given ends, which
// it covers. It skips the rows that l cannot serve at epoch, and appends them to missing.
func (p *Replayer) Evaluate(l *Lookahead, epoch uint64, ends matrix.Steps, columns []Column, missing []RowRange) []RowRange {
	p.lookahead = l
	boundCount := ends.Count * (1 + len(columns))
	for i := range l.runs {
		if i%prefetchedRunCount == 0 {
			p.locateWindows(l.runs[i:min(i+prefetchedRunCount, len(l.runs))], ends, columns)
		}
		r, bounds := &l.runs[i], p.bounds[i%prefetchedRunCount*boundCount:]
		if r.state == recordedRun && r.epoch <= epoch && r.firstEnd <= ends.Start && p.evaluateRun(r, bounds, ends, columns) {
			continue
		}
		if last := len(missing) - 1; last >= 0 && missing[last].To == r.firstRow {
			missing[last].To = r.getEndRow()
		} else {
			missing = append(missing, RowRange{r.firstRow, r.getEndRow()})
		}
	}
	p.lookahead, p.run, p.lastValues = nil, nil, nil
	return missing
}

// prefetchedRunCount is the number of runs whose cache misses are overlapped.
const prefetchedRunCount = 8

// locateWindows sets p.bounds for runs, and prefetches the values there.
func (p *Replayer) locateWindows(runs []run, ends matrix.Steps, columns []Column) {
	for i := range runs {
		prefetchSlice(runs[i].samples)
	}
	p.bounds = p.bounds[:0]
	for i := range runs {
		r := &runs[i]
		r.values.prefetchBases()
		for step := range ends.Count {
			age := p.lookahead.lastEnd - ends.Time(step)
			p.bounds = append(p.bounds, r.countOlderSamples(age)-1)
			for j := range columns {
				p.bounds = append(p.bounds, r.countOlderSamples(age+columns[j].Spec.Width))
			}
			for _, sample := range p.bounds[len(p.bounds)-1-len(columns):] {
				r.values.prefetchRow(sample)
			}
		}
	}
}

func (p *Replayer) evaluateRun(r *run, bounds []int, ends matrix.Steps, columns []Column) bool {
	p.run, p.points, p.lows = r, sliceutil.Resize(p.points, r.rowCount), sliceutil.Resize(p.lows, r.rowCount)
	for i := range p.buffers {
		p.buffers[i] = sliceutil.Resize(p.buffers[i], r.values.columnCount)
	}
	for step := range ends.Count {
		p.end, p.last = ends.Time(step), bounds[step*(1+len(columns))]
		firsts := bounds[step*(1+len(columns))+1:]
		if p.last >= 0 && p.lookahead.kind == counterKind {
			p.lastValues = r.values.getValues(p.last, 0, p.buffers[0])
		}
		for i := range columns {
			column, points := &columns[i], p.points
			if ends.Count == 1 {
				points = column.Points[r.firstRow:r.getEndRow()]
			}
			if !p.evaluateWindow(&column.Spec, firsts[i], points) {
				return false
			}
			if ends.Count > 1 {
				scatterPoints(column.Points[r.firstRow*ends.Count+step:], ends.Count, points)
			}
			if column.Lows != nil {
				scatterPoints(column.Lows[r.firstRow*ends.Count+step:], ends.Count, p.lows)
			}
		}
	}
	return true
}

func scatterPoints(output []float64, stride int, points []float64) {
	for i, point := range points {
		output[i*stride] = point
	}
}

// countOlderSamples returns the number of kept samples with at least the given age.
func (r *run) countOlderSamples(age int64) (count int) {
	samples := r.samples
	for span := len(samples) + 1; span > 1; span -= span / 2 {
		count += span / 2 & int((age-int64(samples[count+span/2-1].age)-1)>>63)
	}
	return count
}

// evaluateWindow sets points, and p.lows for a Sum. It reports false if a sum needs more than two words.
func (p *Replayer) evaluateWindow(spec *Spec, first int, points []float64) bool {
	kind := p.lookahead.kind
	if first > p.last || first == p.last && kind == counterKind {
		matrix.FillAbsent(points)
		matrix.FillAbsent(p.lows)
		return true
	}
	count := p.run.samples[p.last].ordinal - p.run.samples[first].ordinal + 1
	switch {
	case kind == counterKind:
		p.evaluateCounters(spec, first, count-1, points)
	case spec.Function == Count:
		for row := range points {
			points[row] = float64(count)
		}
	case kind == sumKind:
		return p.evaluateSums(spec.Function == Average, first, count, points)
	default:
		p.evaluateExtremes(first, points)
	}
	return true
}

func (p *Replayer) evaluateCounters(spec *Spec, first int, gapCount int32, points []float64) {
	r, lastEnd, divisor := p.run, p.lookahead.lastEnd, spec.getRateDivisor()
	from, to := r.samples[first], r.samples[p.last]
	x := newExtension(p.end-spec.Width, lastEnd-int64(from.age), lastEnd-int64(to.age), p.end, gapCount, divisor)
	firsts, lasts := r.values.getValues(first, 0, p.buffers[1])[:len(points)], p.lastValues[:len(points)]
	for row := x.extrapolateRowVectors(points, firsts, lasts, divisor); row < len(points); row++ {
		points[row] = x.extrapolate(firsts[row], lasts[row]-firsts[row], divisor)
	}
	// The resets of a row are added one by one, in order, because their rounding is observable.
	increases := p.buffers[2]
	for _, reset := range r.resets {
		increases[reset.row] = lasts[reset.row] - firsts[reset.row]
	}
	for _, reset := range r.resets {
		if reset.ordinal > from.ordinal && reset.ordinal <= to.ordinal {
			increases[reset.row] += reset.previous
			points[reset.row] = x.extrapolate(firsts[reset.row], increases[reset.row], divisor)
		}
	}
}

// getFirstUncovered returns the first sample that the values of first do not include.
func (r *run) getFirstUncovered(first int) int { return max(first+1, r.pastCount) }

func (p *Replayer) evaluateSums(isAverage bool, first int, count int32, points []float64) bool {
	words := p.buffers[0]
	copy(words, p.run.values.getValues(first, 0, words))
	for sample := p.run.getFirstUncovered(first); sample <= p.last; sample++ {
		values := p.run.values.getValues(sample, 0, p.buffers[1])
		for i := 0; i < len(words); i += 2 {
			var isExact bool
			if words[i], words[i+1], isExact = exactsum.AddToWords(words[i], words[i+1], values[i:i+1]); !isExact {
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
		if points[row], p.lows[row] = sum, residual; isAverage {
			points[row] = exactsum.DivideWords(sum, residual, int64(count))
		}
	}
	return true
}

func (p *Replayer) evaluateExtremes(first int, points []float64) {
	inversion := p.lookahead.kind.getInversion()
	for row, value := range p.run.values.getValues(first, 0, p.buffers[0]) {
		points[row] = decodeKey(encodeKey(value, inversion), inversion)
	}
	for sample := p.run.getFirstUncovered(first); sample <= p.last; sample++ {
		for row, value := range p.run.values.getValues(sample, 0, p.buffers[0]) {
			points[row] = decodeKey(max(encodeKey(points[row], inversion), encodeKey(value, inversion)), inversion)
		}
	}
}
