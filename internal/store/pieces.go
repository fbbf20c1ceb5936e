package store

import (
	"panedb/internal/store/blockfile"
	"panedb/internal/store/source"
)

// RowHeader summarizes consecutive samples of one series. They are floats and not NaN.
type RowHeader = blockfile.Rollup

// ScanPieces is Scan for long ranges. It gives each series in pieces, in time order; the pieces of different
// series interleave. A piece that has a rollup is passed to visitHeader, and its samples are decoded for
// visitSamples only if that returns false. Stale markers may be omitted.
//
// A rollup has about 200 samples or more. It lies within an aligned interval (start, end] of 1 to 24 hours or
// of a week, and ends early at a stale marker and, unless those are frequent, before a decrease.
func (r *Reader) ScanPieces(ids []SeriesID, minTime, maxTime int64,
	visitHeader func(index int, header *RowHeader) (isAccepted bool), visitSamples func(index int, samples *Samples),
) (err error) {
	defer r.guardFaults().finish(&err)
	minTime, maxTime = r.clampRange(minTime, maxTime)
	// The samples after the last block with rollups are scanned in batches.
	bounds := source.TimeRange{MinTime: minTime, MaxTime: minTimestamp}
	for _, b := range source.ListBlocksSince(r.sources.Blocks, minTime) {
		if b.HasRollups() && b.Overlaps(minTime, maxTime) {
			bounds.MaxTime = min(b.MaxTime, maxTime)
		}
	}
	// Only Scan detects a sample whose expiry is unknown.
	if bounds.MaxTime <= minTime || minTime < r.barrier.cutoff || r.Err() != nil {
		return r.Scan(ids, minTime, maxTime, visitSamples)
	}
	return source.ScanPieces(source.PieceRequest{Sources: r.sources, EpochNumber: r.epoch.Number, ScanSamples: r.Scan, VisitHeader: visitHeader, VisitSamples: visitSamples}, ids, bounds, maxTime)
}
