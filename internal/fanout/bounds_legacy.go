package fanout

import (
	"panedb/internal/changelist"
	"panedb/internal/wire"
)

// Before topology.ClusterVersion4, a reply has only the last epoch that changed each metric, and a rewrite
// of any metric counts for all.
//
//	legacy epochs = uvarint(n) n*( text(metric) uvarint(epoch) )

// convertToLegacy prepares the bounds of batch for a node of an earlier release.
func (b *Bounds) convertToLegacy(batch Evaluation) {
	for _, previous := range batch.Previous {
		if previous.Number != 0 && previous.Number < b.RewriteEpoch {
			b.MinListedEpoch = max(b.MinListedEpoch, previous.Number+1)
		}
	}
	b.legacyEpochs = map[string]uint64{}
	for _, name := range batch.MetricNames {
		if epoch := max(b.Changes[name].GetLastEpoch(), b.RewriteEpoch); epoch > 0 {
			b.legacyEpochs[name] = epoch
		}
	}
}

func (b *Bounds) encodeLegacyEpochs(encoder *wire.Encoder) {
	encoder.Count(len(b.legacyEpochs))
	for name, epoch := range b.legacyEpochs {
		encoder.Text(name)
		encoder.Uvarint(epoch)
	}
}

func (b *Bounds) decodeLegacyEpochs(decoder *wire.Decoder) {
	for range decoder.Count() {
		b.addChanges(decoder.Text(), changelist.List{changelist.NewUnknownChange(decoder.Uvarint())})
	}
}
