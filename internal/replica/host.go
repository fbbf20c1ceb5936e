package replica

import (
	"context"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"panedb/internal/rpc"
	"panedb/internal/topology"
)

// Config configures a Host. Zero values of the optional fields select defaults.
type Config struct {
	// Node is this node's ID, not 0. A node with an empty disk needs a new one.
	Node topology.NodeID
	// Directory holds the write-ahead log and the state machines.
	Directory string
	Transport *rpc.Transport
	// ResolveAddress returns the peer address of a node, or "" if it is unknown.
	// The address from which the node last wrote to this host takes precedence.
	// It must not block or call the Host.
	ResolveAddress func(topology.NodeID) string
	Factory        Factory
	// OnChange, optional, is called after a replica was created or deleted, or a
	// field of its Status other than the indexes changed. It must not block; of
	// the Host's methods it may call only Status, Statuses and Leader.
	OnChange   func(GroupID)
	Logger     *slog.Logger
	Registerer prometheus.Registerer

	// TickInterval is the unit of heartbeat and election timeouts: 100 ms.
	TickInterval time.Duration
}

// Host runs the Raft groups of one node. Its methods are safe for concurrent use.
type Host struct{}

// Open restarts the replicas in config.Directory. It opens their state machines
// from the last checkpoints; committed commands are applied in the background.
//
// From then on the host creates a replica when a peer adds this node to a
// group, and deletes it, files included, when the group has removed it.
func Open(config Config) (*Host, error) { return &Host{}, nil }

// Close stops all replicas and closes their state machines. Call
// TransferAllLeadership first to avoid an election timeout on the peers.
func (h *Host) Close() error { return nil }

// CreateGroup founds a group with an empty state machine. Every call for one
// group, on any node at any time, must pass the same initialVoters. It does
// nothing if this node is not among them, or has or had a replica of the group.
// One founder's call creates the replicas of the others too. The first of
// initialVoters becomes the first leader, once all of them are reachable.
func (h *Host) CreateGroup(group GroupID, initialVoters []topology.NodeID) error { return ErrClosed }

// Propose replicates a command without delay, and returns the result of its
// Apply on this node, which must be the leader. After ErrOutcomeUnknown or an
// error of ctx the command may still be applied; after other errors it is not.
func (h *Host) Propose(ctx context.Context, group GroupID, command []byte) (any, error) {
	return nil, ErrClosed
}

// Enqueue is the asynchronous form of Propose, for bulk traffic. It copies the
// command and never blocks. All commands that are pending for a group at the
// next flush become one log entry, in the order of the calls. Flushes are
// immediate when the host is idle or many bytes wait, and otherwise paced.
//
// If Enqueue returns nil, done is called exactly once, on a goroutine of the
// host, with the result of Apply or an error as for Propose. It must not block.
func (h *Host) Enqueue(group GroupID, command []byte, done func(result any, err error)) error {
	return ErrClosed
}

// Flush proposes the enqueued commands of all groups without further delay.
func (h *Host) Flush() {}

// ReadIndex waits until the local state machine has applied every command that
// was committed before the call, and returns the index it waited for. It works
// on any replica, learners included. Concurrent calls share one round trip.
func (h *Host) ReadIndex(ctx context.Context, group GroupID) (uint64, error) { return 0, ErrClosed }

// Reconcile makes the desired nodes the voters of a group. It sets the target
// on the local leader and returns at once; converged reports whether the target
// is already reached. In the background the leader adds learners, promotes them
// when they have caught up, and removes the other members, transferring its
// leadership if it is one of them. The target is forgotten when the leader
// changes, so call Reconcile on the current leader until it has converged.
func (h *Host) Reconcile(group GroupID, desired []topology.NodeID) (converged bool, err error) {
	return false, ErrClosed
}

// TransferLeadership asks the local leader to hand over to a voter, and returns
// at once. It does nothing if that voter is unreachable or far behind.
func (h *Host) TransferLeadership(group GroupID, target topology.NodeID) error { return ErrClosed }

// TransferAllLeadership hands every group that this node leads to another
// voter, where one is available, and waits for that until ctx ends. The node
// no longer stands for election afterwards.
func (h *Host) TransferAllLeadership(ctx context.Context) error { return ErrClosed }

// ForceRecover declares that the lost nodes will never return with their data.
// Call it on every surviving replica of a stuck group. The replica stops
// waiting for them (I1). If the surviving voters are not a majority, the
// survivor with the newest log becomes the only voter. Commands that only lost
// nodes held, acknowledged ones included, are lost.
func (h *Host) ForceRecover(group GroupID, lost []topology.NodeID) error { return ErrClosed }

// ReportCorruption tells the host that a file of the group's state machine
// failed its checksum. If the group has other voters, the host closes the state
// machine and repairs it from a peer. It never blocks.
func (h *Host) ReportCorruption(group GroupID, cause error) {}

// Status returns the status of the local replica, if there is one. It never blocks.
func (h *Host) Status(group GroupID) (Status, bool) { return Status{}, false }

// Statuses returns the status of every local replica, sorted by group.
func (h *Host) Statuses() []Status { return nil }

// Leader returns the leader known to the local replica, or 0. It takes no lock.
func (h *Host) Leader(group GroupID) topology.NodeID { return 0 }
