package compiler

import (
	"strings"

	"panedb/internal/literalset"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
)

// Filters: PromQL has no matcher on the result of an expression, so the expansion of a
// recorded name joins the result with one constant row. Such a join becomes a KindFilter
// node, whose maintained form costs only the rows that pass.
//
//	x and on (a) label_replace(vector(1), "a", "value", "", "")          a="value"
//	label_replace(
//	  label_replace(x, "__match__", "1", "a", "pattern")
//	    and on (__match__) label_replace(vector(1), "__match__", "1", "", ""),
//	  "__match__", "", "", "")                                           a=~"pattern"
//
// With "unless" for "and", they are the negated matchers.

// MatchLabel is the reserved label that marks the rows that match a pattern.
const MatchLabel = "__match__"

// splitFilter returns the operand and the matcher of a filter, or a nil matcher.
func splitFilter(expression parser.Expr) (parser.Expr, *labels.Matcher) {
	call, matchType := findPatternFilter(expression)
	if call == nil {
		return splitEqualityFilter(expression)
	}
	matcher, _ := literalset.NewMatcher(matchType, getString(call.Args[3]), getString(call.Args[4])) // label_replace reports an error.
	return call.Args[0], matcher
}

// findPatternFilter returns the label_replace that has the pattern of a filter, or nil.
func findPatternFilter(expression parser.Expr) (*parser.Call, labels.MatchType) {
	filtered, removed := splitAssignment(expression)
	if removed != (labels.Label{Name: MatchLabel}) {
		return nil, 0
	}
	marked, mark := splitEqualityFilter(filtered)
	call := getCall(marked, "label_replace")
	if mark == nil || mark.Name != MatchLabel || mark.Value == "" || call == nil || getString(call.Args[1]) != MatchLabel || getString(call.Args[2]) != mark.Value {
		return nil, 0
	}
	if mark.Type == labels.MatchNotEqual {
		return call, labels.MatchNotRegexp
	}
	return call, labels.MatchRegexp
}

func splitEqualityFilter(expression parser.Expr) (parser.Expr, *labels.Matcher) {
	join, isBinary := UnwrapParentheses(expression).(*parser.BinaryExpr)
	if !isBinary || join.Op != parser.LAND && join.Op != parser.LUNLESS {
		return nil, nil
	}
	row, label := splitAssignment(join.RHS)
	call, names := getCall(row, "vector"), join.VectorMatching.MatchingLabels
	if call == nil || !join.VectorMatching.On || len(names) != 1 || names[0] != label.Name {
		return nil, nil
	} else if _, isConstant := foldConstant(call.Args[0]); !isConstant {
		return nil, nil
	}
	if join.Op == parser.LUNLESS {
		return join.LHS, labels.MustNewMatcher(labels.MatchNotEqual, label.Name, label.Value)
	}
	return join.LHS, labels.MustNewMatcher(labels.MatchEqual, label.Name, label.Value)
}

// splitAssignment returns the operand and the label of a label_replace that sets a constant, or zeros.
func splitAssignment(expression parser.Expr) (parser.Expr, labels.Label) {
	call := getCall(expression, "label_replace")
	if call == nil || getString(call.Args[3]) != "" || getString(call.Args[4]) != "" ||
		strings.Contains(getString(call.Args[2]), "$") || !model.UTF8Validation.IsValidLabelName(getString(call.Args[1])) {
		return nil, labels.Label{}
	}
	return call.Args[0], labels.Label{Name: getString(call.Args[1]), Value: getString(call.Args[2])}
}
