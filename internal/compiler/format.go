package compiler

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/promql/parser"
)

// FormatExpression returns a text that parses to an expression with the same value. Unlike the
// normal form of a summary, it has the layout of Prometheus's printer. That printer is for display:
// it truncates durations, drops signs that decide precedence, and leaves some keywords unquoted.
func FormatExpression(expression parser.Expr) string {
	var f formatter
	f.writeExpression(expression)
	return EscapePrinted(f.String())
}

type formatter struct{ strings.Builder }

func (f *formatter) writeExpression(expression parser.Expr) {
	switch node := expression.(type) {
	case *parser.NumberLiteral:
		f.WriteString(formatDecimal(node.Val))
	case *parser.ParenExpr:
		f.writeArguments("", node.Expr)
	case *parser.UnaryExpr:
		f.WriteString(node.Op.String())
		f.writeOperand(node.Expr)
	case *parser.BinaryExpr:
		f.writeBinary(node)
	case *parser.AggregateExpr:
		f.writeAggregation(node)
	case *parser.Call:
		f.writeArguments(node.Func.Name, node.Args...)
	case *parser.VectorSelector:
		f.writeSelector(node, "")
	case *parser.MatrixSelector:
		f.writeSelector(node.VectorSelector.(*parser.VectorSelector), "["+formatExactDuration(node.RangeExpr, node.Range)+"]")
	case *parser.SubqueryExpr:
		f.writeOperand(node.Expr)
		fmt.Fprintf(f, "[%s:%s]", formatExactDuration(node.RangeExpr, node.Range), formatExactDuration(node.StepExpr, node.Step))
		f.writeModifiers(parser.VectorSelector{Timestamp: node.Timestamp, StartOrEnd: node.StartOrEnd, OriginalOffset: node.OriginalOffset, OriginalOffsetExpr: node.OriginalOffsetExpr})
	default:
		f.WriteString(expression.String())
	}
}

func (f *formatter) writeArguments(prefix string, arguments ...parser.Expr) {
	f.WriteString(prefix + "(")
	for index, argument := range arguments {
		if index > 0 {
			f.WriteString(", ")
		}
		f.writeExpression(argument)
	}
	f.WriteString(")")
}

// writeOperand keeps a following operator from becoming part of the operand's offset.
func (f *formatter) writeOperand(operand parser.Expr) {
	if selector, isSelector := operand.(*parser.VectorSelector); isSelector && selector.OriginalOffsetExpr != nil {
		f.writeArguments("", operand)
	} else {
		f.writeExpression(operand)
	}
}

func (f *formatter) writeBinary(node *parser.BinaryExpr) {
	f.writeOperand(node.LHS)
	f.WriteString(" " + node.Op.String())
	if node.ReturnBool {
		f.WriteString(" bool")
	}
	if matching := node.VectorMatching; matching != nil {
		group := map[parser.VectorMatchCardinality]string{parser.CardManyToOne: "group_left", parser.CardOneToMany: "group_right"}[matching.Card]
		if matching.On {
			f.writeLabelNames("on", matching.MatchingLabels)
		} else if len(matching.MatchingLabels) > 0 || group != "" {
			f.writeLabelNames("ignoring", matching.MatchingLabels)
		}
		if group != "" {
			f.writeLabelNames(group, matching.Include)
		}
	}
	f.WriteString(" ")
	f.writeOperand(node.RHS)
}

func (f *formatter) writeAggregation(node *parser.AggregateExpr) {
	f.WriteString(node.Op.String())
	prefix := " "
	switch {
	case node.Without:
		f.writeLabelNames("without", node.Grouping)
	case len(node.Grouping) > 0:
		f.writeLabelNames("by", node.Grouping)
	default:
		prefix = ""
	}
	if node.Param != nil {
		f.writeArguments(prefix, node.Param, node.Expr)
	} else {
		f.writeArguments(prefix, node.Expr)
	}
}

// reservedLabelNames are the words, in any case, that the grammar does not accept in a list of label names.
var reservedLabelNames = []string{"inf", "nan", "without"}

func (f *formatter) writeLabelNames(keyword string, names []string) {
	quoted := slices.Clone(names)
	for index, name := range names {
		if !model.LegacyValidation.IsValidLabelName(name) || slices.Contains(reservedLabelNames, strings.ToLower(name)) {
			quoted[index] = strconv.Quote(name)
		}
	}
	fmt.Fprintf(f, " %s (%s)", keyword, strings.Join(quoted, ", "))
}

func (f *formatter) writeSelector(selector *parser.VectorSelector, window string) {
	f.WriteString((&parser.VectorSelector{Name: selector.Name, LabelMatchers: selector.LabelMatchers}).String() + window)
	f.writeModifiers(*selector)
}

func (f *formatter) writeModifiers(selector parser.VectorSelector) {
	offset := formatExactDuration(selector.OriginalOffsetExpr, selector.OriginalOffset)
	selector.Name, selector.LabelMatchers, selector.OriginalOffset, selector.OriginalOffsetExpr = "", nil, 0, nil
	if f.WriteString(selector.String()); offset != "" {
		f.WriteString(" offset " + offset)
	}
}

// formatDecimal omits the sign of +Inf, which would bind less tightly than a following ^.
func formatDecimal(value float64) string {
	return strings.TrimPrefix(strconv.FormatFloat(value, 'f', -1, 64), "+")
}

// formatExactDuration formats expression or, if that is nil, literal. A literal 0 gives an empty text.
func formatExactDuration(expression *parser.DurationExpr, literal time.Duration) string {
	switch {
	case expression != nil:
		return formatDurationExpression(expression)
	case literal == 0:
		return ""
	}
	// The parser converts each duration to a float64 of seconds, and rounds that to nanoseconds.
	isExact := func(seconds float64) bool { return time.Duration(math.Round(seconds*1e9)) == literal }
	seconds := literal.Seconds()
	if literal%time.Millisecond == 0 && isExact(seconds) {
		return model.Duration(literal).String()
	}
	candidates := []float64{seconds, math.Nextafter(seconds, 0), math.Nextafter(seconds, 2*seconds)}
	return formatDecimal(candidates[max(slices.IndexFunc(candidates, isExact), 0)])
}

// formatDurationExpression puts each operation in parentheses.
func formatDurationExpression(expression parser.Expr) string {
	node, isOperation := expression.(*parser.DurationExpr)
	switch {
	case !isOperation && expression.(*parser.NumberLiteral).Val < 0:
		return "(" + FormatExpression(expression) + ")"
	case !isOperation:
		return FormatExpression(expression)
	case node.Op == parser.STEP || node.Op == parser.RANGE:
		return node.Op.String() + "()"
	case node.Op == parser.MIN_OF || node.Op == parser.MAX_OF:
		return fmt.Sprintf("%s(%s, %s)", node.Op, formatDurationExpression(node.LHS), formatDurationExpression(node.RHS))
	case node.LHS == nil:
		return fmt.Sprintf("(%s%s)", node.Op, formatDurationExpression(node.RHS))
	}
	return fmt.Sprintf("(%s %s %s)", formatDurationExpression(node.LHS), node.Op, formatDurationExpression(node.RHS))
}
