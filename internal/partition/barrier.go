package partition

import (
	"cmp"

	"math"
	"panedb/internal/partition/pair"

	"panedb/internal/topology"
	"panedb/internal/watermark"
	"panedb/internal/wire"
)

// barrier is the command that ends an epoch. The watermark of request is the epoch's.
type barrier struct {
	kind            byte
	number          uint64
	retentionCutoff int64
	request         watermark.Request
	// clusterVersion is 0 before topology.ClusterVersion4. Earlier releases stop at a barrier that has it.
	clusterVersion topology.ClusterVersion
}

// EncodeEpochBarrier returns the command that ends an epoch. From that epoch on,
// samples before retentionCutoff are hidden; math.MinInt64 hides none.
// A lower cutoff than the last admits older samples again. request is
// that of the coordinator's round. Its Lateness applies to the writes that follow.
// The result of the command is nil.
func EncodeEpochBarrier(version topology.ClusterVersion, epoch topology.Epoch, retentionCutoff int64, request watermark.Request) []byte {
	kind := kindBarrier2
	if version >= topology.ClusterVersion3 {
		kind = kindBarrier3
	}
	encoder := appendCommandHeader(nil, kind)
	encoder.Uvarint(epoch.Number)
	encoder.Varint(retentionCutoff)
	request.Watermark = epoch.Watermark
	request.Encode(encoder)
	encoder.Varint(request.FaultEnd)
	if version >= topology.ClusterVersion4 {
		encoder.Uvarint(uint64(version))
	}
	return encoder.Bytes
}

// newDefaultRequest describes a cluster with no outage and the default lateness window, whose clock is the watermark.
func newDefaultRequest(epochWatermark int64) watermark.Request {
	return watermark.Request{Clock: epochWatermark, Watermark: epochWatermark, Lateness: topology.MaxLateness, ServingFor: math.MaxInt64}
}

func decodeBarrier(decoder *wire.Decoder, kind byte) barrier {
	if kind == kindLegacyShortBarrier {
		return barrier{kind: kind, number: decoder.Uvarint(), request: newDefaultRequest(decoder.Varint()), retentionCutoff: decoder.Varint()}
	}
	decoded := barrier{kind: kind, number: decoder.Uvarint(), retentionCutoff: decoder.Varint(), request: watermark.DecodeRequest(decoder)}
	if kind >= kindBarrier2 && len(decoder.Rest()) > 0 {
		decoded.request.FaultEnd = decoder.Varint()
	}
	if kind >= kindBarrier3 && len(decoder.Rest()) > 0 {
		decoded.clusterVersion = topology.ClusterVersion(decoder.Uvarint())
	}
	return decoded
}

func (r *Replica) applyBarrier(applied barrier) {
	previous := r.LastBarrier()
	if applied.number <= previous.Number {
		return
	}
	if !r.install.isEmpty() { // The cluster takes the watermark of a backup only after its last install.
		applied.request.Watermark = max(applied.request.Watermark, previous.Watermark)
	}
	r.hasVersion4 = r.hasVersion4 || applied.clusterVersion >= topology.ClusterVersion4
	r.hasVersion7 = r.hasVersion7 || applied.clusterVersion >= topology.ClusterVersion7
	r.hasVersion8 = r.hasVersion8 || applied.clusterVersion >= topology.ClusterVersion8
	r.deltas.HasWideShifts = r.hasVersion8
	if applied.clusterVersion >= topology.ClusterVersion9 {
		clock := applied.request.Clock
		r.servedTime = max(r.servedTime, pair.AdvanceOverdueTime(cmp.Or(r.servedTime, clock), clock, 0, applied.request))
	}
	if !r.hasVersion6 && applied.clusterVersion >= topology.ClusterVersion6 {
		r.hasVersion6 = true
		r.pairs.EnableVersion6()
	}
	if r.hasVersion8 {
		r.selections.Arrivals.Enable()
	}
	if r.hasVersion6 {
		r.selections.ApplyBarrier(applied.request.Clock)
	}
	r.pairs.PrepareBarrier(applied.request)
	r.saveDueSamples()
	if r.hasVersion6 && applied.request.Watermark != 0 {
		r.expiredDeltas.AddRecords(&r.deltas, r.GetOldestAcceptedTime(), applied.request.Watermark-applied.request.Lateness)
	}
	r.pairs.ApplyBarrier(applied.request.Watermark, applied.request.Lateness)
	r.setLateness(applied.request.Lateness)
	r.active.advanceClock(applied.request.Clock + int64(r.id)*generationStagger)
	if applied.request.Watermark != previous.Watermark {
		r.expireOwnerships(previous.Watermark, applied)
		r.expireDeltas(previous.Watermark, applied.request.Watermark, applied.request.Watermark-applied.request.Lateness)
	}
	if applied.kind >= kindBarrier2 {
		r.store.LowerRetentionCutoff(applied.retentionCutoff)
	}
	r.store.SetRetentionCutoff(applied.retentionCutoff)
	r.store.ApplyBarrier(topology.Epoch{Number: applied.number, Watermark: applied.request.Watermark})
	r.watcher.ApplyBarrier(r.store, r.set.watchList.Load(), applied.request.Watermark-applied.request.Lateness)
	if r.hasVersion3 {
		r.producers.StopListingProducers()
	} else {
		r.producers.SetReplicaCount(r.set.countReplicas())
	}
	r.producers.ApplyBarrier(applied.number, applied.request)
	r.publishProducerCount(r.producers.CountProducers())
	r.publishState(r.store.LastBarrier(), nil)
}

func (r *Replica) setLateness(lateness int64) {
	r.lateness.Store(lateness)
	r.store.SetLateness(lateness)
}

// GetLateness returns the width of the lateness window since the last barrier, in milliseconds.
func (r *Replica) GetLateness() int64 { return r.lateness.Load() }
