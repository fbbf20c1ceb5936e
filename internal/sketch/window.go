package sketch

import (
	"slices"
	"sync"
)

// window is a dense histogram over the keys that some sketches use. Adding or
// retracting a sketch costs one indexed addition per bucket, with no merging.
type window struct {
	// positions maps a key to its index in keys, plus one. It is all zero between uses.
	positions [keyCount]int32
	keys      []int32
	// buckets is parallel to keys. It is a Sketch that may have empty buckets.
	buckets Sketch
}

var windowPool = sync.Pool{New: func() any { return new(window) }}

// SlideQuantile sets results[i] to the q-quantile of the window that begins at
// pane i*stride and has width panes, or to empty if that has no values. Each row
// has one sketch per pane, and a window pools all rows.
func SlideQuantile(results []float64, rows [][]Sketch, stride, width int, q, empty float64) {
	w := windowPool.Get().(*window)
	w.indexKeys(rows)
	var count uint64
	from, to := 0, 0
	for i := range results {
		start := i * stride
		count -= w.addPanes(rows, from, min(to, start), true)
		count += w.addPanes(rows, max(to, start), start+width, false)
		if from, to, results[i] = start, start+width, empty; count > 0 {
			results[i] = w.buckets.findQuantile(q, count)
		}
	}
	for _, key := range w.keys {
		w.positions[key] = 0
	}
	windowPool.Put(w)
}

func (w *window) indexKeys(rows [][]Sketch) {
	w.keys, w.buckets = w.keys[:0], w.buckets[:0]
	for _, row := range rows {
		for _, pane := range row {
			for _, bucket := range pane {
				if key := bucket >> countBits; w.positions[key] == 0 {
					w.positions[key], w.keys = 1, append(w.keys, int32(key))
				}
			}
		}
	}
	slices.Sort(w.keys)
	for i, key := range w.keys {
		w.positions[key], w.buckets = int32(i+1), append(w.buckets, uint64(key)<<countBits)
	}
}

// addPanes adds or retracts the panes in [from, to) and returns their number of values.
func (w *window) addPanes(rows [][]Sketch, from, to int, isRetraction bool) (total uint64) {
	buckets, sign := w.buckets, uint64(1)
	if isRetraction {
		sign = -sign
	}
	for _, row := range rows {
		for _, pane := range row[from:to] {
			for _, bucket := range pane {
				buckets[w.positions[bucket>>countBits]-1] += sign * (bucket & countMask)
				total += bucket & countMask
			}
		}
	}
	return total
}
