// Package seriespage keeps state per series in pages of consecutive series IDs. An unused page is nil.
package seriespage

import (
	"math"

	"panedb/internal/wire"
)

// GetOrCreate returns (*pages)[index], which it first allocates if needed.
func GetOrCreate[Page any](pages *[]*Page, index uint32) *Page {
	if missing := int(index) + 1 - len(*pages); missing > 0 {
		*pages = append(*pages, make([]*Page, missing)...)
	}
	if (*pages)[index] == nil {
		(*pages)[index] = new(Page)
	}
	return (*pages)[index]
}

// Encode appends (pageIndex+1 page)* 0.
func Encode[Page any](encoder *wire.Encoder, pages []*Page, encodePage func(*Page)) {
	for index, page := range pages {
		if page != nil {
			encoder.Count(index + 1)
			encodePage(page)
		}
	}
	encoder.Count(0)
}

// Decode reads what Encode wrote.
func Decode[Page any](decoder *wire.Decoder, pageLength uint64, decodePage func(*Page)) (pages []*Page) {
	for number := decoder.Uvarint(); number != 0; number = decoder.Uvarint() {
		if number-1 > math.MaxUint32/pageLength {
			decoder.Failf("page %d of %d series is beyond the last series ID", number-1, pageLength)
			return nil
		}
		decodePage(GetOrCreate(&pages, uint32(number-1)))
	}
	return pages
}

// Find returns pages[index], or nil.
func Find[Page any](pages []*Page, index uint32) *Page {
	if int(index) >= len(pages) {
		return nil
	}
	return pages[index]
}
