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

// identifyRows follows changeLabels. It sets r.deltaTags, r.instruments and r.mergeTags.
func (r *request) identifyRows(ctx context.Context, points []otlp.PointRows) error {
	switchTime, err := r.findIdentitySwitchTime(ctx, points)
	if err != nil {
		return err
	}
	for _, point := range points {
		if point.IsDelta && r.deltaTags == nil {
			r.deltaTags = make([]partition.DeltaTag, len(r.batch.Rows))
		}
		if !point.IsLegacy && r.instruments == nil {
			r.instruments = make([]uint64, len(r.batch.Rows))
		}
		for index := point.Start; index < point.End; index++ {
			r.identifyRow(&point, index, switchTime)
		}
	}
	r.mergeDeltas(points, switchTime)
	return nil
}

func (r *request) identifyRow(point *otlp.PointRows, index int, switchTime int64) {
	row, fingerprint := &r.batch.Rows[index], point.Fingerprint
	var hiddenHash uint64
	if row.Timestamp >= switchTime {
		hiddenHash = r.getHiddenHash(point, index)
	}
	canHaveMergeTag := row.Timestamp >= switchTime && !point.IsLegacy
	if canHaveMergeTag && !point.IsDelta && row.DiscardedLabels != 0 {
		r.setMergeTag(index, partition.NewMergeTag(row.DiscardedLabels, row.Timestamp-point.StartTime))
		if hiddenHash = point.TypeHash; row.Sender == 0 {
			hiddenHash++ // A stream that has lost no label has no tag, and must collide too.
		}
	}
	switch {
	case point.IsDelta: // The deltas of several streams add up.
		if index < len(r.sourceHashes) && r.sourceHashes[index] != row.Hash.Lo {
			if hiddenHash += r.sourceHashes[index]; row.DiscardedLabels != 0 && row.Timestamp >= switchTime {
				fingerprint = 0 // The rules may merge instruments too.
			}
		}
		r.deltaTags[index] = partition.NewDeltaTag(point.Delta.Identity+hiddenHash, point.Delta.Duration)
		if canHaveMergeTag && row.Sender != 0 && hiddenHash != point.TypeHash {
			origin := xxh3.HashSeed(nil, point.Delta.Identity+point.TypeHash+xxh3.HashSeed(nil, math.Float64bits(row.Value)))
			r.setMergeTag(index, partition.NewMergeTag(uint32(origin), 0))
		}
	case hiddenHash == 0:
	case row.Timestamp < switchTime+topology.LookbackDelta:
		fingerprint = 0
	default:
		fingerprint = max(fingerprint+hiddenHash, 1)
	}
	if !point.IsLegacy {
		r.instruments[index] = fingerprint
	}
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

func (r *request) findIdentitySwitchTime(ctx context.Context, points []otlp.PointRows) (int64, error) {
	identitySwitch, newestTime := &r.service.identitySwitch, int64(math.MinInt64)
	if !r.hasSwitch(identitySwitch) {
		return math.MinInt64, nil
	}
	for _, point := range points {
		for index := point.Start; index < point.End; index++ {
			if r.getHiddenHash(&point, index) != 0 {
				newestTime = max(newestTime, r.batch.Rows[index].Timestamp)
			}
		}
	}
	return r.findSwitchTime(ctx, identitySwitch, newestTime)
}
