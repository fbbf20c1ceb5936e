package compiler_test

import (
	"cmp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/compiler"
)

func TestRowsKeepOnlyUsedLabels(t *testing.T) {
	for text, expected := range map[string]string{
		`quantile by (a) (0.9, x{b="1",c!=""})`:                  `metadata,a,b`,
		`sum by (a) (8 * rate(x[5m]) * on (b) group_left (c) y)`: `metadata,a,b,c; all`,
		`max(y / on (b) group_right abs(x))`:                     `all; metadata,b`,
		`count(x unless on (b) y)`:                               `metadata,b; metadata,b`,
		`topk(3, avg by (a) (max_over_time(x[5m:1m])))`:          `metadata,a`,
		`x * on (b) group_left y`:                                `all; all`,
		`sum without (a) (x * on (b) group_left y)`:              `all; all`,
		`sum(x * ignoring (instance) group_left y)`:              `all; all`,
		`sum(x or on (b) y)`:                                     `all; all`,
		`sum(topk(3, x * on (b) group_left y))`:                  `all; all`,
		`sum(x * on (b) group_left sum by (b) (rate(y[5m])))`:    `all; b`,
		`stddev(x)`:                       `all`,
		`sum(histogram_quantile(0.9, x))`: `all`,
		`sum(label_replace(x, "instance", "$1", "instance", "(.)"))`: `all`,
		`quantile by (__rest__) (0.9, x)`:                            `all`,
	} {
		plan, err := compiler.Compile(text, compiler.Options{})
		require.NoError(t, err)
		var actual []string
		for _, summary := range plan.ListSummaries() {
			actual = append(actual, cmp.Or(strings.Replace(strings.Join(summary.Grouping, ","), "__name__,__type__,__unit__", "metadata", 1), "all"))
		}
		require.Equal(t, expected, strings.Join(actual, "; "), text)
	}
}
