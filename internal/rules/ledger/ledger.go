// Package ledger divides the memory limits of a node's alert rules among their tenants, and among the rules of each.
//
// A tenant may use what the others leave of a limit, and its even share in any case. So the
// others cannot take that share, and all tenants together stay within twice the limit.
package ledger

import (
	"sync"

	"panedb/internal/tenant"
)

// Kind names a size that has a limit for each node.
type Kind int

// The kinds.
const (
	ActiveAlerts Kind = iota
	LabelBytes
	EndedAlerts
	UndeliveredChanges
	ResentEndBytes
	UnwrittenPoints
	kindCount
)

// Ledger holds the sizes of the tenants whose rules a node evaluates. The zero value is empty. It is safe for concurrent use.
type Ledger struct {
	mutex    sync.Mutex
	byTenant map[tenant.ID]*[kindCount]int
	sums     [kindCount]int
}

// Account is the part of one tenant in a Ledger. The zero value has every limit to itself.
type Account struct {
	ledger   *Ledger
	tenantID tenant.ID
}

// GetAccount returns an account that is closed until Open. l may be nil.
func (l *Ledger) GetAccount(id tenant.ID) Account { return Account{l, id} }

// Open gives the tenant a share, if it has none.
func (a Account) Open() {
	if l := a.ledger; l != nil {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if l.byTenant == nil {
			l.byTenant = map[tenant.ID]*[kindCount]int{}
		}
		if l.byTenant[a.tenantID] == nil {
			l.byTenant[a.tenantID] = new([kindCount]int)
		}
	}
}

// Close releases the share and the sizes of the tenant.
func (a Account) Close() {
	if l := a.ledger; l != nil {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if sizes := l.byTenant[a.tenantID]; sizes != nil {
			for kind, size := range sizes {
				l.sums[kind] -= size
			}
			delete(l.byTenant, a.tenantID)
		}
	}
}

// ReportSize sets a size of an open account, and returns the part of nodeLimit that the tenant may use.
func (a Account) ReportSize(kind Kind, size, nodeLimit int) (limit int) {
	l := a.ledger
	if l == nil {
		return nodeLimit
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	sizes := l.byTenant[a.tenantID]
	if sizes == nil {
		return nodeLimit
	}
	otherSum := l.sums[kind] - sizes[kind]
	l.sums[kind], sizes[kind] = otherSum+size, size
	return max(nodeLimit/len(l.byTenant), nodeLimit-otherSum)
}

// IsShared reports whether the Ledger has several open accounts.
func (a Account) IsShared() bool {
	if a.ledger == nil {
		return false
	}
	a.ledger.mutex.Lock()
	defer a.ledger.mutex.Unlock()
	return len(a.ledger.byTenant) > 1
}

// Usage is one size of a tenant's rules on a node. Share is the even part of Limit for each rule.
type Usage struct{ Total, Limit, Share int64 }

// MeasureUsage reports the sum of the sizes of rules to account.
func MeasureUsage[R any](account Account, kind Kind, nodeLimit int, rules map[string]R, getSize func(R) int64) (measured Usage) {
	for _, member := range rules {
		measured.Total += getSize(member)
	}
	measured.Limit = int64(account.ReportSize(kind, int(measured.Total), nodeLimit))
	measured.Share = measured.Limit / int64(max(1, len(rules)))
	return measured
}

// IsExceededBy reports whether the usage is over its limit, and a rule with size over its even share.
func (u Usage) IsExceededBy(size int64) bool { return u.Total > u.Limit && size > u.Share }
