// Package placement decides which summaries are maintained, on which pane grid
// and by which nodes. All other summaries are rebuilt on each read.
//
// # Contract
//
// Every node runs one Service. It reports the node's reads and the state of its
// summaries to the coordinator, and applies the replicated plan. The Service of
// the coordinator also plans. Only the plan and the sizes of summaries are durable:
// a new coordinator keeps them, and learns the workload again from the next reports.
//
// A plan changes costs, never answers (invariant I8), so a lost report or a node
// with an old plan is harmless. docs/placement.md describes the model.
package placement

import (
	"cmp"
	"context"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"panedb/internal/compiler"
	"panedb/internal/coordinator"
	"panedb/internal/rpc"
	"panedb/internal/summary"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
)

const (
	// tickInterval separates the reports of a node that has reads.
	tickInterval = time.Second
	// statusTicks and idleTicks separate the reports of a node's summaries, and those of an idle node.
	statusTicks = 5
	idleTicks   = 60
	// planInterval separates plans when nothing urgent has happened.
	planInterval = 10 * time.Second
	// The pause after a plan or a probe is dutyFactor times its CPU time, up to maxPause.
	dutyFactor = 10
	maxPause   = 4 * time.Second
	// discoveryPause separates probes during a discovery, and plans then use up to half of the time.
	discoveryPause = 200 * time.Millisecond
	callTimeout    = 5 * time.Second
	// probeTimeout bounds one batch of probes.
	probeTimeout = time.Minute
)

// coreCount is read before a node raises GOMAXPROCS above the cores that it may use.
var coreCount = runtime.GOMAXPROCS(0)

// Cluster is the part of *coordinator.Service that placement uses.
type Cluster interface {
	LocalNode() topology.NodeID
	Map() *topology.Map
	IsCoordinator() bool
	ListSlowNodes(ctx context.Context) []topology.NodeID
	CoordinatorAddress() string
	ReadEpoch(ctx context.Context) (coordinator.Published, error)
	GetDocument(key string) (value []byte, changed <-chan struct{})
	PutDocument(ctx context.Context, key string, value []byte) error
}

// Summaries is the part of *summary.Service that placement uses.
type Summaries interface {
	SetPlan(summary.Plan)
	TakeUsage() []summary.Usage
	ListStatuses() []summary.Status
	Measure(ctx context.Context, epoch topology.Epoch, summaries []compiler.Summary, isUrgent bool) []summary.Measurement
}

// Config holds the dependencies and settings of a Service.
type Config struct {
	Cluster   Cluster
	Summaries Summaries
	Transport *rpc.Transport
	// Mode defaults to ModeAuto. That of the coordinator applies, unless SetMode overrides it.
	Mode Mode
	// SummaryMemory is this node's budget in bytes.
	SummaryMemory int64
	Logger        *slog.Logger
	Registerer    prometheus.Registerer
}

// Service is one node's part of placement. It is safe for concurrent use.
type Service struct {
	config      Config
	metrics     *metrics
	cancel      context.CancelFunc
	loops       sync.WaitGroup
	inspections *semaphore.Weighted

	// storedMutex guards stored, and orders the calls of SetPlan.
	storedMutex sync.Mutex
	stored      storedPlan
	// hasNewPlan asks for an early report of the summaries, so that the planner knows which warm-ups have begun.
	hasNewPlan atomic.Bool

	// mutex guards planner, which is nil unless this node is the coordinator.
	mutex   sync.Mutex
	planner *planner
}

// Start starts a Service and registers its handlers with the transport.
func Start(config Config) *Service {
	config.Mode = cmp.Or(config.Mode, ModeAuto)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	ctx, cancel := context.WithCancel(context.Background())
	s := &Service{config: config, metrics: newMetrics(config.Registerer), cancel: cancel, inspections: semaphore.NewWeighted(1)}
	config.Transport.Handle(reportMethod, s.handleReport)
	handleInspection(s, statusMethod, s.serveStatus)
	handleInspection(s, explainMethod, s.serveExplain)
	for _, loop := range []func(context.Context){s.runApplyLoop, s.runReportLoop, s.runPlanLoop, s.runProbeLoop} {
		s.loops.Go(func() { loop(ctx) })
	}
	return s
}

