package ingest

import (
	"fmt"
	"slices"
	"sync"

	"panedb/internal/partition"
	"panedb/internal/tenant"
)

// An OTLP series keeps its ownership for the lateness window, even if it has ended, so the limits on active series do not bound
// those. Only the watermark frees them, and it waits for a write that gets 503. So new series get 400 instead.

// Beyond these parts of the share of ownerships, the tenant that has added most of the excess gets no new series, and then no tenant does.
const maxLargestTenantPercent, maxOwnershipPercent = 125, 150

// streamQuota bounds the ownerships of the node's replicas. The zero value is ready for use.
type streamQuota struct {
	mutex sync.Mutex
	// excessCounts has the samples of new series that each tenant has had admitted since the share has been exceeded.
	excessCounts map[tenant.ID]int
	excessTotal  int
}

// admitStreams refuses none or all of the OTLP samples at resolved.countedIndexes, apart from those of paused series.
func (q *streamQuota) admitStreams(partitions *partition.Set, samples *partition.Samples, resolved resolution) (decision admission) {
	if len(samples.Instruments)+len(samples.MergeTags) == 0 {
		return decision
	}
	usedBytes, shareBytes := partitions.MeasureOwnerships()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if usedBytes <= shareBytes {
		q.excessCounts, q.excessTotal = nil, 0
		return decision
	} else if q.excessCounts == nil {
		q.excessCounts = map[tenant.ID]int{}
	}
	id, percent := tenant.FromLabelValue(tenant.FindLabelValue(samples.Keys[resolved.countedIndexes[0]])), int64(maxOwnershipPercent)
	if 2*q.excessCounts[id] > q.excessTotal {
		percent = maxLargestTenantPercent
	}
	if usedBytes <= shareBytes/100*percent {
		q.excessCounts[id], q.excessTotal = q.excessCounts[id]+len(resolved.countedIndexes), q.excessTotal+len(resolved.countedIndexes)
		return decision
	}
	decision.refusedIndexes = slices.DeleteFunc(slices.Clone(resolved.countedIndexes), func(index int) bool {
		_, isPaused := slices.BinarySearch(resolved.pausedIndexes, index)
		return isPaused
	})
	decision.explanation = fmt.Sprintf("the OTLP series of the lateness window, ended ones included, exceed their share of --memory-limit, which is %d bytes", shareBytes)
	return decision
}
