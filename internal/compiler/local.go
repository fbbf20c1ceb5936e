package compiler

// The grammar of Summary.Local. The operator package evaluates all of it.
//
//	vector: selector [offset d]                      (d > 0; never @, never a subquery)
//	      | window(selector[d] [offset d])           (windowFunctions; other arguments are numbers)
//	      | timestamp(selector)
//	      | point(vector, number...)                 (pointFunctions)
//	      | label_replace(vector, ...) | label_join(vector, ...)   (destination is not the partition label)
//	      | -vector | vector op scalar | scalar op vector
//	      | vector op vector                         (any matching that includes the partition label)
//	      | sum|avg|count|group|min|max (vector)     (any grouping that keeps the partition label)
//	scalar: number | time()

// windowFunctions are the range-vector functions of local expressions.
var windowFunctions = newSet(
	"rate", "irate", "increase", "delta", "idelta", "deriv", "predict_linear", "changes", "resets",
	"sum_over_time", "avg_over_time", "count_over_time", "min_over_time", "max_over_time", "last_over_time",
	"present_over_time", "quantile_over_time", "stddev_over_time", "stdvar_over_time",
)

// pointFunctions are the functions of local expressions that map each float
// point by itself, and drop the metric name.
var pointFunctions = newSet(
	"abs", "ceil", "floor", "round", "sgn", "sqrt", "exp", "ln", "log2", "log10", "clamp", "clamp_min", "clamp_max",
	"sin", "cos", "tan", "asin", "acos", "atan", "sinh", "cosh", "tanh", "asinh", "acosh", "atanh", "deg", "rad",
)

func newSet(names ...string) map[string]bool {
	set := make(map[string]bool, len(names))
	for _, name := range names {
		set[name] = true
	}
	return set
}

// IsWindowFunction reports whether the operator package implements the
// range-vector function with this name.
func IsWindowFunction(name string) bool { return windowFunctions[name] }

// IsPointFunction reports whether the operator package implements the function
// with this name as a mapping of single float points.
func IsPointFunction(name string) bool { return pointFunctions[name] }
