package ingest

import (
	"context"
	"slices"
	"time"

	"panedb/internal/store"
	"panedb/internal/syncutil"
)

// lateRetryInterval separates the attempts of late samples that a leader has deferred.
const lateRetryInterval = 250 * time.Millisecond

// classifyLateSamples counts the limited samples of one of the shares of a message.
func (s *Service) classifyLateSamples(own *share, message []*share, watermark int64) lateCounts {
	if s.config.ReadCorrectionLoad == nil || own.samples.Flags&store.BypassLateness != 0 || watermark == 0 {
		return lateCounts{}
	}
	counts := countLateSamples(own.samples.Timestamps, watermark)
	hasOnTimeSamples := func(other *share) bool {
		return slices.ContainsFunc(other.samples.Timestamps, func(timestamp int64) bool { return timestamp > watermark })
	}
	if total := counts.recent + counts.old; total > 0 && slices.ContainsFunc(message, hasOnTimeSamples) {
		return lateCounts{mixed: total}
	}
	return counts
}

// saveSegment saves rows. Late ones that a leader defers are sent again after the
// others are saved, until the write timeout.
func (r *request) saveSegment(ctx context.Context, rowIndexes []uint32) error {
	timeout := r.service.config.Limits.Timeout
	for deadline := time.Now().Add(timeout); ; rowIndexes = r.deferredRows {
		r.splitSegment(rowIndexes)
		r.deferredRows = r.deferredRows[:0]
		if err := r.deliverShares(ctx, r.shares, timeout); err != nil || len(r.deferredRows) == 0 {
			return err
		}
		if !r.mayWaitForAdmission(deadline) || !syncutil.Sleep(ctx, lateRetryInterval) {
			r.deferredErr = ErrCorrectionsBehind.Errorf("late samples are arriving faster than the answers can be corrected, " +
				"so some were not accepted; the others are saved; send the request again")
			return nil
		}
	}
}

// mayWaitForAdmission keeps half of the write memory for requests that do not wait.
func (r *request) mayWaitForAdmission(deadline time.Time) bool {
	s := r.service
	return r.deferredErr == nil && time.Until(deadline) > lateRetryInterval && s.inFlightBytes.Load() < s.config.Limits.MaxInFlightBytes/2
}

// deferSamples moves the samples that a replyLateDeferred names to r.deferredRows.
func (r *request) deferSamples(share *share) {
	isDeferred := func(index int) bool { return share.samples.Timestamps[index] <= share.reply.result.Watermark }
	for index, rowIndex := range share.rowIndexes {
		if isDeferred(index) {
			r.deferredRows = append(r.deferredRows, rowIndex)
		}
	}
	share.removeSamples(isDeferred)
}
