package store

import (
	"log/slog"
	"math"
	"time"

	"panedb/internal/errid"
	"panedb/internal/store/mapped"
	"panedb/internal/store/source"
)

// SeriesID identifies a series in one partition. IDs are assigned sequentially
// from 0, are equal on all replicas, survive restarts and are never reused: a
// label set keeps its ID until retention has removed all of its samples. The formats hold
// IDs below 2^63, which a million new series a second reach after 292,000 years.
type SeriesID = uint64

// NoSeries is the SeriesID of a label set that the Store does not hold.
const NoSeries = ^SeriesID(0)

// ProducerID is a 64-bit hash of the tenant and the job and instance labels of a series.
type ProducerID = uint64

// Outcome is the result of appending one sample.
type Outcome uint8

const (
	// Saved means that the sample is new and was stored.
	Saved Outcome = iota
	// Duplicate means that the same value is already stored at that timestamp.
	Duplicate
	// Conflict means that another value is stored at that timestamp.
	Conflict
	// TooLate means that the sample is outside the lateness window or retention.
	TooLate
	// Retry means that the sample was not stored, because its SeriesID was removed
	// by retention after it was resolved, or because Store.Err is not nil.
	Retry
)

// Flags modify an append.
type Flags uint8

const (
	// BypassLateness accepts a sample of any age within retention.
	BypassLateness Flags = 1 << iota
	// Imported makes a saved sample at or before the watermark a change of history:
	// see Reader.ListChanges. Set it together with BypassLateness.
	Imported
	// BypassSeriesLimits makes a leader admit new series at any count of active ones. No replica acts on it.
	BypassSeriesLimits
	// CreatesNoEmptySeries modifies CreateSeriesForSamples. Older releases ignore it, so it
	// needs topology.ClusterVersion2.
	CreatesNoEmptySeries
)

var (
	// ErrCorrupt reports a missing file, or a file or manifest that fails
	// validation. The replica must be restored from a peer.
	ErrCorrupt = errid.Define("store-corrupt", errid.Unavailable)
	// ErrEpochUnavailable reports an epoch whose barrier has not been applied or may have been lost,
	// or one that is older than Options.EpochRetention.
	ErrEpochUnavailable = errid.Define("store-epoch-unavailable", errid.Unavailable)
	// ErrClosed reports a call on a closed Store.
	ErrClosed = errid.Define("store-closed", errid.Unavailable)
)

// DefaultEpochRetention is the default of Options.EpochRetention.
const DefaultEpochRetention = 10 * time.Minute

// Options configure a Store. The zero value of a field selects its default.
type Options struct {
	// Lateness is how far a new sample may be behind the last barrier's watermark.
	// It must be equal on all replicas. The default is 10 minutes.
	Lateness time.Duration
	// EpochRetention is how long an epoch stays readable after a newer barrier
	// was applied. The default is 10 minutes.
	EpochRetention time.Duration
	// MinHeadBytes is the size below which the head never asks for a checkpoint
	// because of its size. The default is 512 KiB.
	MinHeadBytes int
	// HasLegacyIDs limits the IDs and the files to those of release 0.4.0, until EnableWideIDs.
	HasLegacyIDs bool
	// NeedsLegacyManifest, if set, reports that the cluster may be before topology.ClusterVersion4.
	NeedsLegacyManifest func() bool
	// Memory is shared by the stores of a node. The default has no limit.
	Memory *Memory
	// OnCorruption, if set, is called once, on any goroutine, when the open Store
	// finds a corrupt file. It must not block or call the Store.
	OnCorruption func(error)
	// Logger receives compaction failures. The default discards them.
	Logger *slog.Logger

	// mappings is mapped.GetProcessCache by default.
	mappings *mapped.Cache
}

// Stats describe the size of a Store. They differ between replicas.
type Stats struct {
	// ActiveSeries estimates the number of series that receive samples.
	ActiveSeries int
	// IndexedSeries counts the series within retention, inactive ones included.
	IndexedSeries int
	// HeadBytes is the memory of the samples that are not yet in a block.
	HeadBytes int64
	// BlockBytes and IndexBytes are the sizes of the files in use.
	BlockBytes, IndexBytes int64
	// RecentBytes is the part of both that writes and most queries read, and that should stay in the page cache.
	RecentBytes int64
	// BlockCount and BlockSamples count the block files and their samples.
	BlockCount   int
	BlockSamples int64
}

const minTimestamp = math.MinInt64

// hashMultiplier is 2^64 divided by the golden ratio.
const hashMultiplier = 0x9e3779b97f4a7c15

// The results and arguments of scans.
type (
	Samples    = source.Samples
	LateChange = source.LateChange
	Stride     = source.Stride
)

// MaxRetractionSpan bounds maxTime - minTime of RetractSamples.
const MaxRetractionSpan = source.MaxRetractionSpan

// ErrMemoryLimit reports native histograms of one series that do not fit the node's memory.
var ErrMemoryLimit = source.ErrMemoryLimit
