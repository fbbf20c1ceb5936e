package vector

import (
	"math"
	"time"

	"panedb/internal/matrix"
)

// NegateFunction is the name under which ApplyFunction knows the unary minus.
const NegateFunction = "-"

var unaryFunctions = map[string]func(float64) float64{
	NegateFunction: func(x float64) float64 { return -x },

	"abs": math.Abs, "ceil": math.Ceil, "floor": math.Floor, "exp": math.Exp, "sqrt": math.Sqrt,
	"ln": math.Log, "log2": math.Log2, "log10": math.Log10,
	"sin": math.Sin, "cos": math.Cos, "tan": math.Tan,
	"asin": math.Asin, "acos": math.Acos, "atan": math.Atan,
	"sinh": math.Sinh, "cosh": math.Cosh, "tanh": math.Tanh,
	"asinh": math.Asinh, "acosh": math.Acosh, "atanh": math.Atanh,
	"rad": func(x float64) float64 { return x * (math.Pi / 180) },
	"deg": func(x float64) float64 { return x * (180 / math.Pi) },
	"sgn": computeSign,

	"days_in_month": newDateFunction(func(t time.Time) int { return t.AddDate(0, 1, -t.Day()).Day() }),
	"day_of_month":  newDateFunction(time.Time.Day),
	"day_of_week":   newDateFunction(func(t time.Time) int { return int(t.Weekday()) }),
	"day_of_year":   newDateFunction(time.Time.YearDay),
	"hour":          newDateFunction(time.Time.Hour),
	"minute":        newDateFunction(time.Time.Minute),
	"month":         newDateFunction(func(t time.Time) int { return int(t.Month()) }),
	"year":          newDateFunction(time.Time.Year),
}

func computeSign(x float64) float64 {
	if x == 0 || math.IsNaN(x) {
		return x
	}
	return math.Copysign(1, x)
}

func newDateFunction(field func(time.Time) int) func(float64) float64 {
	return func(seconds float64) float64 { return float64(field(time.Unix(int64(seconds), 0).UTC())) }
}

// stepFunction computes a point from an input point and the arguments of its
// step. It reports false to remove the point.
type stepFunction func(point float64, steps matrix.Steps, step int, scalars [][]float64) (float64, bool)

var stepFunctions = map[string]stepFunction{
	"timestamp": func(_ float64, steps matrix.Steps, step int, _ [][]float64) (float64, bool) {
		return float64(steps.Time(step)) / 1000, true
	},
	"round": func(point float64, _ matrix.Steps, step int, scalars [][]float64) (float64, bool) {
		inverse := 1.0
		if len(scalars) > 0 {
			inverse /= scalars[0][step]
		}
		return math.Floor(float64(point*inverse)+0.5) / inverse, true
	},
	"clamp": func(point float64, _ matrix.Steps, step int, scalars [][]float64) (float64, bool) {
		return clampPoint(point, scalars[0][step], scalars[1][step])
	},
	"clamp_min": func(point float64, _ matrix.Steps, step int, scalars [][]float64) (float64, bool) {
		return clampPoint(point, scalars[0][step], math.Inf(1))
	},
	"clamp_max": func(point float64, _ matrix.Steps, step int, scalars [][]float64) (float64, bool) {
		return clampPoint(point, math.Inf(-1), scalars[0][step])
	},
}

func clampPoint(point, lower, upper float64) (float64, bool) {
	isEmpty := upper < lower
	return math.Max(lower, math.Min(upper, point)), !isEmpty
}

// IsElementwise reports whether ApplyFunction and Call support a function.
func IsElementwise(name string) bool {
	return unaryFunctions[name] != nil || stepFunctions[name] != nil
}

// ApplyFunction applies an element-wise function. scalars are its arguments
// after the first, each with one value per step. "timestamp" gives the time of
// the step, which is right for every argument except a plain selector.
func ApplyFunction(name string, input Points, steps matrix.Steps, scalars [][]float64, arena *Arena) Points {
	output := arena.Allocate(len(input.Values))
	unary, perStep := unaryFunctions[name], stepFunctions[name]
	for i, point := range input.Values {
		keep := !matrix.IsAbsent(point)
		if keep && unary != nil {
			point = unary(point)
		} else if keep {
			point, keep = perStep(point, steps, i%steps.Count, scalars)
		}
		if keep && matrix.IsAbsent(point) {
			point = math.NaN() // a NaN whose sign change gave the bits of matrix.Absent
		}
		output[i] = keepIf(keep, point)
	}
	return Points{output, input.StepCount}
}
