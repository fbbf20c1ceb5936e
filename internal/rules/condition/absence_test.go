package condition

import (
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/compiler"
	"panedb/internal/rules/ruleset"
)

func TestAbsenceOfAlertsAddsRowsOnlyThroughSomeOperators(t *testing.T) {
	for expression, expected := range map[string]bool{
		`ALERTS`:                                  false,
		`load and on (instance) ALERTS`:           false,
		`ALERTS unless load`:                      false,
		`ALERTS == 1`:                             false,
		`count(ALERTS) > 3`:                       false,
		`3 <= (count(ALERTS) or vector(0))`:       false,
		`100 * sum(ALERTS) / count(up) > 10`:      false,
		`count_over_time(ALERTS[1h]) > 10`:        false,
		`time() - ALERTS_FOR_STATE > 3600`:        false,
		`load unless on (instance) ALERTS`:        true,
		`absent(ALERTS)`:                          true,
		`absent_over_time(ALERTS[1m])`:            true,
		`count(ALERTS) < 3`:                       true,
		`count(ALERTS) == 1`:                      true,
		`count(up) - count(ALERTS) > 3`:           true,
		`(ALERTS or vector(0)) == 0`:              true,
		`load > scalar(count(ALERTS))`:            true,
		`load and on () (count(ALERTS) <= 2)`:     true,
		`(count(ALERTS) > bool 2) == 0`:           true,
		`topk(1, count by (alertname) (ALERTS))`:  true,
		`min_over_time(count(ALERTS)[5m:1m]) < 2`: true,
	} {
		tree, err := compiler.Parser().ParseExpr(expression)
		require.NoError(t, err)
		var actual []bool
		for _, input := range compiler.ListInputs(tree, compiler.Input{}) {
			if ruleset.CanSelectAlerts(input.Matchers) {
				actual = append(actual, canAbsenceAddRows(input))
			}
		}
		require.Equal(t, []bool{expected}, actual, expression)
	}
}
