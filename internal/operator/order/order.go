// Package order selects floats by rank, for quantiles and top-k.
package order

import (
	"math"
	"math/bits"
	"slices"
)

// ComputeInvalidQuantile returns the result for a quantile outside [0, 1].
func ComputeInvalidQuantile(quantile float64) float64 {
	if math.IsNaN(quantile) {
		return math.NaN()
	}
	return math.Copysign(math.Inf(1), quantile)
}

// Key is a float as an integer of the same order. Every NaN has the lowest key,
// and -0 is below +0, so a quantile does not depend on the order of its inputs.
type Key uint64

// NewKey returns the key of value.
func NewKey(value float64) Key {
	if math.IsNaN(value) {
		return 0
	}
	valueBits := math.Float64bits(value)
	return Key(valueBits ^ (uint64(int64(valueBits)>>63) | 1<<63))
}

func (k Key) getValue() float64 {
	if k == 0 {
		return math.NaN()
	}
	return math.Float64frombits(uint64(k) ^ (uint64(int64(^k)>>63) | 1<<63))
}

// LocateQuantile returns the rank at or below a valid quantile of count values, and
// the weight of the next rank.
func LocateQuantile(quantile float64, count int) (rank int, weight float64) {
	wholePart, weight := math.Modf(float64(quantile * float64(count-1)))
	return int(wholePart), weight
}

// InterpolateRanks combines sorted[0] and, if weight is not 0, sorted[1].
func InterpolateRanks(sorted []Key, weight float64) float64 {
	if weight == 0 {
		return sorted[0].getValue()
	}
	return float64(sorted[0].getValue()*(1-weight)) + float64(sorted[1].getValue()*weight)
}

// ComputeQuantile is the quantile aggregation of one non-empty group. It reorders keys.
func ComputeQuantile(quantile float64, keys []Key) float64 {
	if isValid := quantile >= 0 && quantile <= 1; !isValid {
		return ComputeInvalidQuantile(quantile)
	}
	rank, weight := LocateQuantile(quantile, len(keys))
	SortRange(keys, rank, rank+2)
	return InterpolateRanks(keys[rank:], weight)
}

// SortRange reorders keys so that those with indexes in [from, to) are as after a
// full sort. For a short range it takes linear time.
func SortRange(keys []Key, from, to int) {
	const minPartitionLength = 24
	for roundCount := 2 * bits.Len(uint(len(keys))); len(keys) > minPartitionLength && roundCount > 0; roundCount-- {
		a, b, c := keys[0], keys[len(keys)/2], keys[len(keys)-1]
		pivot := max(min(a, b), min(max(a, b), c))
		split := partitionKeys(keys, pivot)
		switch {
		case split == 0: // The pivot is the minimum, and its copies need no sorting.
			split = partitionKeys(keys, pivot+1)
		case split >= to:
			keys = keys[:split]
			continue
		case split > from:
			SortRange(keys[:split], from, split)
		}
		keys, from, to = keys[split:], from-split, to-split
		if to <= 0 {
			return
		}
	}
	slices.Sort(keys)
}

// partitionKeys moves the keys below limit to the front, and returns their number.
func partitionKeys(keys []Key, limit Key) (count int) {
	for i, key := range keys {
		keys[i], keys[count] = keys[count], key
		_, isBelow := bits.Sub64(uint64(key), uint64(limit), 0)
		count += int(isBelow)
	}
	return count
}
