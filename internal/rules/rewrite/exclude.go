package rewrite

import (
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/compiler"
	"panedb/internal/topology"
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
//	after:  avg_over_time(r[59m59s999ms] offset 1ms) + (r offset 1ms and last_over_time(r[4m59s999ms] offset 1ms))
//
// It returns nil if some selector cannot be rewritten without changing its result.
func ExcludeCurrentStep(expression parser.Expr, getVisibility func([]*labels.Matcher) Visibility) parser.Expr {
	isExact := true
	shiftSelector := func(selector *parser.VectorSelector, mayShift bool) *parser.VectorSelector {
		visibility := getVisibility(selector.LabelMatchers)
		isPlain := selector.Timestamp == nil && selector.StartOrEnd == 0 && selector.OriginalOffsetExpr == nil && !selector.Anchored && !selector.Smoothed
		if visibility == Visible || isPlain && selector.OriginalOffset > 0 {
			return selector
		}
		isExact = isExact && mayShift && isPlain && selector.OriginalOffset == 0 && visibility == Hidden
		shifted := *selector
		shifted.OriginalOffset = time.Millisecond
		return &shifted
	}
	var exclude func(expression parser.Expr, mayShift bool) parser.Expr
	exclude = func(expression parser.Expr, mayShift bool) parser.Expr {
		switch node := expression.(type) {
		case *parser.VectorSelector:
			if shifted := shiftSelector(node, mayShift); shifted != node {
				return restoreLookbackStart(shifted, shifted)
			}
		case *parser.MatrixSelector:
			if shifted := shiftSelector(getSelector(node), mayShift && node.RangeExpr == nil && node.Range > time.Millisecond); shifted != node.VectorSelector {
				return &parser.MatrixSelector{VectorSelector: shifted, Range: node.Range - time.Millisecond}
			}
		case *parser.SubqueryExpr:
			mayShift = false
		case *parser.Call:
			mayShift = mayShift && !slices.Contains(extrapolatingFunctions, node.Func.Name)
			// These two functions treat a selector unlike any other operand.
			if node.Func.Name != "absent" && node.Func.Name != "timestamp" || getSelector(node.Args[0]) == nil {
				break
			}
			selector := getSelector(node.Args[0])
			if shifted := shiftSelector(selector, mayShift); shifted != selector && node.Func.Name == "absent" {
				return exclude(newAbsenceTest(node, selector), mayShift)
			} else if shifted != selector {
				return restoreLookbackStart(newCall(node.Func.Name, shifted), shifted)
			}
		}
		return replaceOperands(expression, func(operand parser.Expr) parser.Expr { return exclude(operand, mayShift) })
	}
	rewritten := exclude(expression, true)
	if isExact {
		return rewritten
	}
	return nil
}

// restoreLookbackStart removes the rows of vector whose sample is within the lookback only because of the offset of shifted.
func restoreLookbackStart(vector parser.Expr, shifted *parser.VectorSelector) parser.Expr {
	window := &parser.MatrixSelector{VectorSelector: shifted, Range: time.Duration(topology.LookbackDelta)*time.Millisecond - shifted.OriginalOffset}
	return newSetOperation(vector, parser.LAND, newCall("last_over_time", window))
}

// ExcludeCurrentValues is ExcludeCurrentStep for the series of metricNames whose label has one of values.
// canSelect reports whether a selector can match any of those series.
//
//	before: count(ALERTS)
//	after:  count(ALERTS{alertname!~"A"} or ALERTS{alertname=~"A"} offset 1ms and ...)
func ExcludeCurrentValues(expression parser.Expr, metricNames []string, label string, values []string, canSelect func([]*labels.Matcher) bool) parser.Expr {
	hidden := NewSetMatcher(labels.MatchRegexp, label, values)
	isHidden := func(matchers []*labels.Matcher) bool {
		return slices.Contains(metricNames, compiler.FindMetricName(matchers)) && slices.ContainsFunc(matchers, func(m *labels.Matcher) bool {
			return m == hidden || m.Name == label && m.Type == labels.MatchEqual && hidden.Matches(m.Value)
		})
	}
	var split func(parser.Expr) parser.Expr
	split = func(expression parser.Expr) parser.Expr {
		switch node := expression.(type) {
		case *parser.VectorSelector:
			if slices.Contains(metricNames, compiler.FindMetricName(node.LabelMatchers)) && !slices.ContainsFunc(node.LabelMatchers, func(m *labels.Matcher) bool { return m.Name == label && m.Type == labels.MatchEqual }) {
				return newSetOperation(addMatcher(node, NewSetMatcher(labels.MatchNotRegexp, label, values)), parser.LOR, addMatcher(node, hidden))
			}
		case *parser.Call:
			if selectsDirectly := len(node.Args) == 1 && getSelector(node.Args[0]) != nil; selectsDirectly && node.Func.Name == "absent" {
				return split(newAbsenceTest(node, getSelector(node.Args[0])))
			} else if selectsDirectly && node.Func.Name == "timestamp" {
				return node
			}
		}
		return replaceOperands(expression, split)
	}
	return ExcludeCurrentStep(split(expression), func(matchers []*labels.Matcher) Visibility {
		if isHidden(matchers) {
			return Hidden
		} else if canSelect(matchers) {
			return Mixed
		}
		return Visible
	})
}

// AddMatcherWhere adds matcher to the selectors that isSelected accepts.
func AddMatcherWhere(expression parser.Expr, matcher *labels.Matcher, isSelected func([]*labels.Matcher) bool) parser.Expr {
	switch node := expression.(type) {
	case *parser.VectorSelector:
		if isSelected(node.LabelMatchers) {
			return addMatcher(node, matcher)
		}
	case *parser.MatrixSelector:
		window := *node
		window.VectorSelector = AddMatcherWhere(node.VectorSelector, matcher, isSelected)
		return &window
	}
	return replaceOperands(expression, func(operand parser.Expr) parser.Expr { return AddMatcherWhere(operand, matcher, isSelected) })
}
