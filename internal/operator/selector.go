package operator

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/operator/local"
	"panedb/internal/sliceutil"
	"panedb/internal/store"
	"panedb/internal/store/runs"
	"panedb/internal/syncutil"
	"panedb/internal/work"
)

// labelColumn is one label of all series of a shard. Every selector and grouping
// that is bound in one unit shares it, so each label is read once.
type labelColumn struct {
	name string
	store.LabelColumn
	// hashes is empty, or parallel to Values.
	hashes []local.Identity
}

// loadLabelTable locates the labels of the shard, unless an earlier read has.
func (b *binder) loadLabelTable() {
	if len(b.labelColumns) == 0 && len(b.labelEnds) == 0 {
		b.labelTable.Load(b.reader, b.ids)
		b.work.addLabelWork(len(b.ids), labelTableWeight)
		b.work[work.OperatorCalls] += storeCallWeight
	}
}

// appendSeriesLabels appends all labels of one series of the shard. Reading those of
// all series together is several times cheaper per series, so it does that unless few calls are made or expected.
func (b *binder) appendSeriesLabels(buffer []labels.Label, position int) []labels.Label {
	// maxRowCount bounds the memory for a shard with one very large key.
	const singleReadDivisor, maxRowCount = 16, 8 * maxShardSeries
	if len(b.labelEnds) == 0 {
		if max(b.singleReadCount, b.expectedReadCount) <= len(b.ids)/singleReadDivisor || len(b.ids) > maxRowCount {
			b.singleReadCount++
			b.work.addLabelWork(1, singleLabelSetWeight)
			return b.reader.AppendLabels(buffer, b.ids[position])
		}
		b.loadLabelTable()
		b.labelRows, b.labelEnds = b.labelTable.ReadRows(b.labelRows, b.labelEnds)
		b.work.addLabelWork(len(b.ids), labelSetWeight)
	}
	var start int32
	if position > 0 {
		start = b.labelEnds[position-1]
	}
	b.work.addLabelWork(1, labelSetWeight)
	return append(buffer, b.labelRows[start:b.labelEnds[position]]...)
}

// getLabelColumn returns a column that is valid until the next call.
func (b *binder) getLabelColumn(name string) *labelColumn {
	if index := slices.IndexFunc(b.labelColumns, func(column labelColumn) bool { return column.name == name }); index >= 0 {
		return &b.labelColumns[index]
	}
	b.loadLabelTable()
	b.labelColumns = sliceutil.Resize(b.labelColumns, len(b.labelColumns)+1)
	c := &b.labelColumns[len(b.labelColumns)-1]
	c.name, c.hashes = name, c.hashes[:0]
	b.work.addLabelWork(len(b.ids), labelColumnWeight)
	b.labelTable.ReadColumn(&c.LabelColumn, name)
	b.work.addLabelWork(len(c.Values), labelValueWeight)
	return c
}

// indexedSelectors has, by shape, the series of one partition that a selector matches.
type indexedSelectors map[int]runs.List

// newIndexedSelectors returns the new selectors of p, if searching the index for each costs
// less than reading the labels of boundCount series, which other selectors have been bound to.
// It searches at once, because the units of a partition run together and would all wait for the first.
func newIndexedSelectors(p *program, reader *store.Reader, parts []runs.List, boundCount int) indexedSelectors {
	const seriesPerSearch = 512
	var indexes []int
	for index := range p.shapes {
		if s := &p.shapes[index]; s.isNew && len(s.filter) > 0 {
			indexes = append(indexes, index)
		}
	}
	if len(indexes) == 0 || len(indexes)*seriesPerSearch > boundCount {
		return nil
	}
	selectors, ids := indexedSelectors{}, runs.Unite(parts)
	for _, index := range indexes {
		selectors[index] = reader.MatchSeries(p.shapes[index].Matchers, ids)
	}
	return selectors
}

// bindSeries returns the binding of a selector that matches the series of matched.
func (b *binder) bindSeries(matched runs.List) *binding {
	if matched.FindGap(b.idRange.Start).End >= b.idRange.End {
		return emptyBinding
	}
	b.positions = appendPositions(b.positions[:0], b.ids, matched)
	b.work.addLabelWork(len(b.ids), labelColumnWeight)
	if len(b.positions) == len(b.ids) {
		return getIdentityBinding(len(b.ids))
	}
	return &binding{rowCount: len(b.positions), indexes: slices.Clone(b.positions)}
}

// appendPositions appends the positions of those of ids that are in set. The ids mostly ascend.
func appendPositions(positions []int32, ids []store.SeriesID, set runs.List) []int32 {
	var gap runs.Run
	for position, id := range ids {
		if id < gap.Start || id >= gap.End {
			gap = set.FindGap(id)
		}
		if id == gap.End {
			positions = append(positions, int32(position))
		}
	}
	return positions
}

// bindSelector evaluates each matcher once per distinct value. Of hundreds of
// per-service selectors, most match no value in a shard and read no row.
func (b *binder) bindSelector(filter []*labels.Matcher) *binding {
	positions, selectsAll := b.positions[:0], true
	for _, matcher := range filter {
		column := b.getLabelColumn(matcher.Name)
		b.isMatched = b.isMatched[:0]
		for _, value := range column.Values {
			b.isMatched = append(b.isMatched, !syncutil.IsClosed(b.interrupt) && matcher.Matches(value))
		}
		switch {
		case !slices.Contains(b.isMatched, true):
			return emptyBinding
		case !slices.Contains(b.isMatched, false):
		case selectsAll:
			for position, index := range column.Indexes {
				if b.isMatched[index] {
					positions = append(positions, int32(position))
				}
			}
			b.positions, selectsAll = positions, false
		default:
			positions = slices.DeleteFunc(positions, func(position int32) bool { return !b.isMatched[column.Indexes[position]] })
		}
	}
	if selectsAll {
		return getIdentityBinding(len(b.ids))
	}
	return &binding{rowCount: len(positions), indexes: slices.Clone(positions)}
}
