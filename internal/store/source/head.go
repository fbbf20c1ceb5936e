package source

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"panedb/internal/budget"
	"panedb/internal/sliceutil"
	"panedb/internal/store/arena"
	"panedb/internal/store/blockfile"
	"panedb/internal/store/cpu"
	"panedb/internal/store/runs"
	"panedb/internal/store/sparse"
)

const (
	// ChunkLength values and a link fill one cache line.
	ChunkLength = 7
	// cellPageLength and pageGroupLength are the fan-outs of the table of cells.
	cellPageLength  = 64
	pageGroupLength = 64
	GroupSpan       = cellPageLength * pageGroupLength
)

// Head holds uncompressed samples in arrival order.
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
type Head struct {
	Resource
	// Sequence orders the head among checkpoints: checkpoint n writes the heads below n.
	Sequence uint64
	// DeletionCount is the number of deletions before the head was started.
	DeletionCount uint64

	groups sparse.Table[pageGroup] // by uint64 / GroupSpan

	CellPages arena.Arena[[cellPageLength]atomic.Uint64]
	Nodes     arena.Arena[TimelineNode]
	Chunks    arena.Arena[valueChunk]
	// lateLog lists the late samples in arrival order, and so by ascending tag. Of consecutive
	// samples of a series with one tag, it lists only the first.
	lateLog     arena.Arena[lateEntry]
	lateCount   atomic.Uint32
	lateMetrics lateMetricIndex

	// EncodedHistograms holds encoded histograms. The value of a histogram sample is its index.
	histogramMutex sync.RWMutex
	histograms     [][]byte

	MinTime, MaxTime atomic.Int64
	PublishedSize    atomic.Int64

	// ReturnCount grows whenever a series of the head may have become one that is only in archives.
	ReturnCount atomic.Uint64
	Returned    atomic.Value

	// The remaining fields belong to the writer until the head is frozen.

	Charge MemoryCharge
	// Branches holds the children that are not the firstChild of their parent.
	Branches map[branchKey]uint32
	// heapSize estimates the bytes of branches and histograms.
	heapSize                 int
	SeriesCount, SampleCount int
	// ChunkCount counts a constant chunk once for each use.
	ChunkCount int
	// SearchSteps counts the nodes visited to find duplicates.
	SearchSteps int
	// MaxImportedTime is the newest timestamp that changed history, or math.MinInt64.
	MaxImportedTime int64
}

// pageGroup holds references into head.CellPages.
type pageGroup [pageGroupLength]atomic.Uint32

// CellState is the content of a cell: the references of the newest node and chunk
// of a series, or 0 if the series has no sample in the head.
type CellState uint64

func newCellState(node, chunk uint32) CellState { return CellState(node)<<32 | CellState(chunk) }
func (c CellState) GetNode() uint32             { return uint32(c >> 32) }
func (c CellState) getChunk() uint32            { return uint32(c) }

// TimelineNode is the last sample of a sequence of timestamps.
type TimelineNode struct {
	SampleKey
	// MaxTime is the greatest timestamp of the sequence.
	MaxTime int64
	parent  uint32
	// Position is the number of samples before this one.
	Position uint32
	// firstChild is used only by the writer.
	firstChild uint32
	// isContinued is 1 once a child has the same late tag. It is read and written atomically.
	isContinued uint32
}

// SampleKey is everything that series share about a sample.
type SampleKey struct {
	Timestamp int64
	// Attributes is the late tag, or 0, shifted left by one, plus 1 for a histogram.
	Attributes uint64
}

func (k SampleKey) GetTag() uint64    { return k.Attributes >> 1 }
func (k SampleKey) IsHistogram() bool { return k.Attributes&1 != 0 }

type branchKey struct {
	SampleKey
	parent uint32
}

type valueChunk struct {
	previous uint32
	hasNaN   bool
	values   [ChunkLength]float64
}

// A constant chunk is its own previous chunk, and holds any number of equal values. A constant series
// thus needs one chunk, and none if it shares one of these, as most series of a Kubernetes cluster do.
const (
	// discardChunk receives the values that repeat those of a constant chunk. Nothing reads it.
	discardChunk = 1 + iota
	zeroChunk
	OneChunk
)

