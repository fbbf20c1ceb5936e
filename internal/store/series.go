package store

import (
	"slices"
	"strings"

	"panedb/internal/serieskey"
	"panedb/internal/sliceutil"
	"panedb/internal/store/index"
	"panedb/internal/store/runs"
)

// CreateSeries returns the ID of the series with the canonical key, creating it if needed.
// It returns NoSeries if key is malformed, the index is damaged, or Options.HasLegacyIDs leaves no ID.
func (s *Store) CreateSeries(key []byte) SeriesID {
	var ids [1]SeriesID
	s.CreateSeriesBatch([][]byte{key}, ids[:])
	return ids[0]
}

// CreateSeriesBatch sets ids[i] to CreateSeries(keys[i]), in order. It overlaps the
// cache misses of the searches for existing series.
func (s *Store) CreateSeriesBatch(keys [][]byte, ids []SeriesID) {
	s.CreateSeriesForSamples(keys, nil, 0, ids)
}

// CreateSeriesForSamples is CreateSeriesBatch for series whose samples end at newestTimestamps
// and are appended with flags. With CreatesNoEmptySeries, a missing series whose samples would
// all be TooLate gets NoSeries.
func (s *Store) CreateSeriesForSamples(keys [][]byte, newestTimestamps []int64, flags Flags, ids []SeriesID) {
	s.refreshWriterView()
	w := &s.writer
	sliceutil.Fill(ids[:len(keys)], NoSeries)
	defer s.guardFaults(w.view).finish(nil)
	s.verified.Reset()
	var hashes [index.ResolveBatchLength]serieskey.Hash
	var pending [index.ResolveBatchLength]int32
	start := 0
	for batch := range slices.Chunk(keys, index.ResolveBatchLength) {
		for position, key := range batch {
			hashes[position], pending[position] = serieskey.Sum(key), int32(position)
		}
		w.view.resolve(&index.Lookup{Hashes: hashes[:], IDs: ids, Pending: pending[:len(batch)], VerifiesMisses: true}, batch)
		for position, key := range batch {
			if ids[position] != NoSeries || w.nextID >= s.getEndID() {
				continue
			}
			if flags&CreatesNoEmptySeries != 0 {
				if step := s.prepareStep(newestTimestamps[start+position], flags, false); step.isExpired || step.isTooLate {
					continue
				}
			}
			if id, isValid := w.memtable.AddSeries(key, hashes[position], w.view.retired.ids); isValid {
				ids[position], w.nextID = id, max(w.nextID, id+1)
			}
		}
		ids, start = ids[len(batch):], start+len(batch)
	}
	w.memtable.charge.SetSize(w.memtable.GetSize())
	s.publishLoad()
}

// GetNextSeriesID returns the ID of the next new series. It is a writer method.
func (s *Store) GetNextSeriesID() SeriesID { return s.writer.nextID }

// FindLabelValue returns one label of a series, or "". isKnown is false for an unknown or
// retired id. It is a writer method.
func (s *Store) FindLabelValue(id SeriesID, name string) (value string, isKnown bool) {
	w := &s.writer
	defer s.guardFaults(w.view).finish(nil)
	part := w.view.findIndexPart(id)
	if part == nil || id >= w.nextID || w.view.retired.contains(id) {
		return "", false
	}
	return strings.Clone(part.FindLabelValue(id, name)), true
}

// IsRetired reports whether retention has removed a series. It is a writer method.
func (s *Store) IsRetired(id SeriesID) bool {
	s.refreshWriterView()
	return s.writer.view.retired.contains(id)
}

// ProducerOf returns the producer of a series, or 0 for an unknown id.
func (s *Store) ProducerOf(id SeriesID) ProducerID {
	w := &s.writer
	w.producerQuery[0], w.producerResult[0] = id, 0
	s.FindProducers(w.producerQuery[:], w.producerResult[:])
	return w.producerResult[0]
}

// FindProducers sets producers[i] to ProducerOf(ids[i]), overlapping the cache misses.
func (s *Store) FindProducers(ids []SeriesID, producers []ProducerID) {
	defer s.guardFaults(s.writer.view).finish(nil)
	s.writer.view.findProducers(ids, producers)
}

