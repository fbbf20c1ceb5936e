package compiler

import (
	"math"

	"github.com/prometheus/prometheus/promql/parser"
)

// SplitBound splits "vector op number", for an op among >, >=, < and <=. Expressions
// with equal keys have one operand and one direction, so the result of the loosest
// holds the results of the others. For any other expression it returns its text and nil.
func SplitBound(expression parser.Expr) (key string, bound *Threshold) {
	return SplitBoundWithFormat(expression, FormatExpression)
}

// SplitBoundWithFormat is SplitBound with a key that format prints.
func SplitBoundWithFormat(expression parser.Expr, format func(parser.Expr) string) (key string, bound *Threshold) {
	operand, bound := splitThreshold(expression)
	if bound == nil || bound.getDirection() == 0 || math.IsNaN(bound.Value) {
		return format(expression), nil
	}
	if bound.getDirection() > 0 {
		return format(UnwrapParentheses(operand)) + " >", bound
	}
	return format(UnwrapParentheses(operand)) + " <", bound
}

// Includes reports whether every point that passes other also passes t.
func (t Threshold) Includes(other Threshold) bool { return t == other || other.implies(t) }