// Close stops the Service. The summaries keep the last plan.
func (s *Service) Close() {
	s.cancel()
	s.loops.Wait()
}

func (s *Service) runApplyLoop(ctx context.Context) {
	for {
		_, changed := s.applyStoredPlan()
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

// applyStoredPlan gives the summaries the replicated plan, and returns it.
func (s *Service) applyStoredPlan() (storedPlan, <-chan struct{}) {
	s.storedMutex.Lock()
	defer s.storedMutex.Unlock()
	// In this order, the base is at least as new as the delta.
	deltaData, changed := s.config.Cluster.GetDocument(deltaDocumentKey)
	baseData, _ := s.config.Cluster.GetDocument(baseDocumentKey)
	isChanged, err := s.stored.update(baseData, deltaData)
	if err != nil {
		s.config.Logger.Warn("Ignoring a placement plan that cannot be read", "err", err)
	}
	if isChanged {
		s.config.Summaries.SetPlan(summary.Plan{Placements: s.stored.listPlacements()})
		s.hasNewPlan.Store(true)
	}
	return s.stored, changed
}

func (s *Service) runReportLoop(ctx context.Context) {
	informedAddress, hasWarmUps := "", false
	for tick := 0; syncutil.Sleep(ctx, tickInterval); tick++ {
		r := report{node: s.config.Cluster.LocalNode(), resources: s.getResources(), usages: s.config.Summaries.TakeUsage()}
		address := s.config.Cluster.CoordinatorAddress()
		if tick%statusTicks == 0 || address != informedAddress || hasWarmUps || s.hasNewPlan.Swap(false) {
			hasWarmUps = false
			for _, status := range s.config.Summaries.ListStatuses() {
				r.entries = append(r.entries, newEntryReport(status))
				hasWarmUps = hasWarmUps || status.State == summary.StateWarming
			}
		}
		if address == "" || len(r.usages)+len(r.entries) == 0 && address == informedAddress && tick%idleTicks != 0 {
			continue
		}
		callContext, cancel := context.WithTimeout(ctx, callTimeout)
		if _, err := s.config.Transport.Call(callContext, address, reportMethod, r.encode()); err == nil {
			informedAddress = address
		} else {
			s.config.Logger.Debug("Sending a placement report failed", "coordinator", address, "err", err)
		}
		cancel()
	}
}

func (s *Service) getResources() resources {
	return resources{s.config.SummaryMemory, coreCount}
}

func (s *Service) handleReport(_ context.Context, request []byte) ([]byte, error) {
	r, err := decodeReport(request)
	if err != nil {
		return nil, err
	}
	return nil, s.usePlanner(func(p *planner) { p.addReport(r, time.Now()) })
}

// usePlanner calls use with the mutex held, unless this node is not the coordinator.
func (s *Service) usePlanner(use func(*planner)) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.config.Cluster.IsCoordinator() {
		if s.planner != nil {
			s.planner = nil
			s.metrics.setTotals(Totals{})
		}
		return coordinator.ErrNoCoordinator.Errorf("node %d is not the coordinator", s.config.Cluster.LocalNode())
	}
	if s.planner == nil {
		stored, _ := s.applyStoredPlan()
		s.planner = newPlanner(s.config.Mode, s.config.Cluster.Map().PartitionLabel, s.getResources(), stored.listPlacements(), time.Now())
		data, _ := s.config.Cluster.GetDocument(sizesDocumentKey)
		sizes, err := decodeSizes(data)
		if err != nil {
			s.config.Logger.Warn("Ignoring summary sizes that cannot be read", "err", err)
		}
		s.planner.restoreSizes(sizes)
	}
	if mode := s.getMode(); mode != s.planner.mode {
		s.planner.mode, s.planner.hasNews, s.planner.searchedAt = mode, true, time.Time{}
	}
	use(s.planner)
	return nil
}

func (s *Service) runPlanLoop(ctx context.Context) {
	var mapVersion uint64
	var storedSizes map[string]size
	sizesStoredAt := time.Now()
	for pause := tickInterval; syncutil.Sleep(ctx, pause); {
		start, cluster, slow := time.Now(), s.config.Cluster.Map(), s.config.Cluster.ListSlowNodes(ctx)
		var placements []summary.Placement
		isPlanned, pauseFactor := false, time.Duration(dutyFactor)
		// An error means that another node plans.
		_ = s.usePlanner(func(p *planner) {
			p.setSlowNodes(slow)
			if isPlanned = p.hasNews || cluster.Version != mapVersion || start.Sub(p.last.now) >= planInterval; isPlanned {
				flipCount := p.flipCount
				placements, mapVersion = p.makePlan(cluster, s.config.Cluster.LocalNode(), start), cluster.Version
				s.metrics.flips.Add(float64(p.flipCount - flipCount))
				s.metrics.setTotals(p.last.getTotals())
			}
			if p.discovery.isActive() {
				pauseFactor = 1
			}
		})
		if pause = min(max(pauseFactor*time.Since(start), tickInterval), maxPause); isPlanned {
			s.metrics.planDuration.Observe(time.Since(start).Seconds())
			s.storePlan(ctx, placements)
			if time.Since(sizesStoredAt) > sizesInterval {
				storedSizes, sizesStoredAt = s.storeSizes(ctx, storedSizes), time.Now()
			}
		}
	}
}

// storeSizes replicates the planner's sizes if they differ from stored, and returns those now stored.
func (s *Service) storeSizes(ctx context.Context, stored map[string]size) map[string]size {
	var sizes map[string]size
	if s.usePlanner(func(p *planner) { sizes = p.collectSizes() }) != nil || !hasNewSizes(sizes, stored) || !s.putDocument(ctx, sizesDocumentKey, encodeSizes(sizes)) {
		return stored
	}
	return sizes
}

// storePlan replicates placements. After a failure, the next plan writes the changes again.
func (s *Service) storePlan(ctx context.Context, placements []summary.Placement) {
	stored, _ := s.applyStoredPlan()
	if key, data := stored.prepareWrite(placements); key != "" {
		s.putDocument(ctx, key, data)
	}
}

// putDocument reports whether the write succeeded.
func (s *Service) putDocument(ctx context.Context, key string, data []byte) bool {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	s.metrics.writtenBytes.Add(float64(len(data)))
	err := s.config.Cluster.PutDocument(ctx, key, data)
	if err != nil && ctx.Err() != context.Canceled {
		s.config.Logger.Warn("Storing a placement document failed", "key", key, "bytes", len(data), "err", err)
	}
	return err == nil
}

func (s *Service) runProbeLoop(ctx context.Context) {
	for pause := tickInterval; syncutil.Sleep(ctx, pause); {
		var batch []compiler.Summary
		isUrgent := false
		err := s.usePlanner(func(p *planner) { batch, isUrgent = p.listProbes(time.Now()), p.discovery.isActive() })
		if pause = tickInterval; isUrgent {
			pause = discoveryPause
		}
		if err != nil || len(batch) == 0 {
			continue
		}
		if cpu, err := s.probeSummaries(ctx, batch, isUrgent); err == nil && !isUrgent {
			pause = min(dutyFactor*cpu, maxPause)
		}
	}
}

// probeSummaries measures the sizes of summaries for the planner, and returns the CPU time.
func (s *Service) probeSummaries(ctx context.Context, batch []compiler.Summary, isUrgent bool) (cpu time.Duration, err error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	published, err := s.config.Cluster.ReadEpoch(ctx)
	if err != nil {
		return 0, err
	}
	measurements := s.config.Summaries.Measure(ctx, published.Epoch, batch, isUrgent)
	err = s.usePlanner(func(p *planner) {
		for i, measured := range measurements {
			p.addProbe(batch[i], measured, time.Now())
			cpu += measured.CPU
		}
	})
	s.metrics.probeCPU.Add(cpu.Seconds())
	return cpu, err
}
