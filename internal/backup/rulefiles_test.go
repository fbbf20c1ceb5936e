package backup

import (
	"os"
	"testing"

	"github.com/prometheus/prometheus/model/rulefmt"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"panedb/internal/rules/ruleset"
)

func TestExportedRuleFileKeepsTextsThatStartWithWhitespace(t *testing.T) {
	for _, text := range []string{"  sum(a)\n/\n  sum(b)\n", "\nup == 0\n", "\tup\n== 0", "up"} {
		paths, err := writeRuleFiles(t.TempDir(), []ruleset.Definition{{File: "a.yaml", Group: "g", Name: "Down", Expression: text, Annotations: map[string]string{"summary": text}}})
		require.NoError(t, err)
		content, err := os.ReadFile(paths[0])
		require.NoError(t, err)
		var parsed rulefmt.RuleGroups
		require.NoError(t, yaml.Unmarshal(content, &parsed), "%s", content)
		require.Equal(t, []rulefmt.Rule{{Alert: "Down", Expr: text, Annotations: map[string]string{"summary": text}}}, parsed.Groups[0].Rules)
	}
}
