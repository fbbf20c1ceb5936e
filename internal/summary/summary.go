// Package summary reads summaries at an epoch. It computes their missing tiles from
// the partitions, keeps them on an owner node, and advances them from epoch to epoch.
//
// # Contract
//
// Every node runs one Service, in two roles: it reads for local queries, and owns the
// tiles of the summaries that the Routing hashes to it. Package fanout reads the partitions.
//
//   - An owner moves a summary from one epoch to another atomically, and keeps
//     recent epochs readable (invariant I7).
//   - Each step of a read comes from exactly one source: tiles that cover the
//     step at the read's epoch, or a rebuild (invariant I8). Routing, Plan and Policy
//     therefore change the cost of a read, never its result.
//
// Settled tiles are also kept in a tilestore.Store. A lost or outdated one is recomputed.
package summary

import (
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"panedb/internal/budget"
	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/errid"
	"panedb/internal/fanout"
	"panedb/internal/matrix"
	"panedb/internal/operator"
	"panedb/internal/rpc"
	"panedb/internal/topology"
	"panedb/internal/work"
)

// The refusals of this package.
var (
	// ErrIncomplete reports partitions that no replica could read at the epoch.
	ErrIncomplete = fanout.ErrIncomplete
	// ErrMemoryLimit reports a read that needs more memory than it may use.
	ErrMemoryLimit = fanout.ErrMemoryLimit
	// ErrEpochSkipped reports tiles that skip the epoch of a read with ReadOptions.MayRestart, because a later one is published.
	ErrEpochSkipped = errid.Define("epoch-skipped", errid.Unavailable)
)

// Config holds the dependencies and settings of a Service. The zero value of a
// setting selects its default.
type Config struct {
	View       topology.View
	Transport  *rpc.Transport
	Partitions Partitions
	// Evaluator runs summaries on this node's replicas. The caller closes it after the Service.
	Evaluator *operator.Evaluator
	// Budget and Queue may be nil.
	Budget *budget.Budget
	Queue  *work.Queue
	// CoreCount is the number of cores of a node. The default is GOMAXPROCS.
	CoreCount int
	// Directory, unless it is empty, holds the tile store of the cluster with ClusterID.
	Directory, ClusterID string

	// SummaryMemory is the budget, in bytes, of this node's tiles and upper graph
	// nodes (--summary-memory). It has no default: with 0, none fits.
	SummaryMemory int64
	// UnavailableTimeout is that of fanout.Config.
	UnavailableTimeout time.Duration
	Logger             *slog.Logger
	Registerer         prometheus.Registerer
	// HasTenants, if set, reports whether several tenants share the cluster.
	HasTenants func() bool
}

// Read asks for the finalized values of one summary.
type Read struct {
	Summary compiler.Summary
	Steps   matrix.Steps
	Output  cell.Output
	Held    HeldSteps
	// IsRevision marks a rule's read of steps that it has read at an earlier epoch. It leaves no demand and no cached bindings.
	IsRevision bool
	// Keys restricts the series that are read. It requires IsRevision and ReadOptions.IsBatch, and a label that each row has from its series.
	Keys *compiler.KeySet
}

// HeldSteps says that the caller has the first Count steps of a Read, which may be
// all, as of epochs from the number Epoch through that of the read.
type HeldSteps struct {
	Count int
	Epoch uint64
	// NewestEpoch, unless it is 0, is the newest of those epochs below that of the read. The default is Epoch.
	NewestEpoch uint64
}

// ReadOptions apply to all reads of one call.
type ReadOptions struct {
	// MaxBytes limits the memory of each read (--query-max-memory). The default
	// is 2 GiB.
	MaxBytes int64
	// Recurring marks the reads of rules. They are rebuilt in one fan-out, as reserved
	// work, and keep their series bindings cached.
	Recurring bool
	// IsBatch rebuilds all reads in one fan-out. Unless they are Recurring, they leave no tiles, demands or cached bindings.
	IsBatch bool
	// MayRestart says that the epoch is published, and that the caller answers ErrEpochSkipped by reading at the newest published epoch.
	MayRestart bool
	// PendingTime is how far, in milliseconds, the query's range reaches past the watermark.
	// Usage includes it, so that the plan does not follow the lag of the watermark.
	PendingTime int64
}

// Result is the outcome of one Read.
type Result struct {
	// Matrix has non-empty rows in label order. It may be shared with other
	// reads, so the caller must not modify it. It covers a suffix of the steps, which
	// may be empty: at least those after Read.Held.
	Matrix *matrix.Matrix
	// Changed, unless it is nil, has the rows that may have changed since Read.Held.Epoch,
	// empty ones included, at the changed steps before those of Matrix.
	Changed *matrix.Matrix
	// Validity is from the epoch of the read, or a later one.
	Validity
	// RebuiltSteps is the number of steps that the read computed from samples.
	RebuiltSteps int
	// StoredSteps is the number of steps that it loaded from disk.
	StoredSteps int
	Err         error
}

// The types of the raw reads, which a Service passes to package fanout.
type (
	// Partitions gives access to this node's replicas.
	Partitions = fanout.Partitions
	// Selection identifies raw series.
	Selection = fanout.Selection
	// Series holds the raw samples of one series.
	Series = fanout.Series
	// SeriesSample is a uniform sample of some series.
	SeriesSample = fanout.SeriesSample
)
