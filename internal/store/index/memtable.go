package index

import (
	"bytes"
	"slices"
	"sync"
	"unsafe"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"panedb/internal/serieskey"
	"panedb/internal/sliceutil"
	"panedb/internal/store/runs"
	"panedb/internal/tenant"
	"panedb/internal/wire"
)

// Memtable indexes series with consecutive IDs in memory. One goroutine adds them, and
// readers hold the lock for one call at a time. Only its label names hold pointers, so
// the garbage collector has no work for a series or a label value.
type Memtable struct {
	mutex sync.RWMutex
	index hashIndex
	rows  []memtableRow
	// rowPairs holds the pairs of all rows, in row order.
	rowPairs []uint32
	pairs    []memtablePair
	// text holds each pair as it is encoded in a series key. Its bytes never change.
	text       []byte
	pairByHash map[xxh3.Uint128]uint32
	// closedRuns holds all but the last run of each pair's postings.
	closedRuns  []linkedRun
	names       []string
	pairsByName [][]uint32
	nameIndexes map[string]uint32

	// matchedLabels is the writer's scratch space.
	matchedLabels []matchedLabel
}

type memtableRow struct {
	producer         uint64
	metric, pairsEnd uint32
}

type memtablePair struct {
	// The encoding is text[start:end], and the value text[valueStart:end].
	start, valueStart, end, name uint32
	valueHash                    uint64
	lastRun                      linkedRun
	runCount                     uint32
}

// linkedRun is the rows [start, end), and the index in closedRuns of the run before it, if there is one.
type linkedRun struct{ start, end, previous uint32 }

// matchedLabel is one label of a key. pair is NoPair unless the previous series has it.
type matchedLabel struct {
	pair uint32
	size int
}

// NewMemtable returns an empty Memtable whose first series gets firstID.
func NewMemtable(firstID uint64) *Memtable {
	m := &Memtable{pairByHash: map[xxh3.Uint128]uint32{}, nameIndexes: map[string]uint32{}}
	m.index.bounds, m.index.table = runs.Run{Start: firstID, End: firstID}, newHashTable(0, 0)
	return m
}

// GetFirstID returns the ID of the first series.
func (m *Memtable) GetFirstID() uint64 { return m.index.bounds.Start }

// GetSize returns the bytes in use. Only the writer may call it.
func (m *Memtable) GetSize() int {
	const mapBytesPerPair, bytesPerName = 48, 160
	return getCapacityBytes(m.index.hashes.Unverified) + getCapacityBytes(m.index.table.slots.Unverified) + getCapacityBytes(m.rows) +
		getCapacityBytes(m.rowPairs) + getCapacityBytes(m.pairs) + cap(m.text) + getCapacityBytes(m.closedRuns) +
		mapBytesPerPair*len(m.pairs) + bytesPerName*len(m.names)
}

func getCapacityBytes[T any](elements []T) int {
	return cap(elements) * int(unsafe.Sizeof(elements[0]))
}

// matchLabels splits key into m.matchedLabels, and returns false if it is malformed.
// Consecutive series share most of their labels, which are compared and not parsed.
func (m *Memtable) matchLabels(key []byte) bool {
	previousPairs, matches := m.getRowPairs(m.index.bounds.End-1), m.matchedLabels[:0]
	for len(key) > 0 {
		if len(previousPairs) > 0 {
			pair := &m.pairs[previousPairs[0]]
			if rest, found := bytes.CutPrefix(key, m.text[pair.start:pair.end]); found {
				matches, key, previousPairs = append(matches, matchedLabel{previousPairs[0], len(key) - len(rest)}), rest, previousPairs[1:]
				continue
			}
		}
		name, _, rest, ok := serieskey.Next(key)
		if !ok {
			return false
		}
		for len(previousPairs) > 0 && m.names[m.pairs[previousPairs[0]].name] <= string(name) {
			previousPairs = previousPairs[1:]
		}
		matches, key = append(matches, matchedLabel{NoPair, len(key) - len(rest)}), rest
	}
	m.matchedLabels = matches
	return true
}

