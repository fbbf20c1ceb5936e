package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"panedb/internal/topology"
)

// maxPromotionLag is how many entries a learner may be behind at its promotion.
const maxPromotionLag = 16

// SetDesired sets the nodes that this leader makes the group's voters, and
// reports whether they already are its only members. Until they all vote, a member
// among sources is kept like a desired one, so that its restart costs no copy.
func (g *Group) SetDesired(nodes []topology.NodeID, sources ...topology.NodeID) (isConverged bool, err error) {
	g.drain()
	if !g.isLeader() {
		return false, ErrNotLeader
	}
	g.desired, g.sources = slices.Compact(slices.Sorted(slices.Values(nodes))), sources
	membership := g.membership()
	if g.canChangeMembership() && !membership.isJoint() && len(membership.Learners) == 0 && slices.Equal(ListNodes(membership.Voters), g.desired) {
		g.desired = nil
		return true, nil
	}
	g.reconcile()
	return false, nil
}

// canChangeMembership reports whether every earlier change, of this leader or a
// previous one, is applied or can no longer commit.
func (g *Group) canChangeMembership() bool {
	return g.hasCommittedInTerm() && g.state.positionAt(g.applied).Term == g.state.term &&
		g.state.membershipAt(g.state.lastIndex()).Version == g.membership().Version
}

func (g *Group) isDesired(node topology.NodeID) bool { return slices.Contains(g.desired, node) }

// isKept reports whether the member on node should vote for now.
func (g *Group) isKept(node topology.NodeID) bool {
	return g.isDesired(node) || slices.Contains(g.sources, node) && !g.hasAllDesiredVoters(g.membership())
}

// reconcile takes the leader's next step toward g.desired, one member at a time.
// It demotes a stalled voter even if nothing is desired.
func (g *Group) reconcile() {
	if g.isLeader() && g.election.isIneligible {
		g.TransferLeadership(nil)
		return
	}
	if !g.canChangeMembership() {
		return
	}
	membership := g.membership()
	if membership.isJoint() {
		g.finishSwap(membership)
		return
	}
	if id := g.findDemotableVoter(membership); id != 0 {
		g.proposeMembership(membership.withLearner(id))
		return
	}
	if len(g.desired) == 0 {
		return
	}
	if id := g.findRemovableMember(membership); id != 0 {
		g.proposeMembership(membership.removeMember(id))
	} else if id := g.findPromotableLearner(); id != 0 {
		g.proposeMembership(g.withVoter(membership, id))
	} else if g.hasAllDesiredVoters(membership) && !g.isDesired(g.config.Node) {
		g.TransferLeadership(g.isDesired)
	} else {
		for _, node := range g.desired {
			if membership.FindMember(node) == 0 {
				g.sendControl(KindInvite, ReplicaID(node), 0)
				break // only one invitation per version can succeed
			}
		}
	}
}

func (g *Group) hasAllDesiredVoters(membership Membership) bool {
	return !slices.ContainsFunc(g.desired, func(node topology.NodeID) bool { return !membership.isVoter(membership.FindMember(node)) })
}

// findRemovableMember returns an undesired member that can go now, or 0. A source or
// a live voter stays until its replacement votes. Any other goes first,
// because under I1 it would block the restart of any other replica.
func (g *Group) findRemovableMember(membership Membership) ReplicaID {
	for _, id := range membership.Members() {
		if g.isKept(id.Node()) || id == g.id() || g.wouldLowerCopies(membership, id) {
			continue
		}
		if !membership.isVoter(id) {
			return id
		}
		isDispensable := g.hasAllDesiredVoters(membership) || !g.isActive(id) && len(membership.Voters) > minVoterCount
		if isDispensable && g.hasCurrentQuorum(membership.removeMember(id)) {
			return id
		}
	}
	return 0
}

// listCurrentMembers returns the members that are active and have caught up.
func (g *Group) listCurrentMembers() (replicas []ReplicaID) {
	g.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if progress.State == tracker.StateReplicate && progress.Match+maxPromotionLag >= g.state.commit && g.isActive(ReplicaID(id)) {
			replicas = append(replicas, ReplicaID(id))
		}
	})
	return replicas
}

