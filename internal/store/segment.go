package store

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sort"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/serieskey"
	"panedb/internal/store/mapped"
	"panedb/internal/store/runs"
	"panedb/internal/wire"
)

// The sections of a segment file. A row is a series, in ID order. Pairs are
// sorted by name, then value. Each offsets section has one extra final element.
const (
	segmentIDRuns       = iota // []runs.Run: the IDs of the rows
	segmentIDs                 // []uint32 by row; empty if the IDs are one run
	segmentRanks               // []rankEntry by (ID - first ID) / 64; empty if the IDs are one run
	segmentHashes              // []serieskey.Hash by row
	segmentHashSlots           // []uint32: a hashTable
	segmentProducers           // []uint64 by row
	segmentMetrics             // []uint32 by row
	segmentLabelOffsets        // []uint32 by row, into segmentLabels
	segmentLabels              // for each row, its pairs as uvarint differences
	segmentNames               // wire texts: the sorted label names
	segmentNameStarts          // []uint32 by name: its first pair
	segmentPairs               // []pairEntry by pair
	segmentValues              // the bytes of the label values
	segmentPostings            // []runs.Run
	segmentSectionCount
)

var segmentFormat = mapped.Format{Magic: "PANEIDX", Version: 1, SectionCount: segmentSectionCount}

// rankEntry has a bit for each of 64 IDs, and the row of the first set bit.
type rankEntry struct{ present, firstRow uint64 }

// pairEntry holds the start offsets of a pair. The next entry holds the ends.
type pairEntry struct{ name, valueStart, postingsStart uint32 }

// segment is an immutable indexPart in a mapped file.
type segment struct {
	storedFile
	hashIndex
	endID SeriesID

	idRuns       runs.List
	ranks        []rankEntry
	producers    []ProducerID
	metrics      []uint32
	labelOffsets []uint32
	labelData    []byte
	names        []string
	nameStarts   []uint32
	pairs        []pairEntry
	values       []byte
	postings     []runs.Run
}

func loadSegment(file *mapped.File) (*segment, error) {
	if err := file.VerifyAll(); err != nil {
		return nil, err
	}
	g := &segment{
		idRuns:       mapped.Section[runs.Run](file, segmentIDRuns),
		hashIndex:    hashIndex{ids: mapped.Section[SeriesID](file, segmentIDs), hashes: mapped.Section[serieskey.Hash](file, segmentHashes)},
		ranks:        mapped.Section[rankEntry](file, segmentRanks),
		producers:    mapped.Section[ProducerID](file, segmentProducers),
		metrics:      mapped.Section[uint32](file, segmentMetrics),
		labelOffsets: mapped.Section[uint32](file, segmentLabelOffsets),
		labelData:    mapped.Section[byte](file, segmentLabels),
		names:        wire.NewDecoder(mapped.Section[byte](file, segmentNames)).Texts(),
		nameStarts:   mapped.Section[uint32](file, segmentNameStarts),
		pairs:        mapped.Section[pairEntry](file, segmentPairs),
		values:       mapped.Section[byte](file, segmentValues),
		postings:     mapped.Section[runs.Run](file, segmentPostings),
	}
	if len(g.idRuns) == 0 || g.idRuns.Count() != len(g.hashes) || len(g.nameStarts) != len(g.names)+1 {
		return nil, file.Errorf("the sections disagree in length")
	}
	g.firstID, g.endID = g.idRuns[0].Start, g.idRuns[len(g.idRuns)-1].End
	g.table = newHashTable(mapped.Section[uint32](file, segmentHashSlots), len(g.hashes))
	g.setFile(file)
	return g, nil
}

func (g *segment) findRow(id SeriesID) (row int, found bool) {
	offset := id - g.firstID
	if offset >= g.endID-g.firstID {
		return 0, false
	}
	if g.ranks == nil {
		return int(offset), true
	}
	entry, bit := g.ranks[offset/64], uint64(1)<<(offset%64)
	return int(entry.firstRow) + bits.OnesCount64(entry.present&(bit-1)), entry.present&bit != 0
}

func (g *segment) getRange() runs.Run { return runs.Run{Start: g.firstID, End: g.endID} }

func (g *segment) findMetric(id SeriesID) (uint32, bool) {
	if row, found := g.findRow(id); found {
		return g.metrics[row], true
	}
	return 0, false
}

func (g *segment) findProducer(id SeriesID) ProducerID {
	if row, found := g.findRow(id); found {
		return g.producers[row]
	}
	return 0
}

func (g *segment) getDenseProducers() ([]ProducerID, SeriesID) {
	if g.ranks != nil {
		return nil, 0
	}
	return g.producers, g.firstID
}

func (g *segment) getLabelData(id SeriesID) []byte {
	if row, found := g.findRow(id); found {
		return g.labelData[g.labelOffsets[row]:g.labelOffsets[row+1]]
	}
	return nil
}

// readPair returns the pair that follows previous in the label data of a row.
func readPair(data []byte, previous uint32) (pair uint32, rest []byte) {
	if data[0] < 0x80 {
		return previous + uint32(data[0]), data[1:]
	}
	difference, size := binary.Uvarint(data)
	return previous + uint32(difference), data[size:]
}

func (g *segment) findLabelValue(id SeriesID, name string) string {
	for pair, data := uint32(0), g.getLabelData(id); len(data) > 0; {
		if pair, data = readPair(data, pair); g.names[g.pairs[pair].name] == name {
			return g.getPairValue(pair)
		}
	}
	return ""
}

func (g *segment) appendLabels(buffer []labels.Label, id SeriesID) []labels.Label {
	for pair, data := uint32(0), g.getLabelData(id); len(data) > 0; {
		pair, data = readPair(data, pair)
		buffer = append(buffer, labels.Label{Name: g.names[g.pairs[pair].name], Value: g.getPairValue(pair)})
	}
	return buffer
}

func (g *segment) listNames() []string { return g.names }

func (g *segment) findNamePairs(name string) (first uint32, count int) {
	if index, found := slices.BinarySearch(g.names, name); found {
		return g.nameStarts[index], int(g.nameStarts[index+1] - g.nameStarts[index])
	}
	return 0, 0
}

func (g *segment) listPairs(name string) (int, func(int) uint32) {
	first, count := g.findNamePairs(name)
	return count, func(index int) uint32 { return first + uint32(index) }
}

func (g *segment) findPair(name, value string) (uint32, bool) {
	first, count := g.findNamePairs(name)
	index := sort.Search(count, func(index int) bool { return g.getPairValue(first+uint32(index)) >= value })
	return first + uint32(index), index < count && g.getPairValue(first+uint32(index)) == value
}

func (g *segment) getPairValue(pair uint32) string {
	return wire.BorrowString(g.values[g.pairs[pair].valueStart:g.pairs[pair+1].valueStart])
}

func (g *segment) getPostings(pair uint32) runs.List {
	return g.postings[g.pairs[pair].postingsStart:g.pairs[pair+1].postingsStart]
}

func (g *segment) visitSeries(visit func(*seriesRecord)) {
	var record seriesRecord
	for row, hash := range g.hashes {
		record = seriesRecord{id: g.getID(row), hash: hash, producer: g.producers[row], metric: g.metrics[row], pairs: record.pairs[:0]}
		record.pairs = g.appendPairs(record.pairs, record.id)
		visit(&record)
	}
}
