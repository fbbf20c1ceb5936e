package consensus

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"panedb/internal/topology"
)

// An entry is committed only once a majority of the group's replicas has stored it, demoted ones
// included. Raft counts a majority of the voters, which is fewer after demotions: two of three
// voters, in a group of five replicas. The leader therefore lowers the index of each follower's
// acknowledgement to the newest entry that has enough copies, and passes on the rest later.

// SetReplicaCount sets the number of replicas that the group has when it is complete.
func (g *Group) SetReplicaCount(count int) { g.replicaCount = count }

// countRequiredCopies returns how many members must store an entry before it is committed.
// Members beyond replicaCount are the targets of a move, and do not raise it.
func (g *Group) countRequiredCopies(membership Membership) int {
	if len(membership.Voters) == 1 {
		return 1
	}
	return min(g.replicaCount, len(membership.Voters)+len(membership.Learners))/2 + 1
}

// wouldLowerCopies reports whether removing id would make the required copies fewer than they are,
// and than a majority of g.desired. Its replacement is then added first.
func (g *Group) wouldLowerCopies(membership Membership, id ReplicaID) bool {
	return g.countRequiredCopies(membership.removeMember(id)) < min(g.countRequiredCopies(membership), len(g.desired)/2+1)
}

// hasQuorumWithout reports whether membership can commit entries without lostNodes.
func (g *Group) hasQuorumWithout(membership Membership, lostNodes []topology.NodeID) bool {
	survivors := slices.DeleteFunc(membership.Members(), func(id ReplicaID) bool { return slices.Contains(lostNodes, id.Node()) })
	return membership.hasQuorum(func(id ReplicaID) bool { return slices.Contains(survivors, id) }) && len(survivors) >= g.countRequiredCopies(membership)
}

// findReplicatedIndex returns the newest index that is committed or has the required copies.
func (g *Group) findReplicatedIndex() uint64 {
	membership := g.membership()
	var indexes []uint64
	for _, id := range membership.Members() {
		indexes = append(indexes, g.ackedIndexes[id])
	}
	slices.Sort(indexes)
	return max(g.state.commit, indexes[len(indexes)-g.countRequiredCopies(membership)])
}

// receiveAck passes Raft a MsgAppResp, up to findReplicatedIndex.
func (g *Group) receiveAck(m *pb.Message) {
	if !g.isLeader() || m.GetReject() || m.GetTerm() != g.state.term || g.countRequiredCopies(g.membership()) <= minVoterCount {
		g.stepAck(m)
		return
	}
	sender, previousLimit := ReplicaID(m.GetFrom()), g.findReplicatedIndex()
	g.ackedIndexes[sender] = max(g.ackedIndexes[sender], m.GetIndex())
	limit := g.findReplicatedIndex()
	for _, id := range g.membership().Members() {
		index := g.ackedIndexes[id]
		if id == sender || limit > previousLimit && index > previousLimit {
			g.stepAck(&pb.Message{Type: pb.MsgAppResp.Enum(), From: new(uint64(id)), To: m.To, Term: m.Term, Index: new(min(index, limit))})
		}
	}
}

// exceedsVoterQuorum reports whether the required copies are more than a majority of the voters.
func (g *Group) exceedsVoterQuorum() bool {
	return g.countRequiredCopies(g.membership()) > g.membership().quorumSize()
}

// listMissingCopies returns the inactive members, if the active ones are fewer than the required copies.
func (g *Group) listMissingCopies() []topology.NodeID {
	membership := g.membership()
	inactive := slices.DeleteFunc(membership.Members(), g.isActive)
	if !g.exceedsVoterQuorum() || len(membership.Members())-len(inactive) >= g.countRequiredCopies(membership) {
		return nil
	}
	return ListNodes(inactive)
}
