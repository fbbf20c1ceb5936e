// Package node assembles the services of one node, and stops them in the
// reverse order. It holds no logic of its own beyond that wiring.
package node

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"panedb/internal/api"
	"panedb/internal/backup"
	"panedb/internal/budget"
	"panedb/internal/buildinfo"
	"panedb/internal/cardinality"
	"panedb/internal/coordinator"
	"panedb/internal/coordinator/bootstrap"
	"panedb/internal/handover"
	"panedb/internal/ingest"
	"panedb/internal/partition"
	"panedb/internal/placement"
	"panedb/internal/query"
	"panedb/internal/querylog"
	"panedb/internal/rpc"
	"panedb/internal/rpc/rawsocket"
	"panedb/internal/rules/ruler"
	"panedb/internal/store"
	"panedb/internal/summary"
	"panedb/internal/tenancy"
	"panedb/internal/topology"
	"panedb/internal/ui"
	"panedb/internal/work"
)

// drainTimeout is how long running client requests may take after a stop signal. It leaves 10 s
// of the supervisor's 45 s for the leadership transfers and the last saves.
const drainTimeout = 35 * time.Second

// shutdownFaultDelay is how long a stopping node may refuse connections before it reports a fault.
// It equals the time after which a node that has exited is unreachable.
const shutdownFaultDelay = 2 * time.Second

// Node holds the services of a running node.
type Node struct {
	config      Config
	registry    *prometheus.Registry
	memory      *budget.Budget
	queue       *work.Queue
	workerCount int // of the evaluation pool
	// fail stops the node with an error.
	fail    context.CancelCauseFunc
	closers []func() error
	writers knownWriters
	gate    bootstrap.Gate
	// started is set once every field below is assigned and every endpoint registered.
	started atomic.Bool
	// isStopping ends the readiness. The node still serves while it hands its work over.
	isStopping atomic.Bool
	// requests is read-locked by each request that this node serves itself, and locked for good when it stops doing so.
	requests sync.RWMutex
	// view is set once transport is, and the node knows its peers.
	view atomic.Pointer[topology.View]
	// drainDeadline is drainTimeout after the stop signal.
	drainDeadline time.Time

	server      *api.Server
	httpServer  *http.Server
	transport   *rpc.Transport
	partitions  *partition.Set
	coordinator *coordinator.Service
	tenants     *tenancy.Service
	summaries   *summary.Service
	engine      *query.Engine
	ingest      *ingest.Service
	rules       *ruler.Ruler
	placement   *placement.Service
	handover    *handover.Service
	backups     *backup.Service
}

// Run runs a node until ctx ends or the node fails. It then hands the node's derived
// work over, lets the running requests finish, and transfers its leaderships.
func Run(ctx context.Context, config Config) error {
	running, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	n := &Node{config: config, registry: newRegistry(), fail: fail, memory: newBudget(config)}
	n.workerCount = limitWorkers(addSpareProcessors(), config.MemoryLimit)
	n.queue = work.NewQueue(n.workerCount)
	n.registry.MustRegister(n.memory, n.queue)
	go controlMemory(running, config.MemoryLimit, n.memory, n.measureFileExcess)
	err := n.start(running)
	if err == nil {
		<-running.Done()
		err = context.Cause(running)
	}
	if ctx.Err() != nil {
		config.Logger.Info("Stopping")
		err = nil
	}
	return errors.Join(err, n.stop())
}

func (n *Node) addCloser(closer func() error) { n.closers = append(n.closers, closer) }

