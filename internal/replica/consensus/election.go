package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"panedb/internal/topology"
)

// Timeouts, in ticks.
const (
	heartbeatTicks = 2
	// leaseTicks is how long a follower that heard from its leader refuses other
	// candidates, and how long a leader lasts without hearing from a quorum.
	leaseTicks = 12
	// A follower campaigns after leaseTicks plus 1 to electionJitterTicks.
	electionJitterTicks = 7
	// A pre-vote disturbs nobody, so one that failed, or that follows a split
	// vote, starts after only retryTicks plus jitter.
	retryTicks = 1
	// Each further election without a winner doubles the timeout, up to maxElectionBackoff times.
	maxElectionBackoff = 3
	// activeTicks is how recently a peer must have been heard to count as active.
	activeTicks = 3 * heartbeatTicks
	// snapshotTimeoutTicks is how long the receiver of a snapshot may be silent.
	snapshotTimeoutTicks = 100
	// maxTransferLag is how many entries the target of a transfer may be behind.
	maxTransferLag = 64
)

// electionState is the election timer. Raft's own timer draws from crypto/rand,
// which no seed reproduces, so followers tick with TickQuiesced, which only
// expires the lease, and campaign from here.
type electionState struct {
	elapsedTicks, timeoutTicks int
	// eagerTicks counts down the ticks in which the preferred leader campaigns
	// without waiting for a timeout.
	eagerTicks   int
	isIneligible bool
	// voteCount counts the terms in which the replica has voted since it last knew a leader.
	voteCount int
}

func (g *Group) setRole(role raft.StateType, leader ReplicaID) {
	// The loss of a leader or a candidacy does not restart the timer. Otherwise a node that raises the
	// term at each of its frequent starts would keep the others from ever campaigning.
	keepsTimer := role == raft.StateFollower && leader == 0 && !g.isLeader() && g.election.timeoutTicks > 0
	g.role, g.leader = role, leader
	g.effects.StatusChanged = true
	g.reads.sentTicket = g.reads.confirmedTicket
	if !keepsTimer {
		g.resetElectionTimer(leaseTicks)
	}
	clear(g.degradation.peers)
	clear(g.followers)
	clear(g.ackedIndexes)
	if leader != 0 {
		g.election.eagerTicks, g.election.voteCount = 0, 0
		g.recovery.lostNodes, g.recovery.survivingNodes, g.recovery.isForced = nil, nil, false
	}
	if g.isLeader() {
		g.urgentIndex = g.state.lastIndex() + 1
	} else {
		g.desired, g.withheldAck = nil, nil
	}
}

func (g *Group) resetElectionTimer(baseTicks int) {
	if g.role == raft.StatePreCandidate {
		baseTicks = retryTicks
	}
	if g.isDegraded() && g.role != raft.StateCandidate {
		baseTicks += leaseTicks // A healthy voter campaigns first.
	}
	ticks := baseTicks + 1 + g.config.Random.IntN(electionJitterTicks)
	if g.role != raft.StatePreCandidate && g.leader == 0 {
		// A vote waits for the voter's disk, which may be slower than any fixed timeout.
		ticks <<= min(max(g.election.voteCount-1, 0), maxElectionBackoff)
	}
	g.election.elapsedTicks, g.election.timeoutTicks = 0, ticks
}

func (g *Group) tickElection() {
	g.node.TickQuiesced() //nolint:staticcheck // See electionState.
	election := &g.election
	if election.voteCount > 0 && len(g.records) > 0 {
		return // a slow disk must not turn one election into many
	}
	election.elapsedTicks++
	election.eagerTicks = max(0, election.eagerTicks-1)
	isEager := election.eagerTicks > 0 && g.role != raft.StateCandidate
	isSoleVoter := len(g.membership().Voters) == 1 && g.role == raft.StateFollower
	if election.elapsedTicks >= election.timeoutTicks {
		g.resetElectionTimer(leaseTicks)
		_ = g.node.ForgetLeader() // cannot fail
		g.campaign()
	} else if isEager || isSoleVoter {
		g.campaign()
	}
}

