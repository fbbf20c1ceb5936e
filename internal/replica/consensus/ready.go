package consensus

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// maxDeferredMessages bounds the messages that wait for one record while the
// disk is stalled.
const maxDeferredMessages = 1024

// pendingRecord is a record in the host's queue and what waits for it.
type pendingRecord struct {
	isObsolete bool          // the log has been replaced since
	responses  []*pb.Message // for the local RawNode
	messages   []Message
}

// pendingApply is a batch in the host's queue.
type pendingApply struct {
	response *pb.Message
	// segment is the oldest that the host may read the batch from, even if
	// RewriteLog has moved the entries since.
	segment uint32
}

// drain converts everything that Raft has ready into effects. Afterwards
// g.state, g.role and g.leader agree with Raft.
func (g *Group) drain() {
	for g.node != nil {
		g.sendRead()
		if !g.node.HasReady() {
			break
		}
		g.handleReady(g.node.Ready())
		g.observeMembership(g.state.membershipAt(g.state.commit))
	}
	g.needsEmptyAppends = false
}

func (g *Group) handleReady(ready raft.Ready) {
	needsWrite := len(ready.Entries) > 0
	if hard := ready.HardState; !raft.IsEmptyHardState(hard) {
		if hard.GetTerm() != g.state.term || ReplicaID(hard.GetVote()) != g.state.vote {
			needsWrite, g.effects.StatusChanged = true, true
			if hard.GetVote() != raft.None {
				g.election.voteCount++
				g.resetElectionTimer(leaseTicks)
			}
		}
		// A new commit index waits for the next record, unless it commits a change:
		// after a restart, I1 would wait for a voter that has been removed.
		needsWrite = needsWrite || g.state.membershipAt(hard.GetCommit()).Version != g.state.membershipAt(g.state.commit).Version
		g.state.term, g.state.vote, g.state.commit = hard.GetTerm(), ReplicaID(hard.GetVote()), hard.GetCommit()
	}
	if soft := ready.SoftState; soft != nil {
		g.setRole(soft.RaftState, ReplicaID(soft.Lead))
	}
	for _, m := range ready.Messages {
		switch m.GetType() {
		case pb.MsgStorageAppend:
			if needsWrite {
				g.writeRecord(g.state.appendRaftEntries(m.Entries))
			}
			g.deferResponses(m.Responses)
		case pb.MsgStorageApply:
			first, last := m.Entries[0].GetIndex(), m.Entries[len(m.Entries)-1].GetIndex()
			entries := g.state.getEntries(first, last)
			for i, entry := range entries {
				entries[i].FollowsForcedRecovery = entry.Term >= g.state.positionAt(entry.Index-1).Term+forcedElectionTermStep
			}
			g.effects.Applies = append(g.effects.Applies, entries)
			g.applies = append(g.applies, pendingApply{m.Responses[0], g.state.findSegment(first)})
		case pb.MsgSnap:
			g.effects.Snapshots = append(g.effects.Snapshots, SnapshotRequest{From: g.id(), To: ReplicaID(m.GetTo()), Term: m.GetTerm()})
		default:
			if g.maySend(m) {
				g.effects.Messages = append(g.effects.Messages, g.wrapRaftMessage(m))
			}
		}
	}
	for _, read := range ready.ReadStates {
		g.finishRead(read)
	}
}

// maySend is the filter behind Raft. Messages to ID 0 answer synthetic ones.
func (g *Group) maySend(m *pb.Message) bool {
	if g.recovery.isSilent || m.GetTo() == raft.None {
		return false
	}
	isCommitNotice := m.GetType() == pb.MsgApp && len(m.Entries) == 0 && !g.needsEmptyAppends
	return !isCommitNotice || min(m.GetIndex(), m.GetCommit()) <= g.urgentIndex
}

// withholdCommitIndex leaves it to the next heartbeat to tell a follower that small entries are committed, unless
// they are urgent. The follower then applies several together, with fewer cache misses and thread wake-ups.
func (g *Group) withholdCommitIndex(m *pb.Message) {
	if m.GetType() != pb.MsgApp || len(m.Entries) == 0 || m.GetIndex() < g.state.base.Index || m.GetIndex() > g.state.lastIndex() {
		return
	}
	// The append that passes a multiple of limit has the commit index, which bounds a follower's unapplied entries.
	start, end := g.state.offsetAt(m.GetIndex()), g.state.offsetAt(m.GetIndex())
	for _, entry := range m.Entries {
		end += uint64(len(entry.Data))
	}
	if limit := g.config.BufferBytes / 16; start/limit == end/limit {
		m.Commit = new(min(m.GetCommit(), g.urgentIndex))
	}
}

