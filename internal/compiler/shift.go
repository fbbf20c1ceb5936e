package compiler

import (
	"strings"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
)

// Shift moves the evaluation time of a subexpression. It stands for the @
// modifier and the negative offset of all the selectors in it, which could not
// be maintained, and leaves a summary that can.
//
//	before: sum(rate(x[5m] @ end()))
//	after:  sum(rate(x[5m])), evaluated once at the last step
type Shift struct {
	// HasTime means "@ Time"; Anchor, if not 0, means "@ start()" or "@ end()".
	HasTime bool
	Time    int64
	Anchor  parser.ItemType
	// Advance is the negated negative offset, in milliseconds, or 0.
	Advance int64
}

// GetFixedTime returns the time of the @ modifier, if there is one, given the
// start and the end of the query.
func (s Shift) GetFixedTime(start, end int64) (fixedTime int64, isFixed bool) {
	switch s.Anchor {
	case parser.START:
		return start, true
	case parser.END:
		return end, true
	}
	return s.Time, s.HasTime
}

// modifiers points to the time modifiers of a selector or a subquery.
type modifiers struct {
	timestamp **int64
	anchor    *parser.ItemType
	offset    *time.Duration
}

func getModifiers(expression parser.Expr) (modifiers, bool) {
	switch node := expression.(type) {
	case *parser.VectorSelector:
		return modifiers{&node.Timestamp, &node.StartOrEnd, &node.OriginalOffset}, true
	case *parser.MatrixSelector:
		return getModifiers(node.VectorSelector)
	case *parser.SubqueryExpr:
		return modifiers{&node.Timestamp, &node.StartOrEnd, &node.OriginalOffset}, true
	}
	return modifiers{}, false
}

// getShift returns the Shift of one selector or subquery.
func getShift(expression parser.Expr) Shift {
	m, _ := getModifiers(expression)
	shift := Shift{Anchor: *m.anchor, Advance: max(0, -m.offset.Milliseconds())}
	if *m.timestamp != nil {
		shift.HasTime, shift.Time = true, **m.timestamp
	}
	return shift
}

// hoistShift removes and returns the Shift that all selectors and subqueries of
// expression have in common, if nothing else in it depends on the time.
func hoistShift(expression parser.Expr) (Shift, bool) {
	var sources []parser.Expr
	if !collectShifted(expression, &sources) || len(sources) == 0 {
		return Shift{}, false
	}
	shift := getShift(sources[0])
	for _, source := range sources {
		m, _ := getModifiers(source)
		*m.timestamp, *m.anchor, *m.offset = nil, 0, max(0, *m.offset)
	}
	return shift, true
}

func collectShifted(expression parser.Expr, sources *[]parser.Expr) bool {
	if _, ok := getModifiers(expression); ok {
		*sources = append(*sources, expression)
		shift := getShift(expression)
		return shift != Shift{} && shift == getShift((*sources)[0])
	}
	if call, ok := expression.(*parser.Call); ok && readsEvaluationTime(call) {
		return false
	}
	for _, operand := range listOperands(expression) {
		if !collectShifted(operand, sources) {
			return false
		}
	}
	return true
}

func readsEvaluationTime(call *parser.Call) bool {
	switch call.Func.Name {
	case "timestamp":
		_, isSelector := UnwrapParentheses(call.Args[0]).(*parser.VectorSelector)
		return !isSelector || getDoublyShiftedTimestamp(call) != nil
	case "predict_linear":
		return true
	}
	_, isUnsafe := promql.AtModifierUnsafeFunctions[call.Func.Name]
	return isUnsafe && len(call.Args) == 0
}

// getDoublyShiftedTimestamp returns the selector of timestamp(x @ t offset d), or nil for any other call. Prometheus selects
// its samples with both modifiers, and then evaluates them at t. No shift of the steps has that effect.
func getDoublyShiftedTimestamp(call *parser.Call) *parser.VectorSelector {
	if call.Func.Name != "timestamp" {
		return nil
	}
	selector, _ := UnwrapParentheses(call.Args[0]).(*parser.VectorSelector)
	if selector == nil || selector.OriginalOffset == 0 || selector.Timestamp == nil && selector.StartOrEnd == 0 {
		return nil
	}
	return selector
}

// String returns the modifiers in PromQL notation.
func (s Shift) String() string {
	selector := parser.VectorSelector{StartOrEnd: s.Anchor, OriginalOffset: -time.Duration(s.Advance) * time.Millisecond}
	if s.HasTime {
		selector.Timestamp = &s.Time
	}
	return strings.TrimSpace(selector.String())
}
