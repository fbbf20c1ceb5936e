package store

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"panedb/internal/store/mapped"
	"panedb/internal/store/runs"
	"panedb/internal/store/source"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

// Store holds one partition replica.
type Store struct {
	// hasNewAgeSamples is set from the sampling of a block until the next barrier.
	hasNewAgeSamples atomic.Bool

	openNumber uint64
	directory  string
	options    Options
	// compactionPhase is random. It staggers the merges of the partitions.
	compactionPhase uint64

	// mutex guards changes of current, and the fields in this group. It is never
	// held during I/O.
	mutex   sync.Mutex
	current atomic.Pointer[view]
	readers map[*Reader]struct{}
	// epochs and settled are changed only by the writer, which may read them without the mutex.
	epochs epochHistory
	// horizon is what compaction may discard, as of the last checkpoint.
	horizon      horizon
	isCompacting bool

	// checkpointMutex is held while a checkpoint is written, and guards this group.
	checkpointMutex sync.Mutex
	writtenSequence uint64
	savedRetired    *retiredSet
	retiredFileName string

	// tierMutex orders the changes that move series between the tiers of the index.
	tierMutex sync.Mutex

	writer writerState

	// compactedAt is the time of the first compaction since the last checkpoint, or nil.
	compactedAt atomic.Pointer[time.Time]

	// sealedActiveSeries is the number of active series as of the last checkpoint.
	sealedActiveSeries atomic.Int64
	lastPendingID      atomic.Uint64
	// lateness is in milliseconds.
	lateness     atomic.Int64
	activeSeries atomic.Int64
	overloaded   atomic.Bool
	// hasLegacyIDs is Options.HasLegacyIDs until EnableWideIDs.
	hasLegacyIDs atomic.Bool
	corruption   atomic.Pointer[error]

	// lifetime is canceled by Close.
	lifetime   context.Context
	cancel     context.CancelFunc
	background sync.WaitGroup

	// evictableFiles holds the blocks and the archives.
	evictableFiles mapped.Group

	// verified is reset at the start of each read, merge and search by the writer. It is
	// last because it is large.
	verified mapped.VerifiedPages
}

// InstanceID identifies one tenant of one call of Open in this process. It is the key of any cache that holds series IDs and
// can outlive a Store: after a forced recovery, the next Store of a partition may assign the same IDs to other series.
type InstanceID struct {
	openNumber uint64
	tenant     tenant.ID
}

var lastOpenNumber atomic.Uint64

// writerState is used only by the writer methods.
type writerState struct {
	// view is a reference to a recent view, so that appends take no lock.
	view     *view
	head     *source.Head
	memtable *memtable
	// nextID is the ID of the next new series.
	nextID SeriesID
	// pendingCutoff is the retention cutoff of the next barrier.
	pendingCutoff int64
	// retirementCutoff is the cutoff at which expired series were last retired.
	retirementCutoff int64
	deletionCount    uint64
	// deletedIDs holds the series of the deletions since head was started.
	deletedIDs runs.List
	// isTrimDue is the result of hasBlockToTrim at the last barrier, unless a checkpoint has followed.
	isTrimDue bool
	changes   pendingChanges
	// hasManifest4 is set once the Store has had a manifest of version 4.
	hasManifest4 bool
	// sealedScanner looks for duplicates in blocks and frozen heads.
	sealedScanner source.Scanner
	// preloaded is nil, or replaces the search for duplicates of some series.
	preloaded map[SeriesID]preloadedSeries
	// hasResetPages is true once the current append call has reset Store.verified.
	hasResetPages bool
	// producerQuery and producerResult spare ProducerOf two allocations.
	producerQuery  [1]SeriesID
	producerResult [1]ProducerID

	checkpointSequence uint64
	// checkpointWatermark is the watermark at the last checkpoint.
	checkpointWatermark int64
	// staggerSamples, if not 0, is the number of samples per series at which the
	// head is sealed. It is random for the first head and after a burst: see sealSchedule.
	staggerSamples float64
	headStartedAt  time.Time
}

