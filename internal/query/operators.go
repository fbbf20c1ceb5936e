package query

import (
	"cmp"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/schema"
	"github.com/prometheus/prometheus/util/annotations"

	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/operator/vector"
)

// evaluateOperator evaluates the inputs of an operator node, and then the node.
func (v *evaluation) evaluateOperator(node *compiler.Node, steps matrix.Steps) (*matrix.Matrix, error) {
	switch node = dropTypeAndUnitLabel(node); {
	case slices.ContainsFunc(node.Inputs, isRangeVector):
		return v.evaluateRangeFunction(node, steps)
	case node.IsCallOf("timestamp") && node.Inputs[0].Kind == compiler.KindSelector:
		return v.evaluateSelector(node, node.Inputs[0], steps)
	case node.IsSumOfWindowSums():
		return v.evaluateSumOfWindowSums(node, steps)
	}
	inputs, err := v.evaluateInputs(node, steps)
	if err != nil {
		return nil, err
	}
	ticket, err := v.admitOperator(inputs)
	if err != nil {
		return nil, err
	}
	defer ticket.Release()
	switch expression := node.Expression.(type) {
	case *parser.AggregateExpr:
		return v.applyAggregation(node, inputs)
	case *parser.Call:
		return v.applyFunction(node, inputs, steps)
	case *parser.BinaryExpr:
		if !hasHistograms(inputs...) && !compiler.IsTrimOperator(expression.Op) {
			return applyBinary(node, inputs[0], inputs[1])
		}
		result, err := v.applyFallback(node, inputs, nil, steps)
		if err != nil || expression.VectorMatching == nil || expression.Op != parser.ADD && expression.Op != parser.SUB {
			return result, err
		}
		return correctHistogramJoin(result, expression, inputs[0], inputs[1])
	case *parser.UnaryExpr:
		if expression.Op == parser.ADD {
			return inputs[0], nil
		} else if !hasHistograms(inputs...) {
			return vector.Negate(inputs[0])
		}
	}
	return v.applyFallback(node, inputs, nil, steps)
}

// evaluateInputs returns one matrix per input; nil for a string or range vector.
func (v *evaluation) evaluateInputs(node *compiler.Node, steps matrix.Steps) (inputs []*matrix.Matrix, err error) {
	inputs = make([]*matrix.Matrix, len(node.Inputs))
	for i, input := range node.Inputs {
		if input.Kind != compiler.KindString && !isRangeVector(input) {
			if inputs[i], err = v.evaluate(input, steps); err != nil {
				return nil, err
			}
		}
	}
	return inputs, nil
}

func isScalar(node *compiler.Node) bool { return node.Expression.Type() == parser.ValueTypeScalar }

func hasHistograms(inputs ...*matrix.Matrix) bool {
	return slices.ContainsFunc(inputs, func(input *matrix.Matrix) bool { return input != nil && input.Histograms != nil })
}

// dropHistograms returns input without its histogram points.
func dropHistograms(input *matrix.Matrix) *matrix.Matrix {
	return &matrix.Matrix{Steps: input.Steps, Labels: input.Labels, Values: input.Values}
}

func applyBinary(node *compiler.Node, left, right *matrix.Matrix) (*matrix.Matrix, error) {
	binary := node.Expression.(*parser.BinaryExpr)
	switch isLeftScalar, isRightScalar := isScalar(node.Inputs[0]), isScalar(node.Inputs[1]); {
	case isLeftScalar && isRightScalar:
		return newScalar(left.Steps, func(step int) float64 {
			return vector.ScalarBinary(binary.Op, left.Values[step], right.Values[step])
		}), nil
	case isLeftScalar:
		return vector.BinaryScalar(binary.Op, binary.ReturnBool, right, left.Values, true)
	case isRightScalar:
		return vector.BinaryScalar(binary.Op, binary.ReturnBool, left, right.Values, false)
	}
	return vector.Binary(binary.Op, binary.VectorMatching, binary.ReturnBool, left, right)
}

func (v *evaluation) applyFunction(node *compiler.Node, inputs []*matrix.Matrix, steps matrix.Steps) (*matrix.Matrix, error) {
	call := node.Expression.(*parser.Call)
	getSeconds := func(step int) float64 { return float64(steps.Time(step)) / 1000 }
	switch name := call.Func.Name; {
	case name == "time":
		return newScalar(steps, getSeconds), nil
	case name == "pi":
		return newScalar(steps, func(int) float64 { return math.Pi }), nil
	case name == "vector":
		return inputs[0], nil
	case name == "scalar":
		return convertToScalar(inputs[0]), nil
	case name == "absent" || name == "absent_over_time":
		return findAbsence(call.Args[0], inputs[0]), nil
	case name == "sort" || name == "sort_desc":
		if v.request.Start != v.request.End && steps.Count > 1 {
			v.annotations.Add(annotations.NewSortInRangeQueryWarning(call.PositionRange()))
		}
		return sortByValue(dropHistograms(inputs[0]), name == "sort_desc"), nil
	case name == "timestamp":
		return vector.Call(name, replaceHistograms(inputs[0]))
	case name == "histogram_quantile" && hasHistograms(inputs[1]) && vector.FindPoint(inputs[1].Values) == len(inputs[1].Values):
		return v.applyNativeQuantile(node, inputs[0].Values, inputs[1])
	case name == "label_replace" || name == "label_join":
		// With histograms, this reserves the labels that the fallback builds.
		result, err := v.applyRelabeling(name, node.ListTexts(), replaceHistograms(inputs[0]))
		if !hasHistograms(inputs...) || isMemoryError(err) {
			return result, err
		}
	case hasHistograms(inputs...):
	case name == "histogram_quantile":
		return v.applyHistogramQuantile(node, inputs[0].Values, inputs[1])
	case vector.IsElementwise(name) && len(inputs) > 0:
		var scalars [][]float64
		for _, input := range inputs[1:] {
			scalars = append(scalars, input.Values)
		}
		return vector.Call(name, inputs[0], scalars...)
	}
	return v.applyFallback(node, inputs, nil, steps)
}

