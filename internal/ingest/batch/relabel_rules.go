package batch

import (
	"math"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/relabel"

	"panedb/internal/serieskey"
	"panedb/internal/topology"
)

// droppedPartition is the Partition of a row that RelabelRows has dropped.
const droppedPartition = math.MaxUint32

// IsDropped reports whether RelabelRows has dropped the row, which then must not be saved.
func (r *Row) IsDropped() bool { return r.Partition == droppedPartition }

// RelabelRows applies rules to the series of every row. Dropped rows keep their indexes. A series
// with invalid labels stays as it is, so that it is refused. Deltas keep topology.TemporalityLabel,
// without which counter functions would misread them.
func (b *Batch) RelabelRows(rules []*relabel.Config) (droppedCount int) {
	var sourceKey Span
	var series Series
	var discardedLabels uint32
	var scratch labels.ScratchBuilder
	builder := labels.NewBuilder(labels.EmptyLabels())
	for index := 0; index < len(b.Rows) && b.err == nil; index++ {
		row := &b.Rows[index]
		if index == 0 || row.key != sourceKey {
			sourceKey, series, discardedLabels = row.key, Series{Hash: row.Hash, Partition: row.Partition, key: row.key}, 0
			if _, err := FormatLabelLimits.ValidateKey(b.GetKey(row)); err == nil {
				source := decodeKey(&scratch, b.GetKey(row))
				if builder.Reset(source); !relabel.ProcessBuilder(builder, rules...) {
					series.Partition = droppedPartition
				} else if result := builder.Labels(); result.IsEmpty() {
					series.Partition = droppedPartition
				} else if !labels.Equal(source, result) {
					if source.Get(topology.TemporalityLabel) == topology.DeltaTemporality {
						result = builder.Set(topology.TemporalityLabel, topology.DeltaTemporality).Labels()
					}
					// A rule that sets a replica label declares that the labels which it discards tell replicas apart.
					if series = b.BindLabels(result); series.Sender == 0 {
						discardedLabels = b.hashDiscardedLabels(sourceKey, series.key)
					}
				}
			}
		}
		if row.rebind(series, discardedLabels); row.IsDropped() {
			droppedCount++
		}
	}
	b.SeriesMajor = true // Distinct series may have become one.
	return droppedCount
}

func decodeKey(builder *labels.ScratchBuilder, key []byte) labels.Labels {
	builder.Reset()
	for name, value, rest, ok := serieskey.Next(key); ok; name, value, rest, ok = serieskey.Next(rest) {
		builder.Add(string(name), string(value))
	}
	return builder.Labels()
}
