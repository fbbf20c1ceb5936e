package ingest

import (
	"fmt"
	"sync"

	"panedb/internal/partition"
	"panedb/internal/serieskey"
	"panedb/internal/wire"
)

// inFlightDivisor gives a leader's share of the free series: a third with three copies, halved
// because a follower applies a command one flush after its leader.
const inFlightDivisor = 6

// seriesQuota enforces the limits on active series for the partitions that this node
// leads. It cannot see the series that other leaders have in flight, so each leader keeps
// its own within a share of the free capacity. Near a limit that is one command at a time.
type seriesQuota struct {
	maxTotal, maxPerGroup int
	partitions            *partition.Set

	mutex    sync.Mutex
	inFlight partition.SeriesCounts
}

// admitSeries decides on the samples at indexes, whose series are new. If refusal is nil,
// the caller must pass admitted to releaseSeries once the write is applied.
func (q *seriesQuota) admitSeries(samples *partition.Samples, indexes []int) (admitted partition.SeriesCounts, refusal *shareReply) {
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
	if q.exceedsInFlightShare(admitted) {
		return partition.SeriesCounts{}, &shareReply{err: ErrOverloaded.Errorf("other new series are in flight near a limit on active series")}
	}
	if q.hasCapacity(admitted) {
		q.inFlight.Merge(admitted, 1)
		return admitted, nil
	}

	var fitting partition.SeriesCounts
	var refused []int
	var explanation string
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
		return partition.SeriesCounts{}, &shareReply{kind: replyOverLimit, indexes: refused, explanation: explanation}
	}
	q.inFlight.Merge(admitted, 1) // Series ended during the second pass.
	return admitted, nil
}

func (q *seriesQuota) countFreeSeries(group partition.SeriesGroup) (freeTotal, freeInGroup int) {
	total, inGroup := q.partitions.CountActiveSeries(group)
	return q.maxTotal - total - q.inFlight.Total, q.maxPerGroup - inGroup - q.inFlight.ByGroup[group]
}

// exceedsInFlightShare is false once a limit is reached, so that refusals do not wait.
func (q *seriesQuota) exceedsInFlightShare(added partition.SeriesCounts) bool {
	exceedsShare := func(inFlightCount, addedCount, freeCount int) bool {
		return inFlightCount > 0 && freeCount > 0 && inFlightCount+addedCount > freeCount/inFlightDivisor
	}
	for group, count := range added.ByGroup {
		total, inGroup := q.partitions.CountActiveSeries(group)
		if exceedsShare(q.inFlight.Total, added.Total, q.maxTotal-total) || exceedsShare(q.inFlight.ByGroup[group], count, q.maxPerGroup-inGroup) {
			return true
		}
	}
	return false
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
