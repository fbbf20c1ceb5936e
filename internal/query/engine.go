// Package query answers PromQL: request -> epoch -> summaries -> final operators.
//
// # Contract
//
// A request reads one published epoch, and every subexpression sees exactly the
// samples of that epoch. Steps after its watermark are not evaluated. A request
// either gets a complete answer or an error; there are no partial answers.
//
// An answer is a function of the query and the epoch alone. Its values and their
// order do not depend on placement, on the node, or on the compiler.Level at
// which the query ran: every operator takes its rows in label order, sums are
// exact, and ties break by labels.
//
// An operator with no native implementation runs on Prometheus's engine, alone,
// over inputs that this package has already evaluated.
package query

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"golang.org/x/sync/semaphore"

	"panedb/internal/budget"
	"panedb/internal/compiler"
	"panedb/internal/errid"
	"panedb/internal/graph"
	"panedb/internal/matrix"
	"panedb/internal/operator/inputs"
	"panedb/internal/sketch"
	"panedb/internal/summary"
	"panedb/internal/tenant"
	"panedb/internal/topology"
	"panedb/internal/work"
)

// Epochs is the source of published epochs.
type Epochs interface {
	// ReadEpoch returns the newest published epoch, linearizably.
	ReadEpoch(ctx context.Context) (topology.Published, error)
	// GuessEpoch returns at once a published epoch that ReadEpoch will probably
	// return, or one whose number is 0.
	GuessEpoch() topology.Published
	// WaitEpoch returns an epoch opened after the call, with at least minWatermark.
	WaitEpoch(ctx context.Context, minWatermark int64) (topology.Published, error)
}

// Summaries is the source of data. *summary.Service implements it.
type Summaries interface {
	graph.Summaries
	ReadSamples(ctx context.Context, epoch topology.Epoch, selection summary.Selection) ([]summary.Series, error)
	ListSeries(ctx context.Context, epoch topology.Epoch, selection summary.Selection) ([]labels.Labels, error)
	ListLabelNames(ctx context.Context, epoch topology.Epoch, selection summary.Selection) ([]string, error)
	ListLabelValues(ctx context.Context, epoch topology.Epoch, name string, selection summary.Selection) ([]string, error)
	ListChanges(ctx context.Context, epoch topology.Epoch, tenantID tenant.ID, requests []inputs.ChangeRequest) ([]inputs.MetricChanges, error)
	ListGaps(ctx context.Context, epoch topology.Epoch, tenantID tenant.ID, requests []inputs.GapRequest) ([][]inputs.Report, error)
}

// Views serves the selectors of some metric names in place of Summaries, such
// as those of recording rules.
type Views interface {
	// Version changes whenever the result of IsView does.
	Version() uint64
	IsView(matchers []*labels.Matcher) bool
	// ReadSamples returns all samples of the selection, stored ones included, in
	// label order. It may evaluate queries with Consistency.At set to published.
	ReadSamples(ctx context.Context, published topology.Published, selection summary.Selection) ([]summary.Series, error)
}

// Approximator is an optional interface of Views.
type Approximator interface {
	// IsApproximate reports whether a query can select samples that were computed from a sketch.
	IsApproximate(text string) bool
}

// Config holds the dependencies and settings of an Engine.
type Config struct {
	// Tenant owns everything that the Engine reads. Engine.ForTenant serves the others.
	Tenant    tenant.ID
	Epochs    Epochs
	Summaries Summaries
	// Views and Forwarder may be nil.
	Views     Views
	Forwarder Forwarder
	// GetTenantSources serves Engine.ForTenant. If it is nil, other tenants have Summaries and no views.
	GetTenantSources func(tenant.ID) TenantSources
	// RestrictCoverage, if set, replaces the producers of a client's epoch by those of its tenants.
	RestrictCoverage func([]tenant.ID, topology.Published) topology.Published
	// GetDeltaIndex, if set, makes counter functions refuse OTLP deltas.
	GetDeltaIndex func() topology.DeltaIndex
	// DescribeCoverage, if set, returns where the series that rules write are incomplete for the steps of a client's query.
	DescribeCoverage func(ctx context.Context, published topology.Published, text string, steps matrix.Steps) (warnings, infos []string, err error)
	// GetClusterVersion, if set, excludes the plans that older nodes cannot evaluate.
	GetClusterVersion func() topology.ClusterVersion
	// IsHistoryEnding, if set, reports whether the senders of a new cluster have reached the present.
	IsHistoryEnding func() bool
	// PartitionLabel defaults to topology.DefaultPartitionLabel.
	PartitionLabel string
	Limits         Limits
	// Budget and Queue are those of the node. Either may be nil, for no limit.
	Budget *budget.Budget
	Queue  *work.Queue
	// Now defaults to time.Now. GetClusterTime, which is compared with the watermark and may jump, defaults to Now.
	Now, GetClusterTime func() time.Time
	Logger              *slog.Logger
	Registerer          prometheus.Registerer
}

