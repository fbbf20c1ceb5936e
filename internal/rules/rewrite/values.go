package rewrite

import (
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/compiler"
	"panedb/internal/topology"
)

// ValueSelector gives a step the value of a sample that is MinAge to MaxAge milliseconds older than FixedTime or, if that is nil, the step.
type ValueSelector struct {
	Matchers       []*labels.Matcher
	MinAge, MaxAge int64
	FixedTime      *int64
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
	switch node := expression.(type) {
	case *parser.VectorSelector:
		offset := compiler.ResolveInstantOffset(node.OriginalOffsetExpr, node.OriginalOffset).Milliseconds()
		return []ValueSelector{{node.LabelMatchers, offset, offset + topology.LookbackDelta, node.Timestamp}}
	case *parser.MatrixSelector, *parser.SubqueryExpr:
		return nil
	case *parser.Call:
		if compiler.ReturnsASample(node.Func) {
			return listWindowSelectors(node.Args[0])
		}
	}
	for _, operand := range parser.Children(expression) {
		if compiler.PassesValues(expression, operand) {
			selectors = append(selectors, listValueSelectors(operand)...)
		}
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
			if selector := &selectors[index]; selector.FixedTime == nil {
				selector.MinAge, selector.FixedTime = selector.MinAge+offset, node.Timestamp
				selector.MaxAge += offset + compiler.ResolveInstantOffset(node.RangeExpr, node.Range).Milliseconds()
			}
		}
	}
	return selectors
}
