package rewrite

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/compiler"
	"panedb/internal/topology"
)

// SelectCertainRows returns an expression for rows that vector has whatever samples the series of instances get.
// Its values mean nothing. It is nil if no row can be shown to be one. Each of those series has a sample within maxSilence.
//
//	before: max(load) > 1, with the instance a
//	after:  max(load{instance!~"a"}) > 1
//
//	before: count(load > 1) < 9
//	after:  (count(load{instance!~"a"} > 1 or count_over_time(load{instance=~"a"}[45m]) * 0 + 1) and group(load{instance!~"a"} > 1)) < 9
func SelectCertainRows(vector parser.Expr, instances []string, maxSilence time.Duration) parser.Expr {
	return bounder{
		complete:   NewSetMatcher(labels.MatchNotRegexp, topology.DefaultPartitionLabel, instances),
		incomplete: NewSetMatcher(labels.MatchRegexp, topology.DefaultPartitionLabel, instances),
		maxSilence: maxSilence,
	}.boundRows(vector, anySide)
}

// side says how the values of a bound relate to the final ones.
type side int

const (
	lowerSide side = iota - 1
	anySide
	upperSide
)

type bounder struct {
	complete, incomplete *labels.Matcher
	maxSilence           time.Duration
}

// boundRows returns nil, or an expression for some of the final rows of expression, with a bound of each value.
func (b bounder) boundRows(expression parser.Expr, bounded side) parser.Expr {
	expression = compiler.UnwrapParentheses(expression)
	if len(parser.ExtractSelectors(expression)) == 0 {
		return expression
	} else if expression.Type() == parser.ValueTypeVector && isPerInstance(expression) {
		return Filter(expression, b.complete)
	}
	switch node := expression.(type) {
	case *parser.AggregateExpr:
		return b.boundAggregation(node, bounded)
	case *parser.BinaryExpr:
		return b.boundBinary(node, bounded)
	case *parser.Call:
		if operand := findValueOperand(node); operand != nil {
			return replaceOperand(node, operand, b.boundRows(operand, bounded))
		}
	case *parser.SubqueryExpr:
		if node.RangeExpr == nil && node.Range <= node.Step { // It repeats one step, as in the result of Expand.
			return replaceOperand(node, node.Expr, b.boundRows(node.Expr, bounded))
		}
	}
	return nil
}

func isPerInstance(expression parser.Expr) bool {
	return compiler.IntersectKeys(compiler.ListInputs(expression, compiler.Input{})).Contains(topology.DefaultPartitionLabel)
}

// findValueOperand returns nil unless call keeps the last value of each row of its first argument.
func findValueOperand(call *parser.Call) parser.Expr {
	if slices.Contains([]string{"label_replace", "label_join", "last_over_time", "sort", "sort_desc"}, call.Func.Name) {
		return call.Args[0]
	}
	return nil
}

func (b bounder) boundAggregation(node *parser.AggregateExpr, bounded side) parser.Expr {
	if _, isConstant := compiler.UnwrapParentheses(node.Param).(*parser.NumberLiteral); node.Param != nil && (node.Op != parser.QUANTILE || !isConstant) {
		return nil
	}
	groups := replaceOperand(&parser.AggregateExpr{Op: parser.GROUP, Expr: node.Expr, Grouping: node.Grouping, Without: node.Without}, node.Expr, b.boundRows(node.Expr, anySide))
	if groups == nil || bounded == anySide || node.Op == parser.GROUP {
		return groups
	}
	operandSide, extreme := bounded, findValueRange(node.Expr).getEnd(bounded)
	switch node.Op {
	case parser.COUNT:
		operandSide, extreme = anySide, valueRange{0, 1}.getEnd(bounded)
	case parser.SUM: // A row can also be absent.
		extreme = valueRange{min(extreme, 0), max(extreme, 0)}.getEnd(bounded)
	case parser.STDDEV, parser.STDVAR:
		return nil
	}
	known := b.boundRows(node.Expr, operandSide)
	isTotal := node.Op == parser.COUNT || node.Op == parser.SUM
	if isTotal && extreme == 0 || node.Op == parser.MAX && bounded == lowerSide || node.Op == parser.MIN && bounded == upperSide {
		return replaceOperand(node, node.Expr, known)
	}
	unknown := b.fillIncompleteSeries(node.Expr, extreme)
	if unknown == nil || math.IsInf(extreme, 0) && node.Op != parser.QUANTILE {
		return nil
	}
	return newSetOperation(replaceOperand(node, node.Expr, newSetOperation(known, parser.LOR, unknown)), parser.LAND, groups)
}

