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
// then it cannot stand in for a voter that fails (journal/bugs/demoted-voter-stops-majority.md).

const (
	// stallTicks is how long a member may be silent, or behind without progress.
	stallTicks = 50
	// progressCheckTicks is the interval at which the leader compares its followers' progress.
	progressCheckTicks = 5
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
	if !g.isLeader() || g.ticks%progressCheckTicks != 0 {
		return
	}
	g.node.WithProgress(func(raftID uint64, _ raft.ProgressType, progress tracker.Progress) {
		id := ReplicaID(raftID)
		previous, wasStalled := g.followers[id], g.isStalled(id)
		next := followerProgress{matchIndex: progress.Match}
		isAdvancing := progress.Match >= g.state.commit || progress.Match > previous.matchIndex
		if id != g.id() && (!isAdvancing || !g.isActive(id)) {
			next.stalledTicks = previous.stalledTicks + progressCheckTicks
		}
		g.followers[id] = next
		g.effects.StatusChanged = g.effects.StatusChanged || wasStalled != g.isStalled(id)
	})
}

// findDemotableVoter returns a stalled voter without which the group has a current quorum, or 0.
func (g *Group) findDemotableVoter(membership Membership) ReplicaID {
	for _, id := range membership.Voters {
		if g.isStalled(id) && len(membership.Voters) > minVoterCount && g.hasCurrentQuorum(membership.removeMember(id)) {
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

// DemoteSilentVoter makes the leader demote the voter on node without waiting for stallTicks, unless it is active.
func (g *Group) DemoteSilentVoter(node topology.NodeID) {
	g.drain()
	if id := g.known.FindMember(node); g.isLeader() && g.known.isVoter(id) && !g.isActive(id) {
		g.followers[id] = followerProgress{matchIndex: g.followers[id].matchIndex, stalledTicks: stallTicks}
		g.effects.StatusChanged = true
		g.reconcile()
	}
}
