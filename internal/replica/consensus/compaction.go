package consensus

import (
	"slices"
	"unsafe"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// maxLogEntries bounds the entries after the checkpoint, and separately those
// kept before it for followers, because each costs memory.
const maxLogEntries = 1 << 15

// PrepareCheckpoint describes the state machine as it is after the last
// FinishApply. It reports false if there is no state machine.
func (g *Group) PrepareCheckpoint() (Checkpoint, bool) {
	index := g.applied
	if g.node == nil || index == 0 {
		return Checkpoint{}, false
	}
	return Checkpoint{Replica: g.id(), Position: g.state.positionAt(index), Membership: g.state.membershipAt(index), Known: g.known}, true
}

// FinishCheckpoint reports that a prepared checkpoint is durable. It must not
// follow a later Install.
func (g *Group) FinishCheckpoint(checkpoint Checkpoint) {
	g.drain()
	if g.node == nil {
		return
	}
	state := g.state
	state.checkpoint = checkpoint
	state.memberships = slices.DeleteFunc(state.memberships, func(m Membership) bool { return m.Version < checkpoint.Membership.Version })
	state.trimPrefix()
}

// Retention says which segments of the write-ahead log a group uses. A segment
// number is 0 if none is used.
type Retention struct {
	// RestartSegment is the oldest segment that a restart or an apply needs.
	RestartSegment uint32
	// FollowerSegment is the oldest that would spare a follower a snapshot.
	FollowerSegment uint32
	// IsCheckpointCurrent is set if nothing was applied since the checkpoint.
	IsCheckpointCurrent bool
	// IsLogLong is set if the log has so many entries that a checkpoint is due.
	IsLogLong bool
}

// GetRetention returns the group's use of the write-ahead log.
func (g *Group) GetRetention() Retention {
	g.drain()
	if g.node == nil {
		return Retention{}
	}
	retention := Retention{
		RestartSegment:      g.state.OldestSegment(),
		IsCheckpointCurrent: g.applied == g.state.checkpoint.Position.Index,
		IsLogLong:           g.applied-g.state.checkpoint.Position.Index > maxLogEntries,
	}
	if len(g.applies) > 0 {
		retention.RestartSegment = min(retention.RestartSegment, g.applies[0].segment)
	}
	if g.isLeader() {
		index := g.state.lastIndex()
		g.node.WithProgress(func(_ uint64, _ raft.ProgressType, progress tracker.Progress) {
			index = min(index, progress.Match)
		})
		retention.FollowerSegment = g.state.findSegment(index + 1)
	} else if len(g.known.Learners) > 0 {
		retention.FollowerSegment = g.state.findSegment(0) // This replica may lead when a demoted one returns.
	}
	return retention
}

// ReleaseSegments forgets the entries in the segments before firstKept, which
// must not exceed RestartSegment.
func (g *Group) ReleaseSegments(firstKept uint32) {
	g.drain()
	index := g.state.base.Index
	for index < g.state.checkpoint.Position.Index && g.state.at(index+1).location.Segment < firstKept {
		index++
	}
	g.state.compact(index)
}

// RewriteLog writes the entries after the checkpoint again, at the head of the
// write-ahead log. It keeps entries that cannot be committed, in a group that
// has no quorum, from holding old segments forever. It does nothing if a
// committed entry follows the checkpoint.
func (g *Group) RewriteLog() {
	g.drain()
	if g.node == nil || len(g.records) > 0 || g.state.commit != g.state.checkpoint.Position.Index {
		return
	}
	position := g.state.checkpoint.Position
	record := g.state.newRecord(position)
	record.Entries = g.state.getEntries(position.Index+1, g.state.lastIndex())
	g.writeRecord(record)
}

// CountMemoryBytes returns the size of the log's index and of its cached payloads.
func (g *Group) CountMemoryBytes() int64 {
	state := g.state
	cacheBytes := state.offsetAt(state.lastIndex()) - state.offsetAt(state.firstCachedIndex()-1)
	return int64(cacheBytes) + int64(cap(state.entries))*int64(unsafe.Sizeof(indexEntry{}))
}
