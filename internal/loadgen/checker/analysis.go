package checker

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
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
	// recordedReach is the same for recorded points, or 0 if the query reads none.
	recordedReach int64
	// splitLabels are such that each result row depends only on the targets that share the row's
	// group keys of them.
	splitLabels []string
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
	if err := c.collectSelectors(p, p.expression, nil, 0); err != nil {
		return nil, err
	}
	if len(p.selectors) == 0 {
		return nil, fmt.Errorf("%w: no selector", ErrUnsupported)
	}
	for _, name := range c.fleet.GroupLabels {
		isSplit := c.isSplitBy(p.expression, name) && (p.pooled == nil || slices.Contains(p.pooled.grouping, name))
		if isSplit && !slices.ContainsFunc(p.selectors, func(s *fleet.Selector) bool { return !s.HasGroupKey(name) }) {
			p.splitLabels = append(p.splitLabels, name)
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

// collectSelectors adds to p the raw selectors of expression and of the recording rules that it
// reads, restricted by inherited. expression is evaluated up to delay milliseconds before a step.
func (c *Checker) collectSelectors(p *plan, expression parser.Expr, inherited []*labels.Matcher, delay int64) (err error) {
	parser.Inspect(expression, func(node parser.Node, path []parser.Node) error {
		if reason := describeUnsupported(node, path); reason != "" {
			err = fmt.Errorf("%w: %s", ErrUnsupported, reason)
		} else if selector, ok := node.(*parser.VectorSelector); ok {
			err = c.addSelector(p, selector, path, inherited, delay)
		}
		return err
	})
	return err
}

func (c *Checker) addSelector(p *plan, node *parser.VectorSelector, path []parser.Node, inherited []*labels.Matcher, delay int64) error {
	rules, matchers := c.rules[node.Name], slices.Concat(node.LabelMatchers, inherited)
	window, offset := lookback, node.OriginalOffset
	if len(rules) > 0 {
		window = ruleInterval // Every step of a rule gives a point or a stale marker.
	}
	for _, ancestor := range path {
		switch ancestor := ancestor.(type) {
		case *parser.MatrixSelector:
			window = ancestor.Range
		case *parser.SubqueryExpr:
			offset += ancestor.Range + ancestor.OriginalOffset
		}
	}
	reach := delay + (offset + window).Milliseconds()
	if len(rules) == 0 {
		if node.Name == "" || c.fleet.NewSelector(node.LabelMatchers).IsEmpty() {
			return fmt.Errorf("%w: selector that can match series outside the fleet", ErrUnsupported)
		}
		p.selectors, p.reach = append(p.selectors, c.fleet.NewSelector(matchers)), max(p.reach, reach-1)
		return nil
	}
	p.recordedReach = max(p.recordedReach, reach)
	for _, rule := range c.listRules(node.Name, matchers) {
		if err := c.collectSelectors(p, rule.expression, c.listInheritedMatchers(rule, matchers), reach); err != nil {
			return err
		}
	}
	return nil
}

func isRanking(node *parser.AggregateExpr) bool {
	return node.Op == parser.TOPK || node.Op == parser.BOTTOMK
}

func isSubquery(node parser.Node) bool {
	_, ok := node.(*parser.SubqueryExpr)
	return ok
}

// describeUnsupported returns why node cannot be checked, or "".
func describeUnsupported(node parser.Node, path []parser.Node) string {
	switch node := node.(type) {
	case *parser.VectorSelector:
		if node.Timestamp != nil || node.StartOrEnd != 0 || node.OriginalOffset < 0 {
			return "@ modifier or negative offset"
		}
	case *parser.SubqueryExpr:
		if node.Timestamp != nil || node.StartOrEnd != 0 || node.OriginalOffset < 0 || node.Step == 0 {
			return "subquery with @, a negative offset or the server's default step"
		}
	case *parser.AggregateExpr:
		// evaluation.checkRankings verifies that the grouped ones drop no row.
		if isRanking(node) && (len(node.Grouping) == 0 || slices.ContainsFunc(path, isSubquery)) {
			return "inner topk"
		}
	}
	return ""
}

// isSplitBy reports whether every operator of expression, and of the rules that it reads, keeps the
// label name and never combines series that differ in it.
func (c *Checker) isSplitBy(expression parser.Expr, name string) bool {
	split := true
	parser.Inspect(expression, func(node parser.Node, _ []parser.Node) error {
		switch node := node.(type) {
		case *parser.VectorSelector:
			for _, rule := range c.rules[node.Name] {
				split = split && c.isRuleSplitBy(rule, name)
			}
		case *parser.AggregateExpr:
			split = split && node.Op != parser.COUNT_VALUES && slices.Contains(node.Grouping, name) != node.Without
		case *parser.BinaryExpr:
			if matching := node.VectorMatching; matching != nil && node.LHS.Type() == node.RHS.Type() {
				split = split && slices.Contains(matching.MatchingLabels, name) == matching.On
			}
		case *parser.Call:
			switch node.Func.Name {
			case "absent", "absent_over_time", "scalar", "vector":
				split = false
			case "label_replace", "label_join":
				destination, isLiteral := node.Args[1].(*parser.StringLiteral)
				split = split && isLiteral && destination.Val != name
			default:
				split = split && len(node.Args) > 0
			}
		}
		return nil
	})
	return split
}
