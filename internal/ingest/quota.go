package ingest

import (
	"fmt"
	"sync"

	"panedb/internal/partition"
	"panedb/internal/serieskey"
	"panedb/internal/wire"
)

// seriesQuota enforces the limits on active series for the partitions that this node
// leads. Only the series that other leaders have in flight can exceed them.
type seriesQuota struct {
	maxTotal, maxPerGroup int
	partitions            *partition.Set

	mutex    sync.Mutex
	inFlight partition.SeriesCounts
}

// admitSeries decides on the samples at indexes, whose series are new. If it refuses
// none, the caller must pass admitted to releaseSeries once the write is applied.
// Otherwise it admits nothing, and explanation names the limit of the first refusal.
func (q *seriesQuota) admitSeries(samples *partition.Samples, indexes []int) (admitted partition.SeriesCounts, refused []int, explanation string) {
	label := q.partitions.GetSeriesLimitLabel()
	groups, seen := make([]partition.SeriesGroup, len(indexes)), make(map[serieskey.Hash]bool, len(indexes))
	for position, index := range indexes {
		groups[position] = partition.GetSeriesGroup(wire.BorrowString(serieskey.FindValue(samples.Keys[index], label)))
		if hash := samples.Hashes[index]; !seen[hash] {
			seen[hash] = true
			admitted.Add(groups[position], 1)
		}
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.hasCapacity(admitted) {
		q.inFlight.Merge(admitted, 1)
		return admitted, nil, ""
	}

	var fitting partition.SeriesCounts
	clear(seen)
	for position, index := range indexes {
		hash, group := samples.Hashes[index], groups[position]
		freeTotal, freeInGroup := q.countFreeSeries(group)
		switch {
		case seen[hash]:
		case fitting.Total < freeTotal && fitting.ByGroup[group] < freeInGroup:
			seen[hash] = true
			fitting.Add(group, 1)
		case len(refused) > 0:
			refused = append(refused, index)
		case fitting.Total >= freeTotal:
			refused, explanation = []int{index}, fmt.Sprintf("%s is %d", FlagMaxActiveSeries, q.maxTotal)
		default:
			refused, explanation = []int{index}, fmt.Sprintf("for %s=%.128q, %s is %d",
				label, serieskey.FindValue(samples.Keys[index], label), FlagMaxSeriesPerValue, q.maxPerGroup)
		}
	}
	if len(refused) > 0 {
		return partition.SeriesCounts{}, refused, explanation
	}
	q.inFlight.Merge(admitted, 1) // Series ended during the second pass.
	return admitted, nil, ""
}

func (q *seriesQuota) countFreeSeries(group partition.SeriesGroup) (freeTotal, freeInGroup int) {
	total, inGroup := q.partitions.CountActiveSeries(group)
	return q.maxTotal - total - q.inFlight.Total, q.maxPerGroup - inGroup - q.inFlight.ByGroup[group]
}

func (q *seriesQuota) hasCapacity(added partition.SeriesCounts) bool {
	for group, count := range added.ByGroup {
		if freeTotal, freeInGroup := q.countFreeSeries(group); added.Total > freeTotal || count > freeInGroup {
			return false
		}
	}
	return true
}

func (q *seriesQuota) releaseSeries(admitted partition.SeriesCounts) {
	if admitted.Total > 0 {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.inFlight.Merge(admitted, -1)
	}
}
