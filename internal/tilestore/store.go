// Package tilestore keeps computed results on disk, compressed, within a budget, and copies them to a second node.
//
// # Contract
//
// It is only a cache. Read passes on the bytes that Write was given for that very Tile, or nothing.
// Any tile may be missing at any time, and its caller then recomputes it. The store does not know
// whether a tile is still valid: the caller compares Tile.Epoch with a changelist.List on every read.
//
// All methods are safe for concurrent use.
package tilestore

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/prometheus/client_golang/prometheus"

	"panedb/internal/budget"
	"panedb/internal/disk"
	"panedb/internal/matrix"
	"panedb/internal/rpc"
	"panedb/internal/syncutil"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

// Config holds the dependencies of a Store.
type Config struct {
	// Directory holds the tiles of the cluster with ClusterID, and nothing else.
	Directory, ClusterID string
	// Transport receives the calls that CallPeer makes on other nodes.
	Transport *rpc.Transport
	CallPeer  func(ctx context.Context, peer topology.NodeID, method string, request []byte) ([]byte, error)
	// The remaining fields may be nil. GetFreeBytes defaults to disk.GetFreeBytes.
	GetFreeBytes func(directory string) (int64, error)
	Budget       *budget.Budget
	Logger       *slog.Logger
	Registerer   prometheus.Registerer
}

// Store is the tiles of one node.
type Store struct {
	config  Config
	metrics *metrics
	account *budget.Account
	tasks   *syncutil.TaskGroup
	jobs    chan job
	// queuedBytes is the memory that jobs retain.
	queuedBytes atomic.Int64
	// copying is held by copyTiles.
	copying sync.Mutex

	mutex sync.Mutex
	// entries ascend by Key.Index.
	entries               map[Grid][]*entry
	tileCount             int
	usedBytes, limitBytes int64
	sweptAt               time.Time
	// minEpochs holds the arguments of EraseTiles, by Grid.Tenant.
	minEpochs map[uint64]uint64
	// uncopied holds the entries that await copyTiles, by their peer.
	uncopied map[topology.NodeID][]*entry
}

// entry is one file. Store.mutex guards usedAt and peer.
type entry struct {
	Tile
	// bytes is the disk space of the file.
	bytes int64
	// usedAt is in Unix seconds.
	usedAt int64
	// peer is the node that has a copy or is about to get one, or 0.
	peer topology.NodeID
}

// Open lists the files of the directory, and starts the background work. A directory that
// cannot be used gives a Store that holds nothing.
func Open(config Config) *Store {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if config.GetFreeBytes == nil {
		config.GetFreeBytes = disk.GetFreeBytes
	}
	s := &Store{
		config: config, account: config.Budget.NewAccount("tile-store", budget.ClassRead), tasks: syncutil.NewTaskGroup(),
		jobs: make(chan job, maxJobCount), entries: map[Grid][]*entry{}, uncopied: map[topology.NodeID][]*entry{}, minEpochs: map[uint64]uint64{},
	}
	s.metrics = newMetrics(config.Registerer, s)
	if err := s.indexFiles(); err != nil {
		config.Logger.Warn("Listing the stored tiles failed; reads compute them again", "err", err)
	}
	s.enforceBudget()
	s.registerHandlers()
	s.tasks.Start(s.runJobs)
	s.tasks.Start(func(ctx context.Context) {
		for syncutil.Sleep(ctx, budgetInterval) {
			s.enforceBudget()
		}
	})
	s.tasks.Start(func(ctx context.Context) {
		for syncutil.Sleep(ctx, copyInterval) {
			s.copyTiles(ctx)
		}
	})
	return s
}

func (s *Store) indexFiles() error {
	if err := os.MkdirAll(s.config.Directory, 0o700); err != nil {
		return err
	}
	files, err := os.ReadDir(s.config.Directory)
	for _, file := range files {
		tile, isValid := parseFileName(file.Name())
		if info, infoErr := file.Info(); isValid && infoErr == nil && s.needsTile(tile) {
			s.addEntry(tile, info.Size(), 0)
		} else {
			err = cmp.Or(err, os.RemoveAll(filepath.Join(s.config.Directory, file.Name())))
		}
	}
	return err
}

// Close calls Flush, and stops the background work.
func (s *Store) Close(ctx context.Context) {
	s.Flush(ctx)
	s.tasks.Stop()
}

func (s *Store) getPath(tile Tile) string {
	return filepath.Join(s.config.Directory, tile.getFileName())
}

// findEntry returns the position that key has or would have in its Grid. It requires the mutex.
func (s *Store) findEntry(key Key) (position int, found bool) {
	return slices.BinarySearchFunc(s.entries[key.Grid], key.Index, func(e *entry, index int64) int { return cmp.Compare(e.Index, index) })
}

// listEntries returns the entries with any time from the first of steps to the last. It requires the mutex.
func (s *Store) listEntries(grid Grid, steps matrix.Steps) (overlapping []*entry) {
	now := time.Now().Unix()
	for _, e := range s.entries[grid] {
		if steps.Count > 0 && e.Steps.Start <= steps.End() && e.Steps.End() >= steps.Start {
			overlapping, e.usedAt = append(overlapping, e), now
		}
	}
	return overlapping
}

// ListTiles returns, in time order, the tiles of grid in the time range of steps. That counts as their use.
func (s *Store) ListTiles(grid Grid, steps matrix.Steps) (tiles []Tile) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, e := range s.listEntries(grid, steps) {
		tiles = append(tiles, e.Tile)
	}
	return tiles
}

