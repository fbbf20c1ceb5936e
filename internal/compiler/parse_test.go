package compiler

import (
	"fmt"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"
)

func FuzzSharedPatternsChangeNoParse(f *testing.F) {
	for _, text := range []string{
		`x{a=~"LONG", b!~"LONG", c=~"1", d!~"1"} + y{a=~'LONG|b'}`, `{a=~"LONG"}`, `{a!~"LONG"}`, `{a=~"LONG|"}`, `{a!~"LONG|"}`,
		`x{a=~"0000000000000007", b=~"LONG"}`, `x{a=~"LONG", b=~"LONG("}`, `x{a=~"LONG"} +`, `x{__name__=~"LONG"}`,
		"rate(x{a=~ # comment\n `LONG\nb`, b=~\"LONG\"}[5m])", `max_over_time(x{"a.b"=~"\x41LONG"}[1h:])`,
	} {
		f.Add(strings.ReplaceAll(text, "LONG", "10[.]0[.]0[.]1:9100|a"))
	}
	f.Fuzz(func(t *testing.T, text string) {
		if size := MeasureText(text); size.Depth > 100 || size.PatternSize > MaxPatternSize {
			return
		}
		expected, expectedErr := promQLParser.ParseExpr(text)
		actual, err := parseExpression(text)
		require.Equal(t, fmt.Sprint(expectedErr), fmt.Sprint(err))
		if err == nil {
			require.Equal(t, describeSelectors(expected), describeSelectors(actual))
		}
	})
}

func describeSelectors(root parser.Expr) (lines []string) {
	for _, selector := range listSelectors(root) {
		for _, matcher := range selector.LabelMatchers {
			lines = append(lines, fmt.Sprint(selector.PosRange, matcher, matcher.Matches(""), matcher.Matches("a"), matcher.Matches("1")))
		}
	}
	return append(lines, root.String())
}
