package ruleset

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

const fileHeader = "groups:\n- name: a\n  rules:\n"

func loadText(t testing.TB, content string) ([]Definition, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "rules.yaml")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return Load([]string{path})
}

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
	f.Add(`groups: [{name: a, interval: 1m, rules: [{record: r, expr: "sum by (job) (rate(x[5m]))", labels: {a: b}}, {record: s, expr: r * 2}]}]`)
	f.Add("groups:\n-\n- &g {name: a, rules: [null, &r {alert: A, expr: up}, *r]}\n- {<<: *g, name: b}\n")
	f.Fuzz(func(t *testing.T, content string) {
		if _, err := loadText(t, content); err != nil {
			require.ErrorContains(t, err, "rules.yaml")
		}
	})
}

func TestOnlyTheRulesOfADeadNodeMove(t *testing.T) {
	cluster := topology.NewStaticMap([]string{"a", "b", "c"}, 1, 1)
	degraded := topology.NewStaticMap([]string{"a", "b", "c"}, 1, 1)
	degraded.Nodes[2] = topology.Node{ID: 2}
	set := &Set{}
	for metric := range 12 {
		set.AllRules = append(set.AllRules, slices.Repeat([]*Rule{{ShardKey: fmt.Sprint("metric_", metric)}}, 10*(metric+1))...)
	}
	set.shardCosts = set.estimateShardCosts()
	before, after := newAssignment(set, cluster, nil), newAssignment(set, degraded, nil)
	countsBefore, countsAfter := map[topology.NodeID]int{}, map[topology.NodeID]int{}
	for _, assigned := range set.AllRules {
		require.Equal(t, before.GetOwner(assigned) != 2, before.GetOwner(assigned) == after.GetOwner(assigned))
		countsBefore[before.GetOwner(assigned)]++
		countsAfter[after.GetOwner(assigned)]++
	}
	require.InDeltaMapValues(t, map[topology.NodeID]int{1: 260, 2: 260, 3: 260}, countsBefore, 10)
	require.InDeltaMapValues(t, map[topology.NodeID]int{1: 390, 3: 390}, countsAfter, 30)
}
