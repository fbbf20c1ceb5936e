package sketch

import (
	"math"
	"math/bits"
)

// A bucket's key orders it by value:
//
//	0      1      2 ... zeroKey-1   zeroKey   zeroKey+1 ...   keyCount-1
//	NaN    -Inf   negative          ±0        positive        +Inf
//
// The distance from zeroKey is the magnitude index. Each of the smallest
// subnormal numbers has its own index, because floats are too sparse there to
// meet RelativeError otherwise. Above them, every power of two is divided into
// bucketsPerOctave buckets by the leading mantissa bits.
const (
	mantissaBits     = 12
	exactIndexCount  = 1 << mantissaBits
	bucketsPerOctave = 36
	// lowestOctave is the binary exponent of the first inexact bucket.
	lowestOctave  = -1074 + mantissaBits
	infinityIndex = exactIndexCount + (1024-lowestOctave)*bucketsPerOctave
	zeroKey       = 1 + infinityIndex
	keyCount      = zeroKey + infinityIndex + 1
)

// bucketOfMantissa maps the leading mantissa bits to a bucket of the octave,
// and midpoints holds each bucket's value of least relative error, in [1, 2).
var bucketOfMantissa, midpoints = buildOctave()

func buildOctave() (buckets [1 << mantissaBits]uint8, values [bucketsPerOctave]float64) {
	const one = 1 << mantissaBits
	lower := one
	for bucket := range values {
		// A ratio of at most 1.0198 gives a relative error of at most 0.981%.
		upper := min(lower*10198/10000, 2*one)
		for mantissa := lower; mantissa < upper; mantissa++ {
			buckets[mantissa-one] = uint8(bucket)
		}
		values[bucket] = float64(2*lower*upper) / float64((lower+upper)*one)
		lower = upper
	}
	return buckets, values
}

// getKey returns the key of the bucket that holds value.
func getKey(value float64) int {
	if math.IsNaN(value) {
		return 0
	}
	magnitude := math.Float64bits(value) &^ (1 << 63)
	octave := int(magnitude>>52) - 1023
	index := int(magnitude)
	if magnitude >= exactIndexCount {
		if magnitude>>52 == 0 {
			shift := bits.LeadingZeros64(magnitude) - 11
			magnitude, octave = magnitude<<shift, -1022-shift
		}
		bucket := bucketOfMantissa[magnitude>>(52-mantissaBits)&(1<<mantissaBits-1)]
		index = exactIndexCount + (octave-lowestOctave)*bucketsPerOctave + int(bucket)
	}
	if value < 0 {
		return zeroKey - index
	}
	return zeroKey + index
}

// getValue returns the value that represents a bucket.
func getValue(key int) float64 {
	switch index := key - zeroKey; {
	case key == 0:
		return math.NaN()
	case index < 0:
		return -getValue(zeroKey - index)
	case index < exactIndexCount:
		return math.Float64frombits(uint64(index))
	default:
		index -= exactIndexCount
		return math.Ldexp(midpoints[index%bucketsPerOctave], lowestOctave+index/bucketsPerOctave)
	}
}
