package query

import (
	"math"
	"slices"
	"strconv"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/errid"
	"panedb/internal/matrix"
	"panedb/internal/operator/order"
	"panedb/internal/operator/vector"
)

// ErrEvaluation reports a valid query that PromQL gives no result on this data.
var ErrEvaluation = errid.Define("query-evaluation", errid.Execution)

func (v *evaluation) applyAggregation(node *compiler.Node, inputs []*matrix.Matrix) (*matrix.Matrix, error) {
	aggregation, input := node.Expression.(*parser.AggregateExpr), inputs[0]
	if node.Inputs[0].IsOrdered {
		input = input.SortRows()
	}
	aggregate := func(input *matrix.Matrix) (*matrix.Matrix, error) {
		return vector.Aggregate(aggregation.Op, aggregation.Grouping, aggregation.Without, input)
	}
	switch aggregation.Op {
	case parser.COUNT, parser.GROUP:
		return aggregate(replaceHistograms(input))
	case parser.LIMITK, parser.LIMIT_RATIO:
		// Prometheus allocates k rows for each group and step of limitk, but reports an invalid k first.
		if aggregation.Op == parser.LIMITK && !slices.ContainsFunc(inputs[1].Values, func(k float64) bool { return !(math.Abs(k) < math.MaxInt64-1024) }) {
			return v.selectFirstRows(aggregation, inputs[1].Values, input)
		}
		return v.applyFallback(node, []*matrix.Matrix{input, inputs[1]}, nil, input.Steps)
	case parser.COUNT_VALUES:
		return v.countValues(aggregation, node.Inputs[1].Text, input)
	case parser.SUM, parser.AVG:
		floats, err := aggregate(dropHistograms(input))
		if err != nil || input.Histograms == nil {
			return floats, err
		}
		mixed, err := v.applyFallback(node, []*matrix.Matrix{input}, nil, input.Steps)
		return overlayHistograms(overlayFloats(mixed, floats), aggregation, input), err
	}
	if input.Histograms != nil {
		v.annotations.Add(annotations.NewHistogramIgnoredInAggregationInfo(aggregation.Op.String(), aggregation.Expr.PositionRange()))
		input = dropHistograms(input)
	}
	switch aggregation.Op {
	case parser.TOPK, parser.BOTTOMK:
		return selectRanked(aggregation, inputs[1].Values, input)
	case parser.QUANTILE:
		quantiles := inputs[1].Values
		v.checkQuantiles(quantiles, node.Inputs[1].Expression)
		var keys []order.Key
		return reduceGroups(aggregation, input, func(step int, values []float64) float64 {
			keys = keys[:0]
			for _, value := range values {
				keys = append(keys, order.NewKey(value))
			}
			return order.ComputeQuantile(quantiles[step], keys)
		}), nil
	case parser.STDVAR:
		return reduceGroups(aggregation, input, func(_ int, values []float64) float64 { return computeVariance(values) }), nil
	case parser.STDDEV:
		return reduceGroups(aggregation, input, func(_ int, values []float64) float64 { return math.Sqrt(computeVariance(values)) }), nil
	}
	return aggregate(input)
}

// checkQuantiles warns about the extremes of quantiles that are outside [0, 1].
func (v *evaluation) checkQuantiles(quantiles []float64, argument parser.Expr) {
	for _, quantile := range []float64{slices.Min(quantiles), slices.Max(quantiles)} {
		if !compiler.IsValidQuantile(quantile) {
			v.annotations.Add(annotations.NewInvalidQuantileWarning(quantile, argument.PositionRange()))
		}
	}
}

// overlayFloats replaces the float points of result, which may be nil, by those
// of exact. Prometheus decides which points exist where histograms and floats
// mix, but its float sums are not exact.
func overlayFloats(result, exact *matrix.Matrix) *matrix.Matrix {
	if result == nil {
		return nil
	}
	exact = exact.SortRows()
	for row, set := range result.Labels {
		if exactRow, found := slices.BinarySearchFunc(exact.Labels, set, labels.Compare); found {
			points := result.Row(row)
			for step, point := range exact.Row(exactRow) {
				if !matrix.IsAbsent(points[step]) && !matrix.IsAbsent(point) {
					points[step] = point
				}
			}
		}
	}
	return result
}

// newGrouper returns a function from the labels of a row to those of its group.
func newGrouper(grouping []string, without bool) func(labels.Labels) labels.Labels {
	transform := vector.NewGrouping(grouping, without)
	var buffer []labels.Label
	return func(set labels.Labels) labels.Labels {
		buffer = buffer[:0]
		set.Range(func(label labels.Label) { buffer = append(buffer, label) })
		return labels.New(transform(buffer)...)
	}
}

