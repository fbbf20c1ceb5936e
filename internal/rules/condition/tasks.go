package condition

import (
	"context"
	"slices"

	"github.com/zeebo/xxh3"

	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/topology"
	"panedb/internal/work"
)

// maxTaskSteps bounds the steps of one query, and so the points of its rows that are mostly absent.
const maxTaskSteps = 240

// taskKey is equal for the members of one task.
type taskKey struct {
	revision
	// expression is the rules' SharingKey, or with isExact their Text.
	expression string
	isExact    bool
	isRevision bool
	needsCount bool
}

// task evaluates rules that differ at most in their bound. It evaluates the loosest, and each member filters that result.
type task struct {
	ruleeval.Task
	key     taskKey
	loosest *ruleset.Rule
	members []member
}

// taskSet groups rules into tasks. The zero value is empty.
type taskSet struct {
	tasks  []*task
	byKey  map[taskKey]*task
	scopes map[xxh3.Uint128]*compiler.KeySet
}

// addMember sets the expression of key.
func (s *taskSet) addMember(added member, key taskKey) {
	if s.byKey == nil {
		s.byKey, s.scopes = map[taskKey]*task{}, map[xxh3.Uint128]*compiler.KeySet{}
	}
	if s.scopes[key.scope.GetID()] == nil {
		s.scopes[key.scope.GetID()] = key.scope
	}
	rule, steps := added.Rule, key.steps
	key.scope, key.expression, key.isExact = s.scopes[key.scope.GetID()], rule.SharingKey, key.isExact || len(added.FailedTimes) > 0
	if rule.IsSequential { // What it sees depends on its position in the rule set.
		key.expression, key.needsCount = rule.RuleID+" "+rule.Text, false
	} else if key.isExact {
		key.expression = rule.Text
	}
	key.needsCount = key.needsCount && added.MaxRows > 0 && rule.IsCountPushedDown()
	for first := 0; first < steps.Count; first += maxTaskSteps {
		key.steps = steps.Slice(first, min(first+maxTaskSteps, steps.Count))
		shared := s.byKey[key]
		if shared == nil {
			shared = &task{key: key}
			s.tasks, s.byKey[key] = append(s.tasks, shared), shared
		}
		if shared.loosest == nil || rule.Bound != nil && !shared.loosest.Bound.Includes(*rule.Bound) {
			shared.loosest, shared.Task = rule, ruleeval.NewTask(rule, rule.Text, key.steps)
			shared.IsRevision, shared.Keys = key.isRevision, key.scope
		}
		shared.members = append(shared.members, added)
	}
}

// runTasks evaluates tasks as one batch. It returns those that must follow.
func (r *Reader) runTasks(ctx context.Context, published topology.Published, tasks []*task) (next taskSet) {
	// The other tasks wait for the counts, to share their scans with the counted ones.
	if slices.ContainsFunc(tasks, func(pending *task) bool { return pending.key.needsCount }) {
		return r.countRows(ctx, published, tasks)
	}
	var batch []*ruleeval.Task
	for _, pending := range tasks {
		if pending.loosest.IsSequential {
			pending.Parts = r.recordings.EvaluateSequentially(ctx, published, pending.loosest, pending.Text, pending.Steps)
		} else {
			batch = append(batch, &pending.Task)
		}
	}
	r.recordings.PrefetchChecks(ctx, published, batch)
	ruleeval.RunTasks(ctx, r.environment.Engine, published, batch...)
	for _, finished := range tasks {
		for _, part := range finished.Parts {
			for _, current := range finished.members {
				finished.deliverPart(part, current, &next)
			}
		}
	}
	return next
}

// deliverPart adds a part to the Update of a member. If its error may not be the member's own, it adds a task to next.
func (t *task) deliverPart(part ruleeval.Part, current member, next *taskSet) {
	switch isLooser := current.Rule.Text != t.Text; {
	case part.Err == nil:
		current.addRows(part.Matrix, t.Keys, isLooser)
	case ruleeval.IsTransient(part.Err):
		current.update.Err = part.Err
	case isLooser || t.Keys != nil:
		next.addMember(current, taskKey{revision: revision{steps: part.Steps}, isExact: true, isRevision: t.IsRevision, needsCount: true})
	default:
		current.update.Patches = append(current.update.Patches, Patch{Steps: part.Steps, Err: part.Err})
	}
}

// countRows counts inside the partitions the results that may be too large to gather, and returns the tasks that remain.
// The counts are recurring, so they leave the bindings and lookaheads that the rules then use.
func (r *Reader) countRows(ctx context.Context, published topology.Published, tasks []*task) (next taskSet) {
	var batch []*ruleeval.Task
	for _, pending := range tasks {
		if pending.key.needsCount {
			pending.Text, batch = "count("+pending.Text+")", append(batch, &pending.Task)
		}
	}
	ruleeval.RunTasks(work.WithMeter(ctx, &r.CountWork), r.environment.Engine, published, batch...)
	for _, counted := range tasks {
		counts := make([]int, counted.Steps.Count)
		counted.VisitPoints(func(_ *matrix.Matrix, _ int, time int64, count float64) {
			counts[counted.Steps.CountThrough(time)-1] = int(count)
		})
		for _, current := range counted.members {
			counted.deliverCounts(counts, current, &next)
		}
	}
	return next
}

// deliverCounts adds to next the steps of a member that are not too large. counts is 0 where it is unknown.
func (t *task) deliverCounts(counts []int, current member, next *taskSet) {
	switch key := t.key; {
	case ruleeval.IsTransient(t.GetError()):
		current.update.Err = t.GetError()
	case key.needsCount && current.Rule.Text != t.loosest.Text && slices.Max(counts) > current.MaxRows:
		key.isExact = true
		next.addMember(current, key)
	default:
		for _, key.steps = range current.failLargeSteps(t.Steps, counts) {
			key.needsCount = false
			next.addMember(current, key)
		}
	}
}
