package rewrite

import (
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
)

// Visibility says whether a selector of a rule sees the points at the rule's own step.
type Visibility uint8

// The visibilities.
const (
	// Visible is that of raw samples, and of rules that are evaluated earlier.
	Visible Visibility = iota
	// Hidden is that of rules that are evaluated later.
	Hidden
	// Mixed is that of a selector that no offset can restrict to what it sees.
	Mixed
)

// extrapolatingFunctions depend on the edges of their window, not only on its samples.
var extrapolatingFunctions = []string{"rate", "increase", "delta"}

// ExcludeCurrentStep ends the windows of the Hidden selectors just before the step.
//
//	before: avg_over_time(r[1h]) + r
//	after:  avg_over_time(r[59m59s999ms] offset 1ms) + r offset 1ms
//
// It returns nil if some selector cannot be rewritten without changing its result.
func ExcludeCurrentStep(expression parser.Expr, getVisibility func([]*labels.Matcher) Visibility) parser.Expr {
	isExact := true
	var exclude func(expression parser.Expr, mayShift bool) parser.Expr
	exclude = func(expression parser.Expr, mayShift bool) parser.Expr {
		switch node := expression.(type) {
		case *parser.VectorSelector:
			visibility := getVisibility(node.LabelMatchers)
			isPlain := node.Timestamp == nil && node.StartOrEnd == 0 && node.OriginalOffsetExpr == nil && !node.Anchored && !node.Smoothed
			if visibility == Visible || isPlain && node.OriginalOffset > 0 {
				return node
			}
			isExact = isExact && mayShift && isPlain && node.OriginalOffset == 0 && visibility == Hidden
			shifted := *node
			shifted.OriginalOffset = time.Millisecond
			return &shifted
		case *parser.MatrixSelector:
			shifted := exclude(node.VectorSelector, mayShift && node.RangeExpr == nil && node.Range > time.Millisecond)
			if shifted == node.VectorSelector {
				return node
			}
			return &parser.MatrixSelector{VectorSelector: shifted, Range: node.Range - time.Millisecond}
		case *parser.SubqueryExpr:
			mayShift = false
		case *parser.Call:
			mayShift = mayShift && !slices.Contains(extrapolatingFunctions, node.Func.Name)
		}
		return replaceOperands(expression, func(operand parser.Expr) parser.Expr { return exclude(operand, mayShift) })
	}
	rewritten := exclude(expression, true)
	if isExact {
		return rewritten
	}
	return nil
}
