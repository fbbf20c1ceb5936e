package partition

import (
	"maps"
	"slices"

	"panedb/internal/partition/seriespage"
	"panedb/internal/wire"
)

// encode appends the set. Unmarked fields are uvarints.
//
//	activeSeries = length label generation:varint counts counts (pageIndex+1 words words words)* 0
//	counts       = count (group:8 seriesCount:varint)*         active, then baselines
//	words        = (delta:varint runLength)*                   equal words of one generation
func (a *activeSeries) encode(encoder *wire.Encoder) {
	encoder.Text(a.label)
	encoder.Varint(a.generation)
	a.counts.encode(encoder)
	a.baselines.encode(encoder)
	seriespage.Encode(encoder, &a.pages, func(page *activePage) {
		var column [activePageWords]uint64
		for generation := range activeGenerations {
			for index := range page {
				column[index] = page[index].generations[generation]
			}
			encodeRuns(encoder, column[:], 0)
		}
	})
}

// decode fills an empty set, before attach.
func (a *activeSeries) decode(decoder *wire.Decoder) {
	a.label, a.generation = decoder.Text(), decoder.Varint()
	a.counts.decode(decoder)
	a.baselines.decode(decoder)
	seriespage.Decode(decoder, &a.pages, activePageLength, func(page *activePage) {
		var column [activePageWords]uint64
		for generation := range activeGenerations {
			decodeRuns(decoder, column[:], 0)
			for index := range page {
				page[index].generations[generation] = column[index]
			}
		}
	})
}

func (c *SeriesCounts) encode(encoder *wire.Encoder) {
	encoder.Count(len(c.ByGroup))
	for _, group := range slices.Sorted(maps.Keys(c.ByGroup)) {
		encoder.Uint64(uint64(group))
		encoder.Varint(int64(c.ByGroup[group]))
	}
}

func (c *SeriesCounts) decode(decoder *wire.Decoder) {
	for range decoder.Count() {
		c.Add(SeriesGroup(decoder.Uint64()), int(decoder.Varint()))
	}
}
