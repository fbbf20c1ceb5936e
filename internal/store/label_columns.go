package store

import (
	"slices"
	"unsafe"

	"panedb/internal/store/cpu"
)

// LabelColumn is one label of several series.
type LabelColumn struct {
	// Values is valid until the Reader is closed. Few of its elements are repeated.
	Values []string
	// Indexes has, for each series, an index into Values.
	Indexes []int32
}

// LabelTable reads the labels of some series by column. It decodes each series once
// for all columns, and reuses its buffers.
type LabelTable struct {
	reader *Reader
	ids    []SeriesID
	spans  []labelSpan
	// The pairs of ids[i], if it is in a segment, are pairs[offsets[i]:offsets[i+1]].
	pairs   []uint32
	offsets []int32
}

// labelSpan is the ids [from, to), which are in one segment or, if that is nil, in none.
type labelSpan struct {
	source   *segment
	from, to int
}

// Load sets the series. ids must not change until Clear or the next Load.
func (t *LabelTable) Load(reader *Reader, ids []SeriesID) {
	t.Clear()
	t.reader, t.ids, t.pairs, t.offsets = reader, ids, t.pairs[:0], append(t.offsets[:0], 0)
	for from := 0; from < len(ids); {
		span := labelSpan{from: from, to: from + 1}
		if source, found := reader.view.findIndexPart(ids[from]).(*segment); found {
			for span.source = source; span.to < len(ids) && ids[span.to] >= source.firstID && ids[span.to] < source.endID; {
				span.to++
			}
			source.prefetchLabels(ids[from:span.to])
		}
		t.spans, from = append(t.spans, span), span.to
	}
	for _, span := range t.spans {
		for _, id := range ids[span.from:span.to] {
			if span.source != nil {
				t.pairs = span.source.appendPairs(t.pairs, id)
			}
			t.offsets = append(t.offsets, int32(len(t.pairs)))
		}
	}
}

// Clear drops every reference to the Reader.
func (t *LabelTable) Clear() {
	clear(t.spans)
	t.reader, t.ids, t.spans = nil, nil, t.spans[:0]
}

// ReadColumn is Reader.LabelValue for each series. It reuses the buffers of column.
func (t *LabelTable) ReadColumn(column *LabelColumn, name string) {
	column.Values, column.Indexes = column.Values[:0], column.Indexes[:0]
	for _, span := range t.spans {
		if span.source != nil {
			t.appendSpan(column, span, name)
		} else {
			column.appendValue(t.reader.LabelValue(t.ids[span.from], name))
		}
	}
}

func (c *LabelColumn) appendValue(value string) {
	// Neighboring series mostly repeat one of a few values.
	const searchLength = 16
	start := max(len(c.Values)-searchLength, 0)
	index := slices.Index(c.Values[start:], value)
	if index < 0 {
		index, c.Values = len(c.Values)-start, append(c.Values, value)
	}
	c.Indexes = append(c.Indexes, int32(start+index))
}

func (t *LabelTable) appendSpan(c *LabelColumn, span labelSpan, name string) {
	// The pairs of a name are consecutive, so up to 256 values never evict each other.
	var cache [256]struct {
		rankPlusOne uint32
		index       int32
	}
	first, count := span.source.findNamePairs(name)
	position := 0 // of the label in the previous series
	for row := span.from; row < span.to; row++ {
		pairs, rank := t.pairs[t.offsets[row]:t.offsets[row+1]], uint32(count) // count stands for a missing label.
		if position >= len(pairs) || pairs[position]-first >= rank {
			position, _ = slices.BinarySearch(pairs, first)
		}
		if position < len(pairs) {
			rank = min(rank, pairs[position]-first)
		}
		entry := &cache[uint8(rank)]
		if entry.rankPlusOne != rank+1 {
			entry.rankPlusOne, entry.index, c.Values = rank+1, int32(len(c.Values)), append(c.Values, "")
			if int(rank) < count {
				c.Values[entry.index] = span.source.getPairValue(first + rank)
			}
		}
		c.Indexes = append(c.Indexes, entry.index)
	}
}

// prefetchLabels starts to load the labels of those ids that are in the segment.
func (g *segment) prefetchLabels(ids []SeriesID) {
	for _, id := range ids {
		if row, found := g.findRow(id); found {
			cpu.Prefetch(unsafe.Pointer(&g.labelOffsets[row]), unsafe.Pointer(&g.labelOffsets[row+1]))
		}
	}
	for _, id := range ids {
		if data := g.getLabelData(id); len(data) > 0 {
			cpu.Prefetch(unsafe.Pointer(&data[0]), unsafe.Pointer(&data[len(data)-1]))
		}
	}
}

// appendPairs appends the ascending pairs of a series.
func (g *segment) appendPairs(pairs []uint32, id SeriesID) []uint32 {
	var pair, shift uint32
	for _, part := range g.getLabelData(id) {
		if pair += uint32(part&0x7f) << (shift & 31); part < 0x80 {
			pairs, shift = append(pairs, pair), 0
		} else {
			shift += 7
		}
	}
	return pairs
}
