package recording

import (
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/query"
	"panedb/internal/rules/rulestest"
)

// Both alerts fire at steps 1 and 2. The expected values are those of steps 0 to 4.
func TestRecordingRuleMissesLaterAlertsWhereNoOffsetCan(t *testing.T) {
	for _, test := range []struct {
		laterName, expression string
		expected              []float64
	}{
		{"Later", `sum(count_over_time(ALERTS[1h]))`, []float64{0, 1, 3, 4, 4}},
		{"Later", `count_over_time(ALERTS{alertname="Later"}[1h:15s])`, []float64{0, 0, 2, 3, 2}},
		{"Later", `count(timestamp(ALERTS))`, []float64{0, 1, 2, 1, 0}},
		{"Later", `count(delta(ALERTS[1h]))`, []float64{0, 0, 1, 2, 2}},
		{"Later", `count({__name__=~"ALERTS|other"})`, []float64{0, 1, 2, 1, 0}},
		{"Earlier", `count(ALERTS)`, []float64{0, 1, 2, 1, 0}},
	} {
		t.Run(test.expression, func(t *testing.T) {
			t.Parallel()
			node := startNode(rulestest.NewFixture(t, `groups: [{name: a, rules: [{alert: Earlier, expr: load > 5, labels: {severity: page}},
  {record: r, expr: '`+test.expression+`'}, {alert: `+test.laterName+`, expr: load > 5, labels: {severity: ticket}}]}]`))
			requirePoints := func() {
				result, err := node.Queries.Range(t.Context(), query.Request{Query: "sum(r) or vector(0)", Start: startTime, End: startTime + 4*pane, Step: pane})
				require.NoError(t, err)
				require.Equal(t, test.expected, result.Matrix.Values)
			}
			node.RunLoads(0, 1, 9, 9, 1, 1)
			requirePoints()
			node.WriteSteps(5, 75)
			require.GreaterOrEqual(t, node.getStoredTime("r"), startTime+4*pane)
			requirePoints()
		})
	}
}
