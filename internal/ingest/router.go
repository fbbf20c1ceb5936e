package ingest

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"panedb/internal/partition"
	"panedb/internal/retry"
	"panedb/internal/topology"
)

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
	defer func(start time.Time) { r.deliveries.totalTime += time.Since(start) }(time.Now())
	pending := make([]*share, len(shares))
	for index := range shares {
		pending[index] = &shares[index]
	}
	// Nearly every write succeeds at once, and then allocates no retry state.
	pending = r.attemptDelivery(ctx, pending)
	if len(pending) == 0 {
		return nil
	}
	// Its retries would hold the write memory that older writes need, and only those can free the window.
	if err := findWindowError(pending); err != nil {
		r.deliveries.unconfirmed = pending
		return err
	}
	return r.retryDelivery(ctx, pending, timeout)
}

// maxImmediateAttempts bounds the attempts that follow each other with no delay.
const maxImmediateAttempts = 32

// attemptDelivery returns the shares that are pending after the first failure, or after maxImmediateAttempts. A
// reply that asks for keys, or refuses or defers samples, is no failure.
func (r *request) attemptDelivery(ctx context.Context, pending []*share) []*share {
	stallTime := min(minClientTimeout*time.Millisecond, r.service.config.Limits.Timeout/2)
	for range maxImmediateAttempts {
		start := time.Now()
		for _, share := range pending {
			r.chooseTarget(share)
		}
		r.evictBuffer()
		r.submitShares(ctx, pending)
		r.indexNewSeries(ctx, pending)
		r.deliveries.isImpaired = r.deliveries.isImpaired || time.Since(start) >= stallTime
		pending = slices.DeleteFunc(pending, func(share *share) bool { return !r.processReply(share) })
		if len(pending) == 0 || r.recordFailures(ctx, pending) || ctx.Err() != nil {
			break
		}
	}
	return pending
}

func (r *request) retryDelivery(ctx context.Context, pending []*share, timeout time.Duration) error {
	err := deliveryPolicy.Run(ctx, func() error {
		if ctx.Err() == nil {
			pending = r.attemptDelivery(ctx, pending)
		}
		if len(pending) > 0 && !errors.Is(pending[0].route.lastErr, partition.ErrMetadataFull) {
			return errAttemptFailed
		}
		return nil
	})
	if err == nil && len(pending) > 0 {
		return pending[0].route.lastErr
	}
	switch r.deliveries.unconfirmed = pending; {
	case err == nil:
		return nil
	case errors.Is(ctx.Err(), context.Canceled):
		return ErrUnavailable.Errorf("the sender disconnected before %d partitions confirmed the write", len(pending))
	}
	if err := findWindowError(pending); err != nil {
		return err
	}
	first := pending[0]
	return ErrUnavailable.Errorf(
		"%d partitions did not confirm the write within %s (%s); sending it again is safe; partition %d on node %d: %v",
		len(pending), timeout, FlagTimeout, first.partition, first.route.target, cmp.Or(first.route.lastErr, ctx.Err()))
}

// findWindowError returns nil unless the last failure of each of pending is a partition.ErrWindowFull.
func findWindowError(pending []*share) error {
	if slices.ContainsFunc(pending, func(share *share) bool { return !errors.Is(share.route.lastErr, partition.ErrWindowFull) }) {
		return nil
	}
	return pending[0].route.lastErr
}

// recordFailures reports whether any attempt failed.
func (r *request) recordFailures(ctx context.Context, shares []*share) (hasFailure bool) {
	for _, share := range shares {
		if share.reply.kind == replyFailed {
			hasFailure = true
			r.service.telemetry.retries.Inc()
			if ctx.Err() == nil {
				share.route.lastErr = share.reply.err
				r.deliveries.isImpaired = r.deliveries.isImpaired || isClusterFailure(share.reply.err)
				r.deliveries.hasOverloadedLeader = r.deliveries.hasOverloadedLeader || isOverload(share.reply.err)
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
