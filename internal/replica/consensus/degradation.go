package consensus

import (
	"math"

	pb "go.etcd.io/raft/v3/raftpb"

	"panedb/internal/topology"
)

// Heartbeats do not wait for the disk, so a leader that cannot store or apply commands is never
// deposed. A degraded leader therefore transfers its leadership, but only if the other voters are
// much better off. Followers announce their own delay in the reject hint of their heartbeat
// responses, which Raft does not use.
//
// A leader whose links are impaired may not know that, or be unable to deliver a transfer. Its
// followers replace it themselves.

// Delays, in ticks.
const (
	// DegradedDelay is the delay from which a replica is degraded.
	DegradedDelay = 20
	// FailedDelay stands for a fault that is no mere delay, such as failing checkpoints.
	FailedDelay = 300
)

const (
	// A successor has at most 1/delayRatio of the leader's delay.
	delayRatio = 3
	// handoverRetryTicks is the interval of transfers. Each blocks proposals for up to leaseTicks.
	handoverRetryTicks = 40
	// ineligibleDelay is what a replica announces that may not lead.
	ineligibleDelay = math.MaxUint32
)

type degradationState struct {
	delay uint64
	// nextTransferTick is the earliest tick of the next transfer.
	nextTransferTick uint64
	// nextReachTick is the same for handOverToReach.
	nextReachTick uint64
	// deadlineTick, unless 0, is when the last transfer has failed.
	deadlineTick uint64
	// peers holds, on a leader, the delay of each follower that has answered.
	peers map[topology.NodeID]uint64
}

// reachesQuorum reports whether this replica's links to a quorum are not impaired.
func (g *Group) reachesQuorum() bool {
	return len(g.impairedPeers) == 0 || g.known.hasQuorum(func(id ReplicaID) bool { return !g.isLinkImpaired(id.Node()) })
}

func (g *Group) getDelay() uint64 {
	if g.reachesQuorum() {
		return g.degradation.delay
	}
	return max(g.degradation.delay, DegradedDelay)
}

func (g *Group) isDegraded() bool { return g.getDelay() >= DegradedDelay }

// SetDelay sets how many ticks the node needs to store or send an entry.
func (g *Group) SetDelay(delay uint64) {
	if state := &g.degradation; !g.isDegraded() {
		state.nextTransferTick = g.ticks + activeTicks // Followers that share the cause announce it by then.
	}
	g.degradation.delay = delay
}

// IsPeerDegraded reports whether the follower on node has told this leader that it should not lead,
// has an impaired link to it, or has not answered yet. It may have just handed the leadership over.
func (g *Group) IsPeerDegraded(node topology.NodeID) bool {
	delay, hasAnswered := g.degradation.peers[node]
	return !hasAnswered || delay >= DegradedDelay || g.isLinkImpaired(node)
}

func (g *Group) announceDegradation(m *pb.Message) {
	if m.GetType() != pb.MsgHeartbeatResp {
		return
	}
	if g.election.isIneligible {
		m.RejectHint = new(uint64(ineligibleDelay))
	} else if delay := g.getDelay(); delay > 0 {
		m.RejectHint = new(delay)
	}
}

func (g *Group) observeDegradation(m *pb.Message) {
	if m.GetType() == pb.MsgHeartbeatResp && g.isLeader() {
		g.degradation.peers[ReplicaID(m.GetFrom()).Node()] = m.GetRejectHint()
	}
}

// tickDegradation transfers the leadership if a quorum of voters is healthy. With fewer, each
// commit would still wait for a degraded voter, and the election would too.
func (g *Group) tickDegradation() {
	state := &g.degradation
	if !g.isLeader() || !g.isDegraded() || g.ticks < state.nextTransferTick && g.ticks != state.deadlineTick {
		return
	}
	isHealthy := func(node topology.NodeID) bool {
		delay, hasAnswered := state.peers[node]
		return hasAnswered && delay <= g.getDelay()/delayRatio
	}
	membership, healthyCount := g.membership(), 0
	for _, id := range membership.Voters {
		if isHealthy(id.Node()) && g.isActive(id) {
			healthyCount++
		}
	}
	if healthyCount < membership.quorumSize() {
		g.handOverToLegacyPeer()
		return
	}
	// If the links are the cause, a voter with a good link is on this replica's side of the fault, and may not know that yet.
	isTarget := func(node topology.NodeID) bool {
		return isHealthy(node) && (g.reachesQuorum() || g.isLinkImpaired(node))
	}
	if g.ticks != state.deadlineTick {
		g.TransferLeadership(isTarget)
		state.nextTransferTick, state.deadlineTick = g.ticks+handoverRetryTicks, g.ticks+leaseTicks
	} else if successor := g.findSuccessor(isTarget, 0); successor != 0 {
		// The successor has not received the last entries. It campaigns without them, as after a crash.
		// Its Match is no condition: that is 0 if no append of this term has arrived.
		request := &pb.Message{Type: pb.MsgTimeoutNow.Enum(), From: new(uint64(g.id())), To: new(uint64(successor)), Term: new(g.state.term)}
		g.effects.Messages = append(g.effects.Messages, g.wrapRaftMessage(request))
	}
}

// shouldReplaceLeader reports whether this follower has an impaired link to its leader, and could lead instead.
func (g *Group) shouldReplaceLeader() bool {
	return g.isLinkImpaired(g.leader.Node()) && g.reachesQuorum() && g.degradation.delay <= DegradedDelay && g.mayCampaign()
}

func (g *Group) tickLeaderLink() {
	if g.ticks%inquiryTicks == 0 && g.shouldReplaceLeader() {
		g.sendInquiries(g.leader)
	}
}

// replaceImpairedLeader campaigns as after a transfer, which overrides the leases, if a quorum has
// impaired or silent links to the leader and would vote for this replica's log.
func (g *Group) replaceImpairedLeader() {
	isSupporter := func(voter ReplicaID) bool {
		report := g.findAnswer(voter, g.leader, linkIsImpaired|suspectIsSilent)
		return voter == g.id() || report != nil && report.Term == g.state.term && !g.state.lastPosition().Less(report.Last)
	}
	if g.shouldReplaceLeader() && g.membership().hasQuorum(isSupporter) {
		g.campaignAtOnce()
	}
}
