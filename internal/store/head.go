package store

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"panedb/internal/store/arena"
	"panedb/internal/store/blockfile"
	"panedb/internal/store/cpu"
	"panedb/internal/store/runs"
	"panedb/internal/store/sparse"
)

const (
	// chunkLength values and a link fill one cache line.
	chunkLength = 7
	// cellPageLength and pageGroupLength are the fan-outs of the table of cells.
	cellPageLength  = 64
	pageGroupLength = 64
	groupSpan       = cellPageLength * pageGroupLength
)

// head holds uncompressed samples in arrival order.
//
//	series ID -> cell -> node  -> parent -> ...    timestamps, shared between series
//	                  -> chunk -> previous -> ...  values of this series
//
// The nodes form a trie of timestamp sequences. The series of one scrape take the
// same path, so a scrape costs one node, and a series with its own timestamps or
// with a gap takes its own branch. Nodes and values are immutable once a cell
// refers to them, so readers need no lock. Two fields of a published chunk do change:
// hasNaN, before the NaN is published, and previous, from 0 to the chunk itself,
// which only a read from a later node follows.
type head struct {
	resource
	// sequence orders the head among checkpoints: checkpoint n writes the heads below n.
	sequence uint64
	// deletionCount is the number of deletions before the head was started.
	deletionCount uint64

	groups sparse.Table[pageGroup] // by SeriesID / groupSpan

	cellPages arena.Arena[[cellPageLength]atomic.Uint64]
	nodes     arena.Arena[timelineNode]
	chunks    arena.Arena[valueChunk]
	// lateLog lists the late samples in arrival order, and so by ascending tag. Of consecutive
	// samples of a series with one tag, it lists only the first.
	lateLog     arena.Arena[lateEntry]
	lateCount   atomic.Uint32
	lateMetrics lateMetricIndex

	// histograms holds encoded histograms. The value of a histogram sample is its index.
	histogramMutex sync.RWMutex
	histograms     [][]byte

	minTime, maxTime atomic.Int64
	publishedSize    atomic.Int64

	// returnCount grows whenever a series of the head may have become one that is only in archives.
	returnCount atomic.Uint64
	returned    atomic.Pointer[returnedSeries]

	// The remaining fields belong to the writer until the head is frozen.

	charge memoryCharge
	// branches holds the children that are not the firstChild of their parent.
	branches map[branchKey]uint32
	// heapSize estimates the bytes of branches and histograms.
	heapSize                 int
	seriesCount, sampleCount int
	// chunkCount counts a constant chunk once for each use.
	chunkCount int
	// searchSteps counts the nodes visited to find duplicates.
	searchSteps int
	// maxImportedTime is the newest timestamp that changed history, or math.MinInt64.
	maxImportedTime int64
}

// pageGroup holds references into head.cellPages.
type pageGroup [pageGroupLength]atomic.Uint32

// cellState is the content of a cell: the references of the newest node and chunk
// of a series, or 0 if the series has no sample in the head.
type cellState uint64

func newCellState(node, chunk uint32) cellState { return cellState(node)<<32 | cellState(chunk) }
func (c cellState) getNode() uint32             { return uint32(c >> 32) }
func (c cellState) getChunk() uint32            { return uint32(c) }

// timelineNode is the last sample of a sequence of timestamps.
type timelineNode struct {
	sampleKey
	// maxTime is the greatest timestamp of the sequence.
	maxTime int64
	parent  uint32
	// position is the number of samples before this one.
	position uint32
	// firstChild is used only by the writer.
	firstChild uint32
	// isContinued is 1 once a child has the same late tag. It is read and written atomically.
	isContinued uint32
}

// sampleKey is everything that series share about a sample.
type sampleKey struct {
	timestamp int64
	// attributes is the late tag, or 0, shifted left by one, plus 1 for a histogram.
	attributes uint64
}

func (k sampleKey) getTag() uint64    { return k.attributes >> 1 }
func (k sampleKey) isHistogram() bool { return k.attributes&1 != 0 }

type branchKey struct {
	sampleKey
	parent uint32
}

type valueChunk struct {
	previous uint32
	hasNaN   bool
	values   [chunkLength]float64
}

// A constant chunk is its own previous chunk, and holds any number of equal values. A constant series
// thus needs one chunk, and none if it shares one of these, as most series of a Kubernetes cluster do.
const (
	zeroChunk = 1 + iota
	oneChunk
)

