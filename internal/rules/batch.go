package rules

import (
	"cmp"
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/matrix"
	"panedb/internal/rules/rewrite"
	"panedb/internal/work"
)

// sharedTask evaluates rules that differ at most in their threshold, at the same steps.
// It evaluates the loosest, and each member filters that result.
type sharedTask struct {
	task
	loosest *rule
	// filter, if not nil, holds alternatives for the rows to evaluate.
	filter  []*labels.Matcher
	members []*alertRule
	// rowCount is the expected size of the result, which was counted if isCounted.
	rowCount  int
	isCounted bool
	// isSuspect reports that the task is a part of one that was too large or failed.
	isSuspect bool
	// isDeferred reports that the steps have been applied, except to the alerts of some producers.
	isDeferred bool
}

type sharingKey struct {
	expression string
	steps      matrix.Steps
}

// taskSet groups rules into tasks.
type taskSet struct {
	tasks []*sharedTask
	byKey map[sharingKey]*sharedTask
}

func (s *taskSet) addRule(state *alertRule, key sharingKey, filter []*labels.Matcher) {
	if s.byKey == nil {
		s.byKey = map[sharingKey]*sharedTask{}
	}
	shared := s.byKey[key]
	if shared == nil {
		shared = &sharedTask{filter: filter}
		s.tasks, s.byKey[key] = append(s.tasks, shared), shared
	}
	if bound := state.rule.bound; shared.loosest == nil || bound != nil && !shared.loosest.bound.Includes(*bound) {
		shared.loosest, shared.task = state.rule, state.rule.newTask(state.rule.text, key.steps)
		if filter != nil {
			shared.text = rewrite.FilterAny(state.rule.tree, filter).String()
		}
	}
	shared.members = append(shared.members, state)
	if filter == nil {
		shared.rowCount = max(shared.rowCount, state.rowCount)
	}
}

// splitByThreshold returns a task for each distinct expression, so that they fail alone.
func (t *sharedTask) splitByThreshold() []*sharedTask {
	var split taskSet
	for _, member := range t.members {
		split.addRule(member, sharingKey{expression: member.rule.text, steps: t.steps}, t.filter)
	}
	for _, single := range split.tasks {
		single.isSuspect, single.isDeferred = true, t.isDeferred
	}
	return split.tasks
}

func (t *sharedTask) hasSeveralThresholds() bool {
	return slices.ContainsFunc(t.members, func(member *alertRule) bool { return member.rule.text != t.loosest.text })
}

func (t *task) hasPermanentError() bool {
	return slices.ContainsFunc(t.parts, func(p part) bool { return p.Err != nil && !isTransient(p.Err) })
}

func (r *alertRule) wasTooLarge() bool { return r.rowCount > len(r.active) && r.health.err != nil }

// getSharedExpression keeps a rule that was too large apart, or its task would be counted, split and counted again.
func (r *alertRule) getSharedExpression() string {
	if r.wasTooLarge() && !r.rule.isSequential {
		return r.rule.text
	}
	return r.rule.sharingKey
}

// needsCount reports that the size of the result is unknown, was too large, or may jump in a history load.
func (t *sharedTask) needsCount() bool {
	isUnknown := func(member *alertRule) bool { return member.rowCount < 0 || member.wasTooLarge() }
	isCountable := !t.isCounted && t.filter == nil && !t.loosest.isSequential && t.loosest.isCountPushedDown()
	return isCountable && (t.steps.Start <= t.loosest.getHistoryEnd() || t.isSuspect || slices.ContainsFunc(t.members, isUnknown))
}

// checkAdmission fails if the counted result is too large for every member.
func (t *sharedTask) checkAdmission(admitted *admission) (err error) {
	for i := 0; t.isCounted && i < len(t.members); i++ {
		if err = admitted.checkCount(t.members[i], t.rowCount, t.steps.End()); err == nil {
			break
		}
	}
	return err
}

// countRows counts inside the partitions the results that may be too large to gather. The
// counts are recurring, so they leave the bindings and lookaheads that the rules then use.
// A task with no rows, or with an error that may pass, needs no further query and gets its parts.
func (r *groupRun) countRows(ctx context.Context, tasks []*sharedTask) {
	var counted []*sharedTask
	var counts []*task
	for _, shared := range tasks {
		if shared.needsCount() {
			count := shared.loosest.newTask("count("+shared.text+")", shared.steps)
			counted, counts = append(counted, shared), append(counts, &count)
		}
	}
	r.runUnlocked(func() { runTasks(work.WithMeter(ctx, &r.metrics.countWork), r.engine, r.published, counts...) })
	for i, shared := range counted {
		shared.isCounted, shared.rowCount = true, counts[i].getMaxCount()
		if shared.rowCount == 0 && !counts[i].hasPermanentError() {
			shared.parts = counts[i].parts
		}
	}
}

// takeBatch returns the smallest tasks, up to maxRows rows in all, and the tasks that remain.
// A task that admitted refuses is split or, if it cannot be, joins the batch with that error.
func takeBatch(tasks []*sharedTask, admitted *admission, maxRows int) (batch, remaining []*sharedTask) {
	slices.SortStableFunc(tasks, func(a, b *sharedTask) int { return cmp.Compare(a.rowCount, b.rowCount) })
	rowCount := 0
	for _, shared := range tasks {
		switch err := shared.checkAdmission(admitted); {
		case err != nil && shared.hasSeveralThresholds():
			remaining = append(remaining, shared.splitByThreshold()...)
		case err != nil:
			shared.parts = []part{{steps: shared.steps}}
			shared.parts[0].Err, batch = err, append(batch, shared)
		case rowCount == 0 || rowCount+shared.rowCount <= maxRows:
			batch, rowCount = append(batch, shared), rowCount+shared.rowCount
		default:
			remaining = append(remaining, shared)
		}
	}
	return batch, remaining
}

// runBatch evaluates the tasks that have no parts yet. It returns those that are
// finished, and the tasks that replace one whose shared evaluation failed permanently.
func (r *groupRun) runBatch(ctx context.Context, batch []*sharedTask) (finished, repeated []*sharedTask) {
	var tasks []*task
	for _, shared := range batch {
		if shared.parts == nil && shared.loosest.isSequential {
			steps := r.newSequence(r.published, shared.steps.End())
			for i := range shared.steps.Count {
				shared.parts = append(shared.parts, steps.evaluateStep(ctx, shared.loosest, shared.text, shared.steps.Time(i), shared.steps.Start).parts...)
			}
		} else if shared.parts == nil {
			tasks = append(tasks, &shared.task)
		}
	}
	r.prefetchChecks(ctx, r.published, tasks)
	runTasks(ctx, r.engine, r.published, tasks...)
	for _, shared := range batch {
		if shared.hasPermanentError() && shared.hasSeveralThresholds() {
			repeated = append(repeated, shared.splitByThreshold()...)
		} else {
			finished = append(finished, shared)
		}
	}
	return finished, repeated
}