// Engine answers queries. It is safe for concurrent use. Only StartPrefetching starts
// goroutines that outlive a call.
type Engine struct {
	// root is the result of NewEngine, of which the engines of other tenants are copies.
	root         *Engine
	config       Config
	plans        *budget.Cache[tenantKey[planKey], preparedPlan]
	levels       *budget.Cache[tenantKey[string], rememberedLevel]
	deltaNames   *budget.Cache[tenantKey[topology.Epoch], []string]
	restrictions *budget.Cache[restrictionKey, string]
	metrics      *metrics
	graph        *graph.Graph
	// fallback evaluates the operators that have no native implementation.
	fallback *promql.Engine
	// memory holds the reservations of running evaluations, and ruleMemory those of reserved work.
	memory, ruleMemory *budget.Account
	parserBytes        *semaphore.Weighted
}

// ErrInvalidRequest reports parameters that contradict each other or the query.
var ErrInvalidRequest = errid.Define("invalid-parameter", errid.Invalid)

// NewEngine returns an Engine.
func NewEngine(config Config) *Engine {
	config.Limits = config.Limits.withDefaults()
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.PartitionLabel = cmp.Or(config.PartitionLabel, topology.DefaultPartitionLabel)
	if config.Now == nil {
		config.Now = time.Now
	}
	if config.GetClusterTime == nil {
		config.GetClusterTime = config.Now
	}
	if config.Budget != nil {
		compiler.SetMemoryBudget(config.Budget)
	}
	e := &Engine{
		config:       config,
		plans:        budget.NewCache[tenantKey[planKey], preparedPlan](config.Budget, "query-plans", config.Budget.GetLimit()/planCacheDivisor),
		levels:       budget.NewCache[tenantKey[string], rememberedLevel](config.Budget, "query-levels", config.Budget.GetLimit()/levelCacheDivisor),
		deltaNames:   budget.NewCache[tenantKey[topology.Epoch], []string](config.Budget, "delta-names", config.Budget.GetLimit()/deltaCacheDivisor),
		restrictions: budget.NewCache[restrictionKey, string](config.Budget, "restricted-queries", config.Budget.GetLimit()/restrictionCacheDivisor),
		memory:       config.Budget.NewAccount("queries", budget.ClassRead),
		ruleMemory:   config.Budget.NewAccount("rule-queries", budget.ClassWrite),
		parserBytes:  semaphore.NewWeighted(config.Budget.GetLimit() / parserShareDivisor),
		graph: graph.New(graph.Config{
			Summaries: config.Summaries, MaxReadBytes: config.Limits.MaxMemoryBytes, Budget: config.Budget, Now: config.Now, Registerer: config.Registerer,
			Queue: config.Queue, GuessEpoch: func() topology.Epoch { return config.Epochs.GuessEpoch().Epoch },
		}),
		metrics:  newMetrics(config.Registerer),
		fallback: newFallbackEngine(config),
	}
	e.root = e
	return e
}

// Instant evaluates an instant query.
func (e *Engine) Instant(ctx context.Context, request Request) (result *Result, err error) {
	if len(request.Filter) > 0 {
		return e.runFiltered(ctx, request, (*Engine).Instant)
	}
	ctx, finish := e.beginRequest(ctx, request.Consistency, "instant")
	defer finish(&err)
	request.Start, request.End, request.Step = 0, 0, 0
	if _, err := e.getPlan(request, e.getLevel(request.Query)); err != nil {
		return nil, err
	}
	now := e.config.GetClusterTime().UnixMilli()
	execute := func(ctx context.Context, published topology.Published) (*Result, error) {
		return e.executeInstant(ctx, request, published, now)
	}
	result, err = runAtEpoch(ctx, e, &request.Consistency, execute)
	if errors.Is(err, ErrWatermarkBehind) && e.waitForEndOfHistory(ctx, now) {
		return runAtEpoch(ctx, e, &request.Consistency, execute)
	}
	return result, err
}

