package ingest

import (
	"context"
	"math"

	"github.com/zeebo/xxh3"

	"panedb/internal/ingest/otlp"
	"panedb/internal/partition"
	"panedb/internal/partition/delta"
	"panedb/internal/topology"
)

// A partition tells the OTLP streams of one series apart by their fingerprints, and their deltas by identities. Both cover
// what the final labels of a row no longer show: the discarded labels, and the types of attributes. The replicas of a pair and the
// runs of a process can differ in the discarded labels, so a partition.MergeTag has those of a stream, and marks a delta of a pair.
//
// An upgraded cluster covers those only from its identity switch on, so that a resent delta keeps its identity. For one
// lookback after that, an affected row has no fingerprint, since it would collide with the former one of its own stream.
// Its merge switch does the same for the changes of topology.ClusterVersion7: the result of distinguishDelta, sums by
// partitions, and the types of attributes in a MergeTag. Its pod switch does so for batch.Batch.PodHashes.

// switchTimes are math.MinInt64 in a cluster that was not upgraded.
type switchTimes struct{ identity, merge, pod int64 }

// identifyRows follows changeLabels. It sets r.deltaTags, r.instruments, r.mergeTags and r.mergesStreams.
func (r *request) identifyRows(ctx context.Context, points []otlp.PointRows) error {
	podSwitchTime, err := r.addPodHashes(ctx)
	if err != nil {
		return err
	}
	hashes, newest := make([]deltaHashes, len(points)), switchTimes{identity: math.MinInt64, merge: math.MinInt64}
	for position := range points {
		point := &points[position]
		if point.IsDelta && !point.IsLegacy {
			hashes[position] = r.distinguishDelta(point)
		}
		r.recordFailedScrape(point)
		for index := point.Start; index < point.End; index++ {
			row := &r.batch.Rows[index]
			if r.getHiddenHash(point, index) != 0 {
				newest.identity = max(newest.identity, row.Timestamp)
			}
			if hashes[position].added != 0 || row.DiscardedLabels != 0 || point.IsDelta && r.isRelabeled(index) {
				newest.merge = max(newest.merge, row.Timestamp)
			}
		}
	}
	times, err := r.findSwitchTimes(ctx, newest)
	if err != nil {
		return err
	}
	times.pod = podSwitchTime
	r.mergesStreams = newest.merge > math.MinInt64 && newest.merge >= times.merge && r.cluster.ClusterVersion >= topology.ClusterVersion7
	for position := range points {
		r.identifyPoint(&points[position], hashes[position], times)
	}
	r.mergeLegacyDeltas(points, times)
	return nil
}

// addPodHashes completes the DiscardedLabels of the rows from the pod switch on.
func (r *request) addPodHashes(ctx context.Context) (switchTime int64, err error) {
	switchTime, newestTime := int64(math.MinInt64), int64(math.MinInt64)
	for index := range r.batch.PodHashes {
		newestTime = max(newestTime, r.batch.Rows[index].Timestamp)
	}
	if target := &r.service.podSwitch; len(r.batch.PodHashes) > 0 && r.hasSwitch(target) {
		switchTime, err = r.findSwitchTime(ctx, target, newestTime)
	}
	for index, hash := range r.batch.PodHashes {
		if row := &r.batch.Rows[index]; hash != 0 && row.Timestamp >= switchTime {
			row.DiscardedLabels += max(hash>>partition.PodHashShift, 1) << partition.PodHashShift
		}
	}
	return switchTime, err
}

func (r *request) identifyPoint(point *otlp.PointRows, hashes deltaHashes, times switchTimes) {
	if point.IsDelta && r.deltaTags == nil {
		r.deltaTags = make([]partition.DeltaTag, len(r.batch.Rows))
	}
	if !point.IsLegacy && r.instruments == nil {
		r.instruments = make([]uint64, len(r.batch.Rows))
	}
	for index := point.Start; index < point.End; index++ {
		var fingerprint uint64
		if point.IsDelta {
			fingerprint = r.identifyDeltaRow(point, index, hashes, times)
		} else {
			fingerprint = r.identifyCumulativeRow(point, index, times)
		}
		if !point.IsLegacy {
			r.instruments[index] = fingerprint
		}
	}
}

func (r *request) identifyDeltaRow(point *otlp.PointRows, index int, hashes deltaHashes, times switchTimes) (fingerprint uint64) {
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
	isMerging, identity := row.Timestamp >= times.merge && !point.IsLegacy, point.Delta.Identity+hiddenHash
	formerTag := partition.NewDeltaTag(identity, point.Delta.Duration)
	if isMerging {
		identity += hashes.added
	}
	r.deltaTags[index] = partition.NewDeltaTag(identity, point.Delta.Duration)
	var check delta.Check
	if isMerging && r.cluster.ClusterVersion >= topology.ClusterVersion8 {
		check = delta.NewCheck(identity, hashes.values)
	} else if isMerging && r.mergesStreams {
		r.resolveTagCollision(index, identity)
	}
	var origin uint32
	switch hasCopies := row.Timestamp >= times.identity && !point.IsLegacy && row.Sender != 0 && hiddenHash != point.TypeHash; {
	case hasCopies && isMerging:
		origin = max(uint32(mixHashes(point.Delta.CopyIdentity, point.TypeHash, hashes.added, hashes.values)), 1)
	case hasCopies:
		origin = max(uint32(xxh3.HashSeed(nil, point.Delta.Identity+point.TypeHash+xxh3.HashSeed(nil, math.Float64bits(row.Value)))), 1)
	case row.Sender == 0 && check != 0 && hashes.added != 0 && !hashes.hasOrdinal:
		origin = uint32(formerTag)
	}
	if tag := partition.NewDeltaMergeTag(origin, check); tag != 0 {
		r.setMergeTag(index, tag)
	}
	return fingerprint
}

func (r *request) identifyCumulativeRow(point *otlp.PointRows, index int, times switchTimes) (fingerprint uint64) {
	row, hiddenHash := &r.batch.Rows[index], point.TypeHash
	if row.Timestamp < times.identity || point.IsLegacy {
		return point.Fingerprint
	}
	if hasPodHash := index < len(r.batch.PodHashes) && r.batch.PodHashes[index] != 0; hasPodHash && row.Timestamp >= times.pod && row.Timestamp-topology.LookbackDelta < times.pod {
		return 0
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
	times = switchTimes{identity: math.MinInt64, merge: math.MinInt64}
	if target := &r.service.identitySwitch; r.hasSwitch(target) {
		times.identity, err = r.findSwitchTime(ctx, target, newest.identity)
	}
	if target := &r.service.mergeSwitch; err == nil && r.hasSwitch(target) {
		times.merge, err = r.findSwitchTime(ctx, target, newest.merge)
	}
	return times, err
}
