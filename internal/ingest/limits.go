package ingest

import (
	"cmp"
	"slices"
	"time"

	"panedb/internal/ingest/batch"
)

// The flags that set Limits, as refusals name them.
const (
	FlagMaxRequestBytes      = "--max-write-size"
	FlagMaxDecompressedBytes = "--max-write-decompressed-size"
	FlagMaxInFlightBytes     = "--write-memory"
	FlagMaxLabels            = batch.FlagMaxLabels
	FlagMaxLabelNameBytes    = batch.FlagMaxLabelNameBytes
	FlagMaxLabelValueBytes   = batch.FlagMaxLabelValueBytes
	FlagMaxActiveSeries      = "--max-active-series"
	FlagMaxSeriesPerValue    = "--max-series-per-label-value"
	FlagTimeout              = "--write-timeout"
)

// seriesBytes is the node memory that the default series limit allows for each series.
const seriesBytes = 640

// seriesPerProducer times seriesBytes is the node memory that the limit on producers allows for each.
const seriesPerProducer = 4

// memoryPerBucket is the node memory that allows one bucket in a native histogram. Writing a block holds
// source.MaxMergedHistograms of a series at once, in several copies, and the block format has no shorter frames.
const memoryPerBucket = 32 << 10

// Limits bound the write path of one node. A zero field selects its default.
type Limits struct {
	// NodeMemoryBytes is --memory-limit, from which the default series limits derive.
	NodeMemoryBytes int64
	// MaxRequestBytes bounds a request body as it is sent.
	MaxRequestBytes int64
	// MaxDecompressedBytes bounds a request body after decompression.
	MaxDecompressedBytes int64
	// MaxInFlightBytes bounds the memory of all the writes in progress.
	MaxInFlightBytes int64
	// The label limits apply when a series is created.
	MaxLabels          int
	MaxLabelNameBytes  int
	MaxLabelValueBytes int
	// MaxActiveSeries bounds the active series in all the replicas on the node.
	// At the limit, the partitions that it leads refuse new series.
	MaxActiveSeries int
	// MaxSeriesPerValue bounds those with one value of partition.Config.SeriesLimitLabel. The
	// default leaves the other values a fifth of what memory or MaxActiveSeries allows.
	MaxSeriesPerValue int
	// ReplicaLabels names the labels in which redundant senders differ. nil selects
	// DefaultReplicaLabels. Empty names are ignored.
	ReplicaLabels []string
	// Timeout bounds the wait for a quorum, retries included. A large request is
	// saved in segments, and each segment gets this much time.
	Timeout time.Duration
}

// DefaultLimits returns the default of every limit.
func DefaultLimits() Limits { return Limits{}.applyDefaults() }

func (l Limits) applyDefaults() Limits {
	memoryBytes := cmp.Or(l.NodeMemoryBytes, 32<<30)
	seriesCapacity := int(memoryBytes / seriesBytes)
	if l.ReplicaLabels == nil {
		l.ReplicaLabels = DefaultReplicaLabels
	}
	return Limits{
		ReplicaLabels:        slices.DeleteFunc(slices.Clone(l.ReplicaLabels), func(name string) bool { return name == "" }),
		NodeMemoryBytes:      memoryBytes,
		MaxRequestBytes:      cmp.Or(l.MaxRequestBytes, 128<<20),
		MaxDecompressedBytes: cmp.Or(l.MaxDecompressedBytes, 256<<20),
		MaxInFlightBytes:     cmp.Or(l.MaxInFlightBytes, 2<<30),
		MaxLabels:            cmp.Or(l.MaxLabels, 256),
		MaxLabelNameBytes:    cmp.Or(l.MaxLabelNameBytes, 1<<10),
		MaxLabelValueBytes:   cmp.Or(l.MaxLabelValueBytes, 16<<10),
		MaxActiveSeries:      cmp.Or(l.MaxActiveSeries, seriesCapacity),
		MaxSeriesPerValue:    cmp.Or(l.MaxSeriesPerValue, max(seriesCapacity, l.MaxActiveSeries)/5*4),
		Timeout:              cmp.Or(l.Timeout, 8*time.Second),
	}
}

// getMaxProducers bounds the memory of the producers' progress, which no series limit covers.
func (l *Limits) getMaxProducers() int {
	return max(int(l.NodeMemoryBytes/seriesBytes), l.MaxActiveSeries) / seriesPerProducer
}

func (l *Limits) getLabelLimits() batch.LabelLimits {
	return batch.LabelLimits{MaxLabels: l.MaxLabels, MaxLabelNameBytes: l.MaxLabelNameBytes, MaxLabelValueBytes: l.MaxLabelValueBytes}
}
