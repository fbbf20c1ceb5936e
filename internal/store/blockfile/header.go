package blockfile

import (
	"math"

	"panedb/internal/exactsum"
)

// MinHeaderSamples is the length from which a row of a block has a header. A header then
// adds at most 0.07 bytes a sample, and under 0.02 in the large blocks that hold most of them.
const MinHeaderSamples = 768

// ValueSummary is the part of a RowHeader that a block stores.
type ValueSummary struct {
	// Min and Max order -0 before +0.
	First, Last, Min, Max float64
	// SumHigh and SumLow are the result of exactsum.AddToWords, if IsSumExact.
	SumHigh, SumLow             float64
	IsNonDecreasing, IsSumExact bool
	_                           [2]byte
	Row                         uint32
}

// summarizeValues returns false if values holds a NaN.
func summarizeValues(values []float64) (summary ValueSummary, isValid bool) {
	summary = ValueSummary{First: values[0], Last: values[0], Min: values[0], Max: values[0], IsNonDecreasing: true}
	for _, value := range values {
		if math.IsNaN(value) {
			return summary, false
		}
		summary.Min, summary.Max = min(summary.Min, value), max(summary.Max, value)
		summary.IsNonDecreasing, summary.Last = summary.IsNonDecreasing && value >= summary.Last, value
	}
	summary.SumHigh, summary.SumLow, summary.IsSumExact = exactsum.AddToWords(0, 0, values)
	return summary, true
}