// FindMetric returns the index.HashMetricName of a series, or 0 for an unknown one. It is a writer method.
func (s *Store) FindMetric(id SeriesID) uint32 {
	defer s.guardFaults(s.writer.view).finish(nil)
	metric, _ := s.writer.view.FindMetric(id)
	return metric
}

func (v *view) findProducers(ids []SeriesID, producers []ProducerID) {
	for position := 0; position < len(ids); {
		count := 1
		producers[position] = 0
		if part := v.findIndexPart(ids[position]); part != nil {
			count = max(part.FindProducers(ids[position:], producers[position:]), 1)
		}
		position += count
	}
}

// searchStrides are the distances between the hashes that the rounds of Resolve search for.
// Each match also resolves its neighbors: see index.Lookup.ResolvesNeighbors.
var searchStrides = [...]int{128, 8, 1}

// Resolve sets ids[i] to the series with hashes[i], or to NoSeries. It predicts
// consecutive IDs and overlaps cache misses, so pass whole batches. A damaged
// index can give NoSeries for a series that exists, but never a wrong ID.
//
// keys is empty, or parallel to hashes with nil for an unknown key. An archived series, which has
// had no sample for half an hour, is found only with its key.
func (s *Store) Resolve(hashes []serieskey.Hash, keys [][]byte, ids []SeriesID) {
	current := s.acquireView()
	defer current.Release()
	sliceutil.Fill(ids[:len(hashes)], NoSeries)
	defer s.guardFaults(current).finish(nil)
	var pending [index.ResolveBatchLength]int32
	lookup := index.Lookup{Hashes: hashes, IDs: ids}
	for _, stride := range searchStrides {
		lookup.ResolvesNeighbors = stride > 1
		for position := stride / 2; position < len(hashes); {
			for lookup.Pending = pending[:0]; position < len(hashes) && len(lookup.Pending) < len(pending); position += stride {
				if ids[position] == NoSeries {
					lookup.Pending = append(lookup.Pending, int32(position))
				}
			}
			current.resolve(&lookup, keys)
		}
	}
}

// getActiveRetiredIDs returns a superset of the retired series of the active tier. It is
// usually empty, which spares each lookup a search.
func (v *view) getActiveRetiredIDs() runs.List {
	if v.hasRetiredSeries {
		return v.retired.ids
	}
	return nil
}

// resolve completes the pending lookups of the series that v holds.
func (v *view) resolve(lookup *index.Lookup, keys [][]byte) {
	v.resolveLegacyHashes(lookup, keys)
	v.searchParts(lookup, keys)
}

// searchParts starts with the parts that are most likely to hold a written series.
func (v *view) searchParts(lookup *index.Lookup, keys [][]byte) {
	lookup.Retired = v.getActiveRetiredIDs()
	for position := 0; position < len(v.activeSegments) && len(lookup.Pending) > 0; position++ {
		v.activeSegments[position].Resolve(lookup)
	}
	for position := 0; position < len(v.memtables) && len(lookup.Pending) > 0; position++ {
		v.memtables[position].Resolve(lookup)
	}
	if len(lookup.Pending) > 0 && len(v.archives) > 0 {
		v.resolveArchived(lookup, keys)
	}
}

// resolveArchived searches all archives for the series that have a key. For the others it searches those
// from which a series has just returned, so that its next samples need no key.
func (v *view) resolveArchived(lookup *index.Lookup, keys [][]byte) {
	hasKeys := false
	lookup.Pending = slices.DeleteFunc(lookup.Pending, func(position int32) bool {
		if len(keys) == 0 || len(keys[position]) == 0 {
			return false
		}
		mayBeArchived := v.archiveFilter.MayHold(keys[position])
		hasKeys = hasKeys || mayBeArchived
		return !mayBeArchived
	})
	lookup.Retired = v.retired.ids
	for _, archive := range slices.Backward(v.archives) {
		pendingCount := len(lookup.Pending)
		if pendingCount == 0 {
			return
		}
		if hasKeys || archive.returnEndSequence.Load() > v.heads[0].Sequence {
			archive.Map()
			archive.Resolve(lookup)
		}
		if len(lookup.Pending) < pendingCount {
			archive.returnEndSequence.Store(v.heads[len(v.heads)-1].Sequence + 1)
		}
	}
}
