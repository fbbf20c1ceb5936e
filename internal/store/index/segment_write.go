package index

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/zeebo/xxh3"

	"panedb/internal/sliceutil"
	"panedb/internal/store/mapped"
	"panedb/internal/store/runs"
	"panedb/internal/tenant"
	"panedb/internal/wire"
)

// Input is some series of a Source. The inputs of one segment share no series.
type Input struct {
	Source Source
	IDs    runs.List
}

// WriteBytesPerSeries estimates the memory of WriteSegment. Label values go straight to the file.
const WriteBytesPerSeries = 64

// segmentBuilder holds the sections of a new segment, except its values.
type segmentBuilder struct {
	segmentHeader
	nameTable
	ids    idSet
	inputs []Input
	writer *mapped.Writer
	// newPairs[i] maps the pairs of input i to those of the segment.
	newPairs [][]uint32
	pairs    []pairEntry
	// pairNames and valueHashes are parallel to pairs.
	pairNames   []uint32
	valueHashes []uint64
	valuesSize  int
	postings    []byte

	schemas []schema
	fields  []field
	// maxPairs is parallel to fields, and recordCounts to schemas.
	maxPairs, recordCounts []uint32
	// rowSchemas and rowProducers are indexes into schemas and producers.
	rowSchemas, rowProducers []uint32
	producers                []uint64
}

// WriteSegment writes the sections of a file in Format or FormatV2 with the series of inputs, of which
// there is at least one.
func WriteSegment(writer *mapped.Writer, inputs []Input, tier Tier) error {
	b := &segmentBuilder{writer: writer, inputs: slices.DeleteFunc(slices.Clone(inputs), func(input Input) bool { return len(input.IDs) == 0 })}
	var lists []runs.List
	for _, input := range b.inputs {
		lists = append(lists, input.IDs)
	}
	ids := runs.Unite(lists)
	b.ids = newIDSet(ids, writer.GetFormat() == Format)
	b.segmentHeader = segmentHeader{Tier: tier, legacyIDBounds: b.ids.bounds.ToNarrow(), rowCount: uint32(ids.Count())}
	b.mergePairs()
	b.findSchemas()
	labelBits, locations, rowProducers := b.packRows()
	if size := max(b.valuesSize, len(b.postings)); size > math.MaxUint32 || b.locationWidth > 56 {
		return fmt.Errorf("an index segment of %d series, with a section of %d bytes, exceeds the format's limits", b.rowCount, size)
	}
	hashes, table := b.buildHashes(ids)
	var names wire.Encoder
	names.Texts(b.names)
	writer.EndSections([][]byte{
		sectionValues:         nil, // mergePairs has written them.
		sectionPostings:       b.postings,
		sectionPairs:          mapped.AsBytes(b.pairs),
		sectionLabels:         labelBits,
		sectionLocations:      locations,
		sectionRowProducers:   rowProducers,
		sectionHashes:         mapped.AsBytes(hashes),
		sectionHashSlots:      mapped.AsBytes(table.slots.Unverified),
		sectionIDGroups:       mapped.AsBytes(b.ids.groups.Unverified),
		sectionIDWords:        mapped.AsBytes(b.ids.words.Unverified),
		sectionProducers:      mapped.AsBytes(b.producers),
		sectionSchemas:        mapped.AsBytes(b.schemas),
		sectionFields:         mapped.AsBytes(b.fields),
		sectionNames:          names.Bytes,
		sectionNameStarts:     mapped.AsBytes(b.starts),
		sectionHeader:         mapped.AsBytes([]segmentHeader{b.segmentHeader}),
		sectionIDBounds:       mapped.AsBytes([]runs.Run{b.ids.bounds}),
		sectionIDGroupNumbers: mapped.AsBytes(b.ids.groupNumbers.Unverified),
	})
	return nil
}

// inputPair is a pair of one of the inputs.
type inputPair struct {
	value       string
	input, pair uint32
}

