package ingest

import (
	"context"
	"slices"
)

// Before topology.ClusterVersion3 a partition only counts the samples that it refuses. Sending a
// sample again changes nothing, so smaller and smaller shares show which they are.

// probeFanOut locates the refused rows of the largest segment in four rounds.
const probeFanOut = 16

// addProbes follows a reply to applied that refuses refusedCount samples without naming them.
func (r *request) addProbes(applied *share, refusedCount int) {
	indexes := make([]int, len(applied.rowIndexes))
	for index := range indexes {
		indexes[index] = index
	}
	if refusedCount == len(indexes) {
		r.markRefusedRows(applied, indexes)
		return
	}
	for chunk := range slices.Chunk(indexes, (len(indexes)+probeFanOut-1)/probeFanOut) {
		samples := selectSamples(&applied.samples, chunk)
		samples.Keys = nil
		r.probes = append(r.probes, share{
			partition: applied.partition, condition: applied.condition, rowIndexes: selectElements(applied.rowIndexes, chunk), samples: samples,
		})
	}
}

// locateRefusedRows completes r.isRowRefused, and changes no count of the request.
func (r *request) locateRefusedRows(ctx context.Context) (err error) {
	refusals, floats, histograms, deduplicated := r.batch.Refusals, r.savedFloats, r.savedHistograms, r.deduplicatedCount
	for len(r.probes) > 0 && err == nil {
		probes := r.probes
		r.probes = nil
		err = r.deliverShares(ctx, probes, r.service.config.Limits.Timeout)
	}
	r.batch.Refusals, r.savedFloats, r.savedHistograms, r.deduplicatedCount = refusals, floats, histograms, deduplicated
	return err
}
