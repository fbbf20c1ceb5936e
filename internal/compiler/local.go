package compiler

import (
	"regexp"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/schema"
)

// The grammar of Summary.Local. The operator package evaluates all of it.
//
//	vector: selector [offset d]                  d > 0; never @
//	      | window(selector[d] [offset d])       windowFunctions; other arguments are scalars without time()
//	      | window(vector[d:d] [offset d])       only with Options.PushesSubqueries
//	      | point(vector, scalar...)             pointFunctions
//	      | -vector | vector op scalar | scalar op vector
//	  and, at LevelInstance only:
//	      | label_replace(vector, ...) | label_join(vector, ...)   to another label than the partition label
//	      | vector op vector                     matched on the partition label
//	      | sum|avg|count|group|min|max (vector) keeping the partition label
//	scalar: number | time() | pi() | -scalar | scalar op scalar
//
// So each row of a local expression has the partition label of all the series
// that it was computed from.

// windowFunctions are the range-vector functions of local expressions.
var windowFunctions = newSet(
	"rate", "irate", "increase", "delta", "idelta", "deriv", "predict_linear", "changes", "resets",
	"sum_over_time", "avg_over_time", "count_over_time", "min_over_time", "max_over_time", "first_over_time",
	"last_over_time", "present_over_time", "quantile_over_time", "stddev_over_time", "stdvar_over_time",
)

// pointFunctions are the functions of local expressions that map each point by
// itself, and drop the metric name.
var pointFunctions = newSet(
	"abs", "ceil", "floor", "round", "sgn", "sqrt", "exp", "ln", "log2", "log10", "clamp", "clamp_min", "clamp_max",
	"sin", "cos", "tan", "asin", "acos", "atan", "sinh", "cosh", "tanh", "asinh", "acosh", "atanh", "deg", "rad",
	"days_in_month", "day_of_month", "day_of_week", "day_of_year", "hour", "minute", "month", "year", "timestamp",
)

func newSet(names ...string) map[string]bool {
	set := make(map[string]bool, len(names))
	for _, name := range names {
		set[name] = true
	}
	return set
}

// isLocal reports whether partitions can evaluate expression, of any type.
func (c *compilation) isLocal(expression parser.Expr) bool {
	expression = UnwrapParentheses(expression)
	isLocal, found := c.locality[expression]
	if !found {
		isLocal = c.isLocalOperator(expression) && !slices.ContainsFunc(listOperands(expression), c.isNotLocal)
		c.locality[expression] = isLocal
	}
	return isLocal
}

func (c *compilation) invalidateLocality(expression parser.Expr) {
	parser.Inspect(expression, func(node parser.Node, _ []parser.Node) error {
		if subexpression, ok := node.(parser.Expr); ok {
			delete(c.locality, subexpression)
		}
		return nil
	})
}

func (c *compilation) isNotLocal(expression parser.Expr) bool { return !c.isLocal(expression) }

// isLocalOperator is isLocal for one node, whatever its operands.
func (c *compilation) isLocalOperator(expression parser.Expr) bool {
	// Most functions drop a metadata label, so grouping by one does not keep rows in their partition.
	combinesSeries := c.options.Level == LevelInstance && !schema.IsMetadataLabel(c.options.PartitionLabel)
	switch node := expression.(type) {
	case *parser.NumberLiteral, *parser.StringLiteral:
		return true
	case *parser.UnaryExpr:
		return node.Op == parser.SUB
	case *parser.VectorSelector:
		return !c.options.HasCustomLookback && c.isLocalSelector(node)
	case *parser.MatrixSelector:
		return node.Range > 0 && node.Range%time.Millisecond == 0 && c.isLocalSelector(node.VectorSelector.(*parser.VectorSelector))
	case *parser.SubqueryExpr:
		return c.options.PushesSubqueries && node.Range > 0 && node.Range%time.Millisecond == 0 && node.OriginalOffset%time.Millisecond == 0 &&
			getShift(node) == Shift{} && c.isLocal(node.Expr)
	case *parser.BinaryExpr:
		return !IsTrimOperator(node.Op) &&
			(!isJoin(node) || combinesSeries && matchesOn(node.VectorMatching, c.options.PartitionLabel))
	case *parser.AggregateExpr:
		_, isMergeable := aggregationOutputs[node.Op]
		return combinesSeries && isMergeable && keepsLabel(node.Grouping, node.Without, c.options.PartitionLabel)
	case *parser.Call:
		switch name := node.Func.Name; name {
		case "time", "pi":
			return true
		case "label_replace", "label_join":
			return combinesSeries && GetString(node.Args[1]) != c.options.PartitionLabel && !c.relabelings.isCostly[node] && isValidRelabeling(node)
		default:
			return len(node.Args) > 0 && (windowFunctions[name] && !slices.ContainsFunc(node.Args, callsTime) && hasStaticAnnotations(node) || pointFunctions[name])
		}
	}
	return false
}

func callsTime(expression parser.Expr) bool {
	return getCall(expression, "time") != nil || slices.ContainsFunc(listOperands(expression), callsTime)
}

func (c *compilation) isLocalSelector(selector *parser.VectorSelector) bool {
	if label := c.options.PartitionLabel; schema.IsMetadataLabel(label) {
		// Series of different partitions would be duplicates once a function has dropped the label.
		if values, _ := FindPinnedValues(selector.LabelMatchers, label); len(values) != 1 {
			return false
		}
	}
	return c.options.Level != LevelRaw && !selector.Anchored && !selector.Smoothed &&
		getShift(selector) == Shift{} && selector.OriginalOffset%time.Millisecond == 0 &&
		(c.options.IsView == nil || !c.options.IsView(selector.LabelMatchers))
}

// isValidRelabeling keeps calls that must fail out of summaries, where they
// would fail only if a partition evaluated them.
func isValidRelabeling(call *parser.Call) bool {
	names := call.Args[1:2]
	if call.Func.Name == "label_join" {
		names = slices.Concat(names, call.Args[3:])
	} else if _, err := regexp.Compile("^(?s:" + GetString(call.Args[4]) + ")$"); err != nil {
		return false
	}
	return !slices.ContainsFunc(names, func(name parser.Expr) bool {
		return !model.UTF8Validation.IsValidLabelName(GetString(name))
	})
}

// IsTrimOperator reports whether operator is </ or >/, which only Prometheus's
// engine implements.
func IsTrimOperator(operator parser.ItemType) bool {
	return operator == parser.TRIM_UPPER || operator == parser.TRIM_LOWER
}

// matchesOn reports whether a join pairs only rows that agree on label.
func matchesOn(matching *parser.VectorMatching, label string) bool {
	return keepsLabel(matching.MatchingLabels, !matching.On, label)
}

// keepsLabel reports whether label is part of a by or without grouping's key.
func keepsLabel(grouping []string, without bool, label string) bool {
	if without {
		return !schema.IsMetadataLabel(label) && !slices.Contains(grouping, label)
	}
	return slices.Contains(grouping, label)
}