// applyRelabeling is label_replace and label_join. It reserves the memory of the new
// labels as it builds them, and stops at the first refusal or at the timeout.
func (v *evaluation) applyRelabeling(function string, texts []string, input *matrix.Matrix) (*matrix.Matrix, error) {
	transform, err := vector.NewRelabeling(function, texts)
	if err != nil {
		return nil, err
	}
	const reservationBytes = 16 << 10 // All queries contend for the budget.
	var stopErr error
	var unreservedBytes int64
	result, err := vector.Relabel(input, func(set []labels.Label) []labels.Label {
		if stopErr != nil {
			return set
		}
		set = transform(set)
		unreservedBytes += int64(len(texts[0]) + len(vector.GetLabel(set, texts[0])))
		if stopErr = v.ctx.Err(); stopErr == nil && unreservedBytes >= reservationBytes {
			stopErr, unreservedBytes = v.reserveMemory(unreservedBytes), 0
		}
		return set
	})
	return result, cmp.Or(stopErr, err)
}

// replaceHistograms returns input with 0 in place of each histogram, for the
// operators that ignore the values of points.
func replaceHistograms(input *matrix.Matrix) *matrix.Matrix {
	if input.Histograms == nil {
		return input
	}
	result := &matrix.Matrix{Steps: input.Steps, Labels: input.Labels, Values: slices.Clone(input.Values)}
	for i, point := range input.Histograms {
		if point != nil {
			result.Values[i] = 0
		}
	}
	return result
}

// convertToScalar is scalar(): the only float of each step, or NaN.
func convertToScalar(input *matrix.Matrix) *matrix.Matrix {
	return newScalar(input.Steps, func(step int) float64 {
		result, count := math.NaN(), 0
		for index := step; index < len(input.Values); index += input.Steps.Count {
			if point := input.Values[index]; !matrix.IsAbsent(point) {
				result, count = point, count+1
				if count > 1 {
					return math.NaN()
				}
			}
		}
		return result
	})
}

// findAbsence is absent(): 1 at each step at which input has no point.
func findAbsence(argument parser.Expr, input *matrix.Matrix) *matrix.Matrix {
	result := newScalar(input.Steps, func(step int) float64 {
		for row := range input.Labels {
			if input.HasPoint(row, step) {
				return matrix.Absent
			}
		}
		return 1
	})
	result.Labels[0] = getAbsentLabels(argument)
	return result
}

// getAbsentLabels returns the labels that a selector fixes: those whose last
// matcher is their only equality matcher.
func getAbsentLabels(argument parser.Expr) labels.Labels {
	switch node := argument.(type) {
	case *parser.ParenExpr:
		return getAbsentLabels(node.Expr)
	case *parser.MatrixSelector:
		return getAbsentLabels(node.VectorSelector)
	case *parser.VectorSelector:
		builder, equalityCounts := labels.NewBuilder(labels.EmptyLabels()), map[string]int{}
		for _, matcher := range node.LabelMatchers {
			builder.Del(matcher.Name)
			if matcher.Type == labels.MatchEqual && !schema.IsMetadataLabel(matcher.Name) {
				equalityCounts[matcher.Name]++
				if equalityCounts[matcher.Name] == 1 {
					builder.Set(matcher.Name, matcher.Value)
				}
			}
		}
		return builder.Labels()
	}
	return labels.EmptyLabels()
}

// sortByValue orders the rows of a single step. Ties keep label order.
func sortByValue(input *matrix.Matrix, descending bool) *matrix.Matrix {
	input = input.SortRows()
	if input.Steps.Count > 1 {
		return input
	}
	rows := listIndexes(input.RowCount())
	slices.SortStableFunc(rows, func(a, b int) int { return compareRanks(input.Values[a], input.Values[b], descending) })
	return input.SelectRows(rows)
}

// compareRanks orders two values, with NaN last in both directions.
func compareRanks(a, b float64, descending bool) int {
	if !descending {
		a, b = -a, -b
	}
	return cmp.Compare(b, a) // It takes NaN to be the lowest value.
}
