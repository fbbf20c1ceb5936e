package store

import (
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
)

// Labels returns a copy of the labels of a series; empty for an unknown id.
func (r *Reader) Labels(id SeriesID) labels.Labels {
	borrowed := r.AppendLabels(make([]labels.Label, 0, 16), id)
	if labels.ImplementationName != "stringlabels" {
		// Only the default implementation copies the strings.
		for index, label := range borrowed {
			borrowed[index] = labels.Label{Name: strings.Clone(label.Name), Value: strings.Clone(label.Value)}
		}
	}
	return labels.New(borrowed...)
}

// AppendLabels appends the labels of a series, sorted by name. The strings point
// into mapped files: using one after Close crashes the process.
func (r *Reader) AppendLabels(buffer []labels.Label, id SeriesID) []labels.Label {
	if part := r.view.findIndexPart(id); part != nil {
		return part.appendLabels(buffer, id)
	}
	return buffer
}

// LabelValue returns one label of a series, or "". The string is valid until Close.
func (r *Reader) LabelValue(id SeriesID, name string) string {
	if part := r.view.findIndexPart(id); part != nil {
		return part.findLabelValue(id, name)
	}
	return ""
}

// LabelColumn is one label of several series.
type LabelColumn struct {
	// Values is valid until the Reader is closed. Few of its elements are repeated.
	Values []string
	// Indexes has, for each series, an index into Values.
	Indexes []int32
}

// ReadLabelColumn is LabelValue for several series. It reuses the buffers of column.
func (r *Reader) ReadLabelColumn(column *LabelColumn, ids []SeriesID, name string) {
	column.Values, column.Indexes = column.Values[:0], column.Indexes[:0]
	for len(column.Indexes) < len(ids) {
		rest := ids[len(column.Indexes):]
		if source, found := r.view.findIndexPart(rest[0]).(*segment); found && rest[0] >= source.firstID {
			column.appendSegment(source, rest, name)
		} else {
			column.appendValue(r.LabelValue(rest[0], name))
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

// appendSegment appends the values of the first ids, as far as they are in the range of source.
func (c *LabelColumn) appendSegment(source *segment, ids []SeriesID, name string) {
	// The pairs of a name are consecutive, so up to 256 values never evict each other.
	var cache [256]struct{ rankPlusOne, index int32 }
	first, count := source.findNamePairs(name)
	for _, id := range ids {
		if id < source.firstID || id >= source.endID {
			return
		}
		pair := first + uint32(count) // stands for a missing label
		for current, data := uint32(0), source.getLabelData(id); len(data) > 0; {
			if current, data = readPair(data, current); current >= first {
				pair = min(pair, current)
				break
			}
		}
		rank := int32(pair - first)
		entry := &cache[uint8(rank)]
		if entry.rankPlusOne != rank+1 {
			entry.rankPlusOne, entry.index, c.Values = rank+1, int32(len(c.Values)), append(c.Values, "")
			if int(rank) < count {
				c.Values[entry.index] = source.getPairValue(pair)
			}
		}
		c.Indexes = append(c.Indexes, entry.index)
	}
}

// PrefetchLabels loads the labels of ids into the CPU cache, overlapping the misses.
func (r *Reader) PrefetchLabels(ids []SeriesID) {
	if len(ids) == 0 {
		return
	}
	least, greatest := slices.Min(ids), slices.Max(ids)
	for _, segment := range r.view.segments {
		if least < segment.endID && greatest >= segment.firstID {
			segment.prefetchLabels(ids)
		}
	}
}
