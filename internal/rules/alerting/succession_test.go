package alerting

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/rules/ruleset"
	"panedb/internal/rules/rulestest"
)

func TestEditKeepsTheAlertOfAnEarlierRule(t *testing.T) {
	const format = `groups: [{name: a, rules: [{alert: High, expr: r > 0}, {record: r, expr: %s}]}]`
	node := startNode(rulestest.NewFixture(t, fmt.Sprintf(format, "load")))
	node.WriteSteps(0, 4)
	require.Equal(t, []string{"a from 1"}, node.dispatchChanges())
	node.ReloadRules(fmt.Sprintf(format, "load + 0"))
	node.WriteSteps(5, 8)
	require.Empty(t, node.dispatchChanges())
}

func TestAlertsContinueThroughRemovedFilesAndRenamedGroups(t *testing.T) {
	const format = `groups: [{name: %s, rules: [{alert: High, expr: '%s', for: 30s}]}]`
	f := rulestest.NewFixture(t, fmt.Sprintf(format, "a", "load > 0"))
	otherPath := filepath.Join(filepath.Dir(f.Path), "other.yaml")
	require.NoError(t, os.WriteFile(otherPath, fmt.Appendf(nil, format, "a", "load > 5"), 0o600))
	node := startNodeWith(f, t.TempDir(), filepath.Join(filepath.Dir(f.Path), "*.yaml"))
	node.WriteSteps(0, 4)
	require.Equal(t, []string{"a from 2"}, node.dispatchChanges())
	require.NoError(t, os.Remove(otherPath))
	for i, content := range []string{fmt.Sprintf(format, "a", "load > 0.5"), fmt.Sprintf(format, "b", "load > 0.5"), fmt.Sprintf(format, "b", "load > 0")} {
		node.ReloadRules(content)
		node = startNode(f)
		node.WriteSteps(int64(5+4*i), int64(8+4*i))
		require.Subset(t, []string{"a from 2"}, node.dispatchChanges(), content)
		require.Len(t, node.listAlerts(), 1)
	}
}

func TestReloadEndsTheRulesOfAConcurrentReload(t *testing.T) {
	f := rulestest.NewFixture(t, `groups: []`)
	node, other := startNode(f), startNode(f)
	node.RunLoads(0, 2)
	node.Member.Cluster = rulestest.ObservedMember{Fixture: f, Observe: sync.OnceFunc(func() {
		other.ReloadRules(`groups: [{name: a, rules: [{alert: High, expr: load > 1}, {record: r, expr: load}]}]`)
		node.RunLoads(1, 2)
	})}
	node.ReloadRules(`groups: [{name: b, rules: [{record: other, expr: vector(1)}]}]`)
	node.RunLoads(2, 2)
	require.Equal(t, []string{"a from 1", "a from 1 to 2"}, node.dispatchChanges())
	require.Equal(t, []float64{2}, node.QueryAt("r", startTime))
}

func TestDocumentOfVersion1IsRead(t *testing.T) {
	const ruleFile = "groups: [{name: a, rules: [{record: first, expr: second + 1}, {record: second, expr: load}]}]"
	f := rulestest.NewFixture(t, ruleFile)
	f.Documents.Store(ruleset.DocumentKey, []byte(`{"version":1,"digest":"x","rules":[
		{"file":"f","line":1,"group":"a","name":"first","isRecording":true,"expression":"second + 1","hiddenNames":[]},
		{"file":"f","line":1,"group":"a","name":"second","isRecording":true,"expression":"load"},
		{"file":"f","line":1,"group":"a","name":"High","expression":"first > 1"}]}`))
	f.Write("load", "a", startTime, 1)
	f.Write("load", "a", startTime+pane, 7)
	node := startNode(f)
	node.Advance(startTime + pane)
	require.Equal(t, map[string]float64{`{__name__="first", instance="a"}`: 2}, node.QueryInstant("first"))
	require.Equal(t, []string{"a from 1"}, describeSent(node.dispatch()))
}
