package compiler

import (
	"errors"
	"fmt"
	"maps"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/strutil"

	"panedb/internal/budget"
	"panedb/internal/literalset"
)

// PooledQuantileFunction is panedb's one extension to PromQL.
const PooledQuantileFunction = "quantile_over_time_by"

var promQLParser = newParser()

func newParser() parser.Parser {
	functions := maps.Clone(parser.Functions)
	functions[PooledQuantileFunction] = &parser.Function{
		Name:       PooledQuantileFunction,
		ArgTypes:   []parser.ValueType{parser.ValueTypeScalar, parser.ValueTypeMatrix, parser.ValueTypeString},
		Variadic:   -1,
		ReturnType: parser.ValueTypeVector,
	}
	return parser.NewParser(parser.Options{Functions: functions, EnableExperimentalFunctions: true})
}

// Parser returns the parser of panedb's dialect: PromQL and
// PooledQuantileFunction. Compile decides about the experimental functions.
func Parser() parser.Parser { return sharingParser{promQLParser} }

// sharingParser compiles each long pattern once, and a long list of literals as a set.
type sharingParser struct{ parser.Parser }

func (sharingParser) ParseExpr(text string) (parser.Expr, error) { return parseExpression(text) }

func (p sharingParser) ParseMetricSelector(text string) ([]*labels.Matcher, error) {
	substituted, compiled := replaceLongPatterns(text)
	matchers, err := p.Parser.ParseMetricSelector(substituted)
	if err != nil {
		return nil, explainSyntaxError(err, text, p.Parser.ParseMetricSelector)
	}
	sharePatterns(matchers, compiled)
	return matchers, nil
}

func (p sharingParser) ParseMetricSelectors(texts []string) (selectors [][]*labels.Matcher, _ error) {
	for _, text := range texts {
		matchers, err := p.ParseMetricSelector(text)
		if err != nil {
			return nil, err
		}
		selectors = append(selectors, matchers)
	}
	return selectors, nil
}

// explainSyntaxError makes an error of the result of replaceLongPatterns refer to text. It parses
// text itself only if that compiles no long list.
func explainSyntaxError[T any](err error, text string, parse func(string) (T, error)) error {
	if MeasureText(text).SetBytes == 0 {
		if _, originalErr := parse(text); originalErr != nil {
			return originalErr
		}
	}
	list, _ := errors.AsType[parser.ParseErrors](err)
	for i := range list {
		list[i].Query = text
	}
	return err
}

// regexMatchers holds recent matchers, by their pattern. One that was compiled takes about
// 10 KB, and occurs in the trees of many summaries and their candidates.
var regexMatchers = budget.NewCache[string, *labels.Matcher](nil, "regex-matchers", 16<<20)

// placeholderLength is the length from which a pattern is not left to the parser, which would compile it again.
const placeholderLength = 16

// parseExpression returns a tree that shares its regular expressions with earlier ones.
func parseExpression(text string) (parser.Expr, error) {
	substituted, compiled := replaceLongPatterns(text)
	root, err := promQLParser.ParseExpr(substituted)
	if err != nil {
		return nil, explainSyntaxError(err, text, promQLParser.ParseExpr)
	}
	for _, selector := range listSelectors(root) {
		sharePatterns(selector.LabelMatchers, compiled)
	}
	cloneStrings(root)
	return root, nil
}

// cloneStrings replaces the parser's substrings, each of which would keep the whole text in a cache that counts only its length.
func cloneStrings(node parser.Node) {
	cloneAll := func(names []string) {
		for index, name := range names {
			names[index] = strings.Clone(name)
		}
	}
	switch node := node.(type) {
	case *parser.VectorSelector:
		node.Name = strings.Clone(node.Name)
		for _, matcher := range node.LabelMatchers {
			if matcher.Name = strings.Clone(matcher.Name); matcher.Type == labels.MatchEqual || matcher.Type == labels.MatchNotEqual {
				matcher.Value = strings.Clone(matcher.Value)
			}
		}
	case *parser.StringLiteral:
		node.Val = strings.Clone(node.Val)
	case *parser.AggregateExpr:
		cloneAll(node.Grouping)
	case *parser.BinaryExpr:
		if node.VectorMatching != nil {
			cloneAll(node.VectorMatching.MatchingLabels)
			cloneAll(node.VectorMatching.Include)
		}
	}
	for child := range parser.ChildrenIter(node) {
		cloneStrings(child)
	}
}

