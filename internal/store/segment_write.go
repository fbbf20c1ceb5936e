package store

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"panedb/internal/serieskey"
	"panedb/internal/store/mapped"
	"panedb/internal/store/runs"
	"panedb/internal/wire"
)

// segmentBuilder merges index parts into the sections of one segment.
type segmentBuilder struct {
	segment
	// newPairs[i] maps the pairs of part i to those of the segment.
	newPairs [][]uint32
}

// writeSegment writes the series of parts, which ascend by ID, except those in
// dropped. It returns nil if no series remains.
func writeSegment(directory string, parts []indexPart, dropped runs.List) (*segment, error) {
	builder := &segmentBuilder{newPairs: make([][]uint32, len(parts))}
	builder.mergePairs(parts, dropped)
	builder.mergeRows(parts, dropped)
	if len(builder.hashes) == 0 {
		return nil, nil
	}
	if size := max(len(builder.values), len(builder.labelData), len(builder.postings)); size > math.MaxUint32 {
		return nil, fmt.Errorf("an index section of %d elements exceeds the format's limit", size)
	}
	builder.buildRanks()

	writer, err := createFile(directory, "index", segmentFormat)
	if err != nil {
		return nil, err
	}
	var names wire.Encoder
	names.Texts(builder.names)
	for _, section := range [segmentSectionCount][]byte{
		segmentIDRuns:       mapped.AsBytes(builder.idRuns),
		segmentIDs:          mapped.AsBytes(builder.ids),
		segmentRanks:        mapped.AsBytes(builder.ranks),
		segmentHashes:       mapped.AsBytes(builder.hashes),
		segmentHashSlots:    mapped.AsBytes(buildHashTable(builder.hashes, len(builder.hashes)).slots),
		segmentProducers:    mapped.AsBytes(builder.producers),
		segmentMetrics:      mapped.AsBytes(builder.metrics),
		segmentLabelOffsets: mapped.AsBytes(builder.labelOffsets),
		segmentLabels:       builder.labelData,
		segmentNames:        names.Bytes,
		segmentNameStarts:   mapped.AsBytes(builder.nameStarts),
		segmentPairs:        mapped.AsBytes(builder.pairs),
		segmentValues:       builder.values,
		segmentPostings:     mapped.AsBytes(builder.postings),
	} {
		writer.EndSection(section)
	}
	file, err := writer.Finish()
	return loadFile(loadSegment, file, err)
}

// sourcePair is a pair of one of the merged parts.
type sourcePair struct {
	value      string
	part, pair uint32
}

// mergePairs builds the names, values and postings, and newPairs.
func (b *segmentBuilder) mergePairs(parts []indexPart, dropped runs.List) {
	var names []string
	for partIndex, part := range parts {
		pairCount := 0
		for _, name := range part.listNames() {
			count, _ := part.listPairs(name)
			names, pairCount = append(names, name), pairCount+count
		}
		b.newPairs[partIndex] = make([]uint32, pairCount)
	}
	slices.Sort(names)
	var sources []sourcePair
	for _, name := range slices.Compact(names) {
		sources = sources[:0]
		for partIndex, part := range parts {
			count, getPair := part.listPairs(name)
			for index := range count {
				sources = append(sources, sourcePair{part.getPairValue(getPair(index)), uint32(partIndex), getPair(index)})
			}
		}
		slices.SortFunc(sources, func(a, b sourcePair) int { return cmp.Or(cmp.Compare(a.value, b.value), cmp.Compare(a.part, b.part)) })
		firstPair := len(b.pairs)
		if b.addPairs(parts, sources, dropped); len(b.pairs) > firstPair {
			b.names, b.nameStarts = append(b.names, name), append(b.nameStarts, uint32(firstPair))
		}
	}
	b.nameStarts = append(b.nameStarts, uint32(len(b.pairs)))
	b.pairs = append(b.pairs, pairEntry{valueStart: uint32(len(b.values)), postingsStart: uint32(len(b.postings))})
}

// addPairs adds one pair for each distinct value of sources that still has a series.
func (b *segmentBuilder) addPairs(parts []indexPart, sources []sourcePair, dropped runs.List) {
	var postings runs.List
	for index, source := range sources {
		b.newPairs[source.part][source.pair] = uint32(len(b.pairs))
		for _, run := range parts[source.part].getPostings(source.pair) {
			postings = postings.AppendRun(run)
		}
		if index+1 < len(sources) && sources[index+1].value == source.value {
			continue
		}
		if len(dropped) > 0 {
			postings = runs.Subtract(postings, dropped)
		}
		if len(postings) > 0 {
			b.pairs = append(b.pairs, pairEntry{uint32(len(b.names)), uint32(len(b.values)), uint32(len(b.postings))})
			b.values, b.postings = append(b.values, source.value...), append(b.postings, postings...)
		}
		postings = postings[:0]
	}
}

// mergeRows builds the sections that have one element for each series.
func (b *segmentBuilder) mergeRows(parts []indexPart, dropped runs.List) {
	rowCount := 0
	for _, part := range parts {
		rowCount += runs.Subtract(runs.FromRange(part.getRange().Start, part.getRange().End), dropped).Count()
	}
	b.hashes, b.producers = make([]serieskey.Hash, 0, rowCount), make([]ProducerID, 0, rowCount)
	b.metrics, b.labelOffsets = make([]uint32, 0, rowCount), make([]uint32, 1, rowCount+1)
	b.labelData = make([]byte, 0, 16*rowCount)
	for partIndex, part := range parts {
		newPairs := b.newPairs[partIndex]
		part.visitSeries(func(record *seriesRecord) {
			if dropped.Contains(record.id) {
				return
			}
			// Each field is appended to by itself, which the compiler does in place,
			// with no write barrier.
			var previous uint32
			for _, pair := range record.pairs {
				if difference := newPairs[pair] - previous; difference < 0x80 {
					b.labelData = append(b.labelData, byte(difference))
				} else {
					b.labelData = binary.AppendUvarint(b.labelData, uint64(difference))
				}
				previous = newPairs[pair]
			}
			b.labelOffsets = append(b.labelOffsets, uint32(len(b.labelData)))
			b.hashes = append(b.hashes, record.hash)
			b.producers = append(b.producers, record.producer)
			b.metrics = append(b.metrics, record.metric)
			b.idRuns = b.idRuns.AppendID(record.id)
		})
	}
}

// buildRanks builds the mappings between IDs and rows if the IDs have gaps.
func (b *segmentBuilder) buildRanks() {
	if len(b.idRuns) == 1 {
		return
	}
	b.ids = b.idRuns.Expand()
	b.ranks = make([]rankEntry, (b.ids[len(b.ids)-1]-b.ids[0])/64+1)
	for row, id := range b.ids {
		entry := &b.ranks[(id-b.ids[0])/64]
		if entry.present == 0 {
			entry.firstRow = uint64(row)
		}
		entry.present |= 1 << ((id - b.ids[0]) % 64)
	}
}
