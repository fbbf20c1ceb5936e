package consensus

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// Invariant I1 relies on the other voters. A disk that names none may still be older than the
// group's growth, and the replica would then commit a second history. So it stays silent until
// its host confirms, from sources outside the group, that no newer membership exists.

// isSoleVoter reports whether no other replica votes, in the committed or the pending configuration.
func (g *Group) isSoleVoter() bool {
	self := []ReplicaID{g.id()}
	return slices.Equal(g.known.Voters, self) && slices.Equal(g.getPendingMembership().Voters, self)
}

func (g *Group) needsConfirmation() bool {
	recovery := &g.recovery
	return g.config.RequiresSoleVoterConfirmation && recovery.isSilent && !recovery.isForced && !recovery.isConfirmed && g.isSoleVoter()
}

// ConfirmSoleVoter ends the wait of Status.NeedsConfirmation.
func (g *Group) ConfirmSoleVoter() {
	g.drain()
	if g.node != nil && g.needsConfirmation() {
		g.recovery.isConfirmed, g.effects.StatusChanged = true, true
		g.advanceRecovery()
	}
}

// isFromOtherHistory reports whether a message is a request to a sole voter, which no member sends.
func (g *Group) isFromOtherHistory(m *pb.Message) bool {
	switch m.GetType() {
	case pb.MsgApp, pb.MsgHeartbeat, pb.MsgVote, pb.MsgPreVote, pb.MsgTimeoutNow:
		return g.isSoleVoter()
	default:
		return false
	}
}

// isOutgrown reports whether a committed membership with other voters follows a log in which this
// replica is the sole voter. Only a later state of the same disk can have committed it.
func (g *Group) isOutgrown(membership Membership) bool {
	hasOtherVoter := slices.ContainsFunc(membership.Voters, func(id ReplicaID) bool { return id.Node() != g.config.Node })
	return g.node != nil && hasOtherVoter && membership.Version > g.getPendingMembership().Version && g.isSoleVoter()
}
