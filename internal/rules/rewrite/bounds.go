package rewrite

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/schema"

	"panedb/internal/compiler"
)

// IncompleteSeries is those whose label Name has one of Values. Each has a sample within MaxSilence.
type IncompleteSeries struct {
	Name       string
	Values     []string
	MaxSilence time.Duration
}

// maxBoundCalls bounds the work of SelectCertainRows, whose result repeats an operand for each aggregation above it.
const maxBoundCalls = 500

// SelectCertainRows returns an expression for rows that vector has whatever samples the incomplete series get. Its values mean
// nothing. It is nil if no row can be shown to be one. A recorded name in vector must keep the label of those series.
//
//	before: max(load) > 1, with the instance a
//	after:  max(load{instance!~"a"}) > 1
//
//	before: count(load > 1) < 9
//	after:  (count(load{instance!~"a"} > 1 or count_over_time(load{instance=~"a"}[45m])) and group(load{instance!~"a"} > 1)) < 9
func SelectCertainRows(vector parser.Expr, series IncompleteSeries, find FindFunc) parser.Expr {
	b := bounder{
		IncompleteSeries: series, find: find,
		complete: NewSetMatcher(labels.MatchNotRegexp, series.Name, series.Values), incomplete: NewSetMatcher(labels.MatchRegexp, series.Name, series.Values),
	}
	return b.boundRows(vector, anySide)
}

// side says how the values of a bound relate to the final ones.
type side int

const (
	lowerSide side = iota - 1
	anySide
	upperSide
)

type bounder struct {
	IncompleteSeries
	complete, incomplete *labels.Matcher
	find                 FindFunc
	callCount            int
}

// boundRows returns nil, or an expression for some of the final rows of expression, with a bound of each value.
func (b *bounder) boundRows(expression parser.Expr, bounded side) parser.Expr {
	if b.callCount++; b.callCount > maxBoundCalls {
		return nil
	} else if expression = compiler.UnwrapParentheses(expression); isConstant(expression) {
		return expression
	} else if b.keepsLabel(expression) {
		return Filter(expression, b.complete)
	}
	switch node := expression.(type) {
	case *parser.AggregateExpr:
		return b.boundAggregation(node, bounded)
	case *parser.BinaryExpr:
		return b.boundBinary(node, bounded)
	case *parser.UnaryExpr:
		return replaceOperand(node, node.Expr, b.boundRows(node.Expr, map[bool]side{true: -bounded, false: bounded}[node.Op == parser.SUB]))
	case *parser.Call:
		return b.boundCall(node, bounded)
	}
	return nil
}

func isConstant(expression parser.Expr) bool { return len(parser.ExtractSelectors(expression)) == 0 }

// keepsLabel reports that each row of expression follows from the series with its value of the label.
func (b *bounder) keepsLabel(expression parser.Expr) bool {
	return expression.Type() == parser.ValueTypeVector && compiler.IntersectKeys(compiler.ListInputs(expression, compiler.Input{})).Contains(b.Name)
}

var (
	// valueKeepingFunctions return the value of each row of their first argument, and monotonicFunctions no less for a greater one.
	valueKeepingFunctions = []string{"label_replace", "label_join", "sort", "sort_desc", "vector"}
	monotonicFunctions    = slices.Concat(valueKeepingFunctions, []string{"ceil", "floor", "round", "clamp_min", "clamp_max", "exp", "sgn"})
	// selectingWindows return a value between the least and the greatest of their window.
	selectingWindows = []string{"avg_over_time", "min_over_time", "max_over_time", "last_over_time"}
)

// IsMonotonicFunction reports a function that returns no less for a greater value of a row of its first argument.
func IsMonotonicFunction(name string) bool { return slices.Contains(monotonicFunctions, name) }

func (b *bounder) boundCall(call *parser.Call, bounded side) parser.Expr {
	if slices.ContainsFunc(call.Args[1:], func(argument parser.Expr) bool { return !isConstant(argument) }) {
		return nil
	}
	name, operand := call.Func.Name, call.Args[0]
	switch node := compiler.UnwrapParentheses(operand).(type) {
	case *parser.VectorSelector: // absent takes labels from it.
		if name == "absent" {
			return nil
		}
	case *parser.SubqueryExpr:
		return b.boundWindow(call, node, bounded)
	case *parser.AggregateExpr:
		if name == "scalar" && len(node.Grouping) == 0 && !node.Without { // Without the row it is NaN, which passes no bound.
			return replaceOperand(call, operand, b.boundRows(operand, bounded))
		}
	}
	switch {
	case name == "absent":
		return replaceOperand(call, operand, b.listPossibleRows(operand))
	case slices.Contains(monotonicFunctions, name), slices.Contains([]string{"abs", "sqrt", "ln", "log2", "log10"}, name) && b.findValueRange(operand).lower >= 0:
		return replaceOperand(call, operand, b.boundRows(operand, bounded))
	}
	return nil
}

