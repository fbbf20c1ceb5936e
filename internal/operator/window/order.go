package window

import (
	"math"
	"slices"

	"panedb/internal/matrix"
	"panedb/internal/sliceutil"
)

// nanKey is the key of every NaN. It is below the key of every number.
const nanKey = math.MinInt64

// encodeKey returns an integer that orders like value if inversion is 0, and in
// reverse if it is -1.
func encodeKey(value float64, inversion int64) int64 {
	bits := int64(math.Float64bits(value))
	key := bits ^ (bits>>63)&math.MaxInt64 ^ inversion
	if bits&math.MaxInt64 > 0x7ff<<52 {
		key = nanKey
	}
	return key
}

func decodeKey(key, inversion int64) float64 {
	if key == nanKey {
		return math.NaN()
	}
	key ^= inversion
	return math.Float64frombits(uint64(key ^ (key>>63)&math.MaxInt64))
}

func findLargestKey(values []float64, inversion int64) int64 {
	largest, done := reduceKeyVectors(values, inversion)
	for _, value := range values[done:] {
		largest = max(largest, encodeKey(value, inversion))
	}
	return largest
}

// evaluateExtremes splits each window at a pivot. The part before the pivot is
// read from an array of suffix maxima, and the part after it is a running
// maximum, so each sample is visited at most twice whatever the width.
func (k *Kernel) evaluateExtremes(values, output []float64) {
	var inversion int64
	if k.spec.Function == Minimum {
		inversion = -1
	}
	if len(output) == 1 && k.from[0] < k.to[0] {
		output[0] = decodeKey(findLargestKey(values[k.from[0]:k.to[0]], inversion), inversion)
		return
	}
	k.scratch = sliceutil.Resize(k.scratch, len(values))
	suffixes := k.scratch
	var pivot, end int32
	var running int64
	for step := range output {
		from, to := k.from[step], k.to[step]
		if from == to {
			output[step] = matrix.Absent
			continue
		}
		if from >= pivot {
			largest := int64(nanKey)
			for i := to - 1; i >= from; i-- {
				largest = max(largest, encodeKey(values[i], inversion))
				suffixes[i] = largest
			}
			pivot, end, running = to, to, nanKey
		}
		for ; end < to; end++ {
			running = max(running, encodeKey(values[end], inversion))
		}
		output[step] = decodeKey(max(suffixes[from], running), inversion)
	}
}

// evaluateQuantiles keeps the window sorted while it slides.
func (k *Kernel) evaluateQuantiles(values, output []float64) {
	sorted := k.scratch[:0]
	var start, end int32
	for step := range output {
		if k.isInterrupted(step) {
			output[step] = matrix.Absent
			continue
		}
		from, to := k.from[step], k.to[step]
		if changeCount := from - start + to - end; 2*changeCount > to-from || changeCount > 256 {
			sorted = sorted[:0]
			for _, value := range values[from:to] {
				sorted = append(sorted, encodeKey(value, 0))
			}
			slices.Sort(sorted)
			start, end = from, to
		}
		for ; end < to; end++ {
			key := encodeKey(values[end], 0)
			index, _ := slices.BinarySearch(sorted, key)
			sorted = slices.Insert(sorted, index, key)
		}
		for ; start < from; start++ {
			index, _ := slices.BinarySearch(sorted, encodeKey(values[start], 0))
			sorted = slices.Delete(sorted, index, index+1)
		}
		output[step] = interpolateQuantile(k.spec.Parameter, sorted)
	}
	k.scratch = sorted
}

func interpolateQuantile(quantile float64, sorted []int64) float64 {
	switch {
	case len(sorted) == 0:
		return matrix.Absent
	case math.IsNaN(quantile):
		return math.NaN()
	case quantile < 0:
		return math.Inf(-1)
	case quantile > 1:
		return math.Inf(1)
	}
	rank := float64(quantile * (float64(len(sorted)) - 1))
	index := int(rank)
	lower, upper := decodeKey(sorted[index], 0), decodeKey(sorted[min(index+1, len(sorted)-1)], 0)
	weight := rank - math.Floor(rank)
	if weight == 0 {
		return lower
	}
	return float64(lower*(1-weight)) + float64(upper*weight)
}
