package compiler

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
)

// printer writes the normal form of a local expression, so that equivalent
// texts get one fingerprint. It never modifies the tree.
//
//	before: 0.5 * 2 < (rate({"__name__"=~"x", b=~".*", a=~"(z|y)"}[60s]))
//	after:  rate(x{a=~"y|z"}[1m]) > 1
type printer struct {
	strings.Builder
	// omitMatcher, if not nil, selects matchers to leave out.
	omitMatcher func(*labels.Matcher) bool
	// window, if positive, replaces the range of every range selector.
	window time.Duration
}

func formatNormal(expression parser.Expr) string { return (&printer{}).format(expression) }

func (p *printer) format(expression parser.Expr) string {
	p.writeExpression(expression)
	return p.String()
}

func (p *printer) write(parts ...string) {
	for _, part := range parts {
		p.WriteString(part)
	}
}

func (p *printer) writeExpression(expression parser.Expr) {
	if value, ok := foldConstant(expression); ok {
		p.write(strings.TrimPrefix(strconv.FormatFloat(value, 'g', -1, 64), "+"))
		return
	}
	switch node := UnwrapParentheses(expression).(type) {
	case *parser.StringLiteral:
		p.write(quoteString(node.Val))
	case *parser.VectorSelector:
		p.writeSelector(node, 0)
	case *parser.MatrixSelector:
		p.writeSelector(node.VectorSelector.(*parser.VectorSelector), node.Range)
	case *parser.SubqueryExpr:
		p.writeArguments(node.Expr)
		p.write("[", model.Duration(node.Range).String(), ":", model.Duration(time.Duration(NewSubquery(node).Step)*time.Millisecond).String(), "]")
		p.writeOffset(node.OriginalOffset)
	case *parser.UnaryExpr:
		p.write("-")
		p.writeOperand(node.Expr)
	case *parser.BinaryExpr:
		p.writeBinary(node)
	case *parser.AggregateExpr:
		p.write(node.Op.String())
		if node.Without {
			p.writeLabelList(" without", node.Grouping)
		} else {
			p.writeLabelList(" by", node.Grouping)
		}
		p.write(" ")
		p.writeArguments(node.Expr)
	case *parser.Call:
		p.write(node.Func.Name)
		p.writeArguments(node.Args...)
	}
}

func (p *printer) writeArguments(arguments ...parser.Expr) {
	p.write("(")
	for i, argument := range arguments {
		if i > 0 {
			p.write(", ")
		}
		p.writeExpression(argument)
	}
	p.write(")")
}

// writeOperand writes an operand so that no precedence rule can regroup it.
func (p *printer) writeOperand(operand parser.Expr) {
	needsParentheses := false
	switch UnwrapParentheses(operand).(type) {
	case *parser.BinaryExpr, *parser.UnaryExpr:
		needsParentheses = true
	}
	if value, ok := foldConstant(operand); ok {
		needsParentheses = value < 0 || 1/value < 0
	}
	if needsParentheses {
		p.writeArguments(operand)
	} else {
		p.writeExpression(operand)
	}
}

// mirroredOperators gives, for "a op b", the operator of the same "b op a".
var mirroredOperators = map[parser.ItemType]parser.ItemType{
	parser.ADD: parser.ADD, parser.MUL: parser.MUL, parser.EQLC: parser.EQLC, parser.NEQ: parser.NEQ,
	parser.GTR: parser.LSS, parser.LSS: parser.GTR, parser.GTE: parser.LTE, parser.LTE: parser.GTE,
}

func (p *printer) writeBinary(node *parser.BinaryExpr) {
	left, operator, right := node.LHS, node.Op, node.RHS
	if mirrored, ok := mirroredOperators[operator]; ok && isVector(right) && !isVector(left) {
		left, operator, right = right, mirrored, left
	}
	p.writeOperand(left)
	p.write(" ", operator.String())
	if node.ReturnBool {
		p.write(" bool")
	}
	if isJoin(node) {
		p.writeMatching(node.VectorMatching)
	}
	p.write(" ")
	p.writeOperand(right)
}

func (p *printer) writeMatching(matching *parser.VectorMatching) {
	isGrouped := matching.Card == parser.CardManyToOne || matching.Card == parser.CardOneToMany
	if matching.On {
		p.writeLabelList(" on", matching.MatchingLabels)
	} else if isGrouped || len(matching.MatchingLabels) > 0 {
		p.writeLabelList(" ignoring", matching.MatchingLabels)
	}
	switch matching.Card {
	case parser.CardManyToOne:
		p.writeLabelList(" group_left", matching.Include)
	case parser.CardOneToMany:
		p.writeLabelList(" group_right", matching.Include)
	}
}

