package consensus

import (
	"maps"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"panedb/internal/topology"
)

// Invariant I1. A restarted replica cannot prove that its disk is current: it
// may have forgotten votes and acknowledged entries. Therefore:
//
//  1. It exchanges no Raft message until every other voter has reported its term
//     and last entry. The voters are those of the newest committed configuration
//     that any report names, and of every uncommitted one that follows it.
//  2. It then moves to the highest reported term plus one, which voids its
//     forgotten votes and the leader's record of its log.
//  3. From then on it neither campaigns with, nor votes for, a log that is behind
//     the newest entry that a voter of the committed configuration reported.
//
// A voter of an uncommitted configuration only adds its term and what it knows
// to be committed. That suffices because a leader appends no command after a
// change until the change is committed: whoever acknowledged a command under the
// new configuration has stored that it is committed, and reports so.
//
// The replica keeps ticking and applying committed entries throughout.

const (
	// probeTicks is the interval of probes while no leader is known.
	probeTicks = 3
	// forcedVersionStep and forcedTermStep put a forced configuration ahead of
	// anything that the lost nodes did without the survivors' knowledge.
	forcedVersionStep = 1 << 20
	forcedTermStep    = 1 << 20
	// forcedElectionTermStep marks in the log a forced recovery that keeps its configuration.
	forcedElectionTermStep = forcedTermStep / 16
)

type recoveryState struct {
	// isSilent is set during step 1.
	isSilent bool
	// sequence numbers the probes. It starts at a random value, so that a report
	// requested before a restart is not mistaken for a current one.
	sequence, firstSequence uint64
	// reports is nil once the log has reached every reported entry. Until then
	// newer reports replace older ones, since an uncommitted entry can vanish.
	reports map[topology.NodeID]sequencedReport
	// committed is an entry that was committed in a log that has been discarded.
	committed Position
	// isConfirmed is set by ConfirmSoleVoter.
	isConfirmed bool
	// The rest holds the operator's ForceRecover until a leader is known.
	lostNodes, survivingNodes []topology.NodeID
	isForced                  bool
}

type sequencedReport struct {
	*Report
	sequence uint64
}

func (g *Group) beginRecovery() {
	recovery := &g.recovery
	recovery.isSilent = true
	recovery.firstSequence = recovery.sequence + 1
	recovery.reports = map[topology.NodeID]sequencedReport{}
	g.effects.StatusChanged = true
}

// ForceRecover makes the replica recover without the lost nodes. If the rest
// cannot elect a leader, the one with the newest log becomes the only voter. It
// does nothing while the replica knows a leader that needs none of them.
//
// All surviving nodes must report, members or not. Otherwise a replica that was
// removed long ago, and whose former peers are lost, would start a second group.
func (g *Group) ForceRecover(lostNodes, survivingNodes []topology.NodeID) {
	g.drain()
	if g.node == nil {
		return
	}
	hasQuorum := g.hasQuorumWithout(g.known, lostNodes) && g.hasQuorumWithout(g.getPendingMembership(), lostNodes)
	if g.leader != 0 && !slices.Contains(lostNodes, g.leader.Node()) && hasQuorum {
		return
	}
	g.raiseTerm(g.state.term + 1)
	g.recovery.lostNodes, g.recovery.survivingNodes, g.recovery.isForced = slices.Clone(lostNodes), slices.Clone(survivingNodes), true
	g.beginRecovery()
	g.advanceRecovery()
}

// getPendingMembership returns the newest configuration, committed or not.
func (g *Group) getPendingMembership() Membership {
	if last := g.state.membershipAt(g.state.lastIndex()); last.Version > g.known.Version {
		return last
	}
	return g.known
}

func (g *Group) newReport() *Report {
	return &Report{
		Term:      g.state.term,
		Last:      g.state.lastPosition(),
		Committed: maxPosition(g.recovery.committed, g.known.Position),
		Known:     g.known,
		Pending:   g.getPendingMembership(),
	}
}

func (g *Group) newControl(kind MessageKind, to ReplicaID, sequence uint64) Message {
	return Message{Kind: kind, From: max(g.id(), ReplicaID(g.config.Node)), To: to, Sequence: sequence, Report: g.newReport()}
}

// sendControl sends a message with the local Report once that is durable.
func (g *Group) sendControl(kind MessageKind, to ReplicaID, sequence uint64) {
	g.sendWhenDurable(g.newControl(kind, to, sequence))
}

