package local

import (
	"sync"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/store"
)

// labelBatchLength bounds the series whose labels are read at once.
const labelBatchLength = 512

// labelScratch holds the buffers for reading labels outside a unit.
type labelScratch struct {
	table  store.LabelTable
	column store.LabelColumn
	rows   []labels.Label
	ends   []int32
}

var labelScratchPool = sync.Pool{New: func() any { return new(labelScratch) }}

func acquireLabelScratch() *labelScratch { return labelScratchPool.Get().(*labelScratch) }

func (s *labelScratch) release() {
	s.table.Clear()
	labelScratchPool.Put(s)
}

// VisitLabelValues calls visit with convert of one label of each of ids.
// It converts a value that neighboring series repeat only once.
func VisitLabelValues[T any](reader *store.Reader, ids []store.SeriesID, name string, convert func(value string) T, visit func(position int, converted T)) {
	scratch := acquireLabelScratch()
	defer scratch.release()
	table, column := &scratch.table, &scratch.column
	var converted []T
	for start := 0; start < len(ids); start += 4 * labelBatchLength {
		batch := ids[start:min(start+4*labelBatchLength, len(ids))]
		table.Load(reader, batch)
		table.ReadColumn(column, name)
		converted = converted[:0]
		for _, value := range column.Values {
			converted = append(converted, convert(value))
		}
		for offset, index := range column.Indexes {
			visit(start+offset, converted[index])
		}
	}
}