func (h *head) addSharedChunks() {
	for value := range 2 {
		reference := h.chunks.Allocate()
		h.chunks.Get(reference).previous = reference
		fill(h.chunks.Get(reference).values[:], float64(value))
	}
}

// findSharedChunk returns the shared chunk of value, or 0.
func findSharedChunk(value float64) (reference uint32) {
	switch math.Float64bits(value) {
	case math.Float64bits(0):
		return zeroChunk
	case math.Float64bits(1):
		return oneChunk
	}
	return 0
}

func (c *valueChunk) holdsOnly(value float64) bool {
	return !slices.ContainsFunc(c.values[:], func(other float64) bool { return math.Float64bits(other) != math.Float64bits(value) })
}

type lateEntry struct {
	id   SeriesID
	node uint32
	// previous is the preceding entry of the same metric, or 0. A lateMetricIndex sets it.
	previous uint32
}

func (s *Store) newHead(sequence, deletionCount uint64) *head {
	h := &head{sequence: sequence, deletionCount: deletionCount, maxImportedTime: math.MinInt64}
	h.minTime.Store(math.MaxInt64)
	h.maxTime.Store(math.MinInt64)
	h.charge.account = s.options.Memory.heads
	h.free = func() {
		h.charge.release()
		h.cellPages.Free()
		h.nodes.Free()
		h.chunks.Free()
		h.lateLog.Free()
	}
	return h
}

func (h *head) overlaps(minTime, maxTime int64) bool {
	first, last := h.minTime.Load(), h.maxTime.Load()
	return first <= last && first <= maxTime && last >= minTime
}

// getSize returns the memory in use. Only the writer may call it.
func (h *head) getSize() int {
	return h.cellPages.Size() + h.nodes.Size() + h.chunks.Size() + h.lateLog.Size() + h.heapSize
}

// getUnsharedSize is getSize as if no chunk were constant. It bounds the work of a seal.
func (h *head) getUnsharedSize() int {
	return h.getSize() + (h.chunkCount-h.chunks.Count())*int(unsafe.Sizeof(valueChunk{}))
}

// findCell returns the cell of a series, or nil if its page does not exist.
func (h *head) findCell(id SeriesID) *atomic.Uint64 {
	group := h.groups.Find(id / groupSpan)
	if group == nil {
		return nil
	}
	page := group[id/cellPageLength%pageGroupLength].Load()
	if page == 0 {
		return nil
	}
	return &h.cellPages.Get(page)[id%cellPageLength]
}

// createCell adds the page of a series for which findCell returned nil.
func (h *head) createCell(id SeriesID) *atomic.Uint64 {
	if h.chunks.Count() == 0 {
		h.addSharedChunks()
	}
	h.groups.GetOrCreate(id / groupSpan)[id/cellPageLength%pageGroupLength].Store(h.cellPages.Allocate())
	return h.findCell(id)
}

// listSeries returns the series with a sample at or after minTime.
func (h *head) listSeries(minTime int64) runs.List {
	var list runs.List
	includesAll := minTime <= h.minTime.Load()
	for groupNumber, group := range h.groups.All {
		for pageIndex := range pageGroupLength {
			page := group[pageIndex].Load()
			if page == 0 {
				continue
			}
			cells, firstID := h.cellPages.Get(page), groupNumber*groupSpan+SeriesID(pageIndex*cellPageLength)
			for index := range cells {
				if state := cellState(cells[index].Load()); state != 0 && (includesAll || h.nodes.Get(state.getNode()).maxTime >= minTime) {
					list = list.AppendID(firstID + SeriesID(index))
				}
			}
		}
	}
	return list
}

// filterSeries returns the candidates that have a sample in the head, or the others.
func (h *head) filterSeries(candidates runs.List, kept blockfile.Presence) (result runs.List) {
	for _, run := range candidates {
		for id := run.Start; id < run.End; {
			cells := h.findCells(id, run.End-id)
			for index := range cells {
				if blockfile.Presence(cells[index].Load() != 0) == kept {
					result = result.AppendID(id)
				}
				id++
			}
		}
	}
	return result
}

// emptyCells stands for a page of cells that does not exist.
var emptyCells [cellPageLength]atomic.Uint64

