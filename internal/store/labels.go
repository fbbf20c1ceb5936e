package store

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/sliceutil"
	"panedb/internal/store/index"
	"panedb/internal/tenant"
)

// Labels returns the labels of a series; empty for an unknown id.
func (r *Reader) Labels(id SeriesID) labels.Labels {
	defer r.guardFaults().finish(nil)
	buffer := make([]labels.Label, 0, 24)
	if labels.ImplementationName != "stringlabels" {
		// Only the default implementation copies the strings.
		return labels.New(r.AppendLabels(buffer, id)...)
	}
	return labels.New(r.hideTenantLabel(r.view.borrowLabels(buffer, id), 0)...)
}

// borrowLabels appends labels whose values point into mapped files. It calls concrete
// types, so that buffer can stay on the caller's stack.
func (v *view) borrowLabels(buffer []labels.Label, id SeriesID) []labels.Label {
	switch part := v.findIndexPart(id).(type) {
	case *index.Segment:
		return part.AppendLabels(buffer, id)
	case *index.Memtable:
		return part.AppendLabels(buffer, id)
	}
	return buffer
}

// AppendLabels appends the labels of a series, sorted by name. The values share one allocation.
func (r *Reader) AppendLabels(buffer []labels.Label, id SeriesID) (result []labels.Label) {
	result = buffer
	defer r.guardFaults().finish(nil)
	extended := r.hideTenantLabel(r.view.borrowLabels(buffer, id), len(buffer))
	added, size := extended[len(buffer):], 0
	for _, label := range added {
		size += len(label.Value)
	}
	texts := make(sliceutil.TextArena, 0, size)
	for position := range added {
		added[position].Value = texts.CopyText(added[position].Value)
	}
	return extended
}

// LabelColumn is one label of several series.
type LabelColumn struct {
	// Values has few repeated elements. They share allocations of up to 4 KiB, so clone one to keep it.
	Values []string
	// Indexes has, for each series, an index into Values.
	Indexes []int32
}

// LabelTable reads the labels of some series by column. It locates each series once
// for all columns, and reuses its buffers.
type LabelTable struct {
	reader *Reader
	// seriesCount exceeds the series of spans only if the index is damaged.
	seriesCount int
	spans       []labelSpan
	locations   []index.Location
	pairs       []uint32
	texts       sliceutil.TextArena
	// The values of newPairs are yet to be copied, each to the element of a result in newIndexes.
	newPairs   []uint32
	newIndexes []int32
	// In ReadRows, firstUses has the index in distinctLabels of each pair of rows.
	rows           index.PairRows
	firstUses      []int32
	distinctLabels []labels.Label
	// values caches the first uses of the current one of readCount reads.
	values    []cachedValue
	readCount uint64
}

type cachedValue struct {
	partNumber uint64
	pair       uint32
	firstUse   int32
}

// labelSpan is the series [from, to), which are in one part or, if that is nil, in none.
type labelSpan struct {
	part index.Part
	// partIndex numbers the distinct parts of a table.
	partIndex uint64
	from, to  int
}

// Load sets the series.
func (t *LabelTable) Load(reader *Reader, ids []SeriesID) {
	defer reader.guardFaults().finish(nil)
	t.Clear()
	reader.labelTableCount.Add(1)
	t.reader, t.seriesCount, t.locations = reader, len(ids), slices.Grow(t.locations[:0], len(ids))
	parts := make([]index.Part, 0, 8)
	for from := 0; from < len(ids); from = len(t.locations) {
		part := reader.view.findIndexPart(ids[from])
		if part != nil {
			t.locations = part.LocateLabels(t.locations, ids[from:])
		}
		if len(t.locations) == from {
			part, t.locations = nil, append(t.locations, 0)
		}
		if !slices.Contains(parts, part) {
			parts = append(parts, part)
		}
		t.spans = append(t.spans, labelSpan{part, uint64(slices.Index(parts, part)), from, len(t.locations)})
	}
}

// Clear drops every reference to the Reader.
func (t *LabelTable) Clear() {
	if t.reader != nil {
		t.reader.labelTableCount.Add(-1)
	}
	clear(t.spans)
	t.reader, t.seriesCount, t.spans = nil, 0, t.spans[:0]
}

// ReadColumn reads one label of each series, with "" for a missing one. It reuses the buffers of column.
func (t *LabelTable) ReadColumn(column *LabelColumn, name string) {
	column.Values, column.Indexes = column.Values[:0], slices.Grow(column.Indexes[:0], t.seriesCount)
	if t.seriesCount > 0 && name != tenant.Label {
		t.readSpans(column, name)
	}
	for len(column.Indexes) < t.seriesCount {
		column.Indexes, column.Values = append(column.Indexes, int32(len(column.Values))), append(column.Values, "")
	}
}