// SelectTiles returns the tiles of all grids for which isSelected is true.
func (s *Store) SelectTiles(isSelected func(Tile) bool) (tiles []Tile) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, entries := range s.entries {
		for _, e := range entries {
			if isSelected(e.Tile) {
				tiles = append(tiles, e.Tile)
			}
		}
	}
	return tiles
}

// decodedBytesFactor times the size of a payload is reserved for it and for its decoded form.
const decodedBytesFactor = 4

// Read passes the payload of tile to decode, within a reservation. It passes nil if the tile has been replaced,
// evicted or damaged, or if the node has no memory for it.
func (s *Store) Read(tile Tile, decode func(payload []byte)) {
	memory := s.account.NewReservation()
	defer memory.Close()
	payload, err := s.readPayload(tile, memory)
	if err == nil {
		s.metrics.reads.Inc()
	} else if payload = nil; !errors.Is(err, budget.ErrExhausted) {
		if !errors.Is(err, fs.ErrNotExist) {
			s.metrics.damagedTiles.Inc()
			s.config.Logger.Debug("Deleting an unreadable tile file", "file", tile.getFileName(), "err", err)
		}
		s.Remove(tile)
	}
	decode(payload)
}

func (s *Store) readPayload(tile Tile, memory *budget.Reservation) ([]byte, error) {
	info, err := os.Stat(s.getPath(tile))
	if err != nil {
		return nil, err
	} else if err := memory.Grow(info.Size()); err != nil {
		return nil, err
	}
	data, err := os.ReadFile(s.getPath(tile))
	if err != nil {
		return nil, err
	}
	actual, compressed, err := decodeFile(s.config.ClusterID, data)
	if err != nil || actual != tile {
		return nil, cmp.Or(err, errors.New("the file holds another tile than its name says"))
	}
	var header zstd.Header
	_ = header.Decode(compressed) // Only a payload of under 256 bytes has no size there. DecodeAll reports any damage.
	if err := memory.Grow(decodedBytesFactor * int64(min(header.FrameContentSize, MaxPayloadBytes))); err != nil {
		return nil, err
	}
	return getDecompressor().DecodeAll(compressed, nil)
}

// HasSpace reports whether the disk budget admits any tile.
func (s *Store) HasSpace() bool { return s.fitsBudget(0) }

// Write replaces the tile of the same Key, unless the disk has no space.
func (s *Store) Write(tile Tile, payload []byte) {
	if len(payload) <= MaxPayloadBytes && s.writeFile(tile, encodeFile(s.config.ClusterID, tile, payload), 0) {
		s.metrics.writes.Inc()
	}
}

// writeFile adds a file of which peer, unless it is 0, has a copy.
func (s *Store) writeFile(tile Tile, data []byte, peer topology.NodeID) (isWritten bool) {
	if !s.fitsBudget(int64(len(data))) || s.checkErased(tile) || s.tasks.GetContext().Err() != nil {
		return false
	}
	if err := os.WriteFile(s.getPath(tile), data, 0o600); err != nil {
		s.metrics.failedWrites.Inc()
		s.config.Logger.Debug("Writing a tile file failed", "err", err)
		s.deleteFile(tile)
		return false
	}
	s.addEntry(tile, int64(len(data)), peer)
	if s.checkErased(tile) { // A concurrent EraseTiles can have missed it.
		s.Remove(tile)
	}
	return true
}

// deleteFile ignores errors, since the next Open finds a file that remains.
func (s *Store) deleteFile(tile Tile) { _ = os.Remove(s.getPath(tile)) }

func (s *Store) addEntry(tile Tile, fileBytes int64, peer topology.NodeID) {
	const blockBytes = 4096
	added, replaced := &entry{tile, (fileBytes/blockBytes + 1) * blockBytes, time.Now().Unix(), peer}, tile
	s.mutex.Lock()
	if position, found := s.findEntry(tile.Key); found {
		previous := s.entries[tile.Grid][position]
		s.entries[tile.Grid][position], replaced, s.usedBytes = added, previous.Tile, s.usedBytes-previous.bytes
	} else {
		s.entries[tile.Grid], s.tileCount = slices.Insert(s.entries[tile.Grid], position, added), s.tileCount+1
	}
	s.usedBytes += added.bytes
	s.mutex.Unlock()
	if replaced != tile {
		s.deleteFile(replaced)
	}
}

// Remove deletes those of tiles that have not been replaced.
func (s *Store) Remove(tiles ...Tile) {
	for _, tile := range tiles {
		s.mutex.Lock()
		if position, found := s.findEntry(tile.Key); found && s.entries[tile.Grid][position].Tile == tile {
			s.usedBytes, s.tileCount = s.usedBytes-s.entries[tile.Grid][position].bytes, s.tileCount-1
			if s.entries[tile.Grid] = slices.Delete(s.entries[tile.Grid], position, position+1); len(s.entries[tile.Grid]) == 0 {
				delete(s.entries, tile.Grid)
			}
		}
		s.mutex.Unlock()
		s.deleteFile(tile)
	}
}

// EraseTiles deletes the results of a tenant from before the epoch minEpoch, also those that arrive later.
func (s *Store) EraseTiles(id tenant.ID, minEpoch uint64) {
	s.mutex.Lock()
	isNew := minEpoch > s.minEpochs[id.Hash()]
	if isNew {
		s.minEpochs[id.Hash()] = minEpoch
	}
	s.mutex.Unlock()
	if isNew {
		s.Remove(s.SelectTiles(s.isErased)...)
	}
}

// isErased requires the mutex.
func (s *Store) isErased(tile Tile) bool {
	return tile.Epoch < s.minEpochs[tile.Tenant] && !tile.HasKind(DemandKind)
}

func (s *Store) checkErased(tile Tile) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isErased(tile)
}
