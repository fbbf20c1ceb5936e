package runtimeconfig

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/relabel"
	"github.com/stretchr/testify/require"

	"panedb/internal/tenant"
)

const validFile = "\ufeff" + `overrides:
  123: &shared
    max_global_series_per_user: 1e6
    ingestion_rate: 10
    read_tokens: [inline-secret]
    metric_relabel_configs:
      - {source_labels: [a, b], separator: "", target_label: joined}
      - {target_label: a, replacement: ""}
    blocked_queries: [{pattern: "sum( up )\n"}, {pattern: "rate.*", regex: true}]
  other:
    <<: *shared
    write_token_file: token
  empty:
`

func parseConfig(text []byte, directory string) (*Config, error) {
	content, err := parseFile(text, directory, nil)
	if err != nil {
		return nil, err
	}
	return content.Config, nil
}

func TestClusterGetsTheFileWithoutItsTokens(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "token"), []byte("file-secret\r\n"), 0o600))
	parsed, err := parseConfig([]byte(validFile), directory)
	require.NoError(t, err)
	require.NotContains(t, string(parsed.Encode()), "secret")
	config, err := Decode(parsed.Encode())
	require.NoError(t, err)
	require.Len(t, config.Overrides, 3)

	other := config.Get(tenant.MustParse("other"))
	require.Equal(t, []any{1_000_000, 150.0, []string{HashToken("inline-secret")}, []string{HashToken("file-secret")}},
		[]any{other.MaxSeries, other.GetBurstSize(), other.ReadTokens, other.WriteTokens})
	builder := labels.NewBuilder(labels.FromStrings("a", "1", "b", "2"))
	require.True(t, relabel.ProcessBuilder(builder, other.RelabelConfigs...))
	require.Equal(t, `{b="2", joined="12"}`, builder.Labels().String())
	for text, expected := range map[string][2]bool{" sum(up)": {true, false}, "sum(up) + 1": {}, " rate(\nx[1m])": {false, true}, "irate(x[1m])": {}} {
		canonical := strings.NewReplacer(" s", "s", " r", "r", "\n", "").Replace(text)
		require.Equal(t, expected, [2]bool{other.BlockedQueries[0].Matches(text, canonical), other.BlockedQueries[1].Matches(text, canonical)}, text)
	}
	require.Zero(t, *config.Get(tenant.Anonymous))
}

func TestErrorNamesItsCause(t *testing.T) {
	for content, expected := range map[string]string{
		"# nothing":                                                             "empty",
		"overrides: {}\n---\noverrides: {}":                                     "second YAML document",
		"overrides: {a: {max_series: 1}}":                                       "max_series",
		"overrides: {a: {}, a: {}}":                                             "already defined",
		"overrides: {a|b: {}}":                                                  "a|b",
		"overrides: {a: {ingestion_rate: .nan}}":                                "ingestion_rate",
		"overrides: {a: {summary_memory_share: 2}}":                             "summary_memory_share",
		"overrides: {a: {read_tokens: ['']}}":                                   "token is empty",
		"overrides: {a: {read_token_file: absent}}":                             "read_token_file: no such file",
		"overrides: {a: {blocked_queries: [{pattern: '(', regex: true}]}}":      "blocked_queries[0]",
		"overrides: {a: {metric_relabel_configs: [{action: replace}]}}":         "metric_relabel_configs[0]",
		"overrides: {a: {metric_relabel_configs: [{action: drop, regexp: x}]}}": "regexp",
		"overrides: {a: {metric_relabel_configs: [null]}}":                      "metric_relabel_configs[0]",
	} {
		_, err := parseConfig([]byte(content), t.TempDir())
		require.ErrorContains(t, err, expected, content)
	}
}

func TestEachLineOfATokenFileIsAToken(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "token"), []byte("old\r\n\r\nnew\r\n"), 0o600))
	config, err := parseConfig([]byte(`overrides: {anonymous: {write_token_file: token, read_tokens: ["first\nsecond\n"]}}`), directory)
	require.NoError(t, err)
	require.Equal(t, []string{HashToken("old"), HashToken("new")}, config.Get(tenant.Anonymous).WriteTokens)
	require.Equal(t, []string{HashToken("first"), HashToken("second")}, config.Get(tenant.Anonymous).ReadTokens)
}

func TestErrorHasNoToken(t *testing.T) {
	for _, template := range []string{
		"{a: {read_tokens: %s}}", "{a: {write_tokens:%s}}", "{a: {write_token_file: %s}}", "{a: {read_tokens: x, %s}}", "{a: %s}", "%s",
		"{write_tokens:%s}", "{a: {read_tokens: [*%s]}}", "{a: {read_tokens: !%s x}}", "{a: {read_tokens: [!!int %s]}}", "{a: {{%s}}}",
		"{a: {read_tokens: {%s, %[1]s}}}", "{a: {%s, %[1]s}}", "{a: {read_tokens: [{%s}]}}", "{a: {read_token_file: [%s]}}", "{a: {{{%s}}: x}}",
		"{a: {read_tokens: &%s [*%[1]s]}}", "{a: {ruler_alertmanager_client_config: {basic_auth_password:%s}}}",
		"{a: {ruler_alertmanager_client_config: 'http://%s'}}", "{a: {read_tokens: \"%s\\n into x\"}}",
	} {
		for _, token := range []string{"zqx", "zqxK9-2mVb7NcY2pW5tK8vE1"} {
			content := "overrides: " + fmt.Sprintf(template, token)
			_, err := parseConfig([]byte(content), t.TempDir())
			require.Error(t, err, content)
			require.NotContains(t, err.Error(), "zqx", content)
		}
	}
}

func FuzzValidFileSurvivesItsEncoding(f *testing.F) {
	f.Add([]byte("overrides: {a: {ingestion_rate: 1, metric_relabel_configs: [{action: labeldrop, regex: x}], blocked_queries: [{pattern: up}]}}"))
	f.Fuzz(func(t *testing.T, content []byte) {
		if bytes.Contains(content, []byte("token_file")) {
			t.Skip("the input could name any file")
		}
		if parsed, err := parseConfig(content, ""); err == nil {
			decoded, err := Decode(parsed.Encode())
			require.NoError(t, err)
			require.JSONEq(t, string(parsed.Encode()), string(decoded.Encode()))
		}
	})
}
