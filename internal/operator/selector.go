package operator

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/sliceutil"
)

// labelColumn is one label of all series of a shard. Every selector and grouping
// that is bound in one unit shares it, so each label is read once.
type labelColumn struct {
	name string
	// values is distinct, and indexes has, by position in the shard, an index into it.
	values  []string
	indexes []int32
	// hashes is empty, or parallel to values.
	hashes []identity
}

// getLabelColumn returns a column that is valid until the next call.
func (b *binder) getLabelColumn(name string) *labelColumn {
	if index := slices.IndexFunc(b.labelColumns, func(column labelColumn) bool { return column.name == name }); index >= 0 {
		return &b.labelColumns[index]
	}
	if b.valueIndexes == nil {
		b.valueIndexes = map[string]int32{}
	}
	b.prefetchLabels()
	b.labelColumns = sliceutil.Resize(b.labelColumns, len(b.labelColumns)+1)
	c := &b.labelColumns[len(b.labelColumns)-1]
	c.name, c.values, c.indexes, c.hashes = name, c.values[:0], sliceutil.Resize(c.indexes, len(b.ids)), c.hashes[:0]
	var index int32
	for position, id := range b.ids {
		// Neighboring series mostly have the same value.
		if value := b.reader.LabelValue(id, name); position == 0 || value != c.values[index] {
			var found bool
			if index, found = b.valueIndexes[value]; !found {
				index = int32(len(c.values))
				c.values, b.valueIndexes[value] = append(c.values, value), index
			}
		}
		c.indexes[position] = index
	}
	if clear(b.valueIndexes); len(c.values) > maxShardSeries {
		b.valueIndexes = nil // Clearing a large map would slow every later column.
	}
	return c
}

// bindSelector evaluates each matcher once per distinct value. Of hundreds of
// per-service selectors, most match no value in a shard and read no row.
func (b *binder) bindSelector(filter []*labels.Matcher) *binding {
	positions, selectsAll := b.positions[:0], true
	for _, matcher := range filter {
		column := b.getLabelColumn(matcher.Name)
		b.isMatched = b.isMatched[:0]
		for _, value := range column.values {
			b.isMatched = append(b.isMatched, matcher.Matches(value))
		}
		switch {
		case !slices.Contains(b.isMatched, true):
			return emptyBinding
		case !slices.Contains(b.isMatched, false):
		case selectsAll:
			for position, index := range column.indexes {
				if b.isMatched[index] {
					positions = append(positions, int32(position))
				}
			}
			b.positions, selectsAll = positions, false
		default:
			positions = slices.DeleteFunc(positions, func(position int32) bool { return !b.isMatched[column.indexes[position]] })
		}
	}
	if selectsAll {
		return &binding{rowCount: len(b.ids)}
	}
	return &binding{rowCount: len(positions), indexes: slices.Clone(positions)}
}
