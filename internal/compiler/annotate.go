package compiler

import (
	"strings"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"
)

// listAnnotations returns constructors of the warnings and infos that
// Prometheus derives from the text of a pushed-down expression alone.
func listAnnotations(expression parser.Expr) []func() error {
	var constructors []func() error
	parser.Inspect(expression, func(node parser.Node, _ []parser.Node) error {
		call, ok := node.(*parser.Call)
		if !ok || len(call.Args) == 0 {
			return nil
		}
		position := UnwrapParentheses(call.Args[0]).PositionRange()
		switch call.Func.Name {
		case "rate", "increase":
			if name, _ := findResultName(call.Args[0]); !MayBeCounter(name) {
				constructors = append(constructors, func() error { return annotations.NewPossibleNonCounterInfo(name, position) })
			}
		case "quantile_over_time", PooledQuantileFunction:
			if quantile, isConstant := foldConstant(call.Args[0]); isConstant && !IsValidQuantile(quantile) {
				constructors = append(constructors, func() error { return annotations.NewInvalidQuantileWarning(quantile, position) })
			}
		}
		return nil
	})
	return constructors
}

// IsValidQuantile reports whether quantile is in [0, 1].
func IsValidQuantile(quantile float64) bool { return quantile >= 0 && quantile <= 1 }

// MayBeCounter reports whether a metric name is empty or ends like a counter's.
func MayBeCounter(name string) bool {
	for _, suffix := range []string{"_total", "_sum", "_count", "_bucket"} {
		if strings.HasSuffix(name, suffix) {
			return true
		}
	}
	return name == ""
}
