package restrict

import (
	"cmp"
	"errors"
	"regexp"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/promql/parser/posrange"

	"panedb/internal/compiler"
)

// ErrNotExpressible reports a query whose restriction to several selectors has no equivalent in PromQL.
var ErrNotExpressible = errors.New("no query text has the result of the restricted query")

// ErrRoundsTwice accompanies a query that is equivalent except that a sum adds rounded results of sum_over_time.
var ErrRoundsTwice = errors.New("the restricted query rounds a sum twice")

// ApplyToQuery returns a query in which every selector of text selects only what f admits. See the errors above.
// Check untrusted text with compiler.MeasureText first.
//
//	before:                    sum(rate(x[5m]))
//	after {a="1"}:             sum(rate(x{a="1"}[5m]))
//	after {a="1"} or {b="2"}:  sum((rate(x{a="1"}[5m]) or rate(x{b="2"}[5m])))
//
// The rest of text is copied, because Prometheus's printer changes some expressions.
func (f Filter) ApplyToQuery(text string, maxBytes int) (string, error) {
	root, err := compiler.Parser().ParseExpr(text)
	if err != nil {
		return "", compiler.ErrInvalidQuery.Errorf("%w", err)
	}
	w := queryWriter{filter: f, source: text, maxBytes: maxBytes}
	if len(f) > 1 {
		w.groupListStarts = findGroupListStarts(text)
	}
	if len(f) > 0 {
		w.writeNode(root)
	}
	w.copySource(posrange.Pos(len(text)))
	if w.err == nil && w.roundsTwice {
		w.err = ErrRoundsTwice
	}
	return w.output.String(), w.err
}

// queryWriter copies source to output, and replaces its selectors.
type queryWriter struct {
	filter   Filter
	source   string
	maxBytes int
	// groupListStarts has the positions of source at which a parenthesis would open the labels of group_left or group_right.
	groupListStarts map[posrange.Pos]bool
	// position is the first byte of source that has not been copied or replaced.
	position    posrange.Pos
	output      strings.Builder
	err         error
	roundsTwice bool
}

func findGroupListStarts(text string) map[posrange.Pos]bool {
	starts, lexer, followsModifier := map[posrange.Pos]bool{}, parser.Lex(text), false
	var item parser.Item
	for lexer.NextItem(&item); item.Typ != parser.EOF && item.Typ != parser.ERROR; lexer.NextItem(&item) {
		if item.Typ == parser.COMMENT {
			continue
		} else if followsModifier {
			starts[item.Pos] = true
		}
		followsModifier = item.Typ == parser.GROUP_LEFT || item.Typ == parser.GROUP_RIGHT
	}
	return starts
}

func (w *queryWriter) copySource(end posrange.Pos) {
	w.output.WriteString(w.source[w.position:end])
	w.position = end
	if w.output.Len() > w.maxBytes && w.err == nil {
		w.err = compiler.ErrQueryTooComplex.Errorf("with extra_label and extra_filters[], the query text has over %d bytes; send fewer or raise --query-max-text-bytes", w.maxBytes)
	}
}

// writeNode replaces the selectors under node. A node that reads samples is repeated for each selector of the filter.
func (w *queryWriter) writeNode(node parser.Node) {
	selector := findReadSelector(node)
	if selector == nil {
		w.roundsTwice = w.roundsTwice || len(w.filter) > 1 && sumsWindowSums(node)
		for _, child := range listChildren(node) {
			w.writeNode(child)
		}
		return
	}
	if len(w.filter) == 1 {
		w.writeRead(node, selector, w.filter[0])
		return
	}
	w.err = cmp.Or(w.err, w.checkUnion(node, selector))
	span, separator := node.PositionRange(), "("
	if node == selector {
		span.End = w.findSelectorEnd(selector)
	}
	if w.groupListStarts[span.Start] {
		separator = "() ("
	}
	w.copySource(span.Start)
	for _, added := range w.filter {
		if w.err != nil {
			return
		}
		w.output.WriteString(separator)
		w.position = span.Start
		w.writeRead(node, selector, added)
		w.copySource(span.End)
		if separator = " or "; testsAbsence(node) {
			separator = " and "
		}
	}
	w.output.WriteString(")")
}

// findSelectorEnd returns the end of the last modifier of selector. The parser's position can be before or after
// that, so this is the first end of a token that no modifier follows, and at which the modifiers parse as those of selector.
func (w *queryWriter) findSelectorEnd(selector *parser.VectorSelector) posrange.Pos {
	start := selector.PosRange.Start + posrange.Pos(len(selector.Name))
	start += measureBraces(w.source[start:])
	expected := *selector
	expected.Name, expected.LabelMatchers = "x", []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, "x")}
	expectedText, lexer := compiler.FormatExpression(&expected), parser.Lex(w.source[start:])
	for end, depth := start, 0; ; {
		var item parser.Item
		if lexer.NextItem(&item); item.Typ == parser.COMMENT {
			continue
		}
		if depth == 0 && !slices.Contains([]parser.ItemType{parser.OFFSET, parser.AT, parser.SMOOTHED, parser.ANCHORED}, item.Typ) {
			if parsed, err := compiler.Parser().ParseExpr("x " + w.source[start:end]); err == nil && compiler.FormatExpression(parsed) == expectedText {
				return end
			}
		}
		switch item.Typ {
		case parser.LEFT_PAREN:
			depth++
		case parser.RIGHT_PAREN:
			depth--
		case parser.EOF, parser.ERROR:
			w.err = cmp.Or(w.err, ErrNotExpressible)
			return start
		}
		end = start + item.Pos + posrange.Pos(len(item.Val))
	}
}

