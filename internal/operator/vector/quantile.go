package vector

import (
	"math"
	"sort"

	"panedb/internal/operator/order"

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
		return order.ComputeInvalidQuantile(quantile), BucketRepair{}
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
