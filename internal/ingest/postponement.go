package ingest

import (
	"context"
	"slices"
)

// A backlog can have the stale markers of series in one request with the series that replace them. A leader decides on
// the second before any partition has applied the first. So samples over a series limit get a second pass after those.

// postponement is the state of the first pass over a segment. It is zero otherwise.
type postponement struct {
	segment []uint32 // indexes of batch.Rows
	// isPostponed is nil unless the segment has a stale marker, and samples over a limit. Its keys are indexes of batch.Rows.
	isPostponed map[uint32]bool
}

// saveSegment saves the rows at rowIndexes, or counts them in the refusals.
func (r *request) saveSegment(ctx context.Context, rowIndexes []uint32) error {
	r.splitSegment(rowIndexes)
	r.postponement.segment = rowIndexes
	err := r.deliverShares(ctx, r.shares, r.service.config.Limits.Timeout)
	isPostponed := r.postponement.isPostponed
	if r.postponement = (postponement{}); err != nil || isPostponed == nil {
		return err
	}
	r.splitSegment(slices.DeleteFunc(slices.Clone(rowIndexes), func(index uint32) bool { return !isPostponed[index] }))
	return r.deliverShares(ctx, r.shares, r.service.config.Limits.Timeout)
}

// postponeSamples moves the samples at indexes from share to the second pass. It reports false if there is none.
func (r *request) postponeSamples(share *share, indexes []int) bool {
	p := &r.postponement
	if p.isPostponed == nil {
		if !slices.ContainsFunc(p.segment, func(index uint32) bool { return r.isStaleMarker(&r.batch.Rows[index]) }) {
			p.segment = nil
			return false
		}
		p.isPostponed = map[uint32]bool{}
	}
	for _, index := range indexes {
		p.isPostponed[share.rowIndexes[index]] = true
	}
	share.removeSamples(indexes)
	return true
}