// AddSeries adds a series under the next ID, unless it has one with hash that is not in
// retired. isValid is false if key is malformed.
func (m *Memtable) AddSeries(key []byte, hash serieskey.Hash, retired runs.List) (id uint64, isValid bool) {
	if id, _, found := m.index.FindHash(hash, retired); found {
		return id, true
	}
	if !m.matchLabels(key) {
		return 0, false
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	id = m.index.bounds.End
	row, rowIndex := memtableRow{}, uint32(len(m.rows))
	m.rowPairs = sliceutil.Reserve(m.rowPairs, len(m.matchedLabels))
	for _, label := range m.matchedLabels {
		if label.pair == NoPair {
			label.pair = m.internPair(key[:label.size], rowIndex)
		}
		pair := &m.pairs[label.pair]
		if pair.lastRun.end != rowIndex {
			m.closedRuns = append(sliceutil.Reserve(m.closedRuns, 1), pair.lastRun)
			pair.lastRun.start, pair.lastRun.previous = rowIndex, uint32(len(m.closedRuns)-1)
			pair.runCount++
		}
		pair.lastRun.end = rowIndex + 1
		switch m.names[pair.name] {
		case model.MetricNameLabel:
			row.metric = uint32(pair.valueHash)
		case model.InstanceLabel:
			row.producer += combineProducer(0, pair.valueHash)
		case model.JobLabel:
			row.producer += combineProducer(pair.valueHash, 0)
		case tenant.Label:
			row.metric += uint32(mixTenantHash(pair.valueHash))
			row.producer += mixTenantHash(pair.valueHash)
		}
		m.rowPairs = append(m.rowPairs, label.pair)
		key = key[label.size:]
	}
	row.pairsEnd = uint32(len(m.rowPairs))
	m.rows = append(sliceutil.Reserve(m.rows, 1), row)
	m.addHash(hash)
	return id, true
}

func (m *Memtable) addHash(hash serieskey.Hash) {
	x := &m.index
	if count := x.hashes.Len(); 2*(count+1) > x.table.slots.Len() {
		capacity := max(2*count, 16)
		x.table = newHashTable(capacity, 2*capacity)
		for row, stored := range x.hashes.Unverified {
			x.table.insert(row, stored.removeTag(x.bounds.Start+uint64(row)))
		}
	}
	x.table.insert(x.hashes.Len(), hash)
	x.hashes.Unverified = append(sliceutil.Reserve(x.hashes.Unverified, 1), tagHash(hash, x.bounds.End))
	x.bounds.End++
}

// findEncodedPair returns the pair with an encoding, or else its free key in pairByHash. It compares the bytes, since a
// client may be able to choose the hash, and must not get the label of another tenant. The caller is the writer or holds the lock.
func (m *Memtable) findEncodedPair(encoding []byte) (pair uint32, hash xxh3.Uint128, found bool) {
	for hash = xxh3.Hash128(encoding); ; hash.Lo++ {
		if pair, found = m.pairByHash[hash]; !found || bytes.Equal(m.text[m.pairs[pair].start:m.pairs[pair].end], encoding) {
			return pair, hash, found
		}
	}
}

// internPair returns the pair with an encoding. A new one starts its postings at rowIndex.
func (m *Memtable) internPair(encoding []byte, rowIndex uint32) uint32 {
	existing, hash, found := m.findEncodedPair(encoding)
	if found {
		return existing
	}
	name, value, _, _ := serieskey.Next(encoding)
	nameIndex, found := m.nameIndexes[string(name)]
	if !found {
		nameIndex, m.names, m.pairsByName = uint32(len(m.names)), append(m.names, string(name)), append(m.pairsByName, nil)
		m.nameIndexes[m.names[nameIndex]] = nameIndex
	}
	pair, start, end := uint32(len(m.pairs)), uint32(len(m.text)), uint32(len(m.text)+len(encoding))
	m.text = append(sliceutil.Reserve(m.text, len(encoding)), encoding...)
	m.pairs = append(sliceutil.Reserve(m.pairs, 1), memtablePair{
		start: start, valueStart: end - uint32(len(value)), end: end, name: nameIndex,
		valueHash: xxh3.Hash(value), lastRun: linkedRun{start: rowIndex, end: rowIndex}, runCount: 1,
	})
	m.pairByHash[hash], m.pairsByName[nameIndex] = pair, append(m.pairsByName[nameIndex], pair)
	return pair
}

// getRowPairs returns the pairs of a series, or nil. The caller is the writer or holds the lock.
func (m *Memtable) getRowPairs(id uint64) []uint32 {
	row, found := m.index.findRow(id)
	if !found {
		return nil
	}
	var start uint32
	if row > 0 {
		start = m.rows[row-1].pairsEnd
	}
	return m.rowPairs[start:m.rows[row].pairsEnd]
}

func (m *Memtable) getValue(pair uint32) string {
	return wire.BorrowString(m.text[m.pairs[pair].valueStart:m.pairs[pair].end])
}

// readSeries and getHash take no lock: WriteSegment reads only a Memtable that has stopped growing.
func (m *Memtable) readSeries(rows *PairRows, ids []uint64) { readMemtableRows(m, rows, ids) }

func readMemtableRows[ID uint64 | Location](m *Memtable, rows *PairRows, ids []ID) {
	rows.reset()
	for _, id := range ids {
		rows.Pairs = append(rows.Pairs, m.getRowPairs(uint64(id))...)
		rows.finishRow()
	}
}

func (m *Memtable) getHash(id uint64) serieskey.Hash { return m.index.getHash(id) }

// Resolve completes the pending lookups of the series that it holds.
func (m *Memtable) Resolve(lookup *Lookup) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	m.index.Resolve(lookup)
}

