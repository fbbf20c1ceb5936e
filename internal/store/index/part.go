// Package index maps between the labels, the hashes and the IDs of series.
//
// A Memtable holds the newest series of a store, and immutable Segments in mapped files
// hold the others. An archive is a Segment of series that have ended: it leaves out what
// only writes need. A pair is a distinct label name and value, numbered within one Part.
//
// Methods of a Segment verify what they read, and panic as mapped.Array does.
// docs/storage-formats.md describes the file.
package index

import (
	"math"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"panedb/internal/serieskey"
	"panedb/internal/store/runs"
	"panedb/internal/tenant"
)

// NoPair stands for a missing label.
const NoPair = math.MaxUint32

// Source is what WriteSegment reads. Returned strings and lists are read-only.
// Label values may point into a mapped file; label names do not.
type Source interface {
	ListNames() []string
	// ListPairs returns the number of pairs with name, and a function that maps
	// 0..count-1 to them in ascending order.
	ListPairs(name string) (count int, getPair func(index int) uint32)
	GetPairValue(pair uint32) string
	GetPostings(pair uint32) runs.List

	// readSeries sets rows to the pairs of ids, which the Source holds.
	readSeries(rows *PairRows, ids []uint64)
	getHash(id uint64) serieskey.Hash
}

// Part is a Memtable or a Segment. Methods return the zero value for an ID that it lacks.
type Part interface {
	Source
	// Map is mapped.File.Map for an archive. It must precede every method but GetRange, Contains and FilterSeries.
	Map()
	// GetRange returns bounds of the IDs.
	GetRange() runs.Run
	Contains(id uint64) bool
	// FilterSeries returns the candidates that the Part holds.
	FilterSeries(candidates runs.List) runs.List
	// FindMetric returns the HashMetricName of a series.
	FindMetric(id uint64) (metric uint32, found bool)
	// FindMetrics is FindMetric for the leading ids that the Part holds. It counts them.
	FindMetrics(ids []uint64, metrics []uint32) int
	// FindProducers sets producers[i] for the leading ids that the Part holds, and counts
	// them. A producer is a hash of the tenant, job and instance labels.
	FindProducers(ids []uint64, producers []uint64) int
	AppendLabels(buffer []labels.Label, id uint64) []labels.Label
	FindLabelValue(id uint64, name string) string
	// LocateLabels appends, for the leading ids that the Part holds, what ReadPairs needs.
	LocateLabels(locations []Location, ids []uint64) []Location
	// ReadPairs sets pairs[i] to the pair with name of locations[i], or to NoPair.
	ReadPairs(name string, locations []Location, pairs []uint32)
	// ReadRows sets rows to the pairs of each of locations.
	ReadRows(rows *PairRows, locations []Location)
	GetPairName(pair uint32) string
	// PrefetchValues starts to load what GetPairValue reads for each of pairs.
	PrefetchValues(pairs []uint32)

	// countSearchedPairs returns the number of values in the binary search of findPair.
	countSearchedPairs(name string) int
	findPair(name, value string) (pair uint32, found bool)
	// getPostingsSize returns the approximate bytes of the encoded postings of a pair.
	getPostingsSize(pair uint32) int
	// estimateIntersectionCost returns about how many of them IntersectPostings decodes.
	estimateIntersectionCost(candidates candidateSize, pair uint32) int
	// IntersectPostings returns the candidates that have a pair.
	IntersectPostings(candidates runs.List, pair uint32) runs.List
	// SamplePostings returns a part of IntersectPostings that is empty only if that is.
	SamplePostings(candidates runs.List, pair uint32) runs.List
}

// Location is the position of the labels of a series in its Part.
type Location uint64

// PairRows holds the pairs of several series, each sorted by name. Ends has the end of each in Pairs.
type PairRows struct {
	Pairs     []uint32
	Ends      []int32
	locations []Location
}

func (r *PairRows) reset()     { r.Pairs, r.Ends = r.Pairs[:0], r.Ends[:0] }
func (r *PairRows) finishRow() { r.Ends = append(r.Ends, int32(len(r.Pairs))) }

// RemoveLastPairs removes the last pair of each series.
func (r *PairRows) RemoveLastPairs() {
	kept, start := r.Pairs[:0], int32(0)
	for row, end := range r.Ends {
		kept = append(kept, r.Pairs[start:max(start, end-1)]...)
		r.Ends[row], start = int32(len(kept)), end
	}
	r.Pairs = kept
}

// HashMetricName returns the hash that groups the rows of a block. A collision is harmless.
func HashMetricName(tenantID tenant.ID, name string) uint32 {
	return uint32(xxh3.HashString(name) + mixTenantHash(tenantID.Hash()))
}

// mixTenantHash returns what a tenant adds to the hashes of metrics and producers. It maps 0 to 0.
func mixTenantHash(tenantHash uint64) uint64 { return tenantHash * 0xbf58476d1ce4e5b9 }

// HashProducer returns the producer of the series with a canonical key.
func HashProducer(key []byte) uint64 {
	hashValue := func(name string) uint64 {
		if value := serieskey.FindValue(key, name); len(value) > 0 {
			return xxh3.Hash(value)
		}
		return 0
	}
	return combineProducer(hashValue(model.JobLabel), hashValue(model.InstanceLabel)) + mixTenantHash(hashValue(tenant.Label))
}

// combineProducer takes the hashes of two label values, or 0 for a missing label.
func combineProducer(jobHash, instanceHash uint64) uint64 {
	return jobHash*0x9e3779b97f4a7c15 + instanceHash
}
