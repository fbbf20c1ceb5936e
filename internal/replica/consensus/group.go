package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"panedb/internal/topology"
)

// Limits of one group.
const (
	maxMessageBytes     = 1 << 20
	maxInflightMessages = 256
	// MaxBufferBytes is the default and the largest useful Config.BufferBytes.
	MaxBufferBytes = 4 << 20
	// A follower with more committed but unapplied bytes accepts no entries.
	maxUnappliedBytes = 64 << 20
)

// The errors of Propose. After either, the entry was not appended.
var (
	ErrNotLeader = errors.New("the replica is not the leader")
	ErrBusy      = errors.New("a leadership transfer or membership change is in progress")
)

// Config configures a Group.
type Config struct {
	Node   topology.NodeID
	Random *rand.Rand
	Logger *slog.Logger
	// BufferBytes bounds the cached entries, and separately those in flight to each follower.
	// A quarter of it bounds those being applied.
	BufferBytes uint64
	// RequiresSoleVoterConfirmation makes a starting sole voter wait for ConfirmSoleVoter.
	RequiresSoleVoterConfirmation bool
}

// Group is one node's part in a Raft group. The node need not hold a replica.
// A Group is not safe for concurrent use.
type Group struct {
	config Config
	state  *State
	// known is the newest configuration that is known to be committed, from any
	// source. It may be ahead of the log.
	known   Membership
	effects Effects
	ticks   uint64

	// node is nil if there is no replica, and during an install.
	node *raft.RawNode
	// install is the Install in progress.
	install *Install
	// records and applies mirror the host's queues.
	records []pendingRecord
	applies []pendingApply
	applied uint64

	role   raft.StateType
	leader ReplicaID
	// lastHeard is the tick of the last Raft message from each node.
	lastHeard map[topology.NodeID]uint64
	// membershipTick is the tick at which the last membership change was applied.
	membershipTick uint64

	election    electionState
	degradation degradationState
	recovery    recoveryState
	reads       readState
	// desired is the target of reconciliation while this replica leads.
	desired []topology.NodeID
	// sources lists the members that stay until all of desired are voters.
	sources []topology.NodeID
	// hasForked is Status.HasForked.
	hasForked bool
	// followers is empty unless this replica leads.
	followers map[ReplicaID]followerProgress
	// suspects and impairedPeers belong to observation.go.
	suspects      []*suspect
	impairedPeers []topology.NodeID
	legacyPeers   []topology.NodeID
	// replicaCount and ackedIndexes, which is empty unless this replica leads, belong to copies.go.
	replicaCount int
	ackedIndexes map[ReplicaID]uint64
	// withheldAck is the last acknowledgement that isPrematureAck held back.
	withheldAck *pb.Message

	// Followers learn at once that entries up to urgentIndex are committed.
	// Otherwise the next append or heartbeat tells them.
	urgentIndex uint64
	// needsEmptyAppends is set if Raft may have a reason other than a new commit
	// index to send an append without entries.
	needsEmptyAppends bool
}

// NewGroup restarts a group from what was on disk.
func NewGroup(config Config, state *State) *Group {
	state.finishReplay()
	g := &Group{config: config, state: state, known: state.checkpoint.Known, lastHeard: map[topology.NodeID]uint64{}, followers: map[ReplicaID]followerProgress{}}
	g.ackedIndexes, g.degradation.peers = map[ReplicaID]uint64{}, map[topology.NodeID]uint64{}
	g.config.BufferBytes = cmp.Or(config.BufferBytes, MaxBufferBytes)
	g.reads.nonce = config.Random.Uint64()
	g.recovery.sequence = config.Random.Uint64() >> 1
	if g.id() != 0 {
		g.beginRecovery()
		g.startRaft()
	}
	return g
}

func (g *Group) id() ReplicaID { return g.state.checkpoint.Replica }

func (g *Group) isLeader() bool { return g.role == raft.StateLeader }

// membership returns the configuration that Raft uses: the last applied one.
func (g *Group) membership() Membership { return g.state.membershipAt(g.applied) }

