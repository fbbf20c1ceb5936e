package summary

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"panedb/internal/matrix"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// A tile file holds one settled tile of a source, or all its later panes. It is only a cache, so it is
// never synced, and one that is damaged or foreign is deleted.
//
//	file = version(1 byte) text(cluster ID) snapshot uint64(XXH3 of all before)
const (
	tileFileVersion = 2
	// A save is followed by a pause of saveDutyFactor times its duration, within these bounds.
	// The partitions can list the changes since a saved epoch for store.DefaultEpochRetention.
	saveDutyFactor, minSaveInterval, maxSaveInterval = 300, 30 * time.Second, 4 * time.Minute
	// finalSaveTimeout bounds the delay of a shutdown.
	finalSaveTimeout = 5 * time.Second
)

// tileFiles is the directory of tile files. One goroutine at a time uses it.
type tileFiles struct {
	owner *owner
	// saved has the files that are in use.
	saved map[Key][]tileFile
}

type tileFile struct {
	name        string
	panes       matrix.Steps
	epochNumber uint64
	isSettled   bool
}

func describeTileFile(d *descriptor, s snapshot) tileFile {
	panes := s.table.Steps()
	name := fmt.Sprintf("%s-%d.%d-%d.tile", d.fingerprint, panes.Interval, panes.End(), s.epoch.Number)
	return tileFile{name, panes, s.epoch.Number, panes.End() <= getSettledTime(s.epoch, d)}
}

// isValidAt reports whether the file has the cells of the epoch of newest, which is not earlier than its own.
func (f tileFile) isValidAt(newest snapshot) bool {
	return f.epochNumber == newest.epoch.Number || f.isSettled && f.epochNumber >= newest.validity.changeEpoch && f.panes.Start >= newest.validity.minTime
}

func encodeTile(clusterID string, s snapshot) []byte {
	encoder := wire.Encoder{Bytes: []byte{tileFileVersion}}
	encoder.Text(clusterID)
	s.encode(&encoder)
	encoder.Uint64(xxh3.Hash(encoder.Bytes))
	return encoder.Bytes
}

func decodeTile(clusterID string, data []byte) (snapshot, error) {
	size := len(data) - 8
	if size < 0 || xxh3.Hash(data[:size]) != binary.LittleEndian.Uint64(data[size:]) {
		return snapshot{}, errors.New("the checksum does not match")
	}
	decoder := wire.NewDecoder(data[:size])
	decoder.Version("tile file", tileFileVersion)
	if id := decoder.Text(); id != clusterID {
		decoder.Failf("the tile is from cluster %q", id)
	}
	return decodeSnapshot(decoder), decoder.Finish()
}

// run loads the files, keeps them current until ctx ends, and then saves once more.
func (f *tileFiles) run(ctx context.Context) {
	f.loadTiles(ctx)
	close(f.owner.isLoaded)
	saveContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	context.AfterFunc(ctx, func() { time.AfterFunc(finalSaveTimeout, cancel) })
	for pause, isRunning := minSaveInterval, ctx.Err() == nil; isRunning; {
		isRunning = syncutil.Sleep(ctx, pause)
		start := time.Now()
		if err := f.saveTiles(saveContext); err != nil {
			f.owner.service.config.Logger.Warn("Saving tiles failed; a restart will compute them again", "err", err)
		}
		pause = min(max(saveDutyFactor*time.Since(start), minSaveInterval), maxSaveInterval)
	}
}

