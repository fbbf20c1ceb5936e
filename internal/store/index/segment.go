package index

import (
	"math/bits"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/serieskey"
	"panedb/internal/store/mapped"
	"panedb/internal/store/runs"
	"panedb/internal/wire"
)

// The sections of a segment file. A row is a series, in ID order. Pairs are sorted by name,
// then value. A schema is a metric name and a list of label names. The labels of the series
// of one schema are consecutive records of equal width.
const (
	sectionValues         = iota // the bytes of the label values
	sectionPostings              // for each pair, its encoded runs.List
	sectionPairs                 // []pairEntry by pair, and a final element
	sectionLabels                // bits: the records of each schema
	sectionLocations             // bits: for each row, its schema and then its index in the schema
	sectionRowProducers          // bits: for each row, an index into sectionProducers
	sectionHashes                // []taggedHash by row; empty in an archive
	sectionHashSlots             // []uint32: a hashTable
	sectionIDGroups              // []rankEntry: idSet.groups
	sectionIDWords               // []rankEntry: idSet.words
	sectionProducers             // []uint64: the distinct producers
	sectionSchemas               // []schema
	sectionFields                // []field of each schema, sorted by name
	sectionNames                 // wire texts: the sorted label names
	sectionNameStarts            // []uint32 by name: its first pair, and a final element
	sectionHeader                // one segmentHeader
	sectionIDBounds              // one runs.Run: idSet.bounds
	sectionIDGroupNumbers        // []uint64: idSet.groupNumbers
	sectionCount
)

// Format is the current format of a segment.
var Format = mapped.Format{Magic: "PANEIDX", Version: 3, SectionCount: sectionCount}

// Tier describes the series of a Segment.
type Tier struct {
	// In an archive, no series had a sample at or after MaxEndTime when it was archived.
	// MinEndTime is the least MaxEndTime of the archives that were merged into it.
	MinEndTime, MaxEndTime int64
	IsArchive              bool
	_                      [7]byte
}

type segmentHeader struct {
	Tier
	// legacyIDBounds replaces sectionIDBounds in FormatV2.
	legacyIDBounds                            runs.NarrowRun
	rowCount                                  uint32
	schemaWidth, locationWidth, producerWidth uint8
	_                                         byte
}

// pairEntry holds the start offsets of a pair. The next entry holds the ends.
type pairEntry struct{ valueStart, postingsStart uint32 }

type schema struct {
	// firstBit is the offset of the first record in sectionLabels.
	firstBit                                    uint64
	recordWidth, metric, fieldsStart, fieldsEnd uint32
}

// field is one label of a schema. Its pair is minPair plus the width bits at offset in a record.
type field struct {
	name, minPair, offset uint32
	width                 uint8
	_                     [3]byte
}

// Segment is an immutable Part in a mapped file.
type Segment struct {
	segmentHeader
	hashIndex

	values, postings, labelBits, locations, rowProducers, nameData mapped.Array[byte]

	pairs      mapped.Array[pairEntry]
	producers  mapped.Array[uint64]
	schemas    mapped.Array[schema]
	fields     mapped.Array[field]
	nameStarts mapped.Array[uint32]
	// names is decoded at its first use, so an archive that no query reads costs no memory.
	names atomic.Pointer[segmentNames]
}

// LoadSegment returns the Segment of a file in Format or FormatV2. It reads only the header of an archive.
func LoadSegment(file *mapped.File) *Segment {
	getBytes := func(section int) mapped.Array[byte] { return mapped.GetSection[byte](file, section) }
	header := mapped.GetSection[segmentHeader](file, sectionHeader)
	g := &Segment{
		segmentHeader: header.Get(0),
		values:        getBytes(sectionValues), postings: getBytes(sectionPostings), labelBits: getBytes(sectionLabels),
		locations: getBytes(sectionLocations), rowProducers: getBytes(sectionRowProducers), nameData: getBytes(sectionNames),
		pairs:      mapped.GetSection[pairEntry](file, sectionPairs),
		producers:  mapped.GetSection[uint64](file, sectionProducers),
		schemas:    mapped.GetSection[schema](file, sectionSchemas),
		fields:     mapped.GetSection[field](file, sectionFields),
		nameStarts: mapped.GetSection[uint32](file, sectionNameStarts),
	}
	g.idSet = idSet{
		bounds: g.legacyIDBounds.ToWide(),
		groups: mapped.GetSection[rankEntry](file, sectionIDGroups), words: mapped.GetSection[rankEntry](file, sectionIDWords),
	}
	if file.Version() == Format.Version {
		bounds := mapped.GetSection[runs.Run](file, sectionIDBounds)
		g.bounds, g.groupNumbers = bounds.Get(0), mapped.GetSection[uint64](file, sectionIDGroupNumbers)
	}
	g.table = hashTable{mapped.GetSection[uint32](file, sectionHashSlots), getRowMask(g.CountSeries()), g.rowCount}
	g.hashes = mapped.GetSection[taggedHash](file, sectionHashes)
	if g.IsArchive {
		g.file = file
		g.loadArchivedHash = func(row int) taggedHash {
			id := g.findID(row)
			return tagHash(g.computeHash(id), id)
		}
	} else {
		// Every write reads these small sections, so copies spare it their checksums.
		g.groups, g.words, g.groupNumbers, g.producers = g.groups.Clone(), g.words.Clone(), g.groupNumbers.Clone(), g.producers.Clone()
		g.buildGroupTable()
	}
	return g
}

