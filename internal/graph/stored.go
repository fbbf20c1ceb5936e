package graph

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/budget"
	"panedb/internal/compiler"
	"panedb/internal/fanout"
	"panedb/internal/matrix"
	"panedb/internal/tilestore"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// The settled steps of answers are kept in the tile store. A node without the answer, as after a restart,
// a failover or an eviction, loads them and computes only the later steps.
//
//	payload = matrix uvarint(n) n*( node(16 bytes) varint(time) 3*float64(repair) )

const (
	// saveInterval is the time, in milliseconds, that settled steps must span before they are saved.
	saveInterval = 60_000
	// maxStoredBytes bounds the result that one request loads.
	maxStoredBytes = 64 << 20
)

// findHome is findHomeSummary, or nil for a request that is not stored.
func (r Request) findHome() *compiler.Summary {
	if r.Span == 0 || r.IsRule || r.IsOneOff {
		return nil
	}
	return findHomeSummary(r.Plan)
}

// findHomeSummary returns the summary whose owner evaluates plan, or nil if it reads none.
func findHomeSummary(plan *compiler.Node) *compiler.Summary {
	if plan.Kind == compiler.KindSummary {
		return new(plan.Summary)
	}
	for _, input := range ListInputsBySize(plan) {
		if home := findHomeSummary(input); home != nil {
			return home
		}
	}
	return nil
}

// ListInputsBySize puts the "many" side of a join first.
func ListInputsBySize(plan *compiler.Node) []*compiler.Node {
	join, isBinary := plan.Expression.(*parser.BinaryExpr)
	if isBinary && len(plan.Inputs) == 2 && join.VectorMatching != nil && join.VectorMatching.Card == parser.CardOneToMany {
		return []*compiler.Node{plan.Inputs[1], plan.Inputs[0]}
	}
	return plan.Inputs
}

// getGrid leaves out the span, so that all ranges of a panel share their tiles.
func (k answerKey) getGrid(home *compiler.Summary) tilestore.Grid {
	return tilestore.NewGrid(home.Tenant, compiler.NewNodeID(fmt.Sprint("answer ", k.variant), k.root), matrix.Steps{Start: k.phase, Interval: k.interval})
}

// listLeadingTiles returns the tiles that hold the first steps of request, without a gap.
func listLeadingTiles(store *tilestore.Store, grid tilestore.Grid, request Request) []tilestore.Tile {
	tiles, next := store.ListTiles(grid, request.Steps), request.Steps.Start
	for i, tile := range tiles {
		if tile.Steps.Start > next || tile.Epoch > request.Epoch.Number {
			return tiles[:i]
		}
		next = tile.Steps.End() + grid.Interval
	}
	return tiles
}

// loadVersion returns the stored steps that begin request, or nil. Refresh.beginVersion checks that they are valid.
// memory grows by the result. If it cannot, the request computes all its steps instead.
func (g *Graph) loadVersion(request Request, memory *budget.Reservation) *version {
	home := request.findHome()
	if home == nil || request.Steps.Start > topology.GetSettledTime(request.Epoch.Watermark) {
		return nil
	}
	location, grid := g.config.Summaries.LocateTiles(*home), request.getKey().getGrid(home)
	if location.Store == nil {
		return nil
	}
	tiles := listLeadingTiles(location.Store, grid, request)
	expectedEnd := min(request.Steps.End(), topology.GetSettledTime(request.Epoch.Watermark)-2*saveInterval-grid.Interval)
	if len(tiles) == 0 || tiles[len(tiles)-1].Steps.End() < expectedEnd {
		location.Store.Fetch(context.Background(), location.Peer, request.Steps, grid)
		tiles = listLeadingTiles(location.Store, grid, request)
	}
	loaded := &version{epoch: topology.Epoch{Watermark: math.MaxInt64}, isConfirmable: true}
	var parts []*matrix.Matrix
	partMemory := g.leaseAccount.NewReservation()
	defer partMemory.Close()
	maxBytes := min(maxStoredBytes, g.config.MaxReadBytes)
	for i := 0; i < len(tiles) && loaded.bytes < maxBytes; i++ {
		points, notes := readTile(location.Store, tiles[i])
		if points == nil {
			break
		} else if partMemory.Grow(points.MeasureBytes()) != nil {
			return nil
		}
		parts, loaded.notes, loaded.tiles, loaded.bytes = append(parts, points), append(loaded.notes, notes...), tiles[:i+1], loaded.bytes+points.MeasureBytes()
	}
	if len(parts) == 0 {
		return nil
	}
	steps := parts[0].Steps.Unite(parts[len(parts)-1].Steps)
	if matrix.ExceedsBytes(steps, parts, maxBytes) || partMemory.Grow(loaded.bytes) != nil {
		return nil
	}
	loaded.points = matrix.Concatenate(steps, parts)
	if partMemory.Close(); memory.Grow(loaded.points.MeasureBytes()) != nil {
		return nil
	}
	return loaded
}

