package rewrite

import (
	"math"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/compiler"
)

// Risk is a query that is not empty at the steps where a rule may fail.
type Risk struct {
	Text string
	// Proof may be empty. Otherwise the rule does fail at each step where neither query is empty.
	Proof string
}

// ListRisks returns queries that are all empty at a step only if the rule succeeds there.
// They look for the causes of ambiguous joins and of equal label sets, and usually read far
// fewer series than the rule. A rule that no samples can make fail has none.
//
//	rule:  x * on (pod) group_left (node) y
//	risks: count(x{node!=""}), count(count by (pod) (y) > 1)
func (r *Rule) ListRisks() []Risk {
	var risks riskList
	if r.Tree.Type() != parser.ValueTypeVector && r.Tree.Type() != parser.ValueTypeScalar || hasWildcard(r.Tree) {
		return []Risk{permanentRisk}
	}
	parser.Inspect(r.Tree, func(node parser.Node, path []parser.Node) error {
		count := len(risks)
		risks.addNode(node)
		// The steps of a subquery are not those of the rule. Across them, the rows of a union can differ only in their name.
		if (len(risks) > count || isUnionWithNames(node)) && slices.ContainsFunc(path, isSubquery) {
			risks = append(risks[:count], permanentRisk)
		}
		return nil
	})
	r.Labels.Range(func(label labels.Label) { risks.addOverwrite(r.Restrict(nil), label.Name) })
	if slices.Contains(risks, permanentRisk) {
		return []Risk{permanentRisk}
	}
	return risks
}

var permanentRisk = Risk{Text: "vector(1)"}

func isSubquery(node parser.Node) bool {
	_, found := node.(*parser.SubqueryExpr)
	return found
}

func isUnionWithNames(node parser.Node) bool {
	binary, isBinary := node.(*parser.BinaryExpr)
	return isBinary && binary.Op == parser.LOR && !dropsName(binary)
}

type riskList []Risk

// addNode presumes that the rows of each operand differ in more than their name.
func (l *riskList) addNode(node parser.Node) {
	switch node := node.(type) {
	case *parser.BinaryExpr:
		if hasSeries(node.LHS) && hasSeries(node.RHS) {
			l.addJoin(node)
		}
	case *parser.Call:
		if node.Func.Name == "label_replace" || node.Func.Name == "label_join" {
			l.addOverwrite(node.Args[0], getString(node.Args[1]))
		}
	case *parser.AggregateExpr:
		if number, isNumber := node.Param.(*parser.NumberLiteral); node.Param != nil && (!isNumber || !(math.Abs(number.Val) < math.MaxInt32)) {
			*l = append(*l, permanentRisk)
		}
	}
}

func (l *riskList) addRows(vector parser.Expr) {
	if vector != nil {
		*l = append(*l, Risk{Text: formatCount(vector)})
	}
}

func formatCount(vector parser.Expr) string {
	return compiler.FormatExpression(&parser.AggregateExpr{Op: parser.COUNT, Expr: vector})
}

// addOverwrite adds the risk of setting a label, which only rows that have it can collide in.
func (l *riskList) addOverwrite(vector parser.Expr, name string) {
	l.addRows(Filter(vector, labels.MustNewMatcher(labels.MatchNotEqual, name, "")))
}

func (l *riskList) addJoin(join *parser.BinaryExpr) {
	matching, many, one := join.VectorMatching, join.LHS, join.RHS
	switch matching.Card {
	case parser.CardManyToMany:
		if slices.Contains(matching.MatchingLabels, model.MetricNameLabel) {
			*l = append(*l, permanentRisk)
		}
		return
	case parser.CardOneToMany:
		many, one = one, many
	case parser.CardOneToOne:
		l.addDuplicateKeys(many, matching, "")
	}
	for _, name := range matching.Include {
		l.addOverwrite(many, name)
	}
	l.addDuplicateKeys(one, matching, formatCount(many)) // A duplicate here fails the join even if it matches no row.
}

func (l *riskList) addDuplicateKeys(vector parser.Expr, matching *parser.VectorMatching, proof string) {
	if !hasUniqueKeys(vector, matching) {
		counts := &parser.AggregateExpr{Op: parser.COUNT, Expr: vector, Grouping: matching.MatchingLabels, Without: !matching.On}
		*l = append(*l, Risk{formatCount(&parser.BinaryExpr{Op: parser.GTR, LHS: counts, RHS: &parser.NumberLiteral{Val: 1}}), proof})
	}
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
