package summary

import (
	"math"

	"panedb/internal/operator"
	"panedb/internal/wire"
)

// epochBounds says what, besides listed late samples, has changed in some partitions up to an epoch.
//
//	bounds = varint(retention cutoff) uvarint(min unexpired epoch) uvarint(min listed epoch) uvarint(n) n*( text(metric) uvarint(epoch) )
type epochBounds struct {
	// retentionCutoff is the latest time before which a partition hides samples.
	retentionCutoff int64
	// These are bounds on the numbers of the previous epochs of an evaluation. From minUnexpiredEpoch on, retentionCutoff
	// hides no sample that they showed. From minListedEpoch on, every partition can list the changes since them.
	minUnexpiredEpoch, minListedEpoch uint64
	// changeEpochs has, by metric name, the nonzero store.Reader.GetSettledChangeEpoch.
	changeEpochs map[string]uint64
}

// validity is the epochBounds of one summary.
type validity struct {
	// Settled cells from minTime on have not changed since the epoch with the number changeEpoch.
	changeEpoch uint64
	minTime     int64
}

func newEpochBounds() epochBounds { return epochBounds{retentionCutoff: math.MinInt64} }

func readEpochBounds(partitions []operator.Partition, metricNames []string) epochBounds {
	bounds := newEpochBounds()
	for _, partition := range partitions {
		bounds.retentionCutoff = max(bounds.retentionCutoff, partition.Reader.RetentionCutoff())
		for _, name := range metricNames {
			bounds.addChangeEpoch(name, partition.Reader.GetSettledChangeEpoch(name))
		}
	}
	return bounds
}

// addPrevious records the result of openPrevious for the epoch with that number.
func (b *epochBounds) addPrevious(partitions []operator.Partition, number uint64, isListed bool) {
	if !isListed {
		b.minListedEpoch = max(b.minListedEpoch, number+1)
	}
	for _, partition := range partitions {
		cutoff := partition.Reader.RetentionCutoff()
		if cutoff > math.MinInt64 && (partition.Previous == nil || partition.Previous.GetOldestTime() < cutoff) {
			b.minUnexpiredEpoch = max(b.minUnexpiredEpoch, number+1)
		}
	}
}

func (b *epochBounds) addChangeEpoch(metricName string, epoch uint64) {
	if epoch <= b.changeEpochs[metricName] {
		return
	}
	if b.changeEpochs == nil {
		b.changeEpochs = map[string]uint64{}
	}
	b.changeEpochs[metricName] = epoch
}

func (b *epochBounds) merge(other epochBounds) {
	b.retentionCutoff = max(b.retentionCutoff, other.retentionCutoff)
	b.minUnexpiredEpoch, b.minListedEpoch = max(b.minUnexpiredEpoch, other.minUnexpiredEpoch), max(b.minListedEpoch, other.minListedEpoch)
	for name, epoch := range other.changeEpochs {
		b.addChangeEpoch(name, epoch)
	}
}

func (b *epochBounds) getValidity(d *descriptor) validity {
	result := validity{minTime: b.retentionCutoff + d.maxSampleAge}
	for _, name := range d.metricNames {
		result.changeEpoch = max(result.changeEpoch, b.changeEpochs[name])
	}
	return result
}

func (b *epochBounds) encode(encoder *wire.Encoder) {
	encoder.Varint(b.retentionCutoff)
	encoder.Uvarint(b.minUnexpiredEpoch)
	encoder.Uvarint(b.minListedEpoch)
	encoder.Count(len(b.changeEpochs))
	for name, epoch := range b.changeEpochs {
		encoder.Text(name)
		encoder.Uvarint(epoch)
	}
}

func decodeEpochBounds(decoder *wire.Decoder) epochBounds {
	bounds := epochBounds{retentionCutoff: decoder.Varint(), minUnexpiredEpoch: decoder.Uvarint(), minListedEpoch: decoder.Uvarint()}
	for range decoder.Count() {
		bounds.addChangeEpoch(decoder.Text(), decoder.Uvarint())
	}
	return bounds
}
