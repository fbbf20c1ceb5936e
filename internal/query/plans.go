package query

import (
	"context"
	"errors"
	"math"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/compiler"
	"panedb/internal/errid"
	"panedb/internal/matrix"
	"panedb/internal/operator"
	"panedb/internal/topology"
)

const (
	// The caches of plans and of levels hold at most these fractions of the node's budget.
	planCacheDivisor, levelCacheDivisor = 32, 512
	// parseMemoryFactor is the peak memory of parsing, over that of its result.
	parseMemoryFactor = 3
	// Large parses share 1/parserShareDivisor of the budget. A parse is large if fewer than maxLargeParseCount fit that.
	parserShareDivisor, maxLargeParseCount, maxParserWait = 4, 16, 3 * time.Second
	// maxFormatWork bounds the bytes that the parser's printer copies: the length of
	// the text times the square of its depth.
	maxFormatWork = 1 << 29
	// levelLifetime is how long a query skips the levels that failed. The series
	// that made them fail may be gone afterwards.
	levelLifetime = 5 * time.Minute
)

type planKey struct {
	text                            string
	level                           compiler.Level
	viewsVersion                    uint64
	ignoresViews, hasCustomLookback bool
	pushesSubqueries                bool
}

// preparedPlan is a plan and the shape of its text.
type preparedPlan struct {
	*compiler.Plan
	shape uint64
	// getPinnedValues memoizes findPinnedValues.
	getPinnedValues func() map[string]bool
}

type rememberedLevel struct {
	level            compiler.Level
	pushesSubqueries bool
	expiry           time.Time
}

// maxExplainedSummaries bounds the summaries whose candidates one explanation prices.
const maxExplainedSummaries = 256

// Compile returns the plan that an instant query with this text would run now, with
// recorded names expanded, under the limits of a query. Its Explain method describes it.
func (e *Engine) Compile(ctx context.Context, text string) (_ *compiler.Plan, err error) {
	ctx, finish := e.beginRequest(ctx, Consistency{}, "explain")
	defer finish(&err)
	plan, err := e.getPlan(Request{Query: text}, e.getLevel(text))
	if err != nil {
		return nil, err
	}
	published := e.config.Epochs.GuessEpoch()
	segments, err := e.listSegments(ctx, published, text, matrix.Steps{Start: published.Watermark, Interval: topology.PaneWidth, Count: 1})
	if err == nil && (segments[0].Text != text || !segments[0].UsesViews) {
		plan, err = e.getPlan(Request{Query: segments[0].Text, ignoresViews: !segments[0].UsesViews}, e.getLevel(segments[0].Text))
	}
	if err != nil {
		return nil, err
	}
	if count := len(plan.ListSummaries()); count > maxExplainedSummaries {
		return nil, compiler.ErrQueryTooComplex.Errorf("the query reads %d summaries, and at most %d can be explained; explain its parts", count, maxExplainedSummaries)
	}
	return plan.Plan, nil
}

// FormatQuery returns text in Prometheus's canonical layout.
func (e *Engine) FormatQuery(text string) (string, error) {
	return e.printQuery(text, func(expression parser.Expr) string { return expression.Pretty(0) })
}

// NormalizeQuery is FormatQuery on one line.
func (e *Engine) NormalizeQuery(text string) (string, error) {
	return e.printQuery(text, parser.Expr.String)
}

func (e *Engine) printQuery(text string, format func(parser.Expr) string) (formatted string, err error) {
	err = e.guardParser(e.config.Limits, text, func(size compiler.TextSize) error {
		if size.Length*size.Depth*size.Depth > maxFormatWork {
			return compiler.ErrQueryTooComplex.Errorf("a query of %d bytes and %d levels is too large to format; format its parts", size.Length, size.Depth)
		}
		expression, err := compiler.Parser().ParseExpr(text)
		if err != nil {
			return ErrInvalidRequest.Errorf(`invalid parameter "query": %w`, err)
		}
		formatted = format(expression)
		return nil
	})
	return formatted, err
}

// ParseSelectors parses the values of a parameter such as match[], within the limits of one query.
func (e *Engine) ParseSelectors(parameter string, texts []string) (selectors [][]*labels.Matcher, err error) {
	// A line break ends a comment. The parser reports a lexical error before any later text.
	err = e.guardParser(e.config.Limits, strings.Join(texts, "\n"), func(compiler.TextSize) error {
		selectors, err = compiler.Parser().ParseMetricSelectors(texts)
		if err != nil {
			return ErrInvalidRequest.Errorf("%w", err)
		}
		return nil
	})
	if err != nil {
		id, _ := errid.From(err)
		return nil, id.Errorf("invalid parameter %q: %w", parameter, err)
	}
	return selectors, nil
}

