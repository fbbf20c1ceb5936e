package store

import (
	"math"
	"slices"
	"time"

	"panedb/internal/store/index"
)

// maxHistoryChanges bounds historyChanges, and so the manifest.
const maxHistoryChanges = 1024

// historyChange is the time range of the imports and deletions that followed the
// barriers firstTag to lastTag. Each is visible at the epochs after its tag.
type historyChange struct {
	firstTag, lastTag uint64
	timeRange
}

// timeRange is inclusive. It is empty if minTime > maxTime.
type timeRange struct{ minTime, maxTime int64 }

const minTimestamp = math.MinInt64

var (
	emptyTimeRange  = timeRange{math.MaxInt64, minTimestamp}
	noHistoryChange = historyChange{timeRange: emptyTimeRange}
)

func (r *timeRange) extend(minTime, maxTime int64) {
	r.minTime, r.maxTime = min(r.minTime, minTime), max(r.maxTime, maxTime)
}

// historyChanges is immutable and ascends by tag.
type historyChanges []historyChange

// add returns the list with a change between the barriers tag and nextNumber,
// unless its range is empty. A full list
// merges its two oldest elements, which can only widen what a reader reports.
func (h historyChanges) add(change historyChange, tag, nextNumber uint64) historyChanges {
	if change.minTime > change.maxTime {
		return h
	}
	change.firstTag, change.lastTag = tag, max(tag, min(change.lastTag, nextNumber-1))
	h = append(slices.Clone(h), change)
	if len(h) > maxHistoryChanges {
		h[1].firstTag = h[0].firstTag
		h[1].extend(h[0].minTime, h[0].maxTime)
		return h[1:]
	}
	return h
}

// hasInvalidation reports whether InvalidateHistory was called between the adjacent barriers
// tag and nextNumber, which must exceed tag+1. No other change spans exactly their tags.
func (h historyChanges) hasInvalidation(tag, nextNumber uint64) bool {
	return slices.ContainsFunc(h, func(change historyChange) bool { return change.firstTag == tag && change.lastTag == nextNumber-1 })
}

// InvalidateHistory makes the number of the next barrier its HistoryGeneration, and the epochs
// that this barrier skips unreadable. It is a writer method, for a log that may have lost entries.
func (s *Store) InvalidateHistory() {
	s.writer.pendingChange = historyChange{lastTag: math.MaxUint64, timeRange: timeRange{minTimestamp, math.MaxInt64}}
}

// HistoryGeneration returns the number of the first epoch that shows every import and
// deletion that this Reader shows, or 0 if there is none. It is equal on all replicas.
// A result from an epoch with at least that number needs only ListLateChanges and retention.
func (r *Reader) HistoryGeneration() uint64 {
	for _, change := range slices.Backward(r.changes) {
		if change.firstTag < r.epoch.Number {
			return min(change.lastTag+1, r.epoch.Number)
		}
	}
	return 0
}

// SettledAge is the lateness, in milliseconds, above which a sample counts in Reader.GetSettledChangeEpoch.
const SettledAge = int64(10 * time.Minute / time.Millisecond)

// maxSettledMetrics bounds settledChanges, and so the manifest.
const maxSettledMetrics = 4096

// settledChanges holds, by metric hash, the first epoch that shows the last sample that
// arrived over SettledAge late. otherEpoch stands for the metrics that are not listed.
type settledChanges struct {
	epochByMetric         map[uint32]uint64
	otherEpoch, lastEpoch uint64
}

func (c *settledChanges) add(metrics map[uint32]bool, epochNumber uint64) {
	for metric := range metrics {
		if len(c.epochByMetric) >= maxSettledMetrics || c.epochByMetric == nil {
			c.epochByMetric, c.otherEpoch = map[uint32]uint64{}, c.lastEpoch
		}
		c.epochByMetric[metric], c.lastEpoch = epochNumber, epochNumber
	}
}

// GetSettledChangeEpoch is HistoryGeneration, but also counts the samples of a metric that
// arrived over SettledAge late; "" stands for every metric. The result is at most the
// Reader's epoch number, and may be higher than necessary on a replica that is past it.
func (r *Reader) GetSettledChangeEpoch(metricName string) uint64 {
	r.store.mutex.Lock()
	defer r.store.mutex.Unlock()
	changes := &r.store.settled
	number := changes.lastEpoch
	if metricName != "" {
		number = max(changes.epochByMetric[index.HashMetricName(r.tenant, metricName)], changes.otherEpoch)
	}
	return max(min(number, r.epoch.Number), r.HistoryGeneration())
}
