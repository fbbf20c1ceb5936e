package operator

import (
	"cmp"
	"context"
	"runtime"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/budget"
	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/errid"
	"panedb/internal/matrix"
	"panedb/internal/operator/inputs"
	"panedb/internal/operator/local"
	"panedb/internal/operator/pool"
	"panedb/internal/store"
	"panedb/internal/topology"
	"panedb/internal/work"
)

var (
	// ErrNeedsGather means that the expression combines series that may be in
	// other partitions. The query must be compiled again, with per-series local
	// expressions only.
	ErrNeedsGather = local.ErrNeedsGather
	// ErrNeedsRawSamples means that the expression read native histograms that it
	// has no operator for. The query must be compiled again, onto raw samples.
	ErrNeedsRawSamples = errid.Define("needs-raw-samples", errid.Execution)
	// ErrMemoryLimit reports a result that outgrew its limit or the node's.
	ErrMemoryLimit = errid.Define("query-memory-limit", errid.Limit)
	// ErrNotLocal reports a summary outside the grammar of local expressions.
	ErrNotLocal = local.ErrNotLocal
)

// Config configures an Evaluator. The zero value of a field selects its default.
type Config struct {
	// PartitionLabel defaults to topology.DefaultPartitionLabel.
	PartitionLabel string
	// LookbackDelta is in milliseconds and defaults to topology.LookbackDelta.
	LookbackDelta int64
	// Workers is the number of threads that run units. The default leaves one
	// core to other work.
	Workers int
	// CacheBytes bounds the bindings and lookaheads kept between calls. The default is a third of Budget.
	CacheBytes int64
	// Budget holds the tables of running calls, and the caches. nil has no limit.
	Budget *budget.Budget
	// Queue admits the calls that are not reserved. nil admits all at once.
	Queue      *work.Queue
	Registerer prometheus.Registerer
}

// Partition is one partition at the epoch to evaluate.
type Partition struct {
	ID     topology.PartitionID
	Reader *store.Reader
	// Previous reads an earlier epoch. Only corrections need it.
	Previous *store.Reader
	// Cluster, unless it is nil, saves searches for the instances of other partitions.
	Cluster *topology.Map
}

// Request asks for the cells of one summary.
type Request struct {
	Summary compiler.Summary
	// Steps are the cells to compute. Count may be 0.
	Steps matrix.Steps
	// CorrectionSteps are the cells that the caller holds from the epoch of
	// Partition.Previous, none after its watermark. Count may be 0.
	CorrectionSteps matrix.Steps
	// MayReportStale allows Result.StaleSteps in place of corrections.
	MayReportStale bool
	// Partitions restricts the request to some of the call's partitions; nil means all.
	Partitions []topology.PartitionID
	// Groups restricts the result to these groups; nil means all.
	Groups []labels.Labels
	// Keys restricts the series that are read. It excludes Groups, Recurring and CorrectionSteps.
	Keys *compiler.KeySet
	// Recurring says that the summary is requested at every pane close, so its
	// bindings are worth keeping.
	Recurring bool
	// MaxBytes bounds the memory of the result; 0 means Config.MemoryLimit.
	MaxBytes int64
}

// Result answers one Request, for all of its partitions together.
type Result struct {
	// Table has the cells of Request.Steps. It is nil if there are no steps.
	Table *cell.Table
	// Corrections has the contributions that late samples changed, within
	// Request.CorrectionSteps. Its tables are nil where nothing changed.
	Corrections cell.Corrections
	// StaleSteps are the steps that late samples may have changed, if correcting them
	// would cost more than computing them again. Corrections is then empty.
	StaleSteps matrix.Steps
	// Err is set in place of the tables.
	Err error
	// Work was done for Table, and CorrectionWork for Corrections. Work that
	// several requests share is divided among them.
	Work, CorrectionWork work.Counts
	// SeriesCount is the number of series read for Table, once per selector.
	SeriesCount int
}

// Evaluator evaluates summaries. It is safe for concurrent use.
type Evaluator struct {
	config      Config
	pool        *pool.Pool
	expressions *budget.Cache[compiler.Fingerprint, *expression]
	cache       *bindingCache
	lateChanges *budget.Cache[lateChangeKey, []store.LateChange]
	selections  *budget.Cache[selectionKey, *cachedSelection]
	gapTracker  *inputs.Tracker
	workers     sync.Pool // of *worker
	// The tables of queries and of reserved calls are reserved from different accounts.
	queryTables, reservedTables *budget.Account

	scannedSeries               [scanCauseCount]prometheus.Counter
	elapsedSeconds, costSeconds *prometheus.CounterVec
	seriesSteps                 prometheus.Counter
}

// expressionCacheDivisor gives the share of the budget for compiled expressions.
const expressionCacheDivisor = 32

