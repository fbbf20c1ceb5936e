package store

import (
	"cmp"
	"slices"
	"unsafe"

	"panedb/internal/store/cpu"
)

// headCursor reads one head for a scanner.
type headCursor struct {
	head *head
	// keyBase makes the window keys of this source distinct.
	keyBase uint64
	// states holds the cell of each series of the located batch, followed by zeros.
	states [scanBatchLength + 2*prefetchDistance]cellState
	cache  windowCache
	nodes  []*timelineNode
	chunks []*valueChunk
}

func (c *headCursor) reset(source *head, keyBase uint64) {
	c.head, c.keyBase = source, keyBase
	c.cache.clear()
}

// prefetchDistance is the number of series between a prefetch and its use.
const prefetchDistance = 12

// locate loads the cells of ids and starts the prefetches for the first of them.
func (c *headCursor) locate(ids []SeriesID) {
	for index, id := range ids {
		c.states[index] = c.head.loadCell(id)
	}
	clear(c.states[len(ids):][:2*prefetchDistance])
	for index := range min(len(ids), 2*prefetchDistance) {
		c.prefetch(c.states[index], 0)
	}
	for index := range min(len(ids), prefetchDistance) {
		c.prefetch(0, c.states[index])
	}
}

// prefetch starts to load the newest chunk and node of far, and the chunk before
// the newest of near, which an earlier call has passed as far.
func (c *headCursor) prefetch(far, near cellState) {
	h := c.head
	if far != 0 {
		cpu.Prefetch(unsafe.Pointer(h.chunks.Get(far.getChunk())), unsafe.Pointer(h.nodes.Get(far.getNode())))
	}
	if near != 0 {
		cpu.Prefetch(unsafe.Pointer(h.chunks.Get(h.chunks.Get(near.getChunk()).previous)), unsafe.Pointer(h.nodes.Get(h.nodes.Get(near.getNode()).parent)))
	}
}

// read adds the samples of a cell to the scanner's current series.
func (c *headCursor) read(s *scanner, state cellState) {
	h := c.head
	window, found := c.cache.find(c.keyBase | uint64(state.getNode()))
	if !found {
		c.loadWindow(s, window, state.getNode())
	}
	if len(window.timestamps) == 0 {
		return
	}
	output := s.addWindow(window)
	if len(window.late) > 0 {
		s.series.late = append(s.series.late, window.late...)
	}
	if s.skipValues {
		return
	}
	c.chunks = resize(c.chunks, window.chunkCount)
	chunks, reference := c.chunks, state.getChunk()
	for index := range chunks {
		chunks[index] = h.chunks.Get(reference)
		reference = chunks[index].previous
	}
	for index, slot := range window.slots[:len(output)] {
		value := chunks[slot/8].values[slot%8]
		if output[index] = value; value != value {
			s.series.MayHaveNaN = true
		}
	}
	for _, index := range window.histogramIndexes {
		s.extendHistograms()[len(s.values)-len(output)+index] = h.getHistogram(output[index])
		output[index] = 0
	}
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
	c.nodes = nodes
	if !isSorted {
		slices.SortFunc(nodes, func(a, b *timelineNode) int { return cmp.Compare(b.timestamp, a.timestamp) })
	}

	window.key, window.chunkCount = c.keyBase|uint64(last), 0
	window.timestamps, window.slots = resize(window.timestamps, len(nodes)), resize(window.slots, len(nodes))
	window.histogramIndexes, window.late = window.histogramIndexes[:0], window.late[:0]
	lastChunk := c.head.nodes.Get(last).position / chunkLength
	for index := range nodes {
		node := nodes[len(nodes)-1-index]
		chunk := lastChunk - node.position/chunkLength
		window.timestamps[index], window.slots[index] = node.timestamp, chunk*8+node.position%chunkLength
		window.chunkCount = max(window.chunkCount, int(chunk)+1)
		if node.isHistogram() {
			window.histogramIndexes = append(window.histogramIndexes, index)
		}
		if node.getTag() >= s.minTag {
			window.late = append(window.late, lateSample{node.timestamp, node.getTag()})
		}
	}
}