// mergePairs builds the names, values and postings, and newPairs.
func (b *segmentBuilder) mergePairs() {
	var names []string
	for _, input := range b.inputs {
		pairCount := 0
		for _, name := range input.Source.ListNames() {
			count, _ := input.Source.ListPairs(name)
			names, pairCount = append(names, name), pairCount+count
		}
		b.newPairs = append(b.newPairs, make([]uint32, pairCount))
	}
	slices.Sort(names)
	var sorted []inputPair
	for _, name := range slices.Compact(names) {
		sorted = sorted[:0]
		for inputIndex, input := range b.inputs {
			count, getPair := input.Source.ListPairs(name)
			for index := range count {
				sorted = append(sorted, inputPair{input.Source.GetPairValue(getPair(index)), uint32(inputIndex), getPair(index)})
			}
		}
		slices.SortFunc(sorted, func(a, b inputPair) int { return strings.Compare(a.value, b.value) })
		firstPair := len(b.pairs)
		b.addPairs(sorted)
		if len(b.pairs) > firstPair {
			b.names, b.starts = append(b.names, name), append(b.starts, uint32(firstPair))
		}
	}
	b.starts = append(b.starts, uint32(len(b.pairs)))
	b.pairs = append(b.pairs, pairEntry{uint32(b.valuesSize), uint32(len(b.postings))})
}

// addPairs adds one pair for each distinct value of sorted that still has a series.
func (b *segmentBuilder) addPairs(sorted []inputPair) {
	var lists []runs.List
	for index, pair := range sorted {
		input := b.inputs[pair.input]
		b.newPairs[pair.input][pair.pair] = uint32(len(b.pairs))
		lists = append(lists, runs.Intersect(input.Source.GetPostings(pair.pair), input.IDs))
		if index+1 < len(sorted) && sorted[index+1].value == pair.value {
			continue
		}
		if postings := runs.Unite(lists); len(postings) > 0 {
			b.pairs = append(b.pairs, pairEntry{uint32(b.valuesSize), uint32(len(b.postings))})
			b.pairNames, b.valueHashes = append(b.pairNames, uint32(len(b.names))), append(b.valueHashes, xxh3.HashString(pair.value))
			b.postings, b.valuesSize = postings.AppendEncoded(sliceutil.Reserve(b.postings, 4*len(postings))), b.valuesSize+len(pair.value)
			b.writer.AppendString(pair.value)
		}
		lists = lists[:0]
	}
}

// visitRows calls visit with the new row and pairs of each series, input by input.
func (b *segmentBuilder) visitRows(visit func(row int, pairs []uint32)) {
	const batchLength = 256
	var rows PairRows
	for inputIndex, input := range b.inputs {
		newPairs := b.newPairs[inputIndex]
		for ids := range input.IDs.IterateBatches(batchLength) {
			input.Source.readSeries(&rows, ids)
			for index, pair := range rows.Pairs {
				rows.Pairs[index] = newPairs[pair]
			}
			var start int32
			for index, end := range rows.Ends {
				row, _ := b.ids.findRow(ids[index])
				visit(row, rows.Pairs[start:end])
				start = end
			}
		}
	}
}

// findSchemas assigns a schema and a producer to each row, and finds the range of each field.
func (b *segmentBuilder) findSchemas() {
	metricName, _, _ := b.findPairs(model.MetricNameLabel)
	jobName, _, _ := b.findPairs(model.JobLabel)
	instanceName, _, _ := b.findPairs(model.InstanceLabel)
	tenantName, _, _ := b.findPairs(tenant.Label)
	b.rowSchemas, b.rowProducers = make([]uint32, b.rowCount), make([]uint32, b.rowCount)
	schemaByKey, indexByProducer := map[string]uint32{}, map[uint64]uint32{}
	var key, previousKey []byte
	var schemaIndex, producerIndex uint32
	b.visitRows(func(row int, pairs []uint32) {
		var metricHash, jobHash, instanceHash, tenantHash uint64
		key, previousKey = previousKey[:0], key
		for _, pair := range pairs {
			switch int(b.pairNames[pair]) {
			case metricName:
				metricHash = b.valueHashes[pair]
			case jobName:
				jobHash = b.valueHashes[pair]
			case instanceName:
				instanceHash = b.valueHashes[pair]
			case tenantName:
				tenantHash = mixTenantHash(b.valueHashes[pair])
				metricHash += tenantHash
			}
			key = binary.LittleEndian.AppendUint32(key, b.pairNames[pair])
		}
		key = binary.LittleEndian.AppendUint64(key, metricHash)
		if string(key) != string(previousKey) {
			var found bool
			schemaIndex, found = schemaByKey[string(key)]
			if !found {
				schemaIndex = b.addSchema(uint32(metricHash), pairs)
				schemaByKey[string(key)] = schemaIndex
			}
		}
		if producer := combineProducer(jobHash, instanceHash) + tenantHash; len(b.producers) == 0 || b.producers[producerIndex] != producer {
			var found bool
			producerIndex, found = indexByProducer[producer]
			if !found {
				producerIndex, b.producers = uint32(len(b.producers)), append(b.producers, producer)
				indexByProducer[producer] = producerIndex
			}
		}
		b.rowSchemas[row], b.rowProducers[row] = schemaIndex, producerIndex
		b.recordCounts[schemaIndex]++
		start := b.schemas[schemaIndex].fieldsStart
		fields, maxPairs := b.fields[start:], b.maxPairs[start:]
		for index, pair := range pairs {
			fields[index].minPair, maxPairs[index] = min(fields[index].minPair, pair), max(maxPairs[index], pair)
		}
	})
}

