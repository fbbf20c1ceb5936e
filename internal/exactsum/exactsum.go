// Package exactsum adds float64 values with no rounding error (invariant I6).
//
// A sum is independent of the order of its terms, any term can be retracted,
// and the result is rounded once, to nearest even. The common representation
// is two float64 words whose real sum is the exact value. A sum that does not
// fit two words, or that holds a NaN or an infinity, spills to a wide
// fixed-point accumulator that counts the non-finite terms separately.
//
// A zero sum is +0 whatever the signs of its terms, as in Prometheus. A NaN
// result always has the bits of math.NaN().
//
// Sum is one accumulator, Vector is a flat array of accumulators, and Histogram
// accumulates native histograms.
package exactsum

import (
	"math"

	"panedb/internal/matrix"
)

// Sum is an exact sum. The zero value is an empty sum. A Sum must not be
// copied after first use.
type Sum struct {
	high, low float64
	// overflow holds the terms that did not fit high and low.
	overflow wide
}

// Reset empties the sum and keeps its storage.
func (s *Sum) Reset() {
	s.high, s.low = 0, 0
	s.overflow.reset()
}

// Add adds one term.
func (s *Sum) Add(term float64) {
	high, low, exact := addTerm(s.high, s.low, term)
	if !exact {
		s.overflow.add(term, 1)
		return
	}
	s.high, s.low = high, low
}

// AddAll adds every term.
func (s *Sum) AddAll(terms []float64) {
	high, low := s.high, s.low
	for _, term := range terms {
		nextHigh, carry := twoSum(high, term)
		nextLow, residual := twoSum(low, carry)
		if residual != 0 {
			s.overflow.add(term, 1)
			continue
		}
		high, low = nextHigh, nextLow
	}
	s.high, s.low = high, low
}

// AddRows adds values[row*stride] for each of rows, unless that is matrix.Absent. It returns the number of terms.
func (s *Sum) AddRows(values []float64, stride int, rows []int32) (count int64) {
	high, low, count := s.high, s.low, int64(len(rows))
	for _, row := range rows {
		term := values[int(row)*stride]
		nextHigh, carry := twoSum(high, term)
		nextLow, residual := twoSum(low, carry)
		switch {
		case residual == 0:
			high, low = nextHigh, nextLow
		case matrix.IsAbsent(term):
			count--
		default:
			s.overflow.add(term, 1)
		}
	}
	s.high, s.low = high, low
	return count
}

// Retract removes a term that was added earlier.
func (s *Sum) Retract(term float64) {
	high, low, exact := addTerm(s.high, s.low, -term)
	if !exact {
		s.overflow.add(term, -1)
		return
	}
	s.high, s.low = high, low
}

// Round returns the sum, correctly rounded.
func (s *Sum) Round() float64 {
	if s.overflow.isEmpty() {
		return s.high + s.low
	}
	return s.Mean(1)
}

// Mean returns the sum divided by count, correctly rounded. The count must be
// positive.
func (s *Sum) Mean(count int64) float64 {
	if s.overflow.isEmpty() {
		return DivideWords(s.high, s.low, count)
	}
	s.overflow.add(s.high, 1)
	s.overflow.add(s.low, 1)
	s.high, s.low = 0, 0
	return s.overflow.divide(count)
}

// twoSum returns the rounded sum of a and b and its rounding error. The error
// is NaN if the sum is not finite.
func twoSum(a, b float64) (sum, residual float64) {
	sum = a + b
	roundedB := sum - a
	return sum, (a - (sum - roundedB)) + (b - roundedB)
}

// addTerm adds term to a two-word sum and reports whether the result is exact.
func addTerm(high, low, term float64) (newHigh, newLow float64, exact bool) {
	high, term = twoSum(high, term)
	low, term = twoSum(low, term)
	return high, low, term == 0
}

// AddToWords adds terms to the two-word sum high+low, and reports whether the result is exact.
func AddToWords(high, low float64, terms []float64) (newHigh, newLow float64, isExact bool) {
	for _, term := range terms {
		high, low, isExact = addTerm(high, low, term)
		if !isExact {
			return high, low, false
		}
	}
	return high, low, true
}

// DivideWords returns (high+low)/count, correctly rounded. Both words must be
// finite, and count must be positive.
func DivideWords(high, low float64, count int64) float64 {
	sum, residual := twoSum(high, low)
	divisor := float64(count)
	if count < 1<<53 {
		quotient := sum / divisor
		if residual == 0 {
			return quotient
		}
		// The correction has a relative error under 2^-51. If both ends of its
		// error interval round to the same float, that float is the result.
		if magnitude := math.Abs(sum); magnitude > 0x1p-800 && magnitude < 0x1p1000 {
			correction := (math.FMA(-quotient, divisor, sum) + residual) / divisor
			lower := quotient + float64(correction*(1-0x1p-49))
			if lower == quotient+float64(correction*(1+0x1p-49)) {
				return lower
			}
		}
	}
	var digits digitBuffer
	digits.addFloat(high)
	digits.addFloat(low)
	return digits.divide(count)
}
