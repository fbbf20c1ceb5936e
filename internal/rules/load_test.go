package rules

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/topology"
)

func loadText(t testing.TB, content string) ([]Definition, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "rules.yaml")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return Load([]string{path})
}

const fileHeader = "groups:\n- name: a\n  rules:\n"

func TestErrorsNameFileLineAndCause(t *testing.T) {
	for content, expected := range map[string]string{
		fileHeader + "  - alert: A\n    expr: sum(up\n":                          `rules.yaml:5: .*unclosed left parenthesis`,
		fileHeader + "  - alert: A\n    expr: up\n    fro: 5m\n":                 `rules.yaml:6: field fro not found`,
		fileHeader + "  - alert: A\n    expr: up\n    for: 5 minutes\n":          `rules.yaml:6: .*5 minutes`,
		"groups:\n- name: a\n  interval: soon\n":                                 `rules.yaml:3: .*soon`,
		"groups:\n- name: a\n- name: a\n":                                        `rules.yaml:3: .*repeated`,
		"groups:\n- rules: []\n":                                                 `rules.yaml:2: .*must not be empty`,
		"groups:\n- name: a\n  labels: {__name__: x}\n":                          `rules.yaml:3: .*invalid label name`,
		fileHeader + "  - alert: A\n":                                            `rules.yaml:4: .*'expr' must be set`,
		fileHeader + "  - expr: up\n":                                            `rules.yaml:4: .*'record' or 'alert'`,
		fileHeader + "  - alert: A\n    expr: up\n    labels: {a: '{{ $x }}'}\n": `rules.yaml:4: .*undefined variable`,
		fileHeader + "  - alert: A\n\texpr: up\n":                                `rules.yaml:[45]: .*tab`,
		"```yaml\n" + fileHeader:                                                 `rules.yaml:1: .*backtick`,
		fileHeader + "  - {alert: A, expr: " + strings.Repeat("1+", 5000) + "1}": `rules.yaml:4: .*nests more than`,
	} {
		_, err := loadText(t, content)
		require.ErrorIs(t, err, ErrInvalidRules, content)
		require.Regexp(t, expected, err.Error())
		require.NotContains(t, err.Error(), "\n")
	}
	_, err := Load([]string{filepath.Join(t.TempDir(), "missing.yaml")})
	require.ErrorContains(t, err, "missing.yaml: no such file")
}

func TestFileVariantsLoadAlike(t *testing.T) {
	clean := fileHeader + "  - alert: A\n    expr: up == 0\n    for: 5m\n"
	for _, content := range []string{clean, "\ufeff" + clean, strings.ReplaceAll(clean, "\n", "\r\n"), clean + "---\n" + clean, clean + "  -\n"} {
		definitions, err := loadText(t, content)
		require.NoError(t, err, content)
		require.Len(t, definitions, 1)
		require.Equal(t, "A up == 0 5m0s 4", fmt.Sprint(definitions[0].Name, " ", definitions[0].Expression, " ", definitions[0].For, definitions[0].Line))
	}
}

func FuzzLoad(f *testing.F) {
	f.Add(recordingRules)
	f.Add("groups:\n-\n- &g {name: a, rules: [null, &r {alert: A, expr: up}, *r]}\n- {<<: *g, name: b}\n")
	f.Fuzz(func(t *testing.T, content string) {
		if _, err := loadText(t, content); err != nil {
			require.ErrorContains(t, err, "rules.yaml")
		}
	})
}

func TestWhichFilesBecomeTheRuleSet(t *testing.T) {
	formatFile := func(name string) string { return fileHeader + "  - {alert: " + name + ", expr: up}\n" }
	f, firstDirectory := newFixture(t, formatFile("First")), t.TempDir()
	first := f.startNodeWith(firstDirectory, f.path)
	requireRule := func(name, reason string) { require.Equal(t, name, first.getRuleSet().rules[0].Name, reason) }
	requireRule("First", "a cluster with no rules takes those of any node")

	otherPath := filepath.Join(t.TempDir(), "other.yaml")
	require.NoError(t, os.WriteFile(otherPath, []byte(formatFile("Other")), 0o600))
	other := f.startNodeWith(t.TempDir(), otherPath)
	require.ErrorContains(t, f.startNodeWith(t.TempDir()).Reload(t.Context()), "no --rules")
	requireRule("First", "a new node changes nothing")

	require.NoError(t, other.Reload(t.Context()))
	f.startNodeWith(firstDirectory, f.path)
	requireRule("Other", "a restart with unchanged files does not undo a reload")

	f.writeRules(formatFile("Changed"))
	f.startNodeWith(firstDirectory, f.path)
	requireRule("Changed", "a restart with changed files is a reload")

	f.writeRules("groups: [")
	require.ErrorIs(t, first.Reload(t.Context()), ErrInvalidRules)
	requireRule("Changed", "a bad file changes nothing")

	f.startNodeWith(firstDirectory)
	requireRule("Changed", "a start without --rules changes nothing")

	pattern := filepath.Join(filepath.Dir(f.path), "*.yaml")
	require.NoError(t, os.Remove(f.path))
	require.ErrorContains(t, f.startNodeWith(firstDirectory, pattern).Reload(t.Context()), "groups: []")
	requireRule("Changed", "missing files change nothing")
	f.startNodeWith(firstDirectory, pattern, otherPath)
	requireRule("Changed", "one missing directory of two changes nothing")

	f.writeRules("groups: []")
	f.startNodeWith(firstDirectory, pattern)
	require.Empty(t, first.getRuleSet().rules)
}

