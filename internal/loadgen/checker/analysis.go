package checker

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/loadgen/fleet"
)

// ErrUnsupported marks a query whose answer the checker cannot verify.
var ErrUnsupported = errors.New("unsupported query")

var pooledQuantilePattern = regexp.MustCompile(`^quantile_over_time_by\(\s*([0-9.]+)\s*,\s*(.+\])((?:\s*,\s*"[^"]+")*)\s*\)$`)

// plan says how to recompute a query.
type plan struct {
	// expression is the query without an outermost topk or bottomk, or a pooled quantile's selector.
	expression parser.Expr
	selectors  []*fleet.Selector
	// reach is how far before a step, in milliseconds, a sample can affect it.
	reach int64
	// splitLabel, if set, is a target label such that each result row depends only on the targets
	// that share the row's value of it.
	splitLabel string
	// limit is the k of an outermost topk (sign 1) or bottomk (sign -1), else 0.
	limit  int
	sign   float64
	pooled *pooledQuantile
}

type pooledQuantile struct {
	quantile float64
	grouping []string
}

func (c *Checker) planQuery(text string) (*plan, error) {
	p := &plan{}
	if match := pooledQuantilePattern.FindStringSubmatch(text); match != nil {
		quantile, err := strconv.ParseFloat(match[1], 64)
		if err != nil || quantile > 1 {
			return nil, fmt.Errorf("%w: quantile %s", ErrUnsupported, match[1])
		}
		text = match[2]
		p.pooled = &pooledQuantile{quantile, strings.FieldsFunc(match[3], func(r rune) bool { return strings.ContainsRune(`", `, r) })}
	}
	var err error
	if p.expression, err = parser.NewParser(parser.Options{}).ParseExpr(text); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnsupported, err)
	}
	if _, isWindow := p.expression.(*parser.MatrixSelector); isWindow != (p.pooled != nil) || !isWindow && p.expression.Type() != parser.ValueTypeVector {
		return nil, fmt.Errorf("%w: result type %s", ErrUnsupported, p.expression.Type())
	}
	p.unwrapLimit()
	if err := c.collectSelectors(p); err != nil {
		return nil, err
	}
	minTime, maxTime := promql.FindMinMaxTime(&parser.EvalStmt{Expr: p.expression, Start: time.UnixMilli(0), End: time.UnixMilli(0), LookbackDelta: lookback})
	if p.reach = -minTime; maxTime > 0 {
		return nil, fmt.Errorf("%w: negative offset", ErrUnsupported)
	}
	for _, name := range fleet.TargetLabels {
		if p.pooled != nil && slices.Contains(p.pooled.grouping, name) || p.pooled == nil && isSplitBy(p.expression, name) {
			p.splitLabel = name
			break
		}
	}
	return p, nil
}

// unwrapLimit removes an outermost topk or bottomk, whose ties Prometheus breaks arbitrarily.
func (p *plan) unwrapLimit() {
	aggregate, ok := p.expression.(*parser.AggregateExpr)
	if !ok || aggregate.Op != parser.TOPK && aggregate.Op != parser.BOTTOMK || aggregate.Without || len(aggregate.Grouping) > 0 {
		return
	}
	if k, ok := aggregate.Param.(*parser.NumberLiteral); ok && k.Val >= 1 {
		p.expression, p.limit, p.sign = aggregate.Expr, int(min(k.Val, 1e9)), 1
		if aggregate.Op == parser.BOTTOMK {
			p.sign = -1
		}
	}
}

func (c *Checker) collectSelectors(p *plan) error {
	var err error
	parser.Inspect(p.expression, func(node parser.Node, _ []parser.Node) error {
		reason := ""
		switch node := node.(type) {
		case *parser.VectorSelector:
			selector := c.fleet.NewSelector(node.LabelMatchers)
			p.selectors = append(p.selectors, selector)
			if node.Name == "" || selector.IsEmpty() {
				reason = "selector that can match series outside the fleet"
			} else if node.Timestamp != nil || node.StartOrEnd != 0 {
				reason = "@ modifier"
			}
		case *parser.SubqueryExpr:
			if node.Timestamp != nil || node.StartOrEnd != 0 || node.Step == 0 {
				reason = "subquery with @ or the server's default step"
			}
		case *parser.AggregateExpr:
			if node.Op == parser.TOPK || node.Op == parser.BOTTOMK {
				reason = "inner or grouped topk"
			}
		}
		if reason != "" {
			err = fmt.Errorf("%w: %s", ErrUnsupported, reason)
		}
		return nil
	})
	if err == nil && len(p.selectors) == 0 {
		err = fmt.Errorf("%w: no selector", ErrUnsupported)
	}
	return err
}

// isSplitBy reports whether every operator of expression keeps the label name and never combines
// series that differ in it.
func isSplitBy(expression parser.Expr, name string) bool {
	split := true
	parser.Inspect(expression, func(node parser.Node, _ []parser.Node) error {
		switch node := node.(type) {
		case *parser.AggregateExpr:
			split = split && node.Op != parser.COUNT_VALUES && slices.Contains(node.Grouping, name) != node.Without
		case *parser.BinaryExpr:
			if matching := node.VectorMatching; matching != nil && node.LHS.Type() == node.RHS.Type() {
				split = split && slices.Contains(matching.MatchingLabels, name) == matching.On
			}
		case *parser.Call:
			mixesSeries := []string{"absent", "absent_over_time", "scalar", "vector", "label_replace", "label_join"}
			split = split && len(node.Args) > 0 && !slices.Contains(mixesSeries, node.Func.Name)
		}
		return nil
	})
	return split
}