// CountSeries returns the number of series.
func (g *Segment) CountSeries() int { return int(g.rowCount) }

// findID is the inverse of findRow.
func (s *idSet) findID(row int) uint64 {
	if s.groups.Len() == 0 {
		return s.bounds.Start + uint64(row)
	}
	wordBit := selectBit(&s.words, row)
	offset := uint64(selectBit(&s.groups, wordBit/64)*64 + wordBit%64)
	if s.groupNumbers.Len() > 0 {
		offset = s.groupNumbers.Get(int(offset/groupSpan))*groupSpan + offset%groupSpan
	}
	return s.bounds.Start + offset
}

// selectBit returns the position of the set bit with a rank.
func selectBit(entries *mapped.Array[rankEntry], rank int) int {
	index := sort.Search(entries.Len(), func(index int) bool { return int(entries.Get(index).rank) > rank }) - 1
	entry := entries.Get(index)
	for range rank - int(entry.rank) {
		entry.bits &= entry.bits - 1
	}
	return 64*index + bits.TrailingZeros64(entry.bits)
}

func (g *Segment) computeHash(id uint64) serieskey.Hash {
	key := make([]byte, 0, 1024)
	for _, label := range g.AppendLabels(make([]labels.Label, 0, 24), id) {
		key = serieskey.AppendLabel(key, label.Name, label.Value)
	}
	return serieskey.Sum(key)
}

func (g *Segment) getHash(id uint64) serieskey.Hash {
	if g.IsArchive {
		return g.computeHash(id)
	}
	return g.hashIndex.getHash(id)
}

// splitLocation also splits an element of sectionLocations, whose position is a record index.
// The position of a Location is the first bit of its verified record.
func (g *Segment) splitLocation(location Location) (schemaIndex int, position uint64) {
	return int(location & (1<<(g.schemaWidth&63) - 1)), uint64(location) >> (g.schemaWidth & 63)
}

// FindMetric implements Part.
func (g *Segment) FindMetric(id uint64) (uint32, bool) {
	var metrics [1]uint32
	count := g.FindMetrics([]uint64{id}, metrics[:])
	return metrics[0], count > 0
}

// FindMetrics implements Part.
func (g *Segment) FindMetrics(ids []uint64, metrics []uint32) int {
	rows := findRows(&g.idSet, ids, metrics)
	reader, loadedSchema, metric := mapped.BitReader{Data: &g.locations}, -1, uint32(0)
	for index, row := range rows {
		if schemaIndex := int(reader.Read(uint64(row)*uint64(g.locationWidth), g.schemaWidth)); schemaIndex != loadedSchema {
			loadedSchema, metric = schemaIndex, g.schemas.Get(schemaIndex).metric
		}
		metrics[index] = metric
	}
	return len(rows)
}

// FindProducers implements Part. It runs for every written sample and verifies no row: a
// producer decides only the order of a scan and who counts as lagging, never an answer.
func (g *Segment) FindProducers(ids []uint64, producers []uint64) int {
	rows := findRows(&g.idSet, ids, producers)
	count, width, data := len(rows), g.producerWidth, g.rowProducers.Unverified
	for position, row := range rows {
		producers[position] = mapped.ReadBits(data, row*uint64(width), width)
	}
	var previous, producer uint64
	for position, index := range producers[:count] {
		if index != previous || position == 0 {
			previous, producer = index, g.producers.Get(min(int(index), g.producers.Len()-1))
		}
		producers[position] = producer
	}
	return count
}

// record is the labels of one series. They start at bit firstBit of data.
type record struct {
	fields   []field
	data     []byte
	firstBit uint64
}

func (r *record) getPair(f *field) uint32 {
	return f.minPair + uint32(mapped.ReadBits(r.data, r.firstBit+uint64(f.offset), f.width))
}

