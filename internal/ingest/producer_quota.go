package ingest

import (
	"fmt"
	"sync"
	"time"

	"panedb/internal/partition"
	"panedb/internal/store"
)

// producerLifetime is how long a producer counts after its last sample.
const producerLifetime = 10 * time.Minute

// producerQuota limits the producers that a node tracks. The last 1/reserveDivisor are a reserve, in
// which each group can take as many as it leaves, per producerLifetime.
type producerQuota struct {
	maxCount int

	mutex sync.Mutex
	// admitted has the producers that were taken from the reserve since resetAt, and takenCounts counts them.
	admitted    map[store.ProducerID]bool
	takenCounts map[partition.SeriesGroup]int
	resetAt     time.Time
}

// hasRoomForProducers reports whether count more producers fit outside the reserve.
func (q *seriesQuota) hasRoomForProducers(count int) bool {
	return q.producers.maxCount-q.partitions.CountProducers()-count >= q.producers.maxCount/reserveDivisor
}

// admitProducers refuses those of the samples at indexes whose producers are new, and have no room.
func (q *seriesQuota) admitProducers(local *partition.Replica, samples *partition.Samples, indexes []int) (refusal admission) {
	if samples.Flags&store.BypassLateness != 0 || q.hasRoomForProducers(len(indexes)) {
		return refusal
	}
	p := &q.producers
	freeCount, reserveCount := p.maxCount-q.partitions.CountProducers(), p.maxCount/reserveDivisor
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now := time.Now(); now.Sub(p.resetAt) > producerLifetime {
		p.admitted, p.takenCounts, p.resetAt = map[store.ProducerID]bool{}, map[partition.SeriesGroup]int{}, now
	}
	isAdded := map[store.ProducerID]bool{}
	for _, index := range indexes {
		key := samples.Keys[index]
		id, group := store.ComputeProducer(key), q.getGroup(key)
		if isAdded[id] || local.HasProducer(key) {
			continue
		}
		isReserved := freeCount <= reserveCount && !p.admitted[id]
		if freeCount <= 0 || isReserved && p.takenCounts[group] >= freeCount {
			refusal.refusedIndexes = append(refusal.refusedIndexes, index)
			continue
		}
		if isReserved {
			p.admitted[id] = true
			p.takenCounts[group]++
		}
		isAdded[id] = true
		freeCount--
	}
	refusal.explanation = fmt.Sprintf("--memory-limit allows %d pairs of job and instance", p.maxCount)
	if freeCount > 0 {
		refusal.explanation += fmt.Sprintf(", and the last %d are reserved for values of %s that have not recently grown", freeCount, q.partitions.GetSeriesLimitLabel())
	}
	return refusal
}
