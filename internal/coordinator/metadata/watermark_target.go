package metadata

import (
	"encoding/json"
	"strconv"

	"panedb/internal/watermark"
)

// The documents that move the watermark. Each holds decimal Unix milliseconds, and never decreases.
// A coordinator of an earlier release ignores them.
const (
	// HistoryEndKey is the newest sample of a finished import or restore.
	HistoryEndKey = "history-end"
	// MinWatermarkKey is the watermark that an operator has demanded.
	MinWatermarkKey = "min-watermark"
)

// MinAnswerWatermarkKey names the document with the highest watermark that nodes can have published before their
// forced removal, in decimal Unix milliseconds. No query is answered at a lower one. Earlier releases ignore it.
const MinAnswerWatermarkKey = "min-answer-watermark"

// ParseTimeDocument returns 0 for an absent document.
func ParseTimeDocument(value []byte) int64 {
	if len(value) == 0 {
		return 0
	}
	milliseconds, _ := strconv.ParseInt(string(value), 10, 64)
	return milliseconds
}

// RestoreKey names the document with a watermark.Restore as JSON, which is empty unless senders are awaited. It needs topology.ClusterVersion6.
const RestoreKey = "restored-senders"

// ParseRestoreDocument returns the zero value for an absent document.
func ParseRestoreDocument(value []byte) (restore watermark.Restore) {
	if len(value) > 0 {
		_ = json.Unmarshal(value, &restore) // Only json.Marshal writes it.
	}
	return restore
}

// MinSettledTimeKey names the document with the settled time of a restored backup that has recorded points, in decimal
// Unix milliseconds. No late sample corrects the points before it. It needs topology.ClusterVersion6.
const MinSettledTimeKey = "min-settled-time"