func (b *bounder) boundWindow(call *parser.Call, window *parser.SubqueryExpr, bounded side) parser.Expr {
	name, points := call.Func.Name, replaceOperand(window, window.Expr, b.boundRows(window.Expr, bounded))
	if points == nil || !slices.Contains(selectingWindows, name) && name != "sum_over_time" {
		return nil
	}
	hasOneStep := window.RangeExpr == nil && window.Range <= window.Step // So has the result of Expand.
	if hasOneStep || bounded == anySide || name == "max_over_time" && bounded == lowerSide || name == "min_over_time" && bounded == upperSide {
		return newCall(name, points)
	}
	// A step without a certain point may or may not get one. An upper bound of that point can be below the others, and so lower an average.
	if name == "sum_over_time" || name == "max_over_time" || bounded == lowerSide {
		if filled := b.boundPossibleRows(window.Expr, bounded, name == "sum_over_time"); filled != nil {
			unnamed := withOperands(&parser.BinaryExpr{Op: parser.MUL}, filled, &parser.NumberLiteral{Val: 1}) // Only the certain points can have a name.
			return newSetOperation(newCall(name, replaceOperand(window, window.Expr, unnamed)), parser.LAND, newCall("count_over_time", points))
		}
	}
	possible := replaceOperand(window, window.Expr, b.listPossibleRows(window.Expr))
	if possible == nil {
		return nil
	}
	hasAllPoints := &parser.BinaryExpr{Op: parser.EQLC, LHS: newCall("count_over_time", points), RHS: newCall("count_over_time", possible), VectorMatching: &parser.VectorMatching{}}
	return newSetOperation(newCall(name, points), parser.LAND, hasAllPoints)
}

// groupRows returns the groups that aggregation has for operand, which may be nil. It is nil unless each has one row, with the labels of its group.
func groupRows(aggregation *parser.AggregateExpr, operand parser.Expr) parser.Expr {
	if _, isNumber := compiler.UnwrapParentheses(aggregation.Param).(*parser.NumberLiteral); operand == nil || aggregation.Param != nil && (aggregation.Op != parser.QUANTILE || !isNumber) {
		return nil
	} else if slices.ContainsFunc(aggregation.Grouping, schema.IsMetadataLabel) { // The possible rows lack those labels.
		return nil
	}
	return &parser.AggregateExpr{Op: parser.GROUP, Expr: operand, Grouping: aggregation.Grouping, Without: aggregation.Without}
}

func (b *bounder) boundAggregation(node *parser.AggregateExpr, bounded side) parser.Expr {
	certain := b.boundRows(node.Expr, anySide)
	groups := groupRows(node, certain)
	if groups == nil || bounded == anySide || node.Op == parser.GROUP {
		return groups
	}
	var operand parser.Expr
	extreme := b.findExtreme(node.Expr, bounded, node.Op == parser.SUM)
	switch {
	case node.Op == parser.COUNT && bounded == lowerSide:
		return replaceOperand(node, node.Expr, certain)
	case node.Op == parser.COUNT:
		operand = b.listPossibleRows(node.Expr)
	case node.Op == parser.SUM && extreme == 0, node.Op == parser.MAX && bounded == lowerSide, node.Op == parser.MIN && bounded == upperSide:
		return replaceOperand(node, node.Expr, b.boundRows(node.Expr, bounded))
	case node.Op == parser.QUANTILE, !math.IsInf(extreme, 0) && node.Op != parser.STDDEV && node.Op != parser.STDVAR:
		operand = b.fillPossibleRows(node.Expr, bounded, extreme)
	}
	if operand == nil {
		return nil
	}
	return newSetOperation(replaceOperand(node, node.Expr, operand), parser.LAND, groups)
}

// findExtreme returns the least favorable value of a row of vector. A row that isSummed counts as 0 where it is absent.
func (b *bounder) findExtreme(vector parser.Expr, bounded side, isSummed bool) float64 {
	extreme := b.findValueRange(vector).getEnd(bounded)
	if isSummed {
		return valueRange{min(extreme, 0), max(extreme, 0)}.getEnd(bounded)
	}
	return extreme
}

