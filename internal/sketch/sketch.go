// Package sketch estimates quantiles from fixed logarithmic buckets with
// integer counts.
//
// Buckets never collapse and do not depend on the data, so a sketch is a pure
// function of the multiset of its values: merging is order-independent, and
// retraction is exact. Bucket boundaries come from integer arithmetic, so all
// architectures agree on them. NaN, both infinities and zero each have their
// own bucket. NaN ranks below every number, as in Prometheus's quantile.
package sketch

import (
	"math"
	"math/bits"
	"slices"

	"panedb/internal/wire"
)

// RelativeError bounds the distance between Quantile's result and the value of
// the requested rank, relative to that value.
const RelativeError = 0.01

const (
	countBits = 44
	countMask = 1<<countBits - 1
)

// Sketch is a multiset of values. The nil Sketch is empty. Each element is
// key<<44 | count for one non-empty bucket, in ascending order.
//
// Methods that return a Sketch reuse the receiver's storage, as append does.
type Sketch []uint64

// Add inserts values.
func (s Sketch) Add(values ...float64) Sketch {
	for _, value := range values {
		bucket := uint64(getKey(value)) << countBits
		if index := s.findBucket(bucket); index < len(s) && s[index]^bucket <= countMask {
			s[index]++
		} else {
			s = slices.Insert(s, index, bucket+1)
		}
	}
	return s
}

// findBucket returns the number of elements below bucket. It has no branch that
// depends on the data, which a CPU would mispredict half of the time.
func (s Sketch) findBucket(bucket uint64) int {
	index := 0
	for length := len(s); length > 0; length /= 2 {
		_, isBelow := bits.Sub64(s[index+length/2], bucket, 0)
		index += (length - length/2) & -int(isBelow)
	}
	return index
}

// Merge inserts every value of other.
func (s Sketch) Merge(other Sketch) Sketch {
	// Buckets that both sketches have are added in place.
	missingCount, index := 0, 0
	for _, bucket := range other {
		for index < len(s) && s[index] < bucket&^countMask {
			index++
		}
		if index < len(s) && s[index]^bucket <= countMask {
			s[index] += bucket & countMask
		} else {
			missingCount++
		}
	}
	// The others are inserted by a backward merge.
	index = len(s) - 1
	s = slices.Grow(s, missingCount)[:len(s)+missingCount]
	for otherIndex := len(other) - 1; missingCount > 0; otherIndex-- {
		bucket := other[otherIndex]
		for ; index >= 0 && s[index] > bucket|countMask; index-- {
			s[index+missingCount] = s[index]
		}
		if index < 0 || s[index]^bucket > countMask {
			s[index+missingCount] = bucket
			missingCount--
		}
	}
	return s
}

// Retract removes every value of other, which must be a subset of s.
func (s Sketch) Retract(other Sketch) Sketch {
	kept := s[:0]
	for _, bucket := range s {
		if len(other) > 0 && other[0]^bucket <= countMask {
			bucket -= min(other[0], bucket) & countMask
			other = other[1:]
		}
		if bucket&countMask != 0 {
			kept = append(kept, bucket)
		}
	}
	return kept
}

// Count returns the number of values.
func (s Sketch) Count() uint64 {
	var count uint64
	for _, bucket := range s {
		count += bucket & countMask
	}
	return count
}

// Quantile estimates the value of rank floor(q * (n - 1)) among the n values.
// As in Prometheus, the result is -Inf if q < 0, +Inf if q > 1, and NaN if q is
// NaN or the sketch is empty.
func (s Sketch) Quantile(q float64) float64 { return s.findQuantile(q, s.Count()) }

// findQuantile is Quantile, given Count. It allows empty buckets.
func (s Sketch) findQuantile(q float64, count uint64) float64 {
	switch {
	case count == 0 || math.IsNaN(q):
		return math.NaN()
	case q < 0:
		return math.Inf(-1)
	case q > 1:
		return math.Inf(1)
	}
	rank, index, direction := uint64(q*float64(count-1)), 0, 1
	if q > 0.5 {
		rank, index, direction = count-1-rank, len(s)-1, -1
	}
	for ; rank >= s[index]&countMask; index += direction {
		rank -= s[index] & countMask
	}
	return getValue(int(s[index] >> countBits))
}

// Encode appends the sketch. The enclosing format carries the version.
//
//	sketch = uvarint(n) n*( uvarint(key - previous key - 1) uvarint(count) )
func (s Sketch) Encode(encoder *wire.Encoder) {
	encoder.Count(len(s))
	var nextKey uint64
	for _, bucket := range s {
		encoder.Uvarint(bucket>>countBits - nextKey)
		encoder.Uvarint(bucket & countMask)
		nextKey = bucket>>countBits + 1
	}
}

// Decode reads what Encode wrote.
func Decode(decoder *wire.Decoder) Sketch {
	s := make(Sketch, decoder.Count())
	var nextKey uint64
	for i := range s {
		gap, count := decoder.Uvarint(), decoder.Uvarint()
		if gap >= keyCount || nextKey+gap >= keyCount || count == 0 || count > countMask {
			decoder.Failf("sketch bucket has key gap %d and count %d", gap, count)
			return nil
		}
		s[i] = (nextKey+gap)<<countBits | count
		nextKey += gap + 1
	}
	return s
}
