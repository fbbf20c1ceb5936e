package rewrite

import (
	"math/big"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/compiler"
	"panedb/internal/topology"
)

const (
	// MaxExpandedAge is the age, in milliseconds, up to which a point is computed again
	// although it is stored.
	MaxExpandedAge = 3600_000
	// One expansion adds no rule beyond maxExpandedRules, beyond maxExpandedBytes of their text, or below maxExpandedDepth operators.
	maxExpandedRules, maxExpandedBytes, maxExpandedDepth = 1000, 1 << 20, 500
	// unboundedAge is the age of a selector whose times do not follow from the step alone.
	unboundedAge = 1 << 56
	// defaultSubqueryStep is the step, in milliseconds, of a subquery that states none.
	defaultSubqueryStep = 60_000
)

// FindFunc returns the current and ended rules that a selector can match, those of one
// name together and in the order of their precedence.
type FindFunc func(matchers []*labels.Matcher) []*Rule

// Use says that the step of a query at time t reads the points of Rule from t-MaxAge to t-MinAge.
type Use struct {
	Rule           *Rule
	Matchers       []*labels.Matcher
	MinAge, MaxAge int64
}

// Expansion is a query with the expressions of recording rules in place of their names.
type Expansion struct {
	Text string
	// Text equals the query at the steps whose Expanded uses read only points of current rules.
	Expanded []Use
	// Remaining holds the uses by selectors that are still in Text.
	Remaining []Use
	// MaxAge is the age of the oldest sample that a step of Text reads.
	MaxAge int64
}

// ListUses returns the uses of recording rules by the selectors of a query.
func ListUses(query parser.Expr, find FindFunc) []Use {
	e := expander{find: find}
	e.expand(query, position{isOpaque: true})
	return e.Remaining
}

// Expand expands a query whose steps are all multiples of grid. Given the rule
// "record: r, expr: sum by (pod) (rate(x[5m]))" with an interval of 30 s:
//
//	before: max(r{pod="a"})
//	after:  max(sum by (pod) (rate(x{pod="a"}[5m])))                           grid 30 s
//	        last_over_time(max(sum by (pod) (rate(x{pod="a"}[5m])))[30s:30s])  grid 15 s
func Expand(query parser.Expr, grid int64, find FindFunc) Expansion {
	e := expander{find: find}
	e.Text = compiler.FormatExpression(e.expand(query, position{grid: grid, needsName: true, needsOrder: true}))
	return e.Expansion
}

// GetCommonGrid returns the greatest common divisor of two times.
func GetCommonGrid(first, second int64) int64 {
	return new(big.Int).GCD(nil, nil, big.NewInt(first), big.NewInt(second)).Int64()
}

type expander struct {
	find FindFunc
	// expandedBytes is the text of the rules so far. depth counts the running calls of expand.
	expandedBytes, depth int
	Expansion
}

// position describes how the ancestors of a node use it.
type position struct {
	// For a step at t, the node is evaluated at multiples of grid from t-maxAge to t-minAge.
	grid, minAge, maxAge int64
	// needsName and needsOrder report that metric names, or the order of rows, can affect the result.
	needsName, needsOrder bool
	// isOpaque forbids any expansion.
	isOpaque bool
	// isRecordedOnly reports that a wildcard selector matches recorded names alone.
	isRecordedOnly bool
	// skipsBuckets is set where a selector may read histograms without their buckets, and keepsBuckets where none does.
	skipsBuckets, keepsBuckets bool
}

// shift returns the position of the samples in a window that ends offset before each time of p.
func (p position) shift(offset, window time.Duration, isUnbounded bool) position {
	p.minAge, p.maxAge = p.minAge+offset.Milliseconds(), p.maxAge+offset.Milliseconds()+max(window.Milliseconds()-1, 0)
	if isUnbounded {
		p.minAge, p.maxAge = -unboundedAge, unboundedAge
	}
	return p
}

