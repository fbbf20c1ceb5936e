// Package fanout evaluates summaries and raw selections on the replicas of all partitions, at one epoch.
//
// # Contract
//
// Every node runs one Service, which both sends fan-outs and serves those of other nodes.
// A fan-out uses exactly one reply for each partition, or fails with an error that names
// the missing partitions. Any replica gives the same bytes, so requests are retried and hedged.
package fanout

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"panedb/internal/budget"
	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/errid"
	"panedb/internal/operator"
	"panedb/internal/rpc"
	"panedb/internal/store"
	"panedb/internal/syncutil"
	"panedb/internal/tenant"
	"panedb/internal/topology"
	"panedb/internal/wire"
	"panedb/internal/work"
)

// The refusals of this package.
var (
	// ErrIncomplete reports partitions that no replica could read at the epoch.
	ErrIncomplete = errid.Define("partitions-unavailable", errid.Unavailable)
	// ErrMemoryLimit reports a read that needs more memory than it may use.
	ErrMemoryLimit = errid.Define("query-memory-limit", errid.Limit)

	ErrNotJoined = ErrIncomplete.Errorf("this node has not joined a cluster yet")
	ErrClosed    = ErrIncomplete.Errorf("this node is shutting down")
)

// Partitions gives access to this node's replicas. *partition.Set implements it.
type Partitions interface {
	// OpenReader waits until the replica has applied the barrier of epoch. If it
	// has, OpenReader succeeds even though ctx has ended.
	OpenReader(ctx context.Context, partition topology.PartitionID, epoch topology.Epoch, tenantID tenant.ID) (*store.Reader, error)
}

// Config holds the dependencies and settings of a Service. The zero value of a setting selects its default.
type Config struct {
	View       topology.View
	Transport  *rpc.Transport
	Partitions Partitions
	// Evaluator runs summaries on this node's replicas. The caller closes it after the Service.
	Evaluator *operator.Evaluator
	// Budget and Queue may be nil.
	Budget *budget.Budget
	Queue  *work.Queue
	// UnavailableTimeout is how long a read retries a partition that no replica
	// can serve before it fails with ErrIncomplete. The default is 10 s.
	UnavailableTimeout time.Duration
	Logger             *slog.Logger
	Registerer         prometheus.Registerer
}

// Service is one node's part of all fan-outs. It is safe for concurrent use.
type Service struct {
	config  Config
	tasks   *syncutil.TaskGroup
	peers   *peers
	outages outages
	// These hold the merged replies of running fan-outs.
	replyAccount, reservedReplyAccount *budget.Account
	dictionaries                       *dictionaryCache
	coalescer                          *coalescer
	recurring                          recurringRequests
}

type metrics struct {
	joinedAdvances, wonHedges, lostHedges prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	hedges := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "panedb_summary_hedges_total", Help: "Slow calls repeated on other replicas, by whether those were much faster.",
	}, []string{"outcome"})
	return &metrics{
		joinedAdvances: factory.NewCounter(prometheus.CounterOpts{
			Name: "panedb_summary_joined_advances_total", Help: "Owners' requests to this node that shared the evaluation of another owner's.",
		}),
		wonHedges:  hedges.WithLabelValues("won"),
		lostHedges: hedges.WithLabelValues("lost"),
	}
}

// New starts a Service and registers its handlers with the transport.
func New(config Config) *Service {
	config.UnavailableTimeout = cmp.Or(config.UnavailableTimeout, 10*time.Second)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	s := &Service{
		config: config, tasks: syncutil.NewTaskGroup(), dictionaries: newDictionaryCache(config.Budget),
		replyAccount:         config.Budget.NewAccount("merged-replies", budget.ClassRead),
		reservedReplyAccount: config.Budget.NewAccount("merged-replies", budget.ClassWrite),
	}
	s.recurring.requests = map[recurringKey]recurringRequest{}
	counters := newMetrics(config.Registerer)
	s.peers = newPeers(config.View, config.Transport, s.tasks, counters)
	s.coalescer = &coalescer{tasks: s.tasks, timeout: coalesceTimeout, evaluate: s.evaluateLocally, joinedCount: counters.joinedAdvances, arrivals: map[string]*arrivals{}}

	config.Transport.Handle(evaluateMethod, rpc.CatchPanics(newAssignmentHandler(decodeEvaluation, s.serveEvaluation, Outcome.encode)))
	config.Transport.Handle(warmMethod, rpc.CatchPanics(newAssignmentHandler(decodeWarmRequest, s.serveEvaluation, func(Outcome, *wire.Encoder) {})))
	changesQuery.register(s)
	gapsQuery.register(s)
	samplesQuery.register(s)
	seriesQuery.register(s)
	labelsQuery.register(s)
	sampledSeriesQuery.register(s)
	s.tasks.Start(s.dictionaries.runSweepLoop)
	return s
}

// Close stops all background work. The transport's handlers keep serving this node's replicas until it is closed.
func (s *Service) Close() { s.tasks.Stop() }

// CountNodes returns the number of members of the cluster.
func (s *Service) CountNodes() int { return s.peers.countNodes() }

// IsLocal reports whether node is this node.
func (s *Service) IsLocal(node topology.NodeID) bool { return s.peers.isLocal(node) }

// IsAvailable reports whether node responds, or has paused only briefly.
func (s *Service) IsAvailable(node topology.NodeID) bool { return s.peers.isAvailable(node) }

// ExplainDeadline replaces an exceeded deadline by an ErrIncomplete if some of partitions, or of all if it is nil, are in an outage.
func (s *Service) ExplainDeadline(err error, partitions []topology.PartitionID) error {
	return s.outages.explainDeadline(err, partitions)
}

// NewReceiver returns the receiver of the groups of summary that sender returns.
func (s *Service) NewReceiver(summary compiler.Summary, sender topology.NodeID) *cell.Receiver {
	return s.dictionaries.getDictionary(getDictionaryKey(summary)).NewReceiver(uint32(sender))
}

// NewReservation returns a Reservation for the replies of a fan-out, in the class of its work.Origin.
func (s *Service) NewReservation(ctx context.Context) *budget.Reservation {
	if work.GetOrigin(ctx).IsReserved {
		return s.reservedReplyAccount.NewReservation()
	}
	return s.replyAccount.NewReservation()
}

// reserveCall returns the memory of one call to a peer. It is nil for reserved work, whose calls are never refused.
func (s *Service) reserveCall(ctx context.Context) (memory *budget.Reservation, release func()) {
	if work.GetOrigin(ctx).IsReserved {
		return nil, func() {}
	}
	memory = s.replyAccount.NewReservation()
	return memory, memory.Close
}

// CallOwner runs a method on another node, and fails once the node is no longer available.
func (s *Service) CallOwner(ctx context.Context, owner topology.NodeID, method string, request []byte) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.peers.watch(ctx, owner, func(bool) {
		if !s.peers.isAvailable(owner) {
			cancel()
		}
	})
	memory, release := s.reserveCall(ctx)
	defer release()
	reply, err := s.peers.call(ctx, owner, method, request, memory)
	if err != nil {
		s.config.Logger.Debug("A call to the owner of a summary failed", "owner", owner, "method", method, "err", err)
		return nil, err
	}
	return reply, nil
}
