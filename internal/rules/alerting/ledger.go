package alerting

import (
	"sync"

	"panedb/internal/rules/notifier"
	"panedb/internal/tenant"
)

// Ledger divides the alert budget of a node among the tenants whose rules it evaluates.
// The zero value is empty. It is safe for concurrent use.
type Ledger struct {
	alerts, labelBytes tenantTotals
	// These are the totals of each notifier.Backlog.
	changes, endBytes, endedAlerts, queuedPoints tenantTotals
}

func (l *Ledger) removeTenant(id tenant.ID) {
	for _, totals := range []*tenantTotals{&l.alerts, &l.labelBytes, &l.changes, &l.endBytes, &l.endedAlerts, &l.queuedPoints} {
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

// bindTenant restricts a tenant to its even share of a backlog while allowsTotal refuses its total.
func (t *tenantTotals) bindTenant(id tenant.ID) notifier.LimitTenant {
	return func(total, nodeLimit int) int {
		if t.setTotal(id, total); t.allowsTotal(id, total, nodeLimit) {
			return nodeLimit
		}
		t.mutex.Lock()
		defer t.mutex.Unlock()
		return nodeLimit / max(1, len(t.byTenant))
	}
}
