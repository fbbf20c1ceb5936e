package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"panedb/internal/replica/consensus"
	"panedb/internal/topology"
)

// handoverTicks bounds TransferAllLeadership, whose targets may be stopping too.
const handoverTicks = 10

// updateReplica runs change on a group that has a local replica.
func (h *Host) updateReplica(id GroupID, change func(*group) error) error {
	var err error
	isOpen := h.update(func() {
		if g := h.getGroup(id); g == nil || g.status.Load() == nil {
			err = h.newNoReplicaError(id)
		} else {
			err = change(g)
		}
	})
	if !isOpen {
		return newClosedError(h.config.Node)
	}
	return err
}

func (h *Host) newNoReplicaError(id GroupID) error {
	return ErrNoReplica.Errorf("node %d holds no replica of %s", h.config.Node, id)
}

func validateNodes(nodes []topology.NodeID) error {
	sorted := slices.Compact(slices.Sorted(slices.Values(nodes)))
	if len(nodes) == 0 || len(sorted) != len(nodes) || sorted[0] == 0 {
		return fmt.Errorf("nodes %v: expected at least one node ID, all distinct and not 0", nodes)
	}
	return nil
}

// CreateGroup founds a group with an empty state machine. Every call for one
// group, on any node at any time, must pass the same initialVoters. It does
// nothing if this node is not among them, or has or had a replica of the group.
// One founder's call creates the replicas of the others too. The first of
// initialVoters becomes the first leader, once all of them are reachable.
func (h *Host) CreateGroup(group GroupID, initialVoters []topology.NodeID) error {
	err := validateNodes(initialVoters)
	if err != nil || !slices.Contains(initialVoters, h.config.Node) {
		return err
	}
	isOpen := h.update(func() {
		switch g := h.getOrCreateGroup(group); {
		case g.failure != nil: // A group whose descriptor is corrupt is not new.
		case h.isLogCorrupt && len(initialVoters) == 1 && g.protocol.GetStatus().Membership.Version == 0:
			// The lost part of the log may have been this group's, and no other founder would tell.
			g.repair(g.directory.newMissingDescriptorError(), true)
		default:
			g.touch().Found(initialVoters)
		}
	})
	if !isOpen {
		return newClosedError(h.config.Node)
	}
	return nil
}

// Reconcile makes the desired nodes the voters of a group. It sets the target
// on the local leader and returns at once; converged reports whether the target
// is already reached. In the background the leader adds learners, promotes them
// when they have caught up, and removes the other members, transferring its
// leadership if it is one of them. The target is forgotten when the leader
// changes, so call Reconcile on the current leader until it has converged.
// Call it also whenever the group has a learner: a leader demotes a stalled voter by itself.
// A member among sources is not removed before all desired nodes vote, even if it is unreachable.
func (h *Host) Reconcile(id GroupID, desired []topology.NodeID, sources ...topology.NodeID) (converged bool, err error) {
	if err := validateNodes(desired); err != nil {
		return false, err
	}
	err = h.updateReplica(id, func(g *group) error {
		if converged, err = g.touch().SetDesired(desired, sources...); err != nil {
			return g.newNotLeaderError()
		}
		return nil
	})
	return converged, err
}

// TransferLeadership asks the local leader to hand over to a voter, and returns
// at once. It does nothing if that voter is unreachable or far behind, or has a faulty disk.
func (h *Host) TransferLeadership(id GroupID, target topology.NodeID) error {
	return h.updateReplica(id, func(g *group) error {
		if !g.status.Load().IsLeader {
			return g.newNotLeaderError()
		}
		g.touch().TransferLeadership(func(node topology.NodeID) bool { return node == target && !g.protocol.IsPeerDegraded(node) })
		return nil
	})
}

// TransferAllLeadership hands every group that this node leads to another
// voter, where one is available, and waits for that until ctx ends. The node
// no longer stands for election afterwards.
func (h *Host) TransferAllLeadership(ctx context.Context) error {
	const pollsPerTick = 10
	for range handoverTicks * pollsPerTick {
		isTransferring := false
		h.update(func() {
			h.isStopping = true
			for _, g := range *h.groups.Load() {
				g.updateEligibility()
				isTransferring = g.touch().TransferLeadership(nil) || isTransferring
			}
		})
		if !isTransferring {
			return nil
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(h.config.TickInterval / pollsPerTick):
		}
	}
	return nil
}

