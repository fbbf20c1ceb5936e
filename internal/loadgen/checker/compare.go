package checker

import (
	"fmt"
	"math"
	"slices"

	"github.com/prometheus/prometheus/promql"
)

const (
	// The tolerances allow for the order of floating-point additions, which differs between engines.
	relativeTolerance = 1e-9
	absoluteTolerance = 1e-12
	// pooledTolerance is the declared error of quantile_over_time_by.
	pooledTolerance = 0.01
	farOffTolerance = 0.1
)

// checkShape verifies what needs no samples: distinct non-empty rows, ordered points on the requested
// steps, and at most k rows per step of a topk.
func (k *check) checkShape() string {
	if k.answer.IsScalar {
		return "the result is a scalar or string, expected series"
	}
	seen, rowCounts := map[string]bool{}, map[int64]int{}
	for _, row := range k.answer.Rows {
		name := row.Metric.String()
		if seen[name] {
			return "duplicate row " + name
		}
		if len(row.Floats) == 0 {
			return "row " + name + " has no point"
		}
		seen[name] = true
		earliest := k.answer.Start
		for _, point := range row.Floats {
			if point.T < earliest || point.T > k.answer.End || (point.T-k.answer.Start)%k.answer.Step != 0 {
				return fmt.Sprintf("row %s has a point at %d, expected ascending steps of %d ms from %d to %d", name, point.T, k.answer.Step, k.answer.Start, k.answer.End)
			}
			earliest = point.T + 1
			if rowCounts[point.T]++; k.limit > 0 && rowCounts[point.T] > k.limit {
				return fmt.Sprintf("more than %d rows at %d", k.limit, point.T)
			}
		}
	}
	return ""
}

type point struct {
	value   float64
	present bool
}

func (p point) String() string {
	if !p.present {
		return "no point"
	}
	return fmt.Sprint(p.value)
}

// rowPair holds the points of one label set at the check's steps.
type rowPair struct {
	group            *group
	expected, actual []point
}

// forEachPoint calls visit for the points of row that lie on the check's steps.
func (k *check) forEachPoint(row promql.Series, visit func(index int64, value float64)) {
	for _, p := range row.Floats {
		if p.T >= k.start && p.T <= k.end {
			visit((p.T-k.start)/k.answer.Step, p.F)
		}
	}
}

func (k *check) pairRows(expected promql.Matrix) map[string]*rowPair {
	pairs := map[string]*rowPair{}
	for index, row := range slices.Concat(expected, k.answer.Rows) {
		g := k.groups[k.getGroupKey(row.Metric)]
		if g == nil {
			continue
		}
		name := row.Metric.String()
		if pairs[name] == nil {
			pairs[name] = &rowPair{g, make([]point, k.countSteps()), make([]point, k.countSteps())}
		}
		points := pairs[name].actual
		if index < len(expected) {
			points = pairs[name].expected
		}
		k.forEachPoint(row, func(index int64, value float64) { points[index] = point{value, true} })
	}
	return pairs
}

// rankValue orders values as the plan's topk or bottomk does: higher is better, and NaN is worst.
func (k *check) rankValue(value float64) float64 {
	if math.IsNaN(value) {
		return math.Inf(-1)
	}
	return k.sign * value
}

// findCutoffs returns, per step, the rank of the worst row of a topk answer that has all k rows.
// The answer may omit any row that is no better.
func (k *check) findCutoffs() []point {
	cutoffs, counts := make([]point, k.countSteps()), make([]int, k.countSteps())
	if k.limit == 0 {
		return cutoffs
	}
	for _, row := range k.answer.Rows {
		k.forEachPoint(row, func(index int64, value float64) {
			if counts[index]++; counts[index] == 1 || k.rankValue(value) < cutoffs[index].value {
				cutoffs[index].value = k.rankValue(value)
			}
			cutoffs[index].present = counts[index] == k.limit
		})
	}
	return cutoffs
}

func (k *check) isClose(expected, actual float64) bool {
	if expected == actual || math.IsNaN(expected) && math.IsNaN(actual) {
		return true
	}
	tolerance := relativeTolerance
	if k.pooled != nil {
		tolerance += pooledTolerance
	}
	return !math.IsInf(expected, 0) && math.Abs(expected-actual) <= tolerance*math.Abs(expected)+absoluteTolerance
}

func (k *check) isRight(expected, actual, cutoff point) bool {
	if expected.present && !actual.present && cutoff.present {
		rank := k.rankValue(expected.value)
		return rank <= cutoff.value || k.isClose(rank, cutoff.value)
	}
	return expected.present == actual.present && k.isClose(expected.value, actual.value)
}

func (k *check) compareRows(expectedRows promql.Matrix) Result {
	result := Result{ReadsRecorded: k.recordedReach > 0}
	cutoffs, hasRows := k.findCutoffs(), map[*group]bool{}
	for name, pair := range k.pairRows(expectedRows) {
		hasRows[pair.group] = true
		for index, expected := range pair.expected {
			actual := pair.actual[index]
			if !expected.present && !actual.present {
				continue
			}
			switch right, uncertain := k.isRight(expected, actual, cutoffs[index]), pair.group.uncertain[index]; {
			case uncertain && right:
				result.RecentMatched++
			case uncertain:
				result.RecentUndecided++
				if expected.present != actual.present || math.Abs(expected.value-actual.value) > farOffTolerance*math.Abs(expected.value) {
					result.RecentFarOff++
				}
			default:
				result.StrictPoints++
				if !right && result.Mismatch == "" {
					result.Mismatch = fmt.Sprintf("row %s at %d: expected %s, got %s", name, k.start+int64(index)*k.answer.Step, expected, actual)
				}
			}
		}
	}
	for _, g := range k.groups {
		for _, uncertain := range g.uncertain {
			if !uncertain && !hasRows[g] {
				result.StrictEmptyPoints++
			}
		}
	}
	return result
}
