package ingest

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"panedb/internal/retry"
	"panedb/internal/topology"
)

// leaderCheckInterval is how often an unanswered attempt checks for a new leader.
const leaderCheckInterval = 100 * time.Millisecond

var (
	deliveryPolicy   = retry.Policy{MinDelay: 5 * time.Millisecond, MaxDelay: 160 * time.Millisecond}
	errAttemptFailed = errors.New("a leader did not confirm its share")
)

// route is the routing state of one share.
type route struct {
	target         topology.NodeID // where the current attempt goes
	presumedLeader topology.NodeID // what the View named when target was chosen
	// lastErr is the most informative failure so far.
	lastErr error
}

// deliverShares sends shares to their leaders until each is applied or refused.
func (r *request) deliverShares(ctx context.Context, shares []share, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	pending := make([]*share, len(shares))
	for index := range shares {
		pending[index] = &shares[index]
	}
	// Nearly every write succeeds at once, and then allocates no retry state.
	pending = r.attemptDelivery(ctx, pending)
	if len(pending) == 0 {
		return nil
	}
	return r.retryDelivery(ctx, pending, timeout)
}

// attemptDelivery returns the shares that are pending after the first failure. A reply
// that asks for keys or refuses samples is no failure, and is answered with no delay.
func (r *request) attemptDelivery(ctx context.Context, pending []*share) []*share {
	for hasFailure := false; len(pending) > 0 && !hasFailure; {
		for _, share := range pending {
			r.chooseTarget(share)
		}
		r.sendToTargets(ctx, r.resolveOnFollowers(ctx, pending))
		r.indexNewSeries(ctx, pending)
		pending = slices.DeleteFunc(pending, func(share *share) bool { return !r.processReply(share) })
		hasFailure = r.recordFailures(ctx, pending)
	}
	return pending
}

func (r *request) retryDelivery(ctx context.Context, pending []*share, timeout time.Duration) error {
	err := deliveryPolicy.Run(ctx, func() error {
		if ctx.Err() == nil {
			pending = r.attemptDelivery(ctx, pending)
		}
		if len(pending) > 0 {
			return errAttemptFailed
		}
		return nil
	})
	switch {
	case err == nil:
		return nil
	case errors.Is(ctx.Err(), context.Canceled):
		return ErrUnavailable.Errorf("the sender disconnected before %d partitions confirmed the write", len(pending))
	}
	first := pending[0]
	return ErrUnavailable.Errorf(
		"%d partitions did not confirm the write within %s (%s); sending it again is safe; partition %d on node %d: %v",
		len(pending), timeout, FlagTimeout, first.partition, first.route.target, cmp.Or(first.route.lastErr, ctx.Err()))
}

// recordFailures reports whether any attempt failed.
func (r *request) recordFailures(ctx context.Context, shares []*share) (hasFailure bool) {
	for _, share := range shares {
		if share.reply.kind == replyFailed {
			hasFailure = true
			r.service.telemetry.retries.Inc()
			if ctx.Err() == nil {
				share.route.lastErr = share.reply.err
			}
		}
	}
	return hasFailure
}

// chooseTarget prefers a leader that the View has newly named, then the hint of
// the last reply, then the next replica, which at least knows the leader.
func (r *request) chooseTarget(share *share) {
	view, route := r.service.config.View, &share.route
	leader := view.Leader(share.partition)
	isNewLeader := leader != 0 && leader != route.presumedLeader
	route.presumedLeader = leader
	switch {
	case isNewLeader:
		route.target = leader
	case route.target != 0 && share.reply.kind != replyFailed:
	case share.reply.leaderHint != 0:
		route.target = share.reply.leaderHint
	default:
		replicas := view.Map().Partitions[share.partition].Replicas
		if route.target == 0 && slices.Contains(replicas, view.LocalNode()) {
			route.target = view.LocalNode()
		} else if len(replicas) > 0 {
			route.target = replicas[(slices.Index(replicas, route.target)+1)%len(replicas)]
		}
	}
}

// sendToTargets makes one attempt for each share, with one message for each
// target, and returns when every share has a reply.
func (r *request) sendToTargets(ctx context.Context, shares []*share) {
	slices.SortFunc(shares, func(left, right *share) int { return cmp.Compare(left.route.target, right.route.target) })
	var attempts sync.WaitGroup
	var inline []*share // The local target if there is one: its series are in this CPU's cache.
	for len(shares) > 0 {
		length := 1
		for length < len(shares) && shares[length].route.target == shares[0].route.target {
			length++
		}
		group := shares[:length]
		shares = shares[length:]
		if inline == nil && (len(shares) == 0 || group[0].route.target == r.service.config.View.LocalNode()) {
			inline = group
		} else {
			attempts.Go(func() { r.sendToTarget(ctx, group, func() {}) })
		}
	}
	if inline != nil {
		r.sendToTarget(ctx, inline, r.evictBuffer)
	}
	attempts.Wait()
}

func (r *request) sendToTarget(ctx context.Context, shares []*share, beforeWait func()) {
	service, target := r.service, shares[0].route.target
	ctx, stop := service.watchLeaders(ctx, shares)
	defer stop()
	if target == service.config.View.LocalNode() {
		started := service.proposeShares(ctx, shares, r.supplyKeys)
		beforeWait()
		started.wait(ctx)
		return
	}
	beforeWait()
	if err := service.forwardShares(ctx, target, shares, r.supplyKeys); err != nil {
		for _, share := range shares {
			share.reply = shareReply{err: err}
		}
	}
}

// supplyKeys answers a replyNewSeries within the attempt. If no sample remains, it
// completes the share. It leaves the reply to processReply if indexNewSeries must come first.
func (r *request) supplyKeys(share *share) (mustBeSent bool) {
	if len(r.listUnindexedNames(share)) > 0 {
		return false
	}
	r.attachKeys(share)
	if len(share.rowIndexes) == 0 {
		share.reply = shareReply{kind: replyApplied}
	}
	return len(share.rowIndexes) > 0
}

// watchLeaders returns a context that ends once the View names a new leader for
// one of the shares. A paused or unreachable target gives no error of its own.
func (s *Service) watchLeaders(ctx context.Context, shares []*share) (context.Context, context.CancelFunc) {
	// The check can outlive the shares, which are reused.
	type assignment struct {
		partition topology.PartitionID
		leader    topology.NodeID
	}
	target, assignments := shares[0].route.target, make([]assignment, len(shares))
	for index, share := range shares {
		assignments[index] = assignment{share.partition, share.route.presumedLeader}
	}
	hasNewLeader := func(previous assignment) bool {
		leader := s.config.View.Leader(previous.partition)
		return leader != 0 && leader != target && leader != previous.leader
	}
	ctx, cancel := context.WithCancel(ctx)
	var timer atomic.Pointer[time.Timer]
	var checkLeaders func()
	checkLeaders = func() {
		if ctx.Err() != nil || slices.ContainsFunc(assignments, hasNewLeader) {
			cancel()
		} else {
			timer.Store(time.AfterFunc(leaderCheckInterval, checkLeaders))
		}
	}
	timer.Store(time.AfterFunc(leaderCheckInterval, checkLeaders))
	return ctx, func() {
		cancel()
		timer.Load().Stop()
	}
}
