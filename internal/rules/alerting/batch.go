package alerting

import (
	"cmp"
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/rules/rewrite"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/work"
)

// sharedTask evaluates rules that differ at most in their threshold, at the same steps.
// It evaluates the loosest, and each member filters that result.
type sharedTask struct {
	ruleeval.Task
	loosest *ruleset.Rule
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
	if bound := state.rule.Bound; shared.loosest == nil || bound != nil && !shared.loosest.Bound.Includes(*bound) {
		shared.loosest, shared.Task = state.rule, ruleeval.NewTask(state.rule, state.rule.Text, key.steps)
		if filter != nil {
			shared.Text = compiler.FormatExpression(rewrite.FilterAny(state.rule.Tree, filter))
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
		split.addRule(member, sharingKey{expression: member.rule.Text, steps: t.Steps}, t.filter)
	}
	for _, single := range split.tasks {
		single.isSuspect, single.isDeferred = true, t.isDeferred
	}
	return split.tasks
}

func (t *sharedTask) hasSeveralThresholds() bool {
	return slices.ContainsFunc(t.members, func(member *alertRule) bool { return member.rule.Text != t.loosest.Text })
}

func hasPermanentError(t *ruleeval.Task) bool {
	return slices.ContainsFunc(t.Parts, func(p ruleeval.Part) bool { return p.Err != nil && !ruleeval.IsTransient(p.Err) })
}

func (r *alertRule) wasTooLarge() bool { return r.rowCount > len(r.active) && r.health.Err != nil }

// getSharedExpression keeps a rule that was too large apart, or its task would be counted, split and counted again.
func (r *alertRule) getSharedExpression() string {
	if r.wasTooLarge() && !r.rule.IsSequential {
		return r.rule.Text
	}
	return r.rule.SharingKey
}

// needsCount reports that the size of the result is unknown, was too large, or may jump in a history load.
func (t *sharedTask) needsCount() bool {
	isUnknown := func(member *alertRule) bool { return member.rowCount < 0 || member.wasTooLarge() }
	isCountable := !t.isCounted && t.filter == nil && !t.loosest.IsSequential && t.loosest.IsCountPushedDown()
	return isCountable && (t.Steps.Start <= t.loosest.GetHistoryEnd() || t.isSuspect || slices.ContainsFunc(t.members, isUnknown))
}

// checkAdmission fails if the counted result is too large for every member.
func (t *sharedTask) checkAdmission(admitted *admission) (err error) {
	for i := 0; t.isCounted && i < len(t.members); i++ {
		if err = admitted.checkCount(t.members[i], t.rowCount, t.Steps.End()); err == nil {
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
	var counts []*ruleeval.Task
	for _, shared := range tasks {
		if shared.needsCount() {
			count := ruleeval.NewTask(shared.loosest, "count("+shared.Text+")", shared.Steps)
			counted, counts = append(counted, shared), append(counts, &count)
		}
	}
	r.runUnlocked(func() { ruleeval.RunTasks(work.WithMeter(ctx, &r.metrics.countWork), r.Engine, r.published, counts...) })
	for i, shared := range counted {
		shared.isCounted, shared.rowCount = true, counts[i].GetMaxCount()
		if shared.rowCount == 0 && !hasPermanentError(counts[i]) {
			shared.Parts = counts[i].Parts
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
			shared.Parts = []ruleeval.Part{{Steps: shared.Steps}}
			shared.Parts[0].Err, batch = err, append(batch, shared)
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
	var tasks []*ruleeval.Task
	for _, shared := range batch {
		if shared.Parts == nil && shared.loosest.IsSequential {
			shared.Parts = r.recordings.EvaluateSequentially(ctx, r.published, shared.loosest, shared.Text, shared.Steps)
		} else if shared.Parts == nil {
			tasks = append(tasks, &shared.Task)
		}
	}
	r.recordings.PrefetchChecks(ctx, r.published, tasks)
	ruleeval.RunTasks(ctx, r.Engine, r.published, tasks...)
	for _, shared := range batch {
		if hasPermanentError(&shared.Task) && shared.hasSeveralThresholds() {
			repeated = append(repeated, shared.splitByThreshold()...)
		} else {
			finished = append(finished, shared)
		}
	}
	return finished, repeated
}
