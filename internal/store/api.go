package store

import (
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/serieskey"
	"panedb/internal/topology"
)

// Store holds one partition replica.
type Store struct{}

// Open opens the checkpoint that manifest describes; nil opens an empty Store.
func Open(directory string, manifest []byte, options Options) (*Store, error) { return &Store{}, nil }

// Close stops compaction. Open readers stay valid until they are closed.
func (s *Store) Close() error { return nil }

// Err returns the ErrCorrupt that the Store has met, or nil. After it, outcomes
// may differ from those of other replicas and Checkpoint fails.
func (s *Store) Err() error { return nil }

// Resolve sets ids[i] to the series with hashes[i], or to NoSeries. It predicts
// consecutive IDs and overlaps cache misses, so pass whole batches.
func (s *Store) Resolve(hashes []serieskey.Hash, ids []SeriesID) {}

// CreateSeries returns the ID of the series with the canonical key, creating it if needed.
func (s *Store) CreateSeries(key []byte) SeriesID { return NoSeries }

// Append stores values[i] for ids[i] at one timestamp and sets outcomes[i].
func (s *Store) Append(timestamp int64, ids []SeriesID, values []float64, outcomes []Outcome, flags Flags) {
}

// AppendBatch is Append with one timestamp per sample. One call for a whole log
// entry is faster than many short calls, because their cache misses overlap.
func (s *Store) AppendBatch(timestamps []int64, ids []SeriesID, values []float64, outcomes []Outcome, flags Flags) {
}

// AppendHistogram stores one native histogram sample.
func (s *Store) AppendHistogram(id SeriesID, timestamp int64, value *histogram.FloatHistogram, flags Flags) Outcome {
	return Retry
}

// ProducerOf returns the producer of a series, or 0 for an unknown id.
func (s *Store) ProducerOf(id SeriesID) ProducerID { return 0 }

// SetRetentionCutoff hides the samples before cutoff from the epoch of the next
// accepted barrier on, and deletes them later. The cutoff never decreases.
func (s *Store) SetRetentionCutoff(cutoff int64) {}

// ApplyBarrier ends an epoch. It ignores an epoch that is not newer than the last.
func (s *Store) ApplyBarrier(epoch topology.Epoch) {}

// LastBarrier returns the last accepted barrier, or the zero Epoch.
func (s *Store) LastBarrier() topology.Epoch { return topology.Epoch{} }

// CutoffForSize returns the retention cutoff that would reduce the files to
// maxBytes, or math.MinInt64 if they are within it.
func (s *Store) CutoffForSize(maxBytes int64) int64 { return 0 }

// NeedsCheckpoint reports whether a checkpoint would free enough memory or disk.
func (s *Store) NeedsCheckpoint() bool { return false }

// Overloaded reports that checkpoints are not keeping up with appends. The
// caller should then refuse or delay new writes before they enter the log.
func (s *Store) Overloaded() bool { return false }

// Checkpoint freezes the current state. The returned function writes it, on any
// goroutine, and returns the manifest and the file names within the directory.
// After an error, the next Checkpoint covers the same data again.
func (s *Store) Checkpoint() func() (manifest []byte, files []string, err error) { return nil }

// Stats returns the current sizes.
func (s *Store) Stats() Stats { return Stats{} }

// OpenReader opens a view of exactly the samples of epoch.
func (s *Store) OpenReader(epoch topology.Epoch) (*Reader, error) { return &Reader{}, nil }

// Reader reads one epoch. It is safe for concurrent use. Time ranges are inclusive.
type Reader struct{}

// Close releases the Reader. No method may be running or be called afterwards.
func (r *Reader) Close() {}

// Epoch returns the epoch of the Reader.
func (r *Reader) Epoch() topology.Epoch { return topology.Epoch{} }

// Select returns, ascending, the matching series that may have samples in the
// range. It can include series that have none.
func (r *Reader) Select(matchers []*labels.Matcher, minTime, maxTime int64) []SeriesID { return nil }

// SelectExact is Select without the series that have no sample in the range.
func (r *Reader) SelectExact(matchers []*labels.Matcher, minTime, maxTime int64) ([]SeriesID, error) {
	return nil, nil
}

// Selection caches the result of Select between readers of one partition.
type Selection struct {
	// IDs is the result of the last UpdateSelection. A change allocates a new slice.
	IDs []SeriesID
}

// NewSelection returns an empty Selection for matchers.
func NewSelection(matchers []*labels.Matcher) *Selection { return &Selection{} }

// UpdateSelection sets selection.IDs as Select would and reports whether it changed.
func (r *Reader) UpdateSelection(selection *Selection, minTime, maxTime int64) bool { return false }

// Labels returns a copy of the labels of a series; empty for an unknown id.
func (r *Reader) Labels(id SeriesID) labels.Labels { return labels.EmptyLabels() }

// AppendLabels appends the labels of a series, sorted by name. The strings point
// into mapped files: using one after Close crashes the process.
func (r *Reader) AppendLabels(buffer []labels.Label, id SeriesID) []labels.Label { return buffer }

// LabelValue returns one label of a series, or "". The string is valid until Close.
func (r *Reader) LabelValue(id SeriesID, name string) string { return "" }

// PrefetchLabels loads the labels of ids into the CPU cache, overlapping the misses.
func (r *Reader) PrefetchLabels(ids []SeriesID) {}

// LabelNames returns the sorted label names of the series of SelectExact.
func (r *Reader) LabelNames(matchers []*labels.Matcher, minTime, maxTime int64) ([]string, error) {
	return nil, nil
}

// LabelValues returns the sorted values of a label in the series of SelectExact.
func (r *Reader) LabelValues(name string, matchers []*labels.Matcher, minTime, maxTime int64) ([]string, error) {
	return nil, nil
}

// Scan calls visit, in order, for each ids[index] that has samples in the range.
// Any IDs are allowed; ascending IDs of one metric are fastest.
func (r *Reader) Scan(ids []SeriesID, minTime, maxTime int64, visit func(index int, samples *Samples)) error {
	return nil
}

// ScanCounters is Scan for rate and increase over the single window [minTime,
// maxTime]. Timestamps is complete, but Values may omit the interior of a run of
// finite non-decreasing values. It keeps the first value, the last value and
// both sides of each decrease. If a series has a NaN or a histogram in the
// range, nothing is omitted.
func (r *Reader) ScanCounters(ids []SeriesID, minTime, maxTime int64, visit func(index int, samples *Samples)) error {
	return nil
}

// MayHaveHistograms is false only if no series has a native histogram in the range.
func (r *Reader) MayHaveHistograms(minTime, maxTime int64) bool { return false }

// LateChanges returns, ascending by ID, the series with samples at or before
// from.Watermark that are visible to this Reader and not at from.
func (r *Reader) LateChanges(from topology.Epoch) ([]LateChange, error) { return nil, nil }
