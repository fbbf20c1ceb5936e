package window

import (
	"slices"
	"time"

	"panedb/internal/matrix"
)

// laneCount is the number of steps that one vector instruction processes.
const laneCount = 8

// extrapolation holds, per step, the parts of rate, increase and delta that
// depend only on timestamps. Durations are in seconds.
type extrapolation struct {
	// sampled is the time from the first sample to the last; toStart and toEnd
	// extend it towards the ends of the window.
	sampled, toStart, toEnd []float64
	// factor is the multiplier of a series whose extension is not cut off at zero.
	factor  []float64
	divisor float64
}

func (e *extrapolation) reset(spec Spec, stepCount int) {
	e.sampled, e.toStart = resizePadded(e.sampled, stepCount), resizePadded(e.toStart, stepCount)
	e.toEnd, e.factor = resizePadded(e.toEnd, stepCount), resizePadded(e.factor, stepCount)
	e.divisor = spec.getRateDivisor()
}

func (s *Spec) getRateDivisor() float64 {
	if s.Function == Rate {
		return (time.Duration(s.Width) * time.Millisecond).Seconds()
	}
	return 1
}

// computeFactors fills the extrapolation of the steps, except those with
// fewer than two samples.
func (k *Kernel) computeFactors(input *samples) {
	e, timestamps := &k.extrapolation, input.timestamps
	for step, from := range k.from {
		gapCount := input.countSamples(from, k.to[step]) - 1
		if gapCount < 1 {
			continue
		}
		end := k.steps.Time(step) - k.spec.Offset
		x := newExtension(end-k.spec.Width, timestamps[from], timestamps[k.to[step]-1], end, gapCount, e.divisor)
		e.sampled[step], e.toStart[step], e.toEnd[step], e.factor[step] = x.sampled, x.toStart, x.toEnd, x.factor
	}
}

// extension is one step of an extrapolation.
type extension struct{ sampled, toStart, toEnd, factor float64 }

// newExtension takes the start of a window, its first and last timestamp, and its end.
func newExtension(start, first, last, end int64, gapCount int32, divisor float64) extension {
	sampled := float64(last-first) / 1000
	meanGap := sampled / float64(gapCount)
	toStart, toEnd := limitExtension(float64(first-start)/1000, meanGap), limitExtension(float64(end-last)/1000, meanGap)
	return extension{sampled, toStart, toEnd, (sampled + toStart + toEnd) / sampled / divisor}
}

// gapTolerance is the multiple of the mean gap from which a series is assumed
// to start or end inside the window, half a gap from its outermost sample.
const gapTolerance = 1.1

func limitExtension(distance, meanGap float64) float64 {
	if distance >= meanGap*gapTolerance {
		return meanGap / 2
	}
	return distance
}

// zeroMargin exceeds the rounding errors of the comparison in isNearZero.
const zeroMargin = 1 + 0x1p-30

// isNearZero is false only if the counter, extrapolated backwards, stays above
// zero. It avoids the three divisions of the exact computation. It is
// one predictable branch, whether or not a counter stands still.
func isNearZero(first, increase, sampled, toStart float64) bool {
	var isLow, isRising uint8
	if first*sampled <= increase*(toStart*zeroMargin) {
		isLow = 1
	}
	if increase > 0 {
		isRising = 1
	}
	return isLow&isRising != 0
}

// extrapolateCounter returns the result for a counter that starts at first and
// grows by increase within the window.
func (x extension) extrapolateCounter(first, increase, divisor float64) float64 {
	return increase * x.computeCounterFactor(first, increase, divisor)
}

func (x extension) computeCounterFactor(first, increase, divisor float64) float64 {
	if increase > 0 && first >= 0 {
		if toZero := float64(x.sampled * (first / increase)); toZero < x.toStart {
			return (x.sampled + toZero + x.toEnd) / x.sampled / divisor
		}
	}
	return x.factor
}

// ComputeFactor returns the multiplier of the increase of one window, which ends at end and has
// at least two timestamps, for a function that IsExtrapolated. first is its first value.
func (s *Spec) ComputeFactor(timestamps []int64, end int64, first, increase float64) float64 {
	last, divisor := len(timestamps)-1, s.getRateDivisor()
	x := newExtension(end-s.Width, timestamps[0], timestamps[last], end, int32(last), divisor)
	if s.Function == Delta {
		return x.factor
	}
	return x.computeCounterFactor(first, increase, divisor)
}

// extrapolate is extrapolateCounter with a shorter path for a counter that is far from zero.
func (x *extension) extrapolate(first, increase, divisor float64) float64 {
	if isNearZero(first, increase, x.sampled, x.toStart) {
		return x.extrapolateCounter(first, increase, divisor)
	}
	return increase * x.factor
}

