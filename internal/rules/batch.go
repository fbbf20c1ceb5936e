package rules

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/errid"
	"panedb/internal/matrix"
	"panedb/internal/topology"
)

// errAlertLimit reports a result with more alerts than the node has memory for.
var errAlertLimit = errid.Define("alert-limit", errid.Limit)

const (
	// memoryPerAlert is the part of Config.MemoryLimit that allows one active alert. It is
	// several times the size of the replicas of the alert's three or four series.
	memoryPerAlert = 32 << 10
	// At a step that is historyAge behind the clock, a rule may have maxHistoryAlerts,
	// or twice the alerts that it has. While a history load has filled only part of a
	// window, a rate is too low, and a rule on it can hold for every host.
	historyAge       = 10 * time.Minute
	maxHistoryAlerts = 10_000
	// batchesPerBudget gives the rows of one batch as a fraction of the alert budget.
	batchesPerBudget = 2
)

// admission bounds the active alerts of a node. A rule may grow while the node is
// within budget, and up to its even share of the budget in any case. So a few huge
// rules do not block the others, and the total stays under twice the budget.
type admission struct {
	budget, share int

	mutex       sync.Mutex
	activeCount int
}

func newAdmission(budget int, states map[string]*alertRule) *admission {
	created := &admission{budget: budget, share: budget / max(1, len(states))}
	for _, state := range states {
		created.activeCount += len(state.active)
	}
	return created
}

// checkCount fails if a rule may not have count alerts at a step. It requires the
// mutex while results are being applied.
func (a *admission) checkCount(state *alertRule, count int, stepTime int64) error {
	growth := count - len(state.active)
	switch {
	case growth <= 0:
	case count > max(maxHistoryAlerts, 2*len(state.active)) && time.Since(time.UnixMilli(stepTime)) > historyAge:
		return errAlertLimit.Errorf("the rule has %d alerts at a step over %s behind the clock, where the limit is %d", count, historyAge, maxHistoryAlerts)
	case count > a.share && a.activeCount+growth > a.budget:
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
	a.activeCount += growth
	return growth, err
}

func (a *admission) addAlerts(count int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.activeCount += count
}

// sharedTask evaluates rules that differ at most in their threshold, at the same steps.
// The task's rule is the loosest, and each member filters its result.
type sharedTask struct {
	task
	members []*alertRule
	// rowCount is the expected size of the result, which was counted if isCounted.
	rowCount  int
	isCounted bool
	// isSuspect reports that the task is a part of one that was too large or failed.
	isSuspect bool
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

func (s *taskSet) addRule(state *alertRule, key sharingKey) {
	shared := s.byKey[key]
	if shared == nil {
		if shared = (&sharedTask{task: task{rule: state.rule, steps: key.steps}}); s.byKey == nil {
			s.byKey = map[sharingKey]*sharedTask{}
		}
		s.tasks, s.byKey[key] = append(s.tasks, shared), shared
	} else if bound := state.rule.bound; bound != nil && !shared.rule.bound.Includes(*bound) {
		shared.rule = state.rule
	}
	shared.members, shared.rowCount = append(shared.members, state), max(shared.rowCount, state.rowCount)
}

// splitByThreshold returns a task for each distinct expression, so that they fail alone.
func (t *sharedTask) splitByThreshold() []*sharedTask {
	var split taskSet
	for _, member := range t.members {
		split.addRule(member, sharingKey{member.rule.query, t.steps})
	}
	for _, single := range split.tasks {
		single.isSuspect = true
	}
	return split.tasks
}

func (t *sharedTask) hasSeveralThresholds() bool {
	return slices.ContainsFunc(t.members, func(member *alertRule) bool { return member.rule.query != t.rule.query })
}

func (t *sharedTask) hasFailedForGood() bool {
	return slices.ContainsFunc(t.parts, func(p part) bool { return p.Err != nil && !isTransient(p.Err) })
}

// needsCount reports that the size of the result is unknown, was too large, or may jump in a history load.
func (t *sharedTask) needsCount() bool {
	isUnknown := func(member *alertRule) bool { return member.rowCount < 0 || member.rowCount > len(member.active) }
	isOld := time.Since(time.UnixMilli(t.steps.Start).Add(t.rule.QueryOffset)) > historyAge
	return !t.isCounted && t.rule.resultType == parser.ValueTypeVector && (isOld || t.isSuspect || slices.ContainsFunc(t.members, isUnknown))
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

// countRows counts inside the partitions the results that may be too large to gather.
// A task with no rows, or with an error that may pass, needs no further query and gets its parts.
func countRows(ctx context.Context, engine Engine, published topology.Published, tasks []*sharedTask) {
	var counted []*sharedTask
	var counts []*task
	for _, shared := range tasks {
		if shared.needsCount() {
			// The line break ends a comment.
			definition := &rule{Definition: Definition{Expression: "count(" + shared.rule.Expression + "\n)"}, dependsOnRange: shared.rule.dependsOnRange}
			counted, counts = append(counted, shared), append(counts, &task{rule: definition, steps: shared.steps})
		}
	}
	runTasks(ctx, engine, published, counts)
	for i, shared := range counted {
		shared.isCounted, shared.rowCount = true, 0
		isFinal := true
		for _, count := range counts[i].parts {
			isFinal = isFinal && (count.Err == nil || isTransient(count.Err))
			for j := 0; count.Err == nil && j < len(count.Matrix.Values); j++ {
				if value := count.Matrix.Values[j]; !matrix.IsAbsent(value) {
					shared.rowCount = max(shared.rowCount, int(value))
				}
			}
		}
		if isFinal && shared.rowCount == 0 {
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
// finished, and the tasks that replace one whose shared evaluation failed for good.
func runBatch(ctx context.Context, engine Engine, published topology.Published, batch []*sharedTask) (finished, repeated []*sharedTask) {
	var tasks []*task
	for _, shared := range batch {
		if shared.parts == nil {
			tasks = append(tasks, &shared.task)
		}
	}
	runTasks(ctx, engine, published, tasks)
	for _, shared := range batch {
		if shared.hasFailedForGood() && shared.hasSeveralThresholds() {
			repeated = append(repeated, shared.splitByThreshold()...)
		} else {
			finished = append(finished, shared)
		}
	}
	return finished, repeated
}
