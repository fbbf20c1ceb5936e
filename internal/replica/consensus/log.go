package consensus

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// placeholder stands in for payloads that are only on disk. Raft uses a payload
// for nothing but its length, so it never waits for a read; the host loads the
// bytes on the way to the network or the state machine. The array is never
// written or read, and so occupies no memory.
var placeholder [MaxEntryBytes]byte

func isPlaceholder(data []byte) bool { return len(data) > 0 && &data[0] == &placeholder[0] }

// entryOverheadBytes is what an entry adds to a message beyond its payload.
const entryOverheadBytes = 16

// indexEntry is the pointer-free part of an entry that stays in memory.
type indexEntry struct {
	term uint64
	// endOffset is the total size of the payloads up to and including this one.
	endOffset    uint64
	location     Location
	isMembership bool
}

// State is what one replica keeps on disk: a checkpoint, a log, a term and a
// vote. It includes the writes in progress. It implements raft.Storage.
type State struct {
	checkpoint   Checkpoint
	term, commit uint64
	vote         ReplicaID

	// entries[0] follows base, which is at or before checkpoint.Position.
	base       Position
	baseOffset uint64
	entries    []indexEntry
	// cache is a suffix of the log. It holds every entry that has no location.
	cache []*pb.Entry
	// memberships[0] is checkpoint.Membership; the rest are the later changes.
	memberships []Membership

	// isDamaged is set if the end of the log is known or suspected to be lost.
	isDamaged bool
	// prefix holds, until finishReplay, the last contiguous run of replayed entries up to the checkpoint.
	prefix *State
}

// NewState returns the state at a checkpoint. Replay adds the log to it.
func NewState(checkpoint Checkpoint) *State {
	return &State{
		checkpoint:  checkpoint,
		base:        checkpoint.Position,
		commit:      checkpoint.Position.Index,
		memberships: []Membership{checkpoint.Membership},
	}
}

// Replay adds the next record of the write-ahead log. It keeps no payload, and
// reads only those of membership entries. A record that does not continue the
// log is skipped, so any subset of the records yields a prefix of a valid log.
func (s *State) Replay(record *Record) error {
	if record.Replica != s.checkpoint.Replica {
		return nil
	}
	s.term, s.vote = record.Term, record.Vote
	if record.Previous.Index == 0 || s.base.Index == 0 {
		return nil
	}
	previous, entries := record.Previous, record.Entries
	if previous.Index < s.base.Index {
		s.replayPrefix(record)
		skipCount := s.base.Index - previous.Index
		if skipCount > uint64(len(entries)) || entries[skipCount-1].Position != s.base {
			entries = nil // the checkpoint supersedes this log
		} else {
			entries = entries[skipCount:]
		}
		previous = s.base
	}
	s.isDamaged = !s.contains(previous)
	if s.isDamaged {
		return nil
	}
	s.truncateAfter(previous.Index)
	for _, entry := range entries {
		if err := s.appendEntry(entry); err != nil {
			return err
		}
	}
	s.commit = min(max(record.Commit, s.base.Index), s.lastIndex())
	return nil
}

func (s *State) replayPrefix(record *Record) {
	if s.prefix == nil || !s.prefix.contains(record.Previous) {
		s.prefix = &State{base: record.Previous}
	}
	s.prefix.truncateAfter(record.Previous.Index)
	for _, entry := range record.Entries {
		if entry.Index <= s.base.Index {
			s.prefix.indexEntry(entry)
		}
	}
}

// finishReplay extends the log backwards by the entries that lead to the checkpoint. They spare a
// follower that is behind a snapshot of the whole state machine.
func (s *State) finishReplay() {
	prefix := s.prefix
	s.prefix = nil
	if prefix == nil || prefix.lastPosition() != s.base {
		return
	}
	for i := range s.entries {
		s.entries[i].endOffset += prefix.offsetAt(s.base.Index)
	}
	s.base, s.entries = prefix.base, slices.Concat(prefix.entries, s.entries)
	s.trimPrefix()
}