// New returns an Evaluator.
func New(config Config) *Evaluator {
	config.PartitionLabel = cmp.Or(config.PartitionLabel, topology.DefaultPartitionLabel)
	config.LookbackDelta = cmp.Or(config.LookbackDelta, topology.LookbackDelta)
	config.Workers = cmp.Or(config.Workers, max(runtime.GOMAXPROCS(0)-1, 1))
	config.CacheBytes = cmp.Or(config.CacheBytes, config.Budget.GetLimit()/3)
	e := &Evaluator{
		config:         config,
		pool:           pool.New(config.Workers),
		expressions:    budget.NewCache[compiler.Fingerprint, *expression](config.Budget, "operator-expressions", config.Budget.GetLimit()/expressionCacheDivisor).WithIdleTimeout(compiler.IdleTimeout),
		queryTables:    config.Budget.NewAccount("evaluation-tables", budget.ClassRead),
		reservedTables: config.Budget.NewAccount("evaluation-tables", budget.ClassWrite),
		cache:          newBindingCache(config.Budget, config.CacheBytes),
		lateChanges:    budget.NewCache[lateChangeKey, []store.LateChange](config.Budget, "late-changes", config.Budget.GetLimit()/lateChangeCacheDivisor).WithIdleTimeout(lookaheadIdleTimeout),
		gapTracker:     inputs.NewTracker(config.Budget),
		selections:     budget.NewCache[selectionKey, *cachedSelection](config.Budget, "selections", config.Budget.GetLimit()/selectionCacheDivisor).WithIdleTimeout(minIdleTimeout),
	}
	e.workers.New = func() any { return new(worker) }
	e.registerMetrics(promauto.With(config.Registerer))
	return e
}

func (e *Evaluator) registerMetrics(factory promauto.Factory) {
	e.elapsedSeconds = factory.NewCounterVec(prometheus.CounterOpts{
		Name: "panedb_operator_seconds_total", Help: "Time spent evaluating summaries. Pane closes, corrections and rules are reserved.",
	}, []string{"reserved"})
	e.costSeconds = factory.NewCounterVec(prometheus.CounterOpts{
		Name: "panedb_operator_cost_seconds_total", Help: "Cost of the counted work of the same evaluations.",
	}, []string{"reserved"})
	e.seriesSteps = factory.NewCounter(prometheus.CounterOpts{
		Name: "panedb_operator_series_steps_total", Help: "Series times steps evaluated, once per summary and selector.",
	})
	scannedSeries := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "panedb_operator_scanned_series_total", Help: "Series whose whole windows were decoded, by the cause that no lookahead served them.",
	}, []string{"cause"})
	for cause, name := range scanCauseNames {
		e.scannedSeries[cause] = scannedSeries.WithLabelValues(name)
	}
	addGauge := func(name, help string, read func() int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(read()) })
	}
	addGauge("panedb_operator_cache_bytes", "Memory of the shards, bindings and lookaheads kept between calls.", e.cache.account.GetUsedBytes)
	addGauge("panedb_operator_lookahead_bytes", "The part of panedb_operator_cache_bytes that lookaheads take.", e.cache.lookaheadBytes.Load)
	addGauge("panedb_operator_waiting_workers", "Evaluations with work that waits for a worker.",
		func() int64 { return int64(e.pool.CountWaiters()) })
}

// Close drops the cache and stops its timer.
func (e *Evaluator) Close() { e.cache.close() }

// EvaluateRequests returns one Result per request. A request that fails does not
// affect the others. All requests and readers have one tenant. The readers are not used after it returns.
//
// Unless the work.Origin of ctx is reserved, the call selects its series and then waits
// in Config.Queue, which may fail every request with work.ErrOverloaded. It does not
// call work.Record.
func (e *Evaluator) EvaluateRequests(ctx context.Context, partitions []Partition, requests []Request) []Result {
	isReserved := work.GetOrigin(ctx).IsReserved
	c := &call{Evaluator: e, ctx: ctx, task: e.newTask(isReserved), tableAccount: e.queryTables, partitions: partitions}
	if isReserved {
		c.tableAccount = e.reservedTables
	}
	if isReserved && work.GetOrigin(ctx).IsAdvance {
		c.task.MarkUrgent()
	}
	results := make([]Result, len(requests))
	defer c.releaseResources()
	var err error
	c.task.catchPanic(func() { err = c.evaluate(requests, results) })
	err = cmp.Or(c.task.getFailure(), err)
	var cost time.Duration
	for i, result := range results {
		cost += result.Work.GetCost() + result.CorrectionWork.GetCost()
		if err != nil {
			results[i] = Result{Err: err}
		}
	}
	e.elapsedSeconds.WithLabelValues(strconv.FormatBool(isReserved)).Add(c.task.GetElapsed().Seconds())
	e.costSeconds.WithLabelValues(strconv.FormatBool(isReserved)).Add(cost.Seconds())
	return results
}
