package rules

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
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
		fileHeader + "  - alert: A\n    expr: up[5m]\n":                          `rules.yaml:4: .*range vector`,
		"```yaml\n" + fileHeader:                                                 `rules.yaml:1: .*backtick`,
		fileHeader + "---\n" + fileHeader:                                        `rules.yaml:4: a second YAML document`,
		fileHeader + "  - {alert: A, expr: " + strings.Repeat("1+", 5000) + "1}": `rules.yaml:4: .*nests more than`,
		fileHeader + "  - {record: a, expr: b}\n  - {record: b, expr: up + a}\n": `rules.yaml:4: recording rules form a cycle: a \(.*:4\) reads b \(.*:5\) reads a`,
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
	for _, content := range []string{clean, "\ufeff" + clean, strings.ReplaceAll(clean, "\n", "\r\n"), clean + "---\n", clean + "  -\n"} {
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
	require.Empty(t, first.getRuleSet().rules, "removing --rules removes the rules")
}

func TestOnlyTheRulesOfADeadNodeMove(t *testing.T) {
	cluster := topology.NewStaticMap([]string{"a", "b", "c"}, 1, 1)
	degraded := topology.NewStaticMap([]string{"a", "b", "c"}, 1, 1)
	degraded.Nodes[2] = topology.Node{ID: 2}
	set := &ruleSet{}
	for metric := range 12 {
		set.rules = append(set.rules, slices.Repeat([]*rule{{shardKey: fmt.Sprint("metric_", metric)}}, 10*(metric+1))...)
	}
	set.shardCosts = set.estimateShardCosts()
	before, after := newAssignment(set, cluster, nil), newAssignment(set, degraded, nil)
	countsBefore, countsAfter := map[topology.NodeID]int{}, map[topology.NodeID]int{}
	for _, assigned := range set.rules {
		require.Equal(t, before.getOwner(assigned) != 2, before.getOwner(assigned) == after.getOwner(assigned))
		countsBefore[before.getOwner(assigned)]++
		countsAfter[after.getOwner(assigned)]++
	}
	require.InDeltaMapValues(t, map[topology.NodeID]int{1: 260, 2: 260, 3: 260}, countsBefore, 10)
	require.InDeltaMapValues(t, map[topology.NodeID]int{1: 390, 3: 390}, countsAfter, 30)
}
