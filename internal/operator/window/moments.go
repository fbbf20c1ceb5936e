package window

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/util/kahansum"

	"panedb/internal/matrix"
)

// This file has the functions whose rounding depends on the order of their operations. No step can
// reuse the sums of another, but a vector computes those of laneCount overlapping windows at once.

// laneWindows is the windows of consecutive steps, and their rounded sums: a regressionSums, or the sum of squared deviations.
type laneWindows struct {
	from, to [laneCount]int32
	origins  [laneCount]int64
	sums     [4][laneCount]float64
}

// evaluateMoments computes the regressions and the deviations.
func (k *Kernel) evaluateMoments(input *samples, output []float64) {
	isRegression, hasSums := k.spec.Function <= PredictLinear, false
	matrix.FillAbsent(output)
	for step := 0; step < len(output) && !k.isInterrupted(step); step++ {
		lane, sums := step%laneCount, &k.lanes.sums
		if lane == 0 {
			hasSums = k.loadLanes(input, step) && sumLaneVectors(&k.lanes, input, isRegression)
		}
		// The vectors do not treat an overflow as compensatedSum does.
		isSummed := hasSums && isFinite(sums[0][lane]) && (!isRegression || isFinite(sums[2][lane]+sums[3][lane]))
		values := input.values[k.from[step]:k.to[step]]
		switch {
		case isRegression && len(values) >= 2:
			output[step] = k.evaluateRegression(input, step, regressionSums{timeSums{sums[0][lane], sums[1][lane], isSummed}, sums[2][lane], sums[3][lane]})
		case !isRegression && len(values) >= 1:
			if !isSummed {
				sums[0][lane] = sumDeviations(values)
			}
			if output[step] = sums[0][lane] / float64(len(values)); k.spec.Function == StandardDeviation {
				output[step] = math.Sqrt(output[step])
			}
		}
	}
}

func isFinite(value float64) bool { return math.Abs(value) <= math.MaxFloat64 }

// loadLanes sets k.lanes to the windows from firstStep on. It reports whether they hold enough
// samples for a vector, which also visits those between them.
func (k *Kernel) loadLanes(input *samples, firstStep int) bool {
	lanes, sampleCount := &k.lanes, 0
	for lane := range laneCount {
		step := min(firstStep+lane, len(k.from)-1)
		lanes.from[lane], lanes.to[lane] = k.from[step], k.to[step]
		if step == firstStep+lane && k.from[step] < k.to[step] {
			lanes.origins[lane], sampleCount = k.getOrigin(input, step), sampleCount+int(k.to[step]-k.from[step])
		}
	}
	return sampleCount > 0 && 2*sampleCount >= int(lanes.to[laneCount-1]-lanes.from[0])
}

// getOrigin returns the time from which the regression of a non-empty window counts its seconds.
func (k *Kernel) getOrigin(input *samples, step int) int64 {
	if k.spec.Function == Derivative {
		return input.timestamps[k.from[step]]
	}
	return k.steps.Time(step)
}

// compensatedSum is a sum with the rounding of Prometheus's own.
type compensatedSum struct{ sum, compensation float64 }

func (s compensatedSum) add(term float64) compensatedSum {
	sum, compensation := kahansum.Inc(term, s.sum, s.compensation)
	return compensatedSum{sum, compensation}
}

func (s compensatedSum) round() float64 { return s.sum + s.compensation }

// timeSums is the part of a regression that depends only on timestamps.
type timeSums struct {
	seconds, squares float64
	isComputed       bool
}

func computeTimeSums(timestamps []int64, origin int64) timeSums {
	var seconds, squares compensatedSum
	for _, timestamp := range timestamps {
		x := float64(timestamp-origin) / 1000
		seconds, squares = seconds.add(x), squares.add(float64(x*x))
	}
	return timeSums{seconds.round(), squares.round(), true}
}

// regressionSums is the sums of a regression. They are undefined unless isComputed is set.
type regressionSums struct {
	timeSums
	values, products float64
}

func (k *Kernel) sumRegression(input *samples, step int) regressionSums {
	timestamps, origin := input.timestamps[k.from[step]:k.to[step]], k.getOrigin(input, step)
	if !k.timeSums[step].isComputed {
		k.timeSums[step] = computeTimeSums(timestamps, origin)
	}
	var values, products compensatedSum
	for i, y := range input.values[k.from[step]:k.to[step]] {
		x := float64(timestamps[i]-origin) / 1000
		values, products = values.add(y), products.add(float64(x*y))
	}
	return regressionSums{k.timeSums[step], values.round(), products.round()}
}

// evaluateRegression fits a line by least squares.
func (k *Kernel) evaluateRegression(input *samples, step int, sums regressionSums) float64 {
	values := input.values[k.from[step]:k.to[step]]
	slope, intercept := 0.0, values[0]
	if slices.ContainsFunc(values[1:], func(value float64) bool { return value != values[0] }) {
		if !sums.isComputed {
			sums = k.sumRegression(input, step)
		}
		count, x, y := float64(len(values)), sums.seconds, sums.values
		slope = (sums.products - x*y/count) / (sums.squares - x*x/count)
		intercept = y/count - slope*x/count
	} else if math.IsInf(values[0], 0) {
		slope, intercept = math.NaN(), math.NaN()
	}
	if k.spec.Function == Derivative {
		return slope
	}
	return float64(slope*k.spec.Parameter) + intercept
}

// sumDeviations is Welford's algorithm.
func sumDeviations(values []float64) float64 {
	var mean, squares compensatedSum
	for i, value := range values {
		deviation := value - mean.round()
		mean = mean.add(deviation / float64(i+1))
		squares = squares.add(float64(deviation * (value - mean.round())))
	}
	return squares.round()
}
