package runtimeconfig

import (
	"bytes"
	"os"
	"path/filepath"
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

func TestClusterGetsTheFileWithoutItsTokens(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "token"), []byte("file-secret\r\n"), 0o600))
	parsed, err := parseFile([]byte(validFile), directory)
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
		require.Equal(t, expected, [2]bool{other.BlockedQueries[0].Matches(text), other.BlockedQueries[1].Matches(text)}, text)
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
		"overrides: {a: {read_token_file: absent}}":                             "absent",
		"overrides: {a: {blocked_queries: [{pattern: '(', regex: true}]}}":      "blocked_queries[0]",
		"overrides: {a: {metric_relabel_configs: [{action: replace}]}}":         "metric_relabel_configs[0]",
		"overrides: {a: {metric_relabel_configs: [{action: drop, regexp: x}]}}": "regexp",
		"overrides: {a: {metric_relabel_configs: [null]}}":                      "metric_relabel_configs[0]",
	} {
		_, err := parseFile([]byte(content), t.TempDir())
		require.ErrorContains(t, err, expected, content)
	}
}

func FuzzValidFileSurvivesItsEncoding(f *testing.F) {
	f.Add([]byte("overrides: {a: {ingestion_rate: 1, metric_relabel_configs: [{action: labeldrop, regex: x}], blocked_queries: [{pattern: up}]}}"))
	f.Fuzz(func(t *testing.T, content []byte) {
		if bytes.Contains(content, []byte("token_file")) {
			t.Skip("the input could name any file")
		}
		if parsed, err := parseFile(content, ""); err == nil {
			decoded, err := Decode(parsed.Encode())
			require.NoError(t, err)
			require.JSONEq(t, string(parsed.Encode()), string(decoded.Encode()))
		}
	})
}
