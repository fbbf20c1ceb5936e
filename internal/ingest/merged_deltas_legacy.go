package ingest

import (
	"github.com/zeebo/xxh3"

	"panedb/internal/ingest/otlp"
	"panedb/internal/partition"
	"panedb/internal/partition/delta"
	"panedb/internal/serieskey"
)

// maxSeparateDeltas is the most deltas of one series and interval, in one export, that are saved as samples of their own. A
// partition has room for delta.MaxShift of them, from all exports. Separate ones count once however a resend groups them.
const maxSeparateDeltas = delta.MaxShift / 4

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
		if len(indexes) <= maxSeparateDeltas {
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
		r.deltaTags[target] = partition.NewDeltaTag(xxh3.HashSeed(nil, identity), key.duration)
	}
}

// mergedRow is a row of the batch that is saved or refused with the one at target.
type mergedRow struct{ index, target int }
