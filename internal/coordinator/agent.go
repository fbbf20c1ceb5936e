package coordinator

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"panedb/internal/coordinator/epoch"
	"panedb/internal/coordinator/metadata"
	"panedb/internal/replica"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
	"panedb/internal/watermark"
)

// agentHost holds the node's epoch.Agent. Its mutex is never held across a call to the host.
type agentHost struct {
	wake             chan struct{}
	hasReplicaChange atomic.Bool
	watched          epoch.WatchHistory

	mutex     sync.Mutex
	machine   epoch.Agent
	transfers []epoch.Transfer

	// reconciledVersion is the catalog version whose targets the host has. Only runAgent uses it.
	reconciledVersion uint64
	foreignLogOnce    sync.Once
}

// run calls action on the Agent and schedules a Step.
func (a *agentHost) run(action func(machine *epoch.Agent, now int64)) {
	a.mutex.Lock()
	action(&a.machine, watermark.MonotonicNow())
	a.mutex.Unlock()
	syncutil.Signal(a.wake)
}

func (a *agentHost) getDirective() (directive epoch.Directive, age time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	directive, heardAt := a.machine.Directive()
	if directive.Round == 0 {
		return directive, math.MaxInt64
	}
	return directive, time.Duration(watermark.MonotonicNow()-heardAt) * time.Millisecond
}

func (s *Service) receiveDirective(payload []byte) {
	directive, err := epoch.DecodeDirective(payload)
	switch {
	case err != nil:
		return
	case directive.ClusterID != s.identity.Founding.ClusterID:
		s.agent.foreignLogOnce.Do(func() {
			s.logger.Error("another cluster expects a member at this node's peer address; to join it, empty the data directory and set it as the seed",
				"coordinator", directive.CoordinatorAddress, "cluster", directive.ClusterID)
		})
		return
	case directive.To != s.identity.Node:
		return
	}
	s.agent.watched.Add(directive.Watched)
	if directive.Delta != nil {
		if delta, err := metadata.Decode[metadata.Delta](directive.Delta); err == nil {
			s.installDelta(delta)
		}
	}
	s.agent.run(func(machine *epoch.Agent, now int64) {
		if machine.Receive(directive, now) {
			s.setCoordinator(directive.CoordinatorAddress)
			s.announcedVersion.Update(func(version uint64) (uint64, bool) {
				return directive.CatalogVersion, directive.CatalogVersion != version
			})
			s.announcedEpoch.Update(func(number uint64) (uint64, bool) {
				if directive.Opened.Number > number {
					s.openedVersion.Store(directive.CatalogVersion)
				}
				return directive.Opened.Number, directive.Opened.Number > number
			})
			if len(directive.Transfers) > 0 {
				s.agent.transfers = directive.Transfers
			}
		}
	})
	s.installPublished(directive.Published)
}

func (s *Service) runAgent() {
	timer := time.NewTimer(0)
	defer timer.Stop()
	s.agent.hasReplicaChange.Store(true)
	for {
		select {
		case <-s.agent.wake:
		case <-timer.C:
		case <-s.ctx.Done():
			return
		}
		resetTimer(timer, s.stepAgent())
	}
}

func (s *Service) stepAgent() (wakeAt int64) {
	agent := &s.agent
	hasReplicaChange := agent.hasReplicaChange.Swap(false)
	var ledGroups []int
	if hasReplicaChange {
		for _, status := range s.host.Statuses() {
			if status.IsLeader && status.Group != replica.MetadataGroup {
				ledGroups = append(ledGroups, int(status.Group))
			}
		}
	}

	agent.mutex.Lock()
	now := watermark.MonotonicNow()
	if hasReplicaChange {
		agent.machine.SetLedGroups(ledGroups, now)
	}
	effects, transfers := agent.machine.Step(now), agent.transfers
	directive, _ := agent.machine.Directive()
	agent.transfers = nil
	agent.mutex.Unlock()

	s.proposeBarriers(effects.Barriers, effects.Opened, directive.Request)
	if effects.Advance.Number != 0 {
		s.startAdvance(effects.Advance)
	}
	for _, transfer := range transfers {
		_ = s.host.TransferLeadership(replica.GroupID(transfer.Group), transfer.Successor) // the next plan retries
	}
	if effects.Report != nil {
		statuses, catalog := s.host.Statuses(), s.getCatalog()
		s.fillReport(effects.Report, directive.Request, statuses, catalog)
		s.send(directive.CoordinatorAddress, reportMethod, effects.Report.Encode(nil), s.receiveReport)
		if catalog.Version >= directive.CatalogVersion {
			s.reconcileGroups(statuses, catalog)
		}
	}
	return effects.WakeAt
}

func (s *Service) proposeBarriers(groups []int, opened metadata.Opened, request watermark.Request) {
	if len(groups) == 0 {
		return
	}
	cutoff := opened.RetentionCutoff
	if cutoff == 0 {
		cutoff = math.MinInt64
	}
	version := s.getCatalog().GetClusterVersion()
	command := s.config.Partitions.EncodeEpochBarrier(version, opened.Epoch, cutoff, request)
	for _, group := range groups {
		done := func(result any, err error) {
			_, isRefused := result.(error)
			s.agent.run(func(machine *epoch.Agent, now int64) {
				machine.CompleteBarrier(group, opened.Number, err == nil && !isRefused, now)
			})
		}
		if version < topology.MinClusterVersion {
			done(nil, errLegacyVersion)
		} else if err := s.host.EnqueueReserved(replica.GroupID(group), command, done); err != nil {
			done(nil, err)
		}
	}
	s.host.Flush()
}

func (s *Service) startAdvance(target topology.Epoch) {
	s.spawn(func() {
		if s.config.Advance != nil {
			s.config.Advance(s.ctx, target)
		}
		s.agent.run((*epoch.Agent).CompleteAdvance)
	})
}

// reconcileGroups moves the groups led here towards the catalog. A new catalog can cancel a move,
// so then every group gets its target again.
func (s *Service) reconcileGroups(statuses []replica.Status, catalog *metadata.Catalog) {
	isNewCatalog := s.agent.reconciledVersion != catalog.Version
	s.agent.reconciledVersion = catalog.Version
	for _, status := range statuses {
		if s.hasMissedRemoval(status, catalog) {
			_ = s.host.ProbeMembership(status.Group, catalog.Groups[status.Group].Replicas) // the next round retries
			continue
		}
		if !status.IsLeader || int(status.Group) >= len(catalog.Groups) {
			continue
		}
		group := catalog.Groups[status.Group]
		if isNewCatalog || len(status.Learners) > 0 || !slices.Equal(status.Voters, group.Desired) {
			sources := slices.DeleteFunc(slices.Clone(group.Replicas), func(id topology.NodeID) bool { return catalog.Nodes[id].State == metadata.Lost })
			if _, err := s.host.Reconcile(status.Group, group.Desired, sources...); err != nil {
				s.logger.Debug("reconciliation postponed", "group", status.Group, "err", err)
			}
		}
	}
}

// hasMissedRemoval reports whether a local replica is a voter only in a membership that the catalog
// has superseded. Two such replicas of a group of two voters could elect a second leader.
func (s *Service) hasMissedRemoval(status replica.Status, catalog *metadata.Catalog) bool {
	if int(status.Group) >= len(catalog.Groups) {
		return false
	}
	group, self := catalog.Groups[status.Group], s.identity.Node
	return status.MembershipVersion < group.MembershipVersion && slices.Contains(status.Voters, self) && !slices.Contains(group.Replicas, self)
}