func (e *expander) expand(expression parser.Expr, at position) parser.Expr {
	e.depth++
	defer func() { e.depth-- }()
	switch node := expression.(type) {
	case *parser.VectorSelector:
		return e.expandSelector(node, nil, at)
	case *parser.MatrixSelector:
		return e.expandSelector(node.VectorSelector.(*parser.VectorSelector), node, at)
	case *parser.SubqueryExpr:
		isUnbounded := node.Timestamp != nil || node.StartOrEnd != 0 || node.RangeExpr != nil || node.StepExpr != nil || node.OriginalOffsetExpr != nil
		at = at.shift(node.OriginalOffset, node.Range, isUnbounded)
		at.grid, at.needsOrder, at.keepsBuckets = node.Step.Milliseconds(), false, true
		if at.grid == 0 {
			at.grid = defaultSubqueryStep
		}
	case *parser.AggregateExpr:
		// Ties in topk, and the rounding of deviations, follow the order of labels, the name included.
		at.needsName = selectsRows(node) || node.Op == parser.STDDEV || node.Op == parser.STDVAR || slices.Contains(node.Grouping, model.MetricNameLabel)
		at.needsOrder, at.keepsBuckets = false, at.keepsBuckets || node.Op == parser.COUNT_VALUES
		if split := e.splitWildcardAggregation(node, at); split != nil {
			return split
		} else if node.Param == nil {
			return aggregateBelowHold(node, e.expand(node.Expr, at))
		}
	case *parser.BinaryExpr:
		// Within one window, the sides of a union can give the same labels at different times. Only their names keep them apart.
		at.needsName = at.needsName && keepsName(node) || node.Op == parser.LOR && at.maxAge > at.minAge
		if matching := node.VectorMatching; matching != nil {
			at.needsName = at.needsName || slices.Contains(slices.Concat(matching.MatchingLabels, matching.Include), model.MetricNameLabel)
		}
	case *parser.Call:
		return e.expandCall(node, at)
	}
	return replaceOperands(expression, func(operand parser.Expr) parser.Expr { return e.expand(operand, at) })
}

func (e *expander) expandCall(call *parser.Call, at position) parser.Expr {
	switch call.Func.Name {
	case "label_replace", "label_join":
		at.needsName = at.needsName || slices.ContainsFunc(call.Args[1:], func(name parser.Expr) bool { return getString(name) == model.MetricNameLabel })
	case "last_over_time", "first_over_time":
	case "sort", "sort_desc":
		at.needsName = true
	case "absent", "absent_over_time":
		if selector := getSelector(call.Args[0]); selector != nil && len(e.find(selector.LabelMatchers)) > 0 {
			return e.expand(newAbsenceTest(call, selector), at)
		}
		at.needsName = false
	case "timestamp":
		at.needsName, at.isOpaque = false, at.isOpaque || getSelector(call.Args[0]) != nil
	case compiler.PooledQuantileFunction:
		at.isOpaque = true
	case "rate", "increase", "irate": // A subquery has the buckets, in which these would find further resets of a gauge histogram.
		at.needsName, at.isOpaque = false, at.isOpaque || at.skipsBuckets && getSelector(call.Args[0]) != nil
	case "histogram_quantile", "histogram_quantiles", "histogram_fraction", "histogram_stddev", "histogram_stdvar":
		at.needsName, at.keepsBuckets = false, true
	default:
		at.needsName, at.skipsBuckets = false, at.skipsBuckets || isHistogramStatistic(call)
	}
	return replaceOperands(call, func(operand parser.Expr) parser.Expr { return e.expand(operand, at) })
}

func isHistogramStatistic(call *parser.Call) bool {
	return call.Func.Name == "histogram_count" || call.Func.Name == "histogram_sum" || call.Func.Name == "histogram_avg"
}

// computesWithoutBuckets reports whether node may apply an operator to histograms that it has read without their buckets.
func computesWithoutBuckets(node parser.Node) bool {
	call, isCall := node.(*parser.Call)
	return isCall && isHistogramStatistic(call) && getSelector(call.Args[0]) == nil || slices.ContainsFunc(parser.Children(node), computesWithoutBuckets)
}

// getSelector returns nil unless expression is an instant or a range selector.
func getSelector(expression parser.Expr) *parser.VectorSelector {
	expression = compiler.UnwrapParentheses(expression)
	if window, isRange := expression.(*parser.MatrixSelector); isRange {
		expression = window.VectorSelector
	}
	selector, _ := expression.(*parser.VectorSelector)
	return selector
}

