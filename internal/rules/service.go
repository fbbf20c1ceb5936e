// Package rules evaluates Prometheus alert and recording rules.
//
// # Contract
//
// The cluster has one rule set, a replicated document. Each rule is assigned to
// one live node, by the metric that it reads. A node that may have lost a rule stops
// sending its alerts. Two nodes can still evaluate one step, but only one can commit it.
//
// A node evaluates its alert rules together after each pane close, in event time,
// and applies each step once, in order, when its samples are complete enough. It commits
// the whole state of a rule to a replicated table, conditional on the previous commit, and
// only then sends notifications and writes ALERTS. The next evaluator continues from exactly
// that state. An evaluation that fails changes no alert. Each start and end of firing
// reaches Alertmanager at least once, in order for one alert.
//
// A recorded point is computed on demand while late samples can change it, and
// stored when they no longer can. Both give the same value.
package rules

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"net/url"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"panedb/internal/budget"
	"panedb/internal/ingest"
	"panedb/internal/query"
	"panedb/internal/rpc"
	"panedb/internal/summary"
	"panedb/internal/topology"
	"panedb/internal/work"
)

// Cluster is the part of the coordinator that a Service uses.
type Cluster interface {
	topology.View
	// GuessEpoch returns an epoch whose number is 0 if the node has not heard from a coordinator lately.
	GuessEpoch() topology.Published
	// ReadEpoch returns the newest published epoch, once the local documents are at least those at its opening.
	ReadEpoch(ctx context.Context) (topology.Published, error)
	// WaitEpoch returns an epoch opened after the call, with at least minWatermark.
	WaitEpoch(ctx context.Context, minWatermark int64) (topology.Published, error)
	// WaitPublished returns an epoch above afterNumber. It fails only when the node stops.
	WaitPublished(ctx context.Context, afterNumber uint64) (topology.Published, error)
	// SyncDocuments makes the local documents current, and returns an epoch opened after the call.
	SyncDocuments(ctx context.Context) (topology.Published, error)
	PutDocument(ctx context.Context, key string, value []byte) error
	// ReplaceDocument is PutDocument, unless the document differs from previous.
	// No earlier call takes effect after it, even if value equals previous.
	ReplaceDocument(ctx context.Context, key string, previous, value []byte) (isReplaced bool, err error)
	GetDocument(key string) (value []byte, changed <-chan struct{})
}

// Engine evaluates queries. *query.Engine implements it.
type Engine interface {
	Instant(context.Context, query.Request) (*query.Result, error)
	Range(context.Context, query.Request) (*query.Result, error)
	RangeBatch(context.Context, topology.Published, []query.BatchQuery) []query.BatchResult
}

// Appender saves samples. *ingest.Service implements it.
type Appender interface {
	Append(context.Context, []ingest.Sample, ingest.AppendOptions) error
	GetDeletionCounts() ingest.DeletionCounts
	FenceWrites(context.Context) error
}

