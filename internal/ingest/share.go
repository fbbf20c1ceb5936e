package ingest

import (
	"time"

	"github.com/prometheus/common/model"

	"panedb/internal/ingest/batch"
	"panedb/internal/partition"
	"panedb/internal/store"
	"panedb/internal/topology"
)

// share is the part of a request that one partition receives: samples, metadata
// or a whole command.
type share struct {
	partition topology.PartitionID
	samples   partition.Samples
	metadata  []partition.MetricMetadata
	command   []byte
	// followerTerm is the Raft term of the follower that encoded command from samples, or 0.
	followerTerm uint64
	condition    condition
	// claim, if not nil, is the part of the series quota that the share holds on its leader.
	claim *claim
	// isPartial is set on the leader if its command holds only the samples of claim.
	isPartial bool
	// reply is the outcome of the last attempt.
	reply shareReply

	// The fields below exist only on the node that received the request.
	rowIndexes []uint32 // parallel to samples; indexes of batch.Rows
	route      route
	request    *request
	class      shareClass
	// members is set instead of the fields above in a share that a delivery sends.
	members []member
	// registrationCount is the length of the list of partition.EncodeRegistrations or partition.EncodeDeletionBatch.
	registrationCount int
}

// getIndexLimit bounds the indexes of a reply.
func (s *share) getIndexLimit() int { return max(len(s.samples.Values), s.registrationCount) }

type replyKind byte

const (
	// replyFailed means that the outcome is unknown: see err and leaderHint.
	replyFailed replyKind = iota
	// replyApplied means that the command was applied: see result.
	replyApplied
	// replyNewSeries means that nothing was proposed, because the samples at
	// indexes lack keys.
	replyNewSeries
	// replyOverLimit means that nothing was proposed, because the samples at indexes
	// are of new series over the limit that explanation names.
	replyOverLimit
	// replyInFlight means that the command is proposed, and its outcome is not yet known.
	replyInFlight
	// replyDeferred means that the leader admitted only some new series of the message, so
	// the share must be sent again.
	replyDeferred
	// replyOutdated means that the share had no effect, and must be sent again with deletionCount.
	replyOutdated
	// replyRegistered means that the registrations of the command were applied, and those at indexes were denied.
	replyRegistered
)

// shareReply is what the presumed leader answers to one share.
type shareReply struct {
	kind          replyKind
	err           error
	leaderHint    topology.NodeID
	result        partition.WriteResult
	indexes       []int // ascending
	explanation   string
	deletionCount uint64
}

// processReply updates the request and the share from share.reply, and reports
// whether the share must be sent again.
func (r *request) processReply(share *share) (isPending bool) {
	switch share.reply.kind {
	case replyApplied:
		if share.reply.result.Retry.Total == 0 {
			r.countOutcomes(share)
			return false
		}
		if result := &share.reply.result; len(result.Refused) > 0 { // Only the other samples are sent again.
			r.countRefusals(share)
			share.removeSamples(result.Refused)
			break
		}
		share.reply = shareReply{err: ErrUnavailable.Errorf("the store could not save %d samples", share.reply.result.Retry.Total)}
		return true
	case replyNewSeries:
		r.attachKeys(share)
	case replyOverLimit:
		r.refuseOverLimit(share)
	case replyOutdated:
		share.condition.deletionCount = share.reply.deletionCount
		r.service.deltaMarkers.Purge() // The deletion may have included some. No write may use the new count before this.
		r.service.deletionCounts.setCount(share.partition, share.reply.deletionCount)
		r.isOutdated = r.deletionCounts != nil
		return !r.isOutdated
	case replyRegistered:
		return false
	case replyFailed, replyDeferred, replyInFlight:
		return true
	}
	return len(share.rowIndexes) > 0
}

func (r *request) countRefusals(share *share) {
	result, refusals := &share.reply.result, &r.batch.Refusals
	if refusals.Add(batch.Conflict, result.Conflict.Total) {
		refusals.SetExample(batch.Conflict, "%s", r.describeSample(share, result.Conflict.FirstIndex))
	}
	r.refuseTooLate(share, result.TooLate.FirstIndex, result.TooLate.Total)
	if refusals.Add(batch.Collision, result.Collision.Total) {
		refusals.SetExample(batch.Collision, "%s", r.describeSample(share, result.Collision.FirstIndex))
	}
	ambiguity := batch.AmbiguousDelta
	if r.flags&partition.FromArchive != 0 {
		ambiguity = batch.Interleaved
	}
	if refusals.Add(ambiguity, result.Ambiguous.Total) {
		refusals.SetExample(ambiguity, "%s", r.describeSample(share, result.Ambiguous.FirstIndex))
	}
	r.markRefusedRows(share, result.Refused)
}

func (r *request) countOutcomes(share *share) {
	r.countRefusals(share)
	result, refusedCount, refusedHistograms := &share.reply.result, 0, 0
	for _, count := range [...]partition.SampleCount{result.Conflict, result.TooLate, result.Collision, result.Ambiguous} {
		refusedCount, refusedHistograms = refusedCount+count.Total, refusedHistograms+count.Histograms
	}
	if r.isRowRefused != nil && len(result.Refused) < refusedCount {
		r.addProbes(share, refusedCount)
	}
	histogramCount := 0
	for _, sample := range share.samples.Histograms {
		if sample != nil {
			histogramCount++
		}
	}
	savedHistograms := histogramCount - refusedHistograms
	r.deduplicatedCount += result.Deduplicated
	r.savedHistograms += savedHistograms
	r.savedFloats += len(share.rowIndexes) - refusedCount - savedHistograms
}

