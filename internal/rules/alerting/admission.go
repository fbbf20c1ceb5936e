package alerting

import (
	"sync"

	"panedb/internal/errid"
	"panedb/internal/rules/ruleset"
)

// errAlertLimit reports a result with more alerts than the node has memory for.
var errAlertLimit = errid.Define("alert-limit", errid.Limit)

const (
	// memoryPerAlert is the part of Config.MemoryLimit that allows one active alert. It is
	// several times the size of the replicas of the alert's three or four series.
	memoryPerAlert   = 32 << 10
	maxHistoryAlerts = 10_000
	// The labels that the templates of one step expand to may take 1/labelMemoryDivisor of Config.MemoryLimit.
	labelMemoryDivisor = 16
	// batchesPerBudget gives the rows of one batch as a fraction of the alert budget.
	batchesPerBudget = 2
)

// admission bounds the active alerts of a node. A rule may grow while the node is within budget, and
// up to its even share of the budget in any case. Up to twice the budget, it may also grow to a size at
// which the node would be within budget if no rule were larger. So the largest rules are refused first.
type admission struct {
	budget, share int

	mutex sync.Mutex
	// activeCount is the sum of counts.
	activeCount int
	counts      map[*alertRule]int
	// labelBytes counts the bytes of the alerts' labels in the same way, under this mutex.
	labelBytes *admission
}

func newAdmission(budget int, states map[string]*alertRule) *admission {
	created := measureRules(budget, states, func(state *alertRule) int { return len(state.active) })
	created.labelBytes = measureRules(budget*labelBytesPerAlert, states, func(state *alertRule) int { return state.labelBytes })
	return created
}

func measureRules(budget int, states map[string]*alertRule, count func(*alertRule) int) *admission {
	created := &admission{budget: budget, share: budget / max(1, len(states)), counts: map[*alertRule]int{}}
	for _, state := range states {
		created.addAlerts(state, count(state))
	}
	return created
}

// isWithinFairShare reports whether the node would be within budget if state had count alerts, and no rule more.
func (a *admission) isWithinFairShare(state *alertRule, count int) bool {
	total := count
	for other, otherCount := range a.counts {
		if other != state {
			total += min(otherCount, count)
		}
	}
	return total <= a.budget
}

// isOverBudget reports whether state may not grow by growth to count.
func (a *admission) isOverBudget(state *alertRule, count, growth int) bool {
	return count > a.share && a.activeCount+growth > a.budget && (a.activeCount+growth > 2*a.budget || !a.isWithinFairShare(state, count))
}

// checkCount fails if a rule may not have count alerts at a step. It requires the
// mutex while results are being applied.
func (a *admission) checkCount(state *alertRule, count int, stepTime int64) error {
	growth := count - len(state.active)
	switch {
	case growth <= 0:
	case count > max(maxHistoryAlerts, 2*len(state.active)) && stepTime <= state.rule.GetHistoryEnd():
		return errAlertLimit.Errorf("the rule has %d alerts at a step over %s before it was loaded, where the limit is %d", count, ruleset.HistoryAge, maxHistoryAlerts)
	case a.isOverBudget(state, count, growth):
		return errAlertLimit.Errorf("the rule has %d alerts, and its node has memory for %d in all; make the rule more selective, or raise --memory-limit", count, a.budget)
	}
	return nil
}

// reserveAlerts is checkCount, and then counts the growth that it returns as active.
func (a *admission) reserveAlerts(state *alertRule, count int, stepTime int64) (growth int, err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if err = a.checkCount(state, count, stepTime); err == nil {
		growth = max(0, count-len(state.active))
	}
	a.activeCount, a.counts[state] = a.activeCount+growth, a.counts[state]+growth
	return growth, err
}

func (a *admission) addAlerts(state *alertRule, count int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.activeCount, a.counts[state] = a.activeCount+count, a.counts[state]+count
}