// DemoteSilentVoters makes the groups led here demote their voters on nodes, if those are silent, and returns at once.
func (h *Host) DemoteSilentVoters(nodes []topology.NodeID) {
	h.update(func() {
		for _, g := range *h.groups.Load() {
			for _, node := range nodes {
				g.touch().DemoteSilentVoter(node)
			}
		}
	})
}

// ForceRecover declares that the lost nodes will never return with their data.
// Call it on every surviving replica of a stuck group. The replica stops
// waiting for them (I1). If the surviving voters are not a majority, the
// survivor with the newest log becomes the only voter. Commands that only lost
// nodes held, acknowledged ones included, are lost.
//
// surviving lists every running node of the cluster. The replica asks them all
// first, so that a replica that missed its own removal cannot fork the group.
// Such a replica can be deleted at any moment, so a missing one is no error.
func (h *Host) ForceRecover(id GroupID, lost, surviving []topology.NodeID) error {
	err := h.updateReplica(id, func(g *group) error {
		g.touch().ForceRecover(lost, surviving)
		return nil
	})
	if errors.Is(err, ErrNoReplica) {
		return nil
	}
	return err
}

// ProbeMembership asks other nodes for the group's membership, and returns at
// once. If theirs is newer and omits this node, the local replica is deleted.
func (h *Host) ProbeMembership(id GroupID, nodes []topology.NodeID) error {
	return h.updateReplica(id, func(g *group) error {
		g.touch().ProbeMembership(nodes)
		return nil
	})
}

// ConfirmSoleVoter lets a replica whose Status.NeedsConfirmation is set elect itself.
func (h *Host) ConfirmSoleVoter(id GroupID) error {
	return h.updateReplica(id, func(g *group) error {
		g.touch().ConfirmSoleVoter()
		return nil
	})
}

// ReportCorruption tells the host that a file of the group's state machine
// failed its checksum. If the group has other voters, the host closes the state
// machine and repairs it from a peer. It never blocks.
func (h *Host) ReportCorruption(id GroupID, cause error) {
	if g := h.getGroup(id); g != nil {
		g.corruption.CompareAndSwap(nil, &cause) // the next tick acts on it
	}
}

// Status returns the status of the local replica, if there is one. It never blocks.
func (h *Host) Status(id GroupID) (Status, bool) {
	g := h.getGroup(id)
	if g == nil {
		return Status{}, false
	}
	published := g.status.Load()
	if published == nil {
		return Status{}, false
	}
	status := *published
	status.AppliedIndex, status.CommitIndex = g.appliedIndex.Load(), g.commitIndex.Load()
	return status, true
}

// Statuses returns the status of every local replica, sorted by group.
func (h *Host) Statuses() []Status {
	var statuses []Status
	for id := range *h.groups.Load() {
		if status, found := h.Status(id); found {
			statuses = append(statuses, status)
		}
	}
	slices.SortFunc(statuses, func(a, b Status) int { return cmp.Compare(a.Group, b.Group) })
	return statuses
}

// Leader returns the leader known to the local replica, or 0. It takes no lock.
func (h *Host) Leader(id GroupID) topology.NodeID {
	status, _ := h.Status(id)
	return status.Leader
}

func newStatus(id GroupID, status consensus.Status, err error) *Status {
	return &Status{
		Group:             id,
		Leader:            status.Leader,
		IsLeader:          status.IsLeader,
		Term:              status.Term,
		Voters:            consensus.ListNodes(status.Membership.Voters),
		Learners:          consensus.ListNodes(status.Membership.Learners),
		MembershipVersion: status.Membership.Version,
		Leadership:        status.GetLeadership(),
		CaughtUp:          status.CaughtUp,
		Recovering:        status.Recovering,
		NeedsConfirmation: status.NeedsConfirmation,
		HasForked:         status.HasForked,
		WaitingFor:        status.WaitingFor,
		Stalled:           status.Stalled,
		IsLogDamaged:      status.IsDamaged,
		Err:               err,
	}
}
