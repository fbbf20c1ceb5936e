package summary

import (
	"cmp"
	"context"
	"log/slog"
	"runtime"
	"sync/atomic"

	"panedb/internal/budget"
	"panedb/internal/compiler"
	"panedb/internal/fanout"
	"panedb/internal/operator"
	"panedb/internal/rpc"
	"panedb/internal/syncutil"
	"panedb/internal/tilestore"
	"panedb/internal/topology"
)

// Service is one node's part of the read path. It is safe for concurrent use.
type Service struct {
	*fanout.Service
	config  Config
	metrics *metrics
	tasks   *syncutil.TaskGroup

	descriptors *budget.Cache[compiler.Fingerprint, *descriptor]
	ruleCells   *budget.Cache[Key, *ruleCells]
	rebuilds    batcher[*rebuildRequest]
	owner       *owner
	// store is nil without Config.Directory.
	store *tilestore.Store

	routing    atomic.Pointer[Routing]
	policy     atomic.Pointer[Policy]
	capacity   capacity
	graphBytes atomic.Int64
}

// New starts a Service and registers its handlers with the transport.
func New(config Config) *Service {
	config.CoreCount = cmp.Or(config.CoreCount, runtime.GOMAXPROCS(0))
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	s := &Service{
		config: config, tasks: syncutil.NewTaskGroup(),
		Service: fanout.New(fanout.Config{
			View: config.View, Transport: config.Transport, Partitions: config.Partitions, Evaluator: config.Evaluator, Budget: config.Budget, Queue: config.Queue,
			UnavailableTimeout: config.UnavailableTimeout, Logger: config.Logger, Registerer: config.Registerer,
		}),
		ruleCells:   budget.NewCache[Key, *ruleCells](config.Budget, "rule-cells", config.Budget.GetLimit()/ruleCellsDivisor),
		descriptors: budget.NewCache[compiler.Fingerprint, *descriptor](config.Budget, "summary-descriptors", descriptorCacheBytes),
	}
	s.routing.Store(initialRouting)
	s.SetPolicy(exactPolicy{})
	s.rebuilds.tasks, s.rebuilds.run = s.tasks, s.runRebuilds
	s.owner = newOwner(s)
	s.metrics = newMetrics(config.Registerer, s)

	if config.Directory != "" {
		s.store = tilestore.Open(tilestore.Config{
			Directory: config.Directory, ClusterID: config.ClusterID, Transport: config.Transport, CallPeer: s.CallOwner,
			Budget: config.Budget, Logger: config.Logger, Registerer: config.Registerer,
			GetClusterVersion: func() topology.ClusterVersion { return cmp.Or(config.View.Map(), &topology.Map{}).ClusterVersion },
		})
		tiles := s.store.SelectTiles(func(tilestore.Tile) bool { return true })
		s.tasks.Start(func(ctx context.Context) { s.owner.removeFutureTiles(ctx, tiles) })
		s.tasks.Start(s.runSaveLoop)
	} else {
		close(s.owner.isLoaded)
	}
	config.Transport.Handle(readMethod, rpc.CatchPanics(s.handleRead))
	s.tasks.Start(s.owner.runDispatchLoop)
	return s
}

// Close saves the tiles, stops all background work and fails the reads that depend on it. The
// transport's handlers keep serving this node's replicas until it is closed.
func (s *Service) Close() {
	if s.store != nil && s.tasks.GetContext().Err() == nil {
		ctx, cancel := context.WithTimeout(context.Background(), finalSaveTimeout)
		defer cancel()
		s.store.Flush(ctx) // The answers come first, since they are worth most.
		s.SaveTiles(ctx)
		s.store.Close(ctx)
	}
	s.tasks.Stop()
	s.Service.Close()
}

// GetEvaluator returns Config.Evaluator.
func (s *Service) GetEvaluator() *operator.Evaluator { return s.config.Evaluator }

// GetTileStore returns nil without Config.Directory.
func (s *Service) GetTileStore() *tilestore.Store { return s.store }

// GetNewestEpoch returns the newest epoch that an advance or a read has had.
func (s *Service) GetNewestEpoch() topology.Epoch {
	s.owner.mutex.Lock()
	defer s.owner.mutex.Unlock()
	return s.owner.newestEpoch
}
