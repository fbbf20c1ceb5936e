package partition

import (
	"github.com/zeebo/xxh3"

	"panedb/internal/tenant"
	"panedb/internal/watermark"
)

// The SeriesGroup of a tenant other than the anonymous one has three fields:
//
//	| tenantGroupMarker: 12 bits | hash of the tenant: 32 bits | hash of the label value, not 0: 20 bits |
//
// With the value 0 it stands for all series of the tenant, and anonymousGroup for all others.
const (
	groupValueBits, groupTenantBits             = 20, 32
	tenantGroupMarker                           = 0xa5c
	anonymousGroup                  SeriesGroup = tenantGroupMarker << (groupTenantBits + groupValueBits)
)

// GetTenantGroup returns the group that counts all series of a tenant.
func GetTenantGroup(id tenant.ID) SeriesGroup { return getTenantGroup(id.GetLabelValue()) }

func getTenantGroup(tenantValue string) SeriesGroup {
	if tenantValue == "" {
		return anonymousGroup
	}
	return anonymousGroup | SeriesGroup(max(uint32(xxh3.HashString(tenantValue)), 1))<<groupValueBits
}

// GetTenantSeriesGroup returns the group of a label value in the series with a value of tenant.Label.
func GetTenantSeriesGroup(tenantValue, value string) SeriesGroup {
	if tenantValue == "" {
		return GetSeriesGroup(value)
	}
	return getTenantGroup(tenantValue) | max(GetSeriesGroup(value)%(1<<groupValueBits), 1)
}

// findTenant reports false for a group of the anonymous tenant.
func (g SeriesGroup) findTenant() (tenantGroup SeriesGroup, found bool) {
	return g &^ (1<<groupValueBits - 1), g>>(groupTenantBits+groupValueBits) == tenantGroupMarker
}

// GetCount returns the series of a group, which may be a result of GetTenantGroup.
func (c *SeriesCounts) GetCount(group SeriesGroup) int {
	if group == anonymousGroup {
		count := c.Total
		for _, inTenant := range c.byTenant {
			count -= inTenant
		}
		return count
	} else if tenantGroup, found := group.findTenant(); found && group == tenantGroup {
		return c.byTenant[group]
	}
	return c.ByGroup[group]
}

func (c *SeriesCounts) addToTenant(group SeriesGroup, change int) {
	if tenantGroup, found := group.findTenant(); found {
		if c.byTenant == nil {
			c.byTenant = map[SeriesGroup]int{}
		}
		if c.byTenant[tenantGroup] += change; c.byTenant[tenantGroup] == 0 {
			delete(c.byTenant, tenantGroup)
		}
	}
}

// CountSeriesByTenant returns the active series of those of ids that have any in the replica.
func (r *Replica) CountSeriesByTenant(ids []tenant.ID) map[tenant.ID]int {
	counts := map[tenant.ID]int{}
	r.active.countsMutex.Lock()
	defer r.active.countsMutex.Unlock()
	for _, id := range ids {
		if count := r.active.counts.GetCount(GetTenantGroup(id)); count > 0 {
			counts[id] = count
		}
	}
	return counts
}

// ProducerCounts are those of topology.Published, for one tenant.
type ProducerCounts struct{ Total, Lagging, Silent int }

// CountProducersByTenant returns nil while the replica cannot be read.
func (r *Replica) CountProducersByTenant(request watermark.Request) map[tenant.ID]ProducerCounts {
	reader, err := r.store.OpenReader(r.LastBarrier(), tenant.Anonymous)
	if err != nil {
		return nil
	}
	defer reader.Close()
	counts := map[tenant.ID]ProducerCounts{}
	current, lagging := r.producers.ListProducerSeries(request)
	for id, count := range reader.CountSeriesByTenant(current) {
		counts[id] = ProducerCounts{Total: count}
	}
	for id, count := range reader.CountSeriesByTenant(lagging) {
		counts[id] = ProducerCounts{Total: counts[id].Total + count, Lagging: count}
	}
	for id, count := range reader.CountSeriesByTenant(r.producers.ListSilentSeries()) {
		counts[id] = ProducerCounts{counts[id].Total, counts[id].Lagging, count}
	}
	return counts
}

// CountTrackedProducersByTenant divides CountProducers, except for the replicas that cannot be read. It visits every producer.
func (s *Set) CountTrackedProducersByTenant() map[tenant.ID]int {
	counts := map[tenant.ID]int{}
	for _, local := range s.List() {
		if reader, err := local.store.OpenReader(local.LastBarrier(), tenant.Anonymous); err == nil {
			for id, count := range reader.CountSeriesByTenant(local.producers.ListAllSeries()) {
				counts[id] += count
			}
			reader.Close()
		}
	}
	return counts
}

// MarkRateLimited calls watermark.Tracker.MarkRateLimited for the producers of the limited tenants. A replica that cannot be read has none.
func (s *Set) MarkRateLimited(limited map[tenant.ID]bool, exemptThrough int64) {
	for _, local := range s.List() {
		if len(limited) == 0 {
			local.producers.MarkRateLimited(nil, 0)
		} else if reader, err := local.store.OpenReader(local.LastBarrier(), tenant.Anonymous); err != nil {
			local.producers.MarkRateLimited(nil, 0)
		} else {
			local.producers.MarkRateLimited(func(series uint64) bool {
				id, found := reader.FindTenant(series)
				return found && limited[id]
			}, exemptThrough)
			reader.Close()
		}
	}
}