func (g *Group) startRaft() {
	state := g.state
	if term := state.lastPosition().Term; state.term < term {
		state.term, state.vote = term, 0
	}
	g.applied = state.checkpoint.Position.Index
	node, err := raft.NewRawNode(&raft.Config{
		ID:                        uint64(g.id()),
		ElectionTick:              leaseTicks,
		HeartbeatTick:             heartbeatTicks,
		Storage:                   state,
		Applied:                   g.applied,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             min(maxMessageBytes, g.config.BufferBytes),
		MaxCommittedSizePerReady:  g.config.BufferBytes / 4,
		MaxInflightMsgs:           maxInflightMessages,
		MaxInflightBytes:          g.config.BufferBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		// canChangeMembership orders the changes. Raft cannot tell from newConfChange that one ends a joint configuration.
		DisableConfChangeValidation: true,
		StepDownOnRemoval:           true,
		Logger:                      raftLogger{g.config.Logger},
	})
	if err != nil {
		panic(fmt.Sprintf("start Raft replica %x: %v", g.id(), err))
	}
	g.node = node
	g.setRole(raft.StateFollower, 0)
	g.reads.catchUpTicket, g.reads.catchUpIndex = g.RequestRead(), 0
	g.drain()
	g.advanceRecovery()
}

// Step processes a message from another node.
func (g *Group) Step(message *Message) {
	switch {
	case g.install != nil:
	case message.Kind != KindRaft:
		g.stepControl(message)
	case g.node == nil || message.To != g.id(), g.recovery.isSilent && !g.known.hasMember(message.From), g.isFromOtherHistory(message.Raft):
		// The reply names the replica that belongs here and its peers. Those on an old disk may all be gone.
		if message.Raft.GetType() == pb.MsgHeartbeat {
			g.sendControl(KindProbe, message.From, 0)
		}
	case g.admitRaftMessage(message.Raft):
		g.lastHeard[message.From.Node()] = g.ticks
		g.observeDegradation(message.Raft)
		g.stepRaft(message.Raft)
	}
}

// admitRaftMessage is the filter in front of Raft.
func (g *Group) admitRaftMessage(m *pb.Message) bool {
	if g.recovery.isSilent {
		return false
	}
	switch m.GetType() {
	case pb.MsgApp, pb.MsgHeartbeat:
		if m.GetTerm() >= g.state.term {
			g.election.elapsedTicks = 0
		}
		return len(m.Entries) == 0 || g.CountUnappliedBytes() < maxUnappliedBytes
	case pb.MsgVote, pb.MsgPreVote:
		return !Position{Term: m.GetLogTerm(), Index: m.GetIndex()}.Less(g.getVoteFloor())
	case pb.MsgTimeoutNow:
		g.drain()
		return g.mayCampaign()
	case pb.MsgReadIndex:
		g.drain()
		return g.hasCommittedInTerm()
	case pb.MsgVoteResp:
		if m.GetReject() && m.GetTerm() == g.state.term && g.role == raft.StateCandidate {
			g.resetElectionTimer(retryTicks) // a split vote must not cost a second full timeout
		}
		return true
	case pb.MsgAppResp:
		// An index of 0 answers a message of an earlier term, and only announces the sender's term.
		// Raft would take it for an empty log, and send a snapshot.
		return m.GetIndex() > 0 || m.GetReject() || m.GetTerm() > g.state.term
	case pb.MsgHeartbeatResp, pb.MsgPreVoteResp, pb.MsgReadIndexResp:
		return true
	default:
		return false
	}
}

func (g *Group) stepRaft(m *pb.Message) {
	if m.GetType() == pb.MsgHeartbeatResp || m.GetReject() {
		g.needsEmptyAppends = true
	}
	if m.GetType() == pb.MsgAppResp {
		g.receiveAck(m)
	} else {
		_ = g.node.Step(m) // It fails only for a response from a replica that is no longer a member.
	}
}

func (g *Group) stepAck(m *pb.Message) {
	if g.isPrematureAck(m) {
		g.withheldAck = m
		return
	}
	_ = g.node.Step(m) // See stepRaft.
	if withheld := g.withheldAck; withheld != nil {
		g.withheldAck = nil
		g.stepAck(withheld)
	}
}

