package alerting

import (
	"sync"

	"panedb/internal/errid"
	"panedb/internal/rules/notifier"
	"panedb/internal/rules/ruleset"
	"panedb/internal/tenant"
)

// errAlertLimit reports a result with more alerts than the node has memory for.
var errAlertLimit = errid.Define("alert-limit", errid.Limit)

const (
	// memoryPerAlert is the part of Config.MemoryLimit that allows one active alert. It is
	// several times the size of the replicas of the alert's three or four series.
	memoryPerAlert = 32 << 10
	// labelBytesPerAlert times the alert budget bounds the labels of a node's active alerts, which every replica of their table holds too.
	labelBytesPerAlert = 2 << 10
	// maxHistoryAlerts applies at the steps that are ruleset.HistoryAge older than their rule.
	maxHistoryAlerts = 10_000
	// The labels that the templates of one step expand to may take 1/labelMemoryDivisor of Config.MemoryLimit.
	labelMemoryDivisor = 16
	// batchesPerBudget gives the rows of one batch as a fraction of the alert budget.
	batchesPerBudget = 2
	// maxUncountedResults bounds the results of unknown size in one batch. A row takes under 1% of memoryPerAlert.
	maxUncountedResults = 64
)

// ruleSizes measures the timeline of a rule.
type ruleSizes struct {
	// alertCount and labelBytes are those of the alerts that are active, or wait to become so.
	alertCount, labelBytes int
	// endedWeight counts the others, and those with long labels several times.
	endedWeight int64
}

// measureSizes requires the mutex.
func (r *alertRule) measureSizes() {
	r.sizes = ruleSizes{}
	for _, alert := range r.timeline.ListAlerts() {
		if bytes := alert.Labels.GetBytes(); alert.HasEnded() {
			r.sizes.endedWeight += 1 + int64(bytes/notifier.LabelBytesPerEnd)
		} else {
			r.sizes.alertCount, r.sizes.labelBytes = r.sizes.alertCount+1, r.sizes.labelBytes+bytes
		}
	}
}

func (r *alertRule) getSizes() ruleSizes {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.sizes
}

// trimEndedAlerts forgets the ended alerts of the rules that exceed their share.
func (s *Service) trimEndedAlerts(states []*alertRule) {
	s.notifier.TrimEnds()
	weights := notifier.MeasureBacklog(2*s.alertBudget, s.ledger.endedAlerts.bindTenant(s.Config.Tenant), *s.alertRules.Load(),
		func(state *alertRule) int64 { return state.getSizes().endedWeight })
	for _, state := range states {
		state.mutex.Lock()
		if weights.IsExceededBy(state.sizes.endedWeight) {
			state.timeline.ForgetEndedAlerts(state.evaluatedAt)
			state.forgottenThrough = state.evaluatedAt
			state.measureSizes()
			state.isUnsaved = true
		}
		state.mutex.Unlock()
	}
}

// quota bounds a size that the rules of a node share. A rule may grow while the node is within budget, and
// up to its even share of the budget in any case. Up to twice the budget, it may also grow to a size at
// which the node would be within budget if no rule were larger. So the largest rules are refused first.
type quota struct {
	budget, share, total int
	sizes                map[*alertRule]int
	// tenants, unless it is nil, bounds the total of tenantID.
	tenants  *tenantTotals
	tenantID tenant.ID
}

func newQuota(budget int, states map[string]*alertRule, getSize func(ruleSizes) int) *quota {
	created := &quota{budget: budget, share: budget / max(1, len(states)), sizes: map[*alertRule]int{}}
	for _, state := range states {
		created.growTo(state, getSize(state.getSizes()))
	}
	return created
}

func (q *quota) growTo(state *alertRule, size int) {
	growth := max(0, size-q.sizes[state])
	q.total, q.sizes[state] = q.total+growth, q.sizes[state]+growth
	q.tenants.setTotal(q.tenantID, q.total)
}

func (q *quota) allowsSize(state *alertRule, size int) bool {
	total := q.total + size - q.sizes[state]
	if size > q.sizes[state] && !q.tenants.allowsTotal(q.tenantID, total, q.budget) {
		return false
	} else if size <= max(q.share, q.sizes[state]) || total <= q.budget {
		return true
	} else if size > q.budget || total > 2*q.budget {
		return false
	}
	total = size
	for other, otherSize := range q.sizes {
		if other != state {
			total += min(otherSize, size)
		}
	}
	return total <= q.budget
}

// admission bounds the alerts of a node during one batch. The alerts that a step ends still count,
// because they keep their labels until that is delivered and written. It is safe for concurrent use.
type admission struct {
	mutex              sync.Mutex
	alerts, labelBytes *quota
}

func newAdmission(budget int, states map[string]*alertRule) *admission {
	return &admission{
		alerts:     newQuota(budget, states, func(sizes ruleSizes) int { return sizes.alertCount }),
		labelBytes: newQuota(budget*labelBytesPerAlert, states, func(sizes ruleSizes) int { return sizes.labelBytes }),
	}
}

func exceedsHistoryLimit(state *alertRule, count int, stepTime int64) bool {
	return count > max(maxHistoryAlerts, 2*state.sizes.alertCount) && stepTime <= state.rule.GetHistoryEnd()
}

// findMaxCount returns a bound on the count that reserveAlerts allows.
func (a *admission) findMaxCount(state *alertRule, stepTime int64) int {
	limit := max(a.alerts.budget, state.sizes.alertCount)
	if stepTime <= state.rule.GetHistoryEnd() {
		return min(limit, max(maxHistoryAlerts, 2*state.sizes.alertCount))
	}
	return limit
}

// newLimitError describes a count that the rule may not have at a step.
func (a *admission) newLimitError(state *alertRule, count int, stepTime int64) error {
	if exceedsHistoryLimit(state, count, stepTime) {
		return errAlertLimit.Errorf("the rule has %d alerts at a step over %s before it was loaded, where the limit is %d", count, ruleset.HistoryAge, maxHistoryAlerts)
	}
	return errAlertLimit.Errorf("the rule has %d alerts, and its node has memory for %d in all; make the rule more selective, or raise --memory-limit", count, a.alerts.budget)
}

// reserveAlerts fails if a rule may not have count alerts at a step.
func (a *admission) reserveAlerts(state *alertRule, count int, stepTime int64) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if exceedsHistoryLimit(state, count, stepTime) || !a.alerts.allowsSize(state, count) {
		return a.newLimitError(state, count, stepTime)
	}
	a.alerts.growTo(state, count)
	return nil
}

// reserveLabels fails if the labels of the new alerts among observations do not fit.
func (a *admission) reserveLabels(state *alertRule, observations []observation) error {
	growth := 0
	for _, observed := range observations {
		if observed.alert == nil && state.timeline.GetAlert(observed.Key) == nil {
			growth += observed.Labels.GetBytes()
		}
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	bytes := a.labelBytes.sizes[state] + growth
	if !a.labelBytes.allowsSize(state, bytes) {
		return errAlertLimit.Errorf("the labels of the rule's present and new alerts have %d bytes, and its node has memory for %d in all; "+
			"shorten them, move changing values to annotations, or raise --memory-limit", bytes, a.labelBytes.budget)
	}
	a.labelBytes.growTo(state, bytes)
	return nil
}

// hasLabelMemory reports whether the labels of the batch's alerts so far could double.
func (a *admission) hasLabelMemory() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return 2*a.labelBytes.total <= a.labelBytes.budget
}
