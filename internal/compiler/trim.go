package compiler

import (
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/promql/parser"
)

// Trimmed rows: below an aggregation that cannot be pushed down, most labels serve only to
// keep rows distinct, which their hash in RestLabel does too.
//
//	query:   sum by (node) (rate(x{job="a"}[5m]) * on (pod) group_left (node) info)
//	summary: rate(x{job="a"}[5m]), with job, node, pod and the metadata labels
//
// Labels of positive matchers stay, so that those can be lifted. No error message names the
// labels of a trimmed row, and no result depends on their order.

// maxTrimmedLabels keeps the rewrite of a deep tree linear.
const maxTrimmedLabels = 64

var metadataLabels = []string{model.MetricNameLabel, model.MetricTypeLabel, model.MetricUnitLabel}

// trimRows rewrites the summaries below node. used lists the labels of node that its
// ancestors read or write, or is nil for all.
func trimRows(node *Node, used []string) {
	if len(used) > maxTrimmedLabels {
		used = nil
	}
	if node.Kind == KindSummary && node.Summary.Merge == MergeRows && used != nil {
		if kept := sortDistinct(append(listPositivelyMatched(node.Summary), used...)); !slices.Contains(kept, RestLabel) {
			node.Summary.Grouping = kept
		}
	}
	for index, input := range node.Inputs {
		trimRows(input, listUsedLabels(node, index, used))
	}
}

func listPositivelyMatched(summary Summary) (names []string) {
	for _, selector := range summary.Selectors() {
		for _, matcher := range selector.LabelMatchers {
			if !isNegative(matcher) {
				names = append(names, matcher.Name)
			}
		}
	}
	return names
}

// listUsedLabels returns the used labels of one input of node, given its own.
func listUsedLabels(node *Node, input int, used []string) []string {
	aggregation, isAggregation := node.Expression.(*parser.AggregateExpr)
	switch {
	case node.Kind == KindOperator && isAggregation:
		if _, isMergeable := aggregationOutputs[aggregation.Op]; aggregation.Without || !isMergeable && aggregation.Op != parser.QUANTILE {
			return nil
		}
		return slices.Concat(metadataLabels, aggregation.Grouping)
	case used == nil:
		return nil
	case node.Kind == KindFilter:
		return append(slices.Clip(used), node.Matcher.Name)
	case node.Kind != KindOperator:
		return used
	}
	switch expression := node.Expression.(type) {
	case *parser.BinaryExpr:
		if mayHaveHistograms(node.Inputs[1-input]) { // Some of their sums depend on the order of rows.
			return nil
		}
		return listOperandLabels(expression, input, used)
	case *parser.Call:
		if name := expression.Func.Name; !windowFunctions[name] && !pointFunctions[name] {
			return nil
		}
	}
	return used
}

func mayHaveHistograms(node *Node) bool {
	return node.Kind == KindSummary && node.Summary.Merge == MergeSum || node.Kind == KindSelector || node.Kind == KindRangeSelector ||
		slices.ContainsFunc(node.Inputs, mayHaveHistograms)
}

func listOperandLabels(binary *parser.BinaryExpr, input int, used []string) []string {
	matching := binary.VectorMatching
	if matching == nil {
		return used
	}
	isOneSide := !binary.Op.IsSetOperator() && (input == 0) == (matching.Card == parser.CardOneToMany)
	// The operands of "or" can have the same row, and need not both be trimmed.
	if !matching.On || isOneSide || binary.Op == parser.LOR {
		return nil
	}
	return slices.Concat(used, matching.MatchingLabels, matching.Include)
}
