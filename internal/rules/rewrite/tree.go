// Package rewrite transforms PromQL expressions for rules.
//
// # Contract
//
// Every function is pure. Trees are immutable: a result shares the unchanged nodes
// of its input. compiler.FormatExpression gives a text that parses to the same expression, so the
// compiler needs no notion of recording rules.
package rewrite

import (
	"regexp"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/compiler"
)

// replaceOperands returns a copy of expression with the results of replace as its
// children. A selector has no children.
func replaceOperands(expression parser.Expr, replace func(parser.Expr) parser.Expr) parser.Expr {
	switch node := expression.(type) {
	case *parser.ParenExpr:
		return &parser.ParenExpr{Expr: replace(node.Expr)}
	case *parser.UnaryExpr:
		return &parser.UnaryExpr{Op: node.Op, Expr: parenthesize(replace(node.Expr))}
	case *parser.SubqueryExpr:
		copied := *node
		copied.Expr = parenthesize(replace(node.Expr))
		return &copied
	case *parser.BinaryExpr:
		copied := *node
		copied.LHS, copied.RHS = parenthesize(replace(node.LHS)), parenthesize(replace(node.RHS))
		return &copied
	case *parser.AggregateExpr:
		copied := *node
		copied.Expr = replace(node.Expr)
		if node.Param != nil {
			copied.Param = replace(node.Param)
		}
		return &copied
	case *parser.Call:
		copied := &parser.Call{Func: node.Func}
		for _, argument := range node.Args {
			copied.Args = append(copied.Args, replace(argument))
		}
		return copied
	}
	return expression
}

// replaceOperand returns a copy of expression with one child replaced, or nil if replacement is nil.
func replaceOperand(expression, operand, replacement parser.Expr) parser.Expr {
	if replacement == nil {
		return nil
	}
	return replaceOperands(expression, func(child parser.Expr) parser.Expr {
		if child == operand {
			return replacement
		}
		return child
	})
}

func parenthesize(expression parser.Expr) parser.Expr {
	switch expression.(type) {
	case *parser.BinaryExpr, *parser.UnaryExpr:
		return &parser.ParenExpr{Expr: expression}
	}
	return expression
}

// newCall returns name(vector, texts...).
func newCall(name string, first parser.Expr, texts ...string) parser.Expr {
	call := &parser.Call{Func: parser.Functions[name], Args: parser.Expressions{first}}
	for _, text := range texts {
		call.Args = append(call.Args, &parser.StringLiteral{Val: text})
	}
	return call
}

// newSetOperation returns "left operator on (on...) right". With no label it matches on all.
func newSetOperation(left parser.Expr, operator parser.ItemType, right parser.Expr, on ...string) parser.Expr {
	matching := &parser.VectorMatching{Card: parser.CardManyToMany, On: len(on) > 0, MatchingLabels: on}
	return &parser.BinaryExpr{Op: operator, LHS: parenthesize(left), RHS: parenthesize(right), VectorMatching: matching}
}

// newUnion joins operands with "or", in a balanced tree.
func newUnion(operands []parser.Expr, on ...string) parser.Expr {
	if len(operands) == 1 {
		return operands[0]
	}
	middle := len(operands) / 2
	return newSetOperation(newUnion(operands[:middle], on...), parser.LOR, newUnion(operands[middle:], on...), on...)
}

// setLabel gives every row of vector a label. An empty value removes it.
func setLabel(vector parser.Expr, name, value string) parser.Expr {
	return newCall("label_replace", vector, name, strings.ReplaceAll(value, "$", "$$"), "", "")
}

func addMatcher(selector *parser.VectorSelector, matcher *labels.Matcher) *parser.VectorSelector {
	if compiler.ContainsMatcher(selector.LabelMatchers, matcher) {
		return selector
	}
	copied := *selector
	copied.LabelMatchers = append(slices.Clone(selector.LabelMatchers), matcher)
	return &copied
}

// NewSetMatcher returns a regular expression matcher, of either polarity, for exactly these values.
func NewSetMatcher(matchType labels.MatchType, name string, values []string) *labels.Matcher {
	quoted := make([]string, len(values))
	for i, value := range values {
		quoted[i] = regexp.QuoteMeta(value)
	}
	slices.Sort(quoted)
	return labels.MustNewMatcher(matchType, name, strings.Join(slices.Compact(quoted), "|"))
}

func hasSeries(expression parser.Expr) bool {
	return expression.Type() == parser.ValueTypeVector || expression.Type() == parser.ValueTypeMatrix
}

// selectsRows reports whether an aggregation returns some of its input rows, labels unchanged.
func selectsRows(aggregation *parser.AggregateExpr) bool {
	return aggregation.Op == parser.TOPK || aggregation.Op == parser.BOTTOMK
}

// dropsName reports that no row of expression has a metric name.
func dropsName(expression parser.Expr) bool {
	switch node := compiler.UnwrapParentheses(expression).(type) {
	case *parser.VectorSelector, *parser.MatrixSelector:
		return false
	case *parser.SubqueryExpr:
		return dropsName(node.Expr)
	case *parser.UnaryExpr:
		return node.Op == parser.SUB || dropsName(node.Expr)
	case *parser.AggregateExpr:
		return node.Op != parser.COUNT_VALUES && (dropsName(node.Expr) || !selectsRows(node) && !slices.Contains(node.Grouping, model.MetricNameLabel))
	case *parser.BinaryExpr:
		includesName := node.VectorMatching != nil && slices.Contains(node.VectorMatching.Include, model.MetricNameLabel)
		return !keepsName(node) && !includesName || dropsName(node.LHS) && dropsName(node.RHS)
	case *parser.Call:
		switch node.Func.Name {
		case "label_replace", "label_join":
			return compiler.GetString(node.Args[1]) != model.MetricNameLabel && dropsName(node.Args[0])
		case "last_over_time", "first_over_time", "sort", "sort_desc":
			return dropsName(node.Args[0])
		}
	}
	return true
}

func keepsName(binary *parser.BinaryExpr) bool {
	return binary.Op.IsSetOperator() || binary.Op.IsComparisonOperator() || compiler.IsTrimOperator(binary.Op)
}
