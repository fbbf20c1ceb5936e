package metadata

import "strconv"

// The documents that move the watermark. Each holds decimal Unix milliseconds, and never decreases.
// A coordinator of an earlier release ignores them.
const (
	// HistoryEndKey is the newest sample of a finished import or restore.
	HistoryEndKey = "history-end"
	// MinWatermarkKey is the watermark that an operator has demanded.
	MinWatermarkKey = "min-watermark"
)

// ParseTimeDocument returns 0 for an absent document.
func ParseTimeDocument(value []byte) int64 {
	if len(value) == 0 {
		return 0
	}
	milliseconds, _ := strconv.ParseInt(string(value), 10, 64)
	return milliseconds
}
