package summary

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/store"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// A tile file holds the settled panes of one tile. It is only a cache, so it is never
// synced, and one that is damaged or foreign is deleted.
//
//	file = version(1 byte) text(cluster ID) summary uvarint(epoch number) table uint64(XXH3 of all before)
const (
	tileFileVersion = 1
	// saveInterval separates the passes that make the files match the tiles in memory.
	saveInterval = 30 * time.Second
	// minSavedPanes keeps out the tiles that are cheaper to compute with the live tail than to read.
	minSavedPanes = 4
)

// tileFiles is the directory of tile files. One goroutine at a time uses it.
type tileFiles struct {
	owner *owner
	// savedEpochs has the epoch number of each file, by name.
	savedEpochs map[string]uint64
}

func formatTileName(summary compiler.Summary, panes matrix.Steps) string {
	return fmt.Sprintf("%s-%d-%d-%02d.tile", summary.Fingerprint(), panes.Interval, panes.End(), panes.Count)
}

func encodeTile(clusterID string, summary compiler.Summary, epoch uint64, table *cell.Table) []byte {
	encoder := wire.Encoder{Bytes: []byte{tileFileVersion}}
	encoder.Text(clusterID)
	summary.Encode(&encoder)
	encoder.Uvarint(epoch)
	table.Encode(&encoder)
	encoder.Uint64(xxh3.Hash(encoder.Bytes))
	return encoder.Bytes
}

func decodeTile(clusterID string, data []byte) (summary compiler.Summary, epoch uint64, table *cell.Table, err error) {
	size := len(data) - 8
	if size < 0 || xxh3.Hash(data[:size]) != binary.LittleEndian.Uint64(data[size:]) {
		return summary, 0, nil, errors.New("the checksum does not match")
	}
	decoder := wire.NewDecoder(data[:size])
	decoder.Version("tile file", tileFileVersion)
	if id := decoder.Text(); id != clusterID {
		decoder.Failf("the tile is from cluster %q", id)
	}
	summary, epoch, table = compiler.DecodeSummary(decoder), decoder.Uvarint(), cell.DecodeTable(decoder)
	if table == nil || table.Steps().Count == 0 {
		decoder.Failf("the tile has no panes")
	}
	return summary, epoch, table, decoder.Finish()
}

// run loads the files, and then keeps them current until ctx ends.
func (f *tileFiles) run(ctx context.Context) {
	f.loadTiles(ctx)
	close(f.owner.isLoaded)
	for syncutil.Sleep(ctx, saveInterval) {
		if err := f.saveTiles(ctx); err != nil {
			f.owner.service.config.Logger.Warn("Saving tiles failed; a restart will compute them again", "err", err)
		}
	}
}

// loadTiles adds one set per source. Its epoch is 0, so its first advance validates the tiles.
func (f *tileFiles) loadTiles(ctx context.Context) {
	o, config := f.owner, f.owner.service.config
	files, _ := os.ReadDir(config.Directory) // A missing directory has no tiles.
	namesBySource := map[string][]string{}
	for _, file := range files {
		fingerprint, rest, _ := strings.Cut(file.Name(), "-")
		paneWidth, _, _ := strings.Cut(rest, "-")
		namesBySource[fingerprint+paneWidth] = append(namesBySource[fingerprint+paneWidth], file.Name())
		f.savedEpochs[file.Name()] = 0
	}
	sources := slices.Collect(maps.Values(namesBySource))
	var loadedBytes atomic.Int64
	runParallel(len(sources), maxConcurrentMerges, func(i int) {
		var t *tileSet
		for _, name := range slices.Backward(sources[i]) {
			if ctx.Err() != nil || loadedBytes.Load() > config.SummaryMemory {
				break
			}
			data, readErr := os.ReadFile(filepath.Join(config.Directory, name))
			summary, epoch, table, err := decodeTile(config.ClusterID, data)
			if err != nil || name != formatTileName(summary, table.Steps()) {
				config.Logger.Warn("Ignoring a tile file", "file", name, "err", cmp.Or(readErr, err))
				continue
			}
			d := o.service.getDescriptor(summary)
			o.mutex.Lock()
			if t == nil {
				t = o.addEntry(d, table.Steps().Interval).addSet(topology.Epoch{Watermark: math.MaxInt64}, math.MaxInt32)
				t.isFilling = true
			}
			f.savedEpochs[name] = epoch
			t.maxAge += int64(table.Steps().Count) * t.paneWidth
			o.mutex.Unlock()
			t.history.Load(table, epoch)
			loadedBytes.Add(int64(table.CellBytes()))
		}
		if t != nil {
			o.mutex.Lock()
			defer o.mutex.Unlock()
			t.isFilling, t.maxAge = false, t.maxAge+store.SettledAge+t.history.GetTileWidth()
			t.publishState(nil)
		}
	})
}

// saveTiles writes the settled tiles of the plan that have no current file, and deletes
// the files of tiles that have left memory.
func (f *tileFiles) saveTiles(ctx context.Context) error {
	o, config := f.owner, f.owner.service.config
	type savedSet struct {
		*tileSet
		changeEpoch uint64
		isPlanned   bool
	}
	var sets []savedSet
	o.mutex.Lock()
	for _, e := range o.entries {
		for _, t := range e.sets {
			sets = append(sets, savedSet{t, t.validity.changeEpoch, !t.isEvictable() && t.epoch.Number > 0})
		}
	}
	o.mutex.Unlock()
	err := os.MkdirAll(config.Directory, 0o700)
	// The oldest tile loses a pane at each pane close, so a file is found by its last pane.
	namesByEnd, kept := map[string]string{}, map[string]uint64{}
	for name := range f.savedEpochs {
		namesByEnd[name[:max(strings.LastIndex(name, "-"), 0)]] = name
	}
	for _, t := range sets {
		for _, panes := range t.history.ListTiles() {
			name := formatTileName(t.summary, panes)
			if saved := namesByEnd[name[:strings.LastIndex(name, "-")]]; saved >= name && f.savedEpochs[saved] >= max(t.changeEpoch, 1) {
				kept[saved] = f.savedEpochs[saved]
				continue
			}
			if err != nil || ctx.Err() != nil || !t.isPlanned || panes.Count < minSavedPanes || panes.End() > getSettledTime(t.history.Epoch(), t.descriptor) {
				continue
			}
			if epoch, table := t.history.Export(panes); table != nil {
				err = os.WriteFile(filepath.Join(config.Directory, name), encodeTile(config.ClusterID, t.summary, epoch.Number, table), 0o600)
				f.savedEpochs[name] = 0
				if err == nil {
					kept[name] = epoch.Number
				}
			}
		}
	}
	for name := range f.savedEpochs {
		if kept[name] == 0 {
			err = cmp.Or(err, os.RemoveAll(filepath.Join(config.Directory, name)))
		}
	}
	f.savedEpochs = kept
	return err
}
