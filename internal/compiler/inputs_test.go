package compiler

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInputsHaveTheirKeysAndAges(t *testing.T) {
	// Each input is printed with its keys among a, b and le, and its ages in seconds: MinAge, WindowAge and MaxAge.
	for query, expected := range map[string]string{
		`x > 1`:                                     "x [a b le] 0 0 300",
		`sum by (a) (rate(x[1m] offset 10s))`:       "x [a] 10 70 70",
		`topk without (a) (scalar(y), x)`:           "x [b le] 0 0 300, y [] 0 0 300",
		`x / ignoring (a) y offset -1m`:             "x [b le] 0 0 300, y [b le] -60 -60 240",
		`x * on (a) group_left (b) y`:               "x [a le] 0 0 300, y [a] 0 0 300",
		`x * on (a) group_right (b) y`:              "x [a] 0 0 300, y [a le] 0 0 300",
		`x unless on (a) y`:                         "x [a b le] 0 0 300, y [a] 0 0 300",
		`x or on (a) y`:                             "x [a] 0 0 300, y [a b le] 0 0 300",
		`absent(x{a="1"})`:                          "x [] 0 0 300",
		`count_values by (a, b) ("b", x)`:           "x [a] 0 0 300",
		`label_join(x, "a", "", "b")`:               "x [b le] 0 0 300",
		`histogram_quantile(0.9, x)`:                "x [a b] 0 0 300",
		`quantile_over_time_by(0.9, x[1m], "b")`:    "x [b] 0 60 60",
		`max_over_time(rate(x[1m])[1h:] offset 5s)`: "x [a b le] 5 3665 3665",
		`max_over_time((x @ 7)[1h:])`:               "x [a b le] 0 0 300 at 7000",
		`max_over_time((x @ end())[1m:] offset 1m)`: "x [a b le] 0 120 420",
	} {
		tree, err := parseExpression(query)
		require.NoError(t, err)
		var texts []string
		for _, input := range ListInputs(tree, Input{}) {
			keys := input.Keys.Intersect(LabelNames{Names: []string{"__name__", "a", "b", "le"}, IsFinite: true})
			text := fmt.Sprint(FindMetricName(input.Matchers), " ", keys.Names, input.MinAge/1000, input.WindowAge/1000, input.MaxAge/1000)
			if input.HasTime {
				text += fmt.Sprint(" at ", input.Time)
			}
			texts = append(texts, text)
		}
		require.Equal(t, expected, strings.Join(texts, ", "), query)
	}
}
