package recording

import (
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/rules/rulestest"
	"panedb/internal/topology"
)

func TestCoordinatorLearnsTheOldestInputOfRecordingRules(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: 'sum_over_time(load[1d])'}, {alert: A, expr: 'sum_over_time(load[2d]) < 0'}]}]`))
	node.WriteSteps(0, 0)
	require.InDelta(t, 86_400_000, (*node.inputAges.getValue())[node.Config.Tenant.String()], float64(topology.LookbackDelta))
}
