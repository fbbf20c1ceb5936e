package compiler

import (
	"slices"

	"panedb/internal/topology"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
)

// counterFunctions take a decrease for a reset.
var counterFunctions = []string{"rate", "irate", "increase", "resets"}

// CounterInput is a selector whose samples a function reads as those of a counter.
type CounterInput struct {
	Function string
	Matchers []*labels.Matcher
	// The function reads the samples from Lookback to Offset before FixedTime or, if that is nil, before each step.
	Lookback, Offset int64
	FixedTime        *int64
	// HasLookbackDelta is set if Lookback includes topology.LookbackDelta, which a request can replace.
	HasLookbackDelta bool
}

// ReturnsASample reports whether a window function returns one of its samples unchanged.
func ReturnsASample(function *parser.Function) bool {
	return slices.Contains([]string{"first_over_time", "last_over_time", "min_over_time", "max_over_time"}, function.Name)
}

// PassesValues reports whether the values of operand, and not only its labels and times, can reach the result of parent.
func PassesValues(parent, operand parser.Node) bool {
	switch parent := parent.(type) {
	case *parser.Call:
		return parent.Func.Name != "absent" && parent.Func.Name != "timestamp"
	case *parser.AggregateExpr:
		return operand == parent.Expr && parent.Op != parser.COUNT && parent.Op != parser.COUNT_VALUES && parent.Op != parser.GROUP
	case *parser.BinaryExpr:
		isFilter := parent.Op == parser.LAND || parent.Op == parser.LUNLESS || parent.Op.IsComparisonOperator()
		return !parent.ReturnBool && (operand == parent.LHS || !isFilter || parent.LHS.Type() != parser.ValueTypeVector)
	}
	return true
}

// listCounterInputs omits selectors whose values do not reach the function, or only through another one that computes a value from a window.
func listCounterInputs(root parser.Expr) (inputs []CounterInput) {
	parser.Inspect(root, func(node parser.Node, path []parser.Node) error {
		selector, isSelector := node.(*parser.VectorSelector)
		if !isSelector {
			return nil
		}
		input := CounterInput{Matchers: selector.LabelMatchers, Lookback: selector.OriginalOffset.Milliseconds(), FixedTime: selector.Timestamp, HasLookbackDelta: true}
		input.Offset = input.Lookback
		if selector.Smoothed {
			input.Offset -= topology.LookbackDelta // It interpolates with the next sample.
		}
		isWindow, hasOwnTime := false, selector.Timestamp != nil || selector.StartOrEnd != 0
		for _, parent := range slices.Backward(path) {
			if input.Function == "" && !PassesValues(parent, node) {
				return nil
			}
			node = parent
			switch parent := parent.(type) {
			case *parser.MatrixSelector:
				isWindow, input.HasLookbackDelta = true, selector.Anchored || selector.Smoothed
				input.Lookback += parent.Range.Milliseconds()
			case *parser.SubqueryExpr:
				if isWindow = true; !hasOwnTime {
					input.Offset += parent.OriginalOffset.Milliseconds()
					input.Lookback += parent.Range.Milliseconds() + parent.OriginalOffset.Milliseconds()
					input.FixedTime, hasOwnTime = parent.Timestamp, parent.Timestamp != nil || parent.StartOrEnd != 0
				}
			case *parser.Call:
				if isWindow && input.Function == "" && !ReturnsASample(parent.Func) {
					input.Function = parent.Func.Name
				}
				isWindow = false
			}
		}
		if input.HasLookbackDelta {
			input.Lookback += topology.LookbackDelta
		}
		if slices.Contains(counterFunctions, input.Function) {
			inputs = append(inputs, input)
		}
		return nil
	})
	return inputs
}
