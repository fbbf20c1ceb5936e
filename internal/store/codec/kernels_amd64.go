package codec

import "golang.org/x/sys/cpu"

var (
	hasAVX2   = cpu.X86.HasAVX2 && cpu.X86.HasFMA && cpu.X86.HasBMI2
	hasAVX512 = hasAVX2 && cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VL && cpu.X86.HasAVX512VBMI && cpu.X86.HasPOPCNT
)

func scaleDecimals(integers []int64, values []float64, power float64) int {
	if hasAVX512 {
		return scaleDecimalsAVX512(integers[:len(values)], values, power)
	}
	count := 0
	if hasAVX2 && len(values) >= 4 {
		count = scaleDecimalsAVX2(integers[:len(values)], values, power)
	}
	return count + scaleDecimalsPortable(integers[count:], values[count:], power)
}

func computeDifferences(deltas, values []int64, summary *differenceSummary) {
	if hasAVX512 {
		computeDifferencesAVX512(deltas[:len(values)-1], values, summary)
	} else {
		computeDifferencesPortable(deltas, values, summary)
	}
}

func packResiduals(output []byte, differences []int64, base int64, shift, width uint) {
	const maxVectorWidth = 15
	if hasAVX512 && width <= maxVectorWidth {
		packResidualsAVX512(output[:uint(len(differences))*width/8+packPadding], differences, base, shift, width)
	} else {
		packResidualsPortable(output, differences, base, shift, width)
	}
}

//go:noescape
func packResidualsAVX512(output []byte, differences []int64, base int64, shift, width uint)

// scaleDecimalsAVX2 may stop before the first inexact value.
//
//go:noescape
func scaleDecimalsAVX2(integers []int64, values []float64, power float64) int

//go:noescape
func scaleDecimalsAVX512(integers []int64, values []float64, power float64) int

//go:noescape
func computeDifferencesAVX512(deltas, values []int64, summary *differenceSummary)
