package alerting

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"panedb/internal/partition"
	"panedb/internal/rules/alertstore"
	"panedb/internal/rules/notifier"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/syncutil"
)

const (
	// commitTimeout is how long the evaluator waits for a transaction. It continues it at the next epoch.
	commitTimeout = 10 * time.Second
	// claimCheckTimeout exceeds the time after which the fence retires the rules of a node that is cut off.
	claimCheckTimeout = 7 * time.Second
	// The high bits of a version identify the evaluator that has written it, and the low versionCountBits count.
	versionCountBits = 24
	// afterAllKeys makes a read return only the version.
	afterAllKeys = "\xff"
)

// savedTable is what the evaluator knows about a rule's state in the StateTable.
type savedTable struct {
	// claim is the high bits of this evaluator's versions. It is immutable.
	claim            uint64
	version          uint64
	transactionCount uint64
	diff             *alertstore.Diff
	// pending is the transaction whose outcome is unknown. The rule has no step until it is committed.
	pending *transaction
}

func newSavedTable(version uint64, diff *alertstore.Diff) *savedTable {
	return &savedTable{claim: rand.Uint64()>>versionCountBits | 1, version: version, diff: diff}
}

// transaction saves a rule's state as it was at one moment.
type transaction struct {
	version uint64
	// commands holds those that are not confirmed.
	commands [][]byte
	// The commit releases the changes before changeSequence, and the outputs before outputSequence.
	changeSequence, outputSequence uint64
	// previousErr is the rule's error before the first failure of the transaction.
	previousErr error
	hasFailed   bool
}

func (r *alertRule) hasPendingTransaction() bool { return r.table != nil && r.table.pending != nil }

// saveRules commits the state of the rules that have changed, and then releases their changes to the
// senders and their outputs to the writer. No batch of the rules may run. It releases stateMutex meanwhile.
func (e *evaluator) saveRules(ctx context.Context, states []*alertRule) {
	e.trimEndedAlerts(states)
	var unsaved []*alertRule
	for _, state := range states {
		if !state.isRestored() || state.isRetired.Load() {
			continue
		}
		e.hasNewState = e.hasNewState || state.queuedOutputSequence < state.nextOutputSequence
		state.mutex.Lock()
		state.removeWrittenOutputs()
		if state.isUnsaved || state.outbox.IsUnsaved() || state.table.pending != nil || state.rule.Until != 0 {
			unsaved = append(unsaved, state)
		}
		state.mutex.Unlock()
	}
	syncutil.Signal(e.dispatchRequests)
	if len(unsaved) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	start := e.start
	e.runUnlocked(func() {
		var commits sync.WaitGroup
		for _, state := range unsaved {
			commits.Go(func() { e.commitRule(ctx, state, start) })
		}
		commits.Wait()
	})
}

// isFinished reports a removed rule with nothing left to send or write. It requires the mutex.
func (r *alertRule) isFinished() bool {
	return r.rule.Until != 0 && r.hasFinalStep && r.sizes.alertCount+len(r.segments)+len(r.outputs) == 0 && r.outbox.IsEmpty()
}

// getStateKey returns the key of a rule in the table, which all tenants share.
func (s *Service) getStateKey(ruleID string) string { return s.Config.Tenant.QualifyName(ruleID) }

// beginTransaction returns nil if the table has the present state, and this evaluator has written it.
func (s *Service) beginTransaction(r *alertRule) *transaction {
	r.mutex.Lock()
	changes := partition.AlertTransaction{RuleID: s.getStateKey(r.rule.RuleID), BaseVersion: r.table.version}
	if !r.isFinished() {
		r.table.transactionCount++
		changes.Version = r.table.claim<<versionCountBits | r.table.transactionCount%(1<<versionCountBits)
	}
	changeSequence := r.outbox.Save(func(log *notifier.Log) {
		if changes.Version != 0 {
			r.table.diff.PutState(s.buildState(r, log), max(s.Config.Cluster.Map().ClusterVersion, r.minClusterVersion))
		}
	})
	begun := &transaction{version: changes.Version, changeSequence: changeSequence, outputSequence: r.nextOutputSequence}
	isClaimed := r.isClaimed
	r.isUnsaved = false
	r.mutex.Unlock()
	if changes.Records = r.table.diff.FinishPass(); changes.Version == 0 {
		changes.Records = nil
	}
	if changes.Version == changes.BaseVersion || isClaimed && changes.Version != 0 && len(changes.Records) == 0 {
		return nil
	}
	begun.commands = changes.EncodeCommands()
	return begun
}

