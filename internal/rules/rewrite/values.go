package rewrite

import (
	"slices"

	"github.com/prometheus/prometheus/promql/parser"
)

// valueIgnoringFunctions have results that do not depend on the values of their argument.
var valueIgnoringFunctions = []string{"absent", "timestamp"}

// ListValueSelectors returns the instant selectors whose values reach the result of expression.
//
//	expression: sum(a) * b + count(c) + rate(d[5m]) and e
//	result:     a, b
func ListValueSelectors(expression parser.Node) (selectors []*parser.VectorSelector) {
	operands := parser.Children(expression)
	switch node := expression.(type) {
	case *parser.VectorSelector:
		return []*parser.VectorSelector{node}
	case *parser.MatrixSelector, *parser.SubqueryExpr:
		return nil
	case *parser.Call:
		if slices.Contains(valueIgnoringFunctions, node.Func.Name) {
			return nil
		}
	case *parser.AggregateExpr:
		if node.Op == parser.COUNT || node.Op == parser.COUNT_VALUES || node.Op == parser.GROUP {
			return nil
		}
		operands = []parser.Node{node.Expr}
	case *parser.BinaryExpr:
		isFilter := node.Op == parser.LAND || node.Op == parser.LUNLESS || node.Op.IsComparisonOperator()
		if node.ReturnBool {
			return nil
		} else if isFilter && node.LHS.Type() == parser.ValueTypeVector {
			operands = []parser.Node{node.LHS}
		}
	}
	for _, operand := range operands {
		selectors = append(selectors, ListValueSelectors(operand)...)
	}
	return selectors
}