// sharePatterns replaces the patterns of matchers by cached ones, and placeholders by the elements of compiled.
func sharePatterns(matchers, compiled []*labels.Matcher) {
	for _, matcher := range matchers {
		if matcher.Type == labels.MatchEqual || matcher.Type == labels.MatchNotEqual {
			continue
		}
		shared, found := regexMatchers.Get(matcher.Value)
		if len(compiled) > 0 && len(matcher.Value) == placeholderLength {
			index, _ := strconv.Atoi(matcher.Value[1:])
			shared = compiled[index]
		} else if !found {
			shared = cacheMatcher(labels.MustNewMatcher(labels.MatchRegexp, "", strings.Clone(matcher.Value))) // The parser has compiled it.
		}
		matchType, name := matcher.Type, matcher.Name
		*matcher = *shared
		matcher.Type, matcher.Name = matchType, name
	}
}

func cacheMatcher(matcher *labels.Matcher) *labels.Matcher {
	regexMatchers.Put(matcher.Value, matcher, EstimatePatternBytes(matcher.Value))
	return matcher
}

// replaceLongPatterns replaces every pattern of at least placeholderLength by its index in compiled, except
// invalid ones. A placeholder keeps all positions, and matches the empty value if its pattern does.
func replaceLongPatterns(text string) (_ string, compiled []*labels.Matcher) {
	if !strings.Contains(text, "~") {
		return text, nil
	}
	substituted, lexer := []byte(text), parser.Lex(text)
	var item, previous parser.Item
	for lexer.NextItem(&item); item.Typ != parser.EOF && item.Typ != parser.ERROR; lexer.NextItem(&item) {
		if item.Typ == parser.COMMENT {
			continue
		}
		var pattern string
		if item.Typ == parser.STRING && (previous.Typ == parser.EQL_REGEX || previous.Typ == parser.NEQ_REGEX) {
			pattern, _ = strutil.Unquote(item.Val) // The parser reports an invalid string.
		}
		previous = item
		if len(pattern) < placeholderLength {
			continue
		}
		matcher, found := regexMatchers.Get(pattern)
		if !found {
			created, err := literalset.NewMatcher(labels.MatchRegexp, "", strings.Clone(pattern))
			if err != nil {
				continue // The parser reports it.
			}
			matcher = cacheMatcher(created)
		}
		placeholder := fmt.Sprintf("%0*d", placeholderLength, len(compiled))
		if matcher.Matches("") == (matcher.Type == labels.MatchRegexp) {
			placeholder = "|" + placeholder[1:]
		}
		copy(substituted[item.Pos:], `"`+placeholder+`"`+strings.Repeat(" ", len(item.Val)-placeholderLength-2))
		compiled = append(compiled, matcher)
	}
	return string(substituted), compiled
}

// durationResolver replaces duration expressions, such as [2 * step()], by
// their values.
type durationResolver struct {
	step, queryRange time.Duration
	dependsOnSteps   bool
	err              error
}

func (r *durationResolver) resolveTree(root parser.Expr) error {
	parser.Inspect(root, func(node parser.Node, _ []parser.Node) error {
		switch node := node.(type) {
		case *parser.VectorSelector:
			r.resolve(&node.OriginalOffsetExpr, &node.OriginalOffset, true)
		case *parser.MatrixSelector:
			r.resolve(&node.RangeExpr, &node.Range, false)
		case *parser.SubqueryExpr:
			r.resolve(&node.OriginalOffsetExpr, &node.OriginalOffset, true)
			r.resolve(&node.RangeExpr, &node.Range, false)
			r.resolve(&node.StepExpr, &node.Step, false)
		}
		return r.err
	})
	return r.err
}

