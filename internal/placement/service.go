// Package placement decides which summaries keep a live tail, and which shared
// summaries a scan computes for the reads that wait for it.
//
// # Contract
//
// Every node runs one Service. All reads that can share a summary go to one owner, so each
// node plans by itself, from its own reads and within its own budget. Only the mode, and
// the shards that an owner has given away, are replicated.
//
// Prices come from counted work and from samples of the series index, never from elapsed
// time. A plan changes costs, never answers (invariant I8). docs/placement.md describes the model.
package placement

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"panedb/internal/budget"
	"panedb/internal/compiler"
	"panedb/internal/operator"
	"panedb/internal/rpc"
	"panedb/internal/summary"
	"panedb/internal/syncutil"
	"panedb/internal/tenant"
	"panedb/internal/topology"
	"panedb/internal/work"
)

const (
	// A node plans every tickInterval while demands change, and otherwise every planInterval.
	tickInterval = time.Second
	planInterval = 15 * time.Second
	// The pause after a plan is at least dutyFactor times its duration, up to planInterval.
	dutyFactor  = 200
	callTimeout = 10 * time.Second
)

// Cluster is the part of *coordinator.Service that placement uses.
type Cluster interface {
	LocalNode() topology.NodeID
	Map() *topology.Map
	IsCoordinator() bool
	ReadEpoch(ctx context.Context) (topology.Published, error)
	GetDocument(key string) (value []byte, changed <-chan struct{})
	PutDocument(ctx context.Context, key string, value []byte) error
}

// Summaries is the part of *summary.Service that placement uses.
type Summaries interface {
	SetPolicy(summary.Policy)
	SetRouting(summary.Routing)
	SetPlan(summary.Plan)
	FindOwner(compiler.Summary) topology.NodeID
	GetTileBudget() int64
	CountStoredPanes(summary.Placement) int
	ListStatuses() []summary.Status
	SampleSeries(ctx context.Context, epoch topology.Epoch, selection summary.Selection) (summary.SeriesSample, error)
}

// Evaluator is the part of *operator.Evaluator that placement uses.
type Evaluator interface {
	EstimateWork(request operator.Request, seriesCount int, oldestTime int64) (work.Counts, error)
}