func (h *Head) addSharedChunks() {
	h.Chunks.Allocate() // discardChunk
	for value := range 2 {
		reference := h.Chunks.Allocate()
		h.Chunks.Get(reference).previous = reference
		sliceutil.Fill(h.Chunks.Get(reference).values[:], float64(value))
	}
}

// findSharedChunk returns the shared chunk of value, or 0.
func findSharedChunk(value float64) (reference uint32) {
	switch math.Float64bits(value) {
	case math.Float64bits(0):
		return zeroChunk
	case math.Float64bits(1):
		return OneChunk
	}
	return 0
}

func (c *valueChunk) holdsOnly(value float64) bool {
	return !slices.ContainsFunc(c.values[:], func(other float64) bool { return math.Float64bits(other) != math.Float64bits(value) })
}

type lateEntry struct {
	id   uint64
	node uint32
	// previous is the preceding entry of the same metric, or 0. A lateMetricIndex sets it.
	previous uint32
}

// NewHead returns an empty Head that counts against account.
func NewHead(account *budget.Account, sequence, deletionCount uint64) *Head {
	h := &Head{Sequence: sequence, DeletionCount: deletionCount, MaxImportedTime: math.MinInt64}
	h.MinTime.Store(math.MaxInt64)
	h.MaxTime.Store(math.MinInt64)
	h.Charge.Account = account
	h.Free = func() {
		h.Charge.Release()
		h.CellPages.Free()
		h.Nodes.Free()
		h.Chunks.Free()
		h.lateLog.Free()
	}
	return h
}

func (h *Head) Overlaps(minTime, maxTime int64) bool {
	first, last := h.MinTime.Load(), h.MaxTime.Load()
	return first <= last && first <= maxTime && last >= minTime
}

// GetSize returns the memory in use. Only the writer may call it.
func (h *Head) GetSize() int {
	return h.CellPages.Size() + h.Nodes.Size() + h.Chunks.Size() + h.lateLog.Size() + h.heapSize
}

// GetUnsharedSize is GetSize as if no chunk were constant. It bounds the work of a seal.
func (h *Head) GetUnsharedSize() int {
	return h.GetSize() + (h.ChunkCount-h.Chunks.Count())*int(unsafe.Sizeof(valueChunk{}))
}

// FindCell returns the cell of a series, or nil if its page does not exist.
func (h *Head) FindCell(id uint64) *atomic.Uint64 {
	group := h.groups.Find(id / GroupSpan)
	if group == nil {
		return nil
	}
	page := group[id/cellPageLength%pageGroupLength].Load()
	if page == 0 {
		return nil
	}
	return &h.CellPages.Get(page)[id%cellPageLength]
}

// CreateCell adds the page of a series for which FindCell returned nil.
func (h *Head) CreateCell(id uint64) *atomic.Uint64 {
	if h.Chunks.Count() == 0 {
		h.addSharedChunks()
	}
	h.groups.GetOrCreate(id / GroupSpan)[id/cellPageLength%pageGroupLength].Store(h.CellPages.Allocate())
	return h.FindCell(id)
}

// ListSeries returns the series with a sample at or after MinTime.
func (h *Head) ListSeries(minTime int64) runs.List {
	var list runs.List
	includesAll := minTime <= h.MinTime.Load()
	for groupNumber, group := range h.groups.All {
		for pageIndex := range pageGroupLength {
			page := group[pageIndex].Load()
			if page == 0 {
				continue
			}
			cells, firstID := h.CellPages.Get(page), groupNumber*GroupSpan+uint64(pageIndex*cellPageLength)
			for index := range cells {
				if state := CellState(cells[index].Load()); state != 0 && (includesAll || h.Nodes.Get(state.GetNode()).MaxTime >= minTime) {
					list = list.AppendID(firstID + uint64(index))
				}
			}
		}
	}
	return list
}

