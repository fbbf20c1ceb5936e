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

// scaleCount is the number of decimal scales.
const scaleCount = len(powersOfTen) //nolint:unused // The assembly reads it.

// noPatches stands for batchJob.patches in a frame that has none.
var noPatches [MaxFrameLength]int64 //nolint:unused // The assembly reads it.

// decodeCommonFrames runs job from row on, and returns the first row that it leaves to
// decodeFrame: one with exceptions, bit patterns or an error, or near an end of job.data.
func decodeCommonFrames(job *batchJob, row int) int {
	if !hasAVX512 {
		return row
	}
	from, to := uint(job.from), uint(job.to)
	job.mask = [2]uint64{(1<<to - 1) &^ (1<<from - 1), (1<<(max(to, 64)-64) - 1) &^ (1<<(max(from, 64)-64) - 1)}
	return decodeFramesAVX512(job, row)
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

//go:noescape
func decodeFramesAVX512(job *batchJob, row int) int

//go:noescape
func unpackAVX512(job *unpackJob)

//go:noescape
func scaleDecimalsAVX512(integers []int64, values []float64, power float64) int

//go:noescape
func computeDifferencesAVX512(deltas, values []int64, summary *differenceSummary)
