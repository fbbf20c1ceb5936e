package batch

import (
	"math"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/relabel"

	"panedb/internal/serieskey"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

// droppedPartition is the Partition of a row that RelabelRows has dropped.
const droppedPartition = math.MaxUint32

// IsDropped reports whether RelabelRows or DropRow has dropped the row, which then must not be saved.
func (r *Row) IsDropped() bool { return r.Partition == droppedPartition }

// RelabelRows applies rules to the series of every row. Dropped rows keep their indexes. A series
// with invalid labels stays as it is, so that it is refused.
func (b *Batch) RelabelRows(rules []*relabel.Config) (droppedCount int) {
	var sourceKey Span
	var series Series
	var discardedLabels, podHash uint32
	var scratch labels.ScratchBuilder
	builder := labels.NewBuilder(labels.EmptyLabels())
	for index := 0; index < len(b.Rows) && b.err == nil; index++ {
		row := &b.Rows[index]
		if index == 0 || row.key != sourceKey {
			sourceKey, series, discardedLabels, podHash = row.key, Series{Hash: row.Hash, Partition: row.Partition, key: row.key}, 0, 0
			if _, err := FormatLabelLimits.ValidateKey(b.GetKey(row)); err == nil {
				source := decodeKey(&scratch, b.GetKey(row))
				if result := RelabelSeries(builder, source, b.tenant, rules); result.IsEmpty() {
					series.Partition = droppedPartition
				} else if !labels.Equal(source, result) {
					series = b.BindLabels(result)
					discardedLabels, podHash = b.hashDiscardedByRules(sourceKey, series, source, result)
				}
			}
		}
		if podHash != 0 {
			b.PodHashes = append(append(b.PodHashes, make([]uint32, max(index-len(b.PodHashes), 0))...)[:index], podHash)
		}
		if b.rebindRow(row, series, discardedLabels); row.IsDropped() {
			droppedCount++
		}
	}
	b.SeriesMajor = true // Distinct series may have become one.
	return droppedCount
}

// ResourceHashLabel covers the attributes of an OTLP resource.
const ResourceHashLabel = "otel_resource_hash"

const podLabel = "k8s_pod_name"

// hashDiscardedByRules returns the Row.DiscardedLabels and the element of PodHashes of a series whose labels have changed from source to result.
func (b *Batch) hashDiscardedByRules(sourceKey Span, series Series, source, result labels.Labels) (hash, podHash uint32) {
	hash, resourceHash := b.hashDiscardedLabels(sourceKey, series.key), source.Get(ResourceHashLabel)
	switch {
	case series.Sender == 0:
	case source.Get(topology.TemporalityLabel) == topology.DeltaTemporality:
		return 0, 0 // Stored identities omit the labels that are discarded beside a new replica label. They cover the whole source.
	case resourceHash != "" && resourceHash != result.Get(ResourceHashLabel):
		hash -= hashDiscardedLabel(ResourceHashLabel, resourceHash) // The resource describes the replica, and can change when that restarts.
		if pod := source.Get(podLabel); pod != "" && pod != result.Get(podLabel) && result.Has(model.InstanceLabel) {
			podHash = hashDiscardedLabel(podLabel, pod)
		}
	}
	return hash - podHash, podHash
}

// metaTenantLabel has the name of the tenant while the rules apply, as in Mimir.
const metaTenantLabel = "__meta_tenant_id"

// RelabelSeries returns no labels for a dropped series of the tenant id. It resets builder. Deltas
// keep topology.TemporalityLabel, without which counter functions would misread them.
func RelabelSeries(builder *labels.Builder, source labels.Labels, id tenant.ID, rules []*relabel.Config) labels.Labels {
	builder.Reset(source)
	if builder.Set(metaTenantLabel, id.String()); !relabel.ProcessBuilder(builder, rules...) {
		return labels.EmptyLabels()
	}
	result := builder.Del(metaTenantLabel).Labels()
	if !result.IsEmpty() && source.Get(topology.TemporalityLabel) == topology.DeltaTemporality {
		result = builder.Set(topology.TemporalityLabel, topology.DeltaTemporality).Labels()
	}
	return result
}

// MergeRow adds the sample of the row at index added to that at target, and drops it. It reports false, and changes nothing, if they cannot be added.
func (b *Batch) MergeRow(target, added int) bool {
	targetRow, addedRow := &b.Rows[target], &b.Rows[added]
	switch sum, other := b.GetHistogram(targetRow), b.GetHistogram(addedRow); {
	case sum == nil && other == nil && !math.IsNaN(targetRow.Value+addedRow.Value):
		targetRow.Value += addedRow.Value
	case sum != nil && other != nil && !math.IsNaN(sum.Sum+other.Sum):
		result, _, _, err := sum.Copy().Add(other)
		if err != nil {
			return false
		}
		*sum = *result.Compact(0)
	default:
		return false
	}
	b.DropRow(added)
	return true
}

// DropRow keeps the row at index from being saved.
func (b *Batch) DropRow(index int) { b.Rows[index].Partition = droppedPartition }

// GetLabels returns a copy of the labels of row.
func (b *Batch) GetLabels(row *Row) labels.Labels {
	return decodeKey(new(labels.ScratchBuilder), b.GetKey(row))
}

func decodeKey(builder *labels.ScratchBuilder, key []byte) labels.Labels {
	builder.Reset()
	for name, value, rest, ok := serieskey.Next(key); ok; name, value, rest, ok = serieskey.Next(rest) {
		builder.Add(string(name), string(value))
	}
	return builder.Labels()
}