// findRecord returns a record with no fields for an unknown id.
func (g *Segment) findRecord(id uint64) record {
	row, found := g.findRow(id)
	if !found {
		return record{}
	}
	reader := mapped.BitReader{Data: &g.locations}
	schemaIndex, recordIndex := g.splitLocation(Location(reader.Read(uint64(row)*uint64(g.locationWidth), g.locationWidth)))
	s := g.schemas.Get(schemaIndex)
	start := s.firstBit + recordIndex*uint64(s.recordWidth)
	data := g.labelBits.Slice(int(start/8), int((start+uint64(s.recordWidth))/8)+8)
	return record{g.fields.Slice(int(s.fieldsStart), int(s.fieldsEnd)), data, start % 8}
}

func (g *Segment) readSeries(rows *PairRows, ids []uint64) {
	rows.locations = g.LocateLabels(rows.locations[:0], ids)
	g.ReadRows(rows, rows.locations)
}

// AppendLabels implements Part.
func (g *Segment) AppendLabels(buffer []labels.Label, id uint64) []labels.Label {
	r, names := g.findRecord(id), g.getNames()
	for index := range r.fields {
		f := &r.fields[index]
		buffer = append(buffer, labels.Label{Name: g.getName(names, f.name), Value: g.GetPairValue(r.getPair(f))})
	}
	return buffer
}

// FindLabelValue implements Part.
func (g *Segment) FindLabelValue(id uint64, name string) string {
	r, names := g.findRecord(id), g.getNames()
	for index := range r.fields {
		if f := &r.fields[index]; g.getName(names, f.name) == name {
			return g.GetPairValue(r.getPair(f))
		}
	}
	return ""
}

// LocateLabels implements Part.
func (g *Segment) LocateLabels(locations []Location, ids []uint64) []Location {
	first, width := len(locations), uint64(g.locationWidth)
	locations = slices.Grow(locations, len(ids))
	rows := findRows(&g.idSet, ids, locations[first:cap(locations)])
	locations = locations[:first+len(rows)]
	// The pages of one batch fit the L2 cache.
	const batchLength = 256
	locationPages := mapped.NewCursor(&g.locations)
	var recordPages schemaCursors
	for index := range recordPages {
		recordPages[index] = mapped.NewCursor(&g.labelBits)
	}
	for batch := range slices.Chunk(rows, batchLength) {
		for _, row := range batch {
			locationPages.Prefetch(int(uint64(row)*width/8), int(uint64(row)*width/8)+1)
		}
		for index, row := range batch {
			offset := uint64(row) * width
			locationPages.Verify(int(offset/8), int((offset+width+7)/8))
			batch[index] = Location(mapped.ReadBits(g.locations.Unverified, offset, g.locationWidth))
		}
		var ends [batchLength]int
		g.locateRecords(batch, ends[:], &recordPages)
		for index, location := range batch {
			schemaIndex, start := g.splitLocation(location)
			recordPages.getCursor(schemaIndex).Verify(int(start/8), ends[index])
		}
	}
	return locations
}

// schemaCursors reads sectionLabels for series that alternate between a few schemas.
type schemaCursors [7]mapped.Cursor[byte]

func (c *schemaCursors) getCursor(schemaIndex int) *mapped.Cursor[byte] {
	return &c[uint32(schemaIndex)%uint32(len(c))]
}

// locateRecords turns elements of sectionLocations into Locations, sets ends to the end
// offsets of their records in bytes, and starts to load those.
func (g *Segment) locateRecords(locations []Location, ends []int, pages *schemaCursors) {
	var s schema
	loadedSchema := -1
	for index, location := range locations {
		schemaIndex, recordIndex := g.splitLocation(location)
		if schemaIndex != loadedSchema {
			loadedSchema, s = schemaIndex, g.schemas.Get(schemaIndex)
		}
		start := s.firstBit + recordIndex*uint64(s.recordWidth)
		locations[index], ends[index] = Location(start<<(g.schemaWidth&63))|Location(schemaIndex), int((start+uint64(s.recordWidth)+7)/8)
		pages.getCursor(schemaIndex).Prefetch(int(start/8), ends[index])
	}
}

// PrefetchValues implements Part.
func (g *Segment) PrefetchValues(pairs []uint32) {
	entries, values := mapped.Prefetcher[pairEntry]{Data: &g.pairs}, mapped.Prefetcher[byte]{Data: &g.values}
	for _, pair := range pairs {
		entries.PrefetchPage(int(pair))
	}
	for _, pair := range pairs {
		values.PrefetchPage(int(g.pairs.Unverified[pair].valueStart))
	}
}

