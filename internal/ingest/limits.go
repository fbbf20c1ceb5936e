package ingest

import (
	"cmp"
	"sync"
	"time"

	"panedb/internal/ingest/batch"
	"panedb/internal/partition"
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
	FlagTimeout              = "--write-timeout"
)

// Limits bound the write path of one node. A zero field selects its default.
type Limits struct {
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
	// Timeout bounds the wait for a quorum, retries included. A large request is
	// saved in segments, and each segment gets this much time.
	Timeout time.Duration
}

// DefaultLimits returns the default of every limit.
func DefaultLimits() Limits { return Limits{}.applyDefaults() }

func (l Limits) applyDefaults() Limits {
	return Limits{
		MaxRequestBytes:      cmp.Or(l.MaxRequestBytes, 128<<20),
		MaxDecompressedBytes: cmp.Or(l.MaxDecompressedBytes, 256<<20),
		MaxInFlightBytes:     cmp.Or(l.MaxInFlightBytes, 2<<30),
		MaxLabels:            cmp.Or(l.MaxLabels, 256),
		MaxLabelNameBytes:    cmp.Or(l.MaxLabelNameBytes, 1<<10),
		MaxLabelValueBytes:   cmp.Or(l.MaxLabelValueBytes, 16<<10),
		MaxActiveSeries:      cmp.Or(l.MaxActiveSeries, 60_000_000),
		Timeout:              cmp.Or(l.Timeout, 8*time.Second),
	}
}

func (l *Limits) getLabelLimits() batch.LabelLimits {
	return batch.LabelLimits{MaxLabels: l.MaxLabels, MaxLabelNameBytes: l.MaxLabelNameBytes, MaxLabelValueBytes: l.MaxLabelValueBytes}
}

// reservation is the part of MaxInFlightBytes that one request holds.
type reservation struct {
	service   *Service
	sizeBytes int64
}

// Reserve implements batch.Reserver. It never waits: the sender is the queue.
func (r *reservation) Reserve(size int64) error {
	limit := r.service.config.Limits.MaxInFlightBytes
	if r.sizeBytes+size > limit {
		return batch.ErrRequestTooLarge.Errorf("the request needs more memory than %s, which is %d bytes; split it",
			FlagMaxInFlightBytes, limit)
	}
	if r.service.inFlightBytes.Add(size) > limit {
		r.service.inFlightBytes.Add(-size)
		return ErrOverloaded.Errorf("the writes in progress use all of %s, which is %d bytes", FlagMaxInFlightBytes, limit)
	}
	r.sizeBytes += size
	return nil
}

func (r *reservation) release() {
	r.service.inFlightBytes.Add(-r.sizeBytes)
	r.sizeBytes = 0
}

// seriesCountMaxAge is how long a seriesQuota relies on one count.
const seriesCountMaxAge = time.Second

// seriesQuota enforces MaxActiveSeries. Series that other leaders create here,
// and those in flight at a recount, can exceed it for one second's worth.
type seriesQuota struct {
	limit      int
	partitions *partition.Set

	mutex     sync.Mutex
	usedCount int // the last count plus the series admitted since
	countedAt time.Time
}

// admitSeries admits all of count new series or none, and returns how many
// were available before the call.
func (q *seriesQuota) admitSeries(count int) (availableCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if time.Since(q.countedAt) > seriesCountMaxAge {
		q.usedCount, q.countedAt = q.partitions.SumStats().ActiveSeries, time.Now()
	}
	availableCount = max(q.limit-q.usedCount, 0)
	if count <= availableCount {
		q.usedCount += count
	}
	return availableCount
}