// listReporters returns the other nodes whose reports I1 requires, sorted.
func (g *Group) listReporters() []topology.NodeID {
	replicas := slices.Clone(g.known.Voters)
	if g.recovery.isForced {
		replicas = g.known.Members()
		for _, node := range g.recovery.survivingNodes {
			replicas = append(replicas, ReplicaID(node))
		}
	}
	addPending := func(pending Membership) {
		if pending.Version > g.known.Version {
			replicas = append(replicas, pending.Voters...)
		}
	}
	addPending(g.getPendingMembership())
	for _, report := range g.recovery.reports {
		addPending(report.Pending)
	}
	return slices.DeleteFunc(ListNodes(replicas), func(node topology.NodeID) bool {
		return node == g.config.Node || slices.Contains(g.recovery.lostNodes, node)
	})
}

func (g *Group) listMissingReporters() []topology.NodeID {
	return slices.DeleteFunc(g.listReporters(), func(node topology.NodeID) bool {
		return g.recovery.reports[node].Report != nil
	})
}

func (g *Group) sendProbes(nodes []topology.NodeID) {
	g.recovery.sequence++
	for _, node := range nodes {
		g.sendControl(KindProbe, ReplicaID(node), g.recovery.sequence)
	}
}

// tickRecovery probes while no leader is known. Beyond I1, that is how a replica
// learns that it was removed, or that a change in its log is committed.
func (g *Group) tickRecovery() {
	recovery := &g.recovery
	if recovery.reports != nil && !recovery.isSilent && !recovery.isForced && !g.state.lastPosition().Less(g.getVoteFloor()) {
		recovery.reports = nil // Raft's own check of a candidate's log now suffices
	}
	if g.leader == 0 && g.ticks%probeTicks == 0 {
		// Learners and former voters are asked too: they may know a newer configuration.
		nodes := slices.Concat(g.listReporters(), ListNodes(slices.Concat(g.known.Members(), g.membership().Members())))
		slices.Sort(nodes)
		g.sendProbes(slices.DeleteFunc(slices.Compact(nodes), func(node topology.NodeID) bool { return node == g.config.Node }))
	}
}

// ProbeMembership asks nodes for the newest committed membership that they know. A replica that
// missed its removal learns of it that way even if none of its former peers can tell it.
func (g *Group) ProbeMembership(nodes []topology.NodeID) {
	g.drain()
	if g.node != nil {
		g.sendProbes(nodes)
	}
}

func (g *Group) handleReport(message *Message) {
	recovery, node := &g.recovery, message.From.Node()
	if !g.isLeader() { // A leader counts only on members that take part in Raft.
		g.lastHeard[node] = g.ticks
	}
	if s := g.findSuspect(node); s != nil {
		s.heardTick, s.hasAnswered = g.ticks, true
	}
	isCurrent := message.Sequence >= recovery.firstSequence && message.Sequence <= recovery.sequence
	if recovery.reports == nil || !isCurrent || message.Sequence < recovery.reports[node].sequence || slices.Contains(recovery.lostNodes, node) {
		return
	}
	recovery.reports[node] = sequencedReport{Report: message.Report, sequence: message.Sequence}
	g.advanceRecovery()
}

// advanceRecovery ends the silence if all reports have arrived.
func (g *Group) advanceRecovery() {
	recovery := &g.recovery
	if g.node == nil || !recovery.isSilent {
		return
	}
	if missing := g.listMissingReporters(); len(missing) > 0 {
		if recovery.sequence < recovery.firstSequence {
			g.sendProbes(missing)
		}
		return
	}
	if g.state.isDamaged && (len(recovery.reports) == 0 || g.isSoleVoter()) && !recovery.isForced {
		return // no other voter can restore the lost entries; a learner or a former voter need not have them
	}
	if g.needsConfirmation() {
		return
	}
	term := g.state.term
	for _, report := range recovery.reports {
		term = max(term, report.Term)
	}
	switch {
	case recovery.isForced && g.mustDropLearners():
		g.forceMembership(term+forcedTermStep, nil)
	case recovery.isForced && g.needsForcedMembership():
		g.forceMembership(term+forcedTermStep, g.listSurvivors(g.known.Members()))
	case recovery.isForced:
		g.raiseTerm(term + forcedElectionTermStep)
	default:
		g.raiseTerm(term + 1)
	}
	recovery.isSilent, g.state.isDamaged = false, false
	g.resetElectionTimer(leaseTicks)
	for _, node := range g.listReporters() {
		g.sendControl(KindRestarted, ReplicaID(node), 0)
	}
	if g.known.Voters[0] == g.id() {
		g.election.eagerTicks = leaseTicks
		g.campaign()
	}
}