// fillIncompleteSeries returns a row with value for each row that the incomplete series can give vector.
// It is nil unless every row of vector has the labels of one series of a single selector.
func (b bounder) fillIncompleteSeries(vector parser.Expr, value float64) parser.Expr {
	inputs := compiler.ListInputs(vector, compiler.Input{})
	if len(inputs) != 1 || !inputs[0].Keys.Invert().IsEmpty() || inputs[0].HasTime || inputs[0].MinAge < 0 {
		return nil
	}
	series := addMatcher(&parser.VectorSelector{LabelMatchers: inputs[0].Matchers}, b.incomplete)
	counts := newCall("count_over_time", &parser.MatrixSelector{VectorSelector: series, Range: time.Duration(inputs[0].MaxAge)*time.Millisecond + b.maxSilence})
	zeros := &parser.BinaryExpr{Op: parser.MUL, LHS: counts, RHS: &parser.NumberLiteral{}}
	return &parser.BinaryExpr{Op: parser.ADD, LHS: zeros, RHS: &parser.NumberLiteral{Val: value}}
}

func (b bounder) boundBinary(node *parser.BinaryExpr, bounded side) parser.Expr {
	if matching := node.VectorMatching; matching != nil && (matching.FillValues.LHS != nil || matching.FillValues.RHS != nil) {
		return nil
	}
	leftSide, rightSide := bounded, bounded
	switch node.Op {
	case parser.ADD:
	case parser.SUB:
		rightSide = -bounded
	case parser.MUL, parser.DIV:
		if bounded != anySide && min(findValueRange(node.LHS).lower, findValueRange(node.RHS).lower) < 0 {
			return nil
		} else if node.Op == parser.DIV {
			rightSide = -bounded
		}
	case parser.GTR, parser.GTE, parser.LSS, parser.LTE:
		if leftSide = upperSide; node.Op == parser.GTR || node.Op == parser.GTE {
			leftSide = lowerSide
		}
		if rightSide = -leftSide; node.ReturnBool || bounded != anySide && (bounded != leftSide || !hasSeries(node.LHS)) {
			return nil
		}
	case parser.LAND:
		rightSide = anySide
	case parser.LOR:
		// A row of the right operand stays, or yields to one with its labels, only if all labels are matched.
		left, right := b.boundRows(node.LHS, bounded), b.boundRows(node.RHS, bounded)
		if right == nil || bounded != anySide || node.VectorMatching.On || len(node.VectorMatching.MatchingLabels) > 0 {
			return left
		}
		return newSetOperation(cmp.Or(left, right), parser.LOR, right)
	default:
		return nil
	}
	copied := *node
	if copied.LHS, copied.RHS = parenthesize(b.boundRows(node.LHS, leftSide)), parenthesize(b.boundRows(node.RHS, rightSide)); copied.LHS == nil || copied.RHS == nil {
		return nil
	}
	return &copied
}

// valueRange is the least and the greatest value that the rows of an expression can have.
type valueRange struct{ lower, upper float64 }

var (
	allValues         = valueRange{math.Inf(-1), math.Inf(1)}
	nonNegativeValues = valueRange{0, math.Inf(1)}
)

func (r valueRange) getEnd(bounded side) float64 {
	if bounded == lowerSide {
		return r.lower
	}
	return r.upper
}

// findValueRange assumes only that up is 0 or 1, and that a counter is not negative.
func findValueRange(expression parser.Expr) valueRange {
	switch node := compiler.UnwrapParentheses(expression).(type) {
	case *parser.NumberLiteral:
		return valueRange{node.Val, node.Val}
	case *parser.VectorSelector:
		if compiler.FindMetricName(node.LabelMatchers) == "up" {
			return valueRange{0, 1}
		}
	case *parser.MatrixSelector:
		return findValueRange(node.VectorSelector)
	case *parser.SubqueryExpr:
		return findValueRange(node.Expr)
	case *parser.Call:
		switch name := node.Func.Name; {
		case slices.Contains([]string{"rate", "irate", "increase", "changes", "resets", "count_over_time", "abs"}, name):
			return nonNegativeValues
		case slices.Contains([]string{"avg_over_time", "min_over_time", "max_over_time"}, name), findValueOperand(node) != nil:
			return findValueRange(node.Args[0])
		}
	case *parser.AggregateExpr:
		switch operand := findValueRange(node.Expr); {
		case node.Op == parser.AVG, node.Op == parser.MIN, node.Op == parser.MAX:
			return operand
		case node.Op == parser.COUNT, node.Op == parser.SUM && operand.lower >= 0:
			return nonNegativeValues
		}
	case *parser.BinaryExpr:
		switch left := findValueRange(node.LHS); {
		case node.ReturnBool:
			return valueRange{0, 1}
		case node.Op == parser.LAND, node.Op == parser.LUNLESS, node.Op.IsComparisonOperator() && hasSeries(node.LHS):
			return left
		case (node.Op == parser.ADD || node.Op == parser.MUL || node.Op == parser.DIV) && min(left.lower, findValueRange(node.RHS).lower) >= 0:
			return nonNegativeValues
		}
	}
	return allValues
}
