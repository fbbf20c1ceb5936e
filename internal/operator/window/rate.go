package window

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"time"

	"panedb/internal/matrix"
	"panedb/internal/sliceutil"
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
	// nearZero has one bit per step, for the series being evaluated. It is padded to 64 bits.
	nearZero []uint8
}

func (e *extrapolation) reset(spec Spec, stepCount int) {
	e.sampled, e.toStart = sliceutil.Resize(e.sampled, stepCount), sliceutil.Resize(e.toStart, stepCount)
	e.toEnd, e.factor = sliceutil.Resize(e.toEnd, stepCount), sliceutil.Resize(e.factor, stepCount)
	e.nearZero, e.divisor = sliceutil.Resize(e.nearZero, (stepCount+63)/64*8), spec.getRateDivisor()
}

func (s *Spec) getRateDivisor() float64 {
	if s.Function == Rate {
		return (time.Duration(s.Width) * time.Millisecond).Seconds()
	}
	return 1
}

// computeFactors fills the extrapolation of the steps from firstStep on, except
// those with fewer than two samples.
func (k *Kernel) computeFactors(timestamps []int64, firstStep int) {
	e := &k.extrapolation
	for step := firstStep; step < len(k.from); step++ {
		from := k.from[step]
		gapCount := k.to[step] - from - 1
		if gapCount < 1 {
			continue
		}
		end := k.steps.Time(step) - k.spec.Offset
		x := newExtension(end-k.spec.Width, timestamps[from], timestamps[from+gapCount], end, gapCount, e.divisor)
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
	if increase > 0 && first >= 0 {
		if toZero := float64(x.sampled * (first / increase)); toZero < x.toStart {
			return increase * ((x.sampled + toZero + x.toEnd) / x.sampled / divisor)
		}
	}
	return increase * x.factor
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

// extrapolateSteps evaluates the steps from firstStep on, a multiple of laneCount,
// as if no counter had a reset or were near zero. It sets their bits in nearZero.
func (k *Kernel) extrapolateSteps(values, output []float64, firstStep int) {
	e := &k.extrapolation
	froms, tos, factors := k.from[:len(output)], k.to[:len(output)], e.factor[:len(output)]
	sampled, toStart := e.sampled[:len(output)], e.toStart[:len(output)]
	clear(e.nearZero[firstStep/laneCount:])
	for step := firstStep; step < len(output); step++ {
		from, last := froms[step], tos[step]-1
		if last <= from {
			output[step] = matrix.Absent
			continue
		}
		first := values[from]
		increase := values[last] - first
		output[step] = increase * factors[step]
		if isNearZero(first, increase, sampled[step], toStart[step]) {
			e.nearZero[step/laneCount] |= 1 << (step % laneCount)
		}
	}
}

// evaluateExtrapolated computes the common case for every step, then repairs the
// steps near zero and those with a reset.
func (k *Kernel) evaluateExtrapolated(series *Series, output []float64) {
	e, values := &k.extrapolation, series.live.values
	k.extrapolateSteps(values, output, k.extrapolateVectors(values, output))
	if k.spec.Function == Delta {
		return
	}
	for index := 0; index < len(output); index += 64 {
		for mask := binary.LittleEndian.Uint64(e.nearZero[index/laneCount:]); mask != 0; mask &= mask - 1 {
			step := index + bits.TrailingZeros64(mask)
			first := values[k.from[step]]
			output[step] = e.extrapolateCounter(step, first, values[k.to[step]-1]-first)
		}
	}
	step, resets := 0, series.getResets()
	for i, reset := range resets {
		// The steps before step have been repaired, or hold none of resets[i:].
		skipCount, _ := slices.BinarySearch(k.to[step:], reset+1)
		for step += skipCount; step < len(output) && k.from[step] < reset; step++ {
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