// guardParser calls parse if text is within limits, with its memory reserved.
func (e *Engine) guardParser(limits Limits, text string, parse func(compiler.TextSize) error) error {
	size, err := limits.checkText(text)
	if err != nil {
		return err
	}
	bytes := parseMemoryFactor * size.EstimateBytes()
	defer e.waitForParserTurn(bytes)()
	memory := e.memory.NewReservation()
	defer memory.Close()
	if err := e.growReservation(memory, bytes); err != nil {
		return err
	}
	return parse(size)
}

// waitForParserTurn delays a large parse, at most for maxParserWait, while others hold the parsers' share of the budget.
// Their memory is free again within a second, and the panels of a dashboard arrive together.
func (e *Engine) waitForParserTurn(bytes int64) (endTurn func()) {
	share := e.config.Budget.GetLimit() / parserShareDivisor
	if bytes < share/maxLargeParseCount {
		return func() {}
	}
	ctx, cancel := context.WithTimeout(context.Background(), maxParserWait)
	defer cancel()
	if bytes = min(bytes, share); e.parserBytes.Acquire(ctx, bytes) != nil {
		return func() {}
	}
	return func() { e.parserBytes.Release(bytes) }
}

func (e *Engine) getViewsVersion() uint64 {
	if e.config.Views == nil {
		return 0
	}
	return e.config.Views.Version()
}

func (e *Engine) getPlan(request Request, level compiler.Level) (plan preparedPlan, err error) {
	key := planKey{text: request.Query, level: level, ignoresViews: request.ignoresViews, hasCustomLookback: request.getLookbackDelta() != topology.LookbackDelta}
	key.pushesSubqueries = request.pushesSubqueries
	limits := e.config.Limits
	if request.ignoresViews { // The client's own text was within these two.
		limits.MaxTextBytes, limits.MaxDepth = math.MaxInt, math.MaxInt
	} else {
		key.viewsVersion = e.getViewsVersion()
	}
	if cached, found := e.plans.Get(newTenantKey(e, key)); found {
		return cached, nil
	}
	options := compiler.Options{
		Tenant:            e.config.Tenant,
		PartitionLabel:    e.config.PartitionLabel,
		Level:             level,
		AllowsExperiments: limits.AllowsExperiments,
		HasCustomLookback: key.hasCustomLookback,
		PushesSubqueries:  key.pushesSubqueries,
		Step:              time.Duration(request.Step) * time.Millisecond,
		Range:             time.Duration(request.End-request.Start) * time.Millisecond,
	}
	if request.isBatched { // Each step of a rule is an instant query.
		options.Step, options.Range = 0, 0
	}
	if e.config.Views != nil && !request.ignoresViews {
		options.IsView = e.config.Views.IsView
	}
	if request.At != nil || request.ignoresViews { // Rules have printed the text.
		request.Query = compiler.EscapePrinted(request.Query)
	}
	err = e.guardParser(limits, request.Query, func(size compiler.TextSize) error {
		e.metrics.compilations.Inc()
		compiled, err := compiler.Compile(request.Query, options)
		plan = preparedPlan{compiled, size.Shape, sync.OnceValue(func() map[string]bool { return findPinnedValues(compiled, e.config.PartitionLabel) })}
		if err == nil && !plan.DependsOnSteps && !request.isOneOff {
			e.plans.Put(newTenantKey(e, key), plan, size.EstimateBytes())
		}
		return err
	})
	return plan, err
}

// getRequiredLevel returns the level that the error of a read asks for.
func getRequiredLevel(err error) compiler.Level {
	switch {
	case errors.Is(err, operator.ErrNeedsRawSamples), errors.Is(err, operator.ErrNotLocal):
		return compiler.LevelRaw
	case errors.Is(err, operator.ErrNeedsGather):
		return compiler.LevelSeries
	}
	return compiler.LevelInstance
}

func (e *Engine) getLevel(text string) compiler.Level { return e.recallLevel(text).level }

// recallLevel returns the zero value unless revisePlan has recently changed the plan of text.
func (e *Engine) recallLevel(text string) rememberedLevel {
	if remembered, found := e.levels.Get(newTenantKey(e, text)); found && e.config.Now().Before(remembered.expiry) {
		return remembered
	}
	return rememberedLevel{}
}
