// Package consensus is the protocol of one Raft group on one node, as a pure
// state machine: messages, ticks and completions go in, Effects come out. It
// does no I/O, reads no clock, starts no goroutine, and draws random numbers
// only from the source it is given, so a seed reproduces a whole history.
//
// Around etcd's RawNode it adds recovery from a disk that may be out of date
// (invariant I1, recovery.go), the creation and deletion of replicas
// (lifecycle.go), membership reconciliation (reconcile.go), and the agreement of
// a quorum that a voter is faulty (observation.go).
package consensus

import (
	"cmp"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"panedb/internal/topology"
)

// MaxEntryBytes is the largest payload of a log entry.
const MaxEntryBytes = 32 << 20

// ReplicaID is a Raft ID: an incarnation in the high half and the node in the
// low half. Founders have incarnation 0. Every later replica draws a random
// one, so a node that rejoins a group never reuses an ID.
type ReplicaID uint64

// Node returns the node that hosts the replica.
func (id ReplicaID) Node() topology.NodeID { return topology.NodeID(id) }

// Position identifies a log entry.
type Position struct{ Term, Index uint64 }

// Less orders positions as Raft elections do.
func (p Position) Less(other Position) bool {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index)) < 0
}

func maxPosition(a, b Position) Position {
	if a.Less(b) {
		return b
	}
	return a
}

// Membership is one configuration of a group. It is immutable.
type Membership struct {
	// Version is 1 for the founders and grows with every change.
	Version uint64
	// Position is the log entry that holds the change.
	Position Position
	// Voters[0] is the preferred leader after a start.
	Voters, Learners []ReplicaID
	// Swap is zero unless the configuration is joint. Both of its replicas are among Voters.
	Swap Swap
}

// Members returns the voters followed by the learners.
func (m Membership) Members() []ReplicaID { return slices.Concat(m.Voters, m.Learners) }

// FindMember returns the member on a node, or 0.
func (m Membership) FindMember(node topology.NodeID) ReplicaID {
	for _, id := range m.Members() {
		if id.Node() == node {
			return id
		}
	}
	return 0
}

func (m Membership) isVoter(id ReplicaID) bool { return slices.Contains(m.Voters, id) }

func (m Membership) hasMember(id ReplicaID) bool {
	return m.isVoter(id) || slices.Contains(m.Learners, id)
}

// quorumSize returns the size of the smallest quorum.
func (m Membership) quorumSize() int { return len(m.listVotersWithout(m.Swap.Leaving))/2 + 1 }

// removeMember returns the next version of m, without id. It is not joint.
func (m Membership) removeMember(id ReplicaID) Membership {
	isRemoved := func(member ReplicaID) bool { return member == id }
	return Membership{
		Version:  m.Version + 1,
		Voters:   slices.DeleteFunc(slices.Clone(m.Voters), isRemoved),
		Learners: slices.DeleteFunc(slices.Clone(m.Learners), isRemoved),
	}
}

// withLearner returns the next version of m, in which id is a learner.
func (m Membership) withLearner(id ReplicaID) Membership {
	next := m.removeMember(id)
	next.Learners = append(next.Learners, id)
	return next
}

