package backups

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/localcluster"
	"panedb/test/harness"
)

const totalGroup = "{name: g, rules: [{record: total, expr: sum(load)}]}"

// importTenantScrapes is importScrapes for a named tenant.
func (s *site) importTenantScrapes(cluster *localcluster.Cluster, tenantName string, start, end int64, allSeries ...string) {
	path := s.writeScrapeFile(start, end, allSeries...)
	s.requireCommand(cluster, "import", path, "--tenant", tenantName, "--state-file", path+".state")
}

// The second tenant gets its rules after the import of the first. Its history passes that watermark by more than the rules compute afterwards.
func TestRulesOfASecondTenantSkipItsImportedHistory(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	cluster, start := s.startCluster(1, map[string]any{"partitions": 2}), s.end-26*hour
	s.importTenantScrapes(cluster, "blue", start, start+10*minute, "load")
	s.sendAsAdmin(cluster, http.MethodPost, rulerPath+"/team", totalGroup, "green")
	s.importTenantScrapes(cluster, "green", start, s.end, "load", "total", `total{region="eu"}`)
	require.Contains(t, s.queryTenant(cluster, "green", `count_over_time(total{region=""}[2d])`, s.end), `"6240"`)
	require.Contains(t, s.queryTenant(cluster, "green", `count_over_time(total{region="eu"}[2d])`, s.end), `"6240"`)

	s.writeText(cluster, "green", formatScrapes("load", s.end+7000, s.end+5*minute))
	harness.AdvanceWatermark(t, cluster, s.end+5*minute)
	require.Contains(t, s.queryTenant(cluster, "green", `count_over_time(total{region=""}[5m])`, s.end+5*minute), `"20"`, "the rule continues for a sender")
}

// This is an expected failure. The rule of green is to compute its last steps again, but skips them after a jump of over a day. The correct count is 61.
func TestSecondTenantOfADayOldBackupLosesItsNewestPoints(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	source, end := s.startCluster(1, map[string]any{"partitions": 2}), s.end-30*hour
	s.sendAsAdmin(source, http.MethodPost, rulerPath+"/team", totalGroup, "green")
	s.writeText(source, "green", formatScrapes("load", end-15*minute, end+1))
	s.writeText(source, "blue", formatScrapes("load", end-2*minute, end+1))
	s.queryTenant(source, "green", "total", end)
	target := s.restoreGreenAfterBlue(source)
	require.Contains(t, s.queryTenant(target, "green", "count_over_time(total[1h])", end), `"61"`)
	harness.AdvanceWatermark(t, target, s.end)
	s.queryTenant(target, "green", "load", s.end)
	require.Contains(t, s.queryTenant(target, "green", "count_over_time(total[1h]) < bool 61", end), `"1"]`)
}
