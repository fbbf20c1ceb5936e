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
	selector := findFilteredSelector(aggregation.Expr)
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
	return 0, false
}

// findFilteredSelector returns the only selector of an expression that keeps the labels of each
// series, or nil. Without their names, a recorded and another series can be duplicates, which is an error.
func findFilteredSelector(expression parser.Expr) *parser.VectorSelector {
	switch node := compiler.UnwrapParentheses(expression).(type) {
	case *parser.VectorSelector:
		return node
	case *parser.MatrixSelector:
		return findFilteredSelector(node.VectorSelector)
	case *parser.SubqueryExpr:
		return findFilteredSelector(node.Expr)
	case *parser.Call:
		if node.Func.Name == "last_over_time" || node.Func.Name == "first_over_time" {
			return findFilteredSelector(node.Args[0])
		}
	case *parser.BinaryExpr:
		if node.Op.IsComparisonOperator() && !node.ReturnBool && len(parser.ExtractSelectors(node)) == 1 && hasSeries(node.LHS) != hasSeries(node.RHS) {
			if hasSeries(node.LHS) {
				return findFilteredSelector(node.LHS)
			}
			return findFilteredSelector(node.RHS)
		}
	}
	return nil
}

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
