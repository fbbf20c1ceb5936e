package ingest

import (
	"math"

	"github.com/zeebo/xxh3"

	"panedb/internal/ingest/otlp"
)

// A delta with a known identity is normally a resend, even within one request: a Collector can batch a retry with its
// original. But it keeps their Metric messages apart, so the equal deltas of one message are distinct. So are those of one
// request whose scope has several writers. Each gets its ordinal as a part of its identity, which a resend repeats.

// deltaHashes are what describes a point from the merge switch on.
type deltaHashes struct {
	// added is what the point adds to its identity, which is mostly 0.
	added, values uint64
	// hasOrdinal is set unless the point is the first of its equal ones.
	hasOrdinal bool
}

// distinguishDelta follows changeLabels.
func (r *request) distinguishDelta(point *otlp.PointRows) deltaHashes {
	row, message := &r.batch.Rows[point.Start], point.Delta.Message
	valueHash := r.hashValues(point)
	hashes := deltaHashes{values: valueHash}
	// Unequal deltas of these streams add up, where others conflict.
	if point.Delta.HasSeveralWriters || row.DiscardedLabels != 0 {
		hashes.added = valueHash
	}
	if point.Delta.HasSeveralWriters {
		message = 0
	}
	// The ordinal counts equal values, so that any part of the request has only identities of the whole.
	key := mixHashes(point.Delta.Identity, valueHash, message, row.Hash.Lo, uint64(row.Sender), r.getHiddenHash(point, point.Start))
	if point.Start < len(r.sourceHashes) {
		key = mixHashes(key, r.sourceHashes[point.Start])
	}
	if r.deltaCounts == nil {
		r.deltaCounts = map[uint64]uint32{}
	}
	if ordinal := r.deltaCounts[key]; ordinal > 0 {
		hashes.added, hashes.hasOrdinal = mixHashes(valueHash, uint64(ordinal)), true
	}
	r.deltaCounts[key]++
	return hashes
}

// hashValues covers all rows of point, so that they are either all resends or all new.
func (r *request) hashValues(point *otlp.PointRows) (hash uint64) {
	for index := point.Start; index < point.End; index++ {
		row := &r.batch.Rows[index]
		sample := r.batch.GetHistogram(row)
		if sample == nil {
			hash = mixHashes(hash, math.Float64bits(row.Value))
			continue
		}
		hash = mixHashes(hash, math.Float64bits(sample.Count), math.Float64bits(sample.Sum))
		for buckets := sample.AllBucketIterator(); buckets.Next(); {
			if bucket := buckets.At(); bucket.Count != 0 {
				hash = mixHashes(hash, math.Float64bits(bucket.Upper), math.Float64bits(bucket.Count))
			}
		}
	}
	return hash
}

// mixHashes must not change: replicated state depends on its result.
func mixHashes(hashes ...uint64) (mixed uint64) {
	for _, hash := range hashes {
		mixed = xxh3.HashSeed(nil, mixed+hash)
	}
	return mixed
}