// Config holds the dependencies and settings of a Service.
type Config struct {
	Cluster   Cluster
	Summaries Summaries
	Evaluator Evaluator
	// GetMemoryShare, if set, returns the fraction of the budget that a tenant's planned summaries may take, or 0 for all.
	GetMemoryShare func(tenant.ID) float64
	Transport      *rpc.Transport
	// Budget may be nil.
	Budget *budget.Budget
	// Mode defaults to ModeAuto. SetMode overrides it.
	Mode       Mode
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Service is one node's part of placement. It is safe for concurrent use.
type Service struct {
	config  Config
	metrics *metrics
	cancel  context.CancelFunc
	loops   sync.WaitGroup

	estimator *estimator
	demands   *demandSet
	last      atomic.Pointer[round]
	// inspectionMutex keeps inspections to one core.
	inspectionMutex sync.Mutex
}

// round is one solved plan. It is immutable.
type round struct {
	*problem
	mode      Mode
	plannedAt time.Time
	// flipCount is cumulative.
	flipCount int
	// scanStatuses has, by local expression, the summaries that are demoted or in the plan.
	scanStatuses map[string][]summary.Status
}

// Start starts a Service on a node that has joined a cluster, and registers its handlers with the transport.
func Start(config Config) *Service {
	config.Mode = cmp.Or(config.Mode, ModeAuto)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	ctx, cancel := context.WithCancel(context.Background())
	s := &Service{
		config: config, metrics: newMetrics(config.Registerer), cancel: cancel,
		estimator: newEstimator(config, config.Cluster.Map().PartitionLabel), demands: newDemandSet(config.Budget),
	}
	s.last.Store(&round{})
	s.updatePlan(ctx)
	s.applyRouting()
	config.Summaries.SetPolicy(s)
	handleInspection(s, statusMethod, s.serveStatus)
	handleInspection(s, explainMethod, s.serveExplain)
	handleInspection(s, loadMethod, s.serveLoad)
	s.loops.Go(func() { s.runBalanceLoop(ctx) })
	s.loops.Go(func() { s.runRoutingLoop(ctx) })
	s.loops.Go(func() { s.runPlanLoop(ctx) })
	return s
}

// Close stops the Service. The summaries keep the last plan.
func (s *Service) Close() {
	s.cancel()
	s.loops.Wait()
}

// RecordRead implements summary.Policy.
func (s *Service) RecordRead(usage summary.Usage) { s.demands.addRead(usage, time.Now()) }

// unknownScanCost is assumed if the sample of a metric has failed, so that the scan does not pass as a light one.
const unknownScanCost = time.Second

// EstimateScan implements summary.Policy.
func (s *Service) EstimateScan(ctx context.Context, epoch topology.Epoch, usage summary.Usage) (cost time.Duration, bytes int64) {
	e := s.estimator
	e.loadStatistics(ctx, epoch, usage, (*statistics).canPriceScan)
	read := e.getProfile(usage.Summary)
	readSize := e.getSize(read)
	if !read.isPinned && slices.Contains(readSize.samples, nil) {
		return unknownScanCost, maxSharedScanBytes
	}
	oldestTime := epoch.Watermark
	for _, sample := range readSize.samples {
		if sample != nil {
			oldestTime = min(oldestTime, sample.oldestTime)
		}
	}
	seconds := e.estimateSteps(read, readSize, usage.Steps, oldestTime)
	return time.Duration(seconds * float64(time.Second)), e.boundTableBytes(read, usage.Steps.Count)
}

// ChooseSources implements summary.Policy.
func (s *Service) ChooseSources(usages []summary.Usage) []summary.Source {
	last := s.last.Load()
	return s.estimator.chooseSources(usages, last.scanStatuses, min(last.prices.Budget/2, maxSharedScanBytes), last.solution.BytePrice)
}

func (s *Service) runPlanLoop(ctx context.Context) {
	for pause := tickInterval; syncutil.Sleep(ctx, pause); {
		start, last := time.Now(), s.last.Load()
		if s.demands.isChanged.Load() || s.getMode() != last.mode || last.mode == ModeMaintainAll || start.Sub(last.plannedAt) >= planInterval {
			s.updatePlan(ctx)
			start = s.last.Load().plannedAt
		}
		pause = min(max(dutyFactor*time.Since(start), tickInterval), planInterval)
		if s.config.Cluster.IsCoordinator() {
			s.removeObsoleteDocuments(ctx)
		}
	}
}

// renewStatistics samples the metrics of demands again, as far as that is due.
func (s *Service) renewStatistics(ctx context.Context, demands []demand) {
	if !slices.ContainsFunc(demands, func(d demand) bool { return d.paneWidth > 0 }) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	published, err := s.config.Cluster.ReadEpoch(ctx)
	for _, d := range demands {
		if err == nil && ctx.Err() == nil && d.paneWidth > 0 {
			s.estimator.loadStatistics(ctx, published.Epoch, d.last, (*statistics).isCurrent)
		}
	}
}

func (s *Service) updatePlan(ctx context.Context) {
	demands := s.demands.listActive(time.Now())
	s.renewStatistics(ctx, demands)
	s.estimator.nodeCount.Store(int64(max(len(s.config.Cluster.Map().Nodes), 1)))
	s.estimator.partitionCount.Store(int64(len(s.config.Cluster.Map().Partitions)))
	next, statuses := &round{mode: s.getMode(), plannedAt: time.Now()}, s.config.Summaries.ListStatuses()
	next.problem = s.estimator.makePlan(next.mode, demands, statuses, s.config.Summaries.GetTileBudget())
	plan, flipCount := next.getPlan()
	if next.mode == ModeMaintainAll {
		plan.CoresPerByte = 0
	}
	s.config.Summaries.SetPlan(plan)

	next.flipCount = s.last.Load().flipCount + flipCount
	next.scanStatuses = listScanStatuses(s.config.Summaries.ListStatuses())
	s.last.Store(next)
	s.metrics.flips.Add(float64(flipCount))
	s.metrics.setTotals(next.sumSolution(next.solution))
	s.metrics.planDuration.Observe(time.Since(next.plannedAt).Seconds())
}
