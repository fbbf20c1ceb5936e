package condition

import (
	"slices"

	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/compiler"
	"panedb/internal/rules/rewrite"
)

// isLowTotal reports a selector whose sum or count the rule compares with an upper bound, so that any one missing series can give a row.
func isLowTotal(input compiler.Input) bool {
	path := slices.DeleteFunc(slices.Clone(input.Path), func(step compiler.PathStep) bool {
		_, isParentheses := step.Operator.(*parser.ParenExpr)
		return isParentheses || step.Operator == nil
	})
	for index, step := range path {
		comparison, isBinary := step.Operator.(*parser.BinaryExpr)
		if !isBinary || !comparison.Op.IsComparisonOperator() || comparison.ReturnBool || isLowerBound(comparison, step.Operand == comparison.LHS) {
			continue
		}
		below := path[index+1:]
		for len(below) > 0 && (isScalarOperation(below[0]) || keepsLowValue(below[0])) {
			below = below[1:]
		}
		if len(below) == 0 {
			break
		}
		if aggregation, isAggregation := below[0].Operator.(*parser.AggregateExpr); isAggregation && (aggregation.Op == parser.SUM || aggregation.Op == parser.COUNT) {
			return true
		}
	}
	return false
}

// keepsLowValue reports an "or", or a monotonic function of the operand.
func keepsLowValue(step compiler.PathStep) bool {
	switch node := step.Operator.(type) {
	case *parser.BinaryExpr:
		return node.Op == parser.LOR && step.Operand == node.LHS
	case *parser.Call:
		return rewrite.IsMonotonicFunction(node.Func.Name) && step.Operand == node.Args[0]
	}
	return false
}

func isScalarOperation(step compiler.PathStep) bool {
	operation, isBinary := step.Operator.(*parser.BinaryExpr)
	return isBinary && !isJoin(step) && !operation.Op.IsComparisonOperator()
}

// isJoin also reports the operator that turns a series into a scalar, which then reaches many rows.
func isJoin(step compiler.PathStep) bool {
	operation, isBinary := step.Operator.(*parser.BinaryExpr)
	return step.Operand.Type() == parser.ValueTypeScalar || isBinary && operation.LHS.Type() == operation.RHS.Type()
}