// trimPrefix keeps at most maxLogEntries before the checkpoint.
func (s *State) trimPrefix() {
	index := s.checkpoint.Position.Index
	s.compact(index - min(index, maxLogEntries))
}

// MarkDamaged notes, between two calls of Replay, that records may be missing.
func (s *State) MarkDamaged() { s.isDamaged = true }

// OldestSegment returns the first segment that a restart needs, or 0 for none.
func (s *State) OldestSegment() uint32 { return s.findSegment(s.checkpoint.Position.Index + 1) }

func (s *State) findSegment(index uint64) uint32 {
	index = max(index, s.base.Index+1)
	if index > s.lastIndex() {
		return 0
	}
	return s.at(index).location.Segment
}

func (s *State) at(index uint64) *indexEntry { return &s.entries[index-s.base.Index-1] }

func (s *State) lastIndex() uint64 { return s.base.Index + uint64(len(s.entries)) }

func (s *State) lastPosition() Position { return s.positionAt(s.lastIndex()) }

func (s *State) positionAt(index uint64) Position {
	if index == s.base.Index {
		return s.base
	}
	return Position{Term: s.at(index).term, Index: index}
}

func (s *State) offsetAt(index uint64) uint64 {
	if index == s.base.Index {
		return s.baseOffset
	}
	return s.at(index).endOffset
}

func (s *State) contains(position Position) bool {
	return position.Index >= s.base.Index && position.Index <= s.lastIndex() && s.positionAt(position.Index) == position
}

// membershipAt returns the configuration at an index from the checkpoint on.
func (s *State) membershipAt(index uint64) Membership {
	i := len(s.memberships) - 1
	for i > 0 && s.memberships[i].Position.Index > index {
		i--
	}
	return s.memberships[i]
}

func (s *State) firstCachedIndex() uint64 { return s.lastIndex() + 1 - uint64(len(s.cache)) }

// getEntry returns an entry, with its payload if that is in memory.
func (s *State) getEntry(index uint64) Entry {
	stored := s.at(index)
	entry := Entry{
		Position:     Position{Term: stored.term, Index: index},
		IsMembership: stored.isMembership,
		Size:         uint32(stored.endOffset - s.offsetAt(index-1)),
		Location:     stored.location,
	}
	if first := s.firstCachedIndex(); index >= first {
		entry.Data = s.cache[index-first].Data
	}
	return entry
}

// getEntries returns the entries with indexes from first to last, inclusive.
func (s *State) getEntries(first, last uint64) []Entry {
	entries := make([]Entry, 0, last+1-first)
	for index := first; index <= last; index++ {
		entries = append(entries, s.getEntry(index))
	}
	return entries
}

func (s *State) truncateAfter(index uint64) {
	if removedCount := int(s.lastIndex() - index); removedCount > 0 {
		s.cache = slices.Clone(s.cache[:max(0, len(s.cache)-removedCount)])
		s.entries = s.entries[:index-s.base.Index]
	}
	for last := len(s.memberships) - 1; last > 0 && s.memberships[last].Position.Index > index; last-- {
		s.memberships = s.memberships[:last]
	}
}

func (s *State) appendEntry(entry Entry) error {
	if entry.IsMembership {
		membership, err := parseMembershipEntry(entry.Position, entry.Data)
		if err != nil {
			return err
		}
		s.memberships = append(s.memberships, membership)
	}
	s.indexEntry(entry)
	return nil
}

func (s *State) indexEntry(entry Entry) {
	s.entries = append(s.entries, indexEntry{
		term:         entry.Term,
		endOffset:    s.offsetAt(s.lastIndex()) + uint64(entry.Size),
		location:     entry.Location,
		isMembership: entry.IsMembership,
	})
}

