package consensus

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"panedb/internal/topology"
)

// foundingPosition is the checkpoint position of a new group's empty state.
var foundingPosition = Position{Term: 1, Index: 1}

// Found creates the local replica of a new group, unless the node knows the
// group already or is not among the voters. The replica starts under I1, so a
// repeated call after a loss of the disk's recent state is safe.
func (g *Group) Found(voters []topology.NodeID) {
	membership := Membership{Version: 1, Position: foundingPosition}
	for _, node := range voters {
		membership.Voters = append(membership.Voters, ReplicaID(node))
	}
	if g.install == nil && membership.hasMember(ReplicaID(g.config.Node)) {
		g.observeMembership(membership)
	}
}

func (g *Group) stepControl(message *Message) {
	g.drain()
	known := message.Report.Known
	if message.Kind == KindInvite && g.install == nil {
		g.handleInvite(message)
		return
	}
	if g.install == nil {
		g.observeMembership(known)
	}
	if g.install != nil {
		return
	}
	if message.Kind == KindProbe {
		g.sendControl(KindReport, message.From, message.Sequence)
	}
	if g.node == nil {
		return
	}
	g.commitKnownMembership()
	switch {
	case g.node == nil:
	case message.Kind == KindReport:
		g.handleReport(message)
	case message.Kind == KindAccept:
		g.handleAccept(message)
	case message.Kind == KindRestarted:
		g.handleRestarted(message.From, message.Report.Term)
	case message.Kind == KindInquiry:
		g.handleInquiry(message)
	case message.Kind == KindObservation:
		g.handleObservation(message)
	}
}

// observeMembership processes a configuration that is known to be committed.
// If it is the newest so far, the local replica becomes the one that it names:
// none, or one that this disk has lost, which restarts empty under I1.
func (g *Group) observeMembership(membership Membership) {
	if membership.Version <= g.known.Version {
		return
	}
	isOutgrown := g.isOutgrown(membership)
	g.hasForked = g.hasForked || isOutgrown && !g.recovery.isSilent
	g.known = membership
	g.effects.StatusChanged = true
	id := membership.FindMember(g.config.Node)
	if id == g.id() {
		if isOutgrown {
			// This or an earlier run may have committed other entries at the same terms and indexes.
			g.beginInstall(InstallRepair, Checkpoint{Replica: id, Known: membership})
			g.beginRecovery()
		}
		return
	}
	checkpoint := Checkpoint{Replica: id, Known: membership}
	if membership.Version == 1 {
		checkpoint.Position, checkpoint.Membership = foundingPosition, membership
	}
	g.beginInstall(InstallReplica, checkpoint)
	if id != 0 {
		g.beginRecovery()
	}
}

// commitKnownMembership commits a change in the log that a peer knows to be
// committed. Without it, a replica could wait forever for the vote of a member
// that has seen its own removal commit and is gone.
func (g *Group) commitKnownMembership() {
	if position := g.known.Position; g.leader == 0 && position.Index > g.state.commit && g.state.contains(position) {
		g.stepRaft(&pb.Message{Type: pb.MsgHeartbeat.Enum(), Term: new(g.state.term), Commit: new(position.Index)})
		g.drain()
	}
}

// handleInvite creates a replica that the leader can add as a learner. Its ID
// is drawn here and now, so it has no past to forget and is exempt from I1. It
// becomes a member in the version after the invitation's, or never.
func (g *Group) handleInvite(message *Message) {
	known := message.Report.Known
	switch {
	case known.Version < g.known.Version || known.FindMember(g.config.Node) != 0:
	case known.Version == g.known.Version && g.id() != 0:
		g.sendControl(KindAccept, message.From, 0)
	default:
		g.known = known
		incarnation := 1 + g.config.Random.Uint64N(1<<31)
		g.beginInstall(InstallReplica, Checkpoint{Replica: ReplicaID(incarnation<<32 | uint64(g.config.Node)), Known: known})
	}
}

// beginInstall discards the RawNode and the log. The group ignores all input
// until FinishInstall.
func (g *Group) beginInstall(reason InstallReason, checkpoint Checkpoint) {
	previous := g.state
	g.state = NewState(checkpoint)
	if reason == InstallReplica {
		g.recovery = recoveryState{sequence: g.recovery.sequence}
	} else {
		g.state.term, g.state.vote = previous.term, previous.vote
	}
	for i := range g.records {
		g.records[i] = pendingRecord{isObsolete: true}
	}
	g.node, g.applies, g.applied = nil, nil, 0
	g.setRole(raft.StateFollower, 0)
	g.install = &Install{Reason: reason, Checkpoint: checkpoint}
	g.effects.Install = g.install
}

// FinishInstall reports that the Install is durable and its state machine open.
func (g *Group) FinishInstall() {
	reason := g.install.Reason
	g.install = nil
	if g.id() == 0 {
		return
	}
	g.startRaft()
	if reason == InstallReplica && !g.known.hasMember(g.id()) {
		for _, voter := range g.known.Voters {
			g.sendControl(KindAccept, voter, 0)
		}
	}
}

// Repair discards a corrupt state machine or log, so that the leader sends a
// snapshot. To the protocol that is a restart with a very old disk. It reports
// false, and does nothing, if there is no other voter to repair from.
func (g *Group) Repair() bool {
	g.drain()
	if g.node == nil {
		return true
	}
	if len(g.listSurvivors(g.known.Voters)) == 0 {
		return false
	}
	g.recovery.committed = maxPosition(g.recovery.committed, g.state.positionAt(g.state.commit))
	g.beginInstall(InstallRepair, Checkpoint{Replica: g.id(), Known: g.known})
	g.beginRecovery()
	return true
}

// NeedsSnapshot reports whether RestoreSnapshot would install the checkpoint now.
func (g *Group) NeedsSnapshot(request SnapshotRequest, position Position) bool {
	g.drain()
	isAddressee := g.node != nil && request.To == g.id() && !g.recovery.isSilent && request.Term >= g.state.term && !g.isLeader()
	return isAddressee && position.Index > g.state.commit && !g.state.contains(position)
}

// RestoreSnapshot passes Raft a leader's checkpoint whose files have arrived. It
// reports whether the next Effects install it.
func (g *Group) RestoreSnapshot(request SnapshotRequest, checkpoint Checkpoint) bool {
	if g.NeedsSnapshot(request, checkpoint.Position) {
		g.observeMembership(checkpoint.Known)
	}
	if !g.NeedsSnapshot(request, checkpoint.Position) {
		return false
	}
	if request.Term > g.state.term {
		g.raiseTerm(request.Term)
	}
	checkpoint.Replica, checkpoint.Known = g.id(), g.known
	g.beginInstall(InstallSnapshot, checkpoint)
	return true
}

// IsSnapshotUseful reports whether a requested transfer should continue.
func (g *Group) IsSnapshotUseful(request SnapshotRequest) bool {
	return g.isLeader() && request.Term == g.state.term && g.membership().hasMember(request.To) &&
		g.ticks-g.lastHeard[request.To.Node()] <= snapshotTimeoutTicks
}

// FinishSnapshot reports the end of a transfer that this group requested.
func (g *Group) FinishSnapshot(request SnapshotRequest, isDelivered bool) {
	g.drain()
	if !g.isLeader() || request.Term != g.state.term {
		return
	}
	status := raft.SnapshotFailure
	if isDelivered {
		status = raft.SnapshotFinish
	}
	g.node.ReportSnapshot(uint64(request.To), status)
}
