package fanout

import (
	"math"

	"panedb/internal/operator"
	"panedb/internal/wire"
)

// Bounds says what, besides listed late samples, has changed in some partitions up to an epoch.
//
//	bounds = varint(retention cutoff) uvarint(min unexpired epoch) uvarint(min listed epoch) uvarint(n) n*( text(metric) uvarint(epoch) )
type Bounds struct {
	// RetentionCutoff is the latest time before which a partition hides samples.
	RetentionCutoff int64
	// These are bounds on the numbers of the previous epochs of an evaluation. From MinUnexpiredEpoch on, RetentionCutoff
	// hides no sample that they showed. From MinListedEpoch on, every partition can list the changes since them.
	MinUnexpiredEpoch, MinListedEpoch uint64
	// ChangeEpochs has, by the tenant.ID.QualifyName of a metric, the nonzero store.Reader.GetSettledChangeEpoch.
	ChangeEpochs map[string]uint64
}

func newEpochBounds() Bounds { return Bounds{RetentionCutoff: math.MinInt64} }

func readEpochBounds(partitions []operator.Partition, metricNames []string) Bounds {
	bounds := newEpochBounds()
	for _, partition := range partitions {
		bounds.RetentionCutoff = max(bounds.RetentionCutoff, partition.Reader.RetentionCutoff())
		for _, name := range metricNames {
			bounds.addChangeEpoch(partition.Reader.GetTenant().QualifyName(name), partition.Reader.GetSettledChangeEpoch(name))
		}
	}
	return bounds
}

// addPrevious records the result of openPrevious for the epoch with that number.
func (b *Bounds) addPrevious(partitions []operator.Partition, number uint64, isListed bool) {
	if !isListed {
		b.MinListedEpoch = max(b.MinListedEpoch, number+1)
	}
	for _, partition := range partitions {
		cutoff := partition.Reader.RetentionCutoff()
		if cutoff > math.MinInt64 && (partition.Previous == nil || partition.Previous.GetOldestTime() < cutoff) {
			b.MinUnexpiredEpoch = max(b.MinUnexpiredEpoch, number+1)
		}
	}
}

func (b *Bounds) addChangeEpoch(metricName string, epoch uint64) {
	if epoch <= b.ChangeEpochs[metricName] {
		return
	}
	if b.ChangeEpochs == nil {
		b.ChangeEpochs = map[string]uint64{}
	}
	b.ChangeEpochs[metricName] = epoch
}

func (b *Bounds) merge(other Bounds) {
	b.RetentionCutoff = max(b.RetentionCutoff, other.RetentionCutoff)
	b.MinUnexpiredEpoch, b.MinListedEpoch = max(b.MinUnexpiredEpoch, other.MinUnexpiredEpoch), max(b.MinListedEpoch, other.MinListedEpoch)
	for name, epoch := range other.ChangeEpochs {
		b.addChangeEpoch(name, epoch)
	}
}

func (b *Bounds) encode(encoder *wire.Encoder) {
	encoder.Varint(b.RetentionCutoff)
	encoder.Uvarint(b.MinUnexpiredEpoch)
	encoder.Uvarint(b.MinListedEpoch)
	encoder.Count(len(b.ChangeEpochs))
	for name, epoch := range b.ChangeEpochs {
		encoder.Text(name)
		encoder.Uvarint(epoch)
	}
}

func decodeEpochBounds(decoder *wire.Decoder) Bounds {
	bounds := Bounds{RetentionCutoff: decoder.Varint(), MinUnexpiredEpoch: decoder.Uvarint(), MinListedEpoch: decoder.Uvarint()}
	for range decoder.Count() {
		bounds.addChangeEpoch(decoder.Text(), decoder.Uvarint())
	}
	return bounds
}
