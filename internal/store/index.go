package store

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/serieskey"
	"panedb/internal/store/runs"
)

// indexPart is a memtable or a segment: the series of one range of IDs. A pair is
// a distinct (name, value), numbered within the part. Returned strings and lists
// are read-only and may point into a mapped file.
type indexPart interface {
	// getRange returns the range of IDs. A segment lacks the retired series in it.
	getRange() runs.Run
	findMetric(id SeriesID) (metric uint32, found bool)
	// findProducer and findLabelValue return the zero value for an unknown id.
	findProducer(id SeriesID) ProducerID
	findLabelValue(id SeriesID, name string) string
	appendLabels(buffer []labels.Label, id SeriesID) []labels.Label

	// getDenseProducers returns the producers of the IDs from firstID on, or none if
	// the IDs have gaps. Only the writer may call it.
	getDenseProducers() (producers []ProducerID, firstID SeriesID)

	listNames() []string
	// listPairs returns the number of pairs with name, and a function that maps 0..count-1 to them.
	listPairs(name string) (count int, getPair func(index int) uint32)
	findPair(name, value string) (pair uint32, found bool)
	getPairValue(pair uint32) string
	getPostings(pair uint32) runs.List

	// visitSeries calls visit for each series in ID order. The part must not be growing.
	visitSeries(visit func(record *seriesRecord))
}

// seriesRecord is one series of an indexPart.
type seriesRecord struct {
	id       SeriesID
	hash     serieskey.Hash
	producer ProducerID
	// metric is a hash of the metric name. It only groups the rows of a block, so
	// a collision is harmless.
	metric uint32
	// pairs is sorted by name.
	pairs []uint32
}

// CreateSeries returns the ID of the series with the canonical key, creating it
// if needed. It returns NoSeries if key is malformed or all IDs have been used.
func (s *Store) CreateSeries(key []byte) SeriesID {
	var ids [1]SeriesID
	s.CreateSeriesBatch([][]byte{key}, ids[:])
	return ids[0]
}

// CreateSeriesBatch sets ids[i] to CreateSeries(keys[i]), in order. It overlaps the
// cache misses of the searches for existing series.
func (s *Store) CreateSeriesBatch(keys [][]byte, ids []SeriesID) {
	s.refreshWriterView()
	var hashes [resolveBatchLength]serieskey.Hash
	var pending [resolveBatchLength]int32
	for batch := range slices.Chunk(keys, resolveBatchLength) {
		for index, key := range batch {
			hashes[index], pending[index] = serieskey.Sum(key), int32(index)
		}
		s.writer.view.resolveBatch(hashes[:], ids, pending[:len(batch)])
		for index, key := range batch {
			if ids[index] == NoSeries {
				ids[index] = s.writer.addSeries(key, hashes[index])
			}
		}
		ids = ids[len(batch):]
	}
}

// addSeries creates a series that was unknown at the start of its batch.
func (w *writerState) addSeries(key []byte, hash serieskey.Hash) SeriesID {
	if row, found := w.memtable.findHash(hash, w.view.retired); found {
		return w.memtable.getID(row)
	}
	if w.nextID == NoSeries || !w.memtable.addSeries(key, hash) {
		return NoSeries
	}
	w.nextID++
	return w.nextID - 1
}

// ProducerOf returns the producer of a series, or 0 for an unknown id.
func (s *Store) ProducerOf(id SeriesID) ProducerID {
	if part := s.writer.view.findIndexPart(id); part != nil {
		return part.findProducer(id)
	}
	return 0
}

// FindProducers sets producers[i] to ProducerOf(ids[i]), overlapping the cache misses.
func (s *Store) FindProducers(ids []SeriesID, producers []ProducerID) {
	// dense holds the producers from firstID on, of the last part.
	var dense []ProducerID
	var firstID SeriesID
	for index, id := range ids {
		if offset := uint(id - firstID); offset < uint(len(dense)) {
			producers[index] = dense[offset]
			continue
		}
		producers[index] = s.ProducerOf(id)
		if part := s.writer.view.findIndexPart(id); part != nil {
			dense, firstID = part.getDenseProducers()
		}
	}
}

// Resolve sets ids[i] to the series with hashes[i], or to NoSeries. It predicts
// consecutive IDs and overlaps cache misses, so pass whole batches.
func (s *Store) Resolve(hashes []serieskey.Hash, ids []SeriesID) {
	current := s.acquireView()
	defer current.release()
	var buffer [resolveBatchLength]int32
	pending := buffer[:0]
	// A scrape lists its series in the order in which they were created, so the
	// row after the last match is tried first. That needs a match to start from,
	// which is looked up singly: rarely, unless such lookups keep leading to matches.
	var predicted *segment
	var row, failureCount int
	minFailureCount := 4
	for index, hash := range hashes {
		if row++; predicted != nil && row < len(predicted.hashes) && predicted.hashes[row] == hash {
			if id := predicted.getID(row); !current.retired.contains(id) {
				ids[index], failureCount, minFailureCount = id, 0, 4
				continue
			}
		}
		failureCount++
		if len(hashes)-index >= resolveBatchLength && (index == 0 || failureCount >= minFailureCount) {
			ids[index], predicted, row = current.findSeries(hash)
			failureCount, minFailureCount = 0, 8*minFailureCount
			continue
		}
		if pending = append(pending, int32(index)); len(pending) == resolveBatchLength {
			current.resolveBatch(hashes, ids, pending)
			pending = pending[:0]
		}
	}
	current.resolveBatch(hashes, ids, pending)
}

// resolveBatchLength is the number of lookups whose cache misses are overlapped.
const resolveBatchLength = 64

// resolveBatch resolves the hashes at the pending indexes, and overwrites pending.
func (v *view) resolveBatch(hashes []serieskey.Hash, ids []SeriesID, pending []int32) {
	for _, segment := range v.lookupOrder {
		if len(pending) == 0 {
			return
		}
		pending = segment.resolvePending(hashes, ids, pending, v.retired)
	}
	for _, memtable := range v.memtables {
		if len(pending) == 0 {
			return
		}
		memtable.mutex.RLock()
		pending = memtable.resolvePending(hashes, ids, pending, v.retired)
		memtable.mutex.RUnlock()
	}
	for _, index := range pending {
		ids[index] = NoSeries
	}
}

// findSeries returns the ID of hash or NoSeries, and its location if it is in a segment.
func (v *view) findSeries(hash serieskey.Hash) (id SeriesID, part *segment, row int) {
	for _, segment := range v.lookupOrder {
		if row, found := segment.findHash(hash, v.retired); found {
			return segment.getID(row), segment, row
		}
	}
	for _, memtable := range v.memtables {
		if id, found := memtable.findSeries(hash, v.retired); found {
			return id, nil, 0
		}
	}
	return NoSeries, nil, 0
}
