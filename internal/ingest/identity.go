package ingest

import (
	"context"
	"math"

	"github.com/zeebo/xxh3"

	"panedb/internal/ingest/otlp"
	"panedb/internal/partition"
	"panedb/internal/topology"
)

// A partition tells the OTLP streams of one series apart by their fingerprints, and their deltas by identities. Both cover
// what the final labels of a row no longer show: the discarded labels, and the types of attributes. The replicas of a pair and the
// runs of a process can differ in the discarded labels, so a partition.MergeTag has those of a stream, and marks a delta of a pair.
//
// An upgraded cluster covers those only from its identity switch on, so that a resent delta keeps its identity. For one
// lookback after that, an affected row has no fingerprint, since it would collide with the former one of its own stream.
// Its merge switch does the same for the changes of topology.ClusterVersion7: the result of distinguishDelta, sums by
// partitions, and the types of attributes in a MergeTag.

// switchTimes are math.MinInt64 in a cluster that was not upgraded.
type switchTimes struct{ identity, merge int64 }

// identifyRows follows changeLabels. It sets r.deltaTags, r.instruments, r.mergeTags and r.mergesStreams.
func (r *request) identifyRows(ctx context.Context, points []otlp.PointRows) error {
	addedHashes, newest := make([]uint64, len(points)), switchTimes{math.MinInt64, math.MinInt64}
	for position := range points {
		point := &points[position]
		if point.IsDelta && !point.IsLegacy {
			addedHashes[position] = r.distinguishDelta(point)
		}
		r.recordFailedScrape(point)
		for index := point.Start; index < point.End; index++ {
			row := &r.batch.Rows[index]
			if r.getHiddenHash(point, index) != 0 {
				newest.identity = max(newest.identity, row.Timestamp)
			}
			if addedHashes[position] != 0 || row.DiscardedLabels != 0 || point.IsDelta && r.isRelabeled(index) {
				newest.merge = max(newest.merge, row.Timestamp)
			}
		}
	}
	times, err := r.findSwitchTimes(ctx, newest)
	if err != nil {
		return err
	}
	r.mergesStreams = newest.merge > math.MinInt64 && newest.merge >= times.merge && r.cluster.ClusterVersion >= topology.ClusterVersion7
	for position := range points {
		r.identifyPoint(&points[position], addedHashes[position], times)
	}
	r.mergeLegacyDeltas(points, times)
	return nil
}

func (r *request) identifyPoint(point *otlp.PointRows, addedHash uint64, times switchTimes) {
	if point.IsDelta && r.deltaTags == nil {
		r.deltaTags = make([]partition.DeltaTag, len(r.batch.Rows))
	}
	if !point.IsLegacy && r.instruments == nil {
		r.instruments = make([]uint64, len(r.batch.Rows))
	}
	first := &r.batch.Rows[point.Start]
	var origin uint64
	if point.IsDelta && !point.IsLegacy && first.Timestamp >= times.merge {
		if point.Delta.Identity += addedHash; first.Sender != 0 {
			origin = mixHashes(point.Delta.CopyIdentity, point.TypeHash, addedHash, r.hashValues(point))
		}
	}
	for index := point.Start; index < point.End; index++ {
		var fingerprint uint64
		if point.IsDelta {
			fingerprint = r.identifyDeltaRow(point, index, origin, times)
		} else {
			fingerprint = r.identifyCumulativeRow(point, index, times)
		}
		if !point.IsLegacy {
			r.instruments[index] = fingerprint
		}
	}
}