func (n *Node) start(ctx context.Context) error {
	ruleHangups, tenantHangups := n.notifyHangups(), n.notifyHangups()
	if err := n.openDataDirectory(); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", n.config.ListenAddress)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	queryLog := querylog.NewLog(n.config.SlowQueryThreshold, n.config.Logger)
	n.server = api.NewServer(api.Config{
		Tokens: n.config.Tokens, RefuseWrite: ingest.RefuseWrite, Budget: n.memory, MemoryLimit: n.config.MemoryLimit,
		AllowedOrigins: n.config.AllowedOrigins, QueryLog: queryLog, Logger: n.config.Logger, Registerer: n.registry,
		ReportRefusal: func(r *http.Request) { n.ingest.ReportRefusal(r) }, // n.ingest is set before the server gets a request.
	})
	n.server.CanProxyTenantTokens = func() bool { return (*n.view.Load()).Map().ClusterVersion >= topology.ClusterVersion6 }
	n.handleInit()
	n.startHTTP(rawsocket.WrapListener(listener))

	_, err = os.Stat(bootstrap.ReplicaDirectory(n.config.DataDirectory))
	isFirstStart := errors.Is(err, os.ErrNotExist)
	if err := n.joinCluster(ctx, listener.Addr().(*net.TCPAddr)); err != nil {
		return err
	}
	n.createTenants(isFirstStart)
	if err := n.startReadPath(); err != nil {
		return err
	}
	n.startPlacement()
	n.startHandover()
	n.startWritePath()
	n.startRules(ruleHangups)
	n.startTenants(tenantHangups)
	n.handleClusterEndpoints()
	n.startBackups()
	n.server.HandleDeletion(n.rules.DeleteSeries, n.forwardDeletion)
	cardinality.Register(n.server, cardinality.Config{Coordinator: n.coordinator, Transport: n.transport, Partitions: n.partitions})
	n.server.HandleQueryLog(querylog.NewService(queryLog, n.coordinator, n.transport))
	n.handleProfiles()
	n.server.Handle(api.Public, "GET /-/ready", http.HandlerFunc(n.serveReady))
	n.handleMetrics()
	for _, pattern := range ui.Patterns {
		n.server.Handle(api.Static, pattern, http.HandlerFunc(ui.Serve))
	}
	if isFirstStart {
		n.backups.WaitUntilTargetIsRead(ctx)
	}
	n.started.Store(true)
	n.config.Logger.Info("Started", "version", buildinfo.Version, "node", n.coordinator.LocalNode(), "clients", listener.Addr(), "peers", n.transport.Address())
	return nil
}

func (n *Node) joinCluster(ctx context.Context, listenAddress *net.TCPAddr) (err error) {
	n.transport, err = rpc.Listen(rpc.Config{
		Address: n.config.PeerListenAddress, AdvertiseAddress: n.config.PeerAdvertiseAddress, ClusterKey: n.config.ClusterKey,
		WrapSocket: rawsocket.Wrap, Budget: n.memory, Logger: n.config.Logger,
	})
	if err != nil {
		return err
	}
	n.addCloser(n.transport.Close)
	n.addCloser(n.closeListener) // Proxied requests need the transport.
	n.transport.Handle(proxyMethod, rpc.CatchPanics(n.serveProxied))

	n.partitions = partition.NewSet(partition.Config{
		Store:            store.Options{EpochRetention: n.config.EpochRetention, Memory: store.NewMemory(n.memory), NeedsLegacyManifest: n.mayPrecedeVersion4},
		SeriesLimitLabel: n.config.SeriesLimitLabel, Memory: n.memory, Logger: n.config.Logger, Registerer: n.registry,
	})
	config := n.config.Cluster
	config.EpochRetention, config.Gate = n.config.EpochRetention, &n.gate
	config.Directory, config.ClientAddress = n.config.DataDirectory, n.getClientAddress(listenAddress)
	config.SetView = func(view topology.View) { n.view.Store(&view) }
	config.ReplicaLabels = n.config.WriteLimits.ReplicaLabels
	config.Transport, config.Advance = n.transport, n.advanceSummaries
	config.Partitions = partition.Installer{Set: n.partitions, Directory: n.getBackupDirectory()}
	config.Budget, config.Logger, config.Registerer = n.memory, n.config.Logger, n.registry
	if n.coordinator, err = coordinator.Start(ctx, config); err != nil {
		return err
	}
	n.addCloser(n.coordinator.Close)
	go func() { n.fail(n.coordinator.WaitFatalError(ctx)) }()
	n.partitions.SetCorruptionHandler(n.coordinator.Host().ReportCorruption)
	return nil
}

func (n *Node) stop() error {
	n.drainDeadline = time.Now().Add(drainTimeout)
	ctx, cancel := context.WithDeadline(context.Background(), n.drainDeadline)
	defer cancel()
	n.isStopping.Store(true)
	hasSuccessors := n.started.Load() && n.coordinator.Ready() == nil && n.handover.HandOver(ctx, handoverTimeout)
	if n.partitions != nil {
		defer time.AfterFunc(shutdownFaultDelay, n.partitions.GetRefusalLog().RecordShutdown).Stop()
	}
	var errs []error
	if !hasSuccessors || !n.drainRequests(ctx) {
		errs = append(errs, n.closeListener())
	}
	for _, closer := range slices.Backward(n.closers) {
		errs = append(errs, closer())
	}
	return errors.Join(errs...)
}
