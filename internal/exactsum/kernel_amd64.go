package exactsum

import (
	"golang.org/x/sys/cpu"

	"panedb/internal/matrix"
)

// vectorLength is the number of elements in an AVX2 register.
const vectorLength = 4

// useVectors is a variable so that tests can compare both implementations.
var useVectors = cpu.X86.HasAVX2

// useWideVectors selects AVX-512, with twice the length, for the addition of rows.
var useWideVectors = cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512VL && cpu.X86.HasBMI2

// addRowVectors adds the given rows of terms to a prefix of target, and returns its
// length. isSupported is false if the CPU cannot.
func addRowVectors(target *elements, terms []float64, stride int, rows []int32) (count int, isSupported bool) {
	if !useVectors || !useWideVectors {
		return 0, false
	}
	for _, row := range rows {
		_ = terms[int(row)*stride:][len(target.counts)-1]
	}
	return addRowsAVX512(target, &terms[0], stride, rows, matrix.AbsentBits), true
}

func addVectors(target *elements, terms []float64) int {
	if len(terms) >= 2*vectorLength {
		if count, isSupported := addRowVectors(target, terms, 0, []int32{0}); isSupported {
			return count
		}
	}
	if !useVectors || len(terms) < vectorLength {
		return 0
	}
	return addAVX2(target, terms, matrix.AbsentBits)
}

func convertVectors(output []Fixed, terms []float64, leastExponent uint64) int {
	if !useVectors || !useWideVectors || len(terms) < 2*vectorLength {
		return 0
	}
	return convertAVX512(&output[:len(terms)][0], terms, leastExponent, matrix.AbsentBits)
}

func mergeVectors(target, source *elements, factor float64) int {
	if !useVectors || len(target.counts) < vectorLength {
		return 0
	}
	return mergeAVX2(target, source, len(target.counts), factor)
}

func roundVectors(results []float64, source *elements) int {
	if !useVectors || len(results) < vectorLength {
		return 0
	}
	return roundAVX2(results, source, matrix.AbsentBits)
}

//go:noescape
func convertAVX512(output *Fixed, terms []float64, least, absentBits uint64) int

//go:noescape
func addAVX2(target *elements, terms []float64, absentBits uint64) int

//go:noescape
func addRowsAVX512(target *elements, terms *float64, stride int, rows []int32, absentBits uint64) int

//go:noescape
func mergeAVX2(target, source *elements, count int, factor float64) int

//go:noescape
func roundAVX2(results []float64, source *elements, absentBits uint64) int

//go:noescape
func prefetchElements(source *elements, count int)
