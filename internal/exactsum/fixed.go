package exactsum

import (
	"math"
	"math/bits"

	"panedb/internal/matrix"
)

// Fixed is an exact sum of up to 2^31-1 terms in fixed point, with their count.
// Adding one to another takes three integer additions, so terms that go into
// several sums are converted once. The zero value is an empty sum.
type Fixed struct {
	// The words are one two's complement integer: count * 2^160 + sum / Scale.unit.
	low, middle, high uint64
}

// Scale is the least biased exponent of a term that a Fixed can hold. It holds
// that and the next 63, and zeros. The zero Scale holds only zeros.
type Scale int32

const (
	mantissaBits = 52
	// The bounds keep every part of a sum a normal float.
	minScale, maxScale = 128, 1792
	countShift         = 32
)

// ChooseScale returns a Scale that holds terms from 2^-40 to 2^16 times the
// largest finite one. Similar terms mostly give the same Scale.
func ChooseScale(terms []float64) Scale {
	largest := 0
	for _, term := range terms {
		if exponent := int(math.Float64bits(term) << 1 >> (mantissaBits + 1)); exponent < 0x7ff {
			largest = max(largest, exponent)
		}
	}
	if largest == 0 {
		return 0
	}
	return Scale(min(max(largest&^7-40, minScale), maxScale))
}

// Convert sets output[i] to the sum of terms[i] alone. If a term is matrix.Absent
// or s cannot hold it, the sum is empty; the indexes of the latter are appended to
// rejected.
func (s Scale) Convert(output []Fixed, terms []float64, rejected []int32) []int32 {
	output = output[:len(terms)]
	least := uint64(s)
	if s == 0 {
		least = 1 << 11
	}
	for i := 0; i < len(terms); {
		const scalarLength = 8
		i += convertVectors(output[i:], terms[i:], least)
		for end := min(i+scalarLength, len(terms)); i < end; i++ {
			if !output[i].convert(terms[i], least) && !matrix.IsAbsent(terms[i]) {
				rejected = append(rejected, int32(i))
			}
		}
	}
	return rejected
}

// convert sets f to one term, or empties it and reports false.
func (f *Fixed) convert(term float64, leastExponent uint64) bool {
	pattern := math.Float64bits(term)
	mantissa, shift := pattern&(1<<mantissaBits-1)|1<<mantissaBits, pattern<<1>>(mantissaBits+1)-leastExponent
	if pattern<<1 == 0 {
		mantissa, shift = 0, 0
	}
	if shift >= 64 {
		*f = Fixed{}
		return false
	}
	sign := int64(pattern) >> 63
	signed := (int64(mantissa) ^ sign) - sign
	*f = Fixed{uint64(signed) << shift, uint64(signed >> 1 >> (63 - shift)), 1<<countShift + uint64(signed>>63)}
	return true
}

// Count returns the number of terms.
func (f *Fixed) Count() int32 { return int32((f.high + 1<<(countShift-1)) >> countShift) }

// Merge adds other, which has the same Scale.
func (f *Fixed) Merge(other *Fixed) {
	low, carry := bits.Add64(f.low, other.low, 0)
	middle, carry := bits.Add64(f.middle, other.middle, carry)
	high, _ := bits.Add64(f.high, other.high, carry)
	f.low, f.middle, f.high = low, middle, high
}

// MergeScattered adds terms[i*width+j] to sums[rows[i]*stride+j], for each j below width.
func MergeScattered[Row int32 | uint16](sums []Fixed, stride int, rows []Row, terms []Fixed, width int) {
	if stride == 1 {
		terms = terms[:len(rows)]
		for i, row := range rows {
			sums[row].Merge(&terms[i])
		}
		return
	}
	for i, row := range rows {
		for j := range width {
			sums[int(row)*stride+j].Merge(&terms[i*width+j])
		}
	}
}

// AddFixed adds the terms of sum, which has the given Scale, to one element.
func (v *Vector) AddFixed(index int, sum Fixed, scale Scale) {
	const partBits = 48
	v.counts[index] += sum.Count()
	// The sum has at most 117+31 bits, so the first part has at most 52.
	parts := [...]int64{int64(sum.high<<32 | sum.middle>>32), int64(sum.middle<<32>>16 | sum.low>>partBits), int64(sum.low << 16 >> 16)}
	for i, part := range parts {
		if part != 0 {
			unit := math.Float64frombits(uint64(int(scale)-mantissaBits+(len(parts)-1-i)*partBits) << mantissaBits)
			v.addUncounted(index, float64(float64(part)*unit))
		}
	}
}
