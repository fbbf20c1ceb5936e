package alerting

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"
	"unique"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/budget"
	"panedb/internal/rpc"
	"panedb/internal/rules/alertstore"
	"panedb/internal/rules/condition"
	"panedb/internal/rules/notifier"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/topology"
)

// RecordingRules is all that alert rules need of the recording rules, besides the views that their queries read.
type RecordingRules interface {
	condition.RecordingRules
	// VisitRecordingHealth calls visit for each current recording rule that this node evaluates.
	VisitRecordingHealth(visit func(*ruleset.Rule, ruleeval.Health))
}

// Config holds the settings and dependencies that only alert rules have.
type Config struct {
	AlertmanagerURLs []string
	// GetTenantAlertmanagers is that of notifier.Config.
	GetTenantAlertmanagers func() []string
	// Ledger is shared by the Services of a node. It may be nil if there is only one.
	Ledger *Ledger
	// ExternalURL is the base of the links in alerts.
	ExternalURL string
	// MaxStartDelay is that of notifier.Config.
	MaxStartDelay time.Duration
	// HadRulesAtStart reports that the node's own files have rules.
	HadRulesAtStart bool
	// IsRemoved, unless it is nil, reports that the cluster has told this node of its removal.
	IsRemoved func() bool

	Recordings RecordingRules
	// ListRunningRestores, unless it is nil, describes the backups that are being restored.
	ListRunningRestores func() map[int64]ruleeval.RunningRestore
	// Transport may be nil on a single node.
	Transport  *rpc.Transport
	StateTable alertstore.Table
}

// Service evaluates the alert rules of one node. It is safe for concurrent use.
type Service struct {
	*ruleeval.Environment
	recordings      RecordingRules
	conditions      *condition.Reader
	listRestores    func() map[int64]ruleeval.RunningRestore
	transport       *rpc.Transport
	stateTable      alertstore.Table
	externalURL     externalURL
	hadRulesAtStart bool
	isRemoved       func() bool
	alertBudget     int // the active alerts that fit Config.MemoryLimit
	ledger          *Ledger
	httpClient      *http.Client
	notifier        *notifier.Notifier
	metrics         *metrics

	// alertRules holds this node's alert rules by ID. Each map is immutable.
	alertRules   atomic.Pointer[map[string]*alertRule]
	evaluator    evaluator
	fence        fence
	progress     progress
	publications publicationLog
	incomplete   *alertRule
	// unownedDescription holds the argument of ReportUnownedRules.
	unownedDescription atomic.Pointer[string]
	dispatchRequests   chan struct{}
	outputQueue        outputQueue
	outputWriter       sync.Once

	annotationCache          *budget.Cache[annotationKey, cachedAnnotation]
	alertMemory, tableMemory *budget.Account
}

type externalURL struct {
	text   string
	parsed *url.URL
}

// New returns a service that is not started.
func New(env *ruleeval.Environment, config Config) (*Service, error) {
	parsedURL, err := url.Parse(config.ExternalURL)
	if err != nil {
		return nil, err
	}
	memory := env.Config.Budget
	s := &Service{
		Environment: env, recordings: config.Recordings, stateTable: config.StateTable, hadRulesAtStart: config.HadRulesAtStart, isRemoved: config.IsRemoved,
		externalURL: externalURL{config.ExternalURL, parsedURL}, conditions: condition.NewReader(env, config.Recordings), listRestores: config.ListRunningRestores, transport: config.Transport,
		alertBudget: int(env.Config.MemoryLimit / memoryPerAlert),
		ledger:      cmp.Or(config.Ledger, &Ledger{}),
		httpClient:  notifier.NewHTTPClient(),
		incomplete:  newAlertRule(IncompleteRule), dispatchRequests: make(chan struct{}, 1),
		outputQueue:     outputQueue{isFilled: make(chan struct{}, 1), hasWritten: make(chan struct{}, 1)},
		annotationCache: budget.NewCache[annotationKey, cachedAnnotation](memory, "alert-annotations", env.Config.MemoryLimit/256),
		alertMemory:     memory.NewAccount("alerts", budget.ClassWrite),
		tableMemory:     memory.NewAccount("alert-tables", budget.ClassWrite),
	}
	s.evaluator = evaluator{
		Service: s, mainGroup: ruleGroup{batchSteps: 1}, catchUpGroup: ruleGroup{batchSteps: maxBatchSteps},
		savedTimes: ruleeval.SavedTimes{},
	}
	s.notifier, s.incomplete.isClaimed = s.newNotifier(config), true
	s.incomplete.isKnownEmpty.Store(true)
	// No stored series has the cause of the node's own alert, so it links to the UI's list of rules.
	s.incomplete.outbox = notifier.NewOutbox(notifier.OutboxConfig{
		RuleID: IncompleteRule.RuleID, AlertName: IncompleteRule.Name, Source: s.incomplete, Validity: incompleteAlertValidity, LinkPath: "/#alerts",
	}, unique.Make(labels.EmptyLabels()))
	s.notifier.AddOutbox(s.incomplete.outbox)
	s.alertRules.Store(&map[string]*alertRule{})
	s.progress.advancedAt = time.Now()
	s.metrics = newMetrics(s)
	return s, nil
}

// Start begins to evaluate the alert rules of this node.
func (s *Service) Start() {
	s.StartLoops(s.runAlertEvaluator, s.runPublicationLog, s.runOutputWriter, s.runDispatcher, s.runFence, s.runSplitter)
}

// Close follows the end of the loops. It resolves no alert: another node takes the rules over.
func (s *Service) Close() {
	s.evaluator.backgroundRuns.Wait()
	s.notifier.Close()
	s.ledger.removeTenant(s.Config.Tenant)
}

// EvaluateAndSave does the work of the loops of Start for one epoch, except for notifications, for a
// caller that publishes the epochs itself. It reports whether any rule has advanced.
func (s *Service) EvaluateAndSave(ctx context.Context, published topology.Published) (hasAdvanced bool) {
	sumEvaluationTimes := func() (sum int64) {
		for _, state := range *s.alertRules.Load() {
			sum += state.evaluatedAt + state.markedThrough + int64(state.nextOutputSequence)
		}
		return sum + s.evaluator.readerEpochCount
	}
	s.outputWriter.Do(func() { s.StartLoops(s.runOutputWriter) })
	previous := sumEvaluationTimes()
	s.evaluator.evaluateEpoch(ctx, published)
	s.evaluator.backgroundRuns.Wait()
	for s.outputQueue.count.Load() > 0 && ctx.Err() == nil {
		s.evaluator.flushOutputs(ctx)
	}
	return previous != sumEvaluationTimes()
}

func (s *Service) newExpander(ctx context.Context) *expander {
	return &expander{ctx: ctx, engine: s.Engine, externalURL: s.externalURL, externalLabels: s.GetExternalLabels(), maxOutputBytes: maxTemplateBytes, annotationCache: s.annotationCache}
}

// visitHealth calls visit for each current rule that this node evaluates.
func (s *Service) visitHealth(visit func(*ruleset.Rule, ruleeval.Health)) {
	for _, state := range *s.alertRules.Load() {
		state.mutex.Lock()
		definition, current := state.rule, s.getObservedHealth(state, s.GetClock())
		state.mutex.Unlock()
		if definition.Until == 0 {
			visit(definition, current)
		}
	}
	s.recordings.VisitRecordingHealth(visit)
}
