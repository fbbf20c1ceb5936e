package exactsum

import "panedb/internal/matrix"

// addRange adds terms[i] to element i of the parallel slices, skipping absent
// terms. It returns the index of the first term that it left for the caller,
// or len(terms).
func addRange(highs, lows []float64, counts []int32, terms []float64) int {
	highs, lows, counts = highs[:len(terms)], lows[:len(terms)], counts[:len(terms)]
	for i, term := range terms {
		high, carry := twoSum(highs[i], term)
		low, residual := twoSum(lows[i], carry)
		if residual != 0 {
			if matrix.IsAbsent(term) {
				continue
			}
			return i
		}
		highs[i], lows[i] = high, low
		counts[i]++
	}
	return len(terms)
}
