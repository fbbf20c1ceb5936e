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
var useWideVectors = cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512VL

func addVectors(target *elements, terms []float64) int {
	if useVectors && useWideVectors && len(terms) >= 2*vectorLength {
		return addAVX512(target, terms, matrix.AbsentBits)
	}
	if !useVectors || len(terms) < vectorLength {
		return 0
	}
	return addAVX2(target, terms, matrix.AbsentBits)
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
func addAVX2(target *elements, terms []float64, absentBits uint64) int

//go:noescape
func addAVX512(target *elements, terms []float64, absentBits uint64) int

//go:noescape
func mergeAVX2(target, source *elements, count int, factor float64) int

//go:noescape
func roundAVX2(results []float64, source *elements, absentBits uint64) int

//go:noescape
func prefetchElements(source *elements, count int)