// waitLoaded waits for loadTiles, which needs to know an epoch.
func (o *owner) waitLoaded(ctx context.Context, epoch topology.Epoch) error {
	select {
	case <-o.isLoaded:
		return nil
	default:
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.announceEpoch(epoch, false)
	return o.waitFor(ctx, o.isLoaded)
}

// waitNewestEpoch returns the epoch 0 if ctx ends before one is known.
func (o *owner) waitNewestEpoch(ctx context.Context) topology.Epoch {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for o.newestEpoch.Number == 0 && o.waitFor(ctx, o.dispatched) == nil {
	}
	return o.newestEpoch
}

// loadTiles restores one set per source.
func (f *tileFiles) loadTiles(ctx context.Context) {
	config := f.owner.service.config
	files, _ := os.ReadDir(config.Directory) // A missing directory has no tiles.
	namesBySource := map[string][]string{}
	for _, file := range files {
		source, _, _ := strings.Cut(file.Name(), ".")
		namesBySource[source] = append(namesBySource[source], file.Name())
	}
	sources := slices.Collect(maps.Values(namesBySource))
	keys, loaded := make([]Key, len(sources)), make([][]tileFile, len(sources))
	var loadedBytes atomic.Int64
	runParallel(len(sources), maxConcurrentMerges, func(i int) {
		if ctx.Err() != nil || loadedBytes.Load() > config.SummaryMemory {
			return
		}
		if snapshots, files := f.readSource(ctx, sources[i]); len(files) > 0 {
			loadedBytes.Add(f.owner.restoreSet(snapshots...))
			keys[i], loaded[i] = Source{snapshots[0].summary, files[0].panes.Interval}.Key(), files
		}
	})
	for i, key := range keys {
		f.saved[key] = loaded[i]
	}
}

// readSource returns the file of one source that has the newest epoch, and then those that are valid at that epoch.
func (f *tileFiles) readSource(ctx context.Context, names []string) (snapshots []snapshot, files []tileFile) {
	s := f.owner.service
	var all []snapshot
	for _, name := range names {
		data, readErr := os.ReadFile(filepath.Join(s.config.Directory, name))
		decoded, err := decodeTile(s.config.ClusterID, data)
		if err == nil && (name != describeTileFile(s.getDescriptor(decoded.summary), decoded).name || decoded.epoch.Number > f.owner.waitNewestEpoch(ctx).Number) {
			err = fmt.Errorf("it has the contents of another file, or the cluster has not reached its epoch %d", decoded.epoch.Number)
		}
		if err != nil {
			s.config.Logger.Warn("Ignoring a tile file", "file", name, "err", cmp.Or(ctx.Err(), readErr, err))
			continue
		}
		all = append(all, decoded)
	}
	slices.SortFunc(all, func(a, b snapshot) int { return cmp.Compare(b.epoch.Number, a.epoch.Number) })
	for _, decoded := range all {
		if file := describeTileFile(s.getDescriptor(decoded.summary), decoded); file.isValidAt(all[0]) {
			snapshots, files = append(snapshots, decoded), append(files, file)
		}
	}
	return snapshots, files
}

// saveTiles brings the files of the plan up to date, and deletes those of sources that have left memory.
func (f *tileFiles) saveTiles(ctx context.Context) error {
	o, directory := f.owner, f.owner.service.config.Directory
	o.mutex.Lock()
	planned := slices.Clone(o.planned)
	maps.DeleteFunc(f.saved, func(key Key, _ []tileFile) bool { return o.entries[key] == nil })
	o.mutex.Unlock()
	err := os.MkdirAll(directory, 0o700)
	for i := 0; i < len(planned) && err == nil; i++ {
		err = cmp.Or(f.saveEntry(planned[i]), ctx.Err())
	}
	isKept := map[string]bool{}
	for _, files := range f.saved {
		for _, file := range files {
			isKept[file.name] = true
		}
	}
	files, listErr := os.ReadDir(directory)
	for _, file := range files {
		if !isKept[file.Name()] {
			err = cmp.Or(err, os.RemoveAll(filepath.Join(directory, file.Name())))
		}
	}
	return cmp.Or(err, listErr)
}

// saveEntry writes the settled tiles of e that have no valid file, and one file with all later panes.
func (f *tileFiles) saveEntry(e *entry) (err error) {
	o, config, key := f.owner, f.owner.service.config, Key{e.fingerprint, e.paneWidth}
	set := o.exportSet(e)
	if set == nil {
		return nil
	}
	var files []tileFile
	savePanes := func(selectPanes func(*exportedSet) matrix.Steps) {
		if s, isTaken := o.takeSnapshot(e, selectPanes); isTaken && err == nil {
			file := describeTileFile(e.descriptor, s)
			err = os.WriteFile(filepath.Join(config.Directory, file.name), encodeTile(config.ClusterID, s), 0o600)
			files = append(files, file)
		}
	}
	savedTime := set.newestRun.Start - 1
	for _, panes := range set.history.ListTiles() {
		// The oldest tile loses a pane at each pane close, so its file may have more.
		holdsTile := func(file tileFile) bool {
			return file.panes.Start <= panes.Start && file.panes.End() == panes.End() && file.isValidAt(set.header)
		}
		if index := slices.IndexFunc(f.saved[key], holdsTile); index >= 0 {
			files = append(files, f.saved[key][index])
		} else if panes.End() <= getSettledTime(set.header.epoch, e.descriptor) {
			savePanes(func(*exportedSet) matrix.Steps { return panes })
		} else {
			break
		}
		savedTime = panes.End()
	}
	savePanes(func(set *exportedSet) matrix.Steps {
		return set.newestRun.Slice(set.newestRun.CountThrough(savedTime), set.newestRun.Count)
	})
	if err == nil {
		f.saved[key] = files
	}
	return err
}