// Open opens the checkpoint that manifest describes; nil opens an empty Store.
// It returns ErrCorrupt if the manifest or a file is invalid. Large files
// are verified only as they are read.
func Open(directory string, manifest []byte, options Options) (*Store, error) {
	options.Lateness = cmp.Or(options.Lateness, time.Duration(topology.MaxLateness)*time.Millisecond)
	options.EpochRetention = cmp.Or(options.EpochRetention, DefaultEpochRetention)
	options.MinHeadBytes = cmp.Or(options.MinHeadBytes, 512<<10)
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	if options.Memory == nil {
		options.Memory = NewMemory(nil)
	}

	state := checkpointState{pendingCutoff: math.MinInt64, retirementCutoff: math.MinInt64, retired: &retiredSet{}}
	var names fileNames
	var err error
	if len(manifest) > 0 {
		if state, names, err = decodeManifest(manifest); err != nil {
			return nil, err
		}
	}
	s := &Store{
		openNumber: lastOpenNumber.Add(1),
		directory:  directory, options: options, compactionPhase: rand.Uint64(), epochs: state.epochs,
		savedRetired: state.retired, retiredFileName: names.retired, readers: map[*Reader]struct{}{},
	}
	s.hasLegacyIDs.Store(options.HasLegacyIDs && state.nextID <= LegacyEndID)
	s.evictableFiles.Cache = cmp.Or(options.mappings, mapped.GetProcessCache())
	initial := new(view)
	s.resetView(initial, state)
	err = s.openFiles(initial, names)
	initial.activate()
	if err != nil {
		initial.Release()
		return nil, classifyError(err)
	}
	if slices.ContainsFunc(initial.segments, func(g *segment) bool { return !g.Listed }) {
		s.compactedAt.Store(new(time.Time)) // A checkpoint is due, to release the files that were converted.
	}
	s.lifetime, s.cancel = context.WithCancel(context.Background())
	s.current.Store(initial)
	s.SetLateness(options.Lateness.Milliseconds())
	s.horizon = s.horizon.advance(state)
	s.lastPendingID.Store(state.lastPendingID)
	s.writer = writerState{
		nextID: state.nextID, pendingCutoff: state.pendingCutoff, retirementCutoff: state.retirementCutoff,
		deletionCount: state.deletionCount, changes: pendingChanges{hasLoss: state.hasPendingLoss}, hasManifest4: state.isVersion4,
		checkpointWatermark: state.epochs.getLast().watermark,
		staggerSamples:      getStaggerSamples(rand.Float64()), headStartedAt: time.Now(),
	}
	options.Memory.seals.addStores(1)
	s.countSealedActiveSeries(state.epochs.getLast().watermark)
	s.refreshWriterView()
	s.publishLoad()
	return s, nil
}

// Close stops background work and deletes the files that no checkpoint has
// listed. Open readers stay valid, but fail with ErrClosed if they need an evicted file that
// the caller has deleted. Pins would have no bound, since a stopping node closes all its stores.
func (s *Store) Close() error {
	s.mutex.Lock()
	if s.lifetime.Err() == nil {
		s.options.Memory.seals.addStores(-1)
	}
	s.cancel()
	s.mutex.Unlock()
	s.checkpointMutex.Lock()
	defer s.checkpointMutex.Unlock()
	s.background.Wait()
	s.updateView(func(next *view) {
		s.resetView(next, checkpointState{retired: &retiredSet{}})
	})
	s.writer.nextID = 0
	s.refreshWriterView()
	return nil
}

// SetLateness replaces Options.Lateness from the next append on. It is a writer method.
// The manifest does not hold the value, so call it again after Open.
func (s *Store) SetLateness(milliseconds int64) { s.lateness.Store(milliseconds) }

