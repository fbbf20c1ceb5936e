package fanout

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"panedb/internal/budget"
	"panedb/internal/errid"
	"panedb/internal/panics"
	"panedb/internal/topology"
	"panedb/internal/work"
)

const (
	// A replica waits this long for a missing barrier before it reports the
	// partition as unavailable: briefly while other replicas are untried.
	firstBarrierTimeout = 100 * time.Millisecond
	laterBarrierTimeout = 500 * time.Millisecond
	// retryInterval separates attempts once every replica has been tried.
	retryInterval = 100 * time.Millisecond
)

var errNoResponse = errors.New("no response to probes")

// assignment is the part of a fan-out that one attempt asks of one node.
type assignment struct {
	partitions     []topology.PartitionID
	barrierTimeout time.Duration
	// relayLevel, unless it is 0, makes the node gather the partitions from others.
	relayLevel int
	// memory is that of reserveCall. It holds the reply until the fan-out takes it, and is not sent.
	memory *budget.Reservation
}

// failures maps each partition that could not be read to the cause.
type failures map[topology.PartitionID]error

// fanOut gathers exactly one reply for each partition.
//
// A reply covers all the partitions that its node could read, already merged.
// So a reply is accepted only if none of its attempt's partitions has been
// accepted before, and accepting it cancels every attempt that overlaps it.
type fanOut[Reply any] struct {
	peers       *peers
	reserveCall func(context.Context) (*budget.Reservation, func())
	outages     *outages
	partitions  []topology.PartitionID
	// preferLocal picks a local replica over the evaluator.
	preferLocal bool
	// preferZone picks a replica in this node's zone over the evaluator, unless its node is dedicated to another job.
	preferZone bool
	// isRecurring marks advances and rules, for which a replica keeps caches.
	isRecurring bool
	// replyBytes, unless it is 0, predicts the size of one reply.
	replyBytes int64
	// maxAttempts, unless it is 0, limits the nodes asked at a time, and so the memory of the replies.
	maxAttempts int
	// relayLevel is that of the calls to relays. The root chooses it, and a relay is told.
	relayLevel int
	isRelay    bool
	// timeout is how long a partition may fail before it is given up.
	timeout time.Duration
	// hedgeDelay, unless it is 0, is the least time before a slow attempt is hedged.
	hedgeDelay time.Duration
	// call runs concurrently. The reply excludes the partitions in its failures.
	call func(ctx context.Context, node topology.NodeID, assigned assignment) (Reply, failures, error)
	// accept runs on the goroutine of run. An error ends the fan-out.
	accept func(Reply) error

	pending      map[topology.PartitionID]*partitionState
	attempts     map[*attempt]bool
	events       chan attemptEvent[Reply]
	running      sync.WaitGroup
	replyCount   int
	slowestReply time.Duration
}

// partitionState tracks a partition with no accepted reply.
type partitionState struct {
	attempts []*attempt
	// tried lists the node of every direct attempt so far, and relayCount counts the others.
	tried        []topology.NodeID
	relayCount   int
	retryAt      time.Time
	failingSince time.Time
	cause        error
	hedge        *hedge
	needsHedge   bool
}

type attempt struct {
	branch
	cancel    context.CancelFunc
	isStalled bool
	startedAt time.Time
	hedge     *hedge
}

// attemptEvent is the outcome of a probe, or the end of an attempt.
type attemptEvent[Reply any] struct {
	attempt   *attempt
	isProbe   bool
	isStalled bool
	reply     Reply
	failures  failures
	err       error
}

// run returns the partitions that it gave up.
func (f *fanOut[Reply]) run(ctx context.Context) (failures, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer f.running.Wait()
	defer cancel()
	f.pending, f.attempts, f.events = map[topology.PartitionID]*partitionState{}, map[*attempt]bool{}, make(chan attemptEvent[Reply])
	for _, partition := range f.partitions {
		f.pending[partition] = &partitionState{}
	}
	missing := failures{}
	for len(f.pending) > 0 {
		var retry <-chan time.Time
		if isWaiting := f.startAttempts(ctx, missing); isWaiting {
			retry = time.After(retryInterval)
		} else if len(f.pending) == 0 {
			break
		}
		select {
		case event := <-f.events:
			if err := f.handleEvent(event); err != nil {
				return nil, err
			}
		case <-retry:
		case <-ctx.Done():
			return nil, f.outages.explainDeadline(ctx.Err(), f.partitions)
		}
	}
	return missing, nil
}

