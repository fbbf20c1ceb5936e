package ingest

import (
	"fmt"
	"sync"

	"panedb/internal/partition"
	"panedb/internal/serieskey"
	"panedb/internal/wire"
)

const (
	// inFlightDivisor, times the replica count, gives a leader's part of the free series. A follower
	// applies a command one flush after its leader, and with that lag a smaller divisor overshoots.
	inFlightDivisor = 4
	// A leader's part is at least 1/minInFlightDivisor of the limit, which bounds the number of commits.
	minInFlightDivisor = 1000
)

// seriesQuota enforces the limits on active series for the partitions that this node
// leads. It cannot see the series that other leaders have in flight, so each leader keeps its
// own within a part of the free capacity. Near a limit, a write thus takes several commits.
type seriesQuota struct {
	maxTotal, maxPerGroup int
	partitions            *partition.Set

	mutex    sync.Mutex
	inFlight partition.SeriesCounts
}

// getInFlightLimit returns how many new series one leader may have in flight.
func getInFlightLimit(limit, activeCount, replicaCount int) int {
	freeCount := limit - activeCount
	if replicaCount <= 1 {
		return freeCount
	}
	return min(freeCount, max(freeCount/(inFlightDivisor*replicaCount), limit/minInFlightDivisor, 1))
}

// admission is a decision on the samples of new series. Those in neither list must be sent again.
type admission struct {
	// counts must be passed to releaseSeries once the admitted samples are applied.
	counts partition.SeriesCounts
	// At most one of the lists has elements.
	admittedIndexes, refusedIndexes []int
	explanation                     string // of the first refusal
}

// admitSeries decides on the samples at indexes, whose series are new.
func (q *seriesQuota) admitSeries(samples *partition.Samples, indexes []int, replicaCount int) admission {
	label := q.partitions.GetSeriesLimitLabel()
	groups, isAdmitted := make([]partition.SeriesGroup, len(indexes)), make(map[serieskey.Hash]bool, len(indexes))
	for position, index := range indexes {
		groups[position] = partition.GetSeriesGroup(wire.BorrowString(serieskey.FindValue(samples.Keys[index], label)))
	}
	result := admission{admittedIndexes: make([]int, 0, len(indexes))}
	var refusal admission
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for position := 0; position < len(indexes); {
		group, addedCount := groups[position], 0
		total, inGroup := q.partitions.CountActiveSeries(group)
		allowedCount := min(
			getInFlightLimit(q.maxTotal, total, replicaCount)-q.inFlight.Total-result.counts.Total,
			getInFlightLimit(q.maxPerGroup, inGroup, replicaCount)-q.inFlight.ByGroup[group]-result.counts.ByGroup[group])
		for ; position < len(indexes) && groups[position] == group; position++ {
			switch index := indexes[position]; {
			case total >= q.maxTotal || inGroup >= q.maxPerGroup:
				if len(refusal.refusedIndexes) == 0 {
					refusal.explanation = q.explainRefusal(total, samples.Keys[index])
				}
				refusal.refusedIndexes = append(refusal.refusedIndexes, index)
			case isAdmitted[samples.Hashes[index]]:
				result.admittedIndexes = append(result.admittedIndexes, index)
			case addedCount < allowedCount:
				addedCount++
				isAdmitted[samples.Hashes[index]] = true
				result.admittedIndexes = append(result.admittedIndexes, index)
			}
		}
		result.counts.Add(group, addedCount)
	}
	if len(refusal.refusedIndexes) > 0 {
		return refusal
	}
	q.inFlight.Merge(result.counts, 1)
	return result
}

func (q *seriesQuota) explainRefusal(total int, key []byte) string {
	if total >= q.maxTotal {
		return fmt.Sprintf("%s is %d", FlagMaxActiveSeries, q.maxTotal)
	}
	label := q.partitions.GetSeriesLimitLabel()
	return fmt.Sprintf("for %s=%.128q, %s is %d", label, serieskey.FindValue(key, label), FlagMaxSeriesPerValue, q.maxPerGroup)
}

func (q *seriesQuota) releaseSeries(admitted partition.SeriesCounts) {
	if admitted.Total > 0 {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.inFlight.Merge(admitted, -1)
	}
}
