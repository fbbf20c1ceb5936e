package store

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/prometheus/prometheus/model/histogram"

	"panedb/internal/changelist"
	"panedb/internal/sliceutil"
	"panedb/internal/store/histogramframe"
	"panedb/internal/store/source"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

// Reader reads one epoch of one tenant. It is safe for concurrent use. Time ranges are inclusive.
// Between its calls it follows the Store to new heads and files, until its epoch expires.
//
// A method that has no error result returns an empty result if it meets a damaged
// file. Call Err before trusting such results.
type Reader struct {
	store  *Store
	tenant tenant.ID
	// mutex guards view, sources and expiredNumber. Calls share it, also recursively,
	// so it is acquired exclusively only with TryLock.
	mutex sync.RWMutex
	// labelTableCount counts the LabelTables that point into view.
	labelTableCount atomic.Int32
	view            *view
	// sources holds the parts of view that the epoch can show.
	sources source.Set
	// addedDeletions is set by SelectPendingSamples.
	addedDeletions source.DeletionList
	rewrites       changelist.List
	// The epoch's retention cutoff is between minCutoff and barrier.cutoff.
	minCutoff int64
	epoch     topology.Epoch
	// barrier ended the epoch. Late tags up to expiredNumber may have been dropped.
	barrier       barrier
	expiredNumber uint64
	// retired holds only series that were already retired at the epoch.
	retired  *retiredSet
	isClosed atomic.Bool
	// interrupt is nil unless SetInterrupt has been called.
	interrupt <-chan struct{}
}

// SetInterrupt makes matchers stop when interrupt is closed. From then on the results of the methods
// that take matchers are undefined, and UpdateSelection changes nothing. Call it before any other method.
func (r *Reader) SetInterrupt(interrupt <-chan struct{}) { r.interrupt = interrupt }

// OpenReader opens a view of exactly the samples of tenantID at epoch: those appended before
// the first barrier with at least its number, from that barrier's retention
// cutoff up to epoch.Watermark.
func (s *Store) OpenReader(epoch topology.Epoch, tenantID tenant.ID) (*Reader, error) {
	if err := tenantID.Validate(); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.checkUsable(); err != nil {
		return nil, err
	}
	found, minCutoff, err := s.epochs.find(epoch)
	if err != nil {
		return nil, err
	}
	s.verified.Reset()
	current := s.current.Load()
	reader := &Reader{store: s, tenant: tenantID, rewrites: s.epochs.changes.ListRewrites(), minCutoff: minCutoff, epoch: epoch, barrier: found, retired: current.retired}
	reader.setView(current)
	s.readers[reader] = struct{}{}
	if epoch.Number < current.retired.epoch {
		reader.retired = &retiredSet{}
	}
	return reader, nil
}

// setView requires Store.mutex.
func (r *Reader) setView(current *view) {
	current.Retain()
	r.view, r.sources, r.expiredNumber = current, current.selectSources(r.epoch.Number), r.store.epochs.expiredNumber
	r.sources.Deletions = append(slices.Clip(r.sources.Deletions), r.addedDeletions...)
}

// moveIdleReaders gives the current view to the readers that could be opened again and are
// not in a call, so that a queued query keeps no sealed head in memory. It requires the
// mutex, and returns the views that the caller must release.
func (s *Store) moveIdleReaders() (replaced []*view) {
	if s.checkUsable() != nil {
		return nil
	}
	for reader := range s.readers {
		if _, _, err := s.epochs.find(reader.epoch); err != nil || !reader.mutex.TryLock() {
			continue
		}
		if reader.labelTableCount.Load() == 0 {
			replaced = append(replaced, reader.view)
			reader.setView(s.current.Load())
		}
		reader.mutex.Unlock()
	}
	return replaced
}

// selectSources returns the sources of an epoch. Those that follow a later deletion are
// left out: the epoch shows none of their samples, which may repeat deleted timestamps.
func (v *view) selectSources(epochNumber uint64) source.Set {
	visible, later := v.deletions.Split(epochNumber)
	selected := source.Set{Index: v, Blocks: v.blocks, Heads: v.heads, Deletions: visible}
	if len(later) > 0 {
		selected.Blocks = slices.DeleteFunc(slices.Clone(v.blocks), func(b *source.Block) bool { return b.DeletionCount >= later[0].Sequence })
		selected.Heads = slices.DeleteFunc(slices.Clone(v.heads), func(h *source.Head) bool { return h.DeletionCount >= later[0].Sequence })
	}
	return selected
}

// Err returns ErrCorrupt or ErrClosed if any result of the Reader may be incomplete. It is valid after Close.
func (r *Reader) Err() error { return r.store.Err() }

// Close releases the Reader. No other method may be running or be called afterwards.
func (r *Reader) Close() {
	if !r.isClosed.Swap(true) {
		r.store.mutex.Lock()
		delete(r.store.readers, r)
		r.store.mutex.Unlock()
		r.view.Release()
		r.view = nil
	}
}

// Epoch returns the epoch of the Reader.
func (r *Reader) Epoch() topology.Epoch { return r.epoch }

// GetInstanceID returns the InstanceID of the Reader's Store and tenant.
func (r *Reader) GetInstanceID() InstanceID { return InstanceID{r.store.openNumber, r.tenant} }

