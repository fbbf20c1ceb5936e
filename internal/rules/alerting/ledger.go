package alerting

import (
	"sync"

	"panedb/internal/tenant"
)

// Ledger divides the alert budget of a node among the tenants whose rules it evaluates.
// The zero value is empty. It is safe for concurrent use.
type Ledger struct{ alerts, labelBytes tenantTotals }

func (l *Ledger) removeTenant(id tenant.ID) {
	for _, totals := range []*tenantTotals{&l.alerts, &l.labelBytes} {
		totals.mutex.Lock()
		totals.sum -= totals.byTenant[id]
		delete(totals.byTenant, id)
		totals.mutex.Unlock()
	}
}

// joinLedger makes the other tenants of ledger count.
func (a *admission) joinLedger(ledger *Ledger, id tenant.ID) {
	a.alerts.tenants, a.labelBytes.tenants = &ledger.alerts, &ledger.labelBytes
	for _, joined := range []*quota{a.alerts, a.labelBytes} {
		joined.tenantID = id
		joined.tenants.setTotal(id, joined.total)
	}
}

// tenantTotals holds one size of each tenant. A nil pointer allows everything.
type tenantTotals struct {
	mutex    sync.Mutex
	byTenant map[tenant.ID]int
	sum      int
}

func (t *tenantTotals) setTotal(id tenant.ID, total int) {
	if t == nil {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.byTenant == nil {
		t.byTenant = map[tenant.ID]int{}
	}
	t.sum, t.byTenant[id] = t.sum+total-t.byTenant[id], total
}

// allowsTotal lets one of several tenants grow while all fit budget, and to its even share in any case. Up to twice the budget,
// it also ignores what larger tenants have beyond total, as quota.allowsSize does for rules. Those cannot grow meanwhile.
func (t *tenantTotals) allowsTotal(id tenant.ID, total, budget int) bool {
	if t == nil {
		return true
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if sum := t.sum + total - t.byTenant[id]; len(t.byTenant) <= 1 || total <= budget/len(t.byTenant) || sum <= budget {
		return true
	} else if sum > 2*budget {
		return false
	}
	cappedSum := total
	for other, otherTotal := range t.byTenant {
		if other != id {
			cappedSum += min(otherTotal, total)
		}
	}
	return cappedSum <= budget
}
