package condition

import (
	"slices"
	"strings"

	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/compiler"
	"panedb/internal/rules/ruleset"
	"panedb/internal/topology"
)

// absenceEffect bounds how the result of an expression changes when samples of ALERTS are missing. Each value includes those before it.
type absenceEffect int

const (
	fewerRows absenceEffect = iota
	lowerValues
	otherValues
	addedRows
)

// canAbsenceAddRows reports whether missing samples of a selector of ALERTS, whose values are positive, can add a row to the rule's result.
func canAbsenceAddRows(input compiler.Input) bool {
	effect := fewerRows
	for _, step := range slices.Backward(input.Path) {
		if effect = applyOperator(step, effect); effect == addedRows {
			return true
		}
	}
	return false
}

func applyOperator(step compiler.PathStep, effect absenceEffect) absenceEffect {
	// Of the operators that compute a row from one row, only a monotonic one keeps lower values lower.
	pointwiseEffect := effect
	if effect == lowerValues {
		pointwiseEffect = otherValues
	}
	switch node := step.Operator.(type) {
	case *parser.AggregateExpr:
		switch node.Op {
		case parser.COUNT, parser.GROUP:
			return lowerValues
		case parser.SUM, parser.MAX:
			return max(effect, lowerValues)
		case parser.TOPK, parser.BOTTOMK, parser.LIMITK, parser.COUNT_VALUES:
			return addedRows
		}
		return otherValues
	case *parser.BinaryExpr:
		return applyBinaryOperator(node, step.Operand == node.LHS, effect, pointwiseEffect)
	case *parser.Call:
		switch name := node.Func.Name; {
		case strings.HasPrefix(name, "absent"):
			return addedRows
		case slices.Contains([]string{"count_over_time", "sum_over_time", "max_over_time", "present_over_time"}, name):
			return max(effect, lowerValues)
		case name == "scalar" || step.Operand.Type() == parser.ValueTypeMatrix:
			return otherValues
		case strings.HasPrefix(name, "label_"):
			return effect
		}
		return pointwiseEffect
	case *parser.UnaryExpr:
		return pointwiseEffect
	}
	return effect
}

// isLowerBound reports a comparison that a greater value of one operand keeps true.
func isLowerBound(comparison *parser.BinaryExpr, isLeft bool) bool {
	return slices.Contains(map[bool][]parser.ItemType{true: {parser.GTR, parser.GTE}, false: {parser.LSS, parser.LTE}}[isLeft], comparison.Op)
}

// applyBinaryOperator takes the other operand of a product or a quotient to be positive, as a count or a total is.
func applyBinaryOperator(node *parser.BinaryExpr, isLeft bool, effect, pointwiseEffect absenceEffect) absenceEffect {
	switch op := node.Op; {
	case op == parser.LUNLESS && !isLeft:
		return addedRows
	case op == parser.LAND && !isLeft:
		return fewerRows
	case op == parser.LOR && isLeft && effect == fewerRows: // The other operand replaces the row.
		return lowerValues
	case op.IsComparisonOperator() && !node.ReturnBool && pointwiseEffect == otherValues && (effect == otherValues || !isLowerBound(node, isLeft)):
		return addedRows
	case op.IsSetOperator(), op.IsComparisonOperator() && !node.ReturnBool, op == parser.ADD, op == parser.MUL, isLeft && (op == parser.SUB || op == parser.DIV):
		return effect
	}
	return pointwiseEffect
}

// alertReads describes a selector that names the series of alert rules, and can match those of a rule of the set.
type alertReads struct {
	isAlerts bool
	// These are as in Input.
	offsetDelay, absenceDelay int64
}

func describeAlertReads(set *ruleset.Set, reader *ruleset.Rule, input compiler.Input) (reads alertReads) {
	if name := compiler.FindMetricName(input.Matchers); name != ruleset.AlertsMetric && name != ruleset.ForStateMetric {
		return reads
	}
	var maxInterval int64
	for _, rule := range set.AlertsByID {
		if rule.CanHaveAlerts(input.Matchers) {
			reads.isAlerts, maxInterval = true, max(maxInterval, rule.StepInterval)
			reads.offsetDelay = max(reads.offsetDelay, (rule.QueryOffset - reader.QueryOffset).Milliseconds())
		}
	}
	if reads.absenceDelay = reads.offsetDelay; input.WindowAge == input.MinAge { // The lookback repeats the last sample, which precedes the gap by one interval and a millisecond.
		reads.absenceDelay += max(0, topology.LookbackDelta-maxInterval-1)
	}
	return reads
}
