// Package handover moves derived work between nodes, so that no node serves it cold.
//
// # Contract
//
// Derived work is the evaluation of partitions, the live tails of summaries, maintained answers and rules.
// Any node gives the same bytes for it, so every step here may fail or time out, and then costs only latency.
//
// # Design
//
// Each node has replicated topology.WithheldSlots. To stop, or to return, it publishes their target. The
// nodes that would lose work warm their successors, and the target then becomes the current value.
//
// Each node also saves its live tails and demands in the tile store, which copies them to the next owners.
// These standbys keep them on disk, and load them if the node fails. After a restart of all nodes, each loads its own.
package handover

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"panedb/internal/compiler"
	"panedb/internal/rpc"
	"panedb/internal/summary"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// Cluster is the part of *coordinator.Service that a Service uses.
type Cluster interface {
	topology.View
	Ready() error
	IsCoordinator() bool
	GuessEpoch() topology.Published
	WaitPublished(ctx context.Context, afterNumber uint64) (topology.Published, error)
	PutDocument(ctx context.Context, key string, value []byte) error
}

// Holder keeps state for demands: reads or queries that repeat. Each belongs to the owner of its home summary.
type Holder interface {
	ExportDemands(add func(home compiler.Summary, demand []byte))
	ImportDemand(ctx context.Context, home compiler.Summary, demand []byte) error
	DropDemands(isMoved func(home compiler.Summary) bool)
}

// Config holds the dependencies of a Service. Logger and Registerer may be nil.
type Config struct {
	Cluster   Cluster
	Transport *rpc.Transport
	// Summaries has a tile store.
	Summaries *summary.Service
	// Holders has the same order on all nodes, in which their demands are imported.
	Holders []Holder
	// SaveAnswers passes the settled steps of maintained answers to the tile store.
	SaveAnswers func()
	Logger      *slog.Logger
	Registerer  prometheus.Registerer
}

// Service is one node's part of all handovers. It is safe for concurrent use.
type Service struct {
	config Config
	// shareTask runs the loop that changes this node's slots, and tasks all other background work.
	tasks, shareTask *syncutil.TaskGroup
	seconds          *prometheus.CounterVec
	// hasReturned is closed once the node has had its whole share, or after returnTimeout.
	hasReturned chan struct{}
	// preparedAt is the Unix time, in nanoseconds, at which successors were last warmed, or 0 if their work has been dropped.
	preparedAt atomic.Int64

	// preparing is held by warmSuccessors. preparedVersion is the version of the map of its last run.
	preparing       sync.Mutex
	preparedVersion uint64
}

// protocolVersion begins every request and every stored list of demands. These exist from topology.ClusterVersion4 on.
const protocolVersion = 1

// New returns a Service that serves the calls of other nodes.
func New(config Config) *Service {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	s := &Service{config: config, tasks: syncutil.NewTaskGroup(), shareTask: syncutil.NewTaskGroup(), hasReturned: make(chan struct{})}
	s.seconds = promauto.With(config.Registerer).NewCounterVec(prometheus.CounterOpts{
		Name: "panedb_handover_seconds_total", Help: "Time spent saving state for standbys, warming successors, and adopting the work of other nodes.",
	}, []string{"action"})
	for method, serve := range map[string]func(context.Context, *wire.Decoder) error{
		servingMethod: s.checkServing, prepareMethod: s.servePreparation, adoptMethod: s.serveAdoption,
	} {
		config.Transport.Handle(method, rpc.CatchPanics(func(ctx context.Context, request []byte) ([]byte, error) {
			decoder := wire.NewDecoder(request)
			decoder.Version("handover request", protocolVersion)
			return nil, serve(ctx, decoder)
		}))
	}
	return s
}

// Start takes this node's share of the work, and begins to save its state and to stand by for others.
func (s *Service) Start() {
	s.shareTask.Start(s.runShareLoop)
	s.tasks.Start(s.runSaveLoop)
	s.tasks.Start(s.runStandbyLoop)
}

var errReturning = errors.New("the node is taking back its share of the summaries")

// Ready fails until the node has its share, so that a rolling restart does not stop the next one before.
func (s *Service) Ready() error {
	if !syncutil.IsClosed(s.hasReturned) {
		return errReturning
	}
	return nil
}

// Close stops the background work, and saves the demands that the node has not handed over.
func (s *Service) Close() {
	s.shareTask.Stop()
	s.tasks.Stop()
	s.saveDemands()
}

func newRequestEncoder() *wire.Encoder { return &wire.Encoder{Bytes: []byte{protocolVersion}} }

func (s *Service) callNode(ctx context.Context, node topology.NodeID, method string, request *wire.Encoder) error {
	_, err := s.config.Summaries.CallOwner(ctx, node, method, request.Bytes)
	return err
}

// countSeconds is deferred.
func (s *Service) countSeconds(action string, start time.Time) {
	s.seconds.WithLabelValues(action).Add(time.Since(start).Seconds())
}
