package ingest

import (
	"fmt"
	"sync"

	"panedb/internal/partition"
	"panedb/internal/serieskey"
	"panedb/internal/tenant"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

const (
	// inFlightDivisor, times the replica count, gives a leader's part of the free series. A follower
	// applies a command one flush after its leader, and with that lag larger parts would conflict.
	inFlightDivisor = 4
	// A leader's part is at least 1/minInFlightDivisor of the limit, which bounds the number of commits.
	minInFlightDivisor = 1000
	// A group that grows leaves the other groups 1/reserveDivisor of the capacity that was free before.
	reserveDivisor = 20
)

// seriesQuota enforces the limits on active series for the partitions that this node
// leads. Each leader keeps its series in flight within a part of the free capacity, so near a
// limit a write takes several commits. There it also verifies each admission; see claims.go.
type seriesQuota struct {
	maxTotal, maxPerGroup int
	partitions            *partition.Set
	producers             producerQuota
	streams               streamQuota
	// tenants may be nil.
	tenants Tenants

	mutex    sync.Mutex
	inFlight partition.SeriesCounts // the sum of claims
	claims   map[*claim]struct{}
}

func newSeriesQuota(limits Limits, partitions *partition.Set) *seriesQuota {
	return &seriesQuota{
		maxTotal: limits.MaxActiveSeries, maxPerGroup: limits.MaxSeriesPerValue, producers: producerQuota{maxCount: limits.getMaxProducers()},
		partitions: partitions, claims: map[*claim]struct{}{},
	}
}

// countFreeSeries returns how many series the group of usage can add under each limit.
func (q *seriesQuota) countFreeSeries(usage partition.SeriesUsage) (inNode, inGroup int) {
	freeCount := q.maxTotal - usage.Total
	return freeCount - (freeCount+usage.GroupGrowth)/reserveDivisor, q.maxPerGroup - usage.InGroup
}

// getInFlightLimit returns how many new series one leader may have in flight.
func getInFlightLimit(limit, freeCount, replicaCount int) int {
	if replicaCount <= 1 {
		return freeCount
	}
	return min(freeCount, max(freeCount/(inFlightDivisor*replicaCount), limit/minInFlightDivisor, 1))
}

// admission is a decision on the samples of new series. Those in neither list must be sent again.
type admission struct {
	// claim is nil if no sample is admitted. It must be passed to releaseClaim once they are applied.
	claim *claim
	// At most one of the lists has elements.
	admittedIndexes, refusedIndexes []int
	explanation                     string // of the first refusal
}

func (a admission) describeRefusal() shareReply {
	return shareReply{kind: replyOverLimit, indexes: a.refusedIndexes, explanation: a.explanation}
}

func (q *seriesQuota) getGroup(key []byte) partition.SeriesGroup {
	return partition.GetTenantSeriesGroup(tenant.FindLabelValue(key), wire.BorrowString(serieskey.FindValue(key, q.partitions.GetSeriesLimitLabel())))
}

// listGroups returns the group of each of the samples at indexes.
func (q *seriesQuota) listGroups(samples *partition.Samples, indexes []int) []partition.SeriesGroup {
	groups, byIndex := make([]partition.SeriesGroup, len(indexes)), make([]partition.SeriesGroup, len(samples.Keys))
	for position, index := range indexes {
		if earlier := samples.FindEarlierSample(index); earlier >= 0 && byIndex[earlier] != 0 {
			byIndex[index] = byIndex[earlier]
		} else {
			byIndex[index] = q.getGroup(samples.Keys[index])
		}
		groups[position] = byIndex[index]
	}
	return groups
}

// admitSeries decides on the samples at resolved.pausedIndexes, or if there are none on those at resolved.countedIndexes.
func (q *seriesQuota) admitSeries(id topology.PartitionID, samples *partition.Samples, resolved resolution, replicaCount int) admission {
	indexes, added := resolved.countedIndexes, &claim{partition: id, isPaused: len(resolved.pausedIndexes) > 0}
	if added.isPaused {
		indexes = resolved.pausedIndexes
	}
	groups, isAdmitted := q.listGroups(samples, indexes), make(map[serieskey.Hash]bool, min(len(indexes), 2048))
	result := admission{admittedIndexes: make([]int, 0, len(indexes))}
	var refusal admission
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for position := 0; position < len(indexes); {
		group, addedCount := groups[position], 0
		usage := q.partitions.CountActiveSeries(group)
		freeInNode, freeCount := q.countFreeSeries(usage)
		allowedCount := getInFlightLimit(q.maxPerGroup, freeCount, replicaCount) - q.inFlight.ByGroup[group] - added.counts.ByGroup[group]
		if !added.isPaused {
			freeCount = min(freeCount, freeInNode)
			allowedCount = min(allowedCount, getInFlightLimit(q.maxTotal, freeInNode, replicaCount)-q.inFlight.Total-added.counts.Total)
		}
		added.needsVerification = added.needsVerification || replicaCount > 1 && freeCount < verifiedFreeCount
		quota, freeInTenant := q.findTenantQuota(samples.Keys[indexes[position]]), 1
		if quota.maxCount > 0 {
			freeInTenant = q.countFreeInTenant(quota)
			allowedCount = min(allowedCount, getInFlightLimit(quota.maxCount, freeInTenant, replicaCount)-q.inFlight.GetCount(quota.group)-added.counts.GetCount(quota.group))
			freeCount, added.tenant = min(freeCount, freeInTenant), quota
			added.needsVerification = added.needsVerification || freeInTenant < verifiedFreeCount
		}
		for ; position < len(indexes) && groups[position] == group; position++ {
			switch index := indexes[position]; {
			case freeCount <= 0:
				if len(refusal.refusedIndexes) == 0 && freeInTenant <= 0 {
					refusal.explanation = quota.explainRefusal()
				} else if len(refusal.refusedIndexes) == 0 {
					refusal.explanation = q.explainRefusal(usage, samples.Keys[index])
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
		added.counts.Add(group, addedCount)
	}
	if len(refusal.refusedIndexes) > 0 {
		return refusal
	}
	if added.counts.Total > 0 {
		result.claim, added.indexes, q.claims[added] = added, result.admittedIndexes, struct{}{}
		q.inFlight.Merge(added.counts, 1)
	}
	return result
}

func (q *seriesQuota) explainRefusal(usage partition.SeriesUsage, key []byte) string {
	label := q.partitions.GetSeriesLimitLabel()
	group := fmt.Sprintf("%s=%.128q", label, serieskey.FindValue(key, label))
	switch {
	case usage.Total >= q.maxTotal:
		return fmt.Sprintf("%s is %d", FlagMaxActiveSeries, q.maxTotal)
	case usage.InGroup >= q.maxPerGroup:
		return fmt.Sprintf("for %s, %s is %d", group, FlagMaxSeriesPerValue, q.maxPerGroup)
	}
	return fmt.Sprintf("%s has recently grown by %d series, so the last %d are reserved for other values; %s is %d",
		group, usage.GroupGrowth, q.maxTotal-usage.Total, FlagMaxActiveSeries, q.maxTotal)
}

func (q *seriesQuota) releaseClaim(released *claim) {
	if released != nil {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.inFlight.Merge(released.counts, -1)
		delete(q.claims, released)
	}
}
