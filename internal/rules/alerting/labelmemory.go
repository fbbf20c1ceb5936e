package alerting

import (
	"maps"
	"slices"

	"panedb/internal/rules/notifier"
	"panedb/internal/serieskey"
)

// The bounds that count alerts assume labels of ordinary size. Every replica of a rule's table also holds
// the labels of all its alerts, ended ones included, so this file bounds their bytes.
// labelBytesPerAlert times the alert budget bounds the labels of a node's active alerts.
const labelBytesPerAlert = 2 << 10

// measureActiveLabels sets labelBytes. It requires the mutex.
func (r *alertRule) measureActiveLabels() {
	r.labelBytes = 0
	for _, current := range r.ordered {
		r.labelBytes += current.GetBytes()
	}
}

// reserveLabels fails if the labels of the new alerts among observations do not fit. The alerts that
// the step ends still count, because they keep their labels until that is delivered and written.
func (a *admission) reserveLabels(state *alertRule, observations []observation) error {
	growth := 0
	for _, observed := range observations {
		if observed.alert.state == StateInactive && observed.added != (labelSet{}) {
			growth += int(observed.source.ByteSize() + observed.added.Value().ByteSize())
		}
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	sizes := a.labelBytes
	if bytes := state.labelBytes + growth; growth > 0 && sizes.isOverBudget(state, bytes, growth) {
		return errAlertLimit.Errorf("the labels of the rule's present and new alerts have %d bytes, and its node has memory for %d in all; "+
			"shorten them, move changing values to annotations, or raise --memory-limit", bytes, sizes.budget)
	}
	sizes.activeCount, sizes.counts[state] = sizes.activeCount+growth, sizes.counts[state]+growth
	return nil
}

// hasLabelMemory is false once the alerts that were active or have started since newAdmission fill the budget.
func (a *admission) hasLabelMemory() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.labelBytes.activeCount < a.labelBytes.budget
}

// getExtraWeight returns what the point counts toward a backlog besides 1. That of an active alert shares its labels.
func (p *statePoint) getExtraWeight() int64 {
	if p.state != StateInactive {
		return 0
	}
	return int64(p.GetBytes() / notifier.LabelBytesPerEnd)
}

func (r *alertRule) countLastSteps() int64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return int64(len(r.lastSteps))
}

// trimEndedAlerts forgets the older ended alerts of the rules that exceed their share.
func (s *Service) trimEndedAlerts(states []*alertRule) {
	s.notifier.TrimEnds()
	counts := notifier.MeasureBacklog(2*s.alertBudget, *s.alertRules.Load(), (*alertRule).countLastSteps)
	for _, state := range states {
		state.mutex.Lock()
		if counts.IsExceededBy(int64(len(state.lastSteps))) {
			median := slices.Sorted(maps.Values(state.lastSteps))[(len(state.lastSteps)-1)/2]
			maps.DeleteFunc(state.lastSteps, func(_ serieskey.Hash, appliedAt int64) bool { return appliedAt <= median })
			state.isUnsaved = true
		}
		state.mutex.Unlock()
	}
}