// GetRange implements Part.
func (m *Memtable) GetRange() runs.Run {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.index.bounds
}

// Contains implements Part.
func (m *Memtable) Contains(id uint64) bool { return id >= m.GetFirstID() && id < m.GetRange().End }

// FilterSeries implements Part.
func (m *Memtable) FilterSeries(candidates runs.List) runs.List {
	return runs.Intersect(candidates, runs.FromRange(m.GetFirstID(), m.GetRange().End))
}

// FindMetric implements Part.
func (m *Memtable) FindMetric(id uint64) (uint32, bool) {
	var metrics [1]uint32
	count := m.FindMetrics([]uint64{id}, metrics[:])
	return metrics[0], count > 0
}

// FindMetrics implements Part.
func (m *Memtable) FindMetrics(ids []uint64, metrics []uint32) int {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	rows := findRows(&m.index.idSet, ids, metrics)
	for index, row := range rows {
		metrics[index] = m.rows[row].metric
	}
	return len(rows)
}

// FindProducers implements Part.
func (m *Memtable) FindProducers(ids []uint64, producers []uint64) int {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	rows := findRows(&m.index.idSet, ids, producers)
	for index, row := range rows {
		producers[index] = m.rows[row].producer
	}
	return len(rows)
}

// AppendLabels implements Part.
func (m *Memtable) AppendLabels(buffer []labels.Label, id uint64) []labels.Label {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	for _, pair := range m.getRowPairs(id) {
		buffer = append(buffer, labels.Label{Name: m.names[m.pairs[pair].name], Value: m.getValue(pair)})
	}
	return buffer
}

// FindLabelValue implements Part.
func (m *Memtable) FindLabelValue(id uint64, name string) string {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	for _, pair := range m.getRowPairs(id) {
		if m.names[m.pairs[pair].name] == name {
			return m.getValue(pair)
		}
	}
	return ""
}

// LocateLabels implements Part. The Location of a series is its ID.
func (m *Memtable) LocateLabels(locations []Location, ids []uint64) []Location {
	bounds := m.GetRange()
	for ; len(ids) > 0 && ids[0] >= bounds.Start && ids[0] < bounds.End; ids = ids[1:] {
		locations = append(locations, Location(ids[0]))
	}
	return locations
}