func (e *extrapolation) extrapolateCounter(step int, first, increase float64) float64 {
	return extension{e.sampled[step], e.toStart[step], e.toEnd[step], e.factor[step]}.extrapolateCounter(first, increase, e.divisor)
}

// ExtrapolateBatch is Evaluate for a function that IsExtrapolated, over several series
// with the same timestamps and no stale markers. values and output hold each series in
// turn. RepairResets must follow for each.
func (k *Kernel) ExtrapolateBatch(timestamps []int64, values []float64, token uint64, output []float64) {
	k.locateWindows(&samples{timestamps: timestamps, token: token})
	seriesCount := len(values) / len(timestamps)
	for index := 0; index < seriesCount && k.steps.Count < k.allSteps.Count; index++ {
		k.trimRow(output[index*k.allSteps.Count:])
	}
	k.extrapolateSeries(values, seriesCount, output[k.firstStep:])
}

// extrapolateSeries evaluates seriesCount series as if no counter had a reset. output starts
// at the live steps of the first, and has whole rows from there on.
func (k *Kernel) extrapolateSeries(values []float64, seriesCount int, output []float64) {
	output = output[:(seriesCount-1)*k.allSteps.Count+len(k.from)]
	if k.extrapolateVectors(values, seriesCount, nil, 0, len(k.from), output) {
		return
	}
	for index := range seriesCount {
		k.extrapolateSteps(values[index*(len(values)/seriesCount):], output[index*k.allSteps.Count:][:len(k.from)])
	}
}

func (k *Kernel) extrapolateSteps(values, output []float64) {
	e, isCounter := &k.extrapolation, k.spec.Function != Delta
	froms, tos, factors := k.from[:len(output)], k.to[:len(output)], e.factor[:len(output)]
	sampled, toStart := e.sampled[:len(output)], e.toStart[:len(output)]
	for step := range output {
		from, last := froms[step], tos[step]-1
		if last <= from {
			output[step] = matrix.Absent
			continue
		}
		first := values[from]
		increase := values[last] - first
		output[step] = increase * factors[step]
		if isCounter && isNearZero(first, increase, sampled[step], toStart[step]) {
			output[step] = e.extrapolateCounter(step, first, increase)
		}
	}
}

// RepairResets evaluates again the steps at which a counter has a reset.
func (k *Kernel) RepairResets(series *Series, output []float64) {
	k.repairLiveSteps(series, output[k.firstStep:][:k.steps.Count])
}

func (k *Kernel) repairLiveSteps(series *Series, output []float64) {
	if k.spec.Function == Delta {
		return
	}
	step, values, resets := 0, series.live.values, series.getResets()
	if len(resets) == 0 {
		return
	}
	// The vector kernel visits every reset at every step between the first and the last.
	const maxVectorResetCount = 8
	if len(resets) <= maxVectorResetCount {
		firstStep, _ := slices.BinarySearch(k.to, resets[0]+1)
		endStep, _ := slices.BinarySearch(k.from, resets[len(resets)-1])
		if firstStep >= endStep || k.extrapolateVectors(values, 1, resets, firstStep, endStep, output) {
			return
		}
	}
	for i, reset := range resets {
		// The steps before step have been repaired, or hold none of resets[i:].
		skipCount, _ := slices.BinarySearch(k.to[step:], reset+1)
		for step += skipCount; step < len(output) && k.from[step] < reset && !k.isInterrupted(step); step++ {
			output[step] = k.evaluateWithResets(values, resets[i:], step)
		}
	}
}

// evaluateWithResets evaluates a counter at a step with two samples or more. It
// adds the resets one by one, in order, because their rounding is observable.
func (k *Kernel) evaluateWithResets(values []float64, resets []int32, step int) float64 {
	from, last := k.from[step], k.to[step]-1
	increase := values[last] - values[from]
	for _, reset := range resets {
		if reset > last {
			break
		} else if reset > from {
			increase += values[reset-1]
		}
	}
	return k.extrapolation.extrapolateCounter(step, values[from], increase)
}

// EvaluateStep is Evaluate for a Kernel with one step. It has a shorter path for counters.
func (k *Kernel) EvaluateStep(series *Series) float64 {
	if !k.spec.Function.IsCounterRate() {
		k.Evaluate(series, k.point[:])
		return k.point[0]
	}
	k.locateWindows(&series.live)
	from, last := k.from[0], k.to[0]-1
	if last <= from {
		return matrix.Absent
	}
	e, values := &k.extrapolation, series.live.values
	first := values[from]
	increase := values[last] - first
	if resets := series.getResets(); len(resets) > 0 || isNearZero(first, increase, e.sampled[0], e.toStart[0]) {
		return k.evaluateWithResets(values, resets, 0)
	}
	return increase * e.factor[0]
}
