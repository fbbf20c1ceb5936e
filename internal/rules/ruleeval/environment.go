package ruleeval

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"panedb/internal/budget"
	"panedb/internal/ingest"
	"panedb/internal/query"
	"panedb/internal/rules/ruleset"
	"panedb/internal/tenant"
	"panedb/internal/topology"
	"panedb/internal/work"
)

// Cluster is the part of the coordinator that rules use.
type Cluster interface {
	ruleset.Cluster
	// GuessEpoch returns an epoch whose number is 0 if the node has not heard from a coordinator lately.
	GuessEpoch() topology.Published
	// ReadEpoch returns the newest published epoch, once the local documents are at least those at its opening.
	ReadEpoch(ctx context.Context) (topology.Published, error)
	// WaitEpoch returns an epoch opened after the call, with at least minWatermark.
	WaitEpoch(ctx context.Context, minWatermark int64) (topology.Published, error)
}

// Engine evaluates queries. *query.Engine implements it.
type Engine interface {
	Instant(context.Context, query.Request) (*query.Result, error)
	Range(context.Context, query.Request) (*query.Result, error)
	RangeBatch(context.Context, topology.Published, []query.BatchQuery) []query.BatchResult
	CheckCounterInput(ctx context.Context, epoch topology.Epoch, function string, read query.CopiedSelector) error
}

// Appender saves samples. *ingest.Service implements it.
type Appender interface {
	Append(context.Context, []ingest.Sample, ingest.AppendOptions) error
	GetDeletionCounts() ingest.DeletionCounts
	FenceWrites(context.Context) error
}

// Config holds the parts of a node that rules of both kinds use.
type Config struct {
	// Tenant owns the rules, and all that they read and write. It defaults to tenant.Anonymous.
	Tenant tenant.ID
	// MemoryLimit is the node's --memory-limit.
	MemoryLimit int64
	Budget      *budget.Budget
	// GetClusterTime defaults to time.Now.
	GetClusterTime func() time.Time

	Cluster    Cluster
	Summaries  query.Summaries
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Environment is the rule set, the read and write paths and the lifetime that the services of one rule set share.
// Its fields must not change once a goroutine uses them.
type Environment struct {
	*ruleset.Store
	Config                   Config
	GetClock, GetClusterTime func() time.Time
	// SharedCluster has the documents of all tenants, and Config.Cluster only those of Config.Tenant.
	SharedCluster Cluster
	// Engine and appender are set after the services exist, because the engine reads the recorded points.
	Engine   Engine
	Appender Appender

	// Context ends with stop. tasks counts the goroutines that run until then.
	Context context.Context
	Stop    context.CancelFunc
	Tasks   sync.WaitGroup

	logLimiter                                     rate.Sometimes
	evaluations, evaluationFailures, refusedWrites prometheus.Counter
}

// NewEnvironment applies the defaults of config.
func NewEnvironment(config Config) *Environment {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if config.GetClusterTime == nil {
		config.GetClusterTime = time.Now
	}
	config.Tenant = cmp.Or(config.Tenant, tenant.Anonymous)
	shared := config.Cluster
	if config.Tenant != tenant.Anonymous {
		config.Cluster, config.Logger = tenantCluster{shared, config.Tenant}, config.Logger.With("tenant", config.Tenant.String())
	}
	s := &Environment{
		Store: ruleset.NewStore(config.Cluster, config.Logger), Config: config, SharedCluster: shared,
		GetClock: time.Now, GetClusterTime: config.GetClusterTime, logLimiter: rate.Sometimes{Interval: 10 * time.Second},
	}
	s.AssignmentSeed = config.Tenant.Hash()
	s.Context, s.Stop = context.WithCancel(WithReservedCapacity(s.WithTenant(context.Background())))
	s.evaluations = s.NewCounter("panedb_rule_evaluations_total", "Evaluations of one rule, over one or more steps.")
	s.evaluationFailures = s.NewCounter("panedb_rule_evaluation_failures_total", "Evaluations of one rule that failed.")
	s.refusedWrites = s.NewCounter("panedb_rule_refused_writes_total", "Writes of rule output in which some samples were refused.")
	return s
}

// StartLoops runs each loop in a goroutine, until stop.
func (s *Environment) StartLoops(loops ...func(context.Context)) {
	for _, run := range loops {
		s.Tasks.Go(func() { run(s.Context) })
	}
}

func (s *Environment) NewCounter(name, help string) prometheus.Counter {
	return promauto.With(s.Config.Registerer).NewCounter(prometheus.CounterOpts{Name: name, Help: help})
}

// RegisterMeters exports the cost of each kind of work, by its label value.
func (s *Environment) RegisterMeters(meters map[string]*work.Meter) {
	for name, meter := range meters {
		promauto.With(s.Config.Registerer).NewCounterFunc(prometheus.CounterOpts{
			Name: "panedb_rule_cost_seconds_total", Help: "Counted cost, on all nodes, of the queries of this node's rules.", ConstLabels: prometheus.Labels{"work": name},
		}, func() float64 { return meter.GetCounts().GetCost().Seconds() })
	}
}

// VisitEpochs calls visit with the newest epoch after each publication, until ctx ends.
func (s *Environment) VisitEpochs(ctx context.Context, visit func(topology.Published)) {
	for number := uint64(0); ; {
		published, err := s.Config.Cluster.WaitPublished(ctx, number)
		if err != nil || ctx.Err() != nil {
			return
		}
		number = published.Number
		visit(published)
	}
}

// VisitQuietEpochs is VisitEpochs without the epochs that close a current pane, at which alert rules need the cores.
func (s *Environment) VisitQuietEpochs(ctx context.Context, visit func(topology.Published)) {
	var watermark int64
	hasSkipped := false
	s.VisitEpochs(ctx, func(published topology.Published) {
		hasSkipped, watermark = !hasSkipped && published.Watermark == watermark+topology.PaneWidth, published.Watermark
		if !hasSkipped {
			visit(published)
		}
	})
}

// historyIdleFactor is the ratio of idle to busy time of an evaluation loop during a history load.
const historyIdleFactor = 9

// ThrottleDuringHistory leaves the cores to a history load, by skipping some of its epochs.
func (s *Environment) ThrottleDuringHistory(visit func(topology.Published)) func(topology.Published) {
	var resumeAt time.Time
	return func(published topology.Published) {
		start, rules := s.GetClock(), s.GetRuleSet().CurrentRules
		isCurrent := func(member *ruleset.Rule) bool { return published.Watermark > member.GetHistoryEnd() }
		if start.Before(resumeAt) && !slices.ContainsFunc(rules, isCurrent) {
			return
		}
		visit(published)
		resumeAt = s.GetClock().Add(historyIdleFactor * s.GetClock().Sub(start))
	}
}

func WithReservedCapacity(ctx context.Context) context.Context {
	return work.WithOrigin(ctx, work.Origin{IsReserved: true})
}
