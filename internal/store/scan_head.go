package store

import (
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
	head *head
	// keyBase makes the window keys of this source distinct.
	keyBase uint64
	// cells holds the cells of the located series, and states their content.
	cells  [][]atomic.Uint64
	states [locatedLength]cellState
	cache  windowCache
	// window is that of the current batch, or nil if it has no sample here.
	window *timelineWindow
	nodes  []*timelineNode
	// references is scratch space for one node or chunk per located series.
	references [locatedLength]uint32
}

func (c *headCursor) reset(source *head, keyBase uint64) {
	c.head, c.keyBase = source, keyBase
	c.cache.reset(source.deletionCount)
}

// findCells sets c.cells, and starts to load them.
func (c *headCursor) findCells(s *scanner, ids []SeriesID) {
	c.cells = c.cells[:0]
	for offset := 0; offset < len(ids); {
		cells := c.head.findCells(ids[offset], uint64(s.consecutiveCounts[offset]))
		cpu.Prefetch(unsafe.Pointer(&cells[0]), unsafe.Pointer(&cells[len(cells)-1]))
		c.cells, offset = append(c.cells, cells), offset+len(cells)
	}
}

// loadCells sets c.states, and prefetches their nodes and chunks.
func (c *headCursor) loadCells(s *scanner) {
	states, references := c.states[:0], c.references[:0]
	var previous uint32
	for _, cells := range c.cells {
		for index := range cells {
			state := cellState(cells[index].Load())
			states = append(states, state)
			if state.getNode() != previous && state != 0 {
				previous, references = state.getNode(), append(references, state.getNode())
			}
		}
	}
	if len(references) == 0 {
		return
	}
	nodes, chunks, chunkReferences := c.head.nodes.GetView(), c.head.chunks.GetView(), s.positions[:0]
	nodes.Prefetch(references)
	if !s.skipValues {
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

// prefetchTimelines follows all sequences back to minTime together, so that their cache
// misses overlap. It overwrites references, and reports whether many have passed the start of a chunk.
func prefetchTimelines(nodes arena.View[timelineNode], references []uint32, minTime int64) (needsPreviousChunks bool) {
	// Longer sequences would evict their own nodes.
	const maxLength = 4 * chunkLength
	sequenceCount, passedCount := len(references), 0
	for length := 0; len(references) > 0 && length < maxLength; length++ {
		parents := references[:0]
		for _, reference := range references {
			if node := nodes.Get(reference); node.parent != 0 && node.maxTime >= minTime {
				parents = append(parents, node.parent)
				if node.position%chunkLength == 0 {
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
func (c *headCursor) selectWindow(s *scanner, offset int) {
	node := c.states[offset].getNode()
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
		s.batch.late = append(s.batch.late, window.late...)
	}
}

// countSimilar returns how many series from offset on, up to limit, can be one batch.
func (c *headCursor) countSimilar(offset, limit int) int {
	if c.window != nil && len(c.window.histogramIndexes) > 0 {
		return 1
	}
	states := c.states[offset:][:limit]
	for count, state := range states {
		if state.getNode() != states[0].getNode() {
			return count
		}
	}
	return limit
}

// readValues fills the scanner's values from column on, and returns the number of columns.
func (c *headCursor) readValues(s *scanner, offset, column int) int {
	window, stride := c.window, len(s.batch.Timestamps)
	if window == nil {
		return 0
	}
	references, output := c.references[:s.batch.SeriesCount], s.values[column:]
	for index := range references {
		references[index] = c.states[offset+index].getChunk()
	}
	for _, span := range window.spans {
		if c.copySpan(output[span.index:], stride, references, span) {
			s.batch.MayHaveNaN = true
		}
	}
	for _, index := range window.histogramIndexes {
		s.getHistograms()[column+index] = c.head.getHistogram(output[index])
		output[index] = 0
	}
	return len(window.timestamps)
}

// chunkSpan is values that are consecutive both in a chunk and in a window.
type chunkSpan struct {
	// skipCount is the number of chunks back from that of the previous span, or from the newest.
	skipCount, slot, length uint32
	// index is that of the first value in the window.
	index int32
}

// copySpan moves each reference to the chunk of span, and copies the values.
func (c *headCursor) copySpan(output []float64, stride int, references []uint32, span chunkSpan) (mayHaveNaN bool) {
	chunks := c.head.chunks.GetView()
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
func (c *headCursor) loadWindow(s *scanner, window *timelineWindow, last uint32) {
	window.key, window.spans, window.histogramIndexes, window.late = c.keyBase|uint64(last), window.spans[:0], window.histogramIndexes[:0], window.late[:0]
	view, nodes, isSorted, hasAttributes := c.head.nodes.GetView(), c.nodes[:0], true, false
	for reference := last; reference != 0; {
		node := view.Get(reference)
		if node.maxTime < s.minTime {
			break
		}
		if node.timestamp >= s.minTime && node.timestamp <= s.maxTime {
			isSorted = isSorted && node.timestamp == node.maxTime
			hasAttributes = hasAttributes || node.attributes != 0
			nodes = append(nodes, node)
		}
		reference = node.parent
	}
	c.nodes = nodes
	window.timestamps = sliceutil.Resize(window.timestamps, len(nodes))
	for i, node := range nodes {
		window.timestamps[len(nodes)-1-i] = node.timestamp
	}
	if !isSorted {
		slices.Sort(window.timestamps)
	}
	chunk := view.Get(last).position / chunkLength
	if len(nodes) > 0 && isSorted && !hasAttributes && int(nodes[0].position-nodes[len(nodes)-1].position) == len(nodes)-1 {
		window.addConsecutiveValues(chunk, nodes[0].position)
		return
	}
	for i, node := range nodes {
		index := len(nodes) - 1 - i
		if !isSorted {
			index, _ = slices.BinarySearch(window.timestamps, node.timestamp)
		}
		window.addValue(chunkSpan{chunk - node.position/chunkLength, node.position % chunkLength, 1, int32(index)})
		chunk = node.position / chunkLength
		if node.isHistogram() {
			window.histogramIndexes = append(window.histogramIndexes, index)
		}
		if node.getTag() >= s.minTag {
			window.late = append(window.late, blockfile.LateSample{Timestamp: node.timestamp, Tag: node.getTag()})
		}
	}
}

// addValue adds a span of one value, which arrived before those of the other spans.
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
		length := min(count, lastPosition%chunkLength+1)
		count -= length
		w.spans = append(w.spans, chunkSpan{chunk - lastPosition/chunkLength, lastPosition%chunkLength + 1 - length, length, int32(count)})
		chunk, lastPosition = lastPosition/chunkLength, lastPosition-length
	}
}
