// Package replica hosts all Raft groups of one node.
//
// A Host replicates opaque commands to a StateMachine per group. A command
// whose proposal succeeded is fsynced on a majority of the group's replicas and
// is applied exactly once, in the same order, by every replica.
//
// All groups share one write-ahead log (package wal) and one batched message
// per peer. The protocol of one group is a pure state machine (package
// consensus); this package executes its effects. docs/replication.md describes
// recovery (invariant I1), membership changes and the files on disk.
package replica

import (
	"fmt"

	"panedb/internal/errid"
	"panedb/internal/replica/consensus"
	"panedb/internal/topology"
)

// GroupID identifies a Raft group.
type GroupID uint32

// MetadataGroup is the group that holds the cluster's metadata.
const MetadataGroup GroupID = 0

// PartitionGroup returns the group that replicates a partition.
func PartitionGroup(partition topology.PartitionID) GroupID { return GroupID(partition) + 1 }

// Partition returns the partition of a group other than MetadataGroup.
func (id GroupID) Partition() topology.PartitionID { return topology.PartitionID(id - 1) }

// String returns "metadata" or "partition N".
func (id GroupID) String() string {
	if id == MetadataGroup {
		return "metadata"
	}
	return fmt.Sprintf("partition %d", id.Partition())
}

// StateMachine is the replicated state of one group. The host never calls two
// of its methods concurrently.
type StateMachine interface {
	// Apply deterministically executes the commands of one committed log entry, in order. It
	// sets results[i], which starts as nil, for the proposer of commands[i]. commands is
	// read-only and valid only during the call.
	Apply(index uint64, commands [][]byte, results []any)

	// NeedsCheckpoint reports whether the state machine requests a checkpoint.
	// It is called after every batch of commands, so it must be cheap. The host
	// also takes checkpoints to bound the size of the write-ahead log.
	NeedsCheckpoint() bool

	// Checkpoint quickly freezes the state after the last applied command. The
	// host runs the returned function exactly once, concurrently with Apply; it
	// writes and fsyncs the new files. Checkpoint and Close are not called while
	// it runs. After an error (a full disk) the host calls Checkpoint again
	// later, and that checkpoint must be complete.
	Checkpoint() func() (Snapshot, error)

	// Close releases the state machine. It need not persist anything.
	Close() error
}

// LossObserver is a StateMachine from whose state others keep derived results.
type LossObserver interface {
	// ObserveLoss is called like Apply, on every replica at the same index, after a forced recovery.
	// Commands that other replicas had applied may be missing from the log.
	ObserveLoss()
}

// Throttled is a StateMachine whose memory grows with the commands since its last checkpoint.
type Throttled interface {
	// IsOverloaded reports that a checkpoint must precede further commands. The host then applies only
	// those proposed on this node, whose proposers must check it themselves.
	IsOverloaded() bool
	// IsTooLargeToCatchUp has the same effect while the replica is far behind its log.
	IsTooLargeToCatchUp() bool
}

// Snapshot is the complete state of a StateMachine at one log index.
//
// The host owns the lifetime of every file that a Snapshot has listed. It
// unlinks the file once a newer Snapshot that omits it is durable, so a state
// machine that still reads it must hold it open or mapped. Before it calls the
// Factory, it deletes every file in the directory that the Snapshot omits.
type Snapshot struct {
	// Manifest is stored and checksummed by the host and passed to the Factory.
	// It travels in one message, so bulk data belongs in Files.
	Manifest []byte
	// Files lists every file that Manifest needs, as paths relative to the state
	// machine's directory. A listed file is immutable: a name in two consecutive
	// snapshots denotes the same bytes.
	Files []string
	// Imported, optional, is an Export whose files the state machine has linked and verified since its last Snapshot.
	Imported *Export
}

// Factory opens the state machine of a group in an existing directory, from the
// manifest of a Snapshot, or empty if manifest is nil. It is called at start,
// when a replica is created, and after a snapshot from a peer is installed, in
// a new directory and after the previous state machine was closed. Calls for
// different groups are concurrent. After an error the host repairs the replica
// from a peer; after one of the system, such as a full disk, it calls the Factory again.
type Factory func(group GroupID, directory string, manifest []byte) (StateMachine, error)

// The refusals of a Host. All of them may be retried.
var (
	// ErrNotLeader means that the command was not appended.
	ErrNotLeader = errid.Define("not-leader", errid.Unavailable)
	// ErrNoReplica means that this node holds no replica of the group.
	ErrNoReplica = errid.Define("no-replica", errid.Unavailable)
	// ErrRecovering means that the replica waits for its peers (invariant I1).
	ErrRecovering = errid.Define("replica-recovering", errid.Unavailable)
	// ErrOutcomeUnknown means that the command may or may not be applied.
	ErrOutcomeUnknown = errid.Define("outcome-unknown", errid.Unavailable)
	// ErrOverloaded means that too many proposed bytes are not yet applied.
	ErrOverloaded = errid.Define("replication-overloaded", errid.Unavailable)
	// ErrStorageFailed means that the write-ahead log cannot be written.
	ErrStorageFailed = errid.Define("storage-failed", errid.Unavailable)
	// ErrClosed means that the Host is shutting down.
	ErrClosed = errid.Define("node-stopping", errid.Unavailable)
)

// Status describes the local replica of a group. Its slices are read-only.
type Status struct {
	Group GroupID
	// Leader is 0 if no leader is known.
	Leader   topology.NodeID
	IsLeader bool
	Term     uint64
	// Voters and Learners are the newest committed membership, sorted.
	Voters, Learners []topology.NodeID
	// MembershipVersion grows with every membership change of the group.
	MembershipVersion uint64
	// Leadership repeats Leader, Term and MembershipVersion if a read may rely on them.
	Leadership consensus.Leadership

	CommitIndex, AppliedIndex uint64

	// CaughtUp is set once the replica has applied everything that was committed
	// when it first heard from a leader after its start.
	CaughtUp bool
	// Recovering is set while the replica may not send Raft messages (I1).
	Recovering bool
	// NeedsConfirmation and HasForked are those of consensus.Status.
	NeedsConfirmation, HasForked bool
	// WaitingFor lists the nodes without which the replica cannot make progress.
	WaitingFor []topology.NodeID
	// Stalled lists, on the leader, the voters that have long been silent or behind without progress.
	Stalled []topology.NodeID
	// IsLogDamaged is set if the only voter has lost entries, and waits for ForceRecover.
	IsLogDamaged bool
	// Err is the storage or state machine failure that affects the replica.
	Err error
}
