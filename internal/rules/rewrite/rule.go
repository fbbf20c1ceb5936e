package rewrite

import (
	"math"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/compiler"
)

// Rule is one definition of a recording rule. Times are Unix milliseconds.
type Rule struct {
	// Key identifies the definition to the caller.
	Key    string
	Name   string
	Labels labels.Labels
	Tree   parser.Expr
	// The rule has points at the multiples of Interval in (Since, Until]. Until is 0 for a current rule.
	Interval, Since, Until int64
	// IsExpandable reports that each point is the value of Tree at its time.
	IsExpandable bool
}

// Restrict returns an expression for the rows of Tree whose recorded series pass
// all matchers, or nil if none can.
func (r *Rule) Restrict(matchers []*labels.Matcher) parser.Expr {
	tree := r.Tree
	if tree.Type() == parser.ValueTypeScalar {
		tree = newCall("vector", tree)
	}
	for _, matcher := range matchers {
		switch {
		case tree == nil:
		case matcher.Name == model.MetricNameLabel:
			tree = filterConstant(tree, matcher, r.Name)
		case r.Labels.Has(matcher.Name):
			tree = filterConstant(tree, matcher, r.Labels.Get(matcher.Name))
		case tree.Type() == parser.ValueTypeVector: // Any other type fails at each evaluation.
			tree = Filter(tree, matcher)
		}
	}
	return tree
}

// addLabels applies the rule's labels to a result of Restrict.
func (r *Rule) addLabels(vector parser.Expr) parser.Expr {
	r.Labels.Range(func(label labels.Label) { vector = setLabel(vector, label.Name, label.Value) })
	return vector
}

// CanFail reports whether some samples can make an evaluation of the rule fail, through
// an ambiguous join or through rows that end up with equal labels.
func (r *Rule) CanFail() bool {
	canFail := r.Tree.Type() != parser.ValueTypeVector && r.Tree.Type() != parser.ValueTypeScalar
	parser.Inspect(r.Tree, func(node parser.Node, _ []parser.Node) error {
		switch node := node.(type) {
		case *parser.BinaryExpr:
			canFail = canFail || canJoinFail(node)
		case *parser.Call:
			canFail = canFail || node.Func.Name == "label_replace" || node.Func.Name == "label_join"
		case *parser.AggregateExpr:
			number, isNumber := node.Param.(*parser.NumberLiteral)
			canFail = canFail || node.Param != nil && (!isNumber || !(math.Abs(number.Val) < math.MaxInt32))
		}
		return nil
	})
	r.Labels.Range(func(label labels.Label) {
		canFail = canFail || CanHaveLabel(r.Restrict(nil), label.Name)
	})
	return canFail || hasWildcard(r.Tree)
}

// canJoinFail presumes that the rows of each operand differ in more than their name.
func canJoinFail(join *parser.BinaryExpr) bool {
	matching := join.VectorMatching
	if !hasSeries(join.LHS) || !hasSeries(join.RHS) || matching.Card == parser.CardManyToMany && !slices.Contains(matching.MatchingLabels, model.MetricNameLabel) {
		return false
	}
	many, one := join.LHS, join.RHS
	if matching.Card == parser.CardOneToMany {
		many, one = one, many
	}
	overwritesLabel := slices.ContainsFunc(matching.Include, func(name string) bool { return CanHaveLabel(many, name) })
	return overwritesLabel || !hasUniqueKeys(one, matching) || matching.Card == parser.CardOneToOne && !hasUniqueKeys(many, matching)
}

// hasUniqueKeys reports that no two rows of vector agree on the labels of matching.
func hasUniqueKeys(vector parser.Expr, matching *parser.VectorMatching) bool {
	if !matching.On && len(matching.MatchingLabels) == 0 {
		return true
	}
	aggregation, isAggregation := compiler.UnwrapParentheses(vector).(*parser.AggregateExpr)
	if !isAggregation || aggregation.Without {
		return false
	}
	count, _ := aggregation.Param.(*parser.NumberLiteral)
	isKey := func(name string) bool { return slices.Contains(matching.MatchingLabels, name) == matching.On }
	return (aggregation.Param == nil || count != nil && count.Val == 1) && !slices.ContainsFunc(aggregation.Grouping, func(name string) bool { return !isKey(name) })
}

// FormatCount returns a query for the number of the rule's series. It fails where the rule does.
func (r *Rule) FormatCount() string {
	series := r.addLabels(r.Restrict(nil))
	if hasWildcard(r.Tree) {
		series = setLabel(series, model.MetricNameLabel, r.Name)
	}
	return (&parser.AggregateExpr{Op: parser.COUNT, Expr: series}).String()
}
