package tenancy

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"panedb/internal/syncutil"
	"panedb/internal/topology"
)

// A linearizable read of the epoch proves that the node had current documents when that read began. The node then
// relies on its runtime configuration for leaseDuration, and Reload waits as long before it returns. So no request
// that follows a reload is served under the previous configuration, by a node that is cut off, paused or removed either.
const (
	// leaseDuration covers an election of the coordinator.
	leaseDuration = 5 * time.Second
	// leaseRenewalAge is the age from which a request starts a renewal. An idle node sends nothing.
	leaseRenewalAge = time.Second
	// confirmationTimeout is how long a request waits for current documents. It equals the default of --write-timeout.
	confirmationTimeout = 8 * time.Second
)

type lease struct {
	// startedAt is the start of the last read that has succeeded, or nil.
	startedAt atomic.Pointer[time.Time]
	renewal   chan struct{}
}

// renewLease returns once the node has every document that was published before the call.
func (s *Service) renewLease(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	startedAt := time.Now()
	// The only member makes every change itself. Its writes then fail with their own cause, such as a full disk.
	if isOnlyMember := s.lease.startedAt.Load() != nil && !s.hasPeers(); !isOnlyMember {
		if _, err := s.config.Cluster.ReadEpoch(ctx); err != nil {
			return newUnconfirmedError(err)
		}
	}
	for {
		if last := s.lease.startedAt.Load(); last != nil && last.After(startedAt) || s.lease.startedAt.CompareAndSwap(last, &startedAt) {
			return nil
		}
	}
}

// hasPeers reports whether the cluster has another member than this node, which may itself be removed.
func (s *Service) hasPeers() bool {
	nodes := s.config.Cluster.Map().Nodes
	return len(nodes) != 1 || nodes[s.config.Cluster.LocalNode()].ID == 0
}

func newUnconfirmedError(cause error) error {
	return errUnavailable.Errorf("this node cannot confirm that it has the cluster's current tokens and settings; repeating the request is safe: %v", cause)
}

func (s *Service) runLeaseRenewal(ctx context.Context) {
	for {
		select {
		case <-s.lease.renewal:
			if time.Since(*s.lease.startedAt.Load()) >= leaseRenewalAge {
				_ = s.renewLease(ctx) // The first request after the end of the lease gets the error.
			}
		case <-ctx.Done():
			return
		}
	}
}

// ConfirmConfig returns once GetConfig reflects every Reload that had returned, on any node, before the call.
// While requests keep arriving, it does not wait for the coordinator.
//
// A cluster that has never had a runtime configuration takes writes without a coordinator. So a member that has
// confirmed that since its start waits only briefly, and can miss the very first configuration while it is cut off.
func (s *Service) ConfirmConfig(ctx context.Context) error {
	switch startedAt := s.lease.startedAt.Load(); {
	case startedAt == nil || s.config.Cluster.CheckMember() != nil:
		return s.RefreshConfig(ctx)
	case time.Since(*startedAt) < leaseRenewalAge:
	case time.Since(*startedAt) < leaseDuration:
		syncutil.Signal(s.lease.renewal)
	case s.getState().configDocument != nil:
		return s.RefreshConfig(ctx)
	default:
		briefCtx, cancel := context.WithTimeout(ctx, leaseRenewalAge)
		defer cancel()
		if s.renewLease(briefCtx) != nil && s.getState().configDocument != nil {
			return s.RefreshConfig(ctx)
		}
	}
	return s.waitUntilSettled(ctx)
}

// RefreshConfig is ConfirmConfig without the lease, so it also covers the changed files that nodes have published.
func (s *Service) RefreshConfig(ctx context.Context) error {
	if err := s.renewLease(ctx); err != nil {
		return err
	}
	return s.waitUntilSettled(ctx)
}

// waitUntilSettled waits for Ready.
func (s *Service) waitUntilSettled(ctx context.Context) error {
	if s.Ready() == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	if _, err := s.loader.isSettled.WaitUntil(ctx, func(isSettled bool) bool { return isSettled }); err != nil {
		return errUnavailable.Errorf("%v", cmp.Or(s.Ready(), err))
	}
	return nil
}

// waitForLeases follows a publication, and returns once no node can rely on a configuration that precedes it.
func (s *Service) waitForLeases(ctx context.Context) error {
	// No epoch is read that was opened over 30 s before, so every lease includes an older change.
	const maxEpochAge = 30 * time.Second
	if s.hasPeers() && time.Since(s.getState().configChangedAt) < maxEpochAge+leaseDuration {
		syncutil.Sleep(ctx, leaseDuration)
	}
	return ctx.Err()
}

// IsEnabled reports whether tenant.Header applies. After one node has reported true, none reports false: that
// result does not rely on the lease, and costs a read of the epoch.
func (s *Service) IsEnabled(ctx context.Context) (bool, error) {
	if s.config.Cluster.Map().FoundingVersion >= topology.ClusterVersion5 || s.isEnabledEverywhere.Load() {
		return true, nil
	}
	if err := s.RefreshConfig(ctx); err != nil || !s.getState().isEnabled {
		return s.getState().isEnabled, err
	}
	return true, s.confirmEnabled(ctx)
}

// confirmEnabled requires enabledDocument. It returns once every read of the epoch includes that.
func (s *Service) confirmEnabled(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	if _, err := s.config.Cluster.SyncDocuments(ctx); err != nil {
		return newUnconfirmedError(err)
	}
	s.isEnabledEverywhere.Store(true)
	return nil
}
