package fanout

import (
	"math"

	"panedb/internal/changelist"
	"panedb/internal/compiler"
	"panedb/internal/operator"
	"panedb/internal/tenant"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// Bounds says what, besides listed late samples, has changed in some partitions up to an epoch.
//
//	bounds = varint(retention cutoff) uvarint(min unexpired epoch) uvarint(min listed epoch) legacy epochs
//	changes = version(1 byte) uvarint(rewrite epoch) uvarint(n) n*( text(metric) list )
type Bounds struct {
	// RetentionCutoff is the latest time before which a partition hides samples.
	RetentionCutoff int64
	// These are bounds on the numbers of the previous epochs of an evaluation. From MinUnexpiredEpoch on, RetentionCutoff
	// hides no sample that they showed. From MinListedEpoch on, every partition can list the changes since them.
	MinUnexpiredEpoch, MinListedEpoch uint64
	// Changes has, by the tenant.ID.QualifyName of a metric, its store.Reader.ListChanges. A request
	// gets no corrections if one of its metrics has a rewrite after its previous epoch.
	Changes map[string]changelist.List
	// RewriteEpoch is the store.Reader.HistoryGeneration.
	RewriteEpoch uint64
	// legacyEpochs, unless it is nil, is sent in place of those two.
	legacyEpochs map[string]uint64
}

func newEpochBounds() Bounds { return Bounds{RetentionCutoff: math.MinInt64} }

func readEpochBounds(partitions []operator.Partition, metricNames []string) Bounds {
	bounds := newEpochBounds()
	for _, partition := range partitions {
		bounds.RetentionCutoff = max(bounds.RetentionCutoff, partition.Reader.RetentionCutoff())
		bounds.RewriteEpoch = max(bounds.RewriteEpoch, partition.Reader.HistoryGeneration())
		for _, name := range metricNames {
			if changes := partition.Reader.ListChanges(name); len(changes) > 0 {
				bounds.addChanges(partition.Reader.GetTenant().QualifyName(name), changes)
			}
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

func (b *Bounds) addChanges(qualifiedName string, changes changelist.List) {
	if b.Changes == nil {
		b.Changes = map[string]changelist.List{}
	}
	b.Changes[qualifiedName] = b.Changes[qualifiedName].Add(changes...)
}

// ListChanges returns the changes of some metrics of a tenant.
func (b *Bounds) ListChanges(tenantID tenant.ID, metricNames []string) (changes changelist.List) {
	for i := 0; i < len(metricNames) && len(b.Changes) > 0; i++ {
		changes = changes.Add(b.Changes[tenantID.QualifyName(metricNames[i])]...)
	}
	return changes
}

// HasRewrite reports whether a request for summary that starts from previous gets no corrections.
func (b *Bounds) HasRewrite(summary compiler.Summary, previous topology.Epoch) bool {
	return b.RewriteEpoch > previous.Number && b.ListChanges(summary.Tenant, summary.MetricNames()).GetRewriteEpoch() > previous.Number
}

func (b *Bounds) merge(other Bounds) {
	b.RetentionCutoff = max(b.RetentionCutoff, other.RetentionCutoff)
	b.MinUnexpiredEpoch, b.MinListedEpoch = max(b.MinUnexpiredEpoch, other.MinUnexpiredEpoch), max(b.MinListedEpoch, other.MinListedEpoch)
	b.RewriteEpoch = max(b.RewriteEpoch, other.RewriteEpoch)
	for name, changes := range other.Changes {
		b.addChanges(name, changes)
	}
}

func (b *Bounds) encode(encoder *wire.Encoder) {
	encoder.Varint(b.RetentionCutoff)
	encoder.Uvarint(b.MinUnexpiredEpoch)
	encoder.Uvarint(b.MinListedEpoch)
	b.encodeLegacyEpochs(encoder)
}

func decodeEpochBounds(decoder *wire.Decoder) Bounds {
	bounds := Bounds{RetentionCutoff: decoder.Varint(), MinUnexpiredEpoch: decoder.Uvarint(), MinListedEpoch: decoder.Uvarint()}
	bounds.decodeLegacyEpochs(decoder)
	return bounds
}

// changesVersion begins the changes, which end a reply from topology.ClusterVersion4 on.
const changesVersion = 1

func (b *Bounds) encodeChanges(encoder *wire.Encoder) {
	if b.legacyEpochs != nil {
		return
	}
	encoder.Byte(changesVersion)
	encoder.Uvarint(b.RewriteEpoch)
	encoder.Count(len(b.Changes))
	for name, changes := range b.Changes {
		encoder.Text(name)
		changes.Encode(encoder)
	}
}

func (b *Bounds) decodeChanges(decoder *wire.Decoder) {
	if len(decoder.Rest()) == 0 {
		return
	}
	decoder.Version("list of changes", changesVersion)
	b.RewriteEpoch = decoder.Uvarint()
	for range decoder.Count() {
		b.addChanges(decoder.Text(), changelist.DecodeList(decoder))
	}
}