// executeInstant evaluates the requested time, or the watermark if that is earlier.
func (e *Engine) executeInstant(ctx context.Context, request Request, published topology.Published, now int64) (*Result, error) {
	requested, evaluated := now, published.Watermark
	if request.Time != nil {
		requested, evaluated = *request.Time, min(*request.Time, evaluated)
	}
	if text := e.describeOldWatermark(published, requested); text != "" && request.At == nil {
		return nil, ErrWatermarkBehind.Errorf("the answer would be incomplete: %s; query a time up to the watermark, or retry later. "+
			"If it waits for senders that will not catch up, POST /api/v1/admin/watermark ends that wait and refuses their old samples", text)
	}
	request.Start = max(evaluated, -maxTime)
	request.End = request.Start
	return e.executeAndTruncate(ctx, request, published, matrix.Steps{Start: request.Start, Interval: topology.PaneWidth, Count: 1})
}

// Range evaluates a range query.
func (e *Engine) Range(ctx context.Context, request Request) (result *Result, err error) {
	if len(request.Filter) > 0 {
		return e.runFiltered(ctx, request, (*Engine).Range)
	}
	ctx, finish := e.beginRequest(ctx, request.Consistency, "range")
	defer finish(&err)
	steps, err := e.getRequestedSteps(request)
	if err != nil {
		return nil, err
	}
	request.span = request.End - request.Start
	plan, err := e.getPlan(request, e.getLevel(request.Query))
	if err != nil {
		return nil, err
	}
	if plan.Type != parser.ValueTypeVector && plan.Type != parser.ValueTypeScalar {
		return nil, ErrInvalidRequest.Errorf("invalid expression type %q for range query, must be Scalar or instant Vector", parser.DocumentedType(plan.Type))
	}
	return runAtEpoch(ctx, e, &request.Consistency, func(ctx context.Context, published topology.Published) (*Result, error) {
		return e.executeRange(ctx, request, published, steps)
	})
}

// executeRange evaluates the steps up to the watermark.
func (e *Engine) executeRange(ctx context.Context, request Request, published topology.Published, steps matrix.Steps) (*Result, error) {
	steps.Count = steps.CountThrough(published.Watermark)
	result, err := e.executeAndTruncate(ctx, request, published, steps)
	if err != nil {
		return nil, err
	}
	if text := e.describeOldWatermark(published, request.End); text != "" {
		result.Warnings = append(result.Warnings, "the answer is incomplete: "+text+", and later steps are missing")
	}
	return result, nil
}

// maxTime bounds evaluation times, in milliseconds, so that adding ranges and
// offsets to them cannot overflow. It is about 285,000 years.
const maxTime = 1 << 53

func (e *Engine) getRequestedSteps(request Request) (matrix.Steps, error) {
	switch {
	case request.Step <= 0:
		return matrix.Steps{}, ErrInvalidRequest.Errorf("step must be at least 1 ms, not %d ms", request.Step)
	case request.End < request.Start:
		return matrix.Steps{}, ErrInvalidRequest.Errorf("end timestamp must not be before start time")
	case request.Start < -maxTime || request.End > maxTime:
		return matrix.Steps{}, ErrInvalidRequest.Errorf("start and end must be within %d ms of the Unix epoch", int64(maxTime))
	}
	count := (request.End-request.Start)/request.Step + 1
	return matrix.Steps{Start: request.Start, Interval: min(request.Step, 4*maxTime), Count: int(count)}, e.config.Limits.checkSteps("query", count)
}

// errQueryTimeout is the cause of a context that ended at the query's timeout.
var errQueryTimeout = errors.New("query timeout")

