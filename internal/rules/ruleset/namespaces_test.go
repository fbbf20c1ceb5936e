package ruleset

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"panedb/internal/budget"
)

func parseTeamGroup(content []byte) (Group, error) {
	return ParseGroup("team", content, func(Group) error { return nil })
}

func TestParseGroupNamesTheCause(t *testing.T) {
	for content, expected := range map[string]string{
		"":                         "no rule group",
		"{name: g, interval: 1ms}": "at least 1s",
		"{name: ., rules: [{alert: A, expr: up}]}":  "no path of the ruler API",
		"{name: .., rules: [{alert: A, expr: up}]}": "no path of the ruler API",
		"{name: /, rules: [{alert: A, expr: up}]}":  "no path of the ruler API",
		"name: g":                                                    "has no rules",
		"groups: [{name: g}]":                                        "not a rule file",
		"rules: [{alert: A, expr: up}]":                              "the group name must not be empty",
		"name: g\nrules:\n- {alerts: A}":                             "line 3: field alerts not found",
		"name: g\nrules: [{alert: A}]":                               "field 'expr' must be set",
		"{name: g, rules: [{expr: up}]}":                             "one of 'record' or 'alert' must be set",
		"{name: g, source_tenants: [other]}":                         "source_tenants is not supported",
		"{name: g, rules: [" + strings.Repeat("{},", 690_000) + "]}": "keys, list items and brackets",
		"{name: g, rules: [{alert: A, expr: up, labels: {a: '" + strings.Repeat("{{if .}}", 100_000) + "'}}]}": "over the limit of 131072",
		"name: g\n---\nname: h": "a second YAML document",
		"{name: g, rules: [{alert: A, expr: up, annotations: {a: '{{ end }}'}}]}":                        `annotation "a"`,
		"{name: g, rules: [{alert: A, expr: " + strings.Repeat("-", 100_000) + "up}]}":                   "nests more than",
		"{name: g, query_offset: 1m, evaluation_delay: 2m, rules: [{alert: A, expr: up}]}":               "differ",
		"{name: g, rules: [&r {alert: " + strings.Repeat("A", MaxGroupBytes/2) + ", expr: up}, *r, *r]}": "divide it",
	} {
		_, err := parseTeamGroup([]byte(content))
		require.ErrorIs(t, err, ErrInvalidRules, expected)
		require.ErrorContains(t, err, expected)
		require.NotRegexp(t, `group:\d`, err.Error())
	}
}

func TestGroupHasTheDefinitionsOfAFile(t *testing.T) {
	group, err := parseTeamGroup([]byte("\ufeff---\r\nname: g\r\ninterval: 1m\r\nevaluation_delay: 30s\r\nalign_evaluation_time_on_interval: true\r\n" +
		"labels: {a: 1, b: x}\r\nrules:\r\n- {alert: A, expr: 1, for: 5m, labels: {b: y}}\r\n---\r\n"))
	require.NoError(t, err)
	require.Equal(t, []Definition{{
		File: "team", IsInNamespace: true, Group: "g", Interval: time.Minute, QueryOffset: 30 * time.Second,
		Name: "A", Expression: "1", For: 5 * time.Minute, Labels: map[string]string{"a": "1", "b": "y"},
	}}, Namespaces{"team": {group}}.listDefinitions())
}

func TestEncodedGroupQuotesTheBooleansAndNumbersOfYAML11(t *testing.T) {
	for _, value := range []string{"yes", "on", "N", "12:30"} {
		encoded, err := Group{Name: "a", Rules: []GroupRule{{Alert: "A", Expr: "up", Labels: map[string]string{"paging": value}}}}.Encode(budget.NewUnlimitedReservation())
		require.NoError(t, err)
		require.Contains(t, string(encoded), `paging: "`+value+`"`)
	}
}

func TestEncodedGroupParsesToItself(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	parts := []string{" ", "\n", "\t", "\r", "a", "ü", "#", ": ", "- ", "'", `"`, "1", "null", "~", "<<", "true", "\u0085", "\u2028", "\x7f", "\ufeff", "|", "---", "😀"}
	getText := func() (text string) {
		for range 1 + random.IntN(4) {
			text += parts[random.IntN(len(parts))]
		}
		return text
	}
	for range 3000 {
		expected := Group{Name: getText(), Rules: []GroupRule{{Alert: "A", Expr: "\n  up\n", Annotations: map[string]string{getText(): getText()}}}}
		encoded, err := expected.Encode(budget.NewUnlimitedReservation())
		require.NoError(t, err)
		actual, err := parseTeamGroup(encoded)
		require.NoError(t, err, "%#v\n%s", expected, encoded)
		require.Equal(t, expected, actual)

		namespaces, decoded := Namespaces{getText(): {expected, expected}, strings.Repeat(getText(), 200): {expected}}, Namespaces{}
		encoded, err = namespaces.Encode(budget.NewUnlimitedReservation())
		require.NoError(t, err)
		require.NoError(t, yaml.Unmarshal(encoded, &decoded), "%s", encoded)
		require.Equal(t, namespaces, decoded)

		namespaces = Namespaces{"a": {expected, expected}, "b": {expected}}
		encoded, err = namespaces.Encode(budget.NewUnlimitedReservation())
		require.NoError(t, err)
		require.Equal(t, string(marshalYAML(namespaces)), string(encoded))
	}
}

func FuzzParseGroup(f *testing.F) {
	f.Add([]byte("name: g\nlabels: {a: b}\nrules:\n- {record: r, expr: up}\n- {alert: A, expr: r, for: 1m}\n"))
	f.Fuzz(func(t *testing.T, content []byte) {
		if group, err := parseTeamGroup(content); err == nil {
			encoded, err := group.Encode(budget.NewUnlimitedReservation())
			require.NoError(t, err)
			_, err = parseTeamGroup(encoded)
			require.NoError(t, err)
		}
	})
}
