package compiler

import (
	"cmp"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/matrix"
)

// defaultSubqueryStep is Prometheus's default evaluation interval.
const defaultSubqueryStep = time.Minute

// Subquery holds the durations of a KindSubquery node, in milliseconds. Step is positive.
type Subquery struct{ Range, Step, Offset int64 }

// GetSubquery returns the durations of a KindSubquery node.
func (n *Node) GetSubquery() Subquery {
	expression := n.Expression.(*parser.SubqueryExpr)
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
