// Package window holds the PromQL functions of one series over time: the
// instant selector and the range-vector functions, for float samples.
//
// A Kernel evaluates one function at a range of steps. Whatever depends only on
// timestamps (window bounds, extrapolation factors) is computed once for all
// consecutive series that share them. A Series caches whatever depends only on
// values (counter resets, prefix sums) for all kernels that read it.
//
// Results equal those of Prometheus's engine bit for bit, with two exceptions:
// sum_over_time and avg_over_time are exact and rounded once, and min_over_time,
// max_over_time and quantile_over_time order -0 before +0. Every product is
// converted to float64 before it is added, so that arm64 cannot fuse the two and
// gives the bits of amd64. A result never depends on the other steps evaluated.
package window

import (
	"math"
	"math/bits"

	"panedb/internal/matrix"
	"panedb/internal/operator/order"
	"panedb/internal/sliceutil"
	"panedb/internal/syncutil"
)

// Function is a function of the samples in a window.
type Function uint8

// The functions. Instant and Timestamp take the lookback delta as their width.
const (
	Instant Function = iota
	Timestamp
	Rate
	Increase
	Delta
	InstantRate
	InstantDelta
	Derivative
	PredictLinear
	Changes
	Resets
	Sum
	Average
	Count
	Minimum
	Maximum
	First
	Last
	Present
	Quantile
	StandardDeviation
	StandardVariance
)

var functionsByName = map[string]Function{
	"rate": Rate, "increase": Increase, "delta": Delta, "irate": InstantRate, "idelta": InstantDelta,
	"deriv": Derivative, "predict_linear": PredictLinear, "changes": Changes, "resets": Resets,
	"sum_over_time": Sum, "avg_over_time": Average, "count_over_time": Count,
	"min_over_time": Minimum, "max_over_time": Maximum, "first_over_time": First, "last_over_time": Last,
	"present_over_time": Present, "quantile_over_time": Quantile,
	"stddev_over_time": StandardDeviation, "stdvar_over_time": StandardVariance,
}

// LookUpFunction returns the range-vector function with a PromQL name.
func LookUpFunction(name string) (function Function, found bool) {
	function, found = functionsByName[name]
	return function, found
}

// KeepsName reports whether results keep their metric name.
func (f Function) KeepsName() bool { return f == Instant || f == First || f == Last }

// IsCounterRate reports whether f is Rate or Increase.
func (f Function) IsCounterRate() bool { return f == Rate || f == Increase }

// IsExtrapolated reports whether f is Rate, Increase or Delta.
func (f Function) IsExtrapolated() bool { return f >= Rate && f <= Delta }

// Spec is a function and its window. At time t the window is
// (t-Offset-Width, t-Offset], in milliseconds.
type Spec struct {
	Function      Function
	Width, Offset int64
	// Parameter is the quantile of Quantile, or the seconds of PredictLinear.
	Parameter float64
}

// GetSampleRange returns the inclusive range of the timestamps that steps read.
func (s Spec) GetSampleRange(steps matrix.Steps) (minTime, maxTime int64) {
	return steps.Start - s.Offset - s.Width + 1, steps.End() - s.Offset
}

// Kernel evaluates one Spec. It reuses its buffers and is not safe for
// concurrent use. Call Reset before the first use.
type Kernel struct {
	// Once Interrupt, which may be nil, is closed, the functions whose time is steps times
	// window length stop early. Their results are then undefined.
	Interrupt <-chan struct{}
	// ReportProgress, unless nil, gets the finished fraction of the current series while those functions run.
	ReportProgress  func(fraction float64)
	unreportedCount int

	spec     Spec
	allSteps matrix.Steps

	// token identifies the timestamps that the fields below describe; 0 is none.
	token uint64
	// steps is the live steps: allSteps from firstStep on, without those whose windows end before the
	// first timestamp or start after the last. It is not empty. Indexes of steps count from its start.
	steps     matrix.Steps
	firstStep int
	// The window of step i is the samples with indexes in [from[i], to[i]).
	from, to      []int32
	extrapolation extrapolation
	timeSums      []timeSums

	scratch []int64
	keys    []order.Key
	lanes   laneWindows
	point   [1]float64
}

