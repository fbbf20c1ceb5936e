package compiler

import "github.com/prometheus/prometheus/promql/parser"

// Thresholds: alert rules that differ only in their threshold read the rows of
// the loosest one, or of the expression without a threshold.
//
//	needed:     errors / requests > 0.05
//	maintained: errors / requests > 0.01
//	derivation: keep the points > 0.05

// splitThreshold returns the operand and the threshold of "vector op number",
// or expression and nil.
func splitThreshold(expression parser.Expr) (parser.Expr, *Threshold) {
	comparison, ok := UnwrapParentheses(expression).(*parser.BinaryExpr)
	if ok && comparison.Op.IsComparisonOperator() && !comparison.ReturnBool {
		if value, isConstant := foldConstant(comparison.RHS); isConstant {
			return comparison.LHS, &Threshold{Operator: comparison.Op, Value: value}
		}
	}
	return expression, nil
}

// deriveThreshold returns the threshold to apply to the maintained rows, if
// any, and the parts of both trees that must then have the same shape.
func deriveThreshold(needed, maintained parser.Expr) (neededRest, maintainedRest parser.Expr, threshold *Threshold) {
	neededRest, threshold = splitThreshold(needed)
	if threshold == nil || formatShape(needed, 0) == formatShape(maintained, 0) {
		return needed, maintained, nil
	}
	maintainedRest, looser := splitThreshold(maintained)
	if looser != nil && threshold.implies(*looser) && formatShape(neededRest, 0) == formatShape(maintainedRest, 0) {
		return neededRest, maintainedRest, threshold
	}
	return neededRest, maintained, threshold
}

// implies reports whether every point that passes t also passes other.
func (t Threshold) implies(other Threshold) bool {
	direction := t.getDirection()
	if t.Operator == parser.EQLC || direction != 0 && direction == other.getDirection() {
		isStrict := t.Operator == parser.GTR || t.Operator == parser.LSS
		return other.Passes(t.Value) || isStrict && t.Value == other.Value
	}
	return false
}

// getDirection returns 1 for a lower bound, -1 for an upper bound, or 0.
func (t Threshold) getDirection() int {
	switch t.Operator {
	case parser.GTR, parser.GTE:
		return 1
	case parser.LSS, parser.LTE:
		return -1
	}
	return 0
}

func removeThreshold(needed Summary, tree parser.Expr) []Summary {
	operand, threshold := splitThreshold(tree)
	if threshold == nil || needed.Merge != MergeRows {
		return nil
	}
	return []Summary{{Tenant: needed.Tenant, Local: formatNormal(operand), Grouping: needed.Grouping}}
}
