package alerting

import (
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/rules/recording"
	"panedb/internal/rules/rulestest"
)

// The cluster finds a backup in its target, and gets its first sample two minutes later.
func TestIdleReplacementClusterEvaluatesNoAlertBeforeItsFirstWatermark(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, `groups: [{name: g, rules: [{alert: Absent, expr: absent(load)}, {alert: Always, expr: vector(1)}]}]`))
	require.NoError(t, node.AwaitBackup(t.Context(), recording.AwaitedBackup{}))
	require.NoError(t, node.SkipLostAlertSteps(t.Context()))
	node.WriteSteps(8, 24)
	require.Equal(t, map[string]float64{`{alertname="Always", alertstate="firing"}`: 17}, node.QueryInstant("count_over_time(ALERTS[1h])"))
}