// FilterSeries returns the candidates that have a sample in the head, or the others.
func (h *Head) FilterSeries(candidates runs.List, kept blockfile.Presence) (result runs.List) {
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
func (h *Head) findCells(id uint64, maxCount uint64) []atomic.Uint64 {
	count := min(maxCount, cellPageLength-id%cellPageLength)
	if first := h.FindCell(id); first != nil {
		return unsafe.Slice(first, count)
	}
	return emptyCells[:count]
}

// FindTimestamp returns the node with timestamp in the sequence that ends at node, or nil.
func (h *Head) FindTimestamp(node uint32, timestamp int64) *TimelineNode {
	for node != 0 {
		current := h.Nodes.Get(node)
		if current.MaxTime < timestamp {
			break
		}
		if current.Timestamp == timestamp {
			return current
		}
		node = current.parent
		h.SearchSteps++
	}
	return nil
}

// LoadValue returns the value of the sample of a series at one of its nodes.
func (h *Head) LoadValue(state CellState, node *TimelineNode) float64 {
	chunk := h.Chunks.Get(state.getChunk())
	for range h.Nodes.Get(state.GetNode()).Position/ChunkLength - node.Position/ChunkLength {
		chunk = h.Chunks.Get(chunk.previous)
	}
	return chunk.values[node.Position%ChunkLength]
}

// ExtendTimeline returns the child of parent for key, creating it if needed.
func (h *Head) ExtendTimeline(parent uint32, key SampleKey) uint32 {
	child := TimelineNode{SampleKey: key, MaxTime: key.Timestamp, parent: parent}
	if parent != 0 {
		node := h.Nodes.Get(parent)
		child.MaxTime, child.Position = max(node.MaxTime, key.Timestamp), node.Position+1
		if node.firstChild == 0 {
			node.firstChild = h.addNode(child)
		}
		if h.Nodes.Get(node.firstChild).SampleKey == key {
			return node.firstChild
		}
	}
	reference, found := h.Branches[branchKey{key, parent}]
	if !found {
		if h.Branches == nil {
			h.Branches = map[branchKey]uint32{}
		}
		reference = h.addNode(child)
		h.Branches[branchKey{key, parent}] = reference
		h.heapSize += 64
	}
	return reference
}

func (h *Head) addNode(node TimelineNode) uint32 {
	if node.Timestamp < h.MinTime.Load() {
		h.MinTime.Store(node.Timestamp)
	}
	if node.Timestamp > h.MaxTime.Load() {
		h.MaxTime.Store(node.Timestamp)
	}
	reference := h.Nodes.Allocate()
	*h.Nodes.Get(reference) = node
	return reference
}

// AddValue writes value at slot and then publishes it by moving cell to node.
func (h *Head) AddValue(cell *atomic.Uint64, state CellState, node, slot uint32, value float64) {
	reference := state.getChunk()
	chunk := h.Chunks.Get(reference)
	if slot == 0 {
		h.ChunkCount++
		reference = h.selectNextChunk(reference, value)
		chunk = h.Chunks.Get(reference)
	}
	switch {
	case chunk.previous != reference:
		chunk.setValue(slot, value)
	case math.Float64bits(value) != math.Float64bits(chunk.values[0]):
		reference = h.Chunks.Allocate()
		*h.Chunks.Get(reference) = *chunk
		h.Chunks.Get(reference).setValue(slot, value)
	}
	h.SampleCount++
	cpu.StoreRelease(cell, uint64(newCellState(node, reference)))
}

// AddValues is AddValue for the leading cells that are at the node parent, which is not 0. It counts them.
func (h *Head) AddValues(cells []*atomic.Uint64, values []float64, parent, node, slot uint32) (count int) {
	for {
		if slot != 0 {
			added := fillSlots(h.Chunks.GetView(), cells[count:], values[count:], newCellState(parent, 0), newCellState(node, 0), slot)
			count, h.SampleCount = count+added, h.SampleCount+added
		}
		if count == len(cells) || CellState(cells[count].Load()).GetNode() != parent {
			return count
		}
		h.AddValue(cells[count], CellState(cells[count].Load()), node, slot, values[count])
		count++
	}
}

// fillSlots is the inner loop of AddValues. It makes no calls, and has no branch on whether a series is constant.
// It stops at a NaN, and at a value that ends a constant.
func fillSlots(chunks arena.View[valueChunk], cells []*atomic.Uint64, values []float64, parent, node CellState, slot uint32) int {
	values, slot = values[:len(cells)], min(slot, ChunkLength-1)
	for index, cell := range cells {
		state, value := CellState(cell.Load()), values[index]
		if state.GetNode() != parent.GetNode() || math.IsNaN(value) {
			return index
		}
		reference := state.getChunk()
		chunk := chunks.Get(reference)
		constantMask := uint64((int64(chunk.previous^reference) - 1) >> 63) // all ones for a constant chunk
		if (math.Float64bits(value)^math.Float64bits(chunk.values[0]))&constantMask != 0 {
			return index
		}
		chunks.Get(reference ^ (reference^discardChunk)&uint32(constantMask)).values[slot] = value
		cpu.StoreRelease(cell, uint64(node|CellState(reference)))
	}
	return len(cells)
}

func (c *valueChunk) setValue(slot uint32, value float64) {
	c.values[slot] = value
	if math.IsNaN(value) {
		c.hasNaN = true
	}
}

// selectNextChunk returns a constant or a new chunk for the value after a full chunk, or after none if that is 0.
func (h *Head) selectNextChunk(full uint32, value float64) uint32 {
	chunk := h.Chunks.Get(full)
	if shared := findSharedChunk(value); full == 0 && shared != 0 {
		return shared
	}
	if full != 0 && chunk.previous == 0 && chunk.holdsOnly(value) {
		chunk.previous = full
	}
	if full != 0 && chunk.previous == full {
		return full
	}
	reference := h.Chunks.Allocate()
	h.Chunks.Get(reference).previous = full
	return reference
}

// AddHistogram stores an encoded histogram and returns the value that refers to it.
func (h *Head) AddHistogram(encoded []byte) float64 {
	h.histogramMutex.Lock()
	defer h.histogramMutex.Unlock()
	h.histograms = append(h.histograms, encoded)
	h.heapSize += cap(encoded) + 24
	return float64(len(h.histograms) - 1)
}

func (h *Head) GetHistogram(value float64) []byte {
	h.histogramMutex.RLock()
	defer h.histogramMutex.RUnlock()
	return h.histograms[int(value)]
}

// FindCells sets cells[i] to the cell of ids[i], or to an empty one that must not be written, and starts to load them.
func (h *Head) FindCells(ids []uint64, cells []*atomic.Uint64) {
	page, pageNumber := &emptyCells, uint64(math.MaxUint64)
	for index, id := range ids {
		if id/cellPageLength != pageNumber {
			pageNumber = id / cellPageLength
			page = (*[cellPageLength]atomic.Uint64)(h.findCells(pageNumber*cellPageLength, cellPageLength))
		}
		cells[index] = &page[id%cellPageLength]
	}
	cpu.PrefetchAll(cells[:len(ids)])
}

// PrefetchForAppend starts to load the nodes and the chunks of up to AppendBatchLength cells. It takes
// each step for all series in turn, so that their cache misses overlap.
func (h *Head) PrefetchForAppend(cells []*atomic.Uint64) {
	if h.Nodes.Count() == 0 {
		return
	}
	var chunkBuffer, nodeBuffer [AppendBatchLength]uint32
	chunkCount, nodeCount, previous := uint(0), uint(0), uint32(0)
	for _, cell := range cells { // compiled without a branch
		state := CellState(cell.Load())
		chunkBuffer[chunkCount%AppendBatchLength], nodeBuffer[nodeCount%AppendBatchLength] = state.getChunk(), state.GetNode()
		if state.getChunk() > OneChunk {
			chunkCount++
		}
		if state.GetNode() != previous {
			nodeCount++
		}
		previous = state.GetNode()
	}
	nodes := h.Nodes.GetView()
	nodes.Prefetch(nodeBuffer[:nodeCount])
	h.Chunks.GetView().Prefetch(chunkBuffer[:chunkCount])
	for index, node := range nodeBuffer[:nodeCount] {
		nodeBuffer[index] = nodes.Get(node).firstChild
	}
	nodes.Prefetch(nodeBuffer[:nodeCount])
}

// SelectSeriesSince returns the candidates with a sample in the head at or after MinTime.
func (h *Head) SelectSeriesSince(candidates runs.List, minTime int64) (selected runs.List) {
	lastNode, isSelected := uint32(0), false
	for _, run := range candidates {
		for id := run.Start; id < run.End; {
			cells := h.findCells(id, run.End-id)
			for index := range cells {
				if node := CellState(cells[index].Load()).GetNode(); node != lastNode {
					lastNode, isSelected = node, node != 0 && h.Nodes.Get(node).MaxTime >= minTime
				}
				if isSelected {
					selected = selected.AppendID(id)
				}
				id++
			}
		}
	}
	return selected
}

// AppendBatchLength is the number of samples whose cache misses are overlapped.
const AppendBatchLength = 256
