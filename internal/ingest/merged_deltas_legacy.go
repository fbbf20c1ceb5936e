package ingest

import (
	"panedb/internal/ingest/otlp"
	"panedb/internal/partition"
	"panedb/internal/partition/delta"
	"panedb/internal/serieskey"
)

type mergedDeltaKey struct {
	series              serieskey.Hash
	timestamp, duration int64
}

// mergeLegacyDeltas adds up the deltas of streams that have become one series by a change of their labels, as release 4df59eb
// does between the two switches. The sum has an identity of its own, so only a resend of the same points counts once.
// The replicas of a pair can group the same deltas differently, so theirs stay separate.
func (r *request) mergeLegacyDeltas(points []otlp.PointRows, times switchTimes) {
	var groups map[mergedDeltaKey][]int
	for _, point := range points {
		for index := point.Start; point.IsDelta && index < point.End; index++ {
			if row := &r.batch.Rows[index]; row.DiscardedLabels != 0 && row.Sender == 0 && row.Timestamp >= times.identity && row.Timestamp < times.merge && !row.IsDropped() {
				if groups == nil {
					groups = map[mergedDeltaKey][]int{}
				}
				key := mergedDeltaKey{row.Hash, row.Timestamp, point.Delta.Duration}
				groups[key] = append(groups[key], index)
			}
		}
	}
	for key, indexes := range groups {
		if len(indexes) <= delta.MaxSeparateCount {
			continue
		}
		target := indexes[0]
		identity, isAdded := uint64(r.deltaTags[target]), map[partition.DeltaTag]bool{r.deltaTags[target]: true}
		for _, index := range indexes[1:] {
			if tag := r.deltaTags[index]; isAdded[tag] {
				r.batch.DropRow(index) // The export has this delta twice.
			} else if r.batch.MergeRow(target, index) {
				identity, isAdded[tag] = identity+uint64(tag), true
			} else {
				continue
			}
			r.mergedRows = append(r.mergedRows, mergedRow{index, target})
		}
		r.deltaTags[target] = delta.NewFormerSumTag(identity, key.duration)
	}
}

// mergedRow is a row of the batch that is saved or refused with the one at target.
type mergedRow struct{ index, target int }

// resolveTagCollision stands in for a delta.Check before topology.ClusterVersion8. It changes the tag of the row at index
// if another identity of the same part of a request has it. Any order of the two gives the same tags.
func (r *request) resolveTagCollision(index int, identity uint64) {
	if r.tagOwners == nil {
		r.tagOwners = map[uint64]uint64{}
	}
	row, tag := &r.batch.Rows[index], &r.deltaTags[index]
	for ; ; *tag = partition.NewDeltaTag(mixHashes(uint64(tag.WithDuration(-1))), tag.GetDuration()) {
		key := mixHashes(row.Hash.Lo, uint64(row.Sender), uint64(row.Timestamp), uint64(tag.WithDuration(-1)))
		if owner, isTaken := r.tagOwners[key]; !isTaken || owner == identity {
			r.tagOwners[key] = identity
			return
		}
	}
}
