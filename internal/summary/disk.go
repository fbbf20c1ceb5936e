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

	"panedb/internal/cell"
	"panedb/internal/disk"
	"panedb/internal/fanout"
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
	// A save uses at most 1/diskShareDivisor of the space that other files leave. If that space has halved
	// at a check, the next save starts at once.
	diskShareDivisor, diskCheckInterval = 10, 2 * time.Second
	// finalSaveTimeout bounds the delay of a shutdown.
	finalSaveTimeout = 5 * time.Second
)

// tileFiles is the directory of tile files. One goroutine at a time uses it.
type tileFiles struct {
	owner *owner
	// saved has the files that are in use.
	saved        map[Key][]tileFile
	getFreeBytes func(directory string) (int64, error)
}

func newTileFiles(o *owner) *tileFiles {
	return &tileFiles{owner: o, saved: map[Key][]tileFile{}, getFreeBytes: disk.GetFreeBytes}
}

type tileFile struct {
	name        string
	panes       matrix.Steps
	epochNumber uint64
	isSettled   bool
	bytes       int64
}

func sumFileBytes(files []tileFile) (bytes int64) {
	for _, file := range files {
		bytes += file.bytes
	}
	return bytes
}

func describeTileFile(d *descriptor, s snapshot, data []byte) tileFile {
	panes := s.table.Steps()
	name := fmt.Sprintf("%s-%d.%d-%d.tile", d.fingerprint, panes.Interval, panes.End(), s.epoch.Number)
	return tileFile{name, panes, s.epoch.Number, panes.End() <= getSettledTime(s.epoch, d), int64(len(data))}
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
		isRunning = f.waitForSave(ctx, time.Now().Add(pause))
		start := time.Now()
		if err := f.saveTiles(saveContext); err != nil {
			f.owner.service.config.Logger.Warn("Saving tiles failed; a restart will compute them again", "err", err)
		}
		pause = min(max(saveDutyFactor*time.Since(start), minSaveInterval), maxSaveInterval)
	}
}

// waitForSave returns at dueAt, or earlier if the disk is filling up. It reports false if ctx has ended.
func (f *tileFiles) waitForSave(ctx context.Context, dueAt time.Time) bool {
	for syncutil.Sleep(ctx, diskCheckInterval) {
		if usedBytes, limitBytes := f.measureUsage(); usedBytes > 2*limitBytes || !time.Now().Before(dueAt) {
			return true
		}
	}
	return false
}

func (f *tileFiles) measureUsage() (usedBytes, limitBytes int64) {
	for _, files := range f.saved {
		usedBytes += sumFileBytes(files)
	}
	freeBytes, _ := f.getFreeBytes(f.owner.service.config.Directory) // After an error, no space counts as free.
	return usedBytes, (freeBytes + usedBytes) / diskShareDivisor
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
	syncutil.RunParallel(len(sources), fanout.MaxConcurrentMerges, func(i int) {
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
	filesByTable := map[*cell.Table]tileFile{}
	for _, name := range names {
		data, readErr := os.ReadFile(filepath.Join(s.config.Directory, name))
		decoded, err := decodeTile(s.config.ClusterID, data)
		if err != nil {
			s.config.Logger.Warn("Ignoring a tile file", "file", name, "err", cmp.Or(readErr, err))
			continue
		}
		file := describeTileFile(s.getDescriptor(decoded.summary), decoded, data)
		if file.name != name || file.epochNumber > f.owner.waitNewestEpoch(ctx).Number {
			s.config.Logger.Warn("Ignoring a tile file that is misnamed or from a future epoch", "file", name, "epoch", file.epochNumber)
			continue
		}
		all = append(all, decoded)
		filesByTable[decoded.table] = file
	}
	slices.SortFunc(all, func(a, b snapshot) int { return cmp.Compare(b.epoch.Number, a.epoch.Number) })
	for _, decoded := range all {
		if file := filesByTable[decoded.table]; file.isValidAt(all[0]) {
			snapshots, files = append(snapshots, decoded), append(files, file)
		}
	}
	return snapshots, files
}

// saveTiles brings the files of the plan up to date, most valuable first. It deletes those that
// exceed the limit of measureUsage, and those of sources that have left memory.
func (f *tileFiles) saveTiles(ctx context.Context) error {
	o, directory := f.owner, f.owner.service.config.Directory
	err := os.MkdirAll(directory, 0o700)
	_, remainingBytes := f.measureUsage()
	o.mutex.Lock()
	entries, plannedCount := slices.Clone(o.planned), len(o.planned)
	for key := range f.saved {
		if e := o.entries[key]; e != nil && e.retainedPanes == 0 {
			entries = append(entries, e)
		}
	}
	o.mutex.Unlock()
	saved, isKept := map[Key][]tileFile{}, map[string]bool{}
	for i, e := range entries {
		key := Key{e.fingerprint, e.paneWidth}
		files := f.saved[key]
		if i < plannedCount && cmp.Or(err, ctx.Err()) == nil {
			files, err = f.saveEntry(e, files, remainingBytes)
		}
		if sumFileBytes(files) > remainingBytes {
			continue
		}
		saved[key], remainingBytes = files, remainingBytes-sumFileBytes(files)
		for _, file := range files {
			isKept[file.name] = true
		}
	}
	f.saved = saved
	files, listErr := os.ReadDir(directory)
	for _, file := range files {
		if !isKept[file.Name()] {
			err = cmp.Or(err, os.RemoveAll(filepath.Join(directory, file.Name())))
		}
	}
	return cmp.Or(err, listErr)
}

// saveEntry writes, within maxBytes, the settled tiles of e that have no valid file among
// previous, and one file with all later panes. It returns the files to keep.
func (f *tileFiles) saveEntry(e *entry, previous []tileFile, maxBytes int64) (files []tileFile, err error) {
	o, config := f.owner, f.owner.service.config
	set := o.exportSet(e)
	if set == nil {
		return previous, nil
	}
	if bytes, _ := set.history.Bytes(); int64(bytes) > maxBytes {
		return nil, nil
	}
	savePanes := func(selectPanes func(*exportedSet) matrix.Steps) {
		s, isTaken := o.takeSnapshot(e, selectPanes)
		if !isTaken || err != nil {
			return
		}
		data := encodeTile(config.ClusterID, s)
		file := describeTileFile(e.descriptor, s, data)
		if sumFileBytes(files)+file.bytes > maxBytes {
			return
		}
		err = os.WriteFile(filepath.Join(config.Directory, file.name), data, 0o600)
		if err == nil {
			files = append(files, file)
		}
	}
	savedTime := set.newestRun.Start - 1
	for _, panes := range set.history.ListTiles() {
		// The oldest tile loses a pane at each pane close, so its file may have more.
		holdsTile := func(file tileFile) bool {
			return file.panes.Start <= panes.Start && file.panes.End() == panes.End() && file.isValidAt(set.header)
		}
		if index := slices.IndexFunc(previous, holdsTile); index >= 0 {
			files = append(files, previous[index])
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
	return files, err
}