// Reset sets the function and the steps, and forgets every token.
func (k *Kernel) Reset(spec Spec, steps matrix.Steps) {
	k.spec, k.allSteps, k.steps, k.firstStep, k.token = spec, steps, steps, 0, 0
	k.from, k.to = resizePadded(k.from, steps.Count), resizePadded(k.to, steps.Count)
	if spec.Function.IsExtrapolated() {
		k.extrapolation.reset(spec, steps.Count)
	}
}

// resizePadded leaves room for a vector kernel to round length up.
func resizePadded[T any](buffer []T, length int) []T {
	return sliceutil.Resize(buffer, length+laneCount)[:length]
}

// ForgetTokens prepares k for another scan, whose tokens mean other timestamps.
func (k *Kernel) ForgetTokens() { k.token = 0 }

// GetSpec returns the Spec of the last Reset.
func (k *Kernel) GetSpec() Spec { return k.spec }

// Evaluate sets output, which has one element per step, to the function of
// series, or to matrix.Absent where it has no result.
func (k *Kernel) Evaluate(series *Series, output []float64) {
	function := k.spec.Function
	if function <= Timestamp {
		k.locateWindows(&series.all)
		k.evaluateInstant(&series.all, k.trimRow(output))
		return
	}
	k.locateWindows(&series.live)
	output = k.trimRow(output)
	switch function {
	case Rate, Increase, Delta:
		k.extrapolateSeries(series.live.values, 1, output)
		k.repairLiveSteps(series, output)
	case Sum, Average:
		k.evaluateSums(series, output, nil, nil)
	case Minimum, Maximum:
		k.evaluateExtremes(series.live.values, output)
	case Changes:
		k.evaluateChanges(series.live.values, output)
	case Resets:
		k.evaluateResets(series.getResets(), output)
	case Quantile:
		k.evaluateQuantiles(series.live.values, output)
	case Derivative, PredictLinear, StandardDeviation, StandardVariance:
		k.evaluateMoments(&series.live, output)
	default:
		k.evaluateEachWindow(&series.live, output)
	}
}

// trimRow returns the points of the live steps, and marks the others of row as absent.
func (k *Kernel) trimRow(row []float64) []float64 {
	end := k.firstStep + k.steps.Count
	if k.steps.Count < k.allSteps.Count {
		matrix.FillAbsent(row[:k.firstStep])
		matrix.FillAbsent(row[end:k.allSteps.Count])
	}
	return row[k.firstStep:end]
}

// VisitWindows calls visit with the values of each non-empty window.
func (k *Kernel) VisitWindows(series *Series, visit func(step int, values []float64)) {
	k.locateWindows(&series.live)
	for step, from := range k.from {
		if k.isInterrupted(step) {
			return
		}
		if to := k.to[step]; from < to {
			visit(k.firstStep+step, series.live.values[from:to])
		}
	}
}

// isInterrupted checks Interrupt before a long window. Short ones cost about as much as their points, which are bounded by memory.
func (k *Kernel) isInterrupted(step int) bool {
	const minSampleCount = 64
	return k.to[step]-k.from[step] >= minSampleCount && k.checkProgress(step)
}

func (k *Kernel) checkProgress(step int) (isInterrupted bool) {
	const samplesPerReport = 1 << 23
	if k.unreportedCount += int(k.to[step] - k.from[step]); k.unreportedCount >= samplesPerReport && k.ReportProgress != nil {
		var finishedCount, totalCount int
		for i, from := range k.from {
			if totalCount += int(k.to[i] - from); i < step {
				finishedCount = totalCount
			}
		}
		k.unreportedCount = 0
		k.ReportProgress(float64(finishedCount) / float64(totalCount))
	}
	return syncutil.IsClosed(k.Interrupt)
}

func (k *Kernel) locateWindows(input *samples) {
	if input.token == 0 || input.token != k.token {
		k.computeBounds(input)
	}
}

