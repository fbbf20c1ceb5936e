package rewrite

import (
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/compiler"
)

// partLabel keeps the two halves of a split aggregation apart.
const partLabel = "__part__"

// IsWildcard reports whether a selector has no single metric name.
func IsWildcard(matchers []*labels.Matcher) bool { return compiler.FindMetricName(matchers) == "" }

func hasWildcard(expression parser.Expr) bool {
	return slices.ContainsFunc(parser.ExtractSelectors(expression), IsWildcard)
}

func newNameMatcher(matchType labels.MatchType, rules []*Rule) *labels.Matcher {
	names := make([]string, len(rules))
	for i, member := range rules {
		names[i] = member.Name
	}
	return NewSetMatcher(matchType, model.MetricNameLabel, names)
}

// splitWildcardAggregation aggregates the recorded and the other series of a wildcard
// selector apart, so that the others stay in the partitions. It returns nil if
// that could change the result.
//
//	before: count({job="a"})
//	after:  sum(count({job="a", __name__!~"r"}) or label_replace(count(r{job="a"}), "__part__", "1", "", ""))
func (e *expander) splitWildcardAggregation(aggregation *parser.AggregateExpr, at position) parser.Expr {
	merge, isExact := getMergeOperator(aggregation)
	selector := findPerSeriesSelector(aggregation.Expr)
	if !isExact || at.isOpaque || selector == nil || !IsWildcard(selector.LabelMatchers) {
		return nil
	}
	rules := e.find(selector.LabelMatchers)
	if len(rules) == 0 {
		return nil
	}
	aggregateNames := func(matchType labels.MatchType) parser.Expr {
		at.isRecordedOnly = matchType == labels.MatchRegexp
		operand := replaceSelector(aggregation.Expr, addMatcher(selector, newNameMatcher(matchType, rules)))
		return replaceOperand(aggregation, aggregation.Expr, e.expand(operand, at))
	}
	merged := &parser.AggregateExpr{Op: merge, Grouping: aggregation.Grouping, Without: aggregation.Without}
	if merged.Without {
		merged.Grouping = append(slices.Clone(merged.Grouping), partLabel)
	}
	merged.Expr = newSetOperation(aggregateNames(labels.MatchNotRegexp), parser.LOR, setLabel(aggregateNames(labels.MatchRegexp), partLabel, "1"))
	return merged
}

// getMergeOperator returns the aggregation that combines partial results. A sum of
// arbitrary floats has none, because it must be rounded once.
func getMergeOperator(aggregation *parser.AggregateExpr) (merge parser.ItemType, isExact bool) {
	switch aggregation.Op {
	case parser.COUNT:
		return parser.SUM, true
	case parser.MIN, parser.MAX, parser.GROUP:
		return aggregation.Op, true
	}
	call, isCall := compiler.UnwrapParentheses(aggregation.Expr).(*parser.Call)
	return parser.SUM, aggregation.Op == parser.SUM && isCall && call.Func.Name == "count_over_time"
}

// findPerSeriesSelector returns the only selector of an expression that maps each series by itself, or nil.
func findPerSeriesSelector(expression parser.Expr) (found *parser.VectorSelector) {
	isPerSeries := true
	parser.Inspect(expression, func(node parser.Node, _ []parser.Node) error {
		switch node := node.(type) {
		case *parser.VectorSelector:
			isPerSeries, found = isPerSeries && found == nil, node
		case *parser.AggregateExpr:
			isPerSeries = false
		case *parser.BinaryExpr:
			isPerSeries = isPerSeries && (!hasSeries(node.LHS) || !hasSeries(node.RHS))
		case *parser.Call:
			isPerSeries = isPerSeries && !slices.Contains(seriesCombiningFunctions, node.Func.Name)
		}
		return nil
	})
	if !isPerSeries {
		return nil
	}
	return found
}

var seriesCombiningFunctions = []string{"absent", "absent_over_time", "scalar", "histogram_quantile", "histogram_fraction", compiler.PooledQuantileFunction}

// replaceSelector replaces the only selector of expression.
func replaceSelector(expression parser.Expr, replacement *parser.VectorSelector) parser.Expr {
	switch node := expression.(type) {
	case *parser.VectorSelector:
		return replacement
	case *parser.MatrixSelector:
		copied := *node
		copied.VectorSelector = replacement
		return &copied
	}
	return replaceOperands(expression, func(operand parser.Expr) parser.Expr { return replaceSelector(operand, replacement) })
}