func (t *LabelTable) readSpans(column *LabelColumn, name string) {
	defer t.reader.guardFaults().finish(nil)
	firstNumber := t.resetValues(columnCacheLength)
	for _, span := range t.spans {
		t.pairs = sliceutil.Resize(t.pairs, span.to-span.from)
		if span.part == nil {
			sliceutil.Fill(t.pairs, index.NoPair)
		} else {
			span.part.Map()
			span.part.ReadPairs(name, t.locations[span.from:span.to], t.pairs)
		}
		t.newPairs, t.newIndexes = t.newPairs[:0], t.newIndexes[:0]
		indexes := column.Indexes[span.from:span.to]
		var entry *cachedValue
		for position, pair := range t.pairs {
			if entry == nil || entry.pair != pair {
				var found bool
				entry, found = t.findValue(firstNumber+span.partIndex, pair, len(column.Values))
				if !found {
					column.Values = append(column.Values, "")
				}
			}
			indexes[position] = entry.firstUse
		}
		t.copyValues(span.part, func(target int32, value string) { column.Values[target] = value })
		column.Indexes = column.Indexes[:span.to]
	}
}

// The cache of values has these lengths, which are powers of two.
const columnCacheLength, rowCacheLength = 256, 4096

// resetValues empties t.values, by returning a new number for the part with index 0.
func (t *LabelTable) resetValues(length int) uint64 {
	t.values = sliceutil.Resize(t.values, length)
	t.readCount++
	return t.readCount << 32
}

// findValue returns the entry of a pair. If there is none, it adds one with firstUse, and adds the pair to t.newPairs.
func (t *LabelTable) findValue(partNumber uint64, pair uint32, firstUse int) (entry *cachedValue, found bool) {
	// The pairs of a name are consecutive in a segment, so they rarely evict each other.
	entry = &t.values[(uint64(pair)+partNumber*hashMultiplier)&uint64(len(t.values)-1)]
	if entry.pair == pair && entry.partNumber == partNumber {
		return entry, true
	}
	*entry = cachedValue{partNumber, pair, int32(firstUse)}
	if pair != index.NoPair {
		t.newPairs, t.newIndexes = append(t.newPairs, pair), append(t.newIndexes, entry.firstUse)
	}
	return entry, false
}

// copyValues calls setValue with each of t.newIndexes and a copy of the value of its pair.
func (t *LabelTable) copyValues(part index.Part, setValue func(target int32, value string)) {
	// The pages of one batch fit the L2 cache.
	const batchLength = 64
	for position, pair := range t.newPairs {
		if position%batchLength == 0 {
			part.PrefetchValues(t.newPairs[position:min(position+batchLength, len(t.newPairs))])
		}
		setValue(t.newIndexes[position], t.texts.CopyText(part.GetPairValue(pair)))
	}
}

// ReadRows appends the labels of each series to rows, and the end of each series in rows
// to ends. It copies a value about once, however many series have it.
func (t *LabelTable) ReadRows(rows []labels.Label, ends []int32) ([]labels.Label, []int32) {
	endCount := len(ends) + t.seriesCount
	if t.seriesCount > 0 {
		t.appendRows(&rows, &ends)
	}
	for len(ends) < endCount {
		ends = append(ends, int32(len(rows)))
	}
	return rows, ends
}

// appendRows changes its arguments only if it succeeds.
func (t *LabelTable) appendRows(outputRows *[]labels.Label, outputEnds *[]int32) {
	defer t.reader.guardFaults().finish(nil)
	rows, ends, firstNumber := *outputRows, *outputEnds, t.resetValues(rowCacheLength)
	t.distinctLabels = t.distinctLabels[:0]
	for _, span := range t.spans {
		if span.part == nil {
			ends = append(ends, int32(len(rows)))
			continue
		}
		// The buffers of one batch fit the L1 cache.
		const batchLength = 64
		for locations := range slices.Chunk(t.locations[span.from:span.to], batchLength) {
			span.part.Map()
			span.part.ReadRows(&t.rows, locations)
			if t.reader.tenant != tenant.Anonymous {
				t.rows.RemoveLastPairs()
			}
			t.findLabels(span.part, firstNumber+span.partIndex)
			for _, end := range t.rows.Ends {
				ends = append(ends, int32(len(rows))+end)
			}
			rows = sliceutil.Reserve(rows, len(t.firstUses))
			for _, firstUse := range t.firstUses {
				rows = append(rows, t.distinctLabels[firstUse])
			}
		}
	}
	*outputRows, *outputEnds = rows, ends
}

// findLabels sets t.firstUses, and copies the labels that are new.
func (t *LabelTable) findLabels(part index.Part, partNumber uint64) {
	pairs, firstUses := t.rows.Pairs, sliceutil.Resize(t.firstUses, len(t.rows.Pairs))
	t.newPairs, t.newIndexes, t.firstUses = t.newPairs[:0], t.newIndexes[:0], firstUses
	// Most labels equal those of the previous series, which mostly has as many.
	rowLength := max(int(t.rows.Ends[0]), 1)
	for position, pair := range pairs {
		if position >= rowLength && pairs[position-rowLength] == pair {
			firstUses[position] = firstUses[position-rowLength]
			continue
		}
		entry, found := t.findValue(partNumber, pair, len(t.distinctLabels))
		firstUses[position] = entry.firstUse
		if !found {
			t.distinctLabels = append(t.distinctLabels, labels.Label{Name: part.GetPairName(pair)})
		}
	}
	t.copyValues(part, func(target int32, value string) { t.distinctLabels[target].Value = value })
}
