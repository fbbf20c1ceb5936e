package compiler_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/compiler"
)

func TestMatchersCrossJoins(t *testing.T) {
	for text, expected := range map[string]string{
		`x{a="1",b="2"} * on (a) group_left max by (a) (y)`:                          `x{a="1",b="2"}; y{a="1"}`,
		`x{a=~"1|2"} * on (a) group_left (c) topk by (a) (1, max by (a, c) (y > 0))`: `x{a=~"1|2"}; y{a=~"1|2"} > 0`,
		`max by (a) (y{a="1"}) * on (a) group_right rate(x[1m])`:                     `y{a="1"}; rate(x{a="1"}[1m])`,
		`x{a="1"} * on (a) group_left y and on (a) z`:                                `x{a="1"}; y; z{a="1"}`,
		`x{a="1"} unless on (a, b) y{b="2"}`:                                         `x{a="1"}; y{a="1",b="2"}`,
		`x{a="1"} or on (a) y`:                                                       `x{a="1"}; y`,
		`x{a="1"} * on (a) group_left max by (a, c) (y)`:                             `x{a="1"}; y`,
		`x{a="1"} * on (a) group_left topk(1, y)`:                                    `x{a="1"}; y`,
		`x{a="1"} * on (a) group_left topk by (a) (2, y)`:                            `x{a="1"}; y`,
		`label_replace(x{a="1"}, "a", "2", "", "") and on (a) y`:                     `x{a="1"}; y`,
		`x * scalar(z{a="1"}) and on (a) y`:                                          `x; z{a="1"}; y`,
		`x{a="1"} and on (a) y * scalar(z)`:                                          `x{a="1"}; y{a="1"}; z`,
		`x{a="1"} and on (a) absent(y)`:                                              `x{a="1"}; y`,
	} {
		plan, err := compiler.Compile(text, compiler.Options{})
		require.NoError(t, err)
		var actual []string
		for _, summary := range plan.ListSummaries() {
			actual = append(actual, summary.Local)
		}
		require.Equal(t, expected, strings.Join(actual, "; "), text)
	}
}