func (b *segmentBuilder) addSchema(metric uint32, pairs []uint32) (index uint32) {
	b.schemas = append(b.schemas, schema{metric: metric, fieldsStart: uint32(len(b.fields)), fieldsEnd: uint32(len(b.fields) + len(pairs))})
	b.recordCounts, b.maxPairs = append(b.recordCounts, 0), append(b.maxPairs, pairs...)
	for _, pair := range pairs {
		b.fields = append(b.fields, field{name: b.pairNames[pair], minPair: pair})
	}
	return uint32(len(b.schemas) - 1)
}

// packRows lays out the records, and returns the sections that consist of bits.
func (b *segmentBuilder) packRows() (labelBits, locations, rowProducers []byte) {
	var bitCount uint64
	for index := range b.schemas {
		s := &b.schemas[index]
		for fieldIndex := s.fieldsStart; fieldIndex < s.fieldsEnd; fieldIndex++ {
			f := &b.fields[fieldIndex]
			f.offset, f.width = s.recordWidth, uint8(bits.Len32(b.maxPairs[fieldIndex]-f.minPair))
			s.recordWidth += uint32(f.width)
		}
		s.firstBit, bitCount = bitCount, bitCount+uint64(s.recordWidth)*uint64(b.recordCounts[index])
	}
	b.schemaWidth, b.producerWidth = uint8(bits.Len(uint(len(b.schemas)-1))), uint8(bits.Len(uint(len(b.producers)-1)))
	b.locationWidth = b.schemaWidth + uint8(bits.Len32(slices.Max(b.recordCounts)-1))
	labelBits = mapped.NewBits(bitCount)
	locations, rowProducers = mapped.NewBits(uint64(b.rowCount)*uint64(b.locationWidth)), mapped.NewBits(uint64(b.rowCount)*uint64(b.producerWidth))
	clear(b.recordCounts)
	b.visitRows(func(row int, pairs []uint32) {
		schemaIndex := b.rowSchemas[row]
		s, recordIndex := &b.schemas[schemaIndex], uint64(b.recordCounts[schemaIndex])
		b.recordCounts[schemaIndex]++
		mapped.SetBits(locations, uint64(row)*uint64(b.locationWidth), uint64(schemaIndex)|recordIndex<<b.schemaWidth)
		mapped.SetBits(rowProducers, uint64(row)*uint64(b.producerWidth), uint64(b.rowProducers[row]))
		packRecord(labelBits, s.firstBit+recordIndex*uint64(s.recordWidth), b.fields[s.fieldsStart:s.fieldsEnd], pairs)
	})
	return labelBits, locations, rowProducers
}

// packRecord collects fields in a word, because overlapping stores and loads stall the CPU.
func packRecord(labelBits []byte, firstBit uint64, fields []field, pairs []uint32) {
	var word uint64
	var wordOffset uint32
	for index, f := range fields {
		if f.offset+uint32(f.width)-wordOffset > 56 {
			mapped.SetBits(labelBits, firstBit+uint64(wordOffset), word)
			word, wordOffset = 0, f.offset
		}
		word |= uint64(pairs[index]-f.minPair) << ((f.offset - wordOffset) & 63)
	}
	mapped.SetBits(labelBits, firstBit+uint64(wordOffset), word)
}

// buildHashes returns no hashes for an archive, whose table is also fuller: it is probed
// only for series that are new or have returned.
func (b *segmentBuilder) buildHashes(ids runs.List) ([]taggedHash, hashTable) {
	hashes := make([]taggedHash, b.rowCount)
	for _, input := range b.inputs {
		for id := range input.IDs.All {
			row, _ := b.ids.findRow(id)
			hashes[row] = tagHash(input.Source.getHash(id), id)
		}
	}
	stored, slotCount := hashes, len(hashes)*8/5
	if b.IsArchive {
		stored, slotCount = nil, len(hashes)*4/3
	}
	table := newHashTable(len(hashes), slotCount)
	row := 0
	for id := range ids.All {
		table.insert(row, hashes[row].removeTag(id))
		row++
	}
	return stored, table
}