func (k *Kernel) computeBounds(input *samples) {
	timestamps := input.timestamps
	k.token = input.token
	if k.allSteps.Count > 2*laneCount {
		k.selectLiveSteps(timestamps)
	}
	// From the step with index shift on, a window starts where that of the step shift before it ends.
	firstEnd, shift := k.steps.Start-k.spec.Offset, k.steps.Count
	if shift > 1 && k.spec.Width%k.steps.Interval == 0 {
		shift = int(min(k.spec.Width/k.steps.Interval, int64(shift)))
	}
	countThrough(k.to, timestamps, firstEnd, k.steps.Interval)
	countThrough(k.from[:shift], timestamps, firstEnd-k.spec.Width, k.steps.Interval)
	copy(k.from[shift:], k.to)
	if k.spec.Function.IsExtrapolated() && !k.computeFactorVectors(input) {
		k.computeFactors(input)
	}
	if k.spec.Function == Derivative || k.spec.Function == PredictLinear {
		k.timeSums = sliceutil.Resize(k.timeSums, len(k.from))
		clear(k.timeSums)
	}
}

// selectLiveSteps sets k.steps, k.firstStep and the lengths of the bounds.
func (k *Kernel) selectLiveSteps(timestamps []int64) {
	first, end := 0, 1
	if len(timestamps) > 0 {
		ends := k.allSteps
		ends.Start -= k.spec.Offset
		first = min(ends.CountThrough(timestamps[0]-1), ends.Count-1)
		ends.Start -= k.spec.Width
		end = max(ends.CountThrough(timestamps[len(timestamps)-1]-1), first+1)
	}
	k.steps, k.firstStep, k.from, k.to = k.allSteps.Slice(first, end), first, k.from[:end-first], k.to[:end-first]
}

// countThrough sets counts[i] to the number of timestamps at or before
// limit+i*interval.
func countThrough(counts []int32, timestamps []int64, limit, interval int64) {
	// With more samples for each step, a prediction costs less than a division for each.
	const maxDividedCount = 3
	count := sliceutil.CountThrough(timestamps, limit)
	if span := interval * int64(len(counts)-1); len(counts) >= laneCount && interval > 1 && interval < 1<<32 && span < 1<<32 {
		if stepped := sliceutil.CountThrough(timestamps[count:], limit+span); stepped <= maxDividedCount*len(counts) {
			countByDivision(counts, timestamps[:count+stepped], count, limit, uint64(interval))
			return
		}
	}
	distance := 0
	for i := range counts {
		distance = sliceutil.CountThroughNear(timestamps[count:], limit, distance)
		count, limit = count+distance, limit+interval
		counts[i] = int32(count)
	}
}

// countByDivision is countThrough for timestamps of which the first count are at or
// before limit, and none is after the last step. It computes the step of each sample,
// where a merge would mispredict a branch for most.
func countByDivision(counts []int32, timestamps []int64, count int, limit int64, interval uint64) {
	clear(counts)
	// The quotients are exact, because dividends and interval are below 2^32.
	reciprocal := math.MaxUint64/interval + 1
	for i := count; i < len(timestamps); i++ {
		step, _ := bits.Mul64(uint64(timestamps[i]-limit-1), reciprocal)
		counts[step+1] = int32(i + 1)
	}
	running := int32(count)
	for i, last := range counts {
		running = max(running, last)
		counts[i] = running
	}
}

// evaluateInstant relies on the stale marker being matrix.Absent.
func (k *Kernel) evaluateInstant(input *samples, output []float64) {
	from, to := k.from[:len(output)], k.to[:len(output)]
	for step := range output {
		point := matrix.Absent
		if from[step] < to[step] {
			point = input.values[to[step]-1]
		}
		output[step] = point
	}
	if k.spec.Function != Timestamp {
		return
	}
	for step, point := range output {
		if k.to[step] > 0 {
			output[step] = getSampleTime(input.timestamps[k.to[step]-1], point)
		}
	}
}