// RetentionCutoff returns the oldest timestamp that the epoch shows, or math.MinInt64. If the
// log lacks the epoch's barrier this is an upper bound, and a scan that depends on it fails.
func (r *Reader) RetentionCutoff() int64 { return r.barrier.cutoff }

// GetOldestTime returns a lower bound of the timestamps that the epoch shows. It
// is math.MaxInt64 if the Store has no samples.
func (r *Reader) GetOldestTime() int64 {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	oldest := r.view.firstBlockStart
	for _, head := range r.view.heads {
		oldest = min(oldest, head.MinTime.Load())
	}
	return max(oldest, r.minCutoff)
}

// clampRange limits a range to what the epoch shows. The result may be empty.
func (r *Reader) clampRange(minTime, maxTime int64) (int64, int64) {
	if r.epoch.Number == 0 {
		return 1, 0
	}
	return max(minTime, r.minCutoff), min(maxTime, r.epoch.Watermark)
}

// readerScan holds the buffers of one Reader.Scan.
type readerScan struct {
	source.Scanner
	lateFilter source.LateFilter
	splitter   histogramframe.Splitter
	histograms []*histogram.FloatHistogram
}

var scanPool = sync.Pool{New: func() any { return new(readerScan) }}

// release returns s to its pool, without the histograms of its last series.
func (s *readerScan) release() {
	s.ClearHistograms()
	s.histograms, s.Batch.Histograms = nil, nil
	s.Deletions.Visible.EncodedHistograms, s.Deletions.Visible.Histograms = nil, nil
	s.lateFilter.Visible.EncodedHistograms, s.lateFilter.Visible.Histograms = nil, nil
	s.HistogramMemory.Release()
	s.splitter.Release()
	scanPool.Put(s)
}

// Scan calls visit, in order, for each ids[index] that has samples in the range.
// Any IDs are allowed; those of one metric, in the order of GroupByProducer, are
// fastest. After an error, the caller must discard what was visited.
func (r *Reader) Scan(ids []SeriesID, minTime, maxTime int64, visit func(index int, samples *Samples)) error {
	return r.ScanBatches(ids, minTime, maxTime, func(first int, batch *Samples) {
		batch.Split(func(index int) { visit(first+index, batch) })
	})
}

// ScanBatches is Scan for several series at once: those from ids[first] on that have
// the same timestamps. How series are divided into batches is unspecified.
func (r *Reader) ScanBatches(ids []SeriesID, minTime, maxTime int64, visit func(first int, batch *Samples)) error {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.scanVisible(r.sources, ids, minTime, maxTime, false, visit)
}

func (r *Reader) scanVisible(inputs source.Set, ids []SeriesID, minTime, maxTime int64, skipValues bool, visit func(int, *Samples)) error {
	return r.scanEncoded(inputs, ids, minTime, maxTime, skipValues, false, func(state *readerScan, index int, series *source.Batch) {
		series.Histograms = nil
		if series.EncodedHistograms != nil {
			series.Histograms = state.decodeHistograms(series.EncodedHistograms)
		}
		if state.Err == nil {
			visit(index, &series.Samples)
		}
	})
}

// scanEncoded is scanVisible without Samples.Histograms.
func (r *Reader) scanEncoded(inputs source.Set, ids []SeriesID, minTime, maxTime int64, skipValues, usesSplitter bool, visit func(*readerScan, int, *source.Batch)) (err error) {
	defer r.guardFaults().finish(&err)
	state := scanPool.Get().(*readerScan)
	state.HistogramMemory.Account, state.HistogramMemory.Budget = r.store.options.Memory.reads, r.store.options.Memory.budget
	defer state.release()
	minTime, maxTime = r.clampRange(minTime, maxTime)
	state.Reset(inputs, minTime, maxTime, r.epoch.Number)
	state.SkipValues, state.lateFilter.SourceToken = skipValues, 0
	if usesSplitter {
		state.Splitter = &state.splitter
	}
	state.SetError(r.Err())
	return r.store.recordError(state.ScanBatches(ids, func(index int, series *source.Batch) {
		if len(series.Late) > 0 {
			series = state.lateFilter.HideLateSamples(series)
			if len(series.Timestamps) == 0 {
				return
			}
		}
		if series.Timestamps[0] < r.barrier.cutoff {
			state.SetError(ErrEpochUnavailable.Errorf("the log has no barrier for epoch %d, so it is unknown whether the sample at %d has expired",
				r.epoch.Number, series.Timestamps[0]))
		}
		if state.Err == nil {
			visit(state, index, series)
		}
	}))
}

// decodeHistograms returns nil if every element of encoded is nil.
func (s *readerScan) decodeHistograms(encoded [][]byte) (decoded []*histogram.FloatHistogram) {
	s.SetError(s.HistogramMemory.AddBytes(source.SumLengths(encoded) + source.DecodedHistogramOverhead*len(encoded)))
	if s.Err != nil {
		return nil
	}
	s.histograms = sliceutil.Resize(s.histograms, len(encoded))
	clear(s.histograms)
	for index, data := range encoded {
		if data != nil {
			value, err := decodeHistogram(data)
			s.SetError(err)
			s.histograms[index], decoded = value, s.histograms
		}
	}
	return decoded
}
