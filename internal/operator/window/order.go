package window

import (
	"math"
	"slices"

	"panedb/internal/matrix"
	"panedb/internal/operator/order"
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

// evaluateExtremes splits each window at a pivot. The part before the pivot is read from an array of suffix
// maxima, and the part after it is a running maximum, so each sample is visited at most twice whatever the width.
// Where window edges are a vector or more apart, the samples between them are reduced as vectors.
func (k *Kernel) evaluateExtremes(values, output []float64) {
	var inversion int64
	if k.spec.Function == Minimum {
		inversion = -1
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
			computeSuffixMaxima(suffixes, values[:to], k.from[step:], inversion)
			pivot, end, running = to, to, nanKey
		}
		if to-end >= laneCount {
			running, end = max(running, findLargestKey(values[end:to], inversion)), to
		}
		for ; end < to; end++ {
			running = max(running, encodeKey(values[end], inversion))
		}
		output[step] = decodeKey(max(suffixes[from], running), inversion)
	}
}

// computeSuffixMaxima sets suffixes[start] to the largest key of values[start:], for each of the ascending starts within values.
func computeSuffixMaxima(suffixes []int64, values []float64, starts []int32, inversion int64) {
	count := 1
	for count < len(starts) && int(starts[count]) < len(values) {
		count++
	}
	largest, end := int64(nanKey), int32(len(values))
	if int(end-starts[0]) < laneCount*count {
		for i := end - 1; i >= starts[0]; i-- {
			largest = max(largest, encodeKey(values[i], inversion))
			suffixes[i] = largest
		}
		return
	}
	for _, start := range slices.Backward(starts[:count]) {
		largest = max(largest, findLargestKey(values[start:end], inversion))
		suffixes[start], end = largest, start
	}
}

// evaluateQuantiles selects the two ranks of each window in linear time. While windows move by
// only a few samples, it keeps them sorted instead.
func (k *Kernel) evaluateQuantiles(values, output []float64) {
	// keys is the sorted samples in [start, end), unless that range is empty.
	keys, quantile := k.keys[:0], k.spec.Parameter
	var start, end int32
	for step := range output {
		from, to := k.from[step], k.to[step]
		if from == to || k.isInterrupted(step) {
			output[step], end = matrix.Absent, start
			continue
		}
		if isValid := quantile >= 0 && quantile <= 1; !isValid {
			output[step] = order.ComputeInvalidQuantile(quantile)
			continue
		}
		rank, weight := order.LocateQuantile(quantile, int(to-from))
		if start < end {
			keys = slideKeys(keys, values[start:from], values[end:to])
		} else {
			keys = sliceutil.Resize(keys, int(to-from))
			for i, value := range values[from:to] {
				keys[i] = order.NewKey(value)
			}
		}
		isSliding := k.isNextWindowNear(step)
		if start == end && isSliding {
			slices.Sort(keys)
		} else if start == end {
			order.SortRange(keys, rank, rank+2)
		}
		if start, end = from, from; isSliding {
			end = to
		}
		output[step] = order.InterpolateRanks(keys[rank:], weight)
	}
	k.keys = keys
}

// isNextWindowNear reports whether updating the sorted window of step for the next step costs less than a selection.
func (k *Kernel) isNextWindowNear(step int) bool {
	// A search costs as much as selecting among searchCost samples, and a move 1/maxChangeCount of a whole selection.
	const searchCost, maxChangeCount = 4, 64
	if step+1 == len(k.from) {
		return false
	}
	changeCount := k.from[step+1] - k.from[step] + k.to[step+1] - k.to[step]
	return changeCount <= min((k.to[step]-k.from[step])/searchCost, maxChangeCount)
}

func slideKeys(sorted []order.Key, removed, added []float64) []order.Key {
	for _, value := range added {
		index, _ := slices.BinarySearch(sorted, order.NewKey(value))
		sorted = slices.Insert(sorted, index, order.NewKey(value))
	}
	for _, value := range removed {
		index, _ := slices.BinarySearch(sorted, order.NewKey(value))
		sorted = slices.Delete(sorted, index, index+1)
	}
	return sorted
}