// Err returns the ErrCorrupt that the Store has met, or nil. After it, outcomes
// may differ from those of other replicas, and Checkpoint and OpenReader fail.
// A read that fails after Close gives ErrClosed instead.
func (s *Store) Err() error {
	if err := s.corruption.Load(); err != nil {
		return *err
	}
	return nil
}

// recordError classifies err, and keeps it for Err if it reports corruption.
func (s *Store) recordError(err error) error {
	if err == nil {
		return nil
	}
	classified := classifyError(err)
	if !errors.Is(classified, ErrCorrupt) {
		return classified
	}
	// After Close a missing file is no damage, and OnCorruption would be attributed to the next Store.
	isClosed := s.lifetime.Err() != nil
	if isClosed {
		classified = ErrClosed.Errorf("the store in %s was closed during a read: %v", s.directory, err)
	}
	if s.corruption.CompareAndSwap(nil, &classified) && !isClosed && s.options.OnCorruption != nil {
		s.options.OnCorruption(classified)
	}
	return classified
}

// checkUsable returns an error if the Store is closed or corrupt.
func (s *Store) checkUsable() error {
	if s.lifetime.Err() != nil {
		return ErrClosed.Errorf("the store in %s is closed", s.directory)
	}
	return s.Err()
}

// acquireView returns the current view, which the caller must release.
func (s *Store) acquireView() *view {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := s.current.Load()
	current.Retain()
	return current
}

// updateView replaces the current view by a copy that change has modified, and
// deletes the unlisted files that change has removed. The caller must pin the listed ones, as older views may still read them.
func (s *Store) updateView(change func(next *view)) {
	s.mutex.Lock()
	previous := s.current.Load()
	next := previous.clone()
	change(next)
	s.current.Store(next.activate())
	obsolete := map[*source.StoredFile]bool{}
	for _, file := range previous.listFiles() {
		if !file.Listed {
			obsolete[file] = true
		}
	}
	replaced := append(s.moveIdleReaders(), previous)
	s.mutex.Unlock()

	for _, file := range next.listFiles() {
		delete(obsolete, file)
	}
	for file := range obsolete {
		file.File.Pin()
		if err := os.Remove(file.File.Path()); err != nil && !errors.Is(err, os.ErrNotExist) {
			s.options.Logger.Warn("cannot delete an obsolete file", "error", err)
		}
	}
	for _, old := range replaced {
		old.Release()
	}
}

// refreshWriterView moves the writer to the current view.
func (s *Store) refreshWriterView() {
	w := &s.writer
	if w.view == s.current.Load() {
		return
	}
	previous := w.view
	w.view = s.acquireView()
	if previous != nil {
		// The last appends checked their series against the previous tiers.
		if previous.tierVersion != w.view.tierVersion {
			w.head.ReturnCount.Add(1)
		}
		// Unmapping a sealed head takes milliseconds, so the writer does not wait for it.
		if s.lifetime.Err() == nil {
			s.background.Go(previous.Release)
		} else {
			previous.Release()
		}
	}
	w.head, w.memtable = w.view.heads[len(w.view.heads)-1], w.view.memtables[len(w.view.memtables)-1]
}

// Stats returns the current sizes.
func (s *Store) Stats() Stats {
	current := s.acquireView()
	defer current.Release()
	stats := Stats{ActiveSeries: int(s.activeSeries.Load()), BlockCount: len(current.blocks)}
	for _, head := range current.heads {
		stats.HeadBytes += head.PublishedSize.Load()
	}
	for _, block := range current.blocks {
		stats.BlockBytes += block.File.Size()
		stats.BlockSamples += block.SampleCount
	}
	stats.RecentBytes = current.measureRecentBytes()
	for _, segment := range slices.Concat(current.segments, current.archives) {
		stats.IndexBytes += segment.File.Size()
	}
	stats.IndexedSeries = int(current.memtables[len(current.memtables)-1].GetRange().End) - current.retired.ids.Count()
	return stats
}