func (g *Group) hasCurrentQuorum(membership Membership) bool {
	members := g.listCurrentMembers()
	return membership.hasQuorum(func(id ReplicaID) bool { return slices.Contains(members, id) }) && len(members) >= g.countRequiredCopies(g.membership())
}

// isPrematureAck reports whether a voter acknowledges its own removal or demotion,
// or a later entry, before a quorum of the remaining voters has. Raft counts it until
// the change is applied, but I1 no longer consults its log once the change commits.
func (g *Group) isPrematureAck(m *pb.Message) bool {
	pending := g.state.membershipAt(g.state.lastIndex())
	index, sender := pending.Position.Index, ReplicaID(m.GetFrom())
	keepsRole := pending.isVoter(sender) || pending.hasMember(sender) && !g.membership().isVoter(sender)
	if !g.isLeader() || index <= g.applied || m.GetIndex() < index || m.GetReject() || m.GetTerm() != g.state.term || keepsRole {
		return false
	}
	hasEntry := map[ReplicaID]bool{}
	g.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		hasEntry[ReplicaID(id)] = progress.Match >= m.GetIndex()
	})
	return !pending.hasQuorum(func(id ReplicaID) bool { return hasEntry[id] })
}

// hasUnconfirmedLeavingVoter reports whether an undesired voter has not answered
// since the last change. It may be dead and still count as active: a wiped node
// can rejoin and catch up within activeTicks. A promotion would then raise the
// quorum to every live voter, and under I1 one restart would stop the group.
func (g *Group) hasUnconfirmedLeavingVoter() (isFound bool) {
	membership := g.membership()
	g.node.WithProgress(func(raftID uint64, _ raft.ProgressType, progress tracker.Progress) {
		id := ReplicaID(raftID)
		hasAnswered := progress.Match >= membership.Position.Index || g.lastHeard[id.Node()] > g.membershipTick
		isFound = isFound || id != g.id() && membership.isVoter(id) && !g.isDesired(id.Node()) && !hasAnswered
	})
	return isFound
}

func (g *Group) findPromotableLearner() ReplicaID {
	if g.hasUnconfirmedLeavingVoter() {
		return 0
	}
	for _, id := range g.listCurrentMembers() {
		if !g.membership().isVoter(id) && g.isKept(id.Node()) && !g.isStalled(id) {
			return id
		}
	}
	return 0
}

func (g *Group) handleAccept(message *Message) {
	membership, node := g.membership(), message.From.Node()
	if g.isDesired(node) && g.canChangeMembership() && !membership.isJoint() && message.Report.Known.Version == membership.Version && membership.FindMember(node) == 0 {
		g.proposeMembership(membership.withLearner(message.From))
	}
}

func (g *Group) proposeMembership(membership Membership) {
	g.urgentIndex = g.state.lastIndex() + 1
	// A proposal that is dropped during a leadership transfer is repeated later.
	_ = g.node.ProposeConfChange(newConfChange(membership))
	g.drain()
}

// applyMembership moves Raft from one configuration to the next. Only a forced
// configuration differs in more than one member.
func (g *Group) applyMembership(previous, next Membership) {
	g.membershipTick = g.ticks
	apply := func(changeType pb.ConfChangeType, id ReplicaID) {
		g.node.ApplyConfChange(&pb.ConfChange{Type: changeType.Enum(), NodeId: new(uint64(id))})
	}
	if previous.isJoint() || next.isJoint() {
		g.applySwap(next.Swap)
	}
	for _, id := range next.Voters {
		if (!previous.isVoter(id) || id == previous.Swap.Leaving) && !next.isJoint() {
			apply(pb.ConfChangeAddNode, id)
		}
	}
	for _, id := range next.Learners {
		if !slices.Contains(previous.Learners, id) {
			apply(pb.ConfChangeAddLearnerNode, id)
		}
	}
	for _, id := range previous.Members() {
		if !next.hasMember(id) {
			apply(pb.ConfChangeRemoveNode, id)
			delete(g.followers, id)
			delete(g.ackedIndexes, id)
			if g.isLeader() {
				g.sendControl(KindReport, id, 0) // lets it delete its files without a timeout
			}
		}
	}
}
