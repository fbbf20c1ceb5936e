//go:build !amd64

package codec

func decodeCommonFrames(_ *batchJob, row int) int { return row }

func scaleDecimals(integers []int64, values []float64, power float64) int {
	return scaleDecimalsPortable(integers, values, power)
}

func computeDifferences(deltas, values []int64, summary *differenceSummary) {
	computeDifferencesPortable(deltas, values, summary)
}

func packResiduals(output []byte, differences []int64, base int64, shift, width uint) {
	packResidualsPortable(output, differences, base, shift, width)
}