// startAttempts assigns every partition that has no responsive attempt. It
// moves those that have failed for too long to missing, and reports whether
// any other is left unassigned.
func (f *fanOut[Reply]) startAttempts(ctx context.Context, missing failures) (isWaiting bool) {
	cluster, now := f.peers.view.Map(), time.Now()
	assigned := map[topology.NodeID][]topology.PartitionID{}
	for _, partition := range f.partitions {
		state := f.pending[partition]
		if state == nil {
			continue
		}
		replicas, needsHedge := cluster.Partitions[partition].Replicas, state.needsHedge
		state.needsHedge = false
		if slices.ContainsFunc(state.attempts, isResponsiveAttempt) {
			if !needsHedge {
				continue
			}
			if node := f.chooseReplica(partition, replicas, state); node != 0 {
				assigned[node] = append(assigned[node], partition)
			}
			continue
		}
		if len(replicas) == 0 {
			state.recordFailure(errors.New("it has no replicas"))
		}
		if state.cause != nil && len(state.tried) >= len(replicas) && now.Sub(state.failingSince) > f.timeout {
			missing[partition] = state.cause
			f.finishPartition(partition)
		} else if node := f.chooseReplica(partition, replicas, state); node != 0 && !now.Before(state.retryAt) {
			assigned[node] = append(assigned[node], partition)
		} else {
			isWaiting = true
		}
	}
	for _, next := range f.listBranches(assigned) {
		if f.maxAttempts > 0 && f.countResponsiveAttempts() >= f.maxAttempts {
			break
		}
		f.startAttempt(ctx, cluster, next)
	}
	return isWaiting
}

func isResponsiveAttempt(candidate *attempt) bool { return !candidate.isStalled }

func (f *fanOut[Reply]) countResponsiveAttempts() (count int) {
	for running := range f.attempts {
		if isResponsiveAttempt(running) {
			count++
		}
	}
	return count
}

// chooseReplica returns the best replica with no attempt in progress, or 0.
func (f *fanOut[Reply]) chooseReplica(partition topology.PartitionID, replicas []topology.NodeID, state *partitionState) topology.NodeID {
	preferred := f.choosePreferredReplica(partition, replicas)
	var best topology.NodeID
	var bestPenalty int
	for i := range replicas {
		// Rotating by partition spreads a dead node's partitions over the others.
		node := replicas[(i+int(partition))%len(replicas)]
		if slices.ContainsFunc(state.attempts, func(running *attempt) bool { return running.node == node }) {
			continue
		}
		penalty := 0
		if node != preferred {
			penalty++
		}
		if !f.peers.isResponsive(node) {
			penalty += 4
		} else if f.peers.isSlow(node, f.isRecurring) {
			penalty += 2
		}
		for _, tried := range state.tried {
			if tried == node {
				penalty += 2
			}
		}
		if best == 0 || penalty < bestPenalty {
			best, bestPenalty = node, penalty
		}
	}
	return best
}

// choosePreferredReplica returns by default the evaluator, whose series bindings stay cached.
func (f *fanOut[Reply]) choosePreferredReplica(partition topology.PartitionID, replicas []topology.NodeID) topology.NodeID {
	local, nodes := f.peers.view.LocalNode(), f.peers.view.Map().Nodes
	if f.preferLocal && slices.Contains(replicas, local) && nodes[local].TakesWork(uint64(partition), topology.CurrentStage) {
		return local
	}
	evaluator := f.peers.findEvaluator(partition, topology.CurrentStage)
	if f.peers.isLagging(replicaKey{partition, evaluator}) {
		evaluator = f.peers.view.Leader(partition)
	}
	if f.preferZone {
		isInZone := func(node topology.NodeID) bool {
			return nodes[node].Zone == nodes[local].Zone && nodes[node].TakesWork(uint64(partition), topology.CurrentStage)
		}
		if index := slices.IndexFunc(replicas, isInZone); index >= 0 && !isInZone(evaluator) && !nodes[replicas[index]].Role.IsDedicated() {
			return replicas[index]
		}
	}
	return evaluator
}

func (f *fanOut[Reply]) startAttempt(ctx context.Context, cluster *topology.Map, next branch) {
	ctx, cancel := context.WithCancel(ctx)
	started := &attempt{branch: next, cancel: cancel, startedAt: time.Now()}
	f.attempts[started] = true
	assigned := assignment{partitions: next.partitions, barrierTimeout: laterBarrierTimeout, relayLevel: next.relayLevel}
	for _, partition := range next.partitions {
		state := f.pending[partition]
		state.attempts = append(state.attempts, started)
		if next.relayLevel > 0 {
			state.relayCount++
			continue
		}
		state.tried = append(state.tried, next.node)
		// Recurring work costs far more on a replica without its caches.
		hasCaches := f.isRecurring && next.node == cluster.Partitions[partition].Evaluator
		if len(state.tried) < len(cluster.Partitions[partition].Replicas) && !hasCaches {
			assigned.barrierTimeout = firstBarrierTimeout
		}
	}
	send := func(event attemptEvent[Reply]) {
		select {
		case f.events <- event:
		case <-ctx.Done():
		}
	}
	f.peers.watch(ctx, next.node, func(isResponsive bool) {
		send(attemptEvent[Reply]{attempt: started, isProbe: true, isStalled: !isResponsive})
	})
	f.running.Go(func() {
		var release func()
		assigned.memory, release = f.reserveCall(ctx)
		defer release()
		event := attemptEvent[Reply]{attempt: started}
		event.err = panics.Catch(func() (err error) {
			event.reply, event.failures, err = f.call(ctx, next.node, assigned)
			return err
		})
		send(event)
	})
}