// resolve has Prometheus evaluate one expression, inside a placeholder node.
func (r *durationResolver) resolve(expression **parser.DurationExpr, result *time.Duration, isOffset bool) {
	if *expression == nil || r.err != nil {
		return
	}
	text := (*expression).String()
	r.dependsOnSteps = r.dependsOnSteps || strings.Contains(text, "step()") || strings.Contains(text, "range()")
	placeholder := &parser.SubqueryExpr{Expr: &parser.VectorSelector{}}
	value := &placeholder.Range
	if isOffset {
		placeholder.OriginalOffsetExpr, value = *expression, &placeholder.OriginalOffset
	} else {
		placeholder.RangeExpr = *expression
	}
	start := time.Unix(0, 0)
	_, r.err = promql.PreprocessExpr(placeholder, start, start.Add(r.queryRange), r.step)
	*expression, *result = nil, *value
}

// ResolveInstantOffset returns the offset of a selector or subquery in an instant query: the
// value of expression, or literal if expression is nil. An invalid expression gives 0.
func ResolveInstantOffset(expression *parser.DurationExpr, literal time.Duration) time.Duration {
	var resolver durationResolver
	if resolver.resolve(&expression, &literal, true); resolver.err != nil {
		return 0
	}
	return literal
}

// markHistogramStatistics sets SkipHistogramBuckets where Prometheus would, such
// as under histogram_count. It changes results: histograms without buckets can
// be added whatever their schemas. Prometheus marks a second tree, because it
// also rewrites that tree for one time range.
func markHistogramStatistics(root parser.Expr, text string) {
	marked, err := parseExpression(text)
	if err != nil {
		return
	}
	markedSelectors := listSelectors(marked)
	// The marks are set before anything can fail.
	_, _ = promql.PreprocessExpr(marked, time.Time{}, time.Time{}, 0)
	for i, selector := range listSelectors(root) {
		selector.SkipHistogramBuckets = markedSelectors[i].SkipHistogramBuckets
	}
}

// UnwrapParentheses returns the first node under expression that is not a
// parenthesis.
func UnwrapParentheses(expression parser.Expr) parser.Expr {
	for {
		parentheses, ok := expression.(*parser.ParenExpr)
		if !ok {
			return expression
		}
		expression = parentheses.Expr
	}
}

// listOperands returns the children of an operator, with an aggregation's
// parameter after its vector. Selectors, literals and subqueries have none.
func listOperands(expression parser.Expr) []parser.Expr {
	switch node := expression.(type) {
	case *parser.ParenExpr:
		return []parser.Expr{node.Expr}
	case *parser.UnaryExpr:
		return []parser.Expr{node.Expr}
	case *parser.BinaryExpr:
		return []parser.Expr{node.LHS, node.RHS}
	case *parser.Call:
		return node.Args
	case *parser.AggregateExpr:
		if node.Param != nil {
			return []parser.Expr{node.Expr, node.Param}
		}
		return []parser.Expr{node.Expr}
	}
	return nil
}

// foldConstant returns the value of a number, or of + - * / over numbers.
func foldConstant(expression parser.Expr) (float64, bool) {
	switch node := UnwrapParentheses(expression).(type) {
	case *parser.NumberLiteral:
		return node.Val, true
	case *parser.UnaryExpr:
		value, ok := foldConstant(node.Expr)
		if node.Op == parser.SUB {
			value = -value
		}
		return value, ok
	case *parser.BinaryExpr:
		right, ok := foldConstant(node.RHS)
		if !ok {
			return 0, false
		}
		left, ok := foldConstant(node.LHS)
		switch node.Op {
		case parser.ADD:
			return left + right, ok
		case parser.SUB:
			return left - right, ok
		case parser.MUL:
			return left * right, ok
		case parser.DIV:
			return left / right, ok
		}
	}
	return 0, false
}

// getString returns the value of an argument of type string.
func getString(argument parser.Expr) string {
	return UnwrapParentheses(argument).(*parser.StringLiteral).Val
}

// getCall returns expression as a call of one of the named functions, or nil.
func getCall(expression parser.Expr, names ...string) *parser.Call {
	if call, ok := UnwrapParentheses(expression).(*parser.Call); ok {
		for _, name := range names {
			if call.Func.Name == name {
				return call
			}
		}
	}
	return nil
}
