package rewrite

import "github.com/prometheus/prometheus/promql/parser"

// ConvertDurationLiterals makes the duration literals of a newly parsed tree print as numbers of seconds.
// It modifies the tree. Prometheus's printer truncates a duration literal: 4100ms becomes 4s99ms.
func ConvertDurationLiterals(tree parser.Expr) {
	parser.Inspect(tree, func(node parser.Node, _ []parser.Node) error {
		convertNodeLiterals(node)
		return nil
	})
}

// convertNodeLiterals also descends into duration expressions, such as [2 * 4100ms], which parser.Inspect skips.
func convertNodeLiterals(nodes ...parser.Node) {
	for _, node := range nodes {
		switch node := node.(type) {
		case *parser.NumberLiteral:
			node.Duration = false
		case *parser.DurationExpr:
			if node != nil {
				convertNodeLiterals(node.LHS, node.RHS)
			}
		case *parser.VectorSelector:
			convertNodeLiterals(node.OriginalOffsetExpr)
		case *parser.MatrixSelector:
			convertNodeLiterals(node.RangeExpr)
		case *parser.SubqueryExpr:
			convertNodeLiterals(node.RangeExpr, node.StepExpr, node.OriginalOffsetExpr)
		}
	}
}