func (f *fanOut[Reply]) handleEvent(event attemptEvent[Reply]) error {
	source := event.attempt
	if !f.attempts[source] {
		return nil
	}
	if event.isProbe {
		source.isStalled = event.isStalled
		if source.isStalled {
			for _, partition := range source.partitions {
				f.pending[partition].recordFailure(fmt.Errorf("node %d: %w", source.node, errNoResponse))
			}
		} else {
			f.considerHedge(source)
		}
		return nil
	}
	f.endAttempt(source)
	if event.err != nil && !IsRetryable(event.err) {
		return event.err
	}
	if event.err == nil {
		f.recordReply(source)
	}
	cluster, hasReply := f.peers.view.Map(), false
	for _, partition := range source.partitions {
		cause := event.err
		if cause == nil {
			cause = event.failures[partition]
		}
		if cause == nil {
			f.finishPartition(partition)
			f.outages.recordSuccess(partition)
			hasReply = true
			continue
		}
		state := f.pending[partition]
		state.recordFailure(fmt.Errorf("node %d: %w", source.node, cause))
		if event.err == nil {
			// The replicas have failed, so another relay would not help.
			state.relayCount = maxRelayAttempts
			f.peers.markLagging(replicaKey{partition, source.node})
		}
		if len(state.tried) >= len(cluster.Partitions[partition].Replicas) {
			state.retryAt = time.Now().Add(retryInterval)
			state.failingSince = f.outages.recordFailure(partition, state.failingSince, state.cause)
		}
	}
	if hasReply {
		return f.accept(event.reply)
	}
	return nil
}

func (s *partitionState) recordFailure(cause error) {
	if s.cause == nil {
		s.failingSince = time.Now()
	}
	s.cause = cause
}

// finishPartition ends the attempts of a partition, so that every partition of
// a running attempt is pending.
func (f *fanOut[Reply]) finishPartition(partition topology.PartitionID) {
	for _, running := range slices.Clone(f.pending[partition].attempts) {
		f.endAttempt(running)
	}
	if hedge := f.pending[partition].hedge; hedge != nil {
		f.peers.finishHedgedPartition(hedge)
	}
	delete(f.pending, partition)
}

func (f *fanOut[Reply]) endAttempt(ended *attempt) {
	ended.cancel()
	delete(f.attempts, ended)
	for _, partition := range ended.partitions {
		state := f.pending[partition]
		state.attempts = slices.DeleteFunc(state.attempts, func(running *attempt) bool { return running == ended })
	}
}

// IsTransient reports whether a later attempt may succeed.
func IsTransient(err error) bool {
	_, kind := errid.From(err)
	return err != nil && (kind == errid.Unavailable || kind == errid.Canceled || kind == errid.Timeout)
}

// IsRetryable reports whether another replica should be asked. That would only spread an overload.
func IsRetryable(err error) bool {
	return IsTransient(err) && !errors.Is(err, work.ErrOverloaded) && !errors.Is(err, budget.ErrExhausted)
}

// restrict returns the failures among partitions. nil means all partitions.
func (f failures) restrict(partitions []topology.PartitionID) failures {
	if partitions == nil || len(f) == 0 {
		return f
	}
	restricted := failures{}
	for _, partition := range partitions {
		if cause := f[partition]; cause != nil {
			restricted[partition] = cause
		}
	}
	return restricted
}

// toError returns an ErrIncomplete that names the partitions and wraps the
// cause of the first, or nil if there are none.
func (f failures) toError() error {
	const maxListed = 16
	if len(f) == 0 {
		return nil
	}
	partitions := slices.Sorted(maps.Keys(f))
	list := strings.Trim(fmt.Sprint(partitions[:min(len(partitions), maxListed)]), "[]")
	if len(partitions) > maxListed {
		list += fmt.Sprintf(" and %d more", len(partitions)-maxListed)
	}
	return ErrIncomplete.Errorf("the answer would be incomplete: no replica can read partitions %s; partition %d: %w",
		list, partitions[0], f[partitions[0]])
}
