package query

import "math"

// bucketScan finds the bucket of the quantile at every step of one histogram.
// It has no data-dependent branch: it compares the bits of the counts, which are
// ordered like non-negative floats, and collects the results in sign bits.
type bucketScan struct {
	// ranks holds the bits of the quantile times the total count.
	ranks []int64
	// indexes holds the number of buckets whose count is below the rank.
	indexes []int64
	// irregular is negative unless the quantile is valid, the total is positive
	// and finite, and the counts are present, non-negative, and each equal to or
	// clearly above the previous one.
	irregular []int64
}

// minIncreaseBits is a distance, in units in the last place, that is above the
// relative tolerance of 1e-12 within which Prometheus equates adjacent counts.
const minIncreaseBits = 1 << 16

func newBucketScan(stepCount int) *bucketScan {
	arrays := make([]int64, 3*stepCount)
	return &bucketScan{arrays[:stepCount], arrays[stepCount : 2*stepCount], arrays[2*stepCount:]}
}

func (s *bucketScan) run(buckets []bucketRow, quantiles []float64) {
	count := len(quantiles)
	first, last := buckets[0].counts[:count], buckets[len(buckets)-1].counts[:count]
	ranks, irregular := s.ranks[:count], s.irregular[:count]
	for step, quantile := range quantiles {
		total, quantileBits := getBits(last[step]), getBits(quantile)
		ranks[step] = getBits(quantile * last[step])
		irregular[step] = getBits(first[step]) | (total - 1) | (getBits(math.MaxFloat64) - total) | quantileBits | (getBits(1) - quantileBits)
	}
	clear(s.indexes)
	for i := 1; i < len(buckets); i++ {
		lower, upper := buckets[i-1].counts, buckets[i].counts
		s.compareBuckets(lower, upper, s.compareBucketsVectorized(lower, upper))
	}
}

// compareBuckets processes two adjacent buckets from firstStep on.
func (s *bucketScan) compareBuckets(lower, upper []float64, firstStep int) {
	upper, ranks, indexes, irregular := upper[:len(lower)], s.ranks[:len(lower)], s.indexes[:len(lower)], s.irregular[:len(lower)]
	for step := max(0, firstStep); step < len(lower); step++ {
		lowerBits, upperBits := getBits(lower[step]), getBits(upper[step])
		increase := upperBits - lowerBits
		// The last term is negative if 0 < increase < minIncreaseBits.
		irregular[step] |= upperBits | increase | (increase-minIncreaseBits)&-increase
		indexes[step] += int64(uint64(lowerBits-ranks[step]) >> 63)
	}
}

func getBits(value float64) int64 { return int64(math.Float64bits(value)) }
