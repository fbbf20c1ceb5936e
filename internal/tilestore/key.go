package tilestore

import (
	"fmt"
	"time"

	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/tenant"
)

// StepsPerTile is the number of consecutive steps that share a Key.
const StepsPerTile = 64

// Grid identifies the results of one expression at the times Phase + n*Interval.
type Grid struct {
	// Tenant is a tenant.ID.Hash.
	Tenant          uint64
	Node            compiler.NodeID
	Interval, Phase int64
}

// NewGrid returns the Grid that includes steps.
func NewGrid(tenantID tenant.ID, node compiler.NodeID, steps matrix.Steps) Grid {
	return Grid{tenantID.Hash(), node, steps.Interval, cell.GetGrid(steps).Phase}
}

// Key identifies a tile: the steps of a Grid with n from Index*StepsPerTile on.
type Key struct {
	Grid
	Index int64
}

// getIndex returns the Key.Index of the first of steps.
func getIndex(steps matrix.Steps) int64 {
	return cell.AlignDown((steps.Start-cell.GetGrid(steps).Phase)/steps.Interval, StepsPerTile) / StepsPerTile
}

// SplitSteps cuts steps at the bounds of tiles.
func SplitSteps(steps matrix.Steps) (parts []matrix.Steps) {
	for steps.Count > 0 {
		count := min(int((getIndex(steps)+1)*StepsPerTile-(steps.Start-cell.GetGrid(steps).Phase)/steps.Interval), steps.Count)
		parts, steps = append(parts, steps.Slice(0, count)), steps.Slice(count, steps.Count)
	}
	return parts
}

// Tile describes the stored steps of a Key.
type Tile struct {
	Key
	Steps matrix.Steps
	// Epoch is the number of the epoch whose results the tile holds.
	Epoch uint64
	// Cost is the work of computing them again.
	Cost time.Duration
}

// NewTile describes one element of SplitSteps.
func (g Grid) NewTile(steps matrix.Steps, epoch uint64, cost time.Duration) Tile {
	return Tile{Key{g, getIndex(steps)}, steps, epoch, cost}
}

// nameFormat has every field of a Tile, so that a start reads no file.
const nameFormat = "%x_%x_%d_%d_%d_%d_%d_%d.tile"

func (t Tile) getFileName() string {
	return fmt.Sprintf(nameFormat, t.Tenant, t.Node[:], t.Interval, t.Index, t.Steps.Start, t.Steps.Count, t.Epoch, int64(t.Cost))
}

func parseFileName(name string) (t Tile, isValid bool) {
	var node []byte
	if _, err := fmt.Sscanf(name, nameFormat, &t.Tenant, &node, &t.Interval, &t.Index, &t.Steps.Start, &t.Steps.Count, &t.Epoch, &t.Cost); err != nil || t.Interval <= 0 || t.Steps.Count <= 0 {
		return Tile{}, false
	}
	copy(t.Node[:], node)
	t.Steps.Interval = t.Interval
	t.Phase = cell.GetGrid(t.Steps).Phase
	return t, t.getFileName() == name
}

// supersedes reports whether t should replace other, which has the same Key, on another node.
func (t Tile) supersedes(other Tile) bool {
	return t.Epoch > other.Epoch || t.Epoch == other.Epoch && t.Steps.Count > other.Steps.Count
}
