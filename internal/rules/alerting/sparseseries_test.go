package alerting

import (
	"maps"
	"slices"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
)

// countHeldSparseSteps returns the number of steps that a rule over 7-minute-old samples
// of hostCount hosts has not run while one host is 4 steps behind.
func countHeldSparseSteps(t *testing.T, hostCount int) int64 {
	fleet := newSimulatedFleet(t, "\n  - {alert: NoBackup, expr: 'absent_over_time(backup_done[10m])'}", hostCount)
	for host := range hostCount {
		fleet.Cluster.Append(labels.FromStrings("__name__", "backup_done", "instance", strconv.Itoa(host), "job", "node"), startTime, 1)
	}
	fleet.RunPromptly(0, 28)
	for step := int64(29); step <= 32; step++ {
		fleet.RunStep(step, func(host int) int64 { return 28 + 4*int64(host) })
	}
	states := slices.Collect(maps.Values(*fleet.node.alertRules.Load()))
	require.Len(t, states, 1)
	return 32 - (states[0].evaluatedAt-startTime)/pane
}

func TestMinorityOfASparseSelectorHoldsNoStep(t *testing.T) {
	require.Zero(t, countHeldSparseSteps(t, 20))
}

// An expected failure: the correct count is 4.
func TestOnlyProducerOfASparseSelectorIsNotAwaited(t *testing.T) {
	require.Zero(t, countHeldSparseSteps(t, 1))
}