// Tick advances time by one unit.
func (g *Group) Tick() {
	g.drain()
	if g.node == nil {
		return
	}
	g.ticks++
	g.tickReads()
	g.tickSuspects()
	if g.isLeader() {
		if pending := g.getPendingMembership(); len(pending.Voters)+len(pending.Learners) == 1 && pending.Position.Index <= g.applied && len(g.desired) == 0 {
			return // The only member has no peer to send heartbeats to.
		}
		g.node.Tick()
		g.drain()
		g.tickFollowers()
		g.tickDegradation()
		g.reconcile()
		// WaitingFor changes with time.
		g.effects.StatusChanged = g.effects.StatusChanged || g.withheldAck != nil || g.isLeader() && g.exceedsVoterQuorum()
		return
	}
	g.tickRecovery()
	g.tickLeaderLink()
	g.tickElection()
}

// Propose appends a copy of data to the log. The entry is applied if and only
// if an entry with the returned position appears in Effects.Applies.
func (g *Group) Propose(data []byte) (Position, error) {
	g.drain()
	if !g.isLeader() {
		return Position{}, ErrNotLeader
	}
	// See I1 in recovery.go for why a command must not follow an uncommitted change.
	if g.state.membershipAt(g.state.lastIndex()).Position.Index > g.state.commit || g.node.Propose(data) != nil {
		return Position{}, ErrBusy
	}
	position := Position{Term: g.state.term, Index: g.state.lastIndex() + 1}
	g.drain()
	return position, nil
}

// MarkUrgent has followers told at once when the entries so far are committed.
func (g *Group) MarkUrgent() { g.urgentIndex = g.state.lastIndex() }

// TakeEffects moves the pending effects to effects, whose slices it reuses.
func (g *Group) TakeEffects(effects *Effects) {
	g.drain()
	clear(effects.Messages)
	clear(effects.Records)
	clear(effects.Applies)
	*effects, g.effects = g.effects, Effects{
		Messages: effects.Messages[:0],
		Records:  effects.Records[:0],
		Applies:  effects.Applies[:0],
		Reads:    effects.Reads[:0],
	}
}

// Status describes a Group.
type Status struct {
	// HasReplica is false if the node holds no member of the group.
	HasReplica bool
	IsLeader   bool
	Leader     topology.NodeID
	Term       uint64
	Membership Membership
	CaughtUp   bool
	Recovering bool
	// NeedsConfirmation is set while the replica waits for ConfirmSoleVoter.
	NeedsConfirmation bool
	// HasForked is set once a replica that was active as a sole voter has learned that the group had grown.
	HasForked bool
	// IsDamaged is set if committed entries may be lost and no peer has them.
	IsDamaged  bool
	WaitingFor []topology.NodeID
	// Stalled lists, on the leader, the voters that have long been silent or behind without progress.
	Stalled []topology.NodeID
}

// GetStatus describes the group as of the last TakeEffects.
func (g *Group) GetStatus() Status {
	status := Status{
		HasReplica: g.id() != 0 && (g.known.hasMember(g.id()) || g.leader != 0),
		IsLeader:   g.isLeader(),
		Leader:     g.leader.Node(),
		Term:       g.state.term,
		Membership: g.known,
		CaughtUp:   g.node != nil && g.isCaughtUp(),
		Recovering: g.recovery.isSilent,
		HasForked:  g.hasForked,
	}
	if g.node != nil {
		status.WaitingFor, status.Stalled = g.listAwaitedNodes(), ListNodes(g.listStalledVoters())
		status.NeedsConfirmation = g.needsConfirmation()
		status.IsDamaged = g.state.isDamaged && g.recovery.isSilent && len(status.WaitingFor) == 0
	}
	return status
}

// CountUnappliedBytes returns the size of the entries that are committed and not yet applied.
func (g *Group) CountUnappliedBytes() uint64 {
	if g.node == nil {
		return 0
	}
	return g.state.offsetAt(g.state.commit) - g.state.offsetAt(g.applied)
}

// GetIndexes returns the commit index and the applied index.
func (g *Group) GetIndexes() (commit, applied uint64) { return g.state.commit, g.applied }
