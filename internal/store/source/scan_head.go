package source

import (
	"cmp"
	"slices"
	"sync/atomic"
	"unsafe"

	"panedb/internal/sliceutil"
	"panedb/internal/store/arena"
	"panedb/internal/store/blockfile"
	"panedb/internal/store/cpu"
)

// headCursor reads one head for a scanner.
type headCursor struct {
	head *Head
	// keyBase makes the window keys of this source distinct.
	keyBase uint64
	// spans locates the cells of the located series, and states has their content.
	spans  []cellSpan
	states [LocatedLength]CellState
	cache  windowCache
	// window is that of the current batch, or nil if it has no sample here.
	window *timelineWindow
	nodes  []*TimelineNode
	// References is scratch space for one node or chunk per located series.
	references [LocatedLength]uint32
}

func (c *headCursor) reset(source *Head, keyBase uint64) {
	c.head, c.keyBase = source, keyBase
	c.cache.reset(source.DeletionCount)
}

// cellSpan is consecutive cells of one page. page is 0 if the head has none of them.
type cellSpan struct {
	page         uint32
	first, count uint16
}

func (c *headCursor) getCells(span cellSpan) []atomic.Uint64 {
	if span.page == 0 {
		return emptyCells[:span.count]
	}
	return c.head.CellPages.Get(span.page)[span.first:][:span.count]
}

// findCells sets c.spans, and starts to load their cells. Nothing in the first loop
// depends on a page, so the processor overlaps the cache misses of many.
func (c *headCursor) findCells(s *Scanner, ids []uint64) {
	spans, group, groupNumber := c.spans[:0], &emptyGroup, noSeries
	for offset := 0; offset < len(ids); {
		id := ids[offset]
		if id/GroupSpan != groupNumber {
			group, groupNumber = cmp.Or(c.head.groups.Find(id/GroupSpan), &emptyGroup), id/GroupSpan
		}
		first := uint16(id % cellPageLength)
		count := min(s.consecutiveCounts[offset], cellPageLength-first)
		spans, offset = append(spans, cellSpan{group[id/cellPageLength%pageGroupLength].Load(), first, count}), offset+int(count)
	}
	c.spans = spans
	for _, span := range spans {
		cells := c.getCells(span)
		cpu.Prefetch(unsafe.Pointer(&cells[0]), unsafe.Pointer(&cells[len(cells)-1]))
	}
}

var emptyGroup pageGroup

// loadCells sets c.states, and prefetches their nodes and chunks.
func (c *headCursor) loadCells(s *Scanner) {
	states, references := c.states[:0], c.references[:0]
	var previous uint32
	for _, span := range c.spans {
		cells := c.getCells(span)
		for index := range cells {
			state := CellState(cells[index].Load())
			states = append(states, state)
			if state.GetNode() != previous && state != 0 {
				previous, references = state.GetNode(), append(references, state.GetNode())
			}
		}
	}
	if len(references) == 0 {
		return
	}
	nodes, chunks, chunkReferences := c.head.Nodes.GetView(), c.head.Chunks.GetView(), s.positions[:0]
	nodes.Prefetch(references)
	if !s.SkipValues {
		for _, state := range states {
			chunkReferences = append(chunkReferences, state.getChunk())
		}
		chunks.Prefetch(chunkReferences)
	}
	if prefetchTimelines(nodes, references, s.minTime) {
		for index, reference := range chunkReferences {
			chunkReferences[index] = chunks.Get(reference).previous
		}
		chunks.Prefetch(chunkReferences)
	}
}

// prefetchTimelines follows all sequences back to MinTime together, so that their cache
// misses overlap. It overwrites references, and reports whether many have passed the start of a chunk.
func prefetchTimelines(nodes arena.View[TimelineNode], references []uint32, minTime int64) (needsPreviousChunks bool) {
	// Longer sequences would evict their own nodes.
	const maxLength = 4 * ChunkLength
	sequenceCount, passedCount := len(references), 0
	for length := 0; len(references) > 0 && length < maxLength; length++ {
		parents := references[:0]
		for _, reference := range references {
			if node := nodes.Get(reference); node.parent != 0 && node.MaxTime >= minTime {
				parents = append(parents, node.parent)
				if node.Position%ChunkLength == 0 {
					passedCount++
				}
			}
		}
		references = parents
		nodes.Prefetch(references)
	}
	return 2*passedCount > sequenceCount
}

// selectWindow adds the window of a located series to the scanner's batch.
func (c *headCursor) selectWindow(s *Scanner, offset int) {
	node := c.states[offset].GetNode()
	c.window = nil
	if node == 0 {
		return
	}
	window, found := c.cache.find(c.keyBase | uint64(node))
	if !found {
		c.loadWindow(s, window, node)
	}
	c.window = s.addWindow(window)
	if len(window.late) > 0 {
		s.Batch.Late = append(s.Batch.Late, window.late...)
	}
}