// ListNodes returns the sorted, distinct nodes of replicas.
func ListNodes(replicas []ReplicaID) []topology.NodeID {
	var nodes []topology.NodeID
	for _, id := range replicas {
		nodes = append(nodes, id.Node())
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// Checkpoint is the durable base of a replica's log.
type Checkpoint struct {
	// Replica is 0 if the node holds no replica; only Known is then set.
	Replica ReplicaID
	// Position is the last entry in the state machine. It is zero for a replica
	// that has no state machine until a snapshot arrives.
	Position Position
	// Membership is the configuration at Position.
	Membership Membership
	// Known is the newest configuration that is known to be committed.
	Known Membership
}

// Location is where the write-ahead log stored a payload. Segment numbers grow
// with time and are not 0.
type Location struct{ Segment, Offset, Checksum uint32 }

// Entry is a log entry. Data is nil if the payload must be read from Location.
type Entry struct {
	Position
	IsMembership bool
	// FollowsForcedRecovery is set in Effects.Applies if committed entries may be missing before this one.
	FollowsForcedRecovery bool
	Size                  uint32
	Location              Location
	Data                  []byte
}

// Record is one atomic write to the log of a replica. It replaces everything
// after Previous with Entries. If Previous is zero, it sets only Term and Vote.
type Record struct {
	Replica      ReplicaID
	Term, Commit uint64
	Vote         ReplicaID
	Previous     Position
	Entries      []Entry
}

// Load reads the payloads that are not in memory, as in a record of RewriteLog.
// After an error the record holds only its term and vote, and must be written so.
func (r *Record) Load(read func(Entry) ([]byte, error)) (err error) {
	for i := range r.Entries {
		if entry := &r.Entries[i]; entry.Data == nil && entry.Size > 0 {
			if entry.Data, err = read(*entry); err != nil {
				r.Previous, r.Entries = Position{}, nil
				return err
			}
		}
	}
	return nil
}

// MessageKind is the type of a Message.
type MessageKind uint8

// The kinds of message. All but KindRaft carry the sender's Report.
const (
	KindRaft        MessageKind = iota
	KindProbe                   // requests a KindReport with the same Sequence
	KindReport                  // describes the sender
	KindInvite                  // asks a node to create an empty replica
	KindAccept                  // names the replica that was created for an invitation
	KindRestarted               // announces that the sender has raised its term (I1)
	KindInquiry                 // requests a KindObservation with the same Sequence and Suspect; needs topology.ClusterVersion3
	KindObservation             // carries the sender's Observation of Suspect
	kindCount
)

// Message travels between two nodes. It may be lost, delayed or duplicated.
// An ID with incarnation 0 also stands for a node, whatever replica it holds.
type Message struct {
	Kind     MessageKind
	From, To ReplicaID
	Raft     *pb.Message
	Sequence uint64
	Report   *Report
	// Suspect and Observation belong to KindInquiry and KindObservation.
	Suspect     ReplicaID
	Observation Observation
	// unloaded lists the entries of Raft whose payloads Load must read.
	unloaded []Entry
}

// IsAppend reports whether the message may carry log entries. Appends to one
// node should be delivered in order; no other message depends on order.
func (m *Message) IsAppend() bool { return m.Kind == KindRaft && m.Raft.GetType() == pb.MsgApp }

// Supersedes reports whether an append makes an earlier one of its group useless.
func (m *Message) Supersedes(earlier *Message) bool {
	return m.To != earlier.To || m.Raft.GetTerm() > earlier.Raft.GetTerm() || m.Raft.GetIndex() <= earlier.Raft.GetIndex()
}

// CountPayloadBytes returns the size of an append's entries, loaded or not.
func (m *Message) CountPayloadBytes() (size uint64) {
	for _, entry := range m.Raft.Entries {
		size += uint64(len(entry.Data))
	}
	return size
}

// NeedsLoad reports whether Load must be called before the message is sent.
func (m *Message) NeedsLoad() bool { return len(m.unloaded) > 0 }

// Load reads the payloads that were not in memory. It may run on any goroutine.
func (m *Message) Load(read func(Entry) ([]byte, error)) error {
	for _, entry := range m.unloaded {
		data, err := read(entry)
		if err != nil {
			return err
		}
		m.Raft.Entries[entry.Index-m.Raft.GetIndex()-1].Data = data
	}
	m.unloaded = nil
	return nil
}

// Report is what a node knows about a group, whether or not it holds a replica.
type Report struct {
	Term uint64
	// Last is the last entry of the sender's log. It is durable.
	Last Position
	// Committed is an entry that is known to be committed, but that the sender
	// need not hold.
	Committed Position
	Known     Membership
	// Pending is an uncommitted configuration in the sender's log, or else Known.
	Pending Membership
}

// Effects is the work that a Group asks its host to do. The host executes
// Applies and Install in order, and Records in order.
type Effects struct {
	Messages []Message
	// Records are written and fsynced. Each is answered by one FinishRecord.
	Records []Record
	// Applies are batches of committed entries. Each is answered by one
	// FinishApply. Membership entries and empty entries hold no commands.
	Applies [][]Entry
	// Install follows Applies and is answered by FinishInstall.
	Install *Install
	// Snapshots are replicas to which the host sends its newest checkpoint. Each
	// is answered by FinishSnapshot.
	Snapshots []SnapshotRequest
	Reads     []Read
	// StatusChanged is set if the leader, term, membership or recovery changed.
	StatusChanged bool
}

// InstallReason says why the state machine is replaced.
type InstallReason uint8

// The reasons for an Install.
const (
	InstallReplica  InstallReason = iota // a replica is created or deleted
	InstallSnapshot                      // the snapshot of RestoreSnapshot is accepted
	InstallRepair                        // the state is corrupt; the disk is left as it is
)

// Install replaces the state machine and the durable checkpoint.
type Install struct {
	Reason     InstallReason
	Checkpoint Checkpoint
}

// SnapshotRequest asks for a snapshot transfer from the leader of Term.
type SnapshotRequest struct {
	From, To ReplicaID
	Term     uint64
}

// Read says that every read with a ticket up to Ticket is linearizable once
// Index is applied.
type Read struct{ Ticket, Index uint64 }
