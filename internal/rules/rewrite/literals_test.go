package rewrite

import (
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/compiler"
)

func formatConverted(t *testing.T, text string) string {
	tree := parseExpression(t, text)
	ConvertDurationLiterals(tree)
	return tree.String()
}

func TestDurationLiteralsPrintExactly(t *testing.T) {
	for text, expected := range map[string]string{
		`x > 4100ms`: `x > 4.1`,
		`quantile(1001ms, clamp_min(x, -8200ms))`:       `quantile(1.001, clamp_min(x, -8.2))`,
		`x[4100ms * 10] offset (2010ms)`:                `x[4.1 * 10] offset (2.01)`,
		`x[4100ms * 10:8200ms / 2] offset (2 * 2010ms)`: `x[4.1 * 10:8.2 / 2] offset (2 * 2.01)`,
		`x offset -max_of(step(), 4100ms)`:              `x offset -max_of(step(), 4.1)`,
		`x[4100ms] offset 5m`:                           `x[4s100ms] offset 5m`,
	} {
		require.Equal(t, expected, formatConverted(t, text))
	}
}

// An expected failure: it asserts the wrong output of a known issue.
func TestPrinterChangesRareExpressions(t *testing.T) {
	for text, printed := range map[string]string{
		`x[1.0005]`:          `x[1s]`,
		`x offset 200d3ms`:   `x offset 200d2ms`,
		`x offset +(1m) * 2`: `x offset (60) * 2`, // The factor becomes part of the offset.
		`x offset --1m * 2`:  `x offset 60 * 2`,   // The factor leaves the offset.
	} {
		require.Equal(t, printed, formatConverted(t, text))
	}
	for _, name := range []string{"inf", "nan", "without"} {
		_, err := compiler.Parser().ParseExpr(formatConverted(t, `sum by ("`+name+`") (x)`))
		require.ErrorContains(t, err, "in grouping opts")
	}
}
