package alerting

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/rules/rulestest"
)

func TestOnlyLateWarningsWaitForCriticalStarts(t *testing.T) {
	const rules = `groups: [{name: a, rules: [
		{alert: Slow, expr: load > 1, labels: {severity: warning}}, {alert: Down, expr: load > 2, labels: {severity: %s}}]}]`
	for _, test := range []struct {
		severity        string
		lateness, delay time.Duration
		expected        []string
	}{
		{"critical", time.Minute, time.Hour, []string{"Down"}},
		{"critical", time.Minute, time.Millisecond, []string{"Down", "Slow"}},
		{"critical", 0, time.Hour, []string{"Down", "Slow"}},
		{"page", time.Minute, time.Hour, []string{"Down", "Slow"}},
	} {
		f := rulestest.NewFixture(t, fmt.Sprintf(rules, test.severity))
		node := startNode(f)
		node.inhibitorDelay = test.delay
		node.RunLoads(0, 0, 2, 3)
		node.dispatchAlerts(f.AdvanceClock(test.lateness))
		require.Eventually(t, func() bool {
			return node.getSender(f.AlertmanagerURL).countQueued(node.listDispatchedRules()) == 2-len(test.expected)
		}, time.Minute, time.Millisecond, "%+v", test)
		var names []string
		for _, sent := range f.TakeReceived() {
			names = append(names, sent.Labels.Get("alertname"))
		}
		require.Equal(t, test.expected, names, "%+v", test)
	}
}