// groupRows returns the labels and the ascending rows of each group, in the
// order of the groups' first rows.
func groupRows(aggregation *parser.AggregateExpr, input *matrix.Matrix) (groupLabels []labels.Labels, members [][]int) {
	getGroup, groups := newGrouper(aggregation.Grouping, aggregation.Without), map[string]int{}
	var key []byte
	for row, set := range input.Labels {
		set = getGroup(set)
		key = set.Bytes(key)
		group, found := groups[string(key)]
		if !found {
			group, groupLabels, members = len(members), append(groupLabels, set), append(members, nil)
			groups[string(key)] = group
		}
		members[group] = append(members[group], row)
	}
	return groupLabels, members
}

// reduceGroups calls reduce with the points of each non-empty group and step.
// They are in label order, so rounding does not depend on arrival order.
func reduceGroups(aggregation *parser.AggregateExpr, input *matrix.Matrix, reduce func(step int, values []float64) float64) *matrix.Matrix {
	groupLabels, members := groupRows(aggregation, input)
	result := matrix.New(input.Steps, groupLabels)
	// Rows are read in their memory order, and only between their first and last point.
	columns := make([][]float64, input.Steps.Count)
	for group, rows := range members {
		for _, row := range rows {
			points := input.Row(row)
			for step, end := vector.FindPointRange(points); step < end; step++ {
				if !matrix.IsAbsent(points[step]) {
					columns[step] = append(columns[step], points[step])
				}
			}
		}
		for step, values := range columns {
			if len(values) > 0 {
				result.Row(group)[step], columns[step] = reduce(step, values), values[:0]
			}
		}
	}
	return result
}

// selectFirstRows is limitk, with a limit for each step.
func (v *evaluation) selectFirstRows(aggregation *parser.AggregateExpr, limits []float64, input *matrix.Matrix) (*matrix.Matrix, error) {
	if err := v.checkMemory(2 * getMatrixBytes(input.RowCount(), input.Steps.Count)); err != nil {
		return nil, err
	}
	_, members := groupRows(aggregation, input)
	result, counts := matrix.New(input.Steps, slices.Clone(input.Labels)), make([]int64, input.Steps.Count)
	for _, rows := range members {
		clear(counts)
		for _, row := range rows {
			for step, point := range input.Row(row) {
				if !input.HasPoint(row, step) || counts[step] >= int64(limits[step]) {
					continue
				}
				if histogram := input.Histogram(row, step); histogram != nil {
					result.SetHistogram(row, step, histogram)
				} else {
					result.Row(row)[step] = point
				}
				counts[step]++
			}
		}
	}
	result.RemoveEmptyRows()
	return result, nil
}

// computeVariance is Welford's algorithm for the population variance.
func computeVariance(values []float64) float64 {
	var mean, squares float64
	for i, value := range values {
		delta := value - mean
		mean += delta / float64(i+1)
		squares += float64(delta * (value - mean))
	}
	return squares / float64(len(values))
}

// countValues is count_values.
func (v *evaluation) countValues(aggregation *parser.AggregateExpr, label string, input *matrix.Matrix) (*matrix.Matrix, error) {
	if !model.UTF8Validation.IsValidLabelName(label) {
		return nil, ErrEvaluation.Errorf("invalid label name %q", label)
	}
	grouping := aggregation.Grouping
	if !aggregation.Without {
		grouping = append(slices.Clone(grouping), label)
	}
	getGroup, table := newGrouper(grouping, aggregation.Without), cell.NewTable(cell.Spec{Merge: cell.Count}, input.Steps)
	var labelBytes int64
	for row, set := range input.Labels {
		builder, groupText, group := labels.NewBuilder(set), "", 0
		for step, point := range input.Row(row) {
			if !input.HasPoint(row, step) {
				continue
			}
			text := strconv.FormatFloat(point, 'f', -1, 64)
			if histogram := input.Histogram(row, step); histogram != nil {
				text = histogram.String()
			}
			if text != groupText {
				groupLabels := getGroup(builder.Set(label, text).Labels())
				previousCount := table.GroupCount()
				if groupText, group = text, table.Group(groupLabels); table.GroupCount() > previousCount {
					labelBytes += int64(groupLabels.ByteSize())
				}
				if err := v.checkMemory(2 * (labelBytes + getMatrixBytes(table.GroupCount(), input.Steps.Count))); err != nil {
					return nil, err
				}
			}
			table.Add(group, step, 1)
		}
	}
	return table.Finalize(cell.Output{Function: cell.OutputCount})
}
