package index

import (
	"encoding/binary"

	"panedb/internal/serieskey"
	"panedb/internal/store/mapped"
	"panedb/internal/store/runs"
	"panedb/internal/wire"
)

// FormatV2 lacks the sections from sectionIDBounds on. It is written before topology.ClusterVersion3.
var FormatV2 = mapped.Format{Magic: Format.Magic, Version: 2, SectionCount: sectionIDBounds}

// FormatV1 is read only to be converted.
var FormatV1 = mapped.Format{Magic: "PANEIDX", Version: 1, SectionCount: 14}

// The sections of version 1 that a conversion needs.
const (
	v1IDRuns       = 0 // []runs.NarrowRun: the IDs of the rows
	v1Hashes       = 3 // []serieskey.Hash by row
	v1LabelOffsets = 7 // []uint32 by row, into v1Labels, and a final element
	v1Labels       = 8 // for each row, its pairs as uvarint differences
	v1Names        = 9
	v1NameStarts   = 10
	v1Pairs        = 11 // []pairEntryV1, and a final element
	v1Values       = 12
	v1Postings     = 13 // []runs.NarrowRun
)

type pairEntryV1 struct{ _, valueStart, postingsStart uint32 }

type segmentV1 struct {
	idSet
	nameTable
	hashes            mapped.Array[serieskey.Hash]
	labelOffsets      mapped.Array[uint32]
	pairs             mapped.Array[pairEntryV1]
	labelData, values mapped.Array[byte]
	postings          mapped.Array[runs.NarrowRun]
}

// LoadSegmentV1 returns all series of a file in FormatV1.
func LoadSegmentV1(file *mapped.File) Input {
	idRuns, names, starts := mapped.GetSection[runs.NarrowRun](file, v1IDRuns), mapped.GetSection[byte](file, v1Names), mapped.GetSection[uint32](file, v1NameStarts)
	ids := runs.FromNarrow(idRuns.GetAll())
	return Input{IDs: ids, Source: &segmentV1{
		idSet:        newIDSet(ids, true),
		nameTable:    nameTable{wire.NewDecoder(names.GetAll()).Texts(), starts.Clone().Unverified},
		hashes:       mapped.GetSection[serieskey.Hash](file, v1Hashes),
		labelOffsets: mapped.GetSection[uint32](file, v1LabelOffsets),
		pairs:        mapped.GetSection[pairEntryV1](file, v1Pairs),
		labelData:    mapped.GetSection[byte](file, v1Labels),
		values:       mapped.GetSection[byte](file, v1Values),
		postings:     mapped.GetSection[runs.NarrowRun](file, v1Postings),
	}}
}

func (g *segmentV1) GetPairValue(pair uint32) string {
	entries := g.pairs.Slice(int(pair), int(pair)+2)
	return wire.BorrowString(g.values.Slice(int(entries[0].valueStart), int(entries[1].valueStart)))
}

func (g *segmentV1) GetPostings(pair uint32) runs.List {
	entries := g.pairs.Slice(int(pair), int(pair)+2)
	return runs.FromNarrow(g.postings.Slice(int(entries[0].postingsStart), int(entries[1].postingsStart)))
}

func (g *segmentV1) appendPairs(buffer []uint32, id uint64) []uint32 {
	row, _ := g.findRow(id)
	offsets := g.labelOffsets.Slice(row, row+2)
	for pair, data := uint32(0), g.labelData.Slice(int(offsets[0]), int(offsets[1])); len(data) > 0; {
		difference, size := binary.Uvarint(data)
		pair, data = pair+uint32(difference), data[size:]
		buffer = append(buffer, pair)
	}
	return buffer
}

func (g *segmentV1) getHash(id uint64) serieskey.Hash {
	row, _ := g.findRow(id)
	return g.hashes.Get(row)
}

func (g *segmentV1) readSeries(rows *PairRows, ids []uint64) {
	rows.reset()
	for _, id := range ids {
		rows.Pairs = g.appendPairs(rows.Pairs, id)
		rows.finishRow()
	}
}
