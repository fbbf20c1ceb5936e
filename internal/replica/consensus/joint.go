package consensus

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// Promoting a move's destination beside its source makes four voters, two of them in one zone, and
// that zone's failure would stop the group. So the two are swapped in a joint configuration, whose
// quorum is a majority of the voters before the swap and a majority of those after it.

// Swap names the two voters in which the halves of a joint configuration differ.
type Swap struct{ Leaving, Joining ReplicaID }

func (m Membership) isJoint() bool { return m.Swap != Swap{} }

// listVotersWithout returns the voters other than id.
func (m Membership) listVotersWithout(id ReplicaID) []ReplicaID {
	return slices.DeleteFunc(slices.Clone(m.Voters), func(voter ReplicaID) bool { return voter == id })
}

// hasQuorum reports whether the voters that satisfy isCounted can elect a leader and commit.
func (m Membership) hasQuorum(isCounted func(ReplicaID) bool) bool {
	hasMajority := func(voters []ReplicaID) bool {
		return 2*len(slices.DeleteFunc(slices.Clone(voters), isCounted)) < len(voters)
	}
	return hasMajority(m.listVotersWithout(m.Swap.Leaving)) && hasMajority(m.listVotersWithout(m.Swap.Joining))
}

// withVoter returns the next membership, in which a learner votes. It is joint if that avoids an
// even number of voters beyond the desired ones.
func (g *Group) withVoter(membership Membership, learner ReplicaID) Membership {
	next := membership.removeMember(learner)
	if count := len(membership.Voters); count >= max(len(g.desired), 3) && count%2 == 1 && g.isDesired(learner.Node()) {
		for _, id := range membership.Voters {
			if !g.isDesired(id.Node()) && (!next.isJoint() || id != g.id()) {
				next.Swap = Swap{Leaving: id, Joining: learner}
			}
		}
	}
	next.Voters = append(next.Voters, learner)
	return next
}

// finishSwap takes the leader's next step out of a joint configuration. No other change may come first.
func (g *Group) finishSwap(membership Membership) {
	if membership.Swap.Leaving == g.id() {
		if !g.TransferLeadership(g.isDesired) {
			g.TransferLeadership(nil)
		}
	} else if next := membership.removeMember(membership.Swap.Leaving); g.hasCurrentQuorum(next) {
		g.proposeMembership(next)
	}
}

// applySwap moves Raft into the joint configuration of swap or, if that is zero, out of the present one.
func (g *Group) applySwap(swap Swap) {
	change := &pb.ConfChangeV2{}
	if swap != (Swap{}) {
		change.Transition = pb.ConfChangeTransitionJointExplicit.Enum()
		change.Changes = []*pb.ConfChangeSingle{
			{Type: pb.ConfChangeAddNode.Enum(), NodeId: new(uint64(swap.Joining))},
			{Type: pb.ConfChangeRemoveNode.Enum(), NodeId: new(uint64(swap.Leaving))},
		}
	}
	g.node.ApplyConfChange(change)
}

// newConfState returns the Raft form of a membership.
func newConfState(membership Membership) *pb.ConfState {
	convertIDs := func(replicas []ReplicaID) (ids []uint64) {
		for _, id := range replicas {
			ids = append(ids, uint64(id))
		}
		return ids
	}
	state := &pb.ConfState{Voters: convertIDs(membership.listVotersWithout(membership.Swap.Leaving)), Learners: convertIDs(membership.Learners)}
	if membership.isJoint() {
		state.VotersOutgoing = convertIDs(membership.listVotersWithout(membership.Swap.Joining))
	}
	return pb.EnsureConfState(state)
}
