package partition

import (
	"sync"

	"panedb/internal/store"
	"panedb/internal/tenant"
)

// tenantUsage divides the memory of deltas among the tenants that have any. The zero value is empty.
type tenantUsage struct {
	mutex     sync.Mutex
	sizeBytes map[tenant.ID]int64
}

func (u *tenantUsage) addBytes(id tenant.ID, change int64) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.sizeBytes == nil {
		u.sizeBytes = map[tenant.ID]int64{}
	}
	if u.sizeBytes[id] += change; u.sizeBytes[id] == 0 {
		delete(u.sizeBytes, id)
	}
}

// isWithinFairShare reports whether a tenant has at most an equal part of shareBytes.
func (u *tenantUsage) isWithinFairShare(id tenant.ID, shareBytes int64) bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.sizeBytes[id] <= shareBytes/int64(max(len(u.sizeBytes), 1))
}

// chargeDeltaTenant is the delta.Table.OnResize of the replica.
func (r *Replica) chargeDeltaTenant(id store.SeriesID, change int) {
	// A retired series counts for the anonymous tenant until the next recountDeltaTenants.
	value, _ := r.store.FindLabelValue(id, tenant.Label)
	owner := tenant.FromLabelValue(value)
	r.deltaUsage.addBytes(owner, int64(change))
	r.set.deltaUsage.addBytes(owner, int64(change))
}

// recountDeltaTenants replaces the replica's part of the usage by sizes, which has the memory of each series.
func (r *Replica) recountDeltaTenants(sizes func(yield func(store.SeriesID, int) bool)) {
	counted := map[tenant.ID]int64{}
	for id, sizeBytes := range sizes {
		value, _ := r.store.FindLabelValue(id, tenant.Label)
		counted[tenant.FromLabelValue(value)] += int64(sizeBytes)
	}
	r.deltaUsage.mutex.Lock()
	previous := r.deltaUsage.sizeBytes
	r.deltaUsage.sizeBytes = counted
	r.deltaUsage.mutex.Unlock()
	for id, sizeBytes := range counted {
		r.set.deltaUsage.addBytes(id, sizeBytes)
	}
	for id, sizeBytes := range previous {
		r.set.deltaUsage.addBytes(id, -sizeBytes)
	}
}

// findWriteTenant returns the tenant of the first sample of a write, which is decoded or else samples. isKnown
// is false for a new series without a key, for which the leader will ask.
func (r *Replica) findWriteTenant(decoded *writeCommand, samples *Samples) (id tenant.ID, isKnown bool) {
	keys, series := decoded.keys, []store.SeriesID{store.NoSeries}
	if len(decoded.references) > 0 {
		series[0] = decoded.references[0]
	} else {
		r.store.Resolve(samples.Hashes[:1], nil, series)
		keys = samples.Keys
	}
	for _, key := range keys {
		if len(key) > 0 {
			return tenant.FromLabelValue(tenant.FindLabelValue(key)), true
		}
	}
	if series[0] == store.NoSeries {
		return id, false
	}
	reader, err := r.store.OpenReader(r.LastBarrier(), tenant.Anonymous)
	if err != nil {
		return tenant.Anonymous, true
	}
	defer reader.Close()
	id, _ = reader.FindTenant(series[0])
	return id, true
}