// countSimilar returns how many series from offset on, up to limit, can be one batch.
func (c *headCursor) countSimilar(offset, limit int) int {
	if c.window != nil && len(c.window.histogramIndexes) > 0 {
		return 1
	}
	states := c.states[offset:][:limit]
	for count, state := range states {
		if state.GetNode() != states[0].GetNode() {
			return count
		}
	}
	return limit
}

// readValues fills the scanner's values from column on, and returns the number of columns.
func (c *headCursor) readValues(s *Scanner, offset, column int) int {
	window, stride := c.window, len(s.Batch.Timestamps)
	if window == nil {
		return 0
	}
	references, output := c.references[:s.Batch.SeriesCount], s.values[column:]
	for index := range references {
		references[index] = c.states[offset+index].getChunk()
	}
	for _, span := range window.spans {
		if c.copySpan(output[span.index:], stride, references, span) {
			s.Batch.MayHaveNaN = true
		}
	}
	for _, index := range window.histogramIndexes {
		s.getHistograms()[column+index] = c.head.GetHistogram(output[index])
		output[index] = 0
	}
	return len(window.timestamps)
}

// chunkSpan is values that are consecutive both in a chunk and in a window.
type chunkSpan struct {
	// skipCount is the number of chunks back from that of the previous span, or from the newest.
	skipCount, slot, length uint32
	// Index is that of the first value in the window.
	index int32
}

// copySpan moves each reference to the chunk of span, and copies the values.
func (c *headCursor) copySpan(output []float64, stride int, references []uint32, span chunkSpan) (mayHaveNaN bool) {
	chunks := c.head.Chunks.GetView()
	for range span.skipCount {
		for index, reference := range references {
			references[index] = chunks.Get(reference).previous
		}
	}
	for index, reference := range references {
		chunk := chunks.Get(reference)
		copy(output[index*stride:][:span.length], chunk.values[span.slot:][:span.length])
		mayHaveNaN = mayHaveNaN || chunk.hasNaN
	}
	return mayHaveNaN
}

// loadWindow collects the samples in range from the sequence that ends at last.
func (c *headCursor) loadWindow(s *Scanner, window *timelineWindow, last uint32) {
	window.key, window.spans, window.histogramIndexes, window.late = c.keyBase|uint64(last), window.spans[:0], window.histogramIndexes[:0], window.late[:0]
	view, nodes, isSorted, hasAttributes := c.head.Nodes.GetView(), c.nodes[:0], true, false
	for reference := last; reference != 0; {
		node := view.Get(reference)
		if node.MaxTime < s.minTime {
			break
		}
		if node.Timestamp >= s.minTime && node.Timestamp <= s.maxTime {
			isSorted = isSorted && node.Timestamp == node.MaxTime
			hasAttributes = hasAttributes || node.Attributes != 0
			nodes = append(nodes, node)
		}
		reference = node.parent
	}
	c.nodes = nodes
	window.timestamps = sliceutil.Resize(window.timestamps, len(nodes))
	for i, node := range nodes {
		window.timestamps[len(nodes)-1-i] = node.Timestamp
	}
	if !isSorted {
		slices.Sort(window.timestamps)
	}
	chunk := view.Get(last).Position / ChunkLength
	if len(nodes) > 0 && isSorted && !hasAttributes && int(nodes[0].Position-nodes[len(nodes)-1].Position) == len(nodes)-1 {
		window.addConsecutiveValues(chunk, nodes[0].Position)
		return
	}
	for i, node := range nodes {
		index := len(nodes) - 1 - i
		if !isSorted {
			index, _ = slices.BinarySearch(window.timestamps, node.Timestamp)
		}
		window.addValue(chunkSpan{chunk - node.Position/ChunkLength, node.Position % ChunkLength, 1, int32(index)})
		chunk = node.Position / ChunkLength
		if node.IsHistogram() {
			window.histogramIndexes = append(window.histogramIndexes, index)
		}
		if node.GetTag() >= s.minTag {
			window.late = append(window.late, blockfile.LateSample{Timestamp: node.Timestamp, Tag: node.GetTag()})
		}
	}
}

// AddValue adds a span of one value, which arrived before those of the other spans.
func (w *timelineWindow) addValue(value chunkSpan) {
	if len(w.spans) > 0 && value.skipCount == 0 {
		if last := &w.spans[len(w.spans)-1]; last.slot == value.slot+1 && last.index == value.index+1 {
			last.slot, last.index, last.length = value.slot, value.index, last.length+1
			return
		}
	}
	w.spans = append(w.spans, value)
}

// addConsecutiveValues sets the spans of samples that arrived in order, up to the one at
// lastPosition. chunk is the number of the newest chunk.
func (w *timelineWindow) addConsecutiveValues(chunk, lastPosition uint32) {
	for count := uint32(len(w.timestamps)); count > 0; {
		length := min(count, lastPosition%ChunkLength+1)
		count -= length
		w.spans = append(w.spans, chunkSpan{chunk - lastPosition/ChunkLength, lastPosition%ChunkLength + 1 - length, length, int32(count)})
		chunk, lastPosition = lastPosition/ChunkLength, lastPosition-length
	}
}
