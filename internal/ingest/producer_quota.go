package ingest

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"panedb/internal/partition"
	"panedb/internal/store"
	"panedb/internal/tenant"
)

const (
	// producerLifetime is how long a producer counts after its last sample.
	producerLifetime = 10 * time.Minute
	// surveyDivisor gives the part of producerQuota.maxCount by which the total may change before the tenants' producers are counted again.
	surveyDivisor = 100
	// maxSurveyAge bounds the age of those counts, which also change while the total stays.
	maxSurveyAge = 10 * time.Second
	// tenantReserveFactor is above 1 so that a group that has used its part of the reserve leaves some to the others of its tenant.
	tenantReserveFactor = 3
)

// producerQuota limits the producers that a node tracks.
//
// A producer outlives its series, so max_global_series_per_user does not bound them. Beyond that number, a tenant can
// have only as many as it leaves free. The last 1/reserveDivisor are a reserve, in which each group can take as many
// as it leaves, per producerLifetime, and each of several tenants tenantReserveFactor times as many.
type producerQuota struct {
	maxCount int

	mutex sync.Mutex
	// admitted has the producers that were taken from the reserve since resetAt, and takenCounts counts them by group and by tenant.
	admitted    map[store.ProducerID]bool
	takenCounts map[partition.SeriesGroup]int
	resetAt     time.Time
	// tenantCounts has the producers of each tenant at surveyedAt, when there were surveyedTotal.
	tenantCounts  map[tenant.ID]int
	surveyedTotal int
	surveyedAt    time.Time
}

// admitProducers refuses those of the samples at indexes whose producers are new, and have no room.
func (q *seriesQuota) admitProducers(local *partition.Replica, samples *partition.Samples, indexes []int) (refusal admission) {
	p, total := &q.producers, q.partitions.CountProducers()
	freeCount, reserveCount := p.maxCount-total, p.maxCount/reserveDivisor
	if samples.Flags&store.BypassLateness != 0 || freeCount-len(indexes) >= p.maxCount/2 {
		return refusal
	} else if freeCount-len(indexes) >= reserveCount && !slices.ContainsFunc(indexes, func(index int) bool { return q.findTenantQuota(samples.Keys[index]).maxCount > 0 }) {
		return refusal
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now := time.Now(); now.Sub(p.resetAt) > producerLifetime {
		p.admitted, p.takenCounts, p.resetAt = map[store.ProducerID]bool{}, map[partition.SeriesGroup]int{}, now
	}
	isAdded, addedCounts, hasTenants := map[store.ProducerID]bool{}, map[tenant.ID]int{}, q.tenants != nil && q.tenants.HasTenants()
	for _, index := range indexes {
		key := samples.Keys[index]
		id, group, quota := store.ComputeProducer(key), q.getGroup(key), q.findTenantQuota(key)
		if isAdded[id] || local.HasProducer(key) {
			continue
		}
		if quota.maxCount > 0 && q.countTenantProducers(quota.id, total)+addedCounts[quota.id] >= max(quota.maxCount, freeCount) {
			if refusal.refusedIndexes = append(refusal.refusedIndexes, index); refusal.explanation == "" {
				refusal.explanation = fmt.Sprintf("tenant %q has had more pairs of job and instance in %s than its max_global_series_per_user of %d, and than the node has free",
					quota.id, producerLifetime, quota.maxCount)
			}
			continue
		}
		isReserved, tenantGroup := freeCount <= reserveCount && !p.admitted[id], partition.GetTenantGroup(tenant.FromLabelValue(tenant.FindLabelValue(key)))
		if freeCount <= 0 || isReserved && (p.takenCounts[group] >= freeCount || hasTenants && p.takenCounts[tenantGroup] >= tenantReserveFactor*freeCount) {
			refusal.refusedIndexes = append(refusal.refusedIndexes, index)
			continue
		}
		if isReserved {
			p.admitted[id] = true
			p.takenCounts[group]++
			p.takenCounts[tenantGroup]++
		}
		isAdded[id] = true
		addedCounts[quota.id]++
		freeCount--
	}
	if refusal.explanation != "" {
		return refusal
	}
	refusal.explanation = fmt.Sprintf("--memory-limit allows %d pairs of job and instance", p.maxCount)
	if freeCount > 0 {
		refusal.explanation += fmt.Sprintf(", and the last %d are reserved for values of %s that have not recently grown", freeCount, q.partitions.GetSeriesLimitLabel())
	}
	return refusal
}

// countTenantProducers returns the tracked producers of a tenant, to within 1/surveyDivisor of the limit. It requires the producers' mutex.
func (q *seriesQuota) countTenantProducers(id tenant.ID, total int) int {
	p := &q.producers
	if max(total-p.surveyedTotal, p.surveyedTotal-total) > p.maxCount/surveyDivisor || time.Since(p.surveyedAt) > maxSurveyAge {
		p.tenantCounts, p.surveyedTotal, p.surveyedAt = q.partitions.CountTrackedProducersByTenant(), total, time.Now()
	}
	return p.tenantCounts[id]
}
