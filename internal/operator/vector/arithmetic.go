package vector

import (
	"math"

	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/matrix"
)

// IsArithmetic reports whether op is a supported operator that is neither a
// comparison nor a set operator.
func IsArithmetic(op parser.ItemType) bool {
	switch op {
	case parser.ADD, parser.SUB, parser.MUL, parser.DIV, parser.MOD, parser.POW, parser.ATAN2:
		return true
	}
	return false
}

// ScalarBinary applies an arithmetic or comparison operator to two scalars. A
// comparison gives 1 or 0.
func ScalarBinary(op parser.ItemType, left, right float64) float64 {
	switch op {
	case parser.ADD:
		return left + right
	case parser.SUB:
		return left - right
	case parser.MUL:
		return left * right
	case parser.DIV:
		return left / right
	case parser.MOD:
		return math.Mod(left, right)
	case parser.POW:
		return math.Pow(left, right)
	case parser.ATAN2:
		return math.Atan2(left, right)
	}
	if newComparison(op).holds(left, right) {
		return 1
	}
	return 0
}

// comparison is the set of orderings for which a comparison operator is true.
type comparison uint8

const (
	whenUnordered comparison = 1 << iota
	whenLess
	whenGreater
	whenEqual
)

func newComparison(op parser.ItemType) comparison {
	switch op {
	case parser.EQLC:
		return whenEqual
	case parser.NEQ:
		return whenLess | whenGreater | whenUnordered
	case parser.LSS:
		return whenLess
	case parser.LTE:
		return whenLess | whenEqual
	case parser.GTR:
		return whenGreater
	case parser.GTE:
		return whenGreater | whenEqual
	}
	return 0
}

// swapOperands returns the comparison that gives the same result with its operands exchanged.
func (c comparison) swapOperands() comparison {
	return c&(whenUnordered|whenEqual) | (c&whenLess)<<1 | (c&whenGreater)>>1
}

// holds has no branch, because the outcome of a threshold is not predictable.
func (c comparison) holds(left, right float64) bool {
	var atMost, atLeast uint8
	if left <= right {
		atMost = 1
	}
	if left >= right {
		atLeast = 2
	}
	return c>>(atMost|atLeast)&1 != 0
}

// Operation is an arithmetic or comparison operator with its bool modifier.
type Operation struct {
	Op         parser.ItemType
	ReturnBool bool
}

// DropsName reports whether results lose their metric name.
func (o Operation) DropsName() bool { return o.ReturnBool || IsArithmetic(o.Op) }

// ApplyScalar applies the operation between each point and the scalar of its step.
func (o Operation) ApplyScalar(input Points, scalar []float64, scalarOnLeft bool, arena *Arena) Points {
	output := Points{arena.Allocate(len(input.Values)), input.StepCount}
	if len(input.Values) == 0 {
		return output
	}
	if isConstant(scalar) {
		o.applyConstant(output.Values, input.Values, scalar[0], scalarOnLeft)
		return output
	}
	for i := range input.Values {
		o.applyConstant(output.Values[i:i+1], input.Values[i:i+1], scalar[i%len(scalar)], scalarOnLeft)
	}
	return output
}

func isConstant(scalar []float64) bool {
	for _, value := range scalar {
		if math.Float64bits(value) != math.Float64bits(scalar[0]) {
			return false
		}
	}
	return true
}

// unlessAbsent returns result, or matrix.Absent if operand is absent.
func unlessAbsent(operand, result float64) float64 {
	bits := math.Float64bits(result)
	if matrix.IsAbsent(operand) {
		bits = matrix.AbsentBits
	}
	return math.Float64frombits(bits)
}

// keepIf returns point if keep is set, else matrix.Absent.
func keepIf(keep bool, point float64) float64 {
	bits := math.Float64bits(point)
	if !keep {
		bits = matrix.AbsentBits
	}
	return math.Float64frombits(bits)
}

func (o Operation) applyConstant(output, input []float64, scalar float64, scalarOnLeft bool) {
	output = output[:len(input)]
	switch {
	case !o.DropsName():
		filter := newComparison(o.Op)
		if scalarOnLeft {
			filter = filter.swapOperands()
		}
		for i, point := range input {
			output[i] = keepIf(filter.holds(point, scalar), point)
		}
	case o.Op == parser.MUL:
		for i, point := range input {
			output[i] = unlessAbsent(point, point*scalar)
		}
	case o.Op == parser.DIV && !scalarOnLeft:
		for i, point := range input {
			output[i] = unlessAbsent(point, point/scalar)
		}
	case o.Op == parser.SUB && scalarOnLeft:
		for i, point := range input {
			output[i] = unlessAbsent(point, scalar-point)
		}
	case scalarOnLeft:
		for i, point := range input {
			output[i] = unlessAbsent(point, ScalarBinary(o.Op, scalar, point))
		}
	default:
		for i, point := range input {
			output[i] = unlessAbsent(point, ScalarBinary(o.Op, point, scalar))
		}
	}
}

// ApplyPair applies the operation between two points that are not absent.
func (o Operation) ApplyPair(left, right float64) float64 {
	if o.DropsName() {
		return ScalarBinary(o.Op, left, right)
	}
	return keepIf(newComparison(o.Op).holds(left, right), left)
}

// ApplyPairs applies the operation between aligned points.
func (o Operation) ApplyPairs(output, left, right []float64) {
	output, right = output[:len(left)], right[:len(left)]
	switch {
	case !o.DropsName():
		filter := newComparison(o.Op)
		for i, point := range left {
			output[i] = unlessAbsent(right[i], keepIf(filter.holds(point, right[i]), point))
		}
	case o.Op == parser.DIV:
		for i, point := range left {
			output[i] = unlessAbsent(right[i], unlessAbsent(point, point/right[i]))
		}
	case o.Op == parser.MUL:
		for i, point := range left {
			output[i] = unlessAbsent(right[i], unlessAbsent(point, point*right[i]))
		}
	case o.Op == parser.SUB:
		for i, point := range left {
			output[i] = unlessAbsent(right[i], unlessAbsent(point, point-right[i]))
		}
	default:
		for i, point := range left {
			output[i] = unlessAbsent(right[i], unlessAbsent(point, ScalarBinary(o.Op, point, right[i])))
		}
	}
}

// FindPoint returns the index of the first point that is not absent, or len(points).
func FindPoint(points []float64) int {
	for i, point := range points {
		if !matrix.IsAbsent(point) {
			return i
		}
	}
	return len(points)
}
