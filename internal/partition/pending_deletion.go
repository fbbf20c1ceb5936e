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
// deletion and, in the same step, the present samples that its other arguments select; see selection.Tracker.FinishDeletion.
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
	if decoder.Finish() == nil && r.finishDeletion(id, store.SampleRange{IDs: r.store.MatchSeries(matcherSets), MinTime: minTime, MaxTime: maxTime}) {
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
		if id <= lastID && !slices.Contains(keptIDs, id) && r.finishDeletion(id, store.SampleRange{}) {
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
	idsByRange := a.groupReplacedRanges()
	for _, times := range slices.SortedFunc(maps.Keys(idsByRange), func(a, b [2]int64) int { return slices.Compare(a[:], b[:]) }) {
		a.replica.store.RetractSamples(runs.Normalize(idsByRange[times]), times[0], times[1])
	}
	for index := range a.outcomes {
		a.appendSampleAt(index, a.write.timestamps[index])
	}
}

// groupReplacedRanges returns, by first and last timestamp, the series whose stored samples in that range
// are all in the write. Each range costs a tombstone, so it is as long as possible.
func (a *appender) groupReplacedRanges() map[[2]int64][]runs.Run {
	ids, timestamps, idsByRange := a.write.references, a.write.timestamps, map[[2]int64][]runs.Run{}
	for start, end := 0, 1; start < len(ids); start, end = end, end+1 {
		id := ids[start]
		if id == store.NoSeries {
			continue
		}
		for end < len(ids) && ids[end] == id && timestamps[end] > timestamps[end-1] && !a.replica.store.HasSample(id, timestamps[end-1]+1, timestamps[end]-1) {
			end++
		}
		times := [2]int64{timestamps[start], timestamps[end-1]}
		idsByRange[times] = append(idsByRange[times], runs.Run{Start: id, End: id + 1})
	}
	return idsByRange
}

func (r *Replica) finishDeletion(id uint64, points store.SampleRange) (wasPending bool) {
	ids, maxTime, wasPending := r.selections.FinishDeletion(id, points)
	if len(ids) > 0 {
		r.observeDeletion(ids, maxTime)
	}
	if wasPending && len(points.IDs) > 0 && points.MinTime <= points.MaxTime {
		r.pairs.DeleteHeldValues(points.IDs, points.MinTime, points.MaxTime)
		r.observeDeletion(points.IDs, points.MaxTime)
	}
	return wasPending
}