// boundPossibleRows returns nil, or the rows of listPossibleRows, each with a finite bound of the value that it has if it is a final row.
func (b *bounder) boundPossibleRows(vector parser.Expr, bounded side, isSummed bool) parser.Expr {
	if total, isAggregation := compiler.UnwrapParentheses(vector).(*parser.AggregateExpr); isAggregation && bounded == upperSide && groupRows(total, total.Expr) != nil {
		if extreme := b.findExtreme(total.Expr, bounded, true); total.Op == parser.COUNT {
			return replaceOperand(total, total.Expr, b.listPossibleRows(total.Expr))
		} else if total.Op == parser.SUM && !math.IsInf(extreme, 0) && b.findValueRange(total.Expr).lower >= 0 {
			return replaceOperand(total, total.Expr, b.fillPossibleRows(total.Expr, bounded, extreme))
		}
	}
	if extreme := b.findExtreme(vector, bounded, isSummed); !math.IsInf(extreme, 0) {
		return b.fillPossibleRows(vector, bounded, extreme)
	}
	return nil
}

// fillPossibleRows returns the result of boundRows, and value for each other row that vector can have.
func (b *bounder) fillPossibleRows(vector parser.Expr, bounded side, value float64) parser.Expr {
	known, possible := b.boundRows(vector, bounded), b.listPossibleRows(vector)
	if known == nil || possible == nil {
		return nil
	}
	ones := &parser.AggregateExpr{Op: parser.GROUP, Expr: possible, Without: true}
	return newSetOperation(known, parser.LOR, &parser.BinaryExpr{Op: parser.MUL, LHS: ones, RHS: &parser.NumberLiteral{Val: value}})
}

// listPossibleRows returns nil, or an expression for all final rows of vector and perhaps others. Its values mean nothing.
func (b *bounder) listPossibleRows(vector parser.Expr) parser.Expr {
	if b.callCount++; b.callCount > maxBoundCalls {
		return nil
	} else if vector = compiler.UnwrapParentheses(vector); isConstant(vector) {
		return vector
	} else if vector.Type() == parser.ValueTypeScalar {
		return &parser.NumberLiteral{Val: 1}
	}
	if inputs := compiler.ListInputs(vector, compiler.Input{}); len(inputs) == 1 && inputs[0].Keys.Invert().IsEmpty() && !inputs[0].HasTime && inputs[0].MinAge >= 0 {
		series := addMatcher(&parser.VectorSelector{LabelMatchers: inputs[0].Matchers}, b.incomplete)
		unknown := newCall("count_over_time", &parser.MatrixSelector{VectorSelector: series, Range: time.Duration(inputs[0].MaxAge)*time.Millisecond + b.MaxSilence})
		for _, recorder := range b.find(inputs[0].Matchers) { // Its inputs can give it a series that it has not had.
			if rows := recorder.Restrict(inputs[0].Matchers); rows != nil && recorder.Until == 0 {
				if rows = b.listPossibleRows(rows); rows == nil {
					return nil
				}
				unknown = newSetOperation(unknown, parser.LOR, cmp.Or(Filter(recorder.addLabels(rows), b.incomplete), unknown))
			}
		}
		return newSetOperation(cmp.Or(Filter(vector, b.complete), unknown), parser.LOR, unknown)
	}
	switch node := vector.(type) {
	case *parser.AggregateExpr:
		return groupRows(node, b.listPossibleRows(node.Expr))
	case *parser.BinaryExpr:
		return b.listPossibleMatches(node)
	case *parser.Call:
		if slices.Contains(monotonicFunctions, node.Func.Name) {
			return replaceOperand(node, node.Args[0], b.listPossibleRows(node.Args[0]))
		}
	}
	return nil
}

// oppositeComparisons holds the operator that passes exactly the other numbers.
var oppositeComparisons = map[parser.ItemType]parser.ItemType{parser.GTR: parser.LTE, parser.GTE: parser.LSS, parser.LSS: parser.GTE, parser.LTE: parser.GTR, parser.EQLC: parser.NEQ}

func (b *bounder) listPossibleMatches(node *parser.BinaryExpr) parser.Expr {
	if hasUnboundedMatching(node) || node.Op == parser.LOR && !matchesAllLabels(node) {
		return nil
	} else if node.Op == parser.LUNLESS {
		return b.listPossibleRows(node.LHS)
	}
	unfiltered, opposite := *node, *node
	if node.Op.IsComparisonOperator() {
		unfiltered.Op, unfiltered.ReturnBool = parser.ADD, false
	}
	possible := withOperands(&unfiltered, b.listPossibleRows(node.LHS), b.listPossibleRows(node.RHS))
	if opposite.Op = oppositeComparisons[node.Op]; possible == nil || opposite.Op == 0 || node.ReturnBool {
		return possible
	} else if excluded := b.boundRows(&opposite, anySide); excluded != nil {
		return newSetOperation(possible, parser.LUNLESS, excluded)
	}
	return nil // No row would ever be excluded.
}

// hasUnboundedMatching reports a join that fills in missing rows, or that matches on labels which the possible rows lack.
func hasUnboundedMatching(node *parser.BinaryExpr) bool {
	matching := node.VectorMatching
	return matching != nil && (matching.FillValues.LHS != nil || matching.FillValues.RHS != nil || slices.ContainsFunc(matching.MatchingLabels, schema.IsMetadataLabel))
}

