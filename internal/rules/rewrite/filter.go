package rewrite

import (
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/schema"

	"panedb/internal/compiler"
)

// selectiveRow is the vector(1) in each result of filterResult that probably keeps few rows. Its address identifies those.
var selectiveRow = newCall("vector", &parser.NumberLiteral{Val: 1})

// countSelectiveFilters returns the number of selective matchers that Filter could not move to a selector.
func countSelectiveFilters(vector parser.Expr) (count int) {
	parser.Inspect(vector, func(node parser.Node, _ []parser.Node) error {
		if node == parser.Node(selectiveRow) {
			count++
		}
		return nil
	})
	return count
}

// Filter returns an expression for the rows of a vector that pass matcher, or nil if
// no row can. The matcher moves as close to the selectors as the operators allow.
//
//	before: sum by (pod) (rate(x[5m])) / on (pod) y, with pod="a"
//	after:  sum by (pod) (rate(x{pod="a"}[5m])) / on (pod) y{pod="a"}
//
// The result can succeed where vector fails on a row that does not pass.
func Filter(vector parser.Expr, matcher *labels.Matcher) parser.Expr {
	switch {
	case matcher.Type == labels.MatchRegexp && matcher.Value == ".*":
		return vector
	case !model.UTF8Validation.IsValidLabelName(matcher.Name): // No row has it, and the label_replace of filterResult would fail.
		return filterConstant(vector, matcher, "")
	case schema.IsMetadataLabel(matcher.Name):
		return filterResult(vector, matcher)
	}
	switch node := vector.(type) {
	case *parser.VectorSelector:
		return filterSelector(node, matcher)
	case *parser.MatrixSelector:
		copied := *node
		copied.VectorSelector = Filter(node.VectorSelector, matcher)
		if copied.VectorSelector == nil {
			return nil
		}
		return &copied
	case *parser.ParenExpr:
		return filterOperand(node, node.Expr, matcher)
	case *parser.UnaryExpr:
		return filterOperand(node, node.Expr, matcher)
	case *parser.SubqueryExpr:
		return filterOperand(node, node.Expr, matcher)
	case *parser.AggregateExpr:
		return filterAggregation(node, matcher)
	case *parser.BinaryExpr:
		return filterBinary(node, matcher)
	case *parser.Call:
		return filterCall(node, matcher)
	}
	return filterResult(vector, matcher)
}

func filterOperand(expression, operand parser.Expr, matcher *labels.Matcher) parser.Expr {
	return replaceOperand(expression, operand, Filter(operand, matcher))
}

// filterConstant filters a vector whose rows all have one value of the matcher's label.
func filterConstant(vector parser.Expr, matcher *labels.Matcher, value string) parser.Expr {
	if matcher.Matches(value) {
		return vector
	}
	return nil
}

// filterResult evaluates all of vector, and joins it with one row that stands for the matcher.
func filterResult(vector parser.Expr, matcher *labels.Matcher) parser.Expr {
	operator := parser.ItemType(parser.LAND)
	if matcher.Type == labels.MatchNotEqual || matcher.Type == labels.MatchNotRegexp {
		operator = parser.LUNLESS
	}
	row := newCall("vector", &parser.NumberLiteral{Val: 1})
	if operator == parser.LAND && matcher.Value != ".+" {
		row = selectiveRow
	}
	if matcher.Type == labels.MatchEqual || matcher.Type == labels.MatchNotEqual {
		return newSetOperation(vector, operator, setLabel(row, matcher.Name, matcher.Value), matcher.Name)
	}
	marked := newCall("label_replace", vector, compiler.MatchLabel, "1", matcher.Name, matcher.Value)
	return setLabel(newSetOperation(marked, operator, setLabel(row, compiler.MatchLabel, "1"), compiler.MatchLabel), compiler.MatchLabel, "")
}

func filterSelector(selector *parser.VectorSelector, matcher *labels.Matcher) parser.Expr {
	for _, present := range selector.LabelMatchers {
		if present.Name == matcher.Name && present.Type == labels.MatchEqual {
			return filterConstant(selector, matcher, present.Value)
		}
	}
	return addMatcher(selector, matcher)
}

func filterAggregation(aggregation *parser.AggregateExpr, matcher *labels.Matcher) parser.Expr {
	switch {
	case aggregation.Op == parser.COUNT_VALUES && getString(aggregation.Param) == matcher.Name:
		return filterResult(aggregation, matcher)
	case slices.Contains(aggregation.Grouping, matcher.Name) != aggregation.Without:
		return filterOperand(aggregation, aggregation.Expr, matcher)
	case selectsRows(aggregation):
		return filterResult(aggregation, matcher)
	}
	return filterConstant(aggregation, matcher, "")
}