// checkUnion fails for a read whose result "or" cannot assemble from those of the filter's selectors.
func (w *queryWriter) checkUnion(read parser.Node, selector *parser.VectorSelector) error {
	_, isRangeVector := read.(*parser.MatrixSelector)
	// "or" takes series that differ only in their name for one.
	mixesNames := compiler.FindMetricName(selector.LabelMatchers) == "" && slices.ContainsFunc(w.filter, hasNameMatcher)
	if isRangeVector || mixesNames || isCallOf(read, compiler.PooledQuantileFunction) {
		return ErrNotExpressible
	}
	return nil
}

// sumsWindowSums reports a sum directly over sum_over_time of a selector. It rounds once, and twice with "or" between them.
func sumsWindowSums(node parser.Node) bool {
	aggregation, isAggregation := node.(*parser.AggregateExpr)
	if !isAggregation || aggregation.Op != parser.SUM {
		return false
	}
	operand := compiler.UnwrapParentheses(aggregation.Expr)
	return isCallOf(operand, "sum_over_time") && findReadSelector(operand) != nil
}

// writeRead adds matchers to selector, which read reads.
func (w *queryWriter) writeRead(read parser.Node, selector *parser.VectorSelector, added []*labels.Matcher) {
	if testsAbsence(read) {
		added = replaceEqualities(added)
	}
	call, isCall := read.(*parser.Call)
	if !isCall {
		w.writeSelector(selector, added)
		return
	}
	for _, argument := range call.Args {
		if argument.Type() == parser.ValueTypeScalar {
			w.writeNode(argument)
		} else if argument.Type() != parser.ValueTypeString {
			w.writeSelector(selector, added)
		}
	}
}

// writeSelector replaces the name and the braces of selector. The added matchers come first, so
// that absent() still takes its labels from the others.
func (w *queryWriter) writeSelector(selector *parser.VectorSelector, added []*labels.Matcher) {
	if w.copySource(selector.PosRange.Start); w.err != nil {
		return
	}
	matchers := slices.Concat(added, selector.LabelMatchers)
	if selector.Name != "" && !hasNameMatcher(added) {
		w.output.WriteString(selector.Name)
		matchers = slices.DeleteFunc(matchers, isNameMatcher)
	}
	w.output.WriteString(formatMatchers(matchers))
	w.position += posrange.Pos(len(selector.Name))
	w.position += measureBraces(w.source[w.position:])
}

// measureBraces returns the end of the braces that text begins with, or 0.
func measureBraces(text string) posrange.Pos {
	lexer, isOpen := parser.Lex(text), false
	for {
		var item parser.Item
		switch lexer.NextItem(&item); {
		case item.Typ == parser.LEFT_BRACE:
			isOpen = true
		case item.Typ == parser.RIGHT_BRACE:
			return item.Pos + 1
		case !isOpen && item.Typ != parser.COMMENT:
			return 0
		}
	}
}

// replaceEqualities returns equivalent matchers from which absent() takes no label.
func replaceEqualities(matchers []*labels.Matcher) []*labels.Matcher {
	matchers = slices.Clone(matchers)
	for i, matcher := range matchers {
		if matcher.Type == labels.MatchEqual {
			matchers[i] = &labels.Matcher{Type: labels.MatchRegexp, Name: matcher.Name, Value: regexp.QuoteMeta(matcher.Value)}
		}
	}
	return matchers
}

// findReadSelector returns the selector that node is, or that it needs as its direct operand. Otherwise it returns nil.
func findReadSelector(node parser.Node) *parser.VectorSelector {
	switch node := node.(type) {
	case *parser.VectorSelector:
		return node
	case *parser.MatrixSelector:
		return node.VectorSelector.(*parser.VectorSelector)
	case *parser.Call:
		for _, argument := range node.Args {
			switch operand := compiler.UnwrapParentheses(argument).(type) {
			case *parser.MatrixSelector:
				return findReadSelector(operand)
			case *parser.VectorSelector:
				if isCallOf(node, "timestamp", "absent") {
					return operand
				}
			}
		}
	}
	return nil
}

// listChildren returns the children of node in the order of the text.
func listChildren(node parser.Node) []parser.Node {
	if aggregation, isAggregation := node.(*parser.AggregateExpr); isAggregation && aggregation.Param != nil {
		return []parser.Node{aggregation.Param, aggregation.Expr}
	}
	return slices.Collect(parser.ChildrenIter(node))
}

func isCallOf(node parser.Node, names ...string) bool {
	call, isCall := node.(*parser.Call)
	return isCall && slices.Contains(names, call.Func.Name)
}

func testsAbsence(node parser.Node) bool { return isCallOf(node, "absent", "absent_over_time") }

func isNameMatcher(matcher *labels.Matcher) bool { return matcher.Name == model.MetricNameLabel }

func hasNameMatcher(matchers []*labels.Matcher) bool {
	return slices.ContainsFunc(matchers, isNameMatcher)
}