// identifyDeltaRow takes the hash that the copies of point have in all replicas of a pair, which is 0 before the merge switch.
func (r *request) identifyDeltaRow(point *otlp.PointRows, index int, origin uint64, times switchTimes) (fingerprint uint64) {
	row, fingerprint := &r.batch.Rows[index], point.Fingerprint
	var hiddenHash uint64
	if row.Timestamp >= times.identity {
		hiddenHash = r.getHiddenHash(point, index)
	}
	if r.isRelabeled(index) {
		if hiddenHash += r.sourceHashes[index]; row.DiscardedLabels != 0 && row.Timestamp >= times.identity {
			fingerprint = 0 // The rules may merge instruments too.
		}
	}
	r.deltaTags[index] = partition.NewDeltaTag(point.Delta.Identity+hiddenHash, point.Delta.Duration)
	if r.mergesStreams && row.Timestamp >= times.merge && !point.IsLegacy {
		r.resolveTagCollision(index, point.Delta.Identity+hiddenHash)
	}
	if row.Timestamp >= times.identity && !point.IsLegacy && row.Sender != 0 && hiddenHash != point.TypeHash {
		if origin == 0 {
			origin = xxh3.HashSeed(nil, point.Delta.Identity+point.TypeHash+xxh3.HashSeed(nil, math.Float64bits(row.Value)))
		}
		r.setMergeTag(index, partition.NewMergeTag(uint32(origin), 0))
	}
	return fingerprint
}

func (r *request) identifyCumulativeRow(point *otlp.PointRows, index int, times switchTimes) (fingerprint uint64) {
	row, hiddenHash := &r.batch.Rows[index], point.TypeHash
	if row.Timestamp < times.identity || point.IsLegacy {
		return point.Fingerprint
	}
	if mergedHash := row.DiscardedLabels; mergedHash != 0 {
		// A failed scrape lacks the labels of its target's target_info. Its target may return with other ones.
		if point.Scraped != nil && (r.failedScrapes[scrapeKey{point.Scraped, row.Timestamp}] || r.isStaleMarker(row)) {
			if r.mergesStreams {
				r.setMergeTag(index, partition.EndingTag)
			}
			return 0
		}
		// A restart can change the type of a removed attribute too, as from "1.9" to "1.10".
		if hiddenHash != 0 && row.Timestamp >= times.merge {
			if row.Timestamp < times.merge+topology.LookbackDelta {
				return 0
			}
			mergedHash, hiddenHash = mergedHash+uint32(hiddenHash), 0
		}
		r.setMergeTag(index, partition.NewMergeTag(mergedHash, row.Timestamp-point.StartTime))
		if row.Sender == 0 {
			hiddenHash++ // A stream that has lost no label has no tag, and must collide too.
		}
	}
	switch {
	case hiddenHash == 0:
		return point.Fingerprint
	case row.Timestamp < times.identity+topology.LookbackDelta:
		return 0
	}
	return max(point.Fingerprint+hiddenHash, 1)
}

func (r *request) isRelabeled(index int) bool {
	return index < len(r.sourceHashes) && r.sourceHashes[index] != r.batch.Rows[index].Hash.Lo
}

func (r *request) setMergeTag(index int, tag partition.MergeTag) {
	if r.mergeTags == nil {
		r.mergeTags = make([]partition.MergeTag, len(r.batch.Rows))
	}
	r.mergeTags[index] = tag
}

// getHiddenHash returns 0 for a row whose labels and fingerprint identify its stream.
func (r *request) getHiddenHash(point *otlp.PointRows, index int) uint64 {
	return point.TypeHash + uint64(r.batch.Rows[index].DiscardedLabels)
}

// findSwitchTimes takes, for each switch, the newest timestamp that depends on it.
func (r *request) findSwitchTimes(ctx context.Context, newest switchTimes) (times switchTimes, err error) {
	times = switchTimes{math.MinInt64, math.MinInt64}
	if target := &r.service.identitySwitch; r.hasSwitch(target) {
		times.identity, err = r.findSwitchTime(ctx, target, newest.identity)
	}
	if target := &r.service.mergeSwitch; err == nil && r.hasSwitch(target) {
		times.merge, err = r.findSwitchTime(ctx, target, newest.merge)
	}
	return times, err
}
