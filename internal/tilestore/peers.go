package tilestore

import (
	"context"
	"os"
	"slices"
	"time"

	"panedb/internal/cell"
	"panedb/internal/matrix"
	"panedb/internal/rpc"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// These methods exist from topology.ClusterVersion4 on. Each request begins with the fileVersion.
const (
	// offerMethod takes file names, and returns those that the called node lacks.
	offerMethod = "copy.offer"
	// putMethod takes files.
	putMethod = "copy.put"
	// fetchMethod returns the files that the caller lacks. It is not in the lane of the other two, since a read waits for it.
	//
	//	request = version steps uvarint(n) n*( uint64(tenant) node(16 bytes) varint(interval) varint(phase) ) texts(known names)
	//	files   = *blob(file)
	fetchMethod = "owner.fetch"
)

const (
	copyInterval, copyTimeout = time.Second, 5 * time.Second
	// fetchTimeout bounds what a slow peer adds to a read.
	fetchTimeout = 100 * time.Millisecond
	// A message takes no further file once it has pageBytes.
	pageBytes = 4 << 20
)

func newRequestEncoder() *wire.Encoder { return &wire.Encoder{Bytes: []byte{fileVersion}} }

func (s *Store) registerHandlers() {
	for method, serve := range map[string]func(*wire.Decoder, *wire.Encoder){
		offerMethod: s.serveOffer, fetchMethod: s.serveFetch, putMethod: func(request *wire.Decoder, _ *wire.Encoder) { s.acceptFiles(request, 0) },
	} {
		s.config.Transport.Handle(method, rpc.CatchPanics(func(_ context.Context, request []byte) ([]byte, error) {
			decoder, reply := wire.NewDecoder(request), &wire.Encoder{}
			decoder.Version("tile request", fileVersion)
			serve(decoder, reply)
			return reply.Bytes, decoder.Finish()
		}))
	}
}

// Replicate copies the tiles of ListTiles to peer in the background, unless it has them or is 0.
func (s *Store) Replicate(grid Grid, steps matrix.Steps, peer topology.NodeID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, e := range s.listEntries(grid, steps) {
		if peer != 0 && e.peer != peer {
			s.uncopied[peer] = append(s.uncopied[peer], e)
		}
		e.peer = peer
	}
}

// copyTiles sends the tiles that Replicate has listed. After a failure, its next call lists them again.
func (s *Store) copyTiles(ctx context.Context) {
	s.copying.Lock()
	defer s.copying.Unlock()
	s.mutex.Lock()
	uncopied := s.uncopied
	s.uncopied = map[topology.NodeID][]*entry{}
	s.mutex.Unlock()
	for peer, entries := range uncopied {
		if s.sendEntries(ctx, peer, entries) != nil {
			s.mutex.Lock()
			for _, e := range entries {
				e.peer = 0
			}
			s.mutex.Unlock()
		}
	}
}

func (s *Store) sendEntries(ctx context.Context, peer topology.NodeID, entries []*entry) error {
	offer := newRequestEncoder()
	wire.EncodeList(offer, entries, func(encoder *wire.Encoder, e *entry) { encodeTile(encoder, e.Tile) })
	reply, err := s.callPeer(ctx, copyTimeout, peer, offerMethod, offer)
	for missing := wire.DecodeList(wire.NewDecoder(reply), decodeTile); len(missing) > 0 && err == nil; {
		page := newRequestEncoder()
		missing = s.appendFiles(page, missing)
		_, err = s.callPeer(ctx, copyTimeout, peer, putMethod, page)
	}
	return err
}

func (s *Store) callPeer(ctx context.Context, timeout time.Duration, peer topology.NodeID, method string, request *wire.Encoder) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return s.config.CallPeer(ctx, peer, method, request.Bytes)
}

func encodeTile(encoder *wire.Encoder, tile Tile) { encoder.Text(tile.getFileName()) }

// decodeTile returns the zero Tile, which has no file, for an invalid name.
func decodeTile(decoder *wire.Decoder) Tile {
	tile, _ := parseFileName(decoder.Text())
	return tile
}

func (s *Store) needsTile(tile Tile) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	position, found := s.findEntry(tile.Key)
	return !s.isErased(tile) && (!found || tile.supersedes(s.entries[tile.Grid][position].Tile))
}

func (s *Store) serveOffer(request *wire.Decoder, reply *wire.Encoder) {
	isDeclined := func(tile Tile) bool { return !s.needsTile(tile) || !s.HasSpace() }
	wire.EncodeList(reply, slices.DeleteFunc(wire.DecodeList(request, decodeTile), isDeclined), encodeTile)
}

// appendFiles fills a message, and returns the remaining tiles.
func (s *Store) appendFiles(message *wire.Encoder, tiles []Tile) []Tile {
	for ; len(tiles) > 0 && len(message.Bytes) < pageBytes; tiles = tiles[1:] {
		if data, err := os.ReadFile(s.getPath(tiles[0])); err == nil {
			message.Blob(data)
		}
	}
	return tiles
}

func (s *Store) acceptFiles(message *wire.Decoder, sender topology.NodeID) {
	for len(message.Rest()) > 0 && message.Err() == nil {
		data := message.Blob()
		if tile, _, err := decodeFile(s.config.ClusterID, data); err == nil && s.needsTile(tile) && s.writeFile(tile, data, sender) {
			s.metrics.receivedTiles.Inc()
		}
	}
}

// Fetch adds the tiles of grids in the time range of steps that only peer has, unless peer is 0 or slow.
func (s *Store) Fetch(ctx context.Context, peer topology.NodeID, steps matrix.Steps, grids ...Grid) {
	if peer == 0 || !s.HasSpace() {
		return
	}
	request := newRequestEncoder()
	cell.EncodeSteps(request, steps)
	var known []Tile
	wire.EncodeList(request, grids, func(encoder *wire.Encoder, grid Grid) {
		encoder.Uint64(grid.Tenant)
		encoder.Bytes = append(encoder.Bytes, grid.Node[:]...)
		encoder.Varint(grid.Interval)
		encoder.Varint(grid.Phase)
		known = append(known, s.ListTiles(grid, steps)...)
	})
	wire.EncodeList(request, known, encodeTile)
	reply, _ := s.callPeer(ctx, fetchTimeout, peer, fetchMethod, request) // The caller computes what is missing.
	s.acceptFiles(wire.NewDecoder(reply), peer)
}

func (s *Store) serveFetch(request *wire.Decoder, reply *wire.Encoder) {
	steps := cell.DecodeSteps(request)
	var tiles []Tile
	for range request.Count() {
		grid := Grid{Tenant: request.Uint64()}
		copy(grid.Node[:], request.Next(len(grid.Node)))
		grid.Interval, grid.Phase = request.Varint(), request.Varint()
		tiles = append(tiles, s.ListTiles(grid, steps)...)
	}
	known := map[Key]Tile{}
	for _, tile := range wire.DecodeList(request, decodeTile) {
		known[tile.Key] = tile
	}
	s.appendFiles(reply, slices.DeleteFunc(tiles, func(tile Tile) bool { return !tile.supersedes(known[tile.Key]) }))
}
