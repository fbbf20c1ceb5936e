package alerting

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"panedb/internal/budget"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/rules/waiting"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
)

// Rules share scans, so they are evaluated together, in the main group. A group that is slow is split into
// parts that run in the background, and a part that is fast rejoins the main group. A slow rule ends up alone.
// So does one whose label templates make a correction slow.
// Rules that are several panes behind form the catch-up group, which runs in the background too.
const (
	slowStepDuration = 5 * time.Second
	groupSplitCount  = 4
	// maxParallelRules bounds the rules that apply their rows at once, which leaves cores for writes and queries.
	maxParallelRules = 4
	// maxIsolatedGroups bounds the sharing that is lost while every query is slow.
	maxIsolatedGroups = 8
	// minCatchUpAge is the age, in milliseconds, of the next step from which a rule is in the catch-up group.
	minCatchUpAge = 3 * topology.PaneWidth
	// A catch-up idles for as long as it has worked, but stays at least minCatchUpSpeed times as fast as the clock.
	minCatchUpSpeed = 3
)

// ruleGroup is the rules of one batch.
type ruleGroup struct {
	// batchSteps bounds the steps of the next batch.
	batchSteps int
	// isRunning forbids other goroutines to change the states of the group's rules.
	isRunning bool
	isSlow    bool
	// resumeAt is the earliest start of the next batch.
	resumeAt time.Time
}

// groupRun is one batch of a group. Its methods require evaluator.stateMutex.
type groupRun struct {
	*evaluator
	group     *ruleGroup
	published topology.Published
	moment    waiting.Moment
	start     time.Time
	admitted  *admission
	reads     []*ruleRead
	// canIsolateRules allows errSlowCorrection.
	canIsolateRules bool
}

func (r *groupRun) isSingleBackgroundRule() bool { return r.group != &r.mainGroup && len(r.reads) == 1 }

// runUnlocked lets other groups use the evaluator while run waits for queries or commits.
func (e *evaluator) runUnlocked(run func()) {
	e.stateMutex.Unlock()
	defer e.stateMutex.Lock()
	run()
}

// evaluateGroup reads, evaluates and saves the rules, in batches of bounded size.
func (r *groupRun) evaluateGroup(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, ruleeval.EvaluationTimeout)
	defer cancel()
	start := r.GetClock()
	r.canIsolateRules = !r.isSingleBackgroundRule() && len(r.listIsolatedGroups()) < maxIsolatedGroups
	r.setRunningSince(start)
	defer r.setRunningSince(time.Time{})
	for _, batch := range splitReads(r.reads, r.alertBudget/batchesPerBudget) {
		r.runUnlocked(func() { r.runReads(ctx, batch) })
		states := make([]*alertRule, len(batch))
		syncutil.RunParallel(len(batch), maxParallelRules, func(index int) {
			r.evaluateRule(ctx, batch[index])
			states[index], batch[index].segments = batch[index].state, nil
		})
		r.saveRules(ctx, states)
	}
	r.alertMemory.Set(int64(r.admitted.alerts.total) * alertBytes)
	r.group.isRunning = false
	r.adaptGroup(r.GetClock().Sub(start))
}

func (r *groupRun) setRunningSince(since time.Time) {
	for _, read := range r.reads {
		state := read.state
		state.mutex.Lock()
		state.health.RunningSince = since
		state.mutex.Unlock()
	}
}

