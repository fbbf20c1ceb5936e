package store

import (
	"bytes"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"panedb/internal/serieskey"
	"panedb/internal/store/runs"
	"panedb/internal/wire"
)

const metricNameLabel = "__name__"

// memtable indexes the series created since the last checkpoint. Readers hold its
// lock for one lookup at a time.
type memtable struct {
	mutex sync.RWMutex
	hashIndex
	// producers and rows are parallel to hashes.
	producers []ProducerID
	rows      []memtableRow
	// rowPairs holds the pairs of all rows, in row order.
	rowPairs []uint32
	pairs    []memtablePair
	// pairByEncoding is keyed by the bytes of the label in a series key.
	pairByEncoding map[string]uint32
	pairsByName    map[string][]uint32

	// matchedLabels is the writer's scratch space.
	matchedLabels []matchedLabel
}

type memtableRow struct {
	metric   uint32
	pairsEnd uint32
}

type memtablePair struct {
	// name and value are substrings of encoding.
	encoding, name, value string
	valueHash             uint64
	postings              runs.List
}

func newMemtable(firstID SeriesID) *memtable {
	return &memtable{
		hashIndex:      hashIndex{firstID: firstID, table: buildHashTable(nil, 0)},
		pairByEncoding: map[string]uint32{}, pairsByName: map[string][]uint32{},
	}
}

// unknownPair stands for a label that is not the previous series' label of its name.
const unknownPair = math.MaxUint32

// matchedLabel is one label of a key.
type matchedLabel struct {
	pair uint32 // or unknownPair
	size int
}

// matchLabels splits key into m.matchedLabels, and returns false if it is malformed.
// Consecutive series share most of their labels, which are compared and not parsed.
func (m *memtable) matchLabels(key []byte) bool {
	previousPairs, matches := m.getRowPairs(m.firstID+SeriesID(len(m.rows))-1), m.matchedLabels[:0]
	for len(key) > 0 {
		if len(previousPairs) > 0 {
			if encoding := m.pairs[previousPairs[0]].encoding; strings.HasPrefix(wire.BorrowString(key), encoding) {
				matches, key, previousPairs = append(matches, matchedLabel{previousPairs[0], len(encoding)}), key[len(encoding):], previousPairs[1:]
				continue
			}
		}
		name, _, rest, ok := serieskey.Next(key)
		if !ok {
			return false
		}
		for len(previousPairs) > 0 && m.pairs[previousPairs[0]].name <= string(name) {
			previousPairs = previousPairs[1:]
		}
		matches, key = append(matches, matchedLabel{unknownPair, len(key) - len(rest)}), rest
	}
	m.matchedLabels = matches
	return true
}

// addSeries adds a series under the next ID. It returns false if key is malformed.
func (m *memtable) addSeries(key []byte, hash serieskey.Hash) bool {
	if !m.matchLabels(key) {
		return false
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	id, row, producer := m.firstID+SeriesID(len(m.rows)), memtableRow{}, ProducerID(0)
	m.rowPairs = reserve(m.rowPairs, len(m.matchedLabels))
	for _, label := range m.matchedLabels {
		if label.pair == unknownPair {
			label.pair = m.internPair(key[:label.size])
		}
		pair := &m.pairs[label.pair]
		// Extending a run in place avoids the write barrier of a slice assignment.
		if last := len(pair.postings) - 1; last >= 0 && pair.postings[last].End == id {
			pair.postings[last].End++
		} else {
			pair.postings = pair.postings.AppendID(id)
		}
		switch pair.name {
		case metricNameLabel:
			row.metric = uint32(pair.valueHash)
		case "instance":
			producer += pair.valueHash
		case "job":
			producer += pair.valueHash * hashMultiplier
		}
		m.rowPairs = append(m.rowPairs, label.pair)
		key = key[label.size:]
	}
	row.pairsEnd = uint32(len(m.rowPairs))
	m.rows = append(m.rows, row)
	m.producers = append(m.producers, producer)
	m.addHash(hash)
	return true
}

func (m *memtable) internPair(encoding []byte) uint32 {
	if index, found := m.pairByEncoding[string(encoding)]; found {
		return index
	}
	name, value, _, _ := serieskey.Next(encoding)
	index, pair := uint32(len(m.pairs)), memtablePair{encoding: string(encoding), valueHash: xxh3.Hash(value)}
	pair.name = pair.encoding[bytes.Index(encoding, name):][:len(name)]
	pair.value = pair.encoding[len(encoding)-len(value):]
	m.pairs, m.pairByEncoding[pair.encoding] = append(m.pairs, pair), index
	m.pairsByName[pair.name] = append(m.pairsByName[pair.name], index)
	return index
}

// getRowPairs returns the pairs of a series, or nil. The caller is the writer or holds the lock.
func (m *memtable) getRowPairs(id SeriesID) []uint32 {
	row, start := int(id)-int(m.firstID), uint32(0)
	if row < 0 || row >= len(m.rows) {
		return nil
	}
	if row > 0 {
		start = m.rows[row-1].pairsEnd
	}
	return m.rowPairs[start:m.rows[row].pairsEnd]
}

func (m *memtable) findSeries(hash serieskey.Hash, retired *retiredSet) (SeriesID, bool) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	row, found := m.findHash(hash, retired)
	return m.getID(row), found
}

func (m *memtable) getRange() runs.Run {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return runs.Run{Start: m.firstID, End: m.firstID + SeriesID(len(m.rows))}
}

func (m *memtable) findMetric(id SeriesID) (uint32, bool) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	if row := int(id - m.firstID); row < len(m.rows) {
		return m.rows[row].metric, true
	}
	return 0, false
}

func (m *memtable) findProducer(id SeriesID) ProducerID {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	if row := int(id - m.firstID); row < len(m.producers) {
		return m.producers[row]
	}
	return 0
}

func (m *memtable) getDenseProducers() ([]ProducerID, SeriesID) { return m.producers, m.firstID }

func (m *memtable) findLabelValue(id SeriesID, name string) string {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	for _, pair := range m.getRowPairs(id) {
		if m.pairs[pair].name == name {
			return m.pairs[pair].value
		}
	}
	return ""
}

func (m *memtable) appendLabels(buffer []labels.Label, id SeriesID) []labels.Label {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	for _, pair := range m.getRowPairs(id) {
		buffer = append(buffer, labels.Label{Name: m.pairs[pair].name, Value: m.pairs[pair].value})
	}
	return buffer
}

func (m *memtable) listNames() []string {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return slices.Collect(maps.Keys(m.pairsByName))
}

func (m *memtable) listPairs(name string) (int, func(int) uint32) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	pairs := m.pairsByName[name]
	return len(pairs), func(index int) uint32 { return pairs[index] }
}

func (m *memtable) findPair(name, value string) (uint32, bool) {
	var buffer [128]byte
	encoding := serieskey.AppendLabel(buffer[:0], name, value)
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	pair, found := m.pairByEncoding[string(encoding)]
	return pair, found
}

func (m *memtable) getPairValue(pair uint32) string {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.pairs[pair].value
}

// getPostings returns a copy, because the writer extends the last run in place.
func (m *memtable) getPostings(pair uint32) runs.List {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return slices.Clone(m.pairs[pair].postings)
}

func (m *memtable) visitSeries(visit func(*seriesRecord)) {
	var record seriesRecord
	for index, row := range m.rows {
		id := m.firstID + SeriesID(index)
		record = seriesRecord{id: id, hash: m.hashes[index], producer: m.producers[index], metric: row.metric, pairs: m.getRowPairs(id)}
		visit(&record)
	}
}