// getVoteFloor returns the position that a candidate's log must have reached.
func (g *Group) getVoteFloor() Position {
	floor := maxPosition(g.recovery.committed, g.known.Position)
	for node, report := range g.recovery.reports {
		floor = maxPosition(floor, report.Committed)
		// A log that cannot stand for election may end in an entry that no voter has.
		if g.known.isVoter(g.known.FindMember(node)) {
			floor = maxPosition(floor, report.Last)
		}
	}
	return floor
}

// needsForcedMembership reports whether the survivors cannot elect a leader by
// themselves, and this replica has the newest of their logs.
func (g *Group) needsForcedMembership() bool {
	local := g.newReport()
	newestVoter := &Report{Pending: g.known}
	if g.known.isVoter(g.id()) {
		newestVoter = local
	}
	for _, id := range g.listSurvivors(g.known.Members()) {
		other := g.recovery.reports[id.Node()].Report
		if local.Last.Less(other.Last) || local.Last == other.Last && id.Node() < g.config.Node {
			return false
		}
		if g.known.isVoter(id) && newestVoter.Last.Less(other.Last) {
			newestVoter = other
		}
	}
	lostNodes := g.recovery.lostNodes
	hasQuorum := g.hasQuorumWithout(g.known, lostNodes) && g.hasQuorumWithout(newestVoter.Pending, lostNodes)
	return local.Last.Index > 0 && (!hasQuorum || newestVoter.Last.Less(g.getVoteFloor()))
}

// mustDropLearners reports whether the only voter continues without the end of its own log. Its
// learners may have applied the lost entries, so they must be copied again.
func (g *Group) mustDropLearners() bool {
	return g.state.isDamaged && g.isSoleVoter() && len(g.recovery.lostNodes) == 0 && len(g.known.Learners) > 0 && g.state.lastIndex() > 0
}

// listSurvivors returns the replicas that are neither local nor lost.
func (g *Group) listSurvivors(replicas []ReplicaID) []ReplicaID {
	return slices.DeleteFunc(slices.Clone(replicas), func(id ReplicaID) bool {
		return id.Node() == g.config.Node || slices.Contains(g.recovery.lostNodes, id.Node())
	})
}

// forceMembership commits the whole local log, followed by a configuration in
// which this replica is the only voter, as if a leader of term had sent it.
func (g *Group) forceMembership(term uint64, learners []ReplicaID) {
	last := g.state.lastPosition()
	membership := Membership{
		Version:  g.known.Version + forcedVersionStep,
		Voters:   []ReplicaID{g.id()},
		Learners: learners,
	}
	g.config.Logger.Warn("Forcing a new membership", "lost_nodes", g.recovery.lostNodes, "last_index", last.Index)
	data, _ := proto.Marshal(newConfChange(membership)) // cannot fail
	g.stepRaft(&pb.Message{
		Type: pb.MsgApp.Enum(), Term: new(term), LogTerm: new(last.Term), Index: new(last.Index), Commit: new(last.Index + 1),
		Entries: []*pb.Entry{newRaftEntry(Position{Term: term, Index: last.Index + 1}, pb.EntryConfChange, data)},
	})
	g.drain()
}

// listAwaitedNodes returns the nodes that keep the replica from making progress.
func (g *Group) listAwaitedNodes() []topology.NodeID {
	if g.recovery.isSilent {
		return g.listMissingReporters()
	}
	if g.withheldAck != nil {
		return ListNodes(slices.DeleteFunc(slices.Clone(g.getPendingMembership().Voters), g.isActive))
	}
	if g.isLeader() {
		return g.listMissingCopies()
	}
	if g.leader != 0 {
		return nil
	}
	var nodes []topology.NodeID
	for _, node := range slices.Sorted(maps.Keys(g.recovery.reports)) {
		if g.known.isVoter(g.known.FindMember(node)) && g.state.lastPosition().Less(g.recovery.reports[node].Last) {
			nodes = append(nodes, node)
		}
	}
	if len(nodes) > 0 {
		return nodes
	}
	return ListNodes(slices.DeleteFunc(slices.Clone(g.known.Voters), g.isActive))
}