// matchesAllLabels reports that a row of the right operand of "or" stays, or yields to one with its labels.
func matchesAllLabels(node *parser.BinaryExpr) bool {
	return !node.VectorMatching.On && len(node.VectorMatching.MatchingLabels) == 0 || hasNoLabels(node.LHS) && hasNoLabels(node.RHS)
}

// hasNoLabels recognizes the function vector, and a count or a sum of all rows.
func hasNoLabels(vector parser.Expr) bool {
	switch node := compiler.UnwrapParentheses(vector).(type) {
	case *parser.Call:
		return node.Func.Name == "vector"
	case *parser.AggregateExpr:
		return (node.Op == parser.COUNT || node.Op == parser.SUM) && !node.Without && len(node.Grouping) == 0
	}
	return false
}

// withOperands returns nil if left or right is.
func withOperands(node *parser.BinaryExpr, left, right parser.Expr) parser.Expr {
	if left == nil || right == nil {
		return nil
	}
	copied := *node
	copied.LHS, copied.RHS = parenthesize(left), parenthesize(right)
	return &copied
}

func (b *bounder) boundBinary(node *parser.BinaryExpr, bounded side) parser.Expr {
	if hasUnboundedMatching(node) || node.ReturnBool {
		return nil
	}
	leftSide, rightSide := bounded, bounded
	switch node.Op {
	case parser.ADD:
	case parser.SUB:
		rightSide = -bounded
	case parser.MUL, parser.DIV:
		var isMonotonic bool
		if leftSide, rightSide, isMonotonic = b.findFactorSides(node, bounded); !isMonotonic {
			return nil
		}
	case parser.GTR, parser.GTE, parser.LSS, parser.LTE:
		if leftSide = upperSide; node.Op == parser.GTR || node.Op == parser.GTE {
			leftSide = lowerSide
		}
		if rightSide = -leftSide; bounded != anySide && (bounded != leftSide || !hasSeries(node.LHS)) {
			return nil
		}
	case parser.NEQ:
		greater, less := *node, *node
		greater.Op, less.Op = parser.GTR, parser.LSS
		return uniteRows(b.boundRows(&greater, bounded), b.boundRows(&less, bounded))
	case parser.LAND:
		rightSide = anySide
	case parser.LUNLESS:
		return withOperands(node, b.boundRows(node.LHS, bounded), b.listPossibleRows(node.RHS))
	case parser.LOR:
		if !matchesAllLabels(node) { // The rows of the right operand would never be certain.
			return nil
		} else if bounded != anySide {
			return b.boundAlternatives(node, bounded)
		}
		return uniteRows(b.boundRows(node.LHS, bounded), b.boundRows(node.RHS, bounded))
	default:
		return nil
	}
	return withOperands(node, b.boundRows(node.LHS, leftSide), b.boundRows(node.RHS, rightSide))
}

// boundAlternatives bounds the values of an "or". A row that only its right operand has for certain takes the less favorable of both values.
func (b *bounder) boundAlternatives(node *parser.BinaryExpr, bounded side) parser.Expr {
	right := b.boundRows(node.RHS, bounded)
	isLessFavorable := &parser.BinaryExpr{Op: map[side]parser.ItemType{lowerSide: parser.LSS, upperSide: parser.GTR}[bounded], VectorMatching: &parser.VectorMatching{}}
	replaced := withOperands(isLessFavorable, b.boundPossibleRows(node.LHS, bounded, false), right)
	return uniteRows(uniteRows(b.boundRows(node.LHS, bounded), replaced), right)
}

// uniteRows returns nil if left or right is, since the rows of that operand would never be certain.
func uniteRows(left, right parser.Expr) parser.Expr {
	if left == nil || right == nil {
		return nil
	}
	return newSetOperation(left, parser.LOR, right)
}

// findFactorSides returns the sides of the operands that bound a product or a quotient.
func (b *bounder) findFactorSides(node *parser.BinaryExpr, bounded side) (leftSide, rightSide side, isMonotonic bool) {
	left, right := b.findValueRange(node.LHS), b.findValueRange(node.RHS)
	getSide := func(factor valueRange) side { return map[bool]side{true: -bounded, false: bounded}[factor.lower < 0] }
	switch {
	case bounded == anySide, right.lower == right.upper:
		return getSide(right), bounded, true
	case left.lower == left.upper && node.Op == parser.MUL:
		return bounded, getSide(left), true
	case node.Op == parser.DIV:
		return bounded, -bounded, min(left.lower, right.lower) >= 0
	}
	return bounded, bounded, min(left.lower, right.lower) >= 0
}
