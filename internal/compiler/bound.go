package compiler

import (
	"math"

	"github.com/prometheus/prometheus/promql/parser"
)

// SplitBound splits "vector op number", for an op among >, >=, < and <=. Expressions
// with equal keys have one operand and one direction, so the result of the loosest
// holds the results of the others. For any other expression it returns its text and nil.
func SplitBound(expression parser.Expr) (key string, bound *Threshold) {
	operand, bound := splitThreshold(expression)
	if bound == nil || bound.getDirection() == 0 || math.IsNaN(bound.Value) {
		return FormatExpression(expression), nil
	}
	if bound.getDirection() > 0 {
		return FormatExpression(UnwrapParentheses(operand)) + " >", bound
	}
	return FormatExpression(UnwrapParentheses(operand)) + " <", bound
}

// Includes reports whether every point that passes other also passes t.
func (t Threshold) Includes(other Threshold) bool { return t == other || other.implies(t) }
