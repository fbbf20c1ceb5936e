package compiler

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
)

// Propagated matchers: a row that differs from all rows of the other operand in a
// matched label has no partner, so it need not be read.
//
//	before: x{namespace="a"} * on (namespace, pod) group_left max by (namespace, pod) (info)
//	after:  x{namespace="a"} * on (namespace, pod) group_left max by (namespace, pod) (info{namespace="a"})
//
// A duplicate on the "one" side is an error even if it has no partner. So except for
// "and" and "unless", the rewrite needs a "one" side that cannot have duplicates.

// maxPropagatedMatchers keeps the rewrite of a long chain of joins linear.
const maxPropagatedMatchers = 8

// propagateMatchers rewrites the joins of a tree. It returns matchers, each with a finite
// set of values, that every row of expression satisfies.
func propagateMatchers(expression parser.Expr) []*labels.Matcher {
	switch node := expression.(type) {
	case *parser.VectorSelector:
		return filterMatchers(node.LabelMatchers, func(matcher *labels.Matcher) bool {
			_, isPinned := FindPinnedValues([]*labels.Matcher{matcher}, matcher.Name)
			return isPinned && isLiftable(matcher) && len(matcher.Value) <= maxLabelLength
		})
	case *parser.MatrixSelector:
		return propagateMatchers(node.VectorSelector)
	case *parser.SubqueryExpr:
		return propagateMatchers(node.Expr)
	case *parser.BinaryExpr:
		if isJoin(node) {
			return propagateAcrossJoin(node)
		}
	}
	var matchers []*labels.Matcher
	for _, operand := range listOperands(expression) {
		matchers = append(matchers, propagateMatchers(operand)...)
	}
	return filterMatchers(matchers, func(matcher *labels.Matcher) bool { return passesLabel(expression, matcher.Name) })
}

func filterMatchers(matchers []*labels.Matcher, isKept func(*labels.Matcher) bool) (kept []*labels.Matcher) {
	for _, matcher := range matchers {
		if len(kept) < maxPropagatedMatchers && isKept(matcher) && !ContainsMatcher(kept, matcher) {
			kept = append(kept, matcher)
		}
	}
	return kept
}

// passesLabel reports whether an operator with one vector operand computes the rows with
// each value of a label from the operand's rows with that value alone.
func passesLabel(operator parser.Expr, name string) bool {
	switch node := operator.(type) {
	case *parser.AggregateExpr:
		return node.Op != parser.COUNT_VALUES && keepsLabel(node.Grouping, node.Without, name)
	case *parser.Call:
		return windowFunctions[node.Func.Name] || pointFunctions[node.Func.Name] || isRelabeling(node) && GetString(node.Args[1]) != name
	case *parser.BinaryExpr:
		return !isJoin(node)
	}
	return true
}

func propagateAcrossJoin(join *parser.BinaryExpr) []*labels.Matcher {
	matching, many, one := join.VectorMatching, join.LHS, join.RHS
	if matching.Card == parser.CardOneToMany {
		many, one = one, many
	}
	isMatched := func(matcher *labels.Matcher) bool { return matchesOn(matching, matcher.Name) }
	manyMatchers, oneMatchers := filterMatchers(propagateMatchers(many), isMatched), filterMatchers(propagateMatchers(one), isMatched)
	switch join.Op {
	case parser.LOR:
		return nil
	case parser.LUNLESS:
		oneMatchers = nil
	}
	if join.Op.IsSetOperator() || hasUniqueRows(one, matching) {
		restrictOperand(one, manyMatchers)
		restrictOperand(many, oneMatchers)
	}
	return slices.Concat(manyMatchers, oneMatchers)
}

// hasUniqueRows reports whether operand has at most one row in each match group.
func hasUniqueRows(operand parser.Expr, matching *parser.VectorMatching) bool {
	aggregation, isAggregation := UnwrapParentheses(operand).(*parser.AggregateExpr)
	if !isAggregation || aggregation.Without || aggregation.Op == parser.COUNT_VALUES {
		return false
	}
	if aggregation.Op == parser.TOPK || aggregation.Op == parser.BOTTOMK {
		if k, isConstant := foldConstant(aggregation.Param); !isConstant || k != 1 {
			return false
		}
	}
	return isEvery(aggregation.Grouping, func(name string) bool { return matchesOn(matching, name) })
}

// restrictOperand adds matchers to the selector of operand. It stops at any operator that
// could fail on the rows that they remove.
func restrictOperand(operand parser.Expr, matchers []*labels.Matcher) {
	switch node := operand.(type) {
	case *parser.VectorSelector:
		if FindMetricName(node.LabelMatchers) != "" {
			node.LabelMatchers = append(node.LabelMatchers, subtractMatchers(matchers, node.LabelMatchers)...)
		}
	case *parser.MatrixSelector:
		restrictOperand(node.VectorSelector, matchers)
	case *parser.Call:
		if isRelabeling(node) {
			return
		}
	}
	matchers = filterMatchers(matchers, func(matcher *labels.Matcher) bool { return passesLabel(operand, matcher.Name) })
	for _, input := range listOperands(operand) {
		if len(matchers) > 0 {
			restrictOperand(input, matchers)
		}
	}
}
