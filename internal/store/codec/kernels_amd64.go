package codec

import "golang.org/x/sys/cpu"

var hasAVX512 = cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VL &&
	cpu.X86.HasAVX512VBMI && cpu.X86.HasBMI1 && cpu.X86.HasBMI2 && cpu.X86.HasPOPCNT

func unpack(job *unpackJob) {
	if hasAVX512 {
		unpackAVX512(job)
	} else if !unpackNarrow(job) {
		unpackPortable(job)
	}
}

func scaleDecimals(integers []int64, values []float64, power float64) int {
	if hasAVX512 {
		return scaleDecimalsAVX512(integers[:len(values)], values, power)
	}
	return scaleDecimalsPortable(integers, values, power)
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

//go:noescape
func unpackAVX512(job *unpackJob)

//go:noescape
func scaleDecimalsAVX512(integers []int64, values []float64, power float64) int

//go:noescape
func computeDifferencesAVX512(deltas, values []int64, summary *differenceSummary)
