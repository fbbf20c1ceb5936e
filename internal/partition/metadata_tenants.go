package partition

import (
	"maps"
	"slices"
	"sync"

	"panedb/internal/errid"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

// Before kindMetadata7, maxTenantMetadataBytes bounds the tables of all tenants but the anonymous
// one. Above it the largest evicts its oldest entry. It decides the result of Apply.
const maxTenantMetadataBytes = 4 * maxMetadataBytes

// From then on, those tables have a share of the leader's memory budget: at least maxTenantMetadataBytes, and at most
// maxMetadataShareBytes, because they are a part of the manifest.
const (
	metadataSharePercent  = 15
	maxMetadataShareBytes = 128 << 20
)

// ErrMetadataFull refuses new metadata of a tenant.
var ErrMetadataFull = errid.Define("metadata-memory-full", errid.Invalid)

// CheckMetadataCapacity takes entries of one tenant. It returns an ErrMetadataFull if the new ones exceed both the
// share of all tenants, and an equal part of it.
func (r *Replica) CheckMetadataCapacity(version topology.ClusterVersion, entries []MetricMetadata) error {
	if len(entries) == 0 || version < topology.ClusterVersion7 {
		return nil
	}
	t, ownBytes, addedBytes := r.metadata, 0, 0
	id, _ := tenant.SplitName(entries[0].Family)
	for _, entry := range t.selectMissing(entries) {
		addedBytes += entry.GetSize()
	}
	shareBytes := int(min(max(r.set.config.Memory.GetLimit()/100*metadataSharePercent, maxTenantMetadataBytes), maxMetadataShareBytes))
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if table := t.others[id]; table != nil {
		ownBytes = table.sizeBytes
	}
	addedBytes = min(addedBytes, maxMetadataBytes-ownBytes) // A full table evicts its own entries.
	if id == tenant.Anonymous || addedBytes == 0 || t.otherBytes+addedBytes <= shareBytes || ownBytes+addedBytes <= shareBytes/(len(t.others)+1) {
		return nil
	}
	return ErrMetadataFull.Errorf("tenant %q has %d bytes of metadata and adds %d, and the tenants have used up their share of %d bytes of --memory-limit", id, ownBytes, addedBytes, shareBytes)
}

// metadataTables holds one table for each tenant. Families have their tenant.ID.QualifyName.
type metadataTables struct {
	anonymous *metadataTable

	mutex  sync.RWMutex
	others map[tenant.ID]*metadataTable
	// otherBytes is the size of others.
	otherBytes int
}

func newMetadataTables() *metadataTables {
	return &metadataTables{anonymous: newMetadataTable(), others: map[tenant.ID]*metadataTable{}}
}

// findTable returns nil if the tenant of a qualified family has no entries.
func (t *metadataTables) findTable(family string) *metadataTable {
	id, _ := tenant.SplitName(family)
	if id == tenant.Anonymous {
		return t.anonymous
	}
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.others[id]
}

// selectMissing takes entries of one tenant.
func (t *metadataTables) selectMissing(entries []MetricMetadata) []MetricMetadata {
	if len(entries) > 0 {
		if table := t.findTable(entries[0].Family); table != nil {
			return table.selectMissing(entries)
		}
	}
	return entries
}

func (t *metadataTables) addEntries(entries []MetricMetadata, kind byte) {
	for len(entries) > 0 {
		id, _ := tenant.SplitName(entries[0].Family)
		length := 1
		for ; length < len(entries); length++ {
			if next, _ := tenant.SplitName(entries[length].Family); next != id {
				break
			}
		}
		if id == tenant.Anonymous {
			t.anonymous.addEntries(entries[:length], kind)
		} else {
			t.addTenantEntries(id, entries[:length], kind)
		}
		entries = entries[length:]
	}
}

func (t *metadataTables) addTenantEntries(id tenant.ID, entries []MetricMetadata, kind byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	table := t.others[id]
	if table == nil {
		table = newMetadataTable()
		table.generations, t.others[id] = t.anonymous.generations, table
	}
	// Only kindMetadata7 can have exceeded the bound, and an install uses an earlier kind.
	isUnbounded := kind == kindMetadata7 || t.otherBytes > maxTenantMetadataBytes
	t.otherBytes -= table.sizeBytes
	table.addEntries(entries, kind)
	if t.otherBytes += table.sizeBytes; isUnbounded || t.otherBytes <= maxTenantMetadataBytes {
		return
	}
	tables := t.listOthers()
	for t.otherBytes > maxTenantMetadataBytes {
		t.otherBytes -= slices.MaxFunc(tables, func(a, b *metadataTable) int { return a.sizeBytes - b.sizeBytes }).evictOldestEntry()
	}
}

// listOthers requires the mutex.
func (t *metadataTables) listOthers() (tables []*metadataTable) {
	for _, id := range slices.SortedFunc(maps.Keys(t.others), tenant.Compare) {
		tables = append(tables, t.others[id])
	}
	return tables
}

// listEntries returns the entries of a qualified family, or all of its tenant if its name is empty.
func (t *metadataTables) listEntries(family string) []MetricMetadata {
	table := t.findTable(family)
	if table == nil {
		return nil
	} else if _, name := tenant.SplitName(family); name == "" {
		return table.listEntries("")
	}
	return table.listEntries(family)
}

func (t *metadataTables) listAllEntries() []MetricMetadata {
	entries := t.anonymous.listEntries("")
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for _, table := range t.listOthers() {
		entries = append(entries, table.listEntries("")...)
	}
	return entries
}
