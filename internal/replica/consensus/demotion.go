package consensus

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"panedb/internal/topology"
)

// Under I1 a restart waits for every other voter, so a dead voter turns the next
// restart into an outage. The leader therefore makes a stalled voter a learner.
// A restarted replica then needs only the other voter, which holds every committed entry.
// The learner keeps its files, and reconciliation promotes it when it has caught up. Until
// then it cannot stand in for a voter that fails (journal/bugs/demoted-voter-stops-majority.md),
// so the leader's own evidence never suffices: the fault may be the leader's.

const (
	// stallTicks is how long a member may be silent, or behind without progress.
	stallTicks = 50
	// minVoterCount keeps a second copy of every entry, without which an old disk is undetectable.
	minVoterCount = 2
)

// followerProgress is a leader's record of another member.
type followerProgress struct {
	matchIndex uint64
	// stalledTicks counts the ticks since the member last was active and current or advancing.
	stalledTicks int
}

func (g *Group) isStalled(id ReplicaID) bool { return g.followers[id].stalledTicks >= stallTicks }

func (g *Group) tickFollowers() {
	if !g.isLeader() || g.ticks%inquiryTicks != 0 {
		return
	}
	g.node.WithProgress(func(raftID uint64, _ raft.ProgressType, progress tracker.Progress) {
		id := ReplicaID(raftID)
		previous, wasStalled := g.followers[id], g.isStalled(id)
		next := followerProgress{matchIndex: progress.Match}
		isAdvancing := progress.Match >= g.state.commit || progress.Match > previous.matchIndex
		if id != g.id() && (!isAdvancing || !g.isActive(id)) {
			next.stalledTicks = previous.stalledTicks + inquiryTicks
		}
		g.followers[id] = next
		g.effects.StatusChanged = g.effects.StatusChanged || wasStalled != g.isStalled(id)
	})
	for _, id := range g.membership().Voters {
		if g.followers[id].stalledTicks > 0 {
			g.sendInquiries(id)
			g.handOverToReach(id)
		}
	}
}

// handOverToReach transfers the leadership to a healthy voter that reaches a follower, if this leader does not.
// Otherwise that follower would fall behind, and could not stand in for the leader at once.
func (g *Group) handOverToReach(id ReplicaID) {
	state, membership := &g.degradation, g.membership()
	if g.getObservation(id)&suspectIsSilent == 0 || g.ticks < state.nextReachTick || !g.reachesQuorum() {
		return
	}
	isTarget := func(node topology.NodeID) bool {
		return !g.IsPeerDegraded(node) && g.findAnswer(membership.FindMember(node), id, suspectAnswers) != nil
	}
	if g.TransferLeadership(isTarget) {
		state.nextReachTick = g.ticks + handoverRetryTicks
	}
}

// isFaultConfirmed reports whether a voter has announced its own failure, or a quorum cannot get the
// report from it that a restart needs.
func (g *Group) isFaultConfirmed(membership Membership, id ReplicaID) bool {
	isWitness := func(voter ReplicaID) bool {
		return voter == g.id() || g.isLegacyWitness(voter) || g.findAnswer(voter, id, suspectIsSilent) != nil
	}
	return g.degradation.peers[id.Node()] == ineligibleDelay || membership.hasQuorum(isWitness)
}

// findDemotableVoter returns a stalled, faulty voter without which the group has a current quorum, or 0.
func (g *Group) findDemotableVoter(membership Membership) ReplicaID {
	for _, id := range membership.Voters {
		if g.isStalled(id) && len(membership.Voters) > minVoterCount && g.isFaultConfirmed(membership, id) && g.hasCurrentQuorum(membership.removeMember(id)) {
			return id
		}
	}
	return 0
}

func (g *Group) listStalledVoters() (stalled []ReplicaID) {
	for _, id := range g.known.Voters {
		if g.isStalled(id) {
			stalled = append(stalled, id)
		}
	}
	return stalled
}

// DemoteSilentVoter makes the leader demote the voter on node as soon as its fault is confirmed, unless it is active.
func (g *Group) DemoteSilentVoter(node topology.NodeID) {
	g.drain()
	if id := g.known.FindMember(node); g.isLeader() && g.known.isVoter(id) && !g.isActive(id) {
		g.followers[id] = followerProgress{matchIndex: g.followers[id].matchIndex, stalledTicks: stallTicks}
		g.effects.StatusChanged = true
		g.reconcile()
	}
}