// newAbsenceTest returns a form of absent or absent_over_time that sets the labels of
// its result itself, and so stays valid when selector is replaced.
func newAbsenceTest(call *parser.Call, selector *parser.VectorSelector) parser.Expr {
	operand := call.Args[0]
	if operand.Type() == parser.ValueTypeMatrix {
		operand = newCall("last_over_time", operand)
	}
	// As in Prometheus: a label's first equality sets it, and any other matcher removes it.
	builder, hasEquality := labels.NewBuilder(labels.EmptyLabels()), map[string]bool{model.MetricNameLabel: true}
	for _, matcher := range selector.LabelMatchers {
		if matcher.Type == labels.MatchEqual && !hasEquality[matcher.Name] {
			builder.Set(matcher.Name, matcher.Value)
			hasEquality[matcher.Name] = true
		} else {
			builder.Del(matcher.Name)
		}
	}
	test := newCall("absent", &parser.AggregateExpr{Op: parser.GROUP, Expr: operand})
	builder.Labels().Range(func(label labels.Label) { test = setLabel(test, label.Name, label.Value) })
	return test
}

// expandSelector expands an instant selector, or the range selector window if that is not nil.
func (e *expander) expandSelector(selector *parser.VectorSelector, window *parser.MatrixSelector, at position) parser.Expr {
	var original parser.Expr = selector
	var length time.Duration
	isUnbounded := selector.Timestamp != nil || selector.StartOrEnd != 0 || selector.OriginalOffsetExpr != nil || selector.Anchored || selector.Smoothed
	if window != nil {
		original, length, isUnbounded = window, window.Range, isUnbounded || window.RangeExpr != nil
	}
	at = at.shift(selector.OriginalOffset, length, isUnbounded)
	e.MaxAge = max(e.MaxAge, at.maxAge)
	rules := e.find(selector.LabelMatchers)
	names := groupCurrentRules(rules)
	hasOtherNames := IsWildcard(selector.LabelMatchers) && !at.isRecordedOnly
	// A subquery or an operator above would give the rule's selectors their buckets, and so change its values.
	changesValues := func(member *Rule) bool {
		return computesWithoutBuckets(member.Tree) && (at.keepsBuckets || !canOmitSubquery(member, selector, length, at) || at.needsOrder && canOrderRows(member.Tree))
	}
	if !e.canExpand(names, at) || hasOtherNames && window != nil || slices.ContainsFunc(rules, changesValues) {
		for _, used := range rules {
			e.Remaining = append(e.Remaining, Use{used, selector.LabelMatchers, at.minAge, at.maxAge + topology.LookbackDelta})
		}
		return original
	}
	for _, used := range rules {
		e.Expanded = append(e.Expanded, Use{used, selector.LabelMatchers, at.minAge, at.maxAge + used.Interval - 1})
	}
	var operands []parser.Expr
	if hasOtherNames {
		operands = append(operands, addMatcher(selector, newNameMatcher(labels.MatchNotRegexp, rules)))
	}
	at.needsName = at.needsName || len(operands)+len(names) > 1
	for _, named := range names {
		operands = append(operands, e.expandName(named, selector, length, at))
	}
	return newUnion(operands, model.MetricNameLabel)
}

// groupCurrentRules returns the current rules of each name.
func groupCurrentRules(rules []*Rule) (names [][]*Rule) {
	for _, candidate := range rules {
		switch last := len(names) - 1; {
		case candidate.Until != 0:
		case last >= 0 && names[last][0].Name == candidate.Name:
			names[last] = append(names[last], candidate)
		default:
			names = append(names, []*Rule{candidate})
		}
	}
	return names
}

func (e *expander) canExpand(names [][]*Rule, at position) bool {
	for _, named := range names {
		if slices.ContainsFunc(named, func(member *Rule) bool { return !member.IsExpandable || member.Interval != named[0].Interval }) {
			return false
		}
	}
	// A negative age can pass the watermark, where an expression has values and a rule has no points.
	return len(names) > 0 && !at.isOpaque && at.minAge >= 0 && at.maxAge < MaxExpandedAge && len(e.Expanded) < maxExpandedRules &&
		e.expandedBytes < maxExpandedBytes && e.depth < maxExpandedDepth && (len(names) == 1 || at.maxAge == at.minAge)
}

