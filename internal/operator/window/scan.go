package window

import (
	"math"

	"github.com/prometheus/prometheus/util/kahansum"

	"panedb/internal/matrix"
	"panedb/internal/sliceutil"
)

// evaluateTransitions computes changes and resets from a running count.
func (k *Kernel) evaluateTransitions(values, output []float64) {
	k.scratch = sliceutil.Resize(k.scratch, len(values))
	counts, countsResets := k.scratch, k.spec.Function == Resets
	var count int64
	for i := int(k.from[0]); i < int(k.to[len(k.to)-1]); i++ {
		previous, value := values[max(i-1, 0)], values[i]
		if value < previous || !countsResets && value != previous && (!math.IsNaN(value) || !math.IsNaN(previous)) {
			count++
		}
		counts[i] = count
	}
	for step := range output {
		output[step] = matrix.Absent
		if from, to := k.from[step], k.to[step]; from < to {
			output[step] = float64(counts[to-1] - counts[from])
		}
	}
}

// evaluateEachWindow computes the functions that share no work between steps:
// those that read at most two samples, and those whose rounding depends on the
// order of their operations.
func (k *Kernel) evaluateEachWindow(input *samples, output []float64) {
	function := k.spec.Function
	var minCount int32 = 1
	if function >= InstantRate && function <= PredictLinear {
		minCount = 2
	}
	timestamps, values := input.timestamps, input.values
	for step := range output {
		from, to := k.from[step], k.to[step]
		point := matrix.Absent
		if to-from < minCount || k.isInterrupted(step) {
			output[step] = point
			continue
		}
		switch function {
		case Count:
			point = float64(to - from)
		case Present:
			point = 1
		case First:
			point = values[from]
		case Last:
			point = values[to-1]
		case InstantDelta, InstantRate:
			point = function.applyToPair(values[to-2], values[to-1], timestamps[to-1]-timestamps[to-2])
		case Derivative:
			point, _ = fitLine(timestamps[from:to], values[from:to], timestamps[from], &k.timeSums[step])
		case PredictLinear:
			slope, intercept := fitLine(timestamps[from:to], values[from:to], k.steps.Time(step), &k.timeSums[step])
			point = float64(slope*k.spec.Parameter) + intercept
		case StandardVariance:
			point = computeVariance(values[from:to])
		case StandardDeviation:
			point = math.Sqrt(computeVariance(values[from:to]))
		}
		output[step] = point
	}
}

// applyToPair evaluates InstantRate or InstantDelta from two samples that are gap milliseconds apart.
func (f Function) applyToPair(previous, value float64, gap int64) float64 {
	switch {
	case f == InstantDelta:
		return value - previous
	case value < previous:
		return value / (float64(gap) / 1000)
	}
	return (value - previous) / (float64(gap) / 1000)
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

// fitLine returns the least-squares slope per second, and the value at origin.
func fitLine(timestamps []int64, values []float64, origin int64, times *timeSums) (slope, intercept float64) {
	isConstant := true
	for _, value := range values[1:] {
		isConstant = isConstant && value == values[0]
	}
	if isConstant && math.IsInf(values[0], 0) {
		return math.NaN(), math.NaN()
	} else if isConstant {
		return 0, values[0]
	}
	if !times.isComputed {
		*times = computeTimeSums(timestamps, origin)
	}
	var ys, products compensatedSum
	for i, y := range values {
		x := float64(timestamps[i]-origin) / 1000
		ys, products = ys.add(y), products.add(float64(x*y))
	}
	count, x, y := float64(len(values)), times.seconds, ys.round()
	slope = (products.round() - x*y/count) / (times.squares - x*x/count)
	return slope, y/count - slope*x/count
}

// computeVariance is Welford's algorithm.
func computeVariance(values []float64) float64 {
	var mean, squares compensatedSum
	for i, value := range values {
		deviation := value - mean.round()
		mean = mean.add(deviation / float64(i+1))
		squares = squares.add(float64(deviation * (value - mean.round())))
	}
	return squares.round() / float64(len(values))
}

// getSampleTime returns the point of Timestamp for a sample, which may be a stale marker.
func getSampleTime(timestamp int64, value float64) float64 {
	if matrix.IsAbsent(value) {
		return matrix.Absent
	}
	return float64(timestamp) / 1000
}
