package partition

import (
	"maps"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/store"
	"panedb/internal/store/runs"
	"panedb/internal/wire"
)

// A pending deletion takes two commands. Each has an effect at most once, so neither needs a condition,
// and each is a write fence. The IDs of a partition's pending deletions must begin in ascending order.
//
//	deletionBegin  = id pendingFrom matcherSets minTime maxTime
//	deletionFinish = id matcherSets minTime maxTime
//	deletionSweep  = lastID count keptID*

// EncodeDeletionBegin returns the command of EncodeDeletion, except that the
// selected samples from pendingFrom on stay until the command of EncodeDeletionFinish.
func EncodeDeletionBegin(id uint64, pendingFrom int64, matcherSets [][]*labels.Matcher, minTime, maxTime int64) []byte {
	encoder := appendCommandHeader(nil, kindDeletionBegin)
	encoder.Uvarint(id)
	encoder.Varint(pendingFrom)
	return append(encoder.Bytes, EncodeDeletion(matcherSets, minTime, maxTime)[commandHeaderLength:]...)
}

// EncodeDeletionFinish returns the command that removes the samples of a pending
// deletion and, in the same step, all present samples that its other arguments select.
func EncodeDeletionFinish(id uint64, matcherSets [][]*labels.Matcher, minTime, maxTime int64) []byte {
	encoder := appendCommandHeader(nil, kindDeletionFinish)
	encoder.Uvarint(id)
	return append(encoder.Bytes, EncodeDeletion(matcherSets, minTime, maxTime)[commandHeaderLength:]...)
}

// EncodeDeletionSweep returns the command that removes the samples of every pending deletion through lastID, except keptIDs.
func EncodeDeletionSweep(lastID uint64, keptIDs []uint64) []byte {
	encoder := appendCommandHeader(nil, kindDeletionSweep)
	encoder.Uvarint(lastID)
	encoder.Count(len(keptIDs))
	for _, id := range keptIDs {
		encoder.Uvarint(id)
	}
	return encoder.Bytes
}

func (r *Replica) applyDeletionBegin(decoder *wire.Decoder) {
	id, pendingFrom := decoder.Uvarint(), decoder.Varint()
	matcherSets, minTime, maxTime := decodeDeletion(decoder)
	if decoder.Finish() == nil && r.store.BeginDeletion(id, matcherSets, max(minTime, pendingFrom), maxTime) {
		r.pairs.DeleteHeldValues(r.store.MatchSeries(matcherSets), minTime, maxTime)
		r.deleteSamples(matcherSets, minTime, min(maxTime, pendingFrom-1))
		r.applyWriteFence(decoder)
	}
}

func (r *Replica) applyDeletionFinish(decoder *wire.Decoder) {
	id := decoder.Uvarint()
	matcherSets, minTime, maxTime := decodeDeletion(decoder)
	if decoder.Finish() == nil && r.finishDeletion(id) {
		r.deleteSamples(matcherSets, minTime, maxTime)
		r.applyWriteFence(decoder)
	}
}

func (r *Replica) applyDeletionSweep(decoder *wire.Decoder) {
	lastID, keptIDs := decoder.Uvarint(), make([]uint64, decoder.Count())
	for index := range keptIDs {
		keptIDs[index] = decoder.Uvarint()
	}
	if decoder.Finish() != nil {
		return
	}
	for _, id := range r.store.ListPendingDeletions() {
		if id <= lastID && !slices.Contains(keptIDs, id) && r.finishDeletion(id) {
			r.applyWriteFence(decoder)
		}
	}
}

// ReplacesSamples is a flag of Samples that were read from the store. In one step, each replaces the
// stored copy, so that no pending deletion selects it any more. It needs topology.ClusterVersion5.
// It includes UsesVersion3, because release 7a90b46 sets bit 7 alone in every write.
const ReplacesSamples = 1<<7 | UsesVersion3

// replaceSamples applies a write with ReplacesSamples. Its samples have already passed deduplication.
func (a *appender) replaceSamples() {
	idsByTime := map[int64][]runs.Run{}
	for index, id := range a.write.references {
		if timestamp := a.write.timestamps[index]; id != store.NoSeries {
			idsByTime[timestamp] = append(idsByTime[timestamp], runs.Run{Start: id, End: id + 1})
		}
	}
	for _, timestamp := range slices.Sorted(maps.Keys(idsByTime)) {
		a.replica.store.RetractSamples(runs.Normalize(idsByTime[timestamp]), timestamp, timestamp)
	}
	for index := range a.outcomes {
		a.appendSampleAt(index, a.write.timestamps[index])
	}
}

func (r *Replica) finishDeletion(id uint64) (wasPending bool) {
	ids, _, maxTime, wasPending := r.store.FinishDeletion(id)
	if len(ids) > 0 {
		r.observeDeletion(ids, maxTime)
	}
	return wasPending
}
