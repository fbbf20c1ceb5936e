package runtimeconfig

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFileThatWouldBeMisreadIsRefused(t *testing.T) {
	for content, expected := range map[string]string{
		"overrides: {}\n---\n---\noverrides: {a: {}}\n":                "line 3: a second YAML document",
		"overrides: {}\n---\noverrides: [\n":                           "a second YAML document",
		"overrides: {a: {max_global_series_per_user: 100.000}}":        "max_global_series_per_user",
		"overrides: {a: {ingestion_rate: 25.000}}":                     "ingestion_rate",
		"overrides: {a: {ingestion_burst_size: 1.5}}":                  "ingestion_burst_size",
		"overrides: {a: {<<: {ruler_max_rules_per_rule_group: 0100}}}": "ruler_max_rules_per_rule_group",
	} {
		_, err := parseConfig([]byte(content), "")
		require.ErrorContains(t, err, expected, content)
	}
	config, err := parseConfig([]byte("overrides: {a: {max_global_series_per_user: 1.5e6, ingestion_burst_size: 100_000, ingestion_rate: 0.125, ruler_max_rules_per_rule_group: 0}}\n---\n---\n"), "")
	require.NoError(t, err)
	for _, overrides := range config.Overrides {
		require.Equal(t, Limits{MaxSeries: 1_500_000, IngestionBurstSize: 100_000, IngestionRate: 0.125}, overrides.Limits)
	}
}
