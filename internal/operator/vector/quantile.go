package vector

import (
	"math"
	"math/bits"
	"slices"
	"sort"

	"github.com/prometheus/prometheus/util/almost"
)

// Bucket is one cumulative bucket of a classic histogram.
type Bucket struct{ UpperBound, Count float64 }

// BucketRepair describes the counts of a histogram that were below that of an
// earlier bucket: the range of their bounds, and the largest deficit. The zero value
// means that there was none.
type BucketRepair struct{ MinBound, MaxBound, MaxDeficit float64 }

// ComputeBucketQuantile is histogram_quantile for one histogram, whose buckets are
// sorted by bound. It modifies them. On every architecture the result has the bits that
// Prometheus gives on amd64; Prometheus's own function is fused on arm64.
func ComputeBucketQuantile(quantile float64, buckets []Bucket) (float64, BucketRepair) {
	if isValid := quantile >= 0 && quantile <= 1; !isValid {
		return computeInvalidQuantile(quantile), BucketRepair{}
	}
	if !math.IsInf(buckets[len(buckets)-1].UpperBound, 1) {
		return math.NaN(), BucketRepair{}
	}
	buckets = mergeEqualBounds(buckets)
	repair, last := makeMonotonic(buckets), len(buckets)-1
	if last == 0 || buckets[last].Count == 0 {
		return math.NaN(), repair
	}
	rank := float64(quantile * buckets[last].Count)
	index := sort.Search(last, func(i int) bool { return buckets[i].Count >= rank })
	switch {
	case index == last:
		return buckets[last-1].UpperBound, repair
	case index > 0:
		return InterpolateBuckets(buckets[index-1], buckets[index], rank), repair
	case buckets[0].UpperBound <= 0:
		return buckets[0].UpperBound, repair
	}
	return InterpolateBuckets(Bucket{}, buckets[0], rank), repair
}

// InterpolateBuckets returns the bound at which the count reaches rank, if it grows
// linearly from lower to upper.
func InterpolateBuckets(lower, upper Bucket, rank float64) float64 {
	return lower.UpperBound + float64((upper.UpperBound-lower.UpperBound)*((rank-lower.Count)/(upper.Count-lower.Count)))
}

func mergeEqualBounds(buckets []Bucket) []Bucket {
	merged := buckets[:1]
	for _, bucket := range buckets[1:] {
		if last := &merged[len(merged)-1]; last.UpperBound == bucket.UpperBound {
			last.Count += bucket.Count
		} else {
			merged = append(merged, bucket)
		}
	}
	return merged
}

// makeMonotonic gives a bucket the count of the previous one if its own is lower, or
// differs only by rounding errors.
func makeMonotonic(buckets []Bucket) (repair BucketRepair) {
	const relativeTolerance = 1e-12
	for i := 1; i < len(buckets); i++ {
		bucket, previous := &buckets[i], buckets[i-1].Count
		switch {
		case bucket.Count == previous:
		case almost.Equal(previous, bucket.Count, relativeTolerance):
			bucket.Count = previous
		case bucket.Count < previous:
			if repair == (BucketRepair{}) {
				repair.MinBound = bucket.UpperBound
			}
			repair.MaxBound, repair.MaxDeficit = bucket.UpperBound, max(repair.MaxDeficit, previous-bucket.Count)
			bucket.Count = previous
		}
	}
	return repair
}

func computeInvalidQuantile(quantile float64) float64 {
	if math.IsNaN(quantile) {
		return math.NaN()
	}
	return math.Copysign(math.Inf(1), quantile)
}

// OrderKey is a float as an integer of the same order. Every NaN has the lowest key,
// and -0 is below +0, so a quantile does not depend on the order of its inputs.
type OrderKey uint64

// NewOrderKey returns the key of value.
func NewOrderKey(value float64) OrderKey {
	if math.IsNaN(value) {
		return 0
	}
	valueBits := math.Float64bits(value)
	return OrderKey(valueBits ^ (uint64(int64(valueBits)>>63) | 1<<63))
}

func (k OrderKey) getValue() float64 {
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
func InterpolateRanks(sorted []OrderKey, weight float64) float64 {
	if weight == 0 {
		return sorted[0].getValue()
	}
	return float64(sorted[0].getValue()*(1-weight)) + float64(sorted[1].getValue()*weight)
}

// ComputeQuantile is the quantile aggregation of one non-empty group. It reorders keys.
func ComputeQuantile(quantile float64, keys []OrderKey) float64 {
	if isValid := quantile >= 0 && quantile <= 1; !isValid {
		return computeInvalidQuantile(quantile)
	}
	rank, weight := LocateQuantile(quantile, len(keys))
	SortRange(keys, rank, rank+2)
	return InterpolateRanks(keys[rank:], weight)
}

// SortRange reorders keys so that those with indexes in [from, to) are as after a
// full sort. For a short range it takes linear time.
func SortRange(keys []OrderKey, from, to int) {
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
func partitionKeys(keys []OrderKey, limit OrderKey) (count int) {
	for i, key := range keys {
		keys[i], keys[count] = keys[count], key
		_, isBelow := bits.Sub64(uint64(key), uint64(limit), 0)
		count += int(isBelow)
	}
	return count
}