// canOmitSubquery reports whether the expression of member needs no subquery to stand for selector. Only a subquery
// keeps an ancestor from removing the buckets that the rule's own selectors read.
func canOmitSubquery(member *Rule, selector *parser.VectorSelector, length time.Duration, at position) bool {
	return length == 0 && selector.OriginalOffset == 0 && at.grid%member.Interval == 0 && !at.skipsBuckets
}

// expandName returns the selector's series of one name: an instant vector, or a range vector of a positive length.
func (e *expander) expandName(rules []*Rule, selector *parser.VectorSelector, length time.Duration, at position) parser.Expr {
	interval := rules[0].Interval
	isAligned := canOmitSubquery(rules[0], selector, length, at)
	inner := position{grid: interval, minAge: at.minAge, maxAge: at.maxAge}
	inner.keepsBuckets = at.keepsBuckets || !isAligned || at.needsOrder && slices.ContainsFunc(rules, func(member *Rule) bool { return canOrderRows(member.Tree) })
	if isAligned {
		inner.grid = at.grid
	} else if length == 0 {
		inner.maxAge += interval - 1
	}
	// Rows of several metrics can become one series under the recorded name.
	needsName := at.needsName || slices.ContainsFunc(rules, func(member *Rule) bool { return !dropsName(member.Tree) })
	var operands []parser.Expr
	for _, member := range rules {
		e.expandedBytes += member.TextLength
		operand := member.addLabels(roundSums(e.expand(member.Restrict(selector.LabelMatchers), inner)))
		if needsName {
			operand = setLabel(operand, model.MetricNameLabel, member.Name)
		}
		operands = append(operands, operand)
	}
	union := newUnion(operands)
	if isAligned && (!at.needsOrder || !canOrderRows(union)) {
		return union
	}
	step := time.Duration(interval) * time.Millisecond
	points := &parser.SubqueryExpr{Expr: &parser.ParenExpr{Expr: union}, Range: length, Step: step, OriginalOffset: selector.OriginalOffset}
	if length > 0 {
		return points
	}
	points.Range = min(step, time.Duration(topology.LookbackDelta)*time.Millisecond)
	return newCall("last_over_time", points)
}

// roundSums keeps a sum over a recorded name from adding the unrounded results of its sum_over_time.
func roundSums(vector parser.Expr) parser.Expr {
	if call, isCall := compiler.UnwrapParentheses(vector).(*parser.Call); isCall && call.Func.Name == "sum_over_time" {
		return &parser.BinaryExpr{Op: parser.MUL, LHS: vector, RHS: &parser.NumberLiteral{Val: 1}}
	}
	return vector
}

// aggregateBelowHold applies aggregation to operand. If that only repeats the one step in
// a subquery's window, it aggregates that step, which partitions can do.
//
//	before: sum(last_over_time(x[30s:30s]))
//	after:  last_over_time(sum(x)[30s:30s])
func aggregateBelowHold(aggregation *parser.AggregateExpr, operand parser.Expr) parser.Expr {
	if call, isCall := compiler.UnwrapParentheses(operand).(*parser.Call); isCall && call.Func.Name == "last_over_time" {
		if points, isSubquery := call.Args[0].(*parser.SubqueryExpr); isSubquery && points.RangeExpr == nil && points.Range <= points.Step {
			return newCall(call.Func.Name, replaceOperand(points, points.Expr, replaceOperand(aggregation, aggregation.Expr, roundSums(points.Expr))))
		}
	}
	return replaceOperand(aggregation, aggregation.Expr, operand)
}

// canOrderRows reports whether an instant query of expression may return its rows in another order than by labels.
func canOrderRows(expression parser.Node) bool {
	switch node := expression.(type) {
	case *parser.AggregateExpr:
		return selectsRows(node)
	case *parser.Call:
		if node.Func.Name == "sort" || node.Func.Name == "sort_desc" {
			return true
		}
	}
	return slices.ContainsFunc(parser.Children(expression), canOrderRows)
}
