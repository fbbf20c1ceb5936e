package alerting

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/matrix"
)

// Results are in label order, and so is alertRule.ordered. A step therefore finds the alerts of its
// rows by one merge, and hashes only the labels of new rows.

// appendObservations appends the points of one step that pass the rule's own threshold.
func (r *alertRule) appendObservations(observations []observation, result *matrix.Matrix, step int) []observation {
	remaining := r.ordered
	if r.rule.HasVolatileLabels {
		remaining = nil
	}
	for row, source := range result.Labels {
		observed := observation{source: source, histogram: result.Histogram(row, step)}
		if observed.histogram == nil {
			observed.value = result.Values[row*result.Steps.Count+step]
		}
		if matrix.IsAbsent(observed.value) || r.rule.Bound != nil && !r.rule.Bound.Passes(observed.value) {
			continue
		}
		observed.alert, remaining = findAlertOfRow(remaining, source)
		observations = append(observations, observed)
	}
	return observations
}

// findAlertOfRow returns the alert with the labels of a row, or nil, and the alerts that later rows can have.
func findAlertOfRow(ordered []*alert, source labels.Labels) (found *alert, remaining []*alert) {
	for i, candidate := range ordered {
		switch {
		case !candidate.isOrdered:
		case labels.Equal(candidate.Source.Value(), source):
			return candidate, ordered[i+1:]
		case labels.Compare(candidate.Source.Value(), source) > 0:
			return nil, ordered[i:]
		}
	}
	return nil, nil
}

// addAlert requires the mutex. The rule may have the alert already.
func (r *alertRule) addAlert(added *alert) {
	if r.active[added.key] == nil {
		r.active[added.key], r.ordered = added, append(r.ordered, added)
	}
}

// sortAlerts moves the alerts with a new source to their positions. It requires the mutex.
func (r *alertRule) sortAlerts() {
	var moved []*alert
	sorted := slices.DeleteFunc(r.ordered, func(current *alert) bool {
		if !current.isOrdered {
			moved = append(moved, current)
		}
		return !current.isOrdered
	})
	compareSources := func(a, b *alert) int { return labels.Compare(a.Source.Value(), b.Source.Value()) }
	slices.SortFunc(moved, compareSources)
	for i, current := range slices.Backward(moved) {
		index, _ := slices.BinarySearchFunc(sorted, current, compareSources)
		copy(r.ordered[index+i+1:], sorted[index:])
		// A restored alert has no added labels, and its source is no row until a step observes it.
		r.ordered[index+i], sorted, current.isOrdered = current, sorted[:index], !current.Added.Value().IsEmpty()
	}
}
