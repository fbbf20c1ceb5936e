package topology

import (
	"time"

	"panedb/internal/wire"
)

// FormatTime prints Unix milliseconds in RFC 3339, truncated to seconds.
func FormatTime(milliseconds int64) string {
	return time.UnixMilli(milliseconds).UTC().Format(time.RFC3339)
}

// FormatExactTime is FormatTime with the fraction of the second, if there is one.
func FormatExactTime(milliseconds int64) string {
	return time.UnixMilli(milliseconds).UTC().Format(time.RFC3339Nano)
}

// EncodeEpoch appends an epoch.
func EncodeEpoch(encoder *wire.Encoder, epoch Epoch) {
	encoder.Uvarint(epoch.Number)
	encoder.Varint(epoch.Watermark)
}

// DecodeEpoch reads what EncodeEpoch wrote.
func DecodeEpoch(decoder *wire.Decoder) Epoch {
	return Epoch{Number: decoder.Uvarint(), Watermark: decoder.Varint()}
}