// beginRequest applies the timeout. The returned function ends the request: it
// explains a timeout in *err, and counts the outcome.
func (e *Engine) beginRequest(ctx context.Context, consistency Consistency, kind string) (context.Context, func(err *error)) {
	timeout, setting := e.config.Limits.Timeout, "--query-timeout"
	if consistency.Timeout > 0 && consistency.Timeout < timeout {
		timeout, setting = consistency.Timeout, "the timeout parameter"
	}
	start := time.Now()
	ctx = e.withAge(ctx, consistency)
	ctx, cancel := context.WithTimeoutCause(e.withTenant(ctx), timeout, errQueryTimeout)
	return ctx, func(err *error) {
		defer cancel()
		if *err != nil && errors.Is(context.Cause(ctx), errQueryTimeout) {
			// The ID of an Unavailable error names what was missing, which says more than a timeout.
			id, errorKind := errid.From(*err)
			if errorKind != errid.Unavailable {
				id = ErrQueryTimeout
			}
			*err = id.Errorf("the query did not finish within %s (%s): %w", timeout, setting, *err)
		}
		e.metrics.observeRequest(kind, time.Since(start), *err)
	}
}

// executeAndTruncate applies request.Limit to the result of all segments.
func (e *Engine) executeAndTruncate(ctx context.Context, request Request, published topology.Published, steps matrix.Steps) (*Result, error) {
	result, err := e.executeWithPrefix(ctx, request, published, steps)
	if err != nil {
		return nil, err
	}
	if isApproximate, err := e.readsRecordedSketch(ctx, request, published, steps); err != nil {
		return nil, err
	} else if isApproximate && result.Coverage.QuantileError == 0 {
		result.Coverage.QuantileError = sketch.RelativeError
		result.Infos = append(slices.Clone(result.Infos), result.Coverage.describeQuantileError())
	}
	if e.config.DescribeCoverage != nil && request.At == nil {
		warnings, infos, err := e.config.DescribeCoverage(ctx, published, request.Query, steps)
		if err != nil {
			return nil, err
		}
		result.Warnings, result.Infos = append(slices.Clip(result.Warnings), warnings...), append(slices.Clip(result.Infos), infos...)
	}
	result.Samples = truncate(result.Samples, request.Limit, &result.Warnings)
	if result.Matrix != nil && request.Limit > 0 {
		result.Matrix = result.Matrix.SelectRows(truncate(listIndexes(result.Matrix.RowCount()), request.Limit, &result.Warnings))
	}
	return result, nil
}

// executeText evaluates request.Query, and compiles it again at a later level for
// as long as the partitions ask for one.
func (e *Engine) executeText(ctx context.Context, request Request, published topology.Published, steps matrix.Steps) (*Result, error) {
	for level := e.getLevel(request.Query); ; {
		plan, err := e.choosePlan(request, level, published, steps)
		if err == nil {
			err = e.checkDeltas(ctx, plan.Plan, request.getLookbackDelta(), published, steps)
		}
		if err != nil {
			return nil, err
		}
		result, err := e.evaluatePlan(withShape(ctx, plan.shape), request, plan, published, steps)
		if err == nil || !e.revisePlan(request.Query, plan.Plan, err) {
			return result, err
		}
		level = max(level, getRequiredLevel(err))
	}
}

func (e *Engine) evaluatePlan(ctx context.Context, request Request, plan preparedPlan, published topology.Published, steps matrix.Steps) (*Result, error) {
	run := e.newEvaluation(ctx, request, published)
	defer run.releaseMemory()
	if result, err := run.forwardQuery(plan.Plan, steps); result != nil || err != nil {
		return result, err
	}
	// The reads of a few instances and those of rules are rebuilt, and one fan-out carries them all.
	run.fetchesSources = !work.GetOrigin(ctx).IsReserved && plan.getPinnedValues() == nil
	if request.prefix.stepCount > 0 {
		return run.evaluateWithPrefix(plan.Plan, steps)
	}
	return run.evaluatePlan(plan.Plan, steps)
}

// newEvaluation returns an evaluation whose memory the caller must close.
func (e *Engine) newEvaluation(ctx context.Context, request Request, published topology.Published) *evaluation {
	account := e.memory
	if work.GetOrigin(ctx).IsReserved {
		account = e.ruleMemory
	}
	return &evaluation{engine: e, ctx: ctx, request: request, published: published, memory: account.NewReservation(), storedMemory: account.NewReservation()}
}

func (v *evaluation) releaseMemory() {
	v.memory.Close()
	v.storedMemory.Close()
}