// ReadPairs implements Part.
func (g *Segment) ReadPairs(name string, locations []Location, pairs []uint32) {
	nameIndex, _, _ := g.findPairs(name)
	// Series mostly alternate between a few schemas.
	var cache [7]struct {
		schemaPlusOne int
		field
	}
	entry, data := &cache[0], g.labelBits.Unverified
	for index, location := range locations {
		schemaIndex, start := g.splitLocation(location)
		if entry.schemaPlusOne != schemaIndex+1 {
			entry = &cache[schemaIndex%len(cache)]
		}
		if entry.schemaPlusOne != schemaIndex+1 {
			entry.schemaPlusOne, entry.field = schemaIndex+1, g.findField(schemaIndex, nameIndex)
		}
		pairs[index] = entry.minPair + uint32(mapped.ReadBits(data, start+uint64(entry.offset), entry.width))
	}
}

func (g *Segment) getFields(schemaIndex int) []field {
	s := g.schemas.Get(schemaIndex)
	return g.fields.Slice(int(s.fieldsStart), int(s.fieldsEnd))
}

// findField returns a field whose pair is always NoPair if the schema lacks the name.
func (g *Segment) findField(schemaIndex, nameIndex int) field {
	for _, candidate := range g.getFields(schemaIndex) {
		if int(candidate.name) == nameIndex {
			return candidate
		}
	}
	return field{minPair: NoPair}
}

// findPair searches without checksums, and then verifies the values on both sides of its
// result. The true values are sorted, so those two prove it.
func (g *Segment) findPair(name, value string) (uint32, bool) {
	_, first, count := g.findPairs(name)
	pairs := g.pairs.Unverified[first:]
	index := sort.Search(count, func(index int) bool {
		end := min(int(pairs[index+1].valueStart), g.values.Len())
		return string(g.values.Unverified[min(int(pairs[index].valueStart), end):end]) >= value
	})
	pair := first + uint32(index)
	if index < count && g.GetPairValue(pair) == value {
		return pair, true
	}
	if index > 0 {
		g.GetPairValue(pair - 1)
	}
	return 0, false
}

// GetPairValue implements Source.
func (g *Segment) GetPairValue(pair uint32) string {
	entries := g.pairs.Slice(int(pair), int(pair)+2)
	return wire.BorrowString(g.values.Slice(int(entries[0].valueStart), int(entries[1].valueStart)))
}

func (g *Segment) getPostingsRange(pair uint32) (start, end int) {
	entries := g.pairs.Slice(int(pair), int(pair)+2)
	return int(entries[0].postingsStart), int(entries[1].postingsStart)
}

func (g *Segment) getPostingsSize(pair uint32) int {
	start, end := g.getPostingsRange(pair)
	return end - start
}

func (g *Segment) estimateIntersectionCost(candidates candidateSize, pair uint32) int {
	// A run of candidates needs at least one chunk, and a skipped chunk costs as much as one run.
	const runBytes = 3
	size := g.getPostingsSize(pair)
	decodedSize := size*candidates.rowCount/g.CountSeries() + runBytes*runs.ChunkLength*candidates.runCount
	return min(size, size/runs.ChunkLength+decodedSize)
}

// GetPostings implements Source.
func (g *Segment) GetPostings(pair uint32) runs.List {
	return runs.Decode(g.postings.Slice(g.getPostingsRange(pair)))
}

// IntersectPostings implements Part.
func (g *Segment) IntersectPostings(candidates runs.List, pair uint32) runs.List {
	return runs.IntersectEncoded(candidates, g.postings.Slice(g.getPostingsRange(pair)))
}

// SamplePostings implements Part.
func (g *Segment) SamplePostings(candidates runs.List, pair uint32) runs.List {
	return runs.IntersectEncodedPrefix(candidates, g.postings.Slice(g.getPostingsRange(pair)), 1)
}

// ReadRows implements Part.
func (g *Segment) ReadRows(rows *PairRows, locations []Location) {
	rows.reset()
	r, loadedSchema := record{data: g.labelBits.Unverified}, -1
	for _, location := range locations {
		schemaIndex, start := g.splitLocation(location)
		if schemaIndex != loadedSchema {
			loadedSchema, r.fields = schemaIndex, g.getFields(schemaIndex)
		}
		r.firstBit = start
		pairs := rows.Pairs
		for index := range r.fields {
			pairs = append(pairs, r.getPair(&r.fields[index]))
		}
		rows.Pairs = pairs
		rows.finishRow()
	}
}

func (g *Segment) countSearchedPairs(name string) int {
	_, _, count := g.findPairs(name)
	return count
}
