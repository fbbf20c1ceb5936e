package recording

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"panedb/internal/budget"
	"panedb/internal/coordinator/metadata"
	"panedb/internal/ingest"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/summary"
	"panedb/internal/tenant"
	"panedb/internal/topology"
	"panedb/internal/work"
)

// Service computes and stores recorded points on one node. It is safe for concurrent use.
type Service struct {
	*ruleeval.Environment
	// Deleter is set together with Appender.
	Deleter Deleter
	// GetTenantService returns the Service of another tenant on this node. It is set together with Deleter.
	GetTenantService func(tenant.ID) *Service
	// EraseTiles is tilestore.Store.EraseTiles. It may be replaced before StartRecording.
	EraseTiles func(id tenant.ID, minEpoch uint64)
	// Watch is shared by the Services of a node. It may be replaced before the first read.
	Watch   *Watch
	metrics metrics
	// startMutex serializes this node's changes of the StartDocument.
	startMutex  sync.Mutex
	start       document[ruleset.StartDocument]
	deletions   document[deletionState]
	deletionLog document[deletionLog]
	// failedCalls, and failedReports of takeResult, are used only in the Service of tenant.Anonymous.
	failedCalls, failedReports failedCallTable
	restores                   document[restoreLeases]
	inputAges                  document[metadata.RuleInputAges]
	importedTimes              document[importedTimes]
	awaitedBackup              document[awaitedBackup]
	restoredSteps              document[RecordedSteps]

	recorder   recorder
	pointFence atomic.Pointer[pointFence]
	// pointFenceRefreshes serializes the changes of pointFence.
	pointFenceRefreshes *semaphore.Weighted
	sharedChecks        sharedChecks
	history             historyCache
	markers             atomic.Pointer[recordingMarkers]
	// markerReads lets one query at a time read the markers.
	markerReads    *semaphore.Weighted
	viewCache      *budget.Cache[viewKey, ruleeval.RulePoints]
	rewriteCache   *budget.Cache[rewriteKey, *parsedQuery]
	windowEndCache *budget.Cache[digestKey, []summary.Series]
	digestCache    *budget.Cache[digestKey, digestSet]
	checkCache     *budget.Cache[check, []int64]
	// writtenRanges holds the ranges in which a search has found a sample.
	writtenRanges           *budget.Cache[searchKey, struct{}]
	startCache              *budget.Cache[startKey, int64]
	pointMemory, viewMemory *budget.Account

	// mutex guards ownedRecordings. Each map is immutable.
	mutex           sync.Mutex
	ownedRecordings map[string]*ownedRecording
}

type metrics struct {
	inexactExpansions               *prometheus.CounterVec
	probeWork, checkWork, storeWork work.Meter
}

// New returns a service that is not started.
func New(env *ruleeval.Environment) *Service {
	config := env.Config
	s := &Service{
		Environment: env, EraseTiles: func(tenant.ID, uint64) {}, Watch: &Watch{}, pointFenceRefreshes: semaphore.NewWeighted(1), markerReads: semaphore.NewWeighted(1),
		start:          document[ruleset.StartDocument]{cluster: config.Cluster, key: ruleset.StartDocumentKey},
		deletions:      document[deletionState]{cluster: env.SharedCluster, key: deletionsKey},
		deletionLog:    document[deletionLog]{cluster: config.Cluster, key: deletionLogKey},
		restores:       document[restoreLeases]{cluster: config.Cluster, key: restoresKey},
		inputAges:      document[metadata.RuleInputAges]{cluster: env.SharedCluster, key: metadata.RuleInputAgesKey},
		importedTimes:  document[importedTimes]{cluster: config.Cluster, key: importedTimesKey},
		awaitedBackup:  document[awaitedBackup]{cluster: env.SharedCluster, key: awaitedBackupKey},
		restoredSteps:  document[RecordedSteps]{cluster: config.Cluster, key: restoredStepsKey},
		viewCache:      budget.NewCache[viewKey, ruleeval.RulePoints](config.Budget, "rule-views", config.MemoryLimit/32),
		rewriteCache:   budget.NewCache[rewriteKey, *parsedQuery](config.Budget, "rule-rewrites", config.MemoryLimit/128),
		digestCache:    budget.NewCache[digestKey, digestSet](config.Budget, "rule-digests", config.MemoryLimit/64),
		windowEndCache: budget.NewCache[digestKey, []summary.Series](config.Budget, "rule-window-ends", config.MemoryLimit/128),
		checkCache:     budget.NewCache[check, []int64](config.Budget, "rule-checks", config.MemoryLimit/1024),
		writtenRanges:  budget.NewCache[searchKey, struct{}](config.Budget, "rule-checks", config.MemoryLimit/1024),
		startCache:     budget.NewCache[startKey, int64](config.Budget, "rule-starts", startCacheBytes),
		pointMemory:    config.Budget.NewAccount("recorded-points", budget.ClassWrite),
		viewMemory:     config.Budget.NewAccount("rule-view-reads", budget.ClassRead),
	}
	s.pointFence.Store(&pointFence{counts: ingest.DeletionCounts{}})
	s.sharedChecks.prefetches = make(chan prefetchRequest)
	s.history.reads = semaphore.NewWeighted(1)
	s.history.newest.Store(&historyState{})
	s.metrics.inexactExpansions = promauto.With(config.Registerer).NewCounterVec(prometheus.CounterOpts{
		Name: "panedb_rule_inexact_expansions_total", Help: "Selectors of a recorded name that gathered raw points, because the name differs from its expression at some of their steps.",
	}, []string{"name", "cause"})
	s.RegisterMeters(map[string]*work.Meter{"probes": &s.metrics.probeWork, "checks": &s.metrics.checkWork, "storing": &s.metrics.storeWork})
	return s
}

// StartRecording begins to probe the rules of this node and to store their points.
func (s *Service) StartRecording() {
	s.StartLoops(s.runRecorder, s.runProber, s.runCheckPrefetcher, s.runWatch)
	if s.Config.Tenant == tenant.Anonymous { // It advances the deletions of all.
		s.StartLoops(s.runDeletions)
	}
}

// RecordEpoch does the work of the loops of StartRecording for one epoch, for a caller that publishes the epochs itself.
func (s *Service) RecordEpoch(ctx context.Context, published topology.Published) {
	s.probeRecordings(ctx, published)
	s.storeFinalPoints(ctx, published)
	s.continueDeletions(ctx, published)
}

// VisitRecordingHealth calls visit for each current recording rule that this node evaluates.
func (s *Service) VisitRecordingHealth(visit func(*ruleset.Rule, ruleeval.Health)) {
	s.mutex.Lock()
	owned := s.ownedRecordings
	s.mutex.Unlock()
	for _, member := range s.GetRuleSet().CurrentRules {
		if state := owned[member.Name]; state != nil && member.IsRecording {
			visit(member, state.getHealth(member))
		}
	}
}

func (s *Service) getNow() int64 { return s.GetClusterTime().UnixMilli() }

func (s *Service) hasVersion3() bool {
	return s.Config.Cluster.Map().ClusterVersion >= topology.ClusterVersion3
}

func (s *Service) hasVersion6() bool {
	cluster := s.Config.Cluster.Map()
	return cluster != nil && cluster.ClusterVersion >= topology.ClusterVersion6
}

func (s *Service) hasVersion8() bool {
	return s.Config.Cluster.Map().ClusterVersion >= topology.ClusterVersion8
}
