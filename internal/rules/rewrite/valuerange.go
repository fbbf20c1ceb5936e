package rewrite

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/compiler"
)

// valueRange is the least and the greatest value that the rows of an expression can have.
type valueRange struct{ lower, upper float64 }

var (
	allValues         = valueRange{math.Inf(-1), math.Inf(1)}
	nonNegativeValues = valueRange{0, math.Inf(1)}
)

var constantOperators = map[parser.ItemType]func(a, b float64) float64{
	parser.ADD: func(a, b float64) float64 { return a + b }, parser.SUB: func(a, b float64) float64 { return a - b },
	parser.MUL: func(a, b float64) float64 { return a * b }, parser.DIV: func(a, b float64) float64 { return a / b }, parser.POW: math.Pow,
}

func (r valueRange) getEnd(bounded side) float64 {
	if bounded == lowerSide {
		return r.lower
	}
	return r.upper
}

// findValueRange assumes only that up and ALERTS are 0 or 1, and that a counter is not negative.
func (b *bounder) findValueRange(expression parser.Expr) valueRange {
	switch node := compiler.UnwrapParentheses(expression).(type) {
	case *parser.NumberLiteral:
		return valueRange{node.Val, node.Val}
	case *parser.UnaryExpr:
		if operand := b.findValueRange(node.Expr); node.Op == parser.SUB && operand.lower == operand.upper {
			return valueRange{-operand.upper, -operand.lower}
		}
	case *parser.VectorSelector:
		if name := compiler.FindMetricName(node.LabelMatchers); name == "up" || name == "ALERTS" {
			return valueRange{0, 1}
		}
		return b.findRecordedRange(node.LabelMatchers)
	case *parser.MatrixSelector:
		return b.findValueRange(node.VectorSelector)
	case *parser.SubqueryExpr:
		return b.findValueRange(node.Expr)
	case *parser.Call:
		switch name := node.Func.Name; {
		case slices.Contains([]string{"rate", "irate", "increase", "changes", "resets", "count_over_time", "abs"}, name):
			return nonNegativeValues
		case slices.Contains(selectingWindows, name), slices.Contains(valueKeepingFunctions, name):
			return b.findValueRange(node.Args[0])
		case slices.Contains([]string{"ceil", "floor", "round", "sqrt", "clamp_min", "scalar", "sum_over_time"}, name) && b.findValueRange(node.Args[0]).lower >= 0:
			return nonNegativeValues
		}
	case *parser.AggregateExpr:
		switch operand := b.findValueRange(node.Expr); {
		case node.Op == parser.AVG, node.Op == parser.MIN, node.Op == parser.MAX:
			return operand
		case node.Op == parser.COUNT, node.Op == parser.SUM && operand.lower >= 0:
			return nonNegativeValues
		}
	case *parser.BinaryExpr:
		switch left := b.findValueRange(node.LHS); {
		case node.ReturnBool:
			return valueRange{0, 1}
		case node.Op == parser.LAND, node.Op == parser.LUNLESS, node.Op.IsComparisonOperator() && hasSeries(node.LHS):
			return left
		case node.Type() == parser.ValueTypeScalar && left.lower == left.upper && constantOperators[node.Op] != nil && isConstant(node.RHS):
			if right := b.findValueRange(node.RHS); right.lower == right.upper {
				result := constantOperators[node.Op](left.lower, right.lower)
				return valueRange{result, result}
			}
		case (node.Op == parser.ADD || node.Op == parser.MUL || node.Op == parser.DIV) && min(left.lower, b.findValueRange(node.RHS).lower) >= 0:
			return nonNegativeValues
		}
	}
	return allValues
}

// findRecordedRange returns allValues unless matchers name a recorded metric. The limit of calls ends a cycle of rules.
func (b *bounder) findRecordedRange(matchers []*labels.Matcher) valueRange {
	rules := b.find(matchers)
	if b.callCount += len(rules); len(rules) == 0 || b.callCount > maxBoundCalls || compiler.FindMetricName(matchers) == "" {
		return allValues
	}
	united := valueRange{math.Inf(1), math.Inf(-1)}
	for _, member := range rules {
		next := b.findValueRange(member.Tree)
		united = valueRange{min(united.lower, next.lower), max(united.upper, next.upper)}
	}
	return united
}
