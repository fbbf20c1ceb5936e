package consensus

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"panedb/internal/topology"
)

// Heartbeats do not wait for the disk, so a leader that cannot store or apply commands is never
// deposed. A degraded leader therefore transfers its leadership, but only if the other voters are
// better off. Followers announce their own degradation in the reject hint of their heartbeat
// responses, which Raft does not use.

const (
	degradedHint = 1
	// handoverRetryTicks is the interval of transfers. Each blocks proposals for up to leaseTicks.
	handoverRetryTicks = 40
)

type degradationState struct {
	isDegraded bool
	// nextTransferTick is the earliest tick of the next transfer.
	nextTransferTick uint64
	// deadlineTick, unless 0, is when the last transfer has failed.
	deadlineTick uint64
	// peers holds, on a leader, whether each follower that has answered is degraded.
	peers map[topology.NodeID]bool
}

// SetDegraded sets whether the replica should lead only if no other voter is fit to.
func (g *Group) SetDegraded(isDegraded bool) {
	if state := &g.degradation; isDegraded != state.isDegraded {
		// If the followers share the cause, they announce it within activeTicks.
		state.isDegraded, state.nextTransferTick = isDegraded, g.ticks+activeTicks
	}
}

// IsPeerDegraded reports whether the follower on node has told this leader that it should not lead.
func (g *Group) IsPeerDegraded(node topology.NodeID) bool { return g.degradation.peers[node] }

func (g *Group) announceDegradation(m *pb.Message) {
	if m.GetType() == pb.MsgHeartbeatResp && (g.degradation.isDegraded || g.election.isIneligible) {
		m.RejectHint = new(uint64(degradedHint))
	}
}

func (g *Group) observeDegradation(m *pb.Message) {
	if m.GetType() == pb.MsgHeartbeatResp && g.isLeader() {
		g.degradation.peers[ReplicaID(m.GetFrom()).Node()] = m.GetRejectHint() == degradedHint
	}
}

// tickDegradation transfers the leadership if a quorum of voters is healthy. With fewer, each
// commit would still wait for a degraded voter, and the election would too.
func (g *Group) tickDegradation() {
	state := &g.degradation
	if !g.isLeader() || !state.isDegraded || g.ticks < state.nextTransferTick && g.ticks != state.deadlineTick {
		return
	}
	isHealthy := func(node topology.NodeID) bool {
		isDegraded, hasAnswered := state.peers[node]
		return hasAnswered && !isDegraded
	}
	membership, healthyCount := g.membership(), 0
	for _, id := range membership.Voters {
		if isHealthy(id.Node()) && g.isActive(id) {
			healthyCount++
		}
	}
	if healthyCount < membership.quorumSize() {
		return
	}
	if g.ticks != state.deadlineTick {
		if g.TransferLeadership(isHealthy) {
			state.nextTransferTick, state.deadlineTick = g.ticks+handoverRetryTicks, g.ticks+leaseTicks
		}
	} else if successor := g.findSuccessor(isHealthy); successor != 0 {
		// The successor has not received the last entries. It campaigns without them, as after a crash.
		request := &pb.Message{Type: pb.MsgTimeoutNow.Enum(), From: new(uint64(g.id())), To: new(uint64(successor)), Term: new(g.state.term)}
		g.effects.Messages = append(g.effects.Messages, g.wrapRaftMessage(request))
	}
}
