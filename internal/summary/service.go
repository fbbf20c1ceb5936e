package summary

import (
	"cmp"
	"context"
	"log/slog"
	"runtime"
	"sync/atomic"
	"time"

	"panedb/internal/budget"
	"panedb/internal/compiler"
	"panedb/internal/operator"
	"panedb/internal/rpc"
	"panedb/internal/work"
)

// Service is one node's part of the read path. It is safe for concurrent use.
type Service struct {
	config  Config
	metrics *metrics
	tasks   *taskGroup
	peers   *peers
	outages outages
	// These hold the merged replies of running fan-outs.
	replyAccount, reservedReplyAccount *budget.Account

	descriptors  *budget.Cache[compiler.Fingerprint, *descriptor]
	ruleCells    *budget.Cache[Key, *ruleCells]
	dictionaries *dictionaryCache
	rebuilds     batcher[*rebuildRequest]
	owner        *owner
	coalescer    *coalescer

	routing    atomic.Pointer[Routing]
	policy     atomic.Pointer[Policy]
	capacity   capacity
	graphBytes atomic.Int64
}

// New starts a Service and registers its handlers with the transport.
func New(config Config) *Service {
	config.UnavailableTimeout = cmp.Or(config.UnavailableTimeout, 10*time.Second)
	config.CoreCount = cmp.Or(config.CoreCount, runtime.GOMAXPROCS(0))
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	s := &Service{
		config: config, tasks: newTaskGroup(), replyAccount: config.Budget.NewAccount("merged-replies", budget.ClassRead),
		reservedReplyAccount: config.Budget.NewAccount("merged-replies", budget.ClassWrite),
		ruleCells:            budget.NewCache[Key, *ruleCells](config.Budget, "rule-cells", config.Budget.GetLimit()/ruleCellsDivisor),
		descriptors:          budget.NewCache[compiler.Fingerprint, *descriptor](config.Budget, "summary-descriptors", descriptorCacheBytes),
	}
	s.routing.Store(initialRouting)
	s.SetPolicy(exactPolicy{})
	s.rebuilds.tasks, s.rebuilds.run = s.tasks, s.runRebuilds
	s.owner, s.dictionaries = newOwner(s), newDictionaryCache(config.Budget)
	s.metrics = newMetrics(config.Registerer, s)
	s.peers = newPeers(config.View, config.Transport, s.tasks, s.metrics)
	s.coalescer = &coalescer{tasks: s.tasks, timeout: coalesceTimeout, evaluate: s.evaluateLocally, joinedCount: s.metrics.joinedAdvances, arrivals: map[string]*arrivals{}}

	config.Transport.Handle(evaluateMethod, rpc.CatchPanics(newAssignmentHandler(decodeEvaluation, s.serveEvaluation, outcome.encode)))
	config.Transport.Handle(readMethod, rpc.CatchPanics(s.handleRead))
	config.Transport.Handle(copyMethod, rpc.CatchPanics(s.handleCopy))
	changesQuery.register(s)
	gapsQuery.register(s)
	samplesQuery.register(s)
	seriesQuery.register(s)
	labelsQuery.register(s)
	sampledSeriesQuery.register(s)
	s.tasks.start(s.dictionaries.runSweepLoop)
	s.tasks.start(s.owner.runDispatchLoop)
	s.tasks.start(s.owner.runCopyLoop)
	if config.Directory != "" {
		s.tasks.start(newTileFiles(s.owner).run)
	} else {
		close(s.owner.isLoaded)
	}
	return s
}

// Close stops all background work and fails the reads that depend on it. The
// transport's handlers keep serving this node's replicas until it is closed.
func (s *Service) Close() { s.tasks.stop() }

// GetEvaluator returns Config.Evaluator.
func (s *Service) GetEvaluator() *operator.Evaluator { return s.config.Evaluator }

// newReservation returns a Reservation for the replies of a fan-out, in the class of its work.Origin.
func (s *Service) newReservation(ctx context.Context) *budget.Reservation {
	if work.GetOrigin(ctx).IsReserved {
		return s.reservedReplyAccount.NewReservation()
	}
	return s.replyAccount.NewReservation()
}
