package backups

import (
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/test/harness"
)

// The window of the rule and the age of the backup exceed the retention only together.
func TestRetentionKeepsTheInputsOfRestoredUnstoredPoints(t *testing.T) {
	t.Parallel()
	s, rules := newSite(t), harness.WriteFile(t, "rules.yaml", "groups: [{name: g, rules: [{record: long, expr: 'sum(count_over_time(load[2h]))'}]}]")
	options := map[string]any{"partitions": 2, "rules": []string{rules}, "retention": "3h"}
	source, target := s.startCluster(1, options), s.startCluster(1, options)
	s.writeText(source, "anonymous", formatScrapes("load", s.end-150*minute, s.end+1))
	s.queryTenant(source, "anonymous", "long", s.end)
	s.requireCommand(source, "backup", s3Target)
	s.requireCommand(target, "restore", s3Target)
	require.Equal(t, 480.0, harness.Query(t, target.URLs()[0], "sum(long)", s.end)["{}"])
	harness.AdvanceWatermark(t, target, s.end+2*hour)
	s.queryTenant(target, "anonymous", "long", s.end+2*hour)
	require.Equal(t, 480.0, harness.Query(t, target.URLs()[0], "sum(long)", s.end)["{}"])
}
