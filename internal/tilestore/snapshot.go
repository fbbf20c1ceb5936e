package tilestore

import (
	"bytes"
	"encoding/binary"
	"time"

	"panedb/internal/cell"
	"panedb/internal/matrix"
	"panedb/internal/topology"
)

// SnapshotKind names a use of snapshots: tiles that hold some state as of one watermark, which is their only step. It has 8 bytes.
type SnapshotKind string

// The kinds of snapshots.
const (
	TailKind   SnapshotKind = "livetail"
	DemandKind SnapshotKind = "demands "
)

// maxSnapshotAge, in milliseconds, is twice the span of a live tail.
const maxSnapshotAge = 2 * topology.MaxLateness

// NewSnapshotGrid returns the Grid of a list of snapshots.
func NewSnapshotGrid(kind SnapshotKind, tenantHash, listID uint64) Grid {
	grid := Grid{Tenant: tenantHash, Interval: topology.PaneWidth}
	copy(grid.Node[:], binary.BigEndian.AppendUint64([]byte(kind), listID))
	return grid
}

// HasKind reports whether g is from NewSnapshotGrid with kind.
func (g Grid) HasKind(kind SnapshotKind) bool { return bytes.HasPrefix(g.Node[:], []byte(kind)) }

// NewSnapshot describes a snapshot, which replaces the one with the same index.
func (g Grid) NewSnapshot(index uint64, watermark int64, epoch uint64, cost time.Duration) Tile {
	return Tile{Key{g, int64(index)}, matrix.Steps{Start: cell.AlignDown(watermark, g.Interval), Interval: g.Interval, Count: 1}, epoch, cost}
}

// GetSnapshotTimes returns the steps of the snapshots that are still useful at watermark.
func GetSnapshotTimes(watermark int64) matrix.Steps {
	return cell.GetPanes(watermark-maxSnapshotAge, watermark+maxSnapshotAge, topology.PaneWidth)
}

// RemoveOldSnapshots deletes the snapshots before GetSnapshotTimes.
func (s *Store) RemoveOldSnapshots(watermark int64) {
	s.Remove(s.SelectTiles(func(tile Tile) bool {
		return tile.Steps.Start < watermark-maxSnapshotAge && (tile.HasKind(TailKind) || tile.HasKind(DemandKind))
	})...)
}
