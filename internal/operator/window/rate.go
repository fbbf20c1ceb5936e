package window

import (
	"time"

	"panedb/internal/matrix"
)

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

func (k *Kernel) computeExtrapolation(timestamps []int64) {
	e, count := &k.extrapolation, len(k.from)
	e.sampled, e.toStart = resize(e.sampled, count), resize(e.toStart, count)
	e.toEnd, e.factor = resize(e.toEnd, count), resize(e.factor, count)
	e.divisor = 1
	if k.spec.Function == Rate {
		e.divisor = (time.Duration(k.spec.Width) * time.Millisecond).Seconds()
	}
	for step, from := range k.from {
		gapCount := k.to[step] - from - 1
		if gapCount < 1 {
			continue
		}
		first, last, end := timestamps[from], timestamps[from+gapCount], k.steps.Time(step)-k.spec.Offset
		sampled := float64(last-first) / 1000
		meanGap := sampled / float64(gapCount)
		toStart := limitExtension(float64(first-(end-k.spec.Width))/1000, meanGap)
		toEnd := limitExtension(float64(end-last)/1000, meanGap)
		e.sampled[step], e.toStart[step], e.toEnd[step] = sampled, toStart, toEnd
		e.factor[step] = (sampled + toStart + toEnd) / sampled / e.divisor
	}
}

// limitExtension assumes that a series ends half a gap after its outermost
// sample if the end of the window is clearly more than one gap away.
func limitExtension(distance, meanGap float64) float64 {
	if distance >= meanGap*1.1 {
		return meanGap / 2
	}
	return distance
}

// zeroMargin exceeds the rounding errors of the comparison in isFarFromZero.
const zeroMargin = 1 + 0x1p-30

// isFarFromZero is true only if the counter, extrapolated backwards, stays
// above zero. It avoids the three divisions of the exact computation.
func isFarFromZero(first, increase, sampled, toStart float64) bool {
	return first*sampled > increase*(toStart*zeroMargin) || increase == 0
}

// extrapolateCounter returns the result for a counter that starts at first and
// grows by increase within the window of step.
func (e *extrapolation) extrapolateCounter(step int, first, increase float64) float64 {
	sampled, toStart := e.sampled[step], e.toStart[step]
	if increase > 0 && first >= 0 {
		if toZero := float64(sampled * (first / increase)); toZero < toStart {
			return increase * ((sampled + toZero + e.toEnd[step]) / sampled / e.divisor)
		}
	}
	return increase * e.factor[step]
}

func (k *Kernel) evaluateExtrapolated(series *Series, output []float64) {
	e, values := &k.extrapolation, series.live.values
	isCounter := k.spec.Function != Delta
	var resets []int32
	if isCounter {
		resets = series.getResets()
	}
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
		for len(resets) > 0 && resets[0] <= from {
			resets = resets[1:]
		}
		for i := 0; i < len(resets) && resets[i] <= last; i++ {
			increase += values[resets[i]-1]
		}
		if !isCounter || isFarFromZero(first, increase, sampled[step], toStart[step]) {
			output[step] = increase * factors[step]
		} else {
			output[step] = e.extrapolateCounter(step, first, increase)
		}
	}
}