func filterBinary(binary *parser.BinaryExpr, matcher *labels.Matcher) parser.Expr {
	if !hasSeries(binary.RHS) {
		return filterOperand(binary, binary.LHS, matcher)
	} else if !hasSeries(binary.LHS) {
		return filterOperand(binary, binary.RHS, matcher)
	}
	matching := binary.VectorMatching
	// The result takes its labels from many, except those that group_left or group_right lists.
	many, one := binary.LHS, binary.RHS
	if matching.Card == parser.CardOneToMany {
		many, one = one, many
	}
	switch {
	case slices.Contains(matching.MatchingLabels, matcher.Name) == matching.On:
		return filterBothSides(binary, matcher)
	case binary.Op == parser.LOR:
		return filterResult(binary, matcher)
	case matching.Card == parser.CardOneToOne:
		return filterConstant(binary, matcher, "")
	case slices.Contains(matching.Include, matcher.Name):
		filtered := Filter(one, matcher)
		if filtered != nil && countSelectiveFilters(filtered) > countSelectiveFilters(one) {
			return filterResult(binary, matcher) // Both sides are read whole, so all values of the label can share the join.
		}
		return replaceOperand(binary, one, filtered)
	}
	return filterOperand(binary, many, matcher)
}

// filterBothSides filters a join that pairs only rows with equal values of the matcher's label.
func filterBothSides(join *parser.BinaryExpr, matcher *labels.Matcher) parser.Expr {
	left, right := Filter(join.LHS, matcher), Filter(join.RHS, matcher)
	switch {
	case left != nil && right != nil:
		copied := *join
		copied.LHS, copied.RHS = parenthesize(left), parenthesize(right)
		return &copied
	case join.Op == parser.LOR && left == nil:
		return right
	case join.Op == parser.LOR || join.Op == parser.LUNLESS:
		return left
	}
	return nil
}

func filterCall(call *parser.Call, matcher *labels.Matcher) parser.Expr {
	index := slices.IndexFunc(call.Args, hasSeries)
	if index < 0 {
		return filterConstant(call, matcher, "")
	}
	switch call.Func.Name {
	case "absent", "absent_over_time":
		return filterResult(call, matcher)
	case "histogram_quantile", "histogram_fraction":
		if matcher.Name == model.BucketLabel {
			return filterResult(call, matcher)
		}
	case compiler.PooledQuantileFunction:
		if !slices.ContainsFunc(call.Args[2:], func(name parser.Expr) bool { return getString(name) == matcher.Name }) {
			return filterConstant(call, matcher, "")
		}
	case "label_replace", "label_join":
		if getString(call.Args[1]) == matcher.Name {
			return filterRelabeling(call, matcher)
		}
	case "timestamp":
		// It treats a selector unlike any other operand, and a filter can reduce an "or" to one.
		if _, isSelector := compiler.UnwrapParentheses(call.Args[0]).(*parser.VectorSelector); !isSelector {
			return filterResult(call, matcher)
		}
	}
	return filterOperand(call, call.Args[index], matcher)
}

// filterRelabeling filters by the label that call writes. If that is a copy, it filters by the original.
func filterRelabeling(call *parser.Call, matcher *labels.Matcher) parser.Expr {
	isCopy := len(call.Args) == 4
	if call.Func.Name == "label_replace" {
		replacement, source, pattern := getString(call.Args[2]), getString(call.Args[3]), getString(call.Args[4])
		if matchesEveryRow := pattern == ".*" || pattern == "(.*)" || source+pattern == ""; matchesEveryRow && !strings.Contains(replacement, "$") {
			return filterConstant(call, matcher, replacement)
		}
		isCopy = replacement == "$1" && pattern == "(.*)"
	}
	if !isCopy || getString(call.Args[3]) == "" {
		return filterResult(call, matcher)
	}
	return filterOperand(call, call.Args[0], labels.MustNewMatcher(matcher.Type, getString(call.Args[3]), matcher.Value))
}

// CanHaveLabel reports whether any row of a vector can have a label.
func CanHaveLabel(vector parser.Expr, name string) bool {
	return Filter(vector, labels.MustNewMatcher(labels.MatchNotEqual, name, "")) != nil
}
