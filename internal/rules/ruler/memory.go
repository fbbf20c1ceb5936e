package ruler

import (
	"sync"

	"panedb/internal/rules/ruleset"
	"panedb/internal/tenant"
)

const (
	// The ruler API lets the rules of all tenants take 1/ruleMemoryDivisor of the memory limit. Every node holds them all.
	ruleMemoryDivisor = 4
	// memberBytes is the memory of a tenant that has had rules, without those: its goroutines, metrics and evaluations.
	memberBytes = 384 << 10
)

// pendingGrowth holds the memory of the changes that this node has admitted, and whose rules it may not have installed yet.
type pendingGrowth struct {
	mutex    sync.Mutex
	byTenant map[tenant.ID]int64
}

// reserveGrowth fails if the rules would exceed their memory with group, or the tenant would have more of it than it leaves free.
// The caller calls release once the change has ended.
func (r *Ruler) reserveGrowth(id tenant.ID, namespace string, group ruleset.Group) (release func(), _ error) {
	current, growth := &ruleset.Set{}, int64(memberBytes)
	if m := r.findMember(id); m != nil {
		current, growth = m.GetRuleSet(), 0
	}
	growth += current.EstimateGrowth(namespace, group)

	r.pending.mutex.Lock()
	defer r.pending.mutex.Unlock()
	totalBytes, tenantBytes := growth, growth+r.pending.byTenant[id]+current.EstimateBytes()
	for _, bytes := range r.pending.byTenant {
		totalBytes += bytes
	}
	for _, found := range r.members.Range {
		totalBytes += memberBytes + found.(*member).GetRuleSet().EstimateBytes()
	}
	if maxBytes := r.config.MemoryLimit / ruleMemoryDivisor; growth > 0 && tenantBytes > maxBytes-totalBytes {
		return nil, errRuleLimit.Errorf("the rules of tenant %q, with those that were removed or changed in the last day, would take %d bytes of each node, "+
			"which is more than they would leave free of the %d for rules (a quarter of --memory-limit); use fewer rules or smaller regular expressions, or raise the flag", id, tenantBytes, maxBytes)
	}
	r.pending.byTenant[id] += growth
	return func() {
		r.pending.mutex.Lock()
		defer r.pending.mutex.Unlock()
		if r.pending.byTenant[id] -= growth; r.pending.byTenant[id] == 0 {
			delete(r.pending.byTenant, id)
		}
	}, nil
}
