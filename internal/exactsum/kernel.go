package exactsum

import (
	"math"

	"panedb/internal/matrix"
)

// The kernels process parallel slices of equal length, and stop at the first
// element that needs a wide accumulator. Each returns the number of elements
// that it processed.
//
// Each kernel has a vector prefix (kernel_amd64.s), which processes whole
// vectors with the same arithmetic and may stop earlier, and a portable loop.

// elements is a range of a Vector's arrays.
type elements struct {
	highs, lows []float64
	counts      []int32
}

func (v *Vector) slice(from, to int) elements {
	return elements{v.high[from:to], v.low[from:to], v.counts[from:to]}
}

// addRange adds terms[i] to element i, skipping absent terms.
func addRange(target *elements, terms []float64) int {
	highs, lows, counts := target.highs[:len(terms)], target.lows[:len(terms)], target.counts[:len(terms)]
	for i := addVectors(target, terms); i < len(terms); i++ {
		if matrix.IsAbsent(terms[i]) {
			continue
		}
		high, carry := twoSum(highs[i], terms[i])
		low, residual := twoSum(lows[i], carry)
		if residual != 0 {
			return i
		}
		highs[i], lows[i] = high, low
		counts[i]++
	}
	return len(terms)
}

// mergeRange adds source[i*stride] to element i if sign is 1, and retracts it
// if sign is -1.
func mergeRange(target, source *elements, stride int, sign int32) int {
	counts, i := target.counts, 0
	highs, lows, factor := target.highs[:len(counts)], target.lows[:len(counts)], float64(sign)
	if stride == 1 {
		i = mergeVectors(target, source, factor)
	}
	for ; i < len(counts); i++ {
		high, carry := twoSum(highs[i], float64(factor*source.highs[i*stride]))
		low, firstResidual := twoSum(lows[i], carry)
		low, secondResidual := twoSum(low, float64(factor*source.lows[i*stride]))
		if firstResidual != 0 || secondResidual != 0 {
			return i
		}
		highs[i], lows[i] = high, low
		counts[i] += sign * source.counts[i*stride]
	}
	return len(counts)
}

// roundRange sets results[i] to the rounded source[i*stride], or to matrix.Absent.
func roundRange(results []float64, source *elements, stride int) int {
	i := 0
	if stride == 1 {
		i = roundVectors(results, source)
	}
	for ; i < len(results); i++ {
		results[i] = source.highs[i*stride] + source.lows[i*stride]
		if source.counts[i*stride] == 0 {
			results[i] = matrix.Absent
		} else if math.IsNaN(results[i]) {
			return i
		}
	}
	return len(results)
}
