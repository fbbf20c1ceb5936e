package summary

import (
	"math"
	"slices"

	"panedb/internal/operator"
	"panedb/internal/wire"
)

// epochBounds says what, besides listed late samples, has changed in some partitions up to an epoch.
//
//	bounds = varint(retention cutoff) bool(hides samples) bool(chain broken) uvarint(n) n*( text(metric) uvarint(epoch) )
type epochBounds struct {
	// retentionCutoff is the latest time before which a partition hides samples. hidesSamples
	// is false if it hides none that the previous epoch of the evaluation showed.
	retentionCutoff int64
	hidesSamples    bool
	// isChainBroken reports that a partition cannot list the changes since the previous epoch.
	isChainBroken bool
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

func (s *Service) readEpochBounds(partitions []operator.Partition, requests []operator.Request) epochBounds {
	var names []string
	for _, request := range requests {
		names = append(names, s.getDescriptor(request.Summary).metricNames...)
	}
	slices.Sort(names)
	bounds, names := newEpochBounds(), slices.Compact(names)
	for _, partition := range partitions {
		cutoff := partition.Reader.RetentionCutoff()
		hidesSamples := cutoff > math.MinInt64 && (partition.Previous == nil || partition.Previous.GetOldestTime() < cutoff)
		bounds.merge(epochBounds{retentionCutoff: cutoff, hidesSamples: hidesSamples})
		for _, name := range names {
			bounds.addChangeEpoch(name, partition.Reader.GetSettledChangeEpoch(name))
		}
	}
	return bounds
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
	b.hidesSamples, b.isChainBroken = b.hidesSamples || other.hidesSamples, b.isChainBroken || other.isChainBroken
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
	encoder.Bool(b.hidesSamples)
	encoder.Bool(b.isChainBroken)
	encoder.Count(len(b.changeEpochs))
	for name, epoch := range b.changeEpochs {
		encoder.Text(name)
		encoder.Uvarint(epoch)
	}
}

func decodeEpochBounds(decoder *wire.Decoder) epochBounds {
	bounds := epochBounds{retentionCutoff: decoder.Varint(), hidesSamples: decoder.Bool(), isChainBroken: decoder.Bool()}
	for range decoder.Count() {
		bounds.addChangeEpoch(decoder.Text(), decoder.Uvarint())
	}
	return bounds
}