// adaptGroup shrinks the batches only if one has run out of time or memory. Each scans whole windows,
// so a batch of one old step costs almost as much as one of maxBatchSteps, and may never catch up.
func (r *groupRun) adaptGroup(duration time.Duration) {
	stepCount, isHistory, isCatchUp, isTooLarge := 0, false, false, duration >= ruleeval.EvaluationTimeout
	for _, read := range r.reads {
		if steps := read.newSteps; steps.Count > 0 {
			stepCount, isHistory = max(stepCount, steps.Count), isHistory || steps.Start <= read.state.rule.GetHistoryEnd()
			isCatchUp = isCatchUp || isCatchUpStep(read.state.rule, steps.Start, r.published.Watermark)
		}
		isTooLarge = isTooLarge || errors.Is(read.state.health.Err, budget.ErrExhausted)
	}
	if isTooLarge {
		r.group.batchSteps = max(1, stepCount/4)
	} else if stepCount == r.group.batchSteps {
		r.group.batchSteps = min(maxBatchSteps, 4*r.group.batchSteps)
	}
	r.group.isSlow = !isHistory && duration > slowStepDuration*time.Duration(stepCount) && stepCount > 0
	if isCatchUp {
		coveredTime := time.Duration(int64(stepCount)*topology.PaneWidth) * time.Millisecond
		r.group.isSlow = duration > coveredTime // A split repeats scans, so it is only for a group that would never catch up.
		r.group.resumeAt = r.GetClock().Add(min(duration, coveredTime/minCatchUpSpeed-duration))
	}
	for _, read := range r.reads {
		state := read.state
		if read.needsOwnGroup {
			state.isolatedGroup, state.readEpoch = &ruleGroup{batchSteps: r.group.batchSteps}, topology.Epoch{}
		} else if duration <= slowStepDuration || r.group == &r.catchUpGroup {
			state.isolatedGroup = nil
		}
		state.isHistorySlow = state.isHistorySlow || isHistory && duration > slowStepDuration
	}
}

func isCatchUpStep(r *ruleset.Rule, stepTime, watermark int64) bool {
	return stepTime > r.GetHistoryEnd() && stepTime+r.QueryOffset.Milliseconds() <= watermark-minCatchUpAge
}

// findGroup returns that of the rule's next batch.
func (e *evaluator) findGroup(state *alertRule) *ruleGroup {
	group := cmp.Or(state.isolatedGroup, &e.mainGroup)
	if steps := e.listDueSteps(state); !group.isSlow && steps.Count > 0 && isCatchUpStep(state.rule, steps.Start, e.published.Watermark) {
		return cmp.Or(state.isolatedGroup, &e.catchUpGroup)
	}
	return group
}

func (e *evaluator) listIsolatedGroups() map[*ruleGroup]bool {
	isolated := map[*ruleGroup]bool{}
	for _, state := range *e.alertRules.Load() {
		if state.isolatedGroup != nil {
			isolated[state.isolatedGroup] = true
		}
	}
	return isolated
}

// listIdleGroups returns states by their group, after splitting the slow groups.
func (e *evaluator) listIdleGroups(states []*alertRule) map[*ruleGroup][]*alertRule {
	members, isolated := map[*ruleGroup][]*alertRule{}, e.listIsolatedGroups()
	now := e.GetClock()
	for _, state := range states {
		group, steps := e.findGroup(state), e.listDueSteps(state)
		if !group.isRunning && !now.Before(group.resumeAt) {
			members[group] = append(members[group], state)
			continue
		}
		state.mutex.Lock()
		if steps.Count > 0 {
			state.health.SetWaitCause(cmp.Or(state.health.WaitCause, "the rule waits for the next batch of a catch-up"), e.getDueTime(state, steps.Start))
		}
		state.mutex.Unlock()
	}
	for group, whole := range members {
		if !group.isSlow || len(isolated)+groupSplitCount > maxIsolatedGroups {
			continue
		}
		group.isSlow = false
		delete(members, group)
		slices.SortFunc(whole, func(a, b *alertRule) int {
			return cmp.Or(cmp.Compare(a.rule.ShardKey, b.rule.ShardKey), cmp.Compare(a.rule.SharingKey, b.rule.SharingKey))
		})
		for part := range slices.Chunk(whole, (len(whole)-1)/groupSplitCount+1) {
			added := &ruleGroup{batchSteps: group.batchSteps}
			members[added], isolated[added] = part, true
			for _, state := range part {
				state.isolatedGroup = added
			}
		}
	}
	return members
}

func (r *alertRule) isRunning() bool { return r.isolatedGroup != nil && r.isolatedGroup.isRunning }