// ReadPairs implements Part.
func (m *Memtable) ReadPairs(name string, locations []Location, pairs []uint32) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	nameIndex, found := m.nameIndexes[name]
	position := 0 // of the label in the previous series
	for index, location := range locations {
		row := m.getRowPairs(uint64(location))
		if uint(position) >= uint(len(row)) || m.pairs[row[position]].name != nameIndex {
			position = slices.IndexFunc(row, func(pair uint32) bool { return m.pairs[pair].name == nameIndex })
		}
		pairs[index] = NoPair
		if found && position >= 0 {
			pairs[index] = row[position]
		}
	}
}

// ListNames implements Source.
func (m *Memtable) ListNames() []string {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return slices.Clip(m.names)
}

// ListPairs implements Source.
func (m *Memtable) ListPairs(name string) (int, func(int) uint32) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	var pairs []uint32
	if index, found := m.nameIndexes[name]; found {
		pairs = m.pairsByName[index]
	}
	return len(pairs), func(index int) uint32 { return pairs[index] }
}

func (m *Memtable) findPair(name, value string) (uint32, bool) {
	var buffer [128]byte
	encoding := serieskey.AppendLabel(buffer[:0], name, value)
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	pair, _, found := m.findEncodedPair(encoding)
	return pair, found
}

// GetPairValue implements Source.
func (m *Memtable) GetPairValue(pair uint32) string {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.getValue(pair)
}

// GetPostings implements Source.
func (m *Memtable) GetPostings(pair uint32) runs.List { return m.getPostingsFrom(pair, 0) }

// getPostingsFrom returns the runs of a pair that end after firstID.
func (m *Memtable) getPostingsFrom(pair uint32, firstID uint64) runs.List {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	runCount, baseID := int(m.pairs[pair].runCount), m.GetFirstID()
	list := make(runs.List, 0, m.estimateRunCount(pair, firstID))
	for link := m.pairs[pair].lastRun; baseID+uint64(link.end) > firstID; link = m.closedRuns[link.previous] {
		list = append(list, runs.Run{Start: baseID + uint64(link.start), End: baseID + uint64(link.end)})
		if len(list) == runCount {
			break
		}
	}
	slices.Reverse(list)
	return list
}

// estimateRunCount returns the likely length of getPostingsFrom. The caller holds the lock.
func (m *Memtable) estimateRunCount(pair uint32, firstID uint64) int {
	return int(m.pairs[pair].runCount) * min(max(int(m.index.bounds.End)-int(firstID), 0), len(m.rows)) / len(m.rows)
}

func (m *Memtable) estimateIntersectionCost(candidates candidateSize, pair uint32) int {
	// Each link is a cache miss, which the next one waits for.
	const linkCost = 4 * postingsBytesPerRow
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return linkCost * m.estimateRunCount(pair, candidates.firstID)
}

func (m *Memtable) getPostingsSize(pair uint32) int {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return 4 * int(m.pairs[pair].runCount)
}

// IntersectPostings implements Part.
func (m *Memtable) IntersectPostings(candidates runs.List, pair uint32) runs.List {
	if len(candidates) == 0 {
		return nil
	}
	return runs.Intersect(candidates, m.getPostingsFrom(pair, candidates[0].Start))
}

// SamplePostings implements Part.
func (m *Memtable) SamplePostings(candidates runs.List, pair uint32) runs.List {
	return m.IntersectPostings(candidates, pair)
}

// ReadRows implements Part.
func (m *Memtable) ReadRows(rows *PairRows, locations []Location) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	readMemtableRows(m, rows, locations)
}

// GetPairName implements Part.
func (m *Memtable) GetPairName(pair uint32) string {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.names[m.pairs[pair].name]
}

// Map implements Part.
func (m *Memtable) Map() {}

// PrefetchValues implements Part.
func (m *Memtable) PrefetchValues([]uint32) {}

func (m *Memtable) countSearchedPairs(string) int { return 0 }
