package alerting

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/rules/gate"
	"panedb/internal/rules/rewrite"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
)

// deferredRange is the times (after, through] that were deferred for the alerts of an instance, and no longer are.
type deferredRange struct {
	instance       string
	after, through int64
}

// deferredTasks collects the deferred steps that the gate's report allows.
type deferredTasks struct {
	gate *gate.Gate
	// ranges holds the progress since each earlier report.
	ranges map[*gate.LagReport][]deferredRange
	groups map[sharingKey]*deferredGroup
	// revised holds the steps of earlier revisions, in the order of their application. In those,
	// definitions has the revision of each rule.
	revised     []*deferredTasks
	definitions map[*alertRule]*ruleset.Rule
}

// deferredGroup is the union of the ranges of rules that can share a query. A step is harmless where it was not deferred.
type deferredGroup struct {
	members        []*alertRule
	after, through int64
	instances      map[string]bool
	needsAllRows   bool
}

func newDeferredTasks(g *gate.Gate) *deferredTasks {
	return &deferredTasks{gate: g, ranges: map[*gate.LagReport][]deferredRange{}, groups: map[sharingKey]*deferredGroup{}, definitions: map[*alertRule]*ruleset.Rule{}}
}

func (d *deferredTasks) listProgress(previous *gate.LagReport) []deferredRange {
	ranges, found := d.ranges[previous]
	if found {
		return ranges
	}
	for id, limits := range previous.Limits {
		next := d.gate.Lag.GetLimits(id)
		progress := deferredRange{limits.Instance, limits.DecidedThrough, next.CompleteThrough}
		if next.CompleteThrough > limits.CompleteThrough {
			progress.after = min(progress.after, limits.CompleteThrough)
		}
		if next.DecidedThrough > limits.DecidedThrough {
			progress.through = next.DecidedThrough
		}
		if progress.after < progress.through {
			ranges = append(ranges, progress)
		}
	}
	d.ranges[previous] = ranges
	return ranges
}

// listRanges returns the ranges with a step of the rule. No producer is left out, because
// a backlog can hold its first series that the rule reads.
func (d *deferredTasks) listRanges(state *alertRule, revisions []revisionRange) (ranges []deferredRange) {
	hasSteps := func(candidate deferredRange) bool {
		return slices.ContainsFunc(revisions, func(revision revisionRange) bool { return revision.listSteps(candidate).Count > 0 })
	}
	for _, candidate := range d.listProgress(state.lag) {
		if hasSteps(candidate) {
			ranges = append(ranges, candidate)
		}
	}
	for _, current := range state.ordered {
		if current.appliedAt < state.appliedAt {
			held := deferredRange{instance: current.Source.Value().Get(model.InstanceLabel), after: current.appliedAt, through: d.gate.Lag.GetLimits(current.producer).CompleteThrough}
			if hasSteps(held) {
				ranges = append(ranges, held)
			}
		}
	}
	return ranges
}

// addSteps reports whether the rule has any deferred steps to apply now.
func (d *deferredTasks) addSteps(state *alertRule) bool {
	if state.lag == nil {
		state.lag = d.gate.Lag
	}
	if !state.rule.HasProducerLabels || ruleset.ListSteps(state.evaluatedAt, state.restoredAt, state.rule.StepInterval).Count > 0 {
		return false
	}
	var ranges []deferredRange
	revisions := state.listRevisionRanges()
	if state.lag != d.gate.Lag {
		ranges = d.listRanges(state, revisions)
	}
	if state.deferredAfter != 0 {
		ranges = append(ranges, deferredRange{after: state.deferredAfter, through: state.appliedAt})
	}
	if len(ranges) == 0 {
		return false
	}
	for index, revision := range revisions[:len(revisions)-1] {
		if index == len(d.revised) {
			d.revised = append(d.revised, newDeferredTasks(d.gate))
		}
		if revision.definition.HasProducerLabels && slices.ContainsFunc(ranges, func(due deferredRange) bool { return revision.listSteps(due).Count > 0 }) {
			d.revised[index].addRanges(state, revision, ranges)
			d.revised[index].definitions[state] = revision.definition
		}
	}
	d.addRanges(state, revisions[len(revisions)-1], ranges)
	return true
}

// addRanges adds the rule to a group even if the revision has no step in ranges.
func (d *deferredTasks) addRanges(state *alertRule, revision revisionRange, ranges []deferredRange) {
	definition := revision.definition
	key := sharingKey{definition.SharingKey, ruleset.ListSteps(revision.After, revision.Through, definition.StepInterval)}
	if d.groups[key] == nil {
		d.groups[key] = &deferredGroup{after: state.appliedAt, instances: map[string]bool{}}
	}
	group := d.groups[key]
	// A rule's limit applies to the rows of all instances.
	group.members, group.needsAllRows = append(group.members, state), group.needsAllRows || state.deferredAfter != 0 || definition.Limit > 0
	for _, due := range ranges {
		group.after, group.through = min(group.after, max(due.after, revision.After)), max(group.through, min(due.through, revision.Through))
		group.instances[due.instance] = true
	}
}

// applyRevisedTasks applies the deferred steps that precede reloads. Each rule has the definition of those steps meanwhile.
func (r *groupRun) applyRevisedTasks(ctx context.Context) {
	r.interrupted = map[*alertRule]bool{}
	for ; len(r.revisedTasks) > 0; r.revisedTasks = r.revisedTasks[1:] {
		revised, currentRules := r.revisedTasks[0], map[*alertRule]*ruleset.Rule{}
		for state, revision := range revised.definitions {
			currentRules[state] = state.rule
			state.setRule(revision)
		}
		tasks, _ := revised.buildTasks()
		r.runTaskSet(ctx, tasks, func() {})
		for state, current := range currentRules {
			if !r.interrupted[state] && (ruleeval.IsTransient(state.health.Err) || state.hasPendingTransaction()) {
				r.interrupted[state], state.failedRevision = true, state.rule.ReplacedAt
			}
			state.setRule(current)
		}
	}
}

// buildTasks also returns the tasks that are small enough to run beside a batch of new steps.
func (d *deferredTasks) buildTasks() (set taskSet, small []*ruleeval.Task) {
	matchers := map[string]*labels.Matcher{}
	for key, group := range d.groups {
		definition, instances := group.members[0].rule, slices.Sorted(maps.Keys(group.instances))
		var filter []*labels.Matcher
		if !group.needsAllRows && len(strings.Join(instances, "|"))*max(len(definition.Selectors), len(definition.Sources)) <= gate.MaxFilterBytes {
			for chunk := range slices.Chunk(instances, gate.MaxMatcherValues) {
				text := strings.Join(chunk, outputSeparator)
				if matchers[text] == nil {
					matchers[text] = rewrite.NewSetMatcher(labels.MatchRegexp, model.InstanceLabel, chunk)
				}
				filter = append(filter, matchers[text])
			}
		}
		key.steps = ruleset.ListSteps(group.after, group.through, definition.StepInterval)
		var shared taskSet
		for _, member := range group.members {
			shared.addRule(member, key, filter)
		}
		shared.tasks[0].isDeferred, shared.tasks[0].IsOneOff = true, true
		set.tasks = append(set.tasks, shared.tasks[0])
		if filter != nil && !definition.IsSequential {
			small = append(small, &shared.tasks[0].Task)
		}
	}
	return set, small
}