// Config holds the settings and dependencies of a Service.
type Config struct {
	// Patterns are the globs of this node's rule files (--rules).
	Patterns         []string
	AlertmanagerURLs []string
	// ExternalURL is the base of the links in alerts.
	ExternalURL string
	// ExternalLabels become part of the rule set that this node loads (--external-label).
	ExternalLabels map[string]string
	// Directory holds the digest of the rules that this node loaded last.
	Directory string

	// MemoryLimit is the node's --memory-limit, which bounds its active alerts.
	MemoryLimit int64
	Budget      *budget.Budget

	// GetClusterTime is the base of a firing alert's end. It defaults to time.Now.
	GetClusterTime func() time.Time

	// HasDeltas is query.Config.HasDeltas.
	HasDeltas func() bool

	Cluster    Cluster
	Producers  Producers
	StateTable StateTable
	Transport  *rpc.Transport
	Summaries  query.Summaries
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Service runs on every node. It is safe for concurrent use.
type Service struct {
	config                        Config
	getClock                      func() time.Time
	getClusterTime                func() time.Time
	minFiringTime, inhibitorDelay time.Duration
	alertBudget                   int // the active alerts that fit Config.MemoryLimit
	engine                        Engine
	appender                      Appender
	externalURL                   externalURL
	httpClient                    *http.Client
	metrics                       *metrics
	logLimiter                    rate.Sometimes
	ctx                           context.Context
	stop                          context.CancelFunc
	tasks                         sync.WaitGroup

	// startDefinitions are the rules of this node's files when it started.
	startDefinitions []Definition
	// reloadMutex serializes the loads of this node, and guards hasLoaded.
	reloadMutex sync.Mutex
	hasLoaded   bool
	installed   atomic.Pointer[installedRuleSet]
	// installMutex serializes the changes of installed.
	installMutex sync.Mutex

	// alertRules holds this node's alert rules by ID. Each map is immutable.
	alertRules       atomic.Pointer[map[string]*alertRule]
	evaluator        evaluator
	fence            fence
	progress         progress
	publications     publicationLog
	incomplete       *alertRule
	dispatchRequests chan struct{}
	outputQueue      outputQueue

	recorder   recorder
	pointFence atomic.Pointer[pointFence]
	// pointFenceRefreshes serializes the changes of pointFence.
	pointFenceRefreshes *semaphore.Weighted
	sharedChecks        sharedChecks
	history             historyCache
	markers             atomic.Pointer[recordingMarkers]
	// markerReads lets one query at a time read the markers.
	markerReads                          *semaphore.Weighted
	viewCache                            *budget.Cache[viewKey, rulePoints]
	rewriteCache                         *budget.Cache[rewriteKey, *parsedQuery]
	windowEndCache                       *budget.Cache[digestKey, []summary.Series]
	digestCache                          *budget.Cache[digestKey, digestSet]
	checkCache                           *budget.Cache[check, []int64]
	annotationCache                      *budget.Cache[annotationKey, cachedAnnotation]
	startCache                           *budget.Cache[startKey, int64]
	alertMemory, pointMemory, viewMemory *budget.Account
	statusMemory, tableMemory            *budget.Account

	// mutex guards the fields below. Each map is immutable.
	mutex           sync.Mutex
	senders         map[string]*sender
	sendersKey      string
	assignment      *assignment
	ownedRecordings map[string]*ownedRecording
}

type externalURL struct {
	text   string
	parsed *url.URL
}

// New loads this node's rule files and returns a Service that is not started.
func New(config Config) (*Service, error) {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if config.GetClusterTime == nil {
		config.GetClusterTime = time.Now
	}
	definitions, err := loadFiles(config.Patterns, config.Logger)
	if err != nil {
		return nil, err
	}
	parsedURL, err := url.Parse(config.ExternalURL)
	if err != nil {
		return nil, err
	}
	s := &Service{
		config: config, externalURL: externalURL{config.ExternalURL, parsedURL}, startDefinitions: definitions,
		alertBudget: int(config.MemoryLimit / memoryPerAlert),
		httpClient:  newAlertmanagerClient(http2PingTimeout),
		logLimiter:  rate.Sometimes{Interval: 10 * time.Second},
		incomplete:  newAlertRule(incompleteRule), dispatchRequests: make(chan struct{}, 1),
		outputQueue: outputQueue{isFilled: make(chan struct{}, 1), hasWritten: make(chan struct{}, 1)},
		getClock:    time.Now, getClusterTime: config.GetClusterTime, pointFenceRefreshes: semaphore.NewWeighted(1), minFiringTime: minFiringTime, inhibitorDelay: inhibitorDelay, markerReads: semaphore.NewWeighted(1),
		viewCache:      budget.NewCache[viewKey, rulePoints](config.Budget, "rule-views", config.MemoryLimit/32),
		rewriteCache:   budget.NewCache[rewriteKey, *parsedQuery](config.Budget, "rule-rewrites", config.MemoryLimit/128),
		digestCache:    budget.NewCache[digestKey, digestSet](config.Budget, "rule-digests", config.MemoryLimit/64),
		windowEndCache: budget.NewCache[digestKey, []summary.Series](config.Budget, "rule-window-ends", config.MemoryLimit/128),
		checkCache:     budget.NewCache[check, []int64](config.Budget, "rule-checks", config.MemoryLimit/1024),
		startCache:     budget.NewCache[startKey, int64](config.Budget, "rule-starts", startCacheBytes),
		alertMemory:    config.Budget.NewAccount("alerts", budget.ClassWrite), pointMemory: config.Budget.NewAccount("recorded-points", budget.ClassWrite),
		annotationCache: budget.NewCache[annotationKey, cachedAnnotation](config.Budget, "alert-annotations", config.MemoryLimit/256),
		tableMemory:     config.Budget.NewAccount("alert-tables", budget.ClassWrite),
		viewMemory:      config.Budget.NewAccount("rule-view-reads", budget.ClassRead), statusMemory: config.Budget.NewAccount("alert-lists", budget.ClassRead),
	}
	s.evaluator = evaluator{
		Service: s, mainGroup: ruleGroup{batchSteps: 1}, catchUpGroup: ruleGroup{batchSteps: maxBatchSteps},
		savedTimes: savedTimes{}, gate: gate{service: s, sets: map[string]*producerSet{}},
	}
	s.incomplete.isRestored = true
	s.pointFence.Store(&pointFence{counts: ingest.DeletionCounts{}})
	s.ctx, s.stop = context.WithCancel(withReservedCapacity(context.Background()))
	s.sharedChecks.prefetches = make(chan prefetchRequest)
	s.history.reads = semaphore.NewWeighted(1)
	s.history.newest.Store(&historyState{})
	s.alertRules.Store(&map[string]*alertRule{})
	s.installed.Store(&installedRuleSet{set: &ruleSet{}})
	s.progress.advancedAt = time.Now()
	s.metrics = newMetrics(config.Registerer, s)
	return s, nil
}

// Start begins to evaluate rules with engine, and to save their output with
// appender. It reloads the rule files for each signal from reloads.
func (s *Service) Start(engine Engine, appender Appender, reloads <-chan os.Signal) {
	s.engine, s.appender = engine, appender
	s.tasks.Go(func() { s.runReloads(s.ctx, reloads) })
	s.config.Transport.Handle(statusMethod, s.handleStatus)
	for _, run := range []func(context.Context){
		s.publishAtStart, s.runAlertEvaluator, s.runPublicationLog, s.runOutputWriter, s.runDispatcher, s.runFence,
		s.runRecorder, s.runProber, s.runCheckPrefetcher, s.runSplitter,
	} {
		s.tasks.Go(func() { run(s.ctx) })
	}
}

// Close stops the Service. It resolves no alert: another node takes the rules over.
func (s *Service) Close() error {
	s.stop()
	s.tasks.Wait()
	s.evaluator.backgroundRuns.Wait()
	s.httpClient.CloseIdleConnections()
	return nil
}

// visitEpochs calls visit with the newest epoch after each publication, until ctx ends.
func (s *Service) visitEpochs(ctx context.Context, visit func(topology.Published)) {
	for number := uint64(0); ; {
		published, err := s.config.Cluster.WaitPublished(ctx, number)
		if err != nil || ctx.Err() != nil {
			return
		}
		number = published.Number
		visit(published)
	}
}

// visitQuietEpochs is visitEpochs without the epochs that close a current pane, at which alert rules need the cores.
func (s *Service) visitQuietEpochs(ctx context.Context, visit func(topology.Published)) {
	var watermark int64
	hasSkipped := false
	s.visitEpochs(ctx, func(published topology.Published) {
		hasSkipped, watermark = !hasSkipped && published.Watermark == watermark+topology.PaneWidth, published.Watermark
		if !hasSkipped {
			visit(published)
		}
	})
}

// historyIdleFactor is the ratio of idle to busy time of an evaluation loop during a history load.
const historyIdleFactor = 9

// throttleDuringHistory leaves the cores to a history load, by skipping some of its epochs.
func (s *Service) throttleDuringHistory(visit func(topology.Published)) func(topology.Published) {
	var resumeAt time.Time
	return func(published topology.Published) {
		start, rules := s.getClock(), s.getRuleSet().rules
		isCurrent := func(member *rule) bool { return published.Watermark > member.getHistoryEnd() }
		if start.Before(resumeAt) && !slices.ContainsFunc(rules, isCurrent) {
			return
		}
		visit(published)
		resumeAt = s.getClock().Add(historyIdleFactor * s.getClock().Sub(start))
	}
}

func (s *Service) newExpander(ctx context.Context) *expander {
	return &expander{ctx: ctx, engine: s.engine, externalURL: s.externalURL, externalLabels: s.getRuleSet().ExternalLabels, maxOutputBytes: maxTemplateBytes, annotationCache: s.annotationCache}
}

// visitHealth calls visit for each current rule that this node evaluates.
func (s *Service) visitHealth(visit func(*rule, health)) {
	for _, state := range *s.alertRules.Load() {
		state.mutex.Lock()
		definition, current := state.rule, state.health
		state.mutex.Unlock()
		if definition.Until == 0 {
			visit(definition, current)
		}
	}
	s.mutex.Lock()
	owned := s.ownedRecordings
	s.mutex.Unlock()
	for _, member := range s.getRuleSet().rules {
		if state := owned[member.Name]; state != nil && member.IsRecording {
			visit(member, state.getHealth(member))
		}
	}
}

func withReservedCapacity(ctx context.Context) context.Context {
	return work.WithOrigin(ctx, work.Origin{IsReserved: true})
}
