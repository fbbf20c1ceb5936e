package consensus

import (
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"panedb/internal/wire"
)

// The encodings below have no version of their own; their containers do. All
// integers are uvarints.
//
//	position    term | index
//	membership  version | position | count | voter... | count | learner...
//	            in a joint configuration the learners end with: 0 | leaving | joining
//	checkpoint  replica | position | membership | known membership
//	message     kind | from | to | raft or report
//	raft        type | term | log term | index | commit | reject | reject hint |
//	            context blob | count | (term | type | payload blob)...
//	report      sequence | term | last | committed | known | pending
//	            from KindInquiry on it ends with: suspect | observation

func encodePosition(e *wire.Encoder, position Position) {
	e.Uvarint(position.Term)
	e.Uvarint(position.Index)
}

func decodePosition(d *wire.Decoder) Position { return Position{Term: d.Uvarint(), Index: d.Uvarint()} }

func encodeMembership(e *wire.Encoder, membership Membership) {
	e.Uvarint(membership.Version)
	encodePosition(e, membership.Position)
	learners := membership.Learners
	if membership.isJoint() {
		learners = append(slices.Clone(learners), 0, membership.Swap.Leaving, membership.Swap.Joining)
	}
	for _, replicas := range [][]ReplicaID{membership.Voters, learners} {
		e.Count(len(replicas))
		for _, id := range replicas {
			e.Uvarint(uint64(id))
		}
	}
}

func decodeMembership(d *wire.Decoder) Membership {
	decodeReplicas := func() (replicas []ReplicaID) {
		for range d.Count() {
			replicas = append(replicas, ReplicaID(d.Uvarint()))
		}
		return replicas
	}
	m := Membership{Version: d.Uvarint(), Position: decodePosition(d), Voters: decodeReplicas(), Learners: decodeReplicas()}
	if count := len(m.Learners) - 3; count >= 0 && m.Learners[count] == 0 && m.Learners[count+1] != 0 {
		m.Swap = Swap{Leaving: m.Learners[count+1], Joining: m.Learners[count+2]}
		m.Learners = append([]ReplicaID(nil), m.Learners[:count]...)
	}
	return m
}

// Encode appends the checkpoint.
func (c Checkpoint) Encode(e *wire.Encoder) {
	e.Uvarint(uint64(c.Replica))
	encodePosition(e, c.Position)
	encodeMembership(e, c.Membership)
	encodeMembership(e, c.Known)
}

// DecodeCheckpoint reads what Checkpoint.Encode wrote.
func DecodeCheckpoint(d *wire.Decoder) Checkpoint {
	return Checkpoint{Replica: ReplicaID(d.Uvarint()), Position: decodePosition(d), Membership: decodeMembership(d), Known: decodeMembership(d)}
}

// newConfChange returns the Raft form of a change. It carries the whole new
// membership, so that a log can be interpreted without applying it.
func newConfChange(membership Membership) *pb.ConfChange {
	var e wire.Encoder
	encodeMembership(&e, membership)
	return &pb.ConfChange{Context: e.Bytes}
}

// parseMembershipEntry returns the membership in the payload of a log entry.
func parseMembershipEntry(position Position, data []byte) (Membership, error) {
	var change pb.ConfChange
	if err := proto.Unmarshal(data, &change); err != nil {
		return Membership{}, fmt.Errorf("membership entry %d: %w", position.Index, err)
	}
	d := wire.NewDecoder(change.Context)
	membership := decodeMembership(d)
	membership.Position = position
	return membership, d.Finish()
}

// Encode appends the message, which must not need a Load.
func (m *Message) Encode(e *wire.Encoder) {
	e.Byte(byte(m.Kind))
	e.Uvarint(uint64(m.From))
	e.Uvarint(uint64(m.To))
	if m.Kind == KindRaft {
		encodeRaftMessage(e, m.Raft)
		return
	}
	e.Uvarint(m.Sequence)
	e.Uvarint(m.Report.Term)
	encodePosition(e, m.Report.Last)
	encodePosition(e, m.Report.Committed)
	encodeMembership(e, m.Report.Known)
	encodeMembership(e, m.Report.Pending)
	if m.Kind >= KindInquiry {
		e.Uvarint(uint64(m.Suspect))
		e.Byte(byte(m.Observation))
	}
}