func (g *Group) campaign() {
	if g.mayCampaign() {
		_ = g.node.Campaign() // cannot fail
	}
}

// campaignAtOnce starts an election without a pre-vote.
func (g *Group) campaignAtOnce() {
	g.stepRaft(&pb.Message{Type: pb.MsgTimeoutNow.Enum(), Term: new(g.state.term)})
	g.drain()
}

func (g *Group) mayCampaign() bool {
	return g.node != nil && !g.recovery.isSilent && !g.election.isIneligible &&
		g.membership().isVoter(g.id()) && !g.state.lastPosition().Less(g.getVoteFloor())
}

// raiseTerm makes the replica a follower of an unknown leader in a higher term.
func (g *Group) raiseTerm(term uint64) {
	g.stepRaft(&pb.Message{Type: pb.MsgForgetLeader.Enum(), Term: new(term)})
	g.drain()
}

// handleRestarted keeps a restart from costing an election timeout. The sender has raised its term,
// which deposes any leader. That leader campaigns at once, as after a transfer, which overrides the
// followers' leases. If it was the sender, which may crash again, the first other voter does. A replica
// without a leader adopts the term, since an election in a lower one would be void.
func (g *Group) handleRestarted(sender ReplicaID, term uint64) {
	hasLostLeader := g.leader != 0 && g.leader.Node() == sender.Node()
	if term <= g.state.term || g.recovery.isSilent || g.leader != 0 && !g.isLeader() && !hasLostLeader {
		return
	}
	successors := slices.DeleteFunc(slices.Clone(g.membership().Voters), func(id ReplicaID) bool { return id == sender })
	isSuccessor := g.isLeader() || hasLostLeader && slices.Index(successors, g.id()) == 0 && !g.isDegraded()
	desired, wasCandidate := g.desired, g.role == raft.StateCandidate
	g.raiseTerm(term)
	switch {
	case isSuccessor && g.mayCampaign():
		g.campaignAtOnce()
		g.desired = desired
	case hasLostLeader || wasCandidate:
		g.resetElectionTimer(retryTicks)
	}
}

// SetEligible sets whether the replica may lead. An ineligible leader transfers
// its leadership as soon as another voter can take it.
func (g *Group) SetEligible(isEligible bool) {
	g.election.isIneligible = !isEligible
	g.drain()
	g.reconcile()
}

// TransferLeadership starts a transfer to a voter on a node that satisfies isTarget, or
// to any voter if isTarget is nil. It reports whether one was fit to lead.
func (g *Group) TransferLeadership(isTarget func(topology.NodeID) bool) bool {
	g.drain()
	if !g.isLeader() {
		return false
	}
	best := g.findSuccessor(isTarget, max(g.state.commit, maxTransferLag+1)-maxTransferLag)
	if best != 0 && g.node.BasicStatus().LeadTransferee == raft.None {
		g.needsEmptyAppends = true
		g.node.TransferLeader(uint64(best))
	}
	return best != 0
}

// findSuccessor returns the fittest voter on a node that satisfies isTarget, which may be nil, or 0.
// The voter has acknowledged at least the entry at minMatch.
func (g *Group) findSuccessor(isTarget func(topology.NodeID) bool, minMatch uint64) (best ReplicaID) {
	var bestMatch uint64
	isBetter := func(id ReplicaID, match uint64) bool {
		if best != 0 && g.IsPeerDegraded(id.Node()) != g.IsPeerDegraded(best.Node()) {
			return g.IsPeerDegraded(best.Node())
		}
		return best == 0 || match > bestMatch
	}
	g.node.WithProgress(func(raftID uint64, _ raft.ProgressType, progress tracker.Progress) {
		id := ReplicaID(raftID)
		isFit := id != g.id() && !progress.IsLearner && g.isActive(id) && progress.Match >= minMatch
		if isFit && isBetter(id, progress.Match) && (isTarget == nil || isTarget(id.Node())) {
			best, bestMatch = id, progress.Match
		}
	})
	return best
}

func (g *Group) isActive(id ReplicaID) bool {
	tick, found := g.lastHeard[id.Node()]
	return id == g.id() || found && g.ticks-tick <= activeTicks
}
