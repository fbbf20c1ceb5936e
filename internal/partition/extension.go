package partition

import (
	"panedb/internal/watermark"
	"panedb/internal/wire"
)

// latenessExtension is the part of the last barrier's lateness window that only exempt producers can use.
//
//	extension = length:varint exemptions
type latenessExtension struct {
	length     int64 // in milliseconds
	exemptions watermark.Exemptions
}

func (e *latenessExtension) isEmpty() bool { return e.length == 0 }

func (e *latenessExtension) encode(encoder *wire.Encoder) {
	encoder.Varint(e.length)
	e.exemptions.Encode(encoder)
}

func (e *latenessExtension) decode(decoder *wire.Decoder) {
	e.length, e.exemptions = decoder.Varint(), watermark.DecodeExemptions(decoder)
}