// appendRaftEntries replaces the end of the log and returns the record to write.
func (s *State) appendRaftEntries(raftEntries []*pb.Entry) Record {
	if len(raftEntries) > 0 {
		s.truncateAfter(raftEntries[0].GetIndex() - 1)
	}
	record := s.newRecord(s.lastPosition())
	for _, raftEntry := range raftEntries {
		entry := Entry{
			Position:     Position{Term: raftEntry.GetTerm(), Index: raftEntry.GetIndex()},
			IsMembership: raftEntry.GetType() == pb.EntryConfChange,
			Size:         uint32(len(raftEntry.Data)),
			Data:         raftEntry.Data,
		}
		if err := s.appendEntry(entry); err != nil {
			panic(fmt.Sprintf("the leader proposed an invalid entry: %v", err))
		}
		s.cache = append(s.cache, raftEntry)
		record.Entries = append(record.Entries, entry)
	}
	return record
}

func (s *State) newRecord(previous Position) Record {
	return Record{Replica: s.checkpoint.Replica, Term: s.term, Vote: s.vote, Commit: s.commit, Previous: previous}
}

// trimCache drops durable payloads up to an index, and beyond it while the
// cache holds more than maxBytes.
func (s *State) trimCache(index, maxBytes uint64) {
	for len(s.cache) > 0 {
		first := s.firstCachedIndex()
		isOverLimit := s.offsetAt(s.lastIndex())-s.offsetAt(first-1) > maxBytes
		if s.at(first).location.Segment == 0 || first > index && !isOverLimit {
			return
		}
		s.cache[0] = nil
		s.cache = s.cache[1:]
	}
}

// compact drops the entries up to an index at or before the checkpoint.
func (s *State) compact(index uint64) {
	if index <= s.base.Index {
		return
	}
	s.trimCache(index, MaxEntryBytes)
	base, baseOffset := s.positionAt(index), s.offsetAt(index)
	s.entries = slices.Clone(s.entries[index-s.base.Index:])
	s.base, s.baseOffset = base, baseOffset
}

// InitialState implements raft.Storage.
func (s *State) InitialState() (*pb.HardState, *pb.ConfState, error) {
	return &pb.HardState{Term: new(s.term), Vote: new(uint64(s.vote)), Commit: new(s.commit)}, newConfState(s.checkpoint.Membership), nil
}

// Entries implements raft.Storage.
func (s *State) Entries(low, high, maxBytes uint64) ([]*pb.Entry, error) {
	if low <= s.base.Index {
		return nil, raft.ErrCompacted
	}
	var entries []*pb.Entry
	firstCached, startOffset := s.firstCachedIndex(), s.offsetAt(low-1)
	for index := low; index < high; index++ {
		if index > low && s.offsetAt(index)-startOffset+(index-low)*entryOverheadBytes > maxBytes {
			break
		}
		if index >= firstCached {
			entries = append(entries, s.cache[index-firstCached])
			continue
		}
		entry, entryType := s.getEntry(index), pb.EntryNormal
		if entry.IsMembership {
			entryType = pb.EntryConfChange
		}
		entries = append(entries, newRaftEntry(entry.Position, entryType, placeholder[:entry.Size]))
	}
	return entries, nil
}

// Term implements raft.Storage.
func (s *State) Term(index uint64) (uint64, error) {
	if index < s.base.Index {
		return 0, raft.ErrCompacted
	}
	if index > s.lastIndex() {
		return 0, raft.ErrUnavailable
	}
	return s.positionAt(index).Term, nil
}

// LastIndex implements raft.Storage.
func (s *State) LastIndex() (uint64, error) { return s.lastIndex(), nil }

// FirstIndex implements raft.Storage.
func (s *State) FirstIndex() (uint64, error) { return s.base.Index + 1, nil }

// Snapshot implements raft.Storage. Raft needs only the position; the host
// transfers the contents.
func (s *State) Snapshot() (*pb.Snapshot, error) {
	position := s.checkpoint.Position
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Term: new(position.Term), Index: new(position.Index)}}, nil
}
