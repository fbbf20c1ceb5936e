// Package seriespage encodes state per series, which is kept in pages of consecutive series IDs.
package seriespage

import (
	"math"

	"panedb/internal/store/sparse"
	"panedb/internal/wire"
)

// Encode appends (pageNumber+1 page)* 0.
func Encode[Page any](encoder *wire.Encoder, pages *sparse.Table[Page], encodePage func(*Page)) {
	for number, page := range pages.All {
		encoder.Uvarint(number + 1)
		encodePage(page)
	}
	encoder.Uvarint(0)
}

// Decode adds to pages what Encode wrote.
func Decode[Page any](decoder *wire.Decoder, pages *sparse.Table[Page], pageLength uint64, decodePage func(*Page)) {
	for number := decoder.Uvarint(); number != 0; number = decoder.Uvarint() {
		if number-1 > math.MaxInt64/pageLength {
			decoder.Failf("page %d of %d series is beyond the last series ID", number-1, pageLength)
			return
		}
		decodePage(pages.GetOrCreate(number - 1))
	}
}
