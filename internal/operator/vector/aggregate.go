package vector

import (
	"math"

	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/exactsum"
	"panedb/internal/matrix"
	"panedb/internal/operator/window"
)

// IsAggregation reports whether Mapping.Aggregate supports op.
func IsAggregation(op parser.ItemType) bool {
	switch op {
	case parser.SUM, parser.AVG, parser.COUNT, parser.GROUP, parser.MIN, parser.MAX:
		return true
	}
	return false
}

// Aggregate combines the rows that have the same output row. For a sum,
// residuals may give the parts of the input points that rounding removed.
func (m *Mapping) Aggregate(op parser.ItemType, input Points, residuals *window.Residuals, arena *Arena) Points {
	result := Points{arena.Allocate(m.OutputCount * input.StepCount), input.StepCount}
	if (op == parser.SUM || op == parser.AVG) && residuals == nil && input.StepCount >= minVectorStepCount {
		m.sumRows(result, input, op == parser.AVG)
		return result
	}
	var single [1]int32
	var sum exactsum.Sum
	for output := range m.OutputCount {
		rows, points := m.listInputs(output, &single), result.Row(output)
		for step := range points {
			column := column{input.Values[step:], input.StepCount, rows}
			switch op {
			case parser.SUM, parser.AVG:
				points[step] = column.computeSum(&sum, op == parser.AVG, residuals, step)
			case parser.MIN, parser.MAX:
				points[step] = column.computeExtreme(op == parser.MIN)
			default:
				points[step] = column.computeCount(op == parser.GROUP)
			}
		}
	}
	return result
}

// minVectorStepCount is the number of steps from which adding whole rows is
// faster than adding the points of one step at a time.
const minVectorStepCount = 8

func (m *Mapping) sumRows(result, input Points, isMean bool) {
	var single [1]int32
	var sums exactsum.Vector
	sums.Grow(input.StepCount)
	for output := range m.OutputCount {
		sums.AddRows(0, input.Values, input.StepCount, m.listInputs(output, &single))
		if isMean {
			sums.Mean(result.Row(output), 0, 1)
		} else {
			sums.Round(result.Row(output), 0, 1)
		}
		sums.Clear(0, input.StepCount)
	}
}

// column is the points of one group at one step.
type column struct {
	values []float64
	stride int
	rows   []int32
}

func (c column) computeSum(sum *exactsum.Sum, isMean bool, residuals *window.Residuals, step int) float64 {
	sum.Reset()
	var count int64
	if residuals == nil {
		count = sum.AddRows(c.values, c.stride, c.rows)
	} else {
		for _, row := range c.rows {
			if index := int(row) * c.stride; !matrix.IsAbsent(c.values[index]) {
				residuals.AddExact(sum, c.values[index], index+step)
				count++
			}
		}
	}
	switch {
	case count == 0:
		return matrix.Absent
	case isMean:
		return sum.Mean(count)
	}
	return sum.Round()
}

func (c column) computeExtreme(isMinimum bool) float64 {
	result := matrix.Absent
	for _, row := range c.rows {
		result = MergeExtreme(result, c.values[int(row)*c.stride], isMinimum)
	}
	return result
}

// MergeExtreme adds a point to a minimum or a maximum. Either may be absent. It ignores
// NaN unless every point is NaN, and orders -0 before +0.
func MergeExtreme(extreme, point float64, isMinimum bool) float64 {
	switch {
	case math.IsNaN(point):
		if !matrix.IsAbsent(point) && math.IsNaN(extreme) {
			return math.NaN()
		}
		return extreme
	case math.IsNaN(extreme):
		return point
	case isMinimum:
		return min(extreme, point)
	}
	return max(extreme, point)
}

func (c column) computeCount(isGroup bool) float64 {
	count := 0
	for _, row := range c.rows {
		if !matrix.IsAbsent(c.values[int(row)*c.stride]) {
			count++
		}
	}
	if isGroup {
		count = min(count, 1)
	}
	return keepIf(count > 0, float64(count))
}