// DecodeMessage reads what Message.Encode wrote. Payloads alias the input.
func DecodeMessage(d *wire.Decoder) Message {
	m := Message{Kind: MessageKind(d.Byte()), From: ReplicaID(d.Uvarint()), To: ReplicaID(d.Uvarint())}
	switch {
	case m.Kind >= kindCount:
		d.Failf("unknown message kind %d", m.Kind)
	case m.Kind == KindRaft:
		m.Raft = decodeRaftMessage(d, m.From, m.To)
	default:
		m.Sequence = d.Uvarint()
		m.Report = &Report{Term: d.Uvarint(), Last: decodePosition(d), Committed: decodePosition(d), Known: decodeMembership(d), Pending: decodeMembership(d)}
		if m.Kind >= KindInquiry {
			m.Suspect, m.Observation = ReplicaID(d.Uvarint()), Observation(d.Byte())
		}
	}
	return m
}

func encodeRaftMessage(e *wire.Encoder, m *pb.Message) {
	e.Byte(byte(m.GetType()))
	e.Uvarint(m.GetTerm())
	e.Uvarint(m.GetLogTerm())
	e.Uvarint(m.GetIndex())
	e.Uvarint(m.GetCommit())
	e.Bool(m.GetReject())
	e.Uvarint(m.GetRejectHint())
	e.Blob(m.Context)
	e.Count(len(m.Entries))
	for _, entry := range m.Entries {
		e.Uvarint(entry.GetTerm())
		e.Byte(byte(entry.GetType()))
		e.Blob(entry.Data)
	}
}

// messageStorage holds a pb.Message and the targets of its pointer fields, so
// that a message costs one allocation instead of ten.
type messageStorage struct {
	message                                            pb.Message
	from, to, term, logTerm, index, commit, rejectHint uint64
	messageType                                        pb.MessageType
	reject                                             bool
}

type entryStorage struct {
	entry       pb.Entry
	term, index uint64
	entryType   pb.EntryType
}

func newRaftEntry(position Position, entryType pb.EntryType, data []byte) *pb.Entry {
	s := &entryStorage{term: position.Term, index: position.Index, entryType: entryType}
	s.entry.Term, s.entry.Index, s.entry.Type, s.entry.Data = &s.term, &s.index, &s.entryType, data
	return &s.entry
}

func decodeRaftMessage(d *wire.Decoder, from, to ReplicaID) *pb.Message {
	s := &messageStorage{from: uint64(from), to: uint64(to)}
	s.messageType = pb.MessageType(d.Byte())
	s.term, s.logTerm, s.index, s.commit = d.Uvarint(), d.Uvarint(), d.Uvarint(), d.Uvarint()
	s.reject, s.rejectHint = d.Bool(), d.Uvarint()
	m := &s.message
	m.Type, m.From, m.To, m.Term, m.LogTerm = &s.messageType, &s.from, &s.to, &s.term, &s.logTerm
	m.Index, m.Commit, m.Reject, m.RejectHint = &s.index, &s.commit, &s.reject, &s.rejectHint
	m.Context = d.Blob()
	for i := range d.Count() {
		position := Position{Term: d.Uvarint(), Index: s.index + 1 + uint64(i)}
		entry := newRaftEntry(position, pb.EntryType(d.Byte()), d.Blob())
		if len(entry.Data) > MaxEntryBytes {
			d.Failf("entry of %d bytes exceeds the limit of %d", len(entry.Data), MaxEntryBytes)
		}
		if d.Err() != nil {
			break
		}
		m.Entries = append(m.Entries, entry)
	}
	return m
}