// findCells returns, for reading, the cells of up to maxCount series from id on.
func (h *head) findCells(id SeriesID, maxCount uint64) []atomic.Uint64 {
	count := min(maxCount, cellPageLength-id%cellPageLength)
	if first := h.findCell(id); first != nil {
		return unsafe.Slice(first, count)
	}
	return emptyCells[:count]
}

// findTimestamp returns the node with timestamp in the sequence that ends at node, or nil.
func (h *head) findTimestamp(node uint32, timestamp int64) *timelineNode {
	for node != 0 {
		current := h.nodes.Get(node)
		if current.maxTime < timestamp {
			break
		}
		if current.timestamp == timestamp {
			return current
		}
		node = current.parent
		h.searchSteps++
	}
	return nil
}

// loadValue returns the value of the sample of a series at one of its nodes.
func (h *head) loadValue(state cellState, node *timelineNode) float64 {
	chunk := h.chunks.Get(state.getChunk())
	for range h.nodes.Get(state.getNode()).position/chunkLength - node.position/chunkLength {
		chunk = h.chunks.Get(chunk.previous)
	}
	return chunk.values[node.position%chunkLength]
}

// extendTimeline returns the child of parent for key, creating it if needed.
func (h *head) extendTimeline(parent uint32, key sampleKey) uint32 {
	child := timelineNode{sampleKey: key, maxTime: key.timestamp, parent: parent}
	if parent != 0 {
		node := h.nodes.Get(parent)
		child.maxTime, child.position = max(node.maxTime, key.timestamp), node.position+1
		if node.firstChild == 0 {
			node.firstChild = h.addNode(child)
		}
		if h.nodes.Get(node.firstChild).sampleKey == key {
			return node.firstChild
		}
	}
	reference, found := h.branches[branchKey{key, parent}]
	if !found {
		if h.branches == nil {
			h.branches = map[branchKey]uint32{}
		}
		reference = h.addNode(child)
		h.branches[branchKey{key, parent}] = reference
		h.heapSize += 64
	}
	return reference
}

func (h *head) addNode(node timelineNode) uint32 {
	if node.timestamp < h.minTime.Load() {
		h.minTime.Store(node.timestamp)
	}
	if node.timestamp > h.maxTime.Load() {
		h.maxTime.Store(node.timestamp)
	}
	reference := h.nodes.Allocate()
	*h.nodes.Get(reference) = node
	return reference
}

// addValue writes value at slot and then publishes it by moving cell to node.
func (h *head) addValue(cell *atomic.Uint64, state cellState, node, slot uint32, value float64) {
	reference := state.getChunk()
	chunk := h.chunks.Get(reference)
	if slot == 0 {
		h.chunkCount++
		reference = h.selectNextChunk(reference, value)
		chunk = h.chunks.Get(reference)
	}
	switch {
	case chunk.previous != reference:
		chunk.setValue(slot, value)
	case math.Float64bits(value) != math.Float64bits(chunk.values[0]):
		reference = h.chunks.Allocate()
		*h.chunks.Get(reference) = *chunk
		h.chunks.Get(reference).setValue(slot, value)
	}
	h.sampleCount++
	cpu.StoreRelease(cell, uint64(newCellState(node, reference)))
}

func (c *valueChunk) setValue(slot uint32, value float64) {
	c.values[slot] = value
	if math.IsNaN(value) {
		c.hasNaN = true
	}
}

// selectNextChunk returns a constant or a new chunk for the value after a full chunk, or after none if that is 0.
func (h *head) selectNextChunk(full uint32, value float64) uint32 {
	chunk := h.chunks.Get(full)
	if shared := findSharedChunk(value); full == 0 && shared != 0 {
		return shared
	}
	if full != 0 && chunk.previous == 0 && chunk.holdsOnly(value) {
		chunk.previous = full
	}
	if full != 0 && chunk.previous == full {
		return full
	}
	reference := h.chunks.Allocate()
	h.chunks.Get(reference).previous = full
	return reference
}

// addHistogram stores an encoded histogram and returns the value that refers to it.
func (h *head) addHistogram(encoded []byte) float64 {
	h.histogramMutex.Lock()
	defer h.histogramMutex.Unlock()
	h.histograms = append(h.histograms, encoded)
	h.heapSize += cap(encoded) + 24
	return float64(len(h.histograms) - 1)
}

func (h *head) getHistogram(value float64) []byte {
	h.histogramMutex.RLock()
	defer h.histogramMutex.RUnlock()
	return h.histograms[int(value)]
}
