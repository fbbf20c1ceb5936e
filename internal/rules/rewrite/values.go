package rewrite

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/compiler"
	"panedb/internal/topology"
)

// valueIgnoringFunctions have results that do not depend on the values of their argument.
var valueIgnoringFunctions = []string{"absent", "timestamp"}

// ValueSelector gives a step the value of a sample that is MinAge to MaxAge milliseconds older.
type ValueSelector struct {
	Matchers       []*labels.Matcher
	MinAge, MaxAge int64
}

// ListValueSelectors returns the selectors whose values can reach the recorded series that pass matchers.
func (r *Rule) ListValueSelectors(matchers []*labels.Matcher) []ValueSelector {
	widened := *r
	widened.Tree = removeRowSelections(r.Tree)
	if restricted := widened.Restrict(matchers); restricted != nil {
		return listValueSelectors(restricted)
	}
	return nil
}

// removeRowSelections removes the operations that Filter cannot pass although they change no row. The result is not for evaluation.
//
//	before: topk(1, a) or on (job) b
//	after:  a or b
func removeRowSelections(expression parser.Expr) parser.Expr {
	switch node := replaceOperands(expression, removeRowSelections).(type) {
	case *parser.BinaryExpr:
		if node.Op == parser.LOR {
			return newSetOperation(node.LHS, parser.LOR, node.RHS)
		}
		return node
	case *parser.AggregateExpr:
		if selectsRows(node) {
			return node.Expr
		}
		return node
	default:
		return node
	}
}

// listValueSelectors returns the selectors whose values reach the result of expression.
//
//	expression: sum(a) * b + count(c) + rate(d[5m]) and e
//	result:     a, b
func listValueSelectors(expression parser.Node) (selectors []ValueSelector) {
	operands := parser.Children(expression)
	switch node := expression.(type) {
	case *parser.VectorSelector:
		offset := node.OriginalOffset.Milliseconds()
		return []ValueSelector{{node.LabelMatchers, offset, offset + topology.LookbackDelta}}
	case *parser.MatrixSelector, *parser.SubqueryExpr:
		return nil
	case *parser.Call:
		if slices.Contains(valueIgnoringFunctions, node.Func.Name) {
			return nil
		} else if compiler.ReturnsASample(node.Func) {
			return listWindowSelectors(node.Args[0])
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
		selectors = append(selectors, listValueSelectors(operand)...)
	}
	return selectors
}

// listWindowSelectors is listValueSelectors for the samples of a range vector.
func listWindowSelectors(window parser.Expr) (selectors []ValueSelector) {
	switch node := compiler.UnwrapParentheses(window).(type) {
	case *parser.MatrixSelector:
		selectors = listValueSelectors(node.VectorSelector)
		selectors[0].MaxAge = selectors[0].MinAge + compiler.ResolveInstantOffset(node.RangeExpr, node.Range).Milliseconds()
	case *parser.SubqueryExpr:
		offset := compiler.ResolveInstantOffset(node.OriginalOffsetExpr, node.OriginalOffset).Milliseconds()
		selectors = listValueSelectors(node.Expr)
		for index := range selectors {
			selectors[index].MinAge += offset
			selectors[index].MaxAge += offset + compiler.ResolveInstantOffset(node.RangeExpr, node.Range).Milliseconds()
		}
	}
	return selectors
}