// readTile returns nil points for a missing tile.
func readTile(store *tilestore.Store, tile tilestore.Tile) (points *matrix.Matrix, notes []Note) {
	store.Read(tile, func(payload []byte) { points, notes = decodeTile(tile, payload) })
	return points, notes
}

func decodeTile(tile tilestore.Tile, payload []byte) (*matrix.Matrix, []Note) {
	decoder := wire.NewDecoder(payload)
	points := fanout.DecodeMatrix(decoder)
	notes := wire.DecodeList(decoder, func(decoder *wire.Decoder) (note Note) {
		copy(note.Node[:], decoder.Next(len(note.Node)))
		note.Time, note.Repair.MinBound, note.Repair.MaxBound, note.Repair.MaxDeficit = decoder.Varint(), decoder.Float64(), decoder.Float64(), decoder.Float64()
		return note
	})
	if decoder.Finish() != nil || points == nil || points.Steps != tile.Steps {
		return nil, nil
	}
	return points, notes
}

func encodeTile(points *matrix.Matrix, notes []Note) []byte {
	var encoder wire.Encoder
	fanout.EncodeMatrix(&encoder, points)
	wire.EncodeList(&encoder, notes, func(encoder *wire.Encoder, note Note) {
		encoder.Bytes = append(encoder.Bytes, note.Node[:]...)
		encoder.Varint(note.Time)
		encoder.Float64s([]float64{note.Repair.MinBound, note.Repair.MaxBound, note.Repair.MaxDeficit})
	})
	return encoder.Bytes
}

// SaveAnswers schedules the saving of all settled steps.
func (g *Graph) SaveAnswers() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, current := range g.answers {
		g.scheduleSave(current, current.version.Load(), 1)
	}
}

// scheduleSave stores the settled steps of v, if those that are not saved yet span minDuration. It requires the mutex.
func (g *Graph) scheduleSave(saved *answer, v *version, minDuration int64) {
	steps := v.points.Steps
	settled := steps.Slice(0, steps.CountThrough(topology.GetSettledTime(v.epoch.Watermark)))
	if saved.home == nil || !v.isConfirmable || settled.Count == 0 || v.bytes > maxStoredBytes ||
		saved.savedSteps.Count > 0 && settled.Start >= saved.savedSteps.Start && settled.End() < saved.savedSteps.End()+minDuration {
		return
	}
	home, key, stepCost := saved.home, saved.key, max(saved.stepReadCost, saved.estimateSteps(1)/2)
	location := g.config.Summaries.LocateTiles(*home)
	saveTiles := func() {
		grid := key.getGrid(home)
		for _, part := range tilestore.SplitSteps(settled) {
			v.saveTile(location.Store, grid, part, stepCost)
		}
		location.Store.Replicate(grid, settled, location.Peer)
	}
	if !location.IsOwned || location.Store.Schedule(v.bytes, saveTiles) {
		saved.savedSteps = settled
	}
}

// saveTile stores steps, which lie in one tile, together with the adjacent valid steps that it has.
func (v *version) saveTile(store *tilestore.Store, grid tilestore.Grid, steps matrix.Steps, stepCost time.Duration) {
	tile := grid.NewTile(steps, v.epoch.Number, 0)
	var parts []*matrix.Matrix
	var notes []Note
	for _, previous := range store.ListTiles(grid, steps.Slice(-1, steps.Count+1)) {
		if previous.Key != tile.Key || previous.Epoch <= tile.Epoch && !v.confirms(previous.Epoch, previous.Steps) {
			continue
		}
		if previous.Epoch > tile.Epoch || previous.Steps.Unite(steps) == previous.Steps {
			return
		}
		held := previous.Steps
		for _, kept := range []matrix.Steps{held.Slice(0, held.CountThrough(steps.Start-1)), held.Slice(held.CountThrough(steps.End()), held.Count)} {
			if kept.Count == 0 {
				continue
			}
			if points, previousNotes := readTile(store, previous); points != nil {
				parts, notes, tile.Steps = append(parts, points.SelectSteps(kept)), append(notes, selectNotes(previousNotes, kept)...), tile.Steps.Unite(kept)
			}
		}
	}
	tile.Cost = stepCost * time.Duration(tile.Steps.Count)
	store.Write(tile, encodeTile(matrix.Concatenate(tile.Steps, append(parts, v.points.SelectSteps(steps))), append(notes, selectNotes(v.notes, steps)...)))
}

func selectNotes(notes []Note, steps matrix.Steps) []Note {
	return slices.DeleteFunc(slices.Clone(notes), func(note Note) bool { return note.Time < steps.Start || note.Time > steps.End() })
}

// confirmTiles reports whether the tiles of the previous version are valid at the epoch of next. It deletes those that are not.
func (r *Refresh) confirmTiles(next *version) bool {
	invalid := slices.DeleteFunc(slices.Clone(r.previous.tiles), func(tile tilestore.Tile) bool { return next.isConfirmable && next.confirms(tile.Epoch, tile.Steps) })
	if len(invalid) == 0 {
		return true
	}
	if store := r.graph.config.Summaries.LocateTiles(*r.request.findHome()).Store; store != nil {
		store.Remove(invalid...)
	}
	return false
}
