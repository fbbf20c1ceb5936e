package compiler

import (
	"cmp"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/matrix"
)

// defaultSubqueryStep is Prometheus's default evaluation interval.
const defaultSubqueryStep = time.Minute

// Subquery holds the durations of a KindSubquery node, in milliseconds. Step is positive.
type Subquery struct{ Range, Step, Offset int64 }

// GetSubquery returns the durations of a KindSubquery node.
func (n *Node) GetSubquery() Subquery { return NewSubquery(n.Expression.(*parser.SubqueryExpr)) }

// NewSubquery returns the durations of expression.
func NewSubquery(expression *parser.SubqueryExpr) Subquery {
	return Subquery{expression.Range.Milliseconds(), max(1, cmp.Or(expression.Step, defaultSubqueryStep).Milliseconds()), expression.OriginalOffset.Milliseconds()}
}

// GetInputSteps returns the multiples of Step from the first window of steps through the last.
func (s Subquery) GetInputSteps(steps matrix.Steps) matrix.Steps {
	first, last := divideFloor(steps.Start-s.Offset-s.Range, s.Step)+1, divideFloor(steps.End()-s.Offset, s.Step)
	return matrix.Steps{Start: first * s.Step, Interval: s.Step, Count: int(max(0, last-first+1))}
}

func divideFloor(dividend, divisor int64) int64 {
	if dividend%divisor < 0 {
		return dividend/divisor - 1
	}
	return dividend / divisor
}

// findResultName returns the metric name of all rows of a local expression, which is "" if they have none.
func findResultName(expression parser.Expr) (name string, isKnown bool) {
	switch node := UnwrapParentheses(expression).(type) {
	case *parser.VectorSelector:
		name = FindMetricName(node.LabelMatchers)
		return name, name != ""
	case *parser.MatrixSelector:
		return findResultName(node.VectorSelector)
	case *parser.SubqueryExpr:
		return findResultName(node.Expr)
	case *parser.AggregateExpr:
		return "", !keepsLabel(node.Grouping, node.Without, model.MetricNameLabel)
	case *parser.BinaryExpr:
		keepsName := node.Op.IsSetOperator() || node.Op.IsComparisonOperator() && !node.ReturnBool
		return "", !keepsName && (!isJoin(node) || !slices.Contains(node.VectorMatching.Include, model.MetricNameLabel))
	case *parser.Call:
		if isRelabeling(node) && GetString(node.Args[1]) == model.MetricNameLabel {
			return "", false
		} else if isRelabeling(node) || getCall(node, "first_over_time", "last_over_time") != nil {
			return findResultName(node.Args[0])
		}
	}
	return "", true
}

// hasStaticAnnotations is false for a counter function over a subquery whose metric names only its rows give.
func hasStaticAnnotations(call *parser.Call) bool {
	if getCall(call, "rate", "increase") == nil || !isSubquery(call.Args[0]) {
		return true
	}
	_, isKnown := findResultName(call.Args[0])
	return isKnown
}

func isSubquery(expression parser.Expr) bool {
	_, found := UnwrapParentheses(expression).(*parser.SubqueryExpr)
	return found
}

// canPushSubquery reports a call over a subquery that Options.PushesSubqueries would move into a summary.
func (c *compilation) canPushSubquery(expression parser.Expr) bool {
	call, isCall := expression.(*parser.Call)
	if !isCall || !slices.ContainsFunc(call.Args, isSubquery) {
		return false
	}
	pushing := compilation{options: c.options, relabelings: c.relabelings, locality: map[parser.Expr]bool{}}
	pushing.options.PushesSubqueries = true
	return pushing.isLocal(call) || call.Func.Name == "absent_over_time" && pushing.isLocal(call.Args[0])
}
