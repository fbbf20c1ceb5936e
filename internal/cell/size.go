package cell

// Size is the heap size of a History, in bytes.
type Size struct {
	// Groups is independent of the number of panes, and Cells nearly proportional to it.
	Groups, Cells int
	// Undo is the part that only earlier epochs need.
	Undo int
}

// MeasureSize returns the approximate size of h. The histories of a dictionary have equal parts of its size.
func (h *History) MeasureSize() Size {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return h.measureSize()
}

// Bytes returns the size of the newest epoch, and Size.Undo.
func (h *History) Bytes() (current, undo int) {
	size := h.MeasureSize()
	return size.Groups + size.Cells, size.Undo
}

func (h *History) measureSize() Size {
	// An advance is never refused, and all histories advance at once. So each counts the copies of its labels that one makes:
	// in the evaluation, in the reply and in the merge.
	const advanceCopyCount = 3
	dictionaryBytes := h.dictionary.getBytes() + advanceCopyCount*h.dictionary.GetLongLabelBytes()
	size := Size{Groups: int(dictionaryBytes)/max(h.dictionary.countHistories(), 1) + 4*(cap(h.numbers)+cap(h.groupsByNumber)) + 8*cap(h.correctedEpochs)}
	for _, t := range h.tiles {
		size.Cells += t.getBytes()
	}
	size.Undo = h.measureUndoBytes()
	return size
}

func (h *History) measureUndoBytes() (bytes int) {
	const runBytes = 48
	for _, version := range h.versions {
		if version.undo != nil {
			bytes += version.undo.cells.getBytes() + runBytes*len(version.undo.runs)
		}
	}
	return bytes
}

// generalCellBytes is the size of a cell in a table, without the buckets of a sketch and the members of a top-k cell.
var generalCellBytes = [...]float64{Rows: 12, Sum: 20, Count: 4, Min: 12, Max: 12, TopK: 32, BottomK: 32, Sketch: 24}

// Shape describes the groups of a summary, for estimates of size.
type Shape struct {
	Spec
	GroupCount float64
	// SeriesPerGroup and LabelBytes are means over the groups.
	SeriesPerGroup, LabelBytes float64
}

// CountCellItems returns the members of a top-k cell or the buckets of a sketch, and otherwise 0.
func (s Shape) CountCellItems() float64 {
	const maxBuckets = 300
	if s.Merge == Sketch {
		return min(s.SeriesPerGroup, maxBuckets)
	}
	return min(s.SeriesPerGroup, float64(s.K))
}

func (s Shape) getGeneralCellBytes() float64 {
	if s.Merge == Sketch {
		return generalCellBytes[s.Merge] + 8*s.CountCellItems()
	}
	return generalCellBytes[s.Merge] + memberBytes*s.CountCellItems()
}

// EstimateTableBytes predicts Table.Bytes.
func (s Shape) EstimateTableBytes(stepCount int) int64 {
	return int64(s.GroupCount * (groupOverheadBytes + s.getGeneralCellBytes()*float64(stepCount)))
}

// EstimateHistory predicts the mean size of a History that slides with paneCount panes, if no row is constant.
func (s Shape) EstimateHistory(paneCount int) Size {
	// A group has a location, index slots, a translation, two numbers, an epoch and a part of a posting list.
	// Its labels are references of a few bytes to the pool, whose size no single summary changes.
	const groupBytes, bytesPerReference = 44, 8
	// The first read of a summary, which sizes its tiles, usually has several times the panes of its live tail.
	panes, tilePanes := float64(paneCount), float64(chooseTilePanes(s.Spec, paneCount*min(paneCount/4, 5)))
	tileCount := 1 + (panes-1)/tilePanes
	rowBytes := 8 * panes
	switch {
	case s.K > 0 || s.Merge == Sketch || s.Merge != Count && s.Merge != Rows && s.SeriesPerGroup > maxVaryingCount:
		rowBytes = s.getGeneralCellBytes() * tileCount * tilePanes
	case s.Merge == Sum && s.SeriesPerGroup > 1:
		rowBytes += 4 * panes
	}
	return Size{
		Groups: int(s.GroupCount * (groupBytes + s.LabelBytes/bytesPerReference)),
		Cells:  int(s.GroupCount*(rowBytes+tileCount*float64(tileRowBytes)) + tileCount*(float64(emptyTileBytes)+tilePanes*float64(tilePaneBytes))),
	}
}

// GrowthCounter says when to measure a Table of sketches or histograms again. Their cells
// grow with their buckets, and a measurement visits all pages.
type GrowthCounter struct{ bucketCount int }

// AddBuckets reports true for about every MiB that the cells may have gained.
func (c *GrowthCounter) AddBuckets(count int) (isDue bool) {
	const maxBucketCount = 1 << 16
	if c.bucketCount += count; c.bucketCount < maxBucketCount {
		return false
	}
	c.bucketCount = 0
	return true
}