func TestOnlyTheRulesOfADeadNodeMove(t *testing.T) {
	cluster := topology.NewStaticMap([]string{"a", "b", "c"}, 1, 1)
	degraded := topology.NewStaticMap([]string{"a", "b", "c"}, 1, 1)
	degraded.Nodes[2] = topology.Node{ID: 2}
	set := &ruleSet{}
	for metric := range 12 {
		set.allRules = append(set.allRules, slices.Repeat([]*rule{{shardKey: fmt.Sprint("metric_", metric)}}, 10*(metric+1))...)
	}
	set.shardCosts = set.estimateShardCosts()
	before, after := newAssignment(set, cluster, nil), newAssignment(set, degraded, nil)
	countsBefore, countsAfter := map[topology.NodeID]int{}, map[topology.NodeID]int{}
	for _, assigned := range set.allRules {
		require.Equal(t, before.getOwner(assigned) != 2, before.getOwner(assigned) == after.getOwner(assigned))
		countsBefore[before.getOwner(assigned)]++
		countsAfter[after.getOwner(assigned)]++
	}
	require.InDeltaMapValues(t, map[topology.NodeID]int{1: 260, 2: 260, 3: 260}, countsBefore, 10)
	require.InDeltaMapValues(t, map[topology.NodeID]int{1: 390, 3: 390}, countsAfter, 30)
}

func TestDocumentOfVersion1IsRead(t *testing.T) {
	const ruleFile = "groups: [{name: a, rules: [{record: first, expr: second + 1}, {record: second, expr: load}]}]"
	f := newFixture(t, ruleFile)
	f.documents.Store(documentKey, []byte(`{"version":1,"digest":"x","rules":[
		{"file":"f","line":1,"group":"a","name":"first","isRecording":true,"expression":"second + 1","hiddenNames":[]},
		{"file":"f","line":1,"group":"a","name":"second","isRecording":true,"expression":"load"},
		{"file":"f","line":1,"group":"a","name":"High","expression":"first > 1"}]}`))
	f.write("load", "a", startTime, 1)
	f.write("load", "a", startTime+pane, 7)
	node := f.startNode()
	node.advance(startTime + pane)
	require.Equal(t, map[string]float64{`{__name__="first", instance="a"}`: 2}, node.queryInstant("first"))
	require.Equal(t, []string{"a from 1"}, describeSent(node.dispatch()))
}

// countingMember is a memberView that counts its calls to the coordinator, and publishes an epoch for each wait.
type countingMember struct {
	memberView
	syncCount *int
	onEpoch   func()
}

func (m countingMember) SyncDocuments(ctx context.Context) (topology.Published, error) {
	*m.syncCount++
	return m.fixture.SyncDocuments(ctx)
}

func (m countingMember) WaitPublished(ctx context.Context, afterNumber uint64) (topology.Published, error) {
	if afterNumber > 0 {
		m.onEpoch()
	}
	return m.WaitEpoch(ctx, 0)
}

func TestOneNodePublishesAtStart(t *testing.T) {
	f, syncCount := newFixture(t, formatAlertRule("", "")), 0
	cluster := topology.NewStaticMap(make([]string, 20), 1, 1)
	// Each node starts while the node after it waits for its turn.
	var startMember func(id topology.NodeID)
	startMember = func(id topology.NodeID) {
		member := countingMember{memberView{f, id, cluster}, &syncCount, sync.OnceFunc(func() { startMember(id - 1) })}
		service, err := New(Config{Patterns: []string{f.path}, Directory: t.TempDir(), Cluster: member})
		require.NoError(t, err)
		service.publishAtStart(t.Context())
		require.Len(t, service.getRuleSet().rules, 1)
	}
	startMember(20)
	require.Equal(t, 1, syncCount)
}
