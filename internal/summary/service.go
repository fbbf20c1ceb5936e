package summary

import (
	"cmp"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"panedb/internal/rpc"
)

// Service is one node's part of the read path. It is safe for concurrent use.
type Service struct {
	config  Config
	metrics *metrics
	tasks   *taskGroup
	peers   *peers
	outages outages
	// A node holds a gather slot while it waits for the slots of lower relays and
	// for serve slots on other nodes, so each kind is separate to exclude a
	// deadlock. gatherSlots is indexed by relay level, with 0 for the root.
	gatherSlots   [maxRelayLevel + 1]slots
	serveSlots    slots
	seedSlots     orderedSemaphore
	expensiveGate expensiveGate
	wideSlots     orderedSemaphore

	router    *router
	rebuilds  rebuildSet
	seeds     seedCache
	usage     usageRecorder
	owner     *owner
	coalescer *coalescer
	// planMutex gives the router and the owner the same order of plans.
	planMutex sync.Mutex

	correctionsBehindAt atomic.Pointer[time.Time]
}

// New starts a Service and registers its handlers with the transport.
func New(config Config) *Service {
	config.RebuildMemory = cmp.Or(config.RebuildMemory, 4<<30)
	config.UnavailableTimeout = cmp.Or(config.UnavailableTimeout, 10*time.Second)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	s := &Service{
		config: config, tasks: newTaskGroup(), serveSlots: newSlots(), router: newRouter(),
		rebuilds: rebuildSet{running: map[rebuildKey]*rebuild{}}, usage: usageRecorder{entries: map[usageKey]*Usage{}},
	}
	s.seedSlots.freeCount, s.expensiveGate.turn.freeCount = seedSlotCount, 1
	s.wideSlots.freeCount = wideSlotCount
	for level := range s.gatherSlots {
		s.gatherSlots[level] = newSlots()
	}
	s.peers, s.owner = newPeers(config.View, config.Transport, s.tasks), newOwner(s)
	s.coalescer = &coalescer{tasks: s.tasks, timeout: coalesceTimeout, evaluate: s.evaluateLocally, arrivals: map[string]*arrivals{}}
	s.metrics = newMetrics(config.Registerer, s.owner)
	config.Transport.Handle(evaluateMethod, rpc.CatchPanics(s.handleEvaluate))
	config.Transport.Handle(readCellsMethod, rpc.CatchPanics(s.handleReadCells))
	config.Transport.Handle(seedMethod, s.handleSeed)
	samplesQuery.register(s)
	seriesQuery.register(s)
	labelsQuery.register(s)
	s.tasks.start(s.owner.runAdvanceLoop)
	return s
}

// Close stops all background work and fails the reads that depend on it. The
// transport's handlers keep serving this node's replicas until it is closed.
func (s *Service) Close() { s.tasks.stop() }
