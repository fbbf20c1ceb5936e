package window

import (
	"math"

	"panedb/internal/matrix"
	"panedb/internal/sliceutil"
)

// evaluateResets counts, in each window, the resets after its first sample.
func (k *Kernel) evaluateResets(resets []int32, output []float64) {
	first, end := 0, 0
	for step := range output {
		from, to := k.from[step], k.to[step]
		for first < len(resets) && resets[first] <= from {
			first++
		}
		for end < len(resets) && resets[end] < to {
			end++
		}
		if output[step] = matrix.Absent; from < to {
			output[step] = float64(end - first)
		}
	}
}

// evaluateChanges subtracts running counts.
func (k *Kernel) evaluateChanges(values, output []float64) {
	k.scratch = sliceutil.Resize(k.scratch, len(values))
	counts := k.scratch
	var count int64
	for i := int(k.from[0]); i < int(k.to[len(k.to)-1]); i++ {
		previous, value := values[max(i-1, 0)], values[i]
		if value != previous && (!math.IsNaN(value) || !math.IsNaN(previous)) {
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

// evaluateEachWindow computes the functions that read at most two samples of a window.
func (k *Kernel) evaluateEachWindow(input *samples, output []float64) {
	function := k.spec.Function
	var minCount int32 = 1
	if function == InstantRate || function == InstantDelta {
		minCount = 2
	}
	timestamps, values := input.timestamps, input.values
	for step := range output {
		from, to := k.from[step], k.to[step]
		point := matrix.Absent
		if to-from < minCount {
			output[step] = point
			continue
		}
		switch function {
		case Count:
			point = float64(input.countSamples(from, to))
		case Present:
			point = 1
		case First:
			point = values[from]
		case Last:
			point = values[to-1]
		case InstantDelta, InstantRate:
			point = function.applyToPair(values[to-2], values[to-1], timestamps[to-1]-timestamps[to-2])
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

// getSampleTime returns the point of Timestamp for a sample, which may be a stale marker.
func getSampleTime(timestamp int64, value float64) float64 {
	if matrix.IsAbsent(value) {
		return matrix.Absent
	}
	return float64(timestamp) / 1000
}
