package ingest

import (
	"math"

	"github.com/zeebo/xxh3"

	"panedb/internal/ingest/otlp"
	"panedb/internal/partition"
)

// A delta with a known identity is normally a resend, even within one request: a Collector can batch a retry with its
// original. But it keeps their Metric messages apart, so the equal deltas of one message are distinct. So are those of one
// request whose scope has several writers. Each gets its ordinal as a part of its identity, which a resend repeats.

// distinguishDelta follows changeLabels. It returns what point adds to its identity from the merge switch on, which is mostly 0.
func (r *request) distinguishDelta(point *otlp.PointRows) (addedHash uint64) {
	row, message := &r.batch.Rows[point.Start], point.Delta.Message
	valueHash := r.hashValues(point)
	// Within a sum, a partition cannot compare the values of two deltas with one identity.
	if point.Delta.HasSeveralWriters || row.DiscardedLabels != 0 {
		addedHash = valueHash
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
		addedHash = mixHashes(valueHash, uint64(ordinal))
	}
	r.deltaCounts[key]++
	return addedHash
}

// resolveTagCollision changes the tag of the row at index if another identity has it. A tag keeps 32 bits,
// so two of 10,000 merged deltas have equal ones in 1% of exports. Any order of the two gives the same tags.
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
