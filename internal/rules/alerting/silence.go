package alerting

import (
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/rules/ruleset"
)

// absenceFunctions are those, besides ts_of_*, whose result shows that a series has no recent samples.
var absenceFunctions = []string{"absent", "absent_over_time", "count_over_time", "time", "timestamp"}

// totalFunctions are those whose result falls with each missing sample, so that a subtraction counts the missing ones.
var totalFunctions = []string{"sum_over_time", "increase", "changes"}

// canDetectSilence reports whether the rule, with the recording rules below it, can be meant to fire because a
// producer sends nothing. The rows of any other rule only repeat the last samples of a silent producer.
func canDetectSilence(r *ruleset.Rule) bool {
	testsAbsence, hasWindow, hasUpperBound := false, false, false
	hasTotal, hasSubtraction, offsets := false, false, map[time.Duration]bool{}
	for _, reader := range r.ListWithRecordedInputs() {
		parser.Inspect(reader.Tree, func(node parser.Node, _ []parser.Node) error {
			switch node := node.(type) {
			case *parser.Call:
				testsAbsence = testsAbsence || slices.Contains(absenceFunctions, node.Func.Name) || strings.HasPrefix(node.Func.Name, "ts_of_")
				hasTotal = hasTotal || slices.Contains(totalFunctions, node.Func.Name)
			case *parser.VectorSelector:
				offsets[node.OriginalOffset] = true
			case *parser.UnaryExpr:
				hasSubtraction = hasSubtraction || node.Op == parser.SUB
			case *parser.MatrixSelector, *parser.SubqueryExpr:
				hasWindow = true
			case *parser.BinaryExpr:
				testsAbsence = testsAbsence || node.Op == parser.LOR || node.Op == parser.LUNLESS
				hasSubtraction = hasSubtraction || node.Op == parser.SUB
				isLowerBound := (node.Op == parser.GTR || node.Op == parser.GTE) && node.RHS.Type() == parser.ValueTypeScalar
				hasUpperBound = hasUpperBound || node.Op.IsComparisonOperator() && !isLowerBound
			}
			return nil
		})
	}
	return testsAbsence || hasWindow && (hasUpperBound || len(offsets) > 1) || hasTotal && hasSubtraction
}
