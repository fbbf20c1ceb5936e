package cell

import (
	"cmp"
	"math/bits"
	"slices"

	"panedb/internal/matrix"
)

// A tile has a power of two of panes within these bounds.
const minTilePanes, maxTilePanes = 2, 32

// chooseTilePanes returns the largest size for a history of at least half of that. The panes that a tile does
// not hold take memory only in general rows, but each tile has a tileRow for every group.
// Shorter histories, and those with only general rows, keep their unused cells to about a third.
func chooseTilePanes(spec Spec, paneCount int) int {
	if spec.K == 0 && spec.Merge != Sketch && paneCount >= maxTilePanes/2 {
		return maxTilePanes
	}
	return min(max(1<<bits.Len(uint(paneCount/5)), minTilePanes), maxTilePanes)
}

// segment is the part of some steps that lies in one tile: count steps from the
// index firstStep, of which the first is the pane firstPane of the tile.
type segment struct {
	*tile
	firstStep, firstPane, count int
	// stride is the number of panes between two steps, and paneMask has a bit for the pane of each step.
	stride   int
	paneMask uint32
}

func floorModulo(value, modulus int64) int64 { return (value%modulus + modulus) % modulus }

// AlignDown returns the time of the last pane at or before time.
func AlignDown(time, paneWidth int64) int64 { return time - floorModulo(time, paneWidth) }

// GetPanes returns the panes in the inclusive range of times, which may be none.
func GetPanes(minTime, maxTime, paneWidth int64) matrix.Steps {
	return Grid{PaneWidth: paneWidth}.GetPanes(minTime, maxTime)
}

// Grid is the times Phase + n*PaneWidth, in milliseconds, with 0 <= Phase < PaneWidth.
type Grid struct{ PaneWidth, Phase int64 }

// GetGrid returns the Grid of which steps are consecutive panes.
func GetGrid(steps matrix.Steps) Grid {
	return Grid{steps.Interval, floorModulo(steps.Start, steps.Interval)}
}

// AlignDown returns the time of the last pane at or before time.
func (g Grid) AlignDown(time int64) int64 {
	return time - floorModulo(time%g.PaneWidth-g.Phase, g.PaneWidth)
}

// GetPanes returns the panes in the inclusive range of times, which may be none.
func (g Grid) GetPanes(minTime, maxTime int64) matrix.Steps {
	start := minTime + floorModulo(g.Phase-minTime%g.PaneWidth, g.PaneWidth)
	return matrix.Steps{Start: start, Interval: g.PaneWidth, Count: max(int((g.AlignDown(maxTime)-start)/g.PaneWidth)+1, 0)}
}

// Includes reports whether every step is the time of a pane.
func (g Grid) Includes(steps matrix.Steps) bool {
	steps.Start -= g.Phase
	return IsAligned(steps, g.PaneWidth)
}

func (h *History) getGrid() Grid { return Grid{h.paneWidth, h.phase} }

func (h *History) getTileStart(time int64) int64 {
	return Grid{h.GetTileWidth(), h.phase}.AlignDown(time)
}

// GetTileWidth returns the time that one tile spans, in milliseconds.
func (h *History) GetTileWidth() int64 { return h.paneWidth * int64(h.tilePanes) }

// findTile returns the index that the tile of time has or would have.
func (h *History) findTile(time int64) (index int, found bool) {
	return slices.BinarySearchFunc(h.tiles, h.getTileStart(time), func(t *tile, start int64) int { return cmp.Compare(t.start, start) })
}

// listSegments divides aligned steps among the existing tiles.
func (h *History) listSegments(steps matrix.Steps) (segments []segment) {
	first, _ := h.findTile(steps.Start)
	for _, t := range h.tiles[first:] {
		from, to := steps.CountThrough(t.start-1), steps.CountThrough(t.start+h.GetTileWidth()-1)
		if from == steps.Count {
			break
		}
		if from < to {
			s := segment{tile: t, firstStep: from, firstPane: int((steps.Time(from) - t.start) / h.paneWidth), count: to - from, stride: int(max(steps.Interval/h.paneWidth, 1))}
			for step := range s.count {
				s.paneMask |= 1 << (s.firstPane + step*s.stride)
			}
			segments = append(segments, s)
		}
	}
	return segments
}

// createTiles makes sure that all panes have a tile.
func (h *History) createTiles(panes matrix.Steps) {
	for start := h.getTileStart(panes.Start); start <= panes.End(); start += h.GetTileWidth() {
		if index, found := h.findTile(start); !found {
			h.tiles = slices.Insert(h.tiles, index, newTile(h.spec, start, h.tilePanes))
		}
	}
}

// listHeld returns, ascending, the longest runs within panes that are valid at an epoch.
func (h *History) listHeld(panes matrix.Steps, epoch uint64) (runs []matrix.Steps) {
	for _, s := range h.listSegments(panes) {
		for i, since := range s.heldSince[s.firstPane:][:s.count] {
			switch step, last := s.firstStep+i, len(runs)-1; {
			case since == 0 || since > epoch:
			case last >= 0 && runs[last].End() == panes.Time(step-1):
				runs[last].Count++
			default:
				runs = append(runs, panes.Slice(step, step+1))
			}
		}
	}
	return runs
}

// dropPanes ends the coverage of the panes for which isDropped is true, and frees the tiles left empty.
func (h *History) dropPanes(isDropped func(time int64, heldSince uint64) bool) {
	for _, t := range h.tiles {
		droppedMask := uint32(0)
		for pane, since := range t.heldSince {
			if since != 0 && isDropped(t.start+int64(pane)*h.paneWidth, since) {
				droppedMask |= 1 << pane
			}
		}
		t.dropPanes(droppedMask)
	}
	tileCount := len(h.tiles)
	h.tiles = slices.DeleteFunc(h.tiles, (*tile).isEmpty)
	if len(h.tiles) < tileCount {
		h.removeDeadGroups()
	}
}

// copyRow adds the cells of a group at the steps of segments to the cells of target from first on.
func copyRow(target storage, first, group int, segments []segment, buffer *packBuffer) {
	for i := range segments {
		segments[i].copyCells(target, first+segments[i].firstStep, group, buffer)
	}
}
