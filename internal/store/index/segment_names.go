package index

import (
	"slices"
	"sort"

	"panedb/internal/wire"
)

// No memory account counts the label names of a segment, and a client chooses their number. So a segment with over
// maxCopiedNames leaves them in its file, and keeps the offset of one in namesPerOffset.
const maxCopiedNames, namesPerOffset = 4096, 32

// nameTable holds the sorted label names, and the first pair of each, with a final element.
type nameTable struct {
	names  []string
	starts []uint32
}

// findPairs returns the index of a name, or -1, and its pairs [first, first+count).
func (t *nameTable) findPairs(name string) (index int, first uint32, count int) {
	if index, found := slices.BinarySearch(t.names, name); found {
		return index, t.starts[index], int(t.starts[index+1] - t.starts[index])
	}
	return -1, 0, 0
}

// ListNames implements Source.
func (t *nameTable) ListNames() []string { return t.names }

// ListPairs implements Source.
func (t *nameTable) ListPairs(name string) (int, func(int) uint32) {
	_, first, count := t.findPairs(name)
	return count, func(index int) uint32 { return first + uint32(index) }
}

// segmentNames has either a nameTable, or offsets into sectionNames with a final element.
type segmentNames struct {
	nameTable
	offsets []uint32
}

// CountNames returns the number of label names.
func (g *Segment) CountNames() int { return g.nameStarts.Len() - 1 }

func (g *Segment) getNames() *segmentNames {
	names := g.names.Load()
	if names == nil {
		names = g.loadNames()
		g.names.Store(names)
	}
	return names
}

func (g *Segment) loadNames() *segmentNames {
	decoder := wire.NewDecoder(g.nameData.GetAll())
	if g.CountNames() <= maxCopiedNames {
		return &segmentNames{nameTable: nameTable{decoder.Texts(), slices.Clone(g.nameStarts.GetAll())}}
	}
	var offsets []uint32
	for index := range decoder.Count() {
		if index%namesPerOffset == 0 {
			offsets = append(offsets, uint32(g.nameData.Len()-len(decoder.Rest())))
		}
		decoder.Blob()
	}
	return &segmentNames{offsets: append(offsets, uint32(g.nameData.Len()))}
}

// readName returns bytes of the file. It requires names.offsets.
func (g *Segment) readName(names *segmentNames, index int) []byte {
	offsets := names.offsets[index/namesPerOffset:]
	decoder := wire.NewDecoder(g.nameData.Slice(int(offsets[0]), int(offsets[1])))
	for range index % namesPerOffset {
		decoder.Blob()
	}
	return decoder.Blob()
}

func (g *Segment) getName(names *segmentNames, index uint32) string {
	if names.offsets == nil {
		return names.names[index]
	}
	return string(g.readName(names, int(index)))
}

// findPairs is nameTable.findPairs.
func (g *Segment) findPairs(name string) (index int, first uint32, count int) {
	names := g.getNames()
	if names.offsets == nil {
		return names.findPairs(name)
	}
	index = sort.Search(g.CountNames(), func(index int) bool { return string(g.readName(names, index)) >= name })
	if index == g.CountNames() || string(g.readName(names, index)) != name {
		return -1, 0, 0
	}
	starts := g.nameStarts.Slice(index, index+2)
	return index, starts[0], int(starts[1] - starts[0])
}

// ListNames implements Source.
func (g *Segment) ListNames() []string {
	if names := g.getNames(); names.offsets == nil {
		return names.names
	}
	return wire.NewDecoder(g.nameData.GetAll()).Texts()
}

// ListPairs implements Source.
func (g *Segment) ListPairs(name string) (int, func(int) uint32) {
	_, first, count := g.findPairs(name)
	return count, func(index int) uint32 { return first + uint32(index) }
}

// GetPairName implements Part.
func (g *Segment) GetPairName(pair uint32) string {
	names := g.getNames()
	if names.offsets == nil {
		next, _ := slices.BinarySearch(names.starts, pair+1)
		return names.names[next-1]
	}
	return string(g.readName(names, sort.Search(g.CountNames(), func(index int) bool { return g.nameStarts.Get(index+1) > pair })))
}
