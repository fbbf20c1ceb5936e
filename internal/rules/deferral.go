package rules

import (
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/compiler"
	"panedb/internal/rules/rewrite"
)

// maxFilterBytes bounds the instance matchers in one query. Beyond it, deferred steps read all rows.
const maxFilterBytes = min(64<<10, compiler.MaxPatternSize/4)

// deferredRange is the times (after, through] that were deferred for the alerts of an instance, and no longer are.
type deferredRange struct {
	instance       string
	after, through int64
	firstSeen      int64
}

// deferredTasks collects the deferred steps that the gate's report allows.
type deferredTasks struct {
	taskSet
	gate *gate
	// ranges holds the progress since each earlier report, and filters the matcher for each list of instances.
	ranges  map[*lagReport][]deferredRange
	filters map[string]*labels.Matcher
}

func newDeferredTasks(g *gate) *deferredTasks {
	return &deferredTasks{gate: g, ranges: map[*lagReport][]deferredRange{}, filters: map[string]*labels.Matcher{}}
}

func (d *deferredTasks) listProgress(previous *lagReport) []deferredRange {
	ranges, found := d.ranges[previous]
	if found {
		return ranges
	}
	for key, limits := range previous.limits {
		if through := d.gate.lag.getLimits(key).decidedThrough; through > limits.decidedThrough {
			ranges = append(ranges, deferredRange{key.instance, limits.decidedThrough, through, limits.firstSeen})
		}
	}
	d.ranges[previous] = ranges
	return ranges
}

// listRanges returns the ranges with a step of the rule that may start, continue or end an alert.
func (d *deferredTasks) listRanges(state *alertRule) (ranges []deferredRange) {
	hasSteps := func(candidate deferredRange) bool {
		return listSteps(max(candidate.after, state.startedAt), min(candidate.through, state.appliedAt), state.rule.interval).Count > 0
	}
	for _, progress := range d.listProgress(state.lag) {
		if hasSteps(progress) && d.gate.mayReadInstance(state.rule, progress.instance, progress.firstSeen) {
			ranges = append(ranges, progress)
		}
	}
	for _, current := range state.active {
		if current.appliedAt < state.appliedAt {
			key := getProducerKey(current.source.Value())
			if held := (deferredRange{instance: key.instance, after: current.appliedAt, through: d.gate.lag.getLimits(key).completeThrough}); hasSteps(held) {
				ranges = append(ranges, held)
			}
		}
	}
	return ranges
}

// addSteps reports whether the rule has any deferred steps to apply now.
func (d *deferredTasks) addSteps(state *alertRule) bool {
	if state.lag == nil || state.lag == d.gate.lag || len(state.lag.limits) == 0 || !state.rule.hasProducerLabels {
		return false
	}
	ranges := d.listRanges(state)
	if len(ranges) == 0 {
		return false
	}
	after, through, instances := ranges[0].after, ranges[0].through, make([]string, len(ranges))
	for i, due := range ranges {
		after, through, instances[i] = min(after, due.after), max(through, due.through), due.instance
	}
	slices.Sort(instances)
	instances = slices.Compact(instances)
	key := sharingKey{expression: state.rule.sharingKey, steps: listSteps(max(after, state.startedAt), min(through, state.appliedAt), state.rule.interval)}
	key.filter = strings.Join(instances, outputSeparator) + outputSeparator
	if len(key.filter)*max(len(state.rule.selectors), len(state.rule.sources)) > maxFilterBytes {
		key.filter = ""
		d.addRule(state, key, nil)
		return true
	}
	if d.filters[key.filter] == nil {
		d.filters[key.filter] = rewrite.NewSetMatcher(labels.MatchRegexp, model.InstanceLabel, instances)
	}
	if rewrite.Filter(state.rule.tree, d.filters[key.filter]) == nil {
		return false
	}
	d.addRule(state, key, d.filters[key.filter])
	return true
}

// listSmallTasks returns the tasks that can run beside a batch of new steps.
func (d *deferredTasks) listSmallTasks() (small []*task) {
	for _, shared := range d.tasks {
		if shared.filter != nil && !shared.loosest.isSequential {
			small = append(small, &shared.task)
		}
	}
	return small
}