func (p *printer) writeLabelList(keyword string, names []string) {
	names = sortDistinct(names)
	for i, name := range names {
		names[i] = quoteLabelName(name)
	}
	p.write(keyword, " (", strings.Join(names, ", "), ")")
}

func (p *printer) writeSelector(selector *parser.VectorSelector, window time.Duration) {
	var name string
	var texts []string
	nameMatcherCount := 0
	for _, matcher := range selector.LabelMatchers {
		matcher = normalizeMatcher(matcher)
		if matcher == nil || p.omitMatcher != nil && p.omitMatcher(matcher) {
			continue
		}
		if matcher.Name == model.MetricNameLabel {
			nameMatcherCount++
			if matcher.Type == labels.MatchEqual && isIdentifier(matcher.Value) {
				name = matcher.Value
			}
		}
		texts = append(texts, quoteLabelName(matcher.Name)+matcher.Type.String()+quoteString(matcher.Value))
	}
	if name != "" && nameMatcherCount == 1 {
		p.write(name)
		texts = slices.DeleteFunc(texts, func(text string) bool { return strings.HasPrefix(text, model.MetricNameLabel+"=") })
	}
	// A selector with nothing left is "{}", which does not parse. Printed as "", it would turn hour({a="b"}) into hour().
	if len(texts) > 0 || name == "" {
		p.write("{", strings.Join(sortDistinct(texts), ","), "}")
	}
	if window > 0 {
		if p.window > 0 {
			window = p.window
		}
		p.write("[", model.Duration(window).String(), "]")
	}
	p.writeOffset(selector.OriginalOffset)
}

func (p *printer) writeOffset(offset time.Duration) {
	if offset != 0 {
		p.write(" offset ", model.Duration(offset).String())
	}
}

// normalizeMatcher returns the simplest equivalent of matcher, or nil if it
// accepts every value.
func normalizeMatcher(matcher *labels.Matcher) *labels.Matcher {
	if matcher.Type == labels.MatchEqual || matcher.Type == labels.MatchNotEqual {
		return matcher
	}
	equal, notEqual := labels.MatchEqual, labels.MatchNotEqual
	if matcher.Type == labels.MatchNotRegexp {
		equal, notEqual = notEqual, equal
	}
	values := sortDistinct(matcher.SetMatches())
	switch {
	case matcher.Type == labels.MatchRegexp && (matcher.Value == ".*" || matcher.Value == "(.*)"):
		return nil
	case matcher.Value == ".+" || matcher.Value == "(.+)":
		return labels.MustNewMatcher(notEqual, matcher.Name, "")
	case matcher.Value == "":
		return labels.MustNewMatcher(equal, matcher.Name, "")
	case len(values) == 1:
		return labels.MustNewMatcher(equal, matcher.Name, values[0])
	case len(values) == 0:
		return matcher
	}
	for i, value := range values {
		values[i] = regexp.QuoteMeta(value)
	}
	// A character class is shorter than its expansion, and stays as written.
	if pattern := strings.Join(values, "|"); pattern != matcher.Value && len(pattern) <= len(matcher.Value) {
		if sorted, err := labels.NewMatcher(matcher.Type, matcher.Name, pattern); err == nil {
			return sorted
		}
	}
	return matcher
}

// isIdentifier reports whether name is one token that is not a keyword.
func isIdentifier(name string) bool {
	if !model.LegacyValidation.IsValidMetricName(name) {
		return false
	}
	var item parser.Item
	parser.Lex(name).NextItem(&item)
	return item.Val == name && (item.Typ == parser.IDENTIFIER || item.Typ == parser.METRIC_IDENTIFIER)
}

func quoteLabelName(name string) string {
	if model.LegacyValidation.IsValidLabelName(name) && isIdentifier(name) {
		return name
	}
	return quoteString(name)
}

func quoteString(text string) string { return EscapePrinted(strconv.Quote(text)) }

// EscapePrinted makes a printed expression parse again. strconv.Quote, which Prometheus's printer
// also uses, leaves U+FFFD as it is, and the lexer takes that for invalid UTF-8.
func EscapePrinted(text string) string { return strings.ReplaceAll(text, "\ufffd", `\ufffd`) }

func isVector(expression parser.Expr) bool { return expression.Type() == parser.ValueTypeVector }

// isJoin reports whether both operands are vectors. The parser removes the
// matching of every other binary operator.
func isJoin(node *parser.BinaryExpr) bool { return node.VectorMatching != nil }
