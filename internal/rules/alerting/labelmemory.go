package alerting

import (
	"cmp"
	"maps"
	"slices"
)

// The bounds that count alerts assume labels of ordinary size. Every replica of a rule's table also holds
// the labels of all its alerts, ended ones included, so this file bounds their bytes.
const (
	// labelBytesPerAlert times the alert budget bounds the labels of a node's active alerts.
	labelBytesPerAlert = 2 << 10
	// An end counts toward a backlog once more for each labelBytesPerEnd of its labels.
	labelBytesPerEnd = 512
)

func (l alertLabels) getBytes() int {
	return int(l.source.Value().ByteSize() + l.added.Value().ByteSize())
}

// measureActiveLabels sets labelBytes. It requires the mutex.
func (r *alertRule) measureActiveLabels() {
	r.labelBytes = 0
	for _, current := range r.ordered {
		r.labelBytes += current.getBytes()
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

// getExtraWeight returns what the change counts toward a backlog besides 1. A start shares the labels of its alert.
func (c *change) getExtraWeight() int64 {
	if c.resolvedAt == 0 {
		return 0
	}
	return int64(c.getBytes() / labelBytesPerEnd)
}

// getExtraWeight is that of a change.
func (p *statePoint) getExtraWeight() int64 {
	if p.state != StateInactive {
		return 0
	}
	return int64(p.getBytes() / labelBytesPerEnd)
}

func (r *alertRule) measureRecentEnds() (bytes int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, ended := range r.recentEnds {
		bytes += int64(ended.getBytes())
	}
	return bytes
}

// trimRecentEnds forgets the oldest ends of the rules whose labels exceed their share. The outbox keeps those that are undelivered.
func (s *Service) trimRecentEnds(states []*alertRule) {
	sizes := measureBacklog(s.alertBudget*labelBytesPerEnd, *s.alertRules.Load(), (*alertRule).measureRecentEnds)
	if sizes.total <= sizes.limit {
		return
	}
	for _, state := range states {
		sizes.total -= state.removeOldestEnds(min(sizes.total-sizes.limit, state.measureRecentEnds()-sizes.share))
	}
}

// removeOldestEnds removes at least minBytes of labels, if the rule has that many.
func (r *alertRule) removeOldestEnds(minBytes int64) (removedBytes int64) {
	if minBytes <= 0 {
		return 0
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, ended := range slices.SortedFunc(maps.Values(r.recentEnds), func(a, b *change) int { return cmp.Compare(a.resolvedAt, b.resolvedAt) }) {
		if removedBytes >= minBytes {
			break
		}
		delete(r.recentEnds, ended.key)
		removedBytes, r.isUnsaved = removedBytes+int64(ended.getBytes()), true
	}
	return removedBytes
}
