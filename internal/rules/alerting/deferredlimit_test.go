package alerting

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDeferredStepsCountAllRowsAgainstTheLimit(t *testing.T) {
	const rules = "\n  - {alert: High, expr: timestamp(load) > 1700000200}\n  limit: 3"
	fleet := newSimulatedFleet(t, rules, 10)
	fleet.RunPromptly(0, 5)
	for step := int64(6); step <= 40; step++ {
		fleet.RunStep(step, func(host int) int64 {
			if host == 0 {
				return step - 3
			}
			return step
		})
	}
	require.Empty(t, fleet.sent)
	require.Contains(t, fleet.node.getEvaluation("High").LastError, "exceeded limit")
}
