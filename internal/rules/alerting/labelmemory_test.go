package alerting

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/rules/alertstore"
	"panedb/internal/rules/rulestest"
)

const labelTestBudget = 100

// startLongLabelNode evaluates a rule whose alerts have a label of 1.5 kB that begins with prefix.
func startLongLabelNode(t *testing.T, prefix string) *testNode {
	f := rulestest.NewFixture(t, rulestest.FormatAlertRule("", `labels: {description: "`+prefix+strings.Repeat("x", 1500)+`"}`))
	f.MemoryLimit = labelTestBudget * memoryPerAlert
	return startNode(f)
}

func (n *testNode) measureTable() (bytes int64) {
	saved, err := alertstore.ReadRecords(n.T.Context(), n.Fixture, n.GetRuleSet().CurrentRules[0].RuleID)
	require.NoError(n.T, err)
	for _, record := range saved.Records {
		bytes += int64(len(record.Key) + len(record.Value))
	}
	return bytes
}

func TestChangingLongLabelsKeepTheTableSmall(t *testing.T) {
	for name, test := range map[string]struct{ hostCount, status, stepsPerEpoch int }{
		"at the limit":        {90, http.StatusOK, 1},
		"below the limit":     {40, http.StatusOK, 1},
		"failed Alertmanager": {40, http.StatusServiceUnavailable, 1},
		"catch-up":            {40, http.StatusServiceUnavailable, 10},
	} {
		t.Run(name, func(t *testing.T) {
			node := startLongLabelNode(t, "{{ $value }}")
			node.SetStatus(test.status)
			for step := range 21 {
				node.WriteHosts("load", test.hostCount, startTime+int64(step)*pane, float64(2+step))
				if step%test.stepsPerEpoch != 0 {
					continue
				}
				node.Advance(startTime + int64(step)*pane)
				require.Less(t, node.measureTable(), node.MemoryLimit/10, "step %d", step)
				if test.status == http.StatusOK {
					node.dispatch()
				}
			}
		})
	}
}

func TestRuleOverTheLabelBudgetEndsItsAlertsAndRecovers(t *testing.T) {
	node := startLongLabelNode(t, "{{ $value }}")
	for step, expectedCount := range []int{90, 0, 90} {
		node.WriteHosts("load", 90, startTime+int64(step)*pane, float64(2+step))
		node.Advance(startTime + int64(step)*pane)
		require.Len(t, node.listAlerts(), expectedCount)
		require.Len(t, node.dispatchChanges(), 90)
		for _, state := range *node.alertRules.Load() {
			require.Equal(t, expectedCount == 0, state.health.Err != nil, "%v", state.health.Err)
		}
	}
}

func TestConstantLongLabelsFitTheWholeAlertBudget(t *testing.T) {
	node := startLongLabelNode(t, "{{ $labels.instance }}")
	for step := range int64(3) {
		node.WriteHosts("load", labelTestBudget, startTime+step*pane, float64(2+step))
		node.Advance(startTime + step*pane)
		require.Len(t, node.listAlerts(), labelTestBudget)
	}
}
