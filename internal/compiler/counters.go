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
}

// listCounterInputs omits selectors that another window function reads first.
func listCounterInputs(root parser.Expr) (inputs []CounterInput) {
	parser.Inspect(root, func(node parser.Node, path []parser.Node) error {
		selector, isSelector := node.(*parser.VectorSelector)
		if !isSelector {
			return nil
		}
		input := CounterInput{Matchers: selector.LabelMatchers, Lookback: selector.OriginalOffset.Milliseconds(), FixedTime: selector.Timestamp}
		input.Offset = input.Lookback
		if selector.Smoothed {
			input.Offset -= topology.LookbackDelta // It interpolates with the next sample.
		}
		hasWindow := false
		for _, parent := range slices.Backward(path) {
			switch parent := parent.(type) {
			case *parser.MatrixSelector:
				hasWindow, input.Lookback = true, input.Lookback+parent.Range.Milliseconds()
				if selector.Anchored || selector.Smoothed {
					input.Lookback += topology.LookbackDelta
				}
			case *parser.SubqueryExpr:
				if !hasWindow {
					input.Lookback += topology.LookbackDelta
				}
				if hasWindow = true; input.FixedTime == nil {
					input.Offset += parent.OriginalOffset.Milliseconds()
					input.Lookback, input.FixedTime = input.Lookback+parent.Range.Milliseconds()+parent.OriginalOffset.Milliseconds(), parent.Timestamp
				}
			case *parser.Call:
				if hasWindow && input.Function == "" {
					input.Function = parent.Func.Name
				}
			}
		}
		if slices.Contains(counterFunctions, input.Function) {
			inputs = append(inputs, input)
		}
		return nil
	})
	return inputs
}
