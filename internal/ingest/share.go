package ingest

import (
	"panedb/internal/ingest/batch"
	"panedb/internal/partition"
	"panedb/internal/serieskey"
	"panedb/internal/store"
	"panedb/internal/topology"
)

// share is the part of a request that one partition receives: samples or metadata.
type share struct {
	partition topology.PartitionID
	samples   partition.Samples
	metadata  []partition.MetricMetadata
	// reply is the outcome of the last attempt.
	reply shareReply

	// The fields below exist only on the node that received the request.
	rowIndexes []uint32 // parallel to samples; indexes of batch.Rows
	route      route
}

type replyKind byte

const (
	// replyFailed means that the outcome is unknown: see err and leaderHint.
	replyFailed replyKind = iota
	// replyApplied means that the command was applied: see result.
	replyApplied
	// replyNewSeries means that nothing was proposed, because the samples at
	// newSeriesIndexes lack keys or are of more than availableSeries series.
	// result.Watermark is the leader's.
	replyNewSeries
)

// shareReply is what the presumed leader answers to one share.
type shareReply struct {
	kind             replyKind
	err              error
	leaderHint       topology.NodeID
	result           partition.WriteResult
	newSeriesIndexes []int // ascending
	availableSeries  int
	seriesLimit      int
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
		share.reply = shareReply{err: ErrUnavailable.Errorf("the store could not save %d samples", share.reply.result.Retry.Total)}
		return true
	case replyNewSeries:
		r.attachKeys(share)
	case replyFailed:
		return true
	}
	return len(share.rowIndexes) > 0
}

func (r *request) countOutcomes(share *share) {
	result, refusals := &share.reply.result, &r.batch.Refusals
	if refusals.Add(batch.Conflict, result.Conflict.Total) {
		refusals.SetExample(batch.Conflict, "%s", r.describeSample(share, result.Conflict.FirstIndex))
	}
	r.refuseTooLate(share, result.TooLate.FirstIndex, result.TooLate.Total)
	histogramCount := 0
	for _, sample := range share.samples.Histograms {
		if sample != nil {
			histogramCount++
		}
	}
	savedHistograms := histogramCount - result.Conflict.Histograms - result.TooLate.Histograms
	r.savedHistograms += savedHistograms
	r.savedFloats += len(share.rowIndexes) - result.Conflict.Total - result.TooLate.Total - savedHistograms
}

func (r *request) refuseTooLate(share *share, firstIndex, count int) {
	if refusals := &r.batch.Refusals; refusals.Add(batch.TooLate, count) {
		refusals.SetExample(batch.TooLate, "%s; the watermark is %s",
			r.describeSample(share, firstIndex), batch.FormatTime(share.reply.result.Watermark))
	}
}

// isTooLate reports whether the log will refuse a sample that is not yet saved.
func (s *share) isTooLate(index int) bool {
	watermark := s.reply.result.Watermark
	return s.samples.Flags&store.BypassLateness == 0 && watermark != 0 && s.samples.Timestamps[index] < watermark-topology.MaxLateness
}

func (r *request) getKey(share *share, index int) []byte {
	r.restoreBuffer()
	return r.batch.GetKey(&r.batch.Rows[share.rowIndexes[index]])
}

func (r *request) describeSample(share *share, index int) string {
	return batch.DescribeSample(r.getKey(share, index), share.samples.Timestamps[index])
}

// attachKeys adds the keys that the leader asked for. It refuses the samples of
// series that are invalid or over the leader's limit, and too-late samples,
// which would create an empty series.
func (r *request) attachKeys(share *share) {
	reply, samples, refusals := &share.reply, &share.samples, &r.batch.Refusals
	labelLimits := r.service.config.Limits.getLabelLimits()
	if len(samples.Keys) == 0 {
		samples.Keys = make([][]byte, len(samples.Hashes))
	}
	admitted := make(map[serieskey.Hash]bool, len(reply.newSeriesIndexes))
	isRefused := make([]bool, len(samples.Hashes))
	for _, index := range reply.newSeriesIndexes {
		if isRefused[index] = share.isTooLate(index); isRefused[index] {
			r.refuseTooLate(share, index, 1)
			continue
		}
		hash, key := samples.Hashes[index], r.getKey(share, index)
		samples.Keys[index] = key
		if admitted[hash] {
			continue
		}
		if reason, err := labelLimits.ValidateKey(key); err != nil {
			if isRefused[index] = true; refusals.Add(reason, 1) {
				refusals.SetExample(reason, "%s: %v", r.describeSample(share, index), err)
			}
		} else if len(admitted) == reply.availableSeries {
			if isRefused[index] = true; refusals.Add(batch.TooManySeries, 1) {
				refusals.SetExample(batch.TooManySeries, "%s: %s is %d on node %d",
					r.describeSample(share, index), FlagMaxActiveSeries, reply.seriesLimit, share.route.target)
			}
		} else {
			admitted[hash] = true
		}
	}
	share.removeSamples(func(index int) bool { return isRefused[index] })
}

// removeSamples removes the samples whose index satisfies shouldRemove.
func (s *share) removeSamples(shouldRemove func(index int) bool) {
	kept := make([]int, 0, len(s.rowIndexes))
	for index := range s.rowIndexes {
		if !shouldRemove(index) {
			kept = append(kept, index)
		}
	}
	if len(kept) == len(s.rowIndexes) {
		return
	}
	s.rowIndexes = keepElements(s.rowIndexes, kept)
	s.samples = partition.Samples{
		Flags:      s.samples.Flags,
		Hashes:     keepElements(s.samples.Hashes, kept),
		Timestamps: keepElements(s.samples.Timestamps, kept),
		Values:     keepElements(s.samples.Values, kept),
		Histograms: keepElements(s.samples.Histograms, kept),
		Keys:       keepElements(s.samples.Keys, kept),
	}
}

// keepElements compacts column to the ascending indexes. An empty column stays empty.
func keepElements[T any](column []T, indexes []int) []T {
	if len(column) == 0 {
		return column
	}
	for position, index := range indexes {
		column[position] = column[index]
	}
	return column[:len(indexes)]
}