func (g *Group) wrapRaftMessage(m *pb.Message) Message {
	message := Message{Kind: KindRaft, From: ReplicaID(m.GetFrom()), To: ReplicaID(m.GetTo()), Raft: m}
	g.announceDegradation(m)
	g.withholdCommitIndex(m)
	for _, entry := range m.Entries {
		if isPlaceholder(entry.Data) {
			message.unloaded = append(message.unloaded, g.state.getEntry(entry.GetIndex()))
		}
	}
	return message
}

func (g *Group) writeRecord(record Record) {
	g.records = append(g.records, pendingRecord{})
	g.effects.Records = append(g.effects.Records, record)
}

// deferResponses delivers Raft's responses once all records so far are durable.
// A pre-vote promises nothing, so it does not wait.
func (g *Group) deferResponses(responses []*pb.Message) {
	for _, m := range responses {
		isLocal, isDue := ReplicaID(m.GetTo()) == g.id(), len(g.records) == 0 || m.GetType() == pb.MsgPreVoteResp
		switch {
		case !isLocal && !g.maySend(m):
		case !isLocal && isDue:
			g.effects.Messages = append(g.effects.Messages, g.wrapRaftMessage(m))
		case !isLocal:
			g.sendWhenDurable(g.wrapRaftMessage(m))
		case isDue:
			g.stepRaft(m)
		default:
			last := &g.records[len(g.records)-1]
			last.responses = append(last.responses, m)
		}
	}
}

func (g *Group) sendWhenDurable(message Message) {
	if len(g.records) == 0 {
		g.effects.Messages = append(g.effects.Messages, message)
	} else if last := &g.records[len(g.records)-1]; len(last.messages) < maxDeferredMessages {
		last.messages = append(last.messages, message)
	}
}

// FinishRecord reports that the oldest unanswered record is durable. entries
// are its entries, with their locations.
func (g *Group) FinishRecord(entries []Entry) {
	record := g.records[0]
	g.records[0] = pendingRecord{}
	g.records = g.records[1:]
	if !record.isObsolete {
		for _, entry := range entries {
			if entry.Index > g.state.base.Index && g.state.contains(entry.Position) {
				g.state.at(entry.Index).location = entry.Location
			}
		}
		g.state.trimCache(0, g.config.BufferBytes)
	}
	for _, response := range record.responses {
		g.stepRaft(response)
	}
	g.effects.Messages = append(g.effects.Messages, record.messages...)
}

// FinishApply reports that the oldest unanswered batch is applied. Batches
// from before an Install are not answered.
func (g *Group) FinishApply() {
	g.drain()
	if g.node == nil {
		return
	}
	response := g.applies[0].response
	g.applies[0] = pendingApply{}
	g.applies = g.applies[1:]
	wasCaughtUp, before := g.isCaughtUp(), g.membership()
	for _, entry := range response.Entries {
		if entry.GetType() == pb.EntryConfChange {
			g.applyMembership(g.state.membershipAt(entry.GetIndex()-1), g.state.membershipAt(entry.GetIndex()))
		}
		g.applied = entry.GetIndex()
	}
	g.stepRaft(response)
	g.drain()
	if g.node == nil {
		return
	}
	g.trimCache()
	if wasCaughtUp != g.isCaughtUp() {
		g.effects.StatusChanged = true
	}
	if before.Version != g.membership().Version {
		g.reconcile()
	}
}

// trimCache drops the payloads that are applied and sent to every follower
// that keeps up.
func (g *Group) trimCache() {
	index := g.applied
	if g.isLeader() && len(g.state.cache) > 1 {
		g.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			if progress.State == tracker.StateReplicate && g.isActive(ReplicaID(id)) {
				index = min(index, progress.Next-1)
			}
		})
	}
	g.state.trimCache(index, g.config.BufferBytes)
}
