package store

import (
	"slices"
	"unsafe"

	"panedb/internal/sliceutil"
	"panedb/internal/store/cpu"
)

// headCursor reads one head for a scanner.
type headCursor struct {
	head *head
	// keyBase makes the window keys of this source distinct.
	keyBase uint64
	// states holds the cell of each located series.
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

// locate loads the cells of ids, and prefetches their nodes and chunks.
func (c *headCursor) locate(s *scanner, ids []SeriesID) {
	h, states, nodes := c.head, c.states[:len(ids)], c.references[:0]
	h.loadCells(states, ids)
	var previous uint32
	for _, state := range states {
		if state == 0 {
			continue
		}
		cpu.Prefetch(unsafe.Pointer(h.chunks.Get(state.getChunk())), unsafe.Pointer(h.nodes.Get(state.getNode())))
		if state.getNode() != previous {
			previous, nodes = state.getNode(), append(nodes, state.getNode())
		}
	}
	if c.prefetchTimelines(nodes, s.minTime) > chunkLength/2 && !s.skipValues {
		for _, state := range states {
			if state != 0 {
				chunk := unsafe.Pointer(h.chunks.Get(h.chunks.Get(state.getChunk()).previous))
				cpu.Prefetch(chunk, chunk)
			}
		}
	}
}

// prefetchTimelines follows all sequences back to minTime together, so that their
// cache misses overlap. It overwrites nodes and returns the greatest length.
func (c *headCursor) prefetchTimelines(nodes []uint32, minTime int64) (length int) {
	// Longer sequences would evict their own nodes.
	const maxLength = 4 * chunkLength
	for ; len(nodes) > 0 && length < maxLength; length++ {
		parents := nodes[:0]
		for _, reference := range nodes {
			if node := c.head.nodes.Get(reference); node.parent != 0 && node.maxTime >= minTime {
				parent := c.head.nodes.Get(node.parent)
				cpu.Prefetch(unsafe.Pointer(parent), unsafe.Pointer(&parent.position))
				parents = append(parents, node.parent)
			}
		}
		nodes = parents
	}
	return length - 1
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
func (c *headCursor) copySpan(output []float64, stride int, references []uint32, span chunkSpan) (hasNaN bool) {
	chunks := &c.head.chunks
	for range span.skipCount {
		for index, reference := range references {
			references[index] = chunks.Get(reference).previous
		}
	}
	for index, reference := range references {
		row := output[index*stride:][:span.length]
		for i, value := range chunks.Get(reference).values[span.slot:][:span.length] {
			row[i] = value
			if value != value {
				hasNaN = true
			}
		}
	}
	return hasNaN
}

// loadWindow collects the samples in range from the sequence that ends at last.
func (c *headCursor) loadWindow(s *scanner, window *timelineWindow, last uint32) {
	nodes, isSorted := c.nodes[:0], true
	for reference := last; reference != 0; {
		node := c.head.nodes.Get(reference)
		if node.maxTime < s.minTime {
			break
		}
		if node.timestamp >= s.minTime && node.timestamp <= s.maxTime {
			isSorted = isSorted && node.timestamp == node.maxTime
			nodes = append(nodes, node)
		}
		reference = node.parent
	}
	c.nodes, window.key = nodes, c.keyBase|uint64(last)
	window.timestamps = sliceutil.Resize(window.timestamps, len(nodes))
	for i, node := range nodes {
		window.timestamps[len(nodes)-1-i] = node.timestamp
	}
	if !isSorted {
		slices.Sort(window.timestamps)
	}
	window.spans, window.histogramIndexes, window.late = window.spans[:0], window.histogramIndexes[:0], window.late[:0]
	chunk := c.head.nodes.Get(last).position / chunkLength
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
			window.late = append(window.late, lateSample{node.timestamp, node.getTag()})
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
