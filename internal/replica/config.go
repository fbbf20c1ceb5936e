package replica

import (
	"cmp"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"panedb/internal/budget"
	"panedb/internal/rpc"
	"panedb/internal/topology"
)

// Config configures a Host. Zero values of the optional fields select defaults.
type Config struct {
	// Node is this node's ID, not 0. A node with an empty disk needs a new one.
	Node topology.NodeID
	// ClusterID tells this cluster from another with the same key and node IDs.
	// Messages from a host with another ClusterID are dropped.
	ClusterID string
	// Directory holds the write-ahead log and the state machines.
	Directory string
	// ExtentPath is the file that records how much of the write-ahead log is durable. Outside
	// Directory, it also detects the loss of that. The default is inside.
	ExtentPath string
	Transport  *rpc.Transport
	// ResolveAddress returns the peer address of a node, or "" if it is unknown.
	// The address from which the node last wrote to this host takes precedence.
	// It must not block or call the Host.
	ResolveAddress func(topology.NodeID) string
	Factory        Factory
	// VerifyFile, optional, checks a file of a Snapshot against the checksums that it got while it was
	// written. The host calls it before it trusts a hash of the file, concurrently and for any group.
	VerifyFile func(path string) error
	// GetReplicaCount, optional, returns the number of replicas of a complete group. A command is
	// committed on a majority of them, however few are voters. It must not block or call the Host.
	GetReplicaCount func(GroupID) int
	// OnChange, optional, is called after a replica was created or deleted, or a
	// field of its Status other than the indexes changed. It must not block; of
	// the Host's methods it may call only Status, Statuses and Leader.
	OnChange func(GroupID)
	// ListLegacyPeers, optional, returns the nodes that cannot read consensus.KindInquiry. It must not block or call the Host.
	ListLegacyPeers func() []topology.NodeID
	// RequiresSoleVoterConfirmation makes a replica whose disk names no other voter wait for ConfirmSoleVoter.
	RequiresSoleVoterConfirmation bool
	// Budget, optional, is charged for pending commands and cached entries, and scales their limits.
	Budget     *budget.Budget
	Logger     *slog.Logger
	Registerer prometheus.Registerer

	// TickInterval is the unit of heartbeat and election timeouts: 100 ms.
	TickInterval time.Duration
	// GetMetadataTimeoutFactor, optional, returns the multiple of TickInterval at which the metadata
	// group ticks, at least 1. It must not block or call the Host.
	GetMetadataTimeoutFactor func() uint64
	// FlushInterval is the longest delay of an enqueued command: 100 ms.
	FlushInterval time.Duration
	// MaxLogBytes is the size that the write-ahead log is kept under by forcing
	// checkpoints: 4 GiB. At twice that size, writes are refused.
	MaxLogBytes int64
	// SnapshotBytesPerSecond limits sent snapshots, and received ones: 256 MiB.
	SnapshotBytesPerSecond int
	// ScrubBytesPerSecond limits the verification of checkpoint files: 8 MiB.
	// ScrubInterval is the pause between two passes over them: 1 hour.
	ScrubBytesPerSecond int
	ScrubInterval       time.Duration

	// syncLog replaces the fdatasync of the write-ahead log in tests.
	syncLog func(*os.File) error
}

func (c *Config) setDefaults() {
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	c.TickInterval = cmp.Or(c.TickInterval, 100*time.Millisecond)
	c.FlushInterval = cmp.Or(c.FlushInterval, 100*time.Millisecond)
	c.MaxLogBytes = cmp.Or(c.MaxLogBytes, 4<<30)
	c.SnapshotBytesPerSecond = cmp.Or(c.SnapshotBytesPerSecond, 256<<20)
	c.ScrubBytesPerSecond = cmp.Or(c.ScrubBytesPerSecond, 8<<20)
	c.ScrubInterval = cmp.Or(c.ScrubInterval, time.Hour)
	if c.ListLegacyPeers == nil {
		c.ListLegacyPeers = func() []topology.NodeID { return nil }
	}
	if c.OnChange == nil {
		c.OnChange = func(GroupID) {}
	}
	c.ExtentPath = cmp.Or(c.ExtentPath, filepath.Join(c.Directory, ExtentFileName))
	if c.VerifyFile == nil {
		c.VerifyFile = func(string) error { return nil }
	}
	if c.GetReplicaCount == nil {
		c.GetReplicaCount = func(GroupID) int { return topology.DefaultReplicaCount }
	}
	if c.GetMetadataTimeoutFactor == nil {
		c.GetMetadataTimeoutFactor = func() uint64 { return 1 }
	}
	if c.ResolveAddress == nil {
		c.ResolveAddress = func(topology.NodeID) string { return "" }
	}
}