// buildState requires the rule's mutex.
func (s *Service) buildState(r *alertRule, log *notifier.Log) *alertstore.State {
	header := alertstore.Header{
		EvaluatedAt: r.evaluatedAt, SettledAt: r.timeline.GetSettledTime(), StartedAt: r.timeline.GetStartTime(), Progress: r.progress,
		IsHistorySlow: r.isHistorySlow, FinishedAt: r.health.FinishedAt, Duration: r.health.Duration,
	}
	header.ReadThrough, header.FailedTimes = r.evaluatedAt-1, r.timeline.ListFailedTimes(0, r.evaluatedAt) // The last step has the alerts' values.
	for _, next := range r.segments {
		if r.isUnread(next) {
			header.ReadThrough = min(header.ReadThrough, next.readThrough)
		}
		if header.ReadEpoch.Number == 0 || next.epoch.Number != 0 && next.epoch.Number < header.ReadEpoch.Number {
			header.ReadEpoch = next.epoch
		}
	}
	if r.health.Err != nil && !ruleeval.IsTransient(r.health.Err) {
		header.Error = r.health.Err.Error()
	}
	return &alertstore.State{
		Header: header, FinalStepTimes: r.finalStepTimes, Alerts: r.timeline.ListAlerts(), Log: log, Outputs: r.outputs,
		Annotations: s.listAnnotations(r), HasProducerLabels: r.rule.HasProducerLabels,
	}
}

// commitRule continues the rule's pending transaction, or begins one. After a conflict, the rule must be restored again.
func (s *Service) commitRule(ctx context.Context, state *alertRule, start time.Time) {
	table := state.table
	if table.pending == nil {
		if table.pending = s.beginTransaction(state); table.pending == nil {
			return
		}
	}
	pending := table.pending
	for ; len(pending.commands) > 0; pending.commands = pending.commands[1:] {
		isConflict, err := s.stateTable.ApplyCommand(ctx, s.getStateKey(state.rule.RuleID), pending.commands[0])
		if err != nil {
			s.failTransaction(state, start, err)
			return
		} else if isConflict {
			state.isRetired.Store(true)
			return
		}
	}
	table.version, table.pending = pending.version, nil
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if pending.hasFailed {
		state.health.Err = pending.previousErr
	}
	state.isClaimed = true
	state.outbox.Release(pending.changeSequence)
	s.releaseOutputs(state, pending.outputSequence)
	syncutil.Signal(s.dispatchRequests)
}

func (s *Service) failTransaction(state *alertRule, start time.Time, err error) {
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if pending := state.table.pending; !pending.hasFailed {
		pending.hasFailed, pending.previousErr = true, state.health.Err
	}
	s.UpdateHealth(state.rule, &state.health, start, fmt.Errorf("save the rule's state: %w", err))
}

// checkClaims retires the rules that another node has taken over. It precedes each request to Alertmanager,
// because rules move sooner than the fence notices that this node is cut off. If the table does not
// answer, the fence decides, so that firing alerts outlast an outage of the table's partition.
func (s *Service) checkClaims(ctx context.Context, sources []notifier.Source) {
	ctx, cancel := context.WithTimeout(ctx, claimCheckTimeout)
	defer cancel()
	var checks sync.WaitGroup
	for _, source := range sources {
		state := source.(*alertRule)
		state.mutex.Lock()
		table, id, isClaimed := state.table, state.rule.RuleID, state.isClaimed
		state.mutex.Unlock()
		if isClaimed && table != nil {
			checks.Go(func() {
				if page, err := s.stateTable.ReadPage(ctx, s.getStateKey(id), afterAllKeys); err == nil && page.Version>>versionCountBits != table.claim {
					state.isRetired.Store(true)
				}
			})
		}
	}
	checks.Wait()
	s.checkFence()
}

// removeWrittenOutputs requires the mutex.
func (r *alertRule) removeWrittenOutputs() {
	written := r.writtenOutputSequence.Load()
	if len(r.postponed) > 0 {
		written = min(written, r.postponed[0].Sequence)
	}
	r.outputs = slices.DeleteFunc(r.outputs, func(output alertstore.Output) bool { return output.Sequence < written })
}
