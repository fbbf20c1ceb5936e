package window

import (
	"math"
	"math/bits"
	"slices"

	"panedb/internal/exactsum"
	"panedb/internal/matrix"
	"panedb/internal/sliceutil"
)

// prefixSums makes the exact sum of any window two subtractions. Each value is
// split into a high and a low part, on two fixed grids so coarse that no sum of
// parts rounds. That works if all values are finite and their significant bits
// span at most 105-2*log2(count) binary digits.
type prefixSums struct {
	isExact   bool
	high, low []float64 // element i is the sum of the parts of the first i values
}

func (p *prefixSums) compute(values []float64) {
	var largest uint64
	for _, value := range values {
		largest = max(largest, math.Float64bits(value)<<1)
	}
	// Every magnitude is below 2^(exponent-1023). The limits keep both grids normal.
	exponent, countBits := max(int(largest>>53)+1, 200), bits.Len(uint(len(values)))
	p.isExact = exponent < 1900
	if !p.isExact {
		return
	}
	// Adding and subtracting 1.5*2^e rounds to a multiple of 2^(e-52).
	highGrid := math.Float64frombits(uint64(exponent+countBits)<<52 | 1<<51)
	lowGrid := math.Float64frombits(uint64(exponent+2*countBits-53)<<52 | 1<<51)
	p.high, p.low = sliceutil.Resize(p.high, len(values)+1), sliceutil.Resize(p.low, len(values)+1)
	p.high[0], p.low[0] = 0, 0
	highs, lows := p.high[1:][:len(values)], p.low[1:][:len(values)]
	var highSum, lowSum float64
	for i, value := range values {
		high := (value + highGrid) - highGrid
		low := value - high
		if (low+lowGrid)-lowGrid != low {
			p.isExact = false
			return
		}
		highSum, lowSum = highSum+high, lowSum+low
		highs[i], lows[i] = highSum, lowSum
	}
}

// getSum returns the rounded sum of the values in [from, to) and its rounding error.
func (p *prefixSums) getSum(from, to int32) (sum, residual float64) {
	high, low := p.high[to]-p.high[from], p.low[to]-p.low[from]
	sum = high + low
	roundedLow := sum - high
	return sum, (high - (sum - roundedLow)) + (low - roundedLow)
}

// Residuals holds what rounding removed from the points of sum_over_time.
type Residuals struct {
	// Low is parallel to the points, and absent where they are. An element is the
	// exact sum minus the point or, if that may not be a float, a NaN whose
	// payload indexes Terms.
	Low   []float64
	Terms [][]float64
}

const quietNaNBits = 0x7ff8 << 48

// AddExact adds to sum the unrounded value of point, which has the given index.
func (r *Residuals) AddExact(sum *exactsum.Sum, point float64, index int) {
	if low := r.Low[index]; math.IsNaN(low) {
		sum.AddAll(r.Terms[math.Float64bits(low)&^quietNaNBits])
	} else {
		sum.Add(point)
		sum.Add(low)
	}
}

// EvaluateUnrounded is Evaluate for Sum. It also sets the elements of
// residuals.Low from the index first on.
func (k *Kernel) EvaluateUnrounded(series *Series, output []float64, residuals *Residuals, first int) {
	k.locateWindows(&series.live)
	k.evaluateSums(series, k.trimRow(output), k.trimRow(residuals.Low[first:]), residuals)
}

func (k *Kernel) evaluateSums(series *Series, output, lows []float64, residuals *Residuals) {
	prefixes := &series.prefixSums
	if !series.hasPrefixSums {
		series.hasPrefixSums = true
		prefixes.compute(series.live.values)
	}
	if !prefixes.isExact {
		k.evaluateWideSums(&series.live, output, lows, residuals)
		return
	}
	isAverage := k.spec.Function == Average
	for step := range output {
		from, to := k.from[step], k.to[step]
		sum, residual := prefixes.getSum(from, to)
		switch {
		case from == to:
			sum, residual = matrix.Absent, matrix.Absent
		case isAverage:
			sum = exactsum.DivideWords(sum, residual, int64(series.live.countSamples(from, to)))
		}
		output[step] = sum
		if lows != nil {
			lows[step] = residual
		}
	}
}

// evaluateWideSums slides an accumulator over values that prefixSums cannot hold.
func (k *Kernel) evaluateWideSums(input *samples, output, lows []float64, residuals *Residuals) {
	values := input.values
	if residuals != nil {
		values = slices.Clone(values)
		matrix.FillAbsent(lows)
	}
	var sum exactsum.Sum
	var start, end int32
	for step := range output {
		from, to := k.from[step], k.to[step]
		if from >= end {
			sum.Reset()
			start, end = from, from
		}
		for ; start < from; start++ {
			sum.Retract(values[start])
		}
		sum.AddAll(values[end:to])
		end = to
		switch {
		case from == to:
			output[step] = matrix.Absent
		case k.spec.Function == Average:
			output[step] = sum.Mean(int64(input.countSamples(from, to)))
		default:
			output[step] = sum.Round()
		}
		if residuals != nil && from < to {
			lows[step] = math.Float64frombits(quietNaNBits | uint64(len(residuals.Terms)))
			residuals.Terms = append(residuals.Terms, values[from:to])
		}
	}
}