func (r *request) refuseTooLate(share *share, firstIndex, count int) {
	refusals, result := &r.batch.Refusals, &share.reply.result
	if !refusals.Add(batch.TooLate, count) {
		return
	}
	sample := r.describeSample(share, firstIndex)
	if share.samples.Flags&store.BypassLateness != 0 {
		refusals.SetExample(batch.TooLate, "%s is older than the cluster's retention; raise --retention or --retention-size", sample)
		return
	}
	refusals.SetExample(batch.TooLate, "%s; the watermark is %s, and the window (--max-lateness) is now %s",
		sample, batch.FormatTime(result.Watermark), model.Duration(time.Duration(result.Lateness)*time.Millisecond))
}

func (r *request) getKey(share *share, index int) []byte {
	r.restoreBuffer()
	return r.batch.GetKey(&r.batch.Rows[share.rowIndexes[index]])
}

func (r *request) describeSample(share *share, index int) string {
	return batch.DescribeSample(r.getKey(share, index), share.samples.Timestamps[index])
}

// attachKeys adds the keys that the leader asked for. It refuses the samples of invalid
// series. Only the log refuses a sample as too late: a replica that is behind or damaged can lack
// a series in which that sample is saved.
func (r *request) attachKeys(share *share) {
	r.keyMutex.Lock()
	defer r.keyMutex.Unlock()
	samples, refusals := &share.samples, &r.batch.Refusals
	labelLimits := r.getLabelLimits()
	if len(samples.Keys) == 0 {
		samples.Keys = make([][]byte, len(samples.Hashes))
	}
	var refused []int
	isValid := make([]bool, len(samples.Hashes))
	for _, index := range share.reply.indexes {
		if earlier := samples.FindEarlierSample(index); earlier >= 0 && isValid[earlier] {
			samples.Keys[index], isValid[index] = samples.Keys[earlier], true
			continue
		}
		key := r.getKey(share, index)
		reason, err := labelLimits.ValidateKey(key)
		samples.Keys[index], isValid[index] = r.getStoredKey(key), err == nil
		if err != nil {
			refused = append(refused, index)
			if refusals.Add(reason, 1) {
				refusals.SetExample(reason, "%s: %v", r.describeSample(share, index), err)
			}
		}
	}
	r.markRefusedRows(share, refused)
	share.removeSamples(refused)
}

func (r *request) refuseOverLimit(share *share) {
	reply, refusals := &share.reply, &r.batch.Refusals
	if r.postponeSamples(share, reply.indexes) {
		return
	}
	if refusals.Add(batch.TooManySeries, len(reply.indexes)) {
		refusals.SetExample(batch.TooManySeries, "%s: %s on node %d", r.describeSample(share, reply.indexes[0]), reply.explanation, share.route.target)
	}
	r.markRefusedRows(share, reply.indexes)
	share.removeSamples(reply.indexes)
}

// removeSamples removes the samples at the ascending indexes.
func (s *share) removeSamples(indexes []int) {
	if len(indexes) == 0 {
		return
	}
	kept := make([]int, 0, len(s.rowIndexes))
	for index := range s.rowIndexes {
		if len(indexes) > 0 && indexes[0] == index {
			indexes = indexes[1:]
		} else {
			kept = append(kept, index)
		}
	}
	s.rowIndexes, s.samples = selectElements(s.rowIndexes, kept), selectSamples(&s.samples, kept)
}

func selectSamples(samples *partition.Samples, indexes []int) partition.Samples {
	return partition.Samples{
		Flags:         samples.Flags,
		Hashes:        selectElements(samples.Hashes, indexes),
		Timestamps:    selectElements(samples.Timestamps, indexes),
		Values:        selectElements(samples.Values, indexes),
		Histograms:    selectElements(samples.Histograms, indexes),
		Senders:       selectElements(samples.Senders, indexes),
		Deltas:        selectElements(samples.Deltas, indexes),
		Instruments:   selectElements(samples.Instruments, indexes),
		MergeTags:     selectElements(samples.MergeTags, indexes),
		ReplicaDeltas: samples.ReplicaDeltas,
		IsRestore:     samples.IsRestore,
		MayInterleave: samples.MayInterleave,
		HasWholeRuns:  samples.HasWholeRuns,
		MergesStreams: samples.MergesStreams,
		Keys:          selectElements(samples.Keys, indexes),
	}
}

// selectElements returns a copy of the elements at indexes. An empty column stays empty.
func selectElements[T any, Index int | uint32](column []T, indexes []Index) []T {
	if len(column) == 0 {
		return nil
	}
	selected := make([]T, len(indexes))
	for position, index := range indexes {
		selected[position] = column[index]
	}
	return selected
}

func (r *request) getLabelLimits() batch.LabelLimits {
	if r.keepsLabels {
		return batch.FormatLabelLimits
	}
	return r.service.config.Limits.getLabelLimits()
}
