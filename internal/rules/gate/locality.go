package gate

import (
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/compiler"
	"panedb/internal/rules/rewrite"
	"panedb/internal/rules/ruleset"
)

// A step may lack 1/windowToleranceDivisor of a window of a minority's samples.
const windowToleranceDivisor = 3

// DefersExactly reports that each row depends only on the producers that its labels name. Deferring the
// steps of one producer then gives the same alerts as waiting for it, and delays no other producer's.
func DefersExactly(r *ruleset.Rule) bool {
	if !r.HasProducerLabels || r.Limit > 0 || len(r.Prerequisites) > 0 {
		return false
	}
	names := []string{model.InstanceLabel}
	if rewrite.CanHaveLabel(r.Tree, model.JobLabel) {
		names = append(names, model.JobLabel)
	}
	for _, reader := range r.ListWithRecordedInputs() {
		for _, name := range names {
			if _, isOverwritten := reader.Labels[name]; reader.IsRecording && (isOverwritten || reader.Limit > 0) || mixesValues(reader.Tree, name) {
				return false
			}
		}
	}
	return true
}

// getToleratedLag returns the milliseconds of a minority's samples that a step of an aggregate may lack.
// Reordered scrapes cause lags of up to MaxDetectionLag all the time, which matter only in short windows.
func getToleratedLag(r *ruleset.Rule) int64 {
	tolerated := MaxDetectionLag
	for _, reader := range r.ListWithRecordedInputs() {
		parser.Inspect(reader.Tree, func(node parser.Node, _ []parser.Node) error {
			if window, isWindow := node.(*parser.MatrixSelector); isWindow {
				tolerated = min(tolerated, window.Range.Milliseconds()/windowToleranceDivisor)
			}
			return nil
		})
	}
	return tolerated
}

// mixesValues is false only if each row of node depends on no series with another value of the label name.
func mixesValues(node parser.Node, name string) (isMixed bool) {
	switch node := node.(type) {
	case *parser.AggregateExpr:
		isMixed = slices.Contains(node.Grouping, name) == node.Without || node.Op == parser.COUNT_VALUES
	case *parser.BinaryExpr:
		isJoin := node.LHS.Type() == parser.ValueTypeVector && node.RHS.Type() == parser.ValueTypeVector
		isMixed = isJoin && slices.Contains(node.VectorMatching.MatchingLabels, name) != node.VectorMatching.On
	case *parser.Call:
		switch node.Func.Name {
		case "absent", "absent_over_time", "scalar", "info", compiler.PooledQuantileFunction:
			isMixed = true
		case "label_replace", "label_join":
			target, isLiteral := compiler.UnwrapParentheses(node.Args[1]).(*parser.StringLiteral)
			isMixed = !isLiteral || target.Val == name
		}
	}
	return isMixed || slices.ContainsFunc(parser.Children(node), func(child parser.Node) bool { return mixesValues(child, name) })
}
