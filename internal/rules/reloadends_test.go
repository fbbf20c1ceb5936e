package rules

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEndsAreResentAfterALabelChange(t *testing.T) {
	f := newFixture(t, formatAlertRule("", "labels: {severity: page}"))
	f.write("load", "a", startTime, 2)
	node := f.startNode()
	node.advance(startTime)
	node.reloadRules(`groups: [{name: b, rules: [{alert: High, expr: load > 5, labels: {severity: ticket}}]}]`)
	node.advance(startTime + pane)
	require.Equal(t, []string{"a from 0", "a from 0 to 1"}, node.dispatchChanges())
	node.advance(startTime + 10*pane)
	require.Equal(t, []string{"a from 0 to 1"}, describeSent(node.dispatch()))
}

func TestRepeatedReloadsKeepAQueuedEnd(t *testing.T) {
	f := newFixture(t, formatAlertRule("", ""))
	node := f.startNode()
	node.runLoads(0, 2)
	require.Equal(t, []string{"a from 0"}, node.dispatchChanges())
	f.setStatus(http.StatusServiceUnavailable)
	node.reloadRules("groups: []")
	node.advance(startTime + pane)
	for _, content := range []string{formatAlertRule("", ""), "groups: []"} {
		node.reloadRules(content)
		node.advance(startTime + pane)
	}
	f.setStatus(http.StatusOK)
	require.Equal(t, []string{"a from 0 to 1"}, node.dispatchChanges())
}
