package window

import (
	"unsafe"

	"golang.org/x/sys/cpu"

	"panedb/internal/matrix"
)

// These functions process their input, or a prefix of it, with vectors, and return
// where the portable code continues. They round exactly as that code does.

// useVectors is a variable so that tests can compare both implementations.
var useVectors = cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512VL && cpu.X86.HasBMI2

// useAVX2 selects the kernels for rebuilds of counters where useVectors is false.
var useAVX2 = cpu.X86.HasAVX2 && cpu.X86.HasFMA

// minStepCount is the number of steps from which a masked vector is faster than a loop.
const minStepCount = 4

// computeFactorVectors is computeFactors. It reports whether it ran.
func (k *Kernel) computeFactorVectors(input *samples) bool {
	if !useVectors || len(k.from) < minStepCount {
		return false
	}
	k.padBounds() // extrapolateAVX512 needs that too.
	if input.ordinals != nil {
		return false
	}
	var ends [laneCount]int64
	for lane := range ends {
		ends[lane] = k.steps.Time(lane) - k.spec.Offset
	}
	constants := [...]float64{1000, gapTolerance, 0.5}
	computeFactorsAVX512(k, input.timestamps, len(k.from), &ends, laneCount*k.steps.Interval, k.spec.Width, &constants)
	return true
}

// padBounds repeats the last window up to a whole vector.
func (k *Kernel) padBounds() {
	last := len(k.from) - 1
	from, to := k.from[last:][:laneCount], k.to[last:][:laneCount]
	for lane := range laneCount {
		from[lane], to[lane] = from[0], to[0]
	}
}

// extrapolationJob describes the evaluation of the steps [firstStep, endStep), rounded
// up to whole vectors, for series whose samples and points follow each other.
type extrapolationJob struct {
	values, output           *float64
	sampleCount, seriesCount int
	firstStep, endStep       int
	// rowBytes is the distance between the points of two series.
	rowBytes int
	// resets is empty unless there is one series. It includes those of the steps.
	resets []int32
	// cutOffBit is the sign bit for counters, and 0 for Delta.
	cutOffBit, absentBits uint64
	margin                float64
}

// extrapolateVectors evaluates at least the steps [firstStep, endStep) of some series.
// It reports whether it ran.
func (k *Kernel) extrapolateVectors(values []float64, seriesCount int, resets []int32, firstStep, endStep int, output []float64) bool {
	if len(k.from) < minStepCount || !useVectors && (!useAVX2 || len(resets) > 0 || len(values) == 0) {
		return false
	}
	job := extrapolationJob{
		values: unsafe.SliceData(values), output: &output[0], sampleCount: len(values) / seriesCount, seriesCount: seriesCount,
		firstStep: firstStep &^ (laneCount - 1), endStep: endStep, rowBytes: 8 * k.allSteps.Count, resets: resets, absentBits: matrix.AbsentBits, margin: zeroMargin,
	}
	if k.spec.Function != Delta {
		job.cutOffBit = 1 << 63
	}
	if useVectors {
		extrapolateAVX512(k, &job)
	} else {
		extrapolateAVX2(k, &job)
	}
	return true
}

// skipNonDecreasing returns a positive index before which no value decreases.
func skipNonDecreasing(values []float64) int {
	switch {
	case len(values) < 2:
	case useVectors:
		return findDecreaseAVX512(values)
	case useAVX2:
		return skipNonDecreasingAVX2(values)
	}
	return 1
}

// reduceKeyVectors returns the largest key of the first done values.
func reduceKeyVectors(values []float64, inversion int64) (largest int64, done int) {
	done = len(values) &^ (laneCount - 1)
	if !useVectors || done == 0 {
		return nanKey, 0
	}
	return reduceKeysAVX512(values[:done], inversion), done
}

// minRowCount is the number of rows from which a masked vector is faster than a loop.
const minRowCount = 5

func prefersVectors(rowCount int) bool { return useVectors && rowCount >= minRowCount }

// unpackVectors is the loop of unpackDeltas. It requires prefersVectors.
func unpackVectors(output, bases []float64, slopes []float32, elements []byte, ordinal, divisor float64) {
	unpackAVX512(output, &bases[0], &slopes[0], elements, ordinal, divisor)
}

// packColumnVectors is packColumn.
func packColumnVectors(deltas []int32, values, ordinals []float64, base, slope, divisor float64) (isExact, hasRun bool) {
	if !useVectors {
		return false, false
	}
	return packColumnAVX512(deltas, &values[0], &ordinals[0], base, slope, divisor), true
}

// extrapolateRowVectors is extension.extrapolate for counters without resets.
func (x *extension) extrapolateRowVectors(points, firsts, lasts []float64, divisor float64) int {
	if !prefersVectors(len(points)) {
		return 0
	}
	extrapolateRowsAVX512(x, points, firsts, lasts, divisor, zeroMargin)
	return len(points)
}

//go:noescape
func extrapolateAVX2(k *Kernel, job *extrapolationJob)

//go:noescape
func skipNonDecreasingAVX2(values []float64) int

//go:noescape
func unpackAVX512(output []float64, bases *float64, slopes *float32, elements []byte, ordinal, divisor float64)

//go:noescape
func packColumnAVX512(deltas []int32, values, ordinals *float64, base, slope, divisor float64) bool

//go:noescape
func extrapolateRowsAVX512(x *extension, points, firsts, lasts []float64, divisor, margin float64)

//go:noescape
func computeFactorsAVX512(k *Kernel, timestamps []int64, stepCount int, ends *[laneCount]int64, stride, width int64, constants *[3]float64)

//go:noescape
func extrapolateAVX512(k *Kernel, job *extrapolationJob)

//go:noescape
func findDecreaseAVX512(values []float64) int

//go:noescape
func reduceKeysAVX512(values []float64, inversion int64) int64

// sumLaneVectors sets lanes.sums, for windows of which some have samples. It reports whether it ran.
func sumLaneVectors(lanes *laneWindows, input *samples, isRegression bool) bool {
	if useVectors && isRegression {
		sumRegressionsAVX512(lanes, &input.timestamps[0], &input.values[0], 1000)
	} else if useVectors {
		sumDeviationsAVX512(lanes, &input.values[0])
	}
	return useVectors
}

//go:noescape
func sumRegressionsAVX512(lanes *laneWindows, timestamps *int64, values *float64, divisor float64)

//go:noescape
func sumDeviationsAVX512(lanes *laneWindows, values *float64)

// skipLiveVectors returns an index before which there is no stale marker.
func skipLiveVectors(values []float64) int {
	if !useAVX2 || len(values) < laneCount {
		return 0
	}
	return skipUnequalAVX2(values, matrix.AbsentBits)
}

//go:noescape
func skipUnequalAVX2(values []float64, bits uint64) int
